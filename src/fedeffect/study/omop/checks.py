"""Checks the columns that a lowered study reads. Its design decides them, so no site need be asked."""

from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.study.check import Offer, check_columns
from fedeffect.study.model import Question, Study, StudyError
from fedeffect.study.omop import charlson, columns
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.looking_ahead import check_days_read
from fedeffect.study.roles import uses
from fedeffect.study.spelling import unknown


def check_design_columns(question: Question) -> None:
    design = design_of(question)
    check_days_read(question, design)
    earlier = {*design.demographics, *map(design.flag, design.named), *design.lookbacks}
    earlier |= {column for _, column in uses(question) if columns.measured(column)}
    known = design.later_columns | earlier | {*design.rules, *[columns.UNTREATED] * bool(design.entry)}
    known.update([design.baseline_rule] * bool(question.follow_up))
    for role, column in uses(question):
        if column == columns.CARE_SITE and column in design.labelled and role not in ("covariate", "cluster"):
            raise StudyError(
                f"Each hospital has its own ids for {column!r}, so it can only be a covariate or the cluster."
            )
        if column == columns.STUDY_DAY and column not in earlier:
            raise StudyError(f"{column!r} counts from the start of `study_period`, so give the design one.")
        if column not in known:
            choices = [*design.demographics, *design.named, *design.lookbacks, *(question.derived or ())]
            choices += (*columns.LABELLED, charlson.NAME)
            if column in ("gender", *columns.SEXES):
                raise StudyError(f"{unknown('name', column, ())} Write sex = 'female' or sex = 'male'.")
            raise StudyError(f"{unknown('name', column, choices)} Define it under [concepts] or [lookbacks].")
    catalog = {name: [Offer("number")] for name in known}
    catalog[columns.SEX] = [Offer("text", columns.SEXES, complete=True)]
    for name in design.labelled:
        catalog[name] = [Offer("text", tuple(columns.GROUPS.get(name, ())), complete=name in columns.GROUPS)]
    check_columns(question, catalog)


def unused_sets(question: Question) -> list[str]:
    """The concept sets from which the study reads nothing."""
    design = design_of(question)
    read = {column for _, column in uses(question)}
    named = (name for name in design.named if read.intersection(design.columns_of(name)))
    used = design.with_settings([*named, *design.arms, *design.outcomes, *design.censoring])
    used |= design.with_settings(design.index.excluded_covariates or ())
    return [name for name in design.named if name not in used]


def without_others_sets(series: list[Study]) -> list[Study]:
    """Each study without the concept sets that only others use, so that it does not warn of them."""
    designed = [study for study in series if study.is_omop]
    used = {name for study in designed for name in {*(study.concepts or ())} - {*unused_sets(study)}}

    def trimmed(study: Study) -> Study:
        design, dropped = design_of(study), used.intersection(unused_sets(study))
        concepts = {
            name: each
            for name, each in (study.concepts or {}).items()
            if dropped.isdisjoint(design.with_settings([name]))
        }
        lookbacks = {
            name: each for name, each in (study.lookbacks or {}).items() if each.concepts in concepts
        }
        return replace(study, concepts=concepts, lookbacks=lookbacks or UNSET)

    return [trimmed(study) if study.is_omop else study for study in series]
