"""Checks the columns that a lowered study reads. Its design decides them, so no site need be asked."""

from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.study.check import Offer, check_columns
from fedeffect.study.model import Question, Study, StudyError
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


def without_others_sets(series: list[Study]) -> list[Study]:
    """Each study without the concept sets that only others use, so that it does not warn of them."""
    designed = [study for study in series if study.is_omop]
    used = {name for study in designed for name in {*(study.concepts or ())} - {*unused_sets(study)}}

    def trimmed(study: Study) -> Study:
        dropped = used.intersection(unused_sets(study))
        concepts = {name: each for name, each in (study.concepts or {}).items() if name not in dropped}
        lookbacks = {
            name: each for name, each in (study.lookbacks or {}).items() if each.concepts in concepts
        }
        return replace(study, concepts=concepts, lookbacks=lookbacks or UNSET)

    return [trimmed(study) if study.is_omop else study for study in series]
