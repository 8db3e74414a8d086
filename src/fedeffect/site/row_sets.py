"""Sketches, in one pass over a table, every set of patients that a study's summaries will sum over."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.cohort.absent import WithBlanks
from fedeffect.estimation.cohort.selection import numbers, select, truth
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.sketch import Arms, Block, Sketch
from fedeffect.study.conditions import Condition
from fedeffect.study.model import Question
from fedeffect.study.roles import Role, conditions, measures
from fedeffect.study.table import Table, fold, read_columns, spans


@dataclass(frozen=True)
class Outcome:
    """The patients whose value is known and not 0, with their values. A flag is read both ways round."""

    role: Role
    columns: tuple[str, ...]
    readings: tuple[Arms, ...]
    blanks: Arms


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
    table, flags, measured = WithBlanks(table, question), _flags(question), list(measures(question))
    totals = [Arms()] * (2 + len(question.subgroups) + 2 * len(flags) + 2 * len(measured))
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
        columns = tuple(map(fold, condition.columns()))
        outcomes.append(Outcome(role, columns, (events, cohort - events - blanks), blanks))
    outcomes += [Outcome(role, (fold(column),), (next(each),), next(each)) for role, column in measured]
    return RowSets(everyone, cohort, subgroups, tuple(outcomes))


def _flags(question: Question) -> list[tuple[Role, Condition]]:
    return [pair for pair in conditions(question) if pair[0] in ("outcome", "negative_control", "follow_up")]


def _sketch_block(question: Question, table: Table, start: int, stop: int) -> list[Arms]:
    """All rows; the cohort; each subgroup; then for each flag and each measure, its events and its blanks."""
    selection = select(question, table, start, stop)
    members = [truth(text, table, start, stop).holds for text in question.subgroups.values()]
    for role, condition in _flags(question):
        holds, known = condition.evaluate(read_columns(table, condition.columns(), start, stop))
        if question.follow_up and role != "negative_control":
            holds = holds & (
                numbers(table, question.follow_up.time, start, stop) <= question.follow_up.horizon
            )
        members += (holds, ~known)
    block, kept = Block(table.keys(start, stop), selection.treated), selection.kept
    found = block.sketches([np.ones_like(kept), kept, *(member & kept for member in members)])
    for _, column in measures(question):
        values = numbers(table, column, start, stop)
        found += (block.sketch_values(kept, values), *block.sketches([kept & np.isnan(values)]))
    return found
