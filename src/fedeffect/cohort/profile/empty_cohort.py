"""Which criterion left a site with too few patients to count."""

from msgspec.structs import replace

from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.disclosure.decisions import always_enough, counted_by, is_enough, is_out_of_reach
from fedeffect.messages.cohort.criteria import cause_of_loss, criteria, leading_criteria
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.model import Question
from fedeffect.study.table import Table


def with_criterion(refusal: NotEstimable, question: Question, table: Table, limits: Limits) -> NotEstimable:
    """The refusal, naming the criterion that takes the cohort from many patients to a few, if one does.

    That is one decision, however many criteria there are: a patient moves a criterion's margin by one at
    most, and no two criteria can both come within reach of the threshold.
    """
    terms = criteria(question)
    if not terms:
        return refusal
    cohorts = [replace(question, cohort=each) for each in (None, *leading_criteria(question))]
    left = [CohortMembership(each, table).census().eligible_patients for each in cohorts]
    sure = always_enough(limits) + 1
    few = sure - limits.min_cell
    margin, at = max((min(left[at] - few - 1, sure - left[at + 1]), at) for at in range(len(terms)))
    reason = str(refusal)
    if is_enough(margin, limits, "emptied", counted_by(cohorts[at + 1])):
        reason += f" One criterion left few or none: {cause_of_loss(terms[at])}."
    is_foregone = refusal.is_foregone and (margin >= sure or is_out_of_reach(margin, limits))
    return NotEstimable(reason, refusal.cohort_rows, is_foregone)
