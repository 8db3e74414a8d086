"""Outcomes that are values or counts. A measure is written as a lookback is, but reads days after day 0."""

from collections.abc import Iterator

from ...study.derived import sources
from ...study.grammar import parse_condition
from ...study.model import Question, StudyError
from ...study.roles import formulas
from ...study.spelling import unknown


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
