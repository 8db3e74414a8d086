"""Checks the columns that a lowered study reads. Its design decides them, so no site need be asked."""

from fedeffect.study.check import Offer, check_columns
from fedeffect.study.model import Question, StudyError
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import design_of
from fedeffect.study.roles import uses
from fedeffect.study.spelling import unknown

_AT_BASELINE = ("cohort", "covariate", "modifier", "subgroup")


def check_design_columns(question: Question) -> None:
    design = design_of(question)
    later = {*columns.AFTER_DAY_0, *design.outcomes, *map(columns.days_to, design.outcomes)}
    earlier = {*columns.DEMOGRAPHICS, *map(design.flag, design.concepts), *design.lookbacks}
    earlier |= {column for _, column in uses(question) if columns.measured(column)}
    for role, column in uses(question):
        if column in later and role in _AT_BASELINE:
            raise StudyError(
                f"{column!r} is known only after day 0, so it cannot be used in the role {role!r}. Patients "
                "whose follow-up is short are censored, and need no rule."
            )
        if column not in later | earlier | {*design.rules}:
            choices = [*columns.DEMOGRAPHICS, *design.concepts, *design.lookbacks, *(question.derived or ())]
            raise StudyError(f"{unknown('name', column, choices)} Define it under [concepts] or [lookbacks].")
    catalog = {name: [Offer("number")] for name in (*later, *earlier, *design.rules)}
    catalog[columns.SEX] = [Offer("text", columns.SEXES, complete=True)]
    check_columns(question, catalog)


def unused_sets(question: Question) -> list[str]:
    """The concept sets from which the study reads nothing."""
    design = design_of(question)
    read = {column for _, column in uses(question)}
    idle = (name for name in design.concepts if read.isdisjoint(design.columns_of(name)))
    return [name for name in idle if name not in (*design.arms, *design.outcomes)]
