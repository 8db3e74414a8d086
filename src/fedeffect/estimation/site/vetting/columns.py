"""A site vets its columns before it answers, so that a miscoded one gives a refusal and not a wrong number.

A refusal names the column, the cause and the remedy. It holds no value from the table.

The thresholds written in the code are judgements, between missing a fault and refusing a sound site.
journal/miscodings.md counts how often sound sites are refused.
"""

from collections.abc import Sequence

import numpy as np

from fedeffect.estimation.messages.cohort.conventions import Convention
from fedeffect.estimation.messages.cohort.fillers import LEAST_EXPECTED, Positive, Recorded
from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.messages.request import Header
from fedeffect.estimation.site.cohort.encoder import Vetted
from fedeffect.estimation.site.cohort.selection import numbers, truth
from fedeffect.estimation.site.memo import Memo
from fedeffect.estimation.site.profile.describing import describe
from fedeffect.estimation.site.profile.sample import CHECKED_PATIENTS, PatientSample
from fedeffect.estimation.site.vetting import deciding_blanks, lost_text, missing_codes
from fedeffect.estimation.site.vetting.unrecorded import is_unrecorded
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.study.conditions import Condition, Mask
from fedeffect.study.derived import sources
from fedeffect.study.model import FollowUp, Question
from fedeffect.study.roles import Role, conditions, feeds_a_formula, formulas, measures, uses
from fedeffect.study.spelling import some_of
from fedeffect.study.table import Table, is_blank, read_columns

_EXACT = Limits(min_cell=1, rows_per_entry=1.0)
_SURELY_EXPECTED, _COMMON_EXCLUSION = 50, 0.05
"""To refuse a constant flag: the patients expected to have it, and for an exclusion, its least share
elsewhere. See journal/miscodings.md."""
_ADAPTABLE = {"covariate", "modifier", "subgroup"}
"""A miscoded covariate with only these roles can still be adjusted for."""


def vet(header: Header, table: Table, limits: Limits, memo: Memo) -> Vetted:
    """Raises NotEstimable, or returns the faults with which the site can stay in the study."""
    key = "vetted", sha256(canonical_json([header.question, header.conventions])), limits.min_cell
    return memo.recall(key, lambda: _vet(header.question, header.conventions, table, limits))


def _vet(question: Question, conventions: Sequence[Convention], table: Table, limits: Limits) -> Vetted:
    sample, miscoded = PatientSample.of_table(table, CHECKED_PATIENTS), set()
    described = [each for each in conventions if not isinstance(each, Recorded | Positive)]
    own = {name: describe(sample.read(name), _EXACT)[0] for name in {each.column for each in described}}
    for convention in described:
        if fault := convention.fault(own[convention.column]):
            roles = {role for role, column in uses(question) if column == convention.column}
            if (
                "covariate" not in roles
                or not roles <= _ADAPTABLE
                or feeds_a_formula(question, convention.column)
            ):
                raise NotEstimable(fault)
            miscoded.add(convention.column)
    stop = min(CHECKED_PATIENTS, table.rows)
    for role, column in measures(question):
        if role == "outcome" or (question.follow_up and column == question.follow_up.time):
            _check_filled(table, column)
    for role, condition in conditions(question):
        _check_condition(role, condition, table, stop, limits)
    lost_text.check(question, table, limits)
    deciding_blanks.check(question, table, limits)
    missing_codes.check(question, table, {each.column for each in conventions if isinstance(each, Positive)})
    if question.follow_up:
        _check_follow_up(question, question.follow_up, table, stop, limits)
    flags = (each for each in conventions if isinstance(each, Recorded))
    unrecorded = frozenset(each.column for each in flags if _is_unrecorded(each, question, table, stop))
    derived = formulas(question)
    unrecorded |= {name for name in derived if sources([name], derived) & unrecorded}
    return Vetted(frozenset(miscoded), unrecorded)


def _is_unrecorded(recorded: Recorded, question: Question, table: Table, stop: int) -> bool:
    """Whether a flag that is the same for everyone here counts as lacking.

    An outcome or a common exclusion raises NotEstimable instead. A site may truly have no such patients, so
    that takes more evidence.
    """
    roles = {role for role, column in uses(question) if column == recorded.column}
    is_event = not roles.isdisjoint(("outcome", "follow_up"))
    excludes = "cohort" in roles and recorded.least_share >= _COMMON_EXCLUSION
    if (
        recorded.is_usual
        and (is_event or excludes)
        and is_unrecorded(recorded, table, _SURELY_EXPECTED, any_word=is_event)
        and (not question.cohort or truth(question.cohort, table, 0, stop).holds.any())
    ):
        raise NotEstimable(
            f"Column {recorded.column!r} is the same for every patient here, though not at other sites, so "
            "it seems not to be recorded. Check the site's extract and mapping."
        )
    return is_unrecorded(recorded, table, LEAST_EXPECTED, any_word=False)


def _check_filled(table: Table, column: str) -> None:
    if table.rows and table.kinds[column] == "blank":
        raise NotEstimable(f"Column {column!r} is blank throughout. Check the site's mapping.")


def _check_condition(role: Role, condition: Condition, table: Table, stop: int, limits: Limits) -> None:
    """Refuses a flag that is blank where it should be 0, as after a left join, and so never varies."""
    if role in ("subgroup", "follow_up"):  # for these, unknown is as good as false
        return
    columns = read_columns(table, condition.columns(), 0, stop)
    holds, known = condition.evaluate(columns)
    true, false, unknown = map(np.count_nonzero, (holds, known & ~holds, ~known))
    if not true + false and role != "negative_control":
        for name in columns:
            _check_filled(table, name)
    if (true and (false or role == "cohort")) or unknown < max(
        limits.min_cell, stop / 5 if true < 300 else 0
    ):
        return
    # An outcome that is 0 or blank is a rare one, with some patients lost.
    suspects = [
        repr(name)
        for name, values in columns.items()
        if (blank := is_blank(values)).any()
        and not blank.all()
        and (true or (isinstance(values, np.ndarray) and (values[~blank] == 1).all()))
    ]
    if suspects:
        raise NotEstimable(
            f"Column {some_of(suspects, 3)} is filled in only for one answer, and blank for the other, as a "
            f"left join leaves it. A blank is read as unknown, so the {role.replace('_', ' ')} never varies. "
            "Fill the blanks in the site's mapping, or write the condition with IS NULL or IS NOT NULL."
        )


def _check_follow_up(question: Question, plan: FollowUp, table: Table, stop: int, limits: Limits) -> None:
    """Refuses a time that is missing for those with no event, or an event flag that marks censoring."""
    time, (event, known) = numbers(table, plan.time, 0, stop), truth(question.outcome, table, 0, stop)
    eventless = known & ~event
    if plan.competing:
        eventless &= ~truth(plan.competing, table, 0, stop).holds
    if min(np.count_nonzero(event), np.count_nonzero(eventless)) < limits.min_cell:
        return
    for lacking, usual_gap in ((~(time >= 0), 0.1), (~(time > 0), 0.5)):
        gap = _share(lacking, eventless) - _share(lacking, event)
        if gap > usual_gap and np.count_nonzero(lacking & eventless) >= limits.min_cell:
            raise NotEstimable(
                f"Column {plan.time!r} gives no time for patients who had no event. For each of them it must "
                "hold the time at which follow-up ended."
            )
    # Those who are followed to the common end of follow-up are the ones who had no event.
    last = known & (time == np.nanmax(time, initial=0))
    if np.count_nonzero(last) >= max(3 * limits.min_cell, stop / 200) and _share(event, last) > 0.98:
        raise NotEstimable(
            f"The outcome {question.outcome!r} holds for the patients who reach the end of follow-up, so it "
            "seems to mark censoring and not the event. Recode it in the site's mapping, or reverse the "
            "condition."
        )


def _share(marked: Mask, among: Mask) -> float:
    return np.count_nonzero(marked & among) / np.count_nonzero(among)
