"""Checks the columns that a lowered study reads. Its design decides them, so no site need be asked."""

from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.study.check import Offer, check_columns
from fedeffect.study.model import Question, Study, StudyError
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.sections import as_set
from fedeffect.study.roles import uses
from fedeffect.study.spelling import unknown

_AT_BASELINE = ("cohort", "covariate", "modifier", "subgroup")


def check_design_columns(question: Question) -> None:
    design = design_of(question)
    later = {*columns.AFTER_DAY_0, *design.outcomes, *map(columns.days_to, design.outcomes)}
    later.update(design.measures or ())
    earlier = {*design.demographics, *map(design.flag, design.concepts), *design.lookbacks}
    earlier |= {column for _, column in uses(question) if columns.measured(column)}
    known = later | earlier | {*design.rules}
    for role, column in uses(question):
        if column in later and role in _AT_BASELINE:
            raise StudyError(
                f"{column!r} is known only after day 0, so it cannot be used in the role {role!r}. Patients "
                "whose follow-up is short are censored, and need no rule."
            )
        is_late = column in design.lookbacks and design.lookbacks[column].days[1] > 0
        if is_late and column not in later and role != "cohort":
            raise StudyError(
                f"The lookback {column!r} looks past day 0, so the treatment may have changed it. It can be "
                f"used in `cohort`, but not in the role {role!r}."
            )
        if column == columns.STUDY_DAY and column not in earlier:
            raise StudyError(f"{column!r} counts from the start of `study_period`, so give the design one.")
        if column not in known:
            choices = [*design.demographics, *design.concepts, *design.lookbacks, *(question.derived or ())]
            if column in ("gender", *columns.SEXES):
                raise StudyError(f"{unknown('name', column, ())} Write sex = 'female' or sex = 'male'.")
            raise StudyError(f"{unknown('name', column, choices)} Define it under [concepts] or [lookbacks].")
    catalog = {name: [Offer("number")] for name in known}
    catalog[columns.SEX] = [Offer("text", columns.SEXES, complete=True)]
    check_columns(question, catalog)


def unused_sets(question: Question) -> list[str]:
    """The concept sets from which the study reads nothing."""
    design = design_of(question)
    read = {column for _, column in uses(question)}
    named = (name for name in design.concepts if read.intersection(design.columns_of(name)))
    used = design.with_settings([*named, *design.arms, *design.outcomes, *design.censoring])
    used.update(design.index.excluded_covariates or ())
    return [name for name in design.concepts if name not in used]


def without_others_sets(series: list[Study]) -> list[Study]:
    """Each study without the concept sets that only others use, so that it does not warn of them."""
    designed = [study for study in series if study.is_omop]
    used = {name for study in designed for name in {*(study.concepts or ())} - {*unused_sets(study)}}

    def trimmed(study: Study) -> Study:
        dropped = used.intersection(unused_sets(study))
        concepts = {
            name: each
            for name, each in (study.concepts or {}).items()
            if dropped.isdisjoint((name, as_set(each).during))
        }
        lookbacks = {
            name: each for name, each in (study.lookbacks or {}).items() if each.concepts in concepts
        }
        return replace(study, concepts=concepts, lookbacks=lookbacks or UNSET)

    return [trimmed(study) if study.is_omop else study for study in series]
