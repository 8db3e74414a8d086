"""The part of a standing profile that says how columns vary together: the rows in each two of its indicators.

A count travels as one byte, its ratio to what independent columns would give, in steps of 6%. It is first
raised by noise and taken up to a whole number of the smallest cell, so that a few patients look like none.
"""

import math
import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby, pairwise
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort.common import Common, WithCommon
from fedeffect.estimation.cohort.description import FEW_VALUES, Count
from fedeffect.estimation.cohort.masks import stored_flag
from fedeffect.estimation.cohort.standing import StandingProfile, Tally, is_worth_keeping, noise_room, raised
from fedeffect.estimation.protocol import Limits, Workspace
from fedeffect.exact.maths import Floats
from fedeffect.exact.rows import Words, pack, pair_counts
from fedeffect.study.conditions import Mask
from fedeffect.study.table import Labels, Table, Values

MOST_INDICATORS = 384
"""The time to count them, and their size, grow with their square: journal/cohort-bounds.md."""

_VALUES_PER_PAIR = 30  # ten times what a summary's matrix needs behind each entry
_MOST_CUTS, _THINNEST_TAIL = 24, 0.01
_ROWS = 1 << 17
_RATIOS = np.r_[np.cumprod(np.full(255, 1.06)) / 2048, np.inf]
_NO_COUNT = 255


class Indicator(Struct, frozen=True, array_like=True):
    """The rows at a level, or in a tail of a number. It is the rarer side, and never holds a blank."""

    column: str
    test: Literal["=", "<", ">="]
    value: float | str
    steps: Count

    def among(self, values: Values) -> Mask:
        if isinstance(values, Labels):
            return np.equal(values.codes, values.levels.index(str(self.value)))
        return values < float(self.value) if self.test == "<" else values >= float(self.value)


class Pairs(Struct, frozen=True):
    """Counts are in whole `step`s, as a tally's are. `codes` is the lower triangle, compressed."""

    step: Annotated[int, Meta(ge=1, le=1 << 20)]
    steps: Count
    indicators: Annotated[tuple[Indicator, ...], Meta(max_length=MOST_INDICATORS)]
    codes: bytes
    noise: Count = 0

    def counts(self) -> "Counts":
        """Raises ValueError if it is not well formed."""
        size = len(self.indicators) * (len(self.indicators) - 1) // 2
        try:
            codes = zlib.decompressobj().decompress(self.codes, size + 1)
        except zlib.error:
            codes = None
        if codes is None or len(codes) != size:
            raise ValueError("its pairs do not match its indicators")
        return Counts(self, codes)


@dataclass(frozen=True)
class Counts:
    pairs: Pairs
    codes: bytes

    def rows(self, first: int | None, second: int | None) -> tuple[float, float]:
        """The least and the most rows in two indicators of different columns. None is the whole table."""
        pairs = self.pairs
        if first is None or second is None:
            place = second if first is None else first
            steps = pairs.steps if place is None else pairs.indicators[place].steps
            return steps * pairs.step - pairs.noise * (place is not None), (steps + 1) * pairs.step - 1
        high, low = max(first, second), min(first, second)
        code = self.codes[high * (high - 1) // 2 + low]
        expected = _expected(pairs.indicators[high].steps, pairs.indicators[low].steps, pairs.steps)
        least = math.floor(expected * _RATIOS[code - 1]) if code else 0
        return max(least * pairs.step - pairs.noise, 0), float(
            np.floor(expected * _RATIOS[code])
        ) * pairs.step - 1


def _expected(first: Floats | int, second: Floats | int, steps: int) -> Floats:
    return np.multiply(first + 1.0, second + 1.0) / (steps + 1.0)


def count_pairs(table: Table, profile: StandingProfile, limits: Limits, workspace: Workspace) -> Pairs:
    """Over the columns of `profile`, which was made with the same `limits`."""
    table = WithCommon(table, Common.of(table, workspace) if is_worth_keeping(table, profile) else None)
    room = min(MOST_INDICATORS, math.isqrt(2 * table.rows * len(profile) // _VALUES_PER_PAIR))
    indicators = _indicators({name: profile[name].tally for name in sorted(profile)}, room)
    readers = [_Reader(table, list(group)) for _, group in groupby(indicators, lambda each: each.column)]

    def count(start: int, stop: int) -> NDArray[np.int64]:
        return pair_counts(np.vstack([reader.read(start, stop) for reader in readers]))

    counts = np.zeros((len(indicators), len(indicators)), np.int64)
    spans = [
        (start, min(start + _ROWS, table.rows)) for start in range(0, table.rows if readers else 0, _ROWS)
    ]
    for block in blocks.each_block(count, spans, workspace):
        counts += block
    step, lower = limits.min_cell, np.tril_indices(len(indicators))
    counts[lower] = raised(counts[lower], limits, "")
    indicators = [
        replace(each, steps=rows // step)
        for each, rows in zip(indicators, counts.diagonal().tolist(), strict=True)
    ]
    high, low = np.tril_indices(len(indicators), -1)
    steps, needed = np.array([each.steps for each in indicators], float), counts[high, low] // step + 1
    expected = _expected(steps[high], steps[low], table.rows // step)
    codes = np.maximum(_RATIOS.searchsorted(needed / expected) - 1, 0)
    for _ in range(2):  # the reader multiplies, and may round otherwise than this division did
        codes += expected * _RATIOS[codes] < needed
    columns = np.unique([each.column for each in indicators], return_inverse=True)[1]
    codes[columns[high] == columns[low]] = _NO_COUNT
    packed = zlib.compress(codes.astype(np.uint8).tobytes(), 1)
    return Pairs(step, table.rows // step, tuple(indicators), packed, noise_room(limits))


def _indicators(tallies: Mapping[str, Tally], room: int) -> list[Indicator]:
    """Flags and levels come first, commonest first. Measurements share the rest, or at least a third."""
    levels, tails = [], {}
    for column, tally in tallies.items():
        levels += [Indicator(column, "=", level, steps) for level, steps in tally.levels.items()]
        if len(found := list(_tails(column, tally))) >= FEW_VALUES // 2:
            tails[column] = found
        else:
            levels += found
    levels = sorted(levels, key=lambda each: -each.steps)[: room - min(room // 3, _MOST_CUTS * len(tails))]
    each_side = min((room - len(levels)) // max(len(tails), 1), _MOST_CUTS) // 2
    cuts = [
        cut for column, found in tails.items() for cut in _thinned(found, each_side, tallies[column].rows)
    ]
    return sorted(levels + cuts, key=lambda each: each.column)


def _tails(column: str, tally: Tally) -> Iterator[Indicator]:
    """Their `steps` are only near, until they are counted with the pairs."""
    doubt = tally.noise // tally.step
    for cut, below in zip(tally.cuts, tally.running[::2], strict=True):
        above = tally.rows - tally.blank - below + doubt
        if min(below, above) > doubt:
            yield Indicator(column, "<", cut, below) if below < above else Indicator(column, ">=", cut, above)


def _thinned(tails: Sequence[Indicator], each_side: int, steps: int) -> Iterator[Indicator]:
    """The roundest cut in each band of a tail. The bands widen towards the middle."""
    if not each_side:
        return
    first, last = math.sqrt(math.sqrt(_THINNEST_TAIL)), math.sqrt(math.sqrt(0.5))
    roots = first + (last - first) * np.arange(each_side + 1) / each_side
    edges = roots * roots * roots * roots * (steps + 1)
    for test in ("<", ">="):
        for low, high in pairwise(edges.tolist()):
            if band := [each for each in tails if each.test == test and low < each.steps <= high]:
                yield min(band, key=lambda each: (_digits(float(each.value)), -each.steps))


def _digits(value: float) -> float:
    """Significant ones. A last digit of 5 counts half."""
    digits = f"{value:.5e}".partition("e")[0].replace(".", "").strip("-0")
    return len(digits) - digits.endswith("5") / 2


class _Reader:
    """One column's indicators, as bits."""

    def __init__(self, table: Table, indicators: Sequence[Indicator]) -> None:
        self._table, self._indicators, self._column = table, indicators, indicators[0].column
        self._flag = stored_flag(self._column, table)
        self._listed = None if self._flag else table.listed(self._column)
        if self._listed:  # its values rise, so an indicator is a range of places
            inside = [np.flatnonzero(each.among(self._listed.values)) for each in indicators]
            ends = [(found[0], found[-1] + 1) if len(found) else (0, 0) for found in inside]
            self._edges, self._ranges = np.unique(ends, return_inverse=True)

    def read(self, start: int, stop: int) -> Words:
        if self._flag:
            ones, everyone = self._flag.read(start, stop), pack(np.ones(stop - start, bool))
            return np.vstack([ones if each.test == ">=" else everyone & ~ones for each in self._indicators])
        if not self._listed:
            values = self._table.read(self._column, start, stop)
            return np.array([pack(each.among(values)) for each in self._indicators])
        width = self._listed.places.width
        places = self._listed.places.read(start, stop)
        below = pack(places.view(f"<u{width}") <= (self._edges - 1).clip(0).astype(f"<u{width}")[:, None])
        below[self._edges == 0] = 0
        low, high = self._ranges.reshape(-1, 2).T
        return below[high] & ~below[low]
