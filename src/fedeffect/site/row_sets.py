"""Sketches, in one pass over a table, every set of patients that a study's summaries will sum over."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.sketch import Arms, Block, Sketch
from fedeffect.study.conditions import Condition, Mask
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.roles import Role, conditions, measures
from fedeffect.study.table import Table, Values, fold, read_columns, spans


@dataclass(frozen=True)
class Outcome:
    """The patients whose value is not 0, with their values; for a flag, also read the other way round."""

    role: Role
    columns: tuple[str, ...]
    readings: tuple[Arms, ...]


@dataclass(frozen=True)
class RowSets:
    table: Sketch
    cohort: Arms
    subgroups: Mapping[str, Arms]
    outcomes: tuple[Outcome, ...]


def definition(question: Question) -> str:
    """A hash of all in a question that decides its sets. Covariates, features and the seed do not."""
    parts = ("cohort", "treatment", "outcome", "outcome_type", "negative_controls", "subgroups", "follow_up")
    return sha256(canonical_json([getattr(question, part) for part in parts]))


def row_sets(question: Question, table: Table, checkpoint: Callable[[], None] = lambda: None) -> RowSets:
    flags, numbers = _flags(question), list(measures(question))
    totals = [Arms()] * (2 + len(question.subgroups) + 2 * len(flags) + len(numbers))
    for start, stop in spans(table):
        checkpoint()
        block = _sketch_block(question, table, start, stop)
        totals = [total + more for total, more in zip(totals, block, strict=True)]
    each = iter(totals)
    everyone, cohort = next(each).both, next(each)
    subgroups = {name: next(each) for name in question.subgroups}
    outcomes = []
    for role, condition in flags:
        events, blanks = next(each), next(each)
        readings = (events + blanks.as_blanks(), cohort - events - blanks + blanks.as_blanks())
        outcomes.append(Outcome(role, tuple(map(fold, condition.columns())), readings))
    outcomes += [Outcome(role, (fold(column),), (next(each),)) for role, column in numbers]
    return RowSets(everyone, cohort, subgroups, tuple(outcomes))


def _flags(question: Question) -> list[tuple[Role, Condition]]:
    return [pair for pair in conditions(question) if pair[0] in ("outcome", "negative_control", "follow_up")]


def _sketch_block(question: Question, table: Table, start: int, stop: int) -> list[Arms]:
    """All rows; the cohort; each subgroup; each flag's events, then its blanks; each measure."""
    numbers = [column for _, column in measures(question)]
    columns = {*numbers, *(column for _, condition in conditions(question) for column in condition.columns())}
    absent = {column for column in columns if fold(column) not in table.kinds}
    blank = np.full(stop - start, np.nan)
    values = read_columns(table, columns - absent, start, stop) | dict.fromkeys(absent, blank)
    measured = {name: v if isinstance(v := values[name], np.ndarray) else blank for name in numbers}

    eligible, treated = _assignment(question, values)
    members = [parse_condition(text).evaluate(values).holds for text in question.subgroups.values()]
    for role, condition in _flags(question):
        holds, known = condition.evaluate(values)
        if question.follow_up and role != "negative_control":
            holds = holds & (measured[question.follow_up.time] <= question.follow_up.horizon)
        members += (holds, ~known)
    block = Block(table.keys(start, stop), treated)
    return [
        *block.sketches([np.ones_like(eligible), eligible, *(member & eligible for member in members)]),
        *(block.sketch_values(eligible, measured[name]) for name in numbers),
    ]


def _assignment(question: Question, values: Mapping[str, Values]) -> tuple[Mask, Mask]:
    treated, eligible = parse_condition(question.treatment).evaluate(values)
    if question.cohort is not None:
        eligible = eligible & parse_condition(question.cohort).evaluate(values).holds
    return eligible, treated
