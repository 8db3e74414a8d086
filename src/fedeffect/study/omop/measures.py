"""Outcomes that are values or counts. A measure is written as a lookback is, but reads days after day 0."""

from collections.abc import Iterator
from typing import Any

from fedeffect.study.derived import sources
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question, StudyError
from fedeffect.study.omop.sections import Lookback
from fedeffect.study.roles import formulas
from fedeffect.study.spelling import unknown

_TAKEN = {
    "any": "whether there is a record of",
    "count": "the number of records of",
    "days": "the number of days covered by",
    "latest": "the latest value of",
}


def check_keys(document: dict[str, Any]) -> None:
    """Of a study file that has [measures]."""
    if document.get("follow_up") is not None:
        raise StudyError("A study with [measures] has no [follow_up]. Each measure has its own `days`.")
    if document.get("outcome_type") not in ("binary", "continuous"):
        raise StudyError('A study with [measures] needs outcome_type = "continuous" or "binary".')


def measures_behind(question: Question, outcome: str, *, is_number: bool) -> list[str]:
    """Those that one of a study's outcomes reads, which must be at least one."""
    measures = question.measures or {}
    named = (outcome,) if is_number else parse_condition(outcome).columns()
    found = sorted(sources(named, formulas(question)) & measures.keys())
    if not found:
        cause = unknown("measure", next(iter(named), outcome), measures)
        raise StudyError(f"Every outcome of this study must read one of its [measures]. {cause}")
    return found


def measured_sets(question: Question) -> Iterator[str]:
    """The concept set of each measure, beginning with the main outcome's."""
    measures, is_number = question.measures or {}, question.outcome_type == "continuous"
    names = (*measures_behind(question, question.outcome, is_number=is_number), *sorted(measures))
    return (measures[name].concepts for name in names)


def check_measures(question: Question, landmark: int) -> None:
    for name, measure in (question.measures or {}).items():
        if name in (question.lookbacks or ()):
            raise StudyError(f"{name!r} is both a lookback and a measure. Rename one of them.")
        if not landmark < measure.days[0] <= measure.days[1]:
            raise StudyError(
                f"The measure {name!r} needs `days`, such as [90, 270], with the earlier day first. They "
                f"must begin after day {landmark}{', which is the landmark' * bool(landmark)}."
            )
    flags = (question.outcome, *(question.secondary_outcomes or ())) * (question.outcome_type == "binary")
    for name in {*flags, *question.negative_controls} & {*(question.measures or ())}:
        if question.measures and question.measures[name].take == "latest":
            raise StudyError(
                f'The measure {name!r} is a value, and no event. Write a condition such as "{name} > 7", or '
                'study it with outcome_type = "continuous".'
            )
    for text in question.secondary_outcomes or ():
        measures_behind(question, text, is_number=question.outcome_type == "continuous")
    for text in question.negative_controls:
        measures_behind(question, text, is_number=False)


def taken_in_words(column: Lookback) -> str:
    return f"{_TAKEN[column.take]} {column.concepts}"


def measures_in_words(question: Question) -> Iterator[tuple[str, str]]:
    """Each sentence, after the part of a trial's protocol that it belongs to."""
    measures = question.measures or {}
    yield "Outcomes", f"The outcome is {question.outcome} ({question.outcome_type})."
    for name, each in measures.items():
        units = each.units_in_words("unit {}".format)
        yield (
            "Outcomes",
            f"{name} is {taken_in_words(each)}{units}, on days {each.days[0]} to {each.days[1]}.",
        )
    if any(each.take == "latest" for each in measures.values()):
        yield "Follow-up", "A value is missing for those who were not tested, or who died first."
    if any(each.take != "latest" for each in measures.values()):
        yield (
            "Follow-up",
            "Counting stops at death. Those who are lost before it is settled are weighted for.",
        )
