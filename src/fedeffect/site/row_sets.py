"""Sketches, in one pass over a table, every set of patients that a study's summaries will sum over."""

from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, replace
from itertools import chain, repeat, zip_longest

import numpy as np

from fedeffect.estimation.cohort.absent import WithBlanks
from fedeffect.estimation.cohort.selection import (
    STEPS,
    UNKNOWN_IN_ARM,
    Ending,
    Selection,
    numbers,
    select,
    truth,
)
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.frames import choosing_columns, frame_tables
from fedeffect.site.levels import Level, modifier_levels
from fedeffect.site.sketch import Arms, Block, Sketch
from fedeffect.study.conditions import Condition, Mask
from fedeffect.study.model import Question
from fedeffect.study.roles import Role, conditions, measures, uses
from fedeffect.study.table import Table, fold, is_blank, read_columns, spans

Name = str | Level
"""One of the study's subgroups, or a modifier's level."""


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
class Groups:
    cohort: Arms
    subgroups: Mapping[Name, Arms]


@dataclass(frozen=True)
class Recorded:
    """Those for whom an outcome or a negative control is known. Only they add to its sums."""

    columns: tuple[str, ...]
    groups: Groups
    """With no subgroups for a negative control, which is summed over the cohort alone."""
    frames: tuple[Groups, ...]


@dataclass(frozen=True)
class RowSets:
    table: Sketch
    eligible: Sketch
    """The cohort before those with an unknown treatment, or gone by the landmark, are counted and dropped."""
    cohort: Arms
    subgroups: Mapping[Name, Arms]
    frames: tuple[Groups, ...]
    """Empty unless an outcome helps to choose the groups: see `site.frames`."""
    outcomes: tuple[Outcome, ...]
    recorded: tuple[Recorded, ...]
    losses: Mapping[str, tuple[Sketch, Sketch]]
    """For each count of lost rows but the first step's: who was lost, and from among whom."""


@dataclass(frozen=True)
class _Record:
    """One way of telling which rows have an outcome."""

    columns: tuple[str, ...]
    rows: Callable[[Selection, int, int], Mask]
    by_subgroup: bool = True


def definition(question: Question) -> str:
    """A hash of all in a question that decides its sets. Other covariates, features and the seed do not."""
    groups = ("cohort", "treatment", "subgroups", "modifiers")
    outcomes = ("outcome", "outcome_type", "negative_controls", "follow_up")
    return sha256(canonical_json([getattr(question, part) for part in groups + outcomes]))


def row_sets(
    question: Question,
    table: Table,
    checkpoint: Callable[[], None] = lambda: None,
    other_outcomes: Collection[str] = (),
) -> RowSets:
    """`other_outcomes` are the columns that the policy lists as outcomes, or earlier studies used so."""
    table = WithBlanks(table, question)
    records = _records(question, table, other_outcomes)
    outcome_columns = {column for record in records for column in record.columns}
    if question.follow_up and question.follow_up.treatment_time:
        outcome_columns.discard(fold(question.follow_up.treatment_time))
    frames = frame_tables(question, table, outcome_columns, checkpoint)
    levels = modifier_levels(question, table)
    names: list[Name] = [*question.subgroups, *levels]
    totals: list[Arms] = []
    for start, stop in spans(table):
        checkpoint()
        block = _sketch_block(question, table, frames, levels, records, (start, stop))
        totals = [total + more for total, more in zip_longest(totals, block, fillvalue=Arms())]
    each = chain(totals, repeat(Arms()))  # a table with no rows has no blocks

    def groups(by_subgroup: bool = True) -> Groups:
        return Groups(next(each), {name: next(each) for name in names if by_subgroup})

    assigned, everyone, eligible = next(each).both, next(each).both, next(each).both
    versions = [[groups(), *(groups(one.by_subgroup) for one in records)] for _ in (table, *frames)]
    (whole, *framed), *parts = zip(*versions, strict=True)
    recorded = [
        Recorded(record.columns, part[0], part[1:]) for record, part in zip(records, parts, strict=True)
    ]
    outcomes = tuple(_outcomes(question, whole.cohort, each))
    known = recorded[1 if question.follow_up else 0].groups.cohort
    stages = zip(
        (*STEPS[1:3], *UNKNOWN_IN_ARM, STEPS[3]),
        (eligible, assigned, *whole.cohort.parts),
        (assigned, whole.cohort.both, *known.parts),
        strict=True,
    )
    losses = {name: (before - after, before) for name, before, after in stages}
    return RowSets(
        everyone, eligible, whole.cohort, whole.subgroups, tuple(framed), outcomes, tuple(recorded), losses
    )


def _records(question: Question, table: Table, other_outcomes: Collection[str]) -> list[_Record]:
    """The censored have a time but are known to add no event, so survival is taken with them and without."""

    def answers(condition: Condition) -> Callable[[Selection, int, int], Mask]:
        return lambda _, *span: condition.evaluate(read_columns(table, condition.columns(), *span)).known

    def filled(column: str) -> Callable[[Selection, int, int], Mask]:
        return lambda _, *span: ~is_blank(table.read(column, *span))

    own = tuple(sorted({fold(column) for role, column in uses(question) if role in ("outcome", "follow_up")}))
    records = [_Record(own, lambda selection, *_: ~np.isnan(selection.outcome))]
    if question.follow_up:
        records.append(_Record(own, lambda selection, *_: np.asarray(selection.ending != Ending.CENSORED)))
    controls = [condition for role, condition in _flags(question) if role == "negative_control"]
    records += [_Record(tuple(map(fold, each.columns())), answers(each), False) for each in controls]
    # A group that is chosen by another study's outcome counts that outcome in its size.
    counted = choosing_columns(question).intersection(other_outcomes).difference(own)
    return records + [_Record((column,), filled(column)) for column in sorted(counted)]


def _outcomes(question: Question, cohort: Arms, each: Iterator[Arms]) -> Iterator[Outcome]:
    horizon = question.follow_up and question.follow_up.horizon
    for role, condition in _flags(question):
        events, blanks = next(each), next(each)
        split = sha256(b"".join(sorted((next(each).both.name, next(each).both.name))))
        columns = tuple(map(fold, condition.columns()))
        wording = sha256(repr((condition, None if role == "negative_control" else horizon)).encode())
        yield Outcome(role, columns, (events, cohort - events - blanks), blanks, (wording, split))
    for role, column in measures(question):
        yield Outcome(role, (fold(column),), (next(each),), next(each))


def _flags(question: Question) -> list[tuple[Role, Condition]]:
    return [pair for pair in conditions(question) if pair[0] in ("outcome", "negative_control", "follow_up")]


def _sketch_block(
    question: Question,
    table: Table,
    frames: list[Table],
    levels: tuple[Level, ...],
    records: list[_Record],
    span: tuple[int, int],
) -> list[Arms]:
    """Those with a treatment, all rows and the eligible; the groups, also in each frame; the outcomes."""
    start, stop = span
    selection, keys = select(question, table, start, stop), table.keys(start, stop)
    block = Block(keys, selection.treated)
    recorded = [(record.rows(selection, start, stop), record.by_subgroup) for record in records]
    groups = _members(question, table, levels, selection.kept, span)
    found = block.sketches([np.ones_like(selection.kept), selection.passed[0], *groups])
    found += _recorded_parts(block, groups, found[2:], recorded)
    none_left_early = np.array_equal(selection.passed[1], selection.kept)
    found.insert(0, found[2] if none_left_early else block.sketches([selection.passed[1]])[0])
    for frame in frames:
        framed = select(question, frame, start, stop)
        if (plan := question.follow_up) and plan.treatment_time:  # those who left early stay out
            stayed = ~(numbers(table, plan.time, start, stop) <= (plan.landmark or 0.0))
            framed = replace(framed, passed=(*framed.passed[:2], framed.kept & stayed))
        arms, groups = Block(keys, framed.treated), _members(question, frame, levels, framed.kept, span)
        whole = arms.sketches(groups)
        found += whole + _recorded_parts(arms, groups, whole, recorded)
    return found + _sketch_outcomes(question, table, block, selection.kept, start, stop)


def _members(
    question: Question, table: Table, levels: tuple[Level, ...], kept: Mask, span: tuple[int, int]
) -> list[Mask]:
    """The cohort, then each subgroup and level."""
    subgroups = [truth(text, table, *span).holds for text in question.subgroups.values()]
    subgroups += [level.rows(table, *span) for level in levels]
    return [kept, *(rows & kept for rows in subgroups)]


def _recorded_parts(
    block: Block, groups: list[Mask], whole: list[Arms], recorded: list[tuple[Mask, bool]]
) -> list[Arms]:
    found = []
    for known, by_subgroup in recorded:
        wanted = slice(None if by_subgroup else 1)
        complete = not np.any(groups[0] & ~known)
        found += whole[wanted] if complete else block.sketches([rows & known for rows in groups[wanted]])
    return found


def _sketch_outcomes(
    question: Question, table: Table, block: Block, kept: Mask, start: int, stop: int
) -> list[Arms]:
    """Each flag's events, blanks and split of the table; each measure's values and blanks."""
    members: list[Mask] = []
    for role, condition in _flags(question):
        holds, known = condition.evaluate(read_columns(table, condition.columns(), start, stop))
        if question.follow_up and role != "negative_control":
            holds = holds & (
                numbers(table, question.follow_up.time, start, stop) <= question.follow_up.horizon
            )
        members += (holds & kept, ~known & kept, holds, known & ~holds)
    found = block.sketches(members)
    for _, column in measures(question):
        values = numbers(table, column, start, stop)
        found += (block.sketch_values(kept, values), *block.sketches([kept & np.isnan(values)]))
    return found
