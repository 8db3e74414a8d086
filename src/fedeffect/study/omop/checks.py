"""Checks the columns that a lowered study reads. Its design decides them, so no site need be asked."""

from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.study.check import Offer, check_columns
from fedeffect.study.model import Question, Study, StudyError
from fedeffect.study.omop import charlson, columns
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.omop.sections import LONGEST_DAYS, Lookback
from fedeffect.study.roles import uses
from fedeffect.study.spelling import unknown

_AT_BASELINE = ("cohort", "covariate", "modifier", "subgroup")


def check_design_columns(question: Question) -> None:
    design = design_of(question)
    later = {*columns.AFTER_DAY_0, *design.outcomes, *map(columns.days_to, design.outcomes)}
    later.update(design.measures or ())
    flagged = {design.flag(name): name for name in design.named}
    earlier = {*design.demographics, *flagged, *design.lookbacks}
    earlier |= {column for _, column in uses(question) if columns.measured(column)}
    known = later | earlier | {*design.rules}
    for role, column in uses(question):
        if column in later and role in _AT_BASELINE:
            raise StudyError(
                f"{column!r} is known only after day 0, so it cannot be used in the role {role!r}. Patients "
                "whose follow-up is short are censored, and need no rule."
            )
        if column not in later and (column in flagged or column in design.lookbacks):
            lookback = design.lookbacks.get(column) or Lookback(concepts=flagged[column])
            if check_known_by_landmark(design, lookback.concepts, lookback.days[1]) > 0 and role != "cohort":
                raise StudyError(
                    f"{column!r} looks past day 0, so the treatment may have changed it. It can be used in "
                    f"`cohort`, but not in the role {role!r}."
                )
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


def check_known_by_landmark(design: Design, name: str, start: int) -> int:
    """Gives the last day that is read to tell whether an episode of that set starts by the day `start`."""
    ahead = design.definitions.days_ahead(name)
    if ahead and start + ahead > design.landmark:
        reach, remedy = f"day {start + ahead}", f"Set `landmark_days` to {start + ahead} or more"
        if ahead >= LONGEST_DAYS:
            reach, remedy = (
                "any later day",
                "No landmark reaches so far. Limit its windows, or use it as an outcome",
            )
        if design.grace:
            remedy = "With `grace_days`, it must look at no later day. Limit its windows"
        raise StudyError(
            f"The concept set {name!r} looks at {reach}. Only what is known by day {design.landmark} may "
            "choose or describe patients, or else the treatment and survival would decide who is studied. "
            f"{remedy}."
        )
    return start + ahead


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
