"""Sketches, in one pass over a table, every set of patients that a study's summaries will sum over."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.cohort.absent import WithBlanks
from fedeffect.estimation.cohort.selection import Selection, numbers, select, truth
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.sketch import Arms, Block, Sketch
from fedeffect.study.conditions import Condition, Mask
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
    names: tuple[str, ...] = ()
    """A flag's wording, which outlasts a refresh, and its split of the table, which outlasts a rewording."""


@dataclass(frozen=True)
class Recorded:
    """Those for whom an outcome or a negative control is known. Only they add to its sums."""

    columns: tuple[str, ...]
    cohort: Arms
    subgroups: Mapping[str, Arms]
    """Empty for a negative control, which is summed over the cohort alone."""


@dataclass(frozen=True)
class RowSets:
    table: Sketch
    eligible: Sketch
    """The cohort before those with an unknown treatment, or gone by the landmark, are counted and dropped."""
    cohort: Arms
    subgroups: Mapping[str, Arms]
    outcomes: tuple[Outcome, ...]
    recorded: tuple[Recorded, ...]


def definition(question: Question) -> str:
    """A hash of all in a question that decides its sets. Covariates, features and the seed do not."""
    parts = ("cohort", "treatment", "outcome", "outcome_type", "negative_controls", "subgroups", "follow_up")
    return sha256(canonical_json([getattr(question, part) for part in parts]))


def row_sets(question: Question, table: Table, checkpoint: Callable[[], None] = lambda: None) -> RowSets:
    table, flags, measured = WithBlanks(table, question), _flags(question), list(measures(question))
    totals = [Arms()] * (4 + 2 * len(question.subgroups) + 4 * len(flags) + 2 * len(measured))
    for start, stop in spans(table):
        checkpoint()
        block = _sketch_block(question, table, start, stop)
        totals = [total + more for total, more in zip(totals, block, strict=True)]
    each = iter(totals)
    everyone, eligible = next(each).both, next(each).both
    cohort, subgroups = next(each), {name: next(each) for name in question.subgroups}
    known, known_subgroups = next(each), {name: next(each) for name in question.subgroups}
    horizon = question.follow_up and question.follow_up.horizon
    outcomes = []
    for role, condition in flags:
        events, blanks = next(each), next(each)
        split = sha256(b"".join(sorted((next(each).both.name, next(each).both.name))))
        columns = tuple(map(fold, condition.columns()))
        wording = sha256(repr((condition, None if role == "negative_control" else horizon)).encode())
        outcomes.append(Outcome(role, columns, (events, cohort - events - blanks), blanks, (wording, split)))
    outcomes += [Outcome(role, (fold(column),), (next(each),), next(each)) for role, column in measured]
    read = {column for one in outcomes if one.role != "negative_control" for column in one.columns}
    recorded = [Recorded(tuple(sorted(read)), known, known_subgroups)]
    recorded += [
        Recorded(one.columns, cohort - one.blanks, {}) for one in outcomes if one.role == "negative_control"
    ]
    return RowSets(everyone, eligible, cohort, subgroups, tuple(outcomes), tuple(recorded))


def _flags(question: Question) -> list[tuple[Role, Condition]]:
    return [pair for pair in conditions(question) if pair[0] in ("outcome", "negative_control", "follow_up")]


def _sketch_block(question: Question, table: Table, start: int, stop: int) -> list[Arms]:
    """The groups; each flag's events, blanks and split of the table; each measure's values and blanks."""
    selection = select(question, table, start, stop)
    subgroups = [truth(text, table, start, stop).holds for text in question.subgroups.values()]
    kept = selection.kept
    members: list[Mask] = []
    for role, condition in _flags(question):
        holds, known = condition.evaluate(read_columns(table, condition.columns(), start, stop))
        if question.follow_up and role != "negative_control":
            holds = holds & (
                numbers(table, question.follow_up.time, start, stop) <= question.follow_up.horizon
            )
        members += (holds & kept, ~known & kept, holds, known & ~holds)
    block = Block(table.keys(start, stop), selection.treated)
    found = _sketch_groups(block, selection, subgroups)
    found += block.sketches(members)
    for _, column in measures(question):
        values = numbers(table, column, start, stop)
        found += (block.sketch_values(kept, values), *block.sketches([kept & np.isnan(values)]))
    return found


def _sketch_groups(block: Block, selection: Selection, subgroups: list[Mask]) -> list[Arms]:
    """All rows; the eligible; the cohort and each subgroup; and those again, where the outcome is known."""
    kept, blank = selection.kept, np.isnan(selection.outcome)
    groups = [kept, *(subgroup & kept for subgroup in subgroups)]
    found = block.sketches([np.ones_like(kept), selection.passed[0], *groups])
    return found + (block.sketches([rows & ~blank for rows in groups]) if np.any(kept & blank) else found[2:])
