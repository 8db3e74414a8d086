"""Sketches, in one pass over a table, every set of patients that a study's summaries will sum over."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.sketch import Arms, Rows
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.roles import Role, conditions, measures
from fedeffect.study.table import Table, Values, fold, read_columns, spans

Floats = NDArray[np.float64]
_MISSING = np.inf


@dataclass(frozen=True)
class Outcome:
    """The patients whose value is not 0, with their values; for a flag, also read the other way round."""

    role: Role
    columns: tuple[str, ...]
    readings: tuple[Arms, ...]


@dataclass(frozen=True)
class RowSets:
    cohort: Arms
    subgroups: Mapping[str, Arms]
    outcomes: tuple[Outcome, ...]


def definition(question: Question) -> str:
    """A hash of all in a question that decides its sets. Covariates, features and the seed do not."""
    parts = ("cohort", "treatment", "outcome", "outcome_type", "negative_controls", "subgroups", "follow_up")
    return sha256(canonical_json([getattr(question, part) for part in parts]))


def row_sets(question: Question, table: Table, checkpoint: Callable[[], None] = lambda: None) -> RowSets:
    columns = {column for _, condition in conditions(question) for column in condition.columns()}
    columns |= {column for _, column in measures(question)}
    absent = {column for column in columns if fold(column) not in table.kinds}
    cohort, subgroups = Arms(), dict.fromkeys(question.subgroups, Arms())
    outcomes: dict[int, Outcome] = {}
    for start, stop in spans(table):
        checkpoint()
        values = read_columns(table, columns - absent, start, stop)
        values |= dict.fromkeys(absent, np.full(stop - start, np.nan))
        eligible, treated = _assignment(question, values)
        rows = Rows.of(table.keys(start, stop))
        everyone = _sketch(rows, treated, eligible)
        cohort += everyone
        for name, text in question.subgroups.items():
            subgroups[name] += _sketch(rows, treated, eligible & parse_condition(text).evaluate(values).holds)
        for index, (role, names, readings) in enumerate(_outcomes(question, values)):
            block = tuple(_sketch(rows, treated, eligible & (each != 0), each) for each in readings)
            if before := outcomes.get(index):
                block = tuple(old + new for old, new in zip(before.readings, block, strict=True))
            outcomes[index] = Outcome(role, tuple(map(fold, names)), block)
    return RowSets(cohort, subgroups, tuple(outcomes.values()))


def _sketch(
    rows: Rows, treated: NDArray[np.bool_], member: NDArray[np.bool_], values: Floats | None = None
) -> Arms:
    members = np.flatnonzero(member)
    return rows[members].by_arm(treated[members], None if values is None else values[members])


def _assignment(
    question: Question, values: Mapping[str, Values]
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    treated, eligible = parse_condition(question.treatment).evaluate(values)
    if question.cohort is not None:
        eligible = eligible & parse_condition(question.cohort).evaluate(values).holds
    return eligible, treated


def _outcomes(
    question: Question, values: Mapping[str, Values]
) -> Iterator[tuple[Role, tuple[str, ...], tuple[Floats, ...]]]:
    for role, column in measures(question):
        numbers = values[column]
        if isinstance(numbers, np.ndarray):
            yield role, (column,), (np.where(np.isnan(numbers), _MISSING, numbers),)
    for role, condition in conditions(question):
        if role in ("outcome", "negative_control", "follow_up"):
            holds, known = condition.evaluate(values)
            if question.follow_up and role != "negative_control":
                time = values[question.follow_up.time]
                holds = (
                    holds & (time <= question.follow_up.horizon) if isinstance(time, np.ndarray) else holds
                )
            readings = (np.where(known, holds, _MISSING), np.where(known, ~holds, _MISSING))
            yield role, condition.columns(), readings
