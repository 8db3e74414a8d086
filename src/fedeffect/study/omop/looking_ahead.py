"""Checks, for every role, that no rule for a day reads a later one.

An outcome may look ahead. Whatever chooses patients may read up to the landmark, whatever describes them up
to day 0, and whatever censors them up to the day on which it does so.
"""

from fedeffect.study.model import Question, StudyError
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.sections import LONGEST_DAYS, Lookback
from fedeffect.study.roles import Role, uses

_AFTER_DAY_0: tuple[Role, ...] = ("treatment", "outcome", "negative_control", "follow_up")
_WHY = "may choose or describe patients, or else the treatment and survival would decide who is studied."


def check_days_read(question: Question, design: Design) -> None:
    """Of a lowered study. Raises `StudyError`."""
    for name in design.arms:
        _last_day_read(design, Lookback(concepts=name, days=(0, 0)))
    for name in design.censoring:
        if design.definitions.days_ahead(name):
            raise StudyError(
                f"The concept set {name!r} looks ahead, so `censor_at` cannot name it: only patients who "
                "then lived would be censored. Name a set with no `min_days` and no later window. To wait "
                "for a second record, give it `with` a window of earlier days."
            )
    for window in design.baseline:
        _check_day("`covariate_days`", window.days[1], 0)
    measures = design.measures or ()
    lookbacks = {name: each for name, each in design.lookbacks.items() if name not in measures}
    for name, lookback in lookbacks.items():
        _check_day(f"The lookback {name!r}", lookback.days[1], design.landmark)
        _last_day_read(design, lookback)
    lookbacks |= {design.flag(name): Lookback(concepts=name) for name in design.named}
    for role, column in uses(question):
        if column in design.later_columns:
            if role not in _AFTER_DAY_0 and not (role == "proxy" and column in measures):
                raise StudyError(
                    f"{column!r} is known only after day 0, so it cannot be used in the role {role!r}. "
                    "Patients whose follow-up is short are censored, and need no rule."
                )
        elif column in lookbacks:
            _check_flag(design, lookbacks[column].concepts)
            if _last_day_read(design, lookbacks[column]) > 0 and role != "cohort":
                raise StudyError(
                    f"{column!r} looks past day 0, so the treatment may have changed it. It can be used in "
                    f"`cohort`, but not in the role {role!r}."
                )


def _check_flag(design: Design, name: str) -> None:
    if event := design.concepts[name].next:
        raise StudyError(
            f"The concept set {name!r} has `next`, so it can only be an outcome with a time. For an earlier "
            f"episode, name {event!r} itself, or a lookback of it."
        )


def _check_day(where: str, day: int, time_zero: int) -> None:
    if day > time_zero:
        raise StudyError(f"{where} looks at day {day}. Only what is known by day {time_zero} {_WHY}")


def _last_day_read(design: Design, lookback: Lookback) -> int:
    """To tell which episodes start in its window. Raises `StudyError` if that is after the landmark."""
    name, start = lookback.concepts, lookback.days[1]
    ahead = design.definitions.days_ahead(name)
    if ahead and start + ahead > design.landmark:
        reach, remedy = f"day {start + ahead}", f"Set `landmark_days` to {start + ahead} or more"
        if ahead >= LONGEST_DAYS:
            reach = "any later day"
            remedy = "No landmark reaches so far. Limit its windows, or use it as an outcome"
        if design.grace:
            remedy = "With `grace_days`, it must look at no later day. Limit its windows"
        raise StudyError(
            f"The concept set {name!r} looks at {reach}. Only what is known by day {design.landmark} {_WHY} "
            f"{remedy}."
        )
    return start + ahead
