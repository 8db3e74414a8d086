"""A site's standing profile: each column of its whole table, whatever the study. It is registered once.

The descriptions tell the planner how the network codes a column. The tallies bound an absent site's cohort.
"""

from collections.abc import Iterable, Mapping
from itertools import count, pairwise
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from fedeffect.estimation.cohort.description import (
    PROBABILITIES,
    Count,
    Description,
    Kind,
    Level,
    Value,
    describe,
)
from fedeffect.estimation.cohort.sample import Sample, in_order
from fedeffect.estimation.protocol import Limits
from fedeffect.exact.maths import Floats
from fedeffect.study.table import Labels, Table, Values, is_blank, spans, to_precision

MOST_NAMED = 48

_CUT_AT = np.union1d(PROBABILITIES[(PROBABILITIES < 0.05) | (PROBABILITIES > 0.95)], np.arange(2, 31) / 32)
_BLOCK_ROWS = 1 << 17


class Tally(Struct, frozen=True, omit_defaults=True):
    """Rows of the whole table, in whole `step`s. What is left over is not told."""

    step: Annotated[int, Meta(ge=1, le=1 << 20)]
    rows: Count
    blank: Count = 0
    cuts: tuple[Value, ...] = ()
    running: tuple[Count, ...] = ()
    """For each cut in turn: the rows below it, and the rows up to and at it."""
    levels: dict[Level, Count] = {}
    rarer: Count = 0
    """The most rows that any level has which is not named."""
    temporal: Literal["date", "time"] | None = None

    def __post_init__(self) -> None:
        if len(self.running) != 2 * len(self.cuts) or list(self.running) != sorted(self.running):
            raise ValueError("a tally has two rising counts for each cut")
        if any(low >= high for low, high in pairwise(self.cuts)):
            raise ValueError("a tally's cuts must rise")


class ColumnProfile(Struct, frozen=True):
    description: Description
    tally: Tally


StandingProfile = Mapping[str, ColumnProfile]
Descriptions = Mapping[str, Description]
"""Both by column. A column may be missing from either, and then nothing is known of it."""


def descriptions(table: Table, columns: Iterable[str], min_cell: int) -> dict[str, Description]:
    """That part of the standing profile which the planner reads, without a pass over all rows."""
    sample = Sample.of_table(table)
    return {name: _describe(sample.read(name), min_cell) for name in columns if name in table.kinds}


def _describe(values: Values, min_cell: int) -> Description:
    """Text that is the same for everyone is no category, and may be any remark, so it is not named."""
    constant = isinstance(values, Labels) and len(values.levels) == 1
    return describe(values, Limits(min_cell=min_cell), 0 if constant else MOST_NAMED)[0]


def standing_profile(table: Table, columns: Iterable[str], min_cell: int) -> dict[str, ColumnProfile]:
    sample = Sample.of_table(table)
    return {column: _column_profile(sample, column, min_cell) for column in sorted(columns)}


def _column_profile(sample: Sample, column: str, min_cell: int) -> ColumnProfile:
    table, values = sample.table, sample.read(column)
    description = _describe(values, min_cell)
    if isinstance(values, Labels):
        return ColumnProfile(description, _tally_text(table, column, values.levels, description, min_cell))
    cuts = {float(level) for level in description.levels}
    if description.kind == Kind.NUMBER and not cuts:
        cuts = _round_cuts(in_order(values), max(min_cell, 3))
    held = np.array(sorted(cuts), float)
    if table.kinds[column] == "number":
        held = np.unique(to_precision(held)).astype(np.float64)
    return ColumnProfile(description, _tally_numbers(table, column, held, min_cell))


def _round_cuts(ordered: Floats, least: int) -> set[float]:
    """The roundest number in each stretch of the sample, since conditions are written with round numbers."""
    ranks = [least - 1]
    for rank in np.rint(_CUT_AT * len(ordered)).astype(int).tolist():
        if ranks[-1] + least <= rank <= len(ordered) - least:
            ranks.append(rank)
    return {_roundest(low, high) for low, high in pairwise(ordered[ranks].tolist())}


def _roundest(low: float, high: float) -> float:
    if low <= 0 <= high:
        return 0.0
    for digits in count(-len(f"{max(abs(low), abs(high)):.0f}")):
        middle = low + (high - low) / 2
        for candidate in (round(middle, digits), round(2 * middle, digits) / 2):
            if low <= candidate <= high:
                return candidate
    raise AssertionError


def _tally_numbers(table: Table, column: str, cuts: Floats, step: int) -> Tally:
    running, blank = np.zeros((len(cuts), 2), np.int64), 0
    for span in spans(table, _BLOCK_ROWS):
        values = table.read(column, *span)
        assert not isinstance(values, Labels)
        blank += int(np.count_nonzero(is_blank(values)))
        running += _running(values, cuts, single=table.kinds[column] == "number")
    temporal = kind if (kind := table.kinds[column]) in ("date", "time") else None
    steps = tuple((running.ravel() // step).tolist())
    return Tally(step, table.rows // step, blank // step, tuple(cuts.tolist()), steps, temporal=temporal)


def _running(values: Floats, cuts: Floats, single: bool) -> NDArray[np.int64]:
    if len(cuts) <= 4:
        counts = [(np.count_nonzero(values < cut), np.count_nonzero(values <= cut)) for cut in cuts]
        return np.array(counts, np.int64).reshape(-1, 2)
    if single and np.abs(cuts).max() < 2**24:  # values near the cuts are then exact, and sort faster
        with np.errstate(over="ignore"):
            values, cuts = values.astype(np.float32), cuts.astype(np.float32)
    ordered = np.sort(values)
    return np.stack([np.searchsorted(ordered, cuts, "left"), np.searchsorted(ordered, cuts, "right")], 1)


def _tally_text(
    table: Table, column: str, levels: tuple[str, ...], described: Description, step: int
) -> Tally:
    counts = np.zeros(len(levels) + 1, np.int64)
    for span in spans(table, max(_BLOCK_ROWS, len(levels))):
        values = table.read(column, *span)
        assert isinstance(values, Labels)
        counts += np.bincount(values.codes + 1, minlength=len(counts))
    blank, *steps = (counts // step).tolist()
    rows = dict(zip(levels, steps, strict=True))
    named = {level: rows.pop(level) for level in described.levels}
    return Tally(step, table.rows // step, blank, levels=named, rarer=max(rows.values(), default=0))
