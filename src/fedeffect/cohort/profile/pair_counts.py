"""Counts the rows in each pair of a table's indicators, for its standing profile.

An indicator is a flag, a level or a tail of a number. With these counts a coordinator bounds the size of an
absent site's cohort. The constants are judgements, between tight bounds and the profile's size, and
journal/cohort-bounds.md measures both.
"""

import math
import zlib
from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby, pairwise

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.profile.tallying import is_worth_keeping
from fedeffect.cohort.table.cache import CachedTable, TableCache
from fedeffect.cohort.table.masks import stored_flag
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.decisions import noise_room, raised
from fedeffect.exact.rows import Words, pack, pair_counts
from fedeffect.messages.cohort.description import FEW_VALUES
from fedeffect.messages.cohort.pairs import MOST_INDICATORS, RATIOS, Indicator, Pairs, expected_steps
from fedeffect.messages.cohort.standing import StandingProfile, Tally
from fedeffect.messages.protocol import Limits
from fedeffect.study.table import Table

_VALUES_PER_PAIR = 30  # ten times what a summary's matrix needs behind each entry
_MOST_CUTS, _THINNEST_TAIL = 24, 0.01  # for one number: its cuts, and the least share of rows in a tail
_ROWS = 1 << 17
_NO_COUNT = 255  # marks two indicators of one column


def count_pairs(table: Table, profile: StandingProfile, limits: Limits, workspace: Workspace) -> Pairs:
    """Over the columns of `profile`, which was made with the same `limits`."""
    table = CachedTable(table, TableCache.of(table, workspace) if is_worth_keeping(table, profile) else None)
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
    tests = [(each.column, each.test, each.value) for each in indicators]
    names = (sorted((high, low)) for at, high in enumerate(tests) for low in tests[: at + 1])
    counts[lower] = raised(counts[lower], limits, "", names=names)
    indicators = [
        replace(each, steps=rows // step)
        for each, rows in zip(indicators, counts.diagonal().tolist(), strict=True)
    ]
    high, low = np.tril_indices(len(indicators), -1)
    steps, needed = np.array([each.steps for each in indicators], float), counts[high, low] // step + 1
    expected = expected_steps(steps[high], steps[low], table.rows // step)
    codes = np.maximum(RATIOS.searchsorted(needed / expected) - 1, 0)
    for _ in range(2):  # the reader multiplies, and may round otherwise than this division did
        codes += expected * RATIOS[codes] < needed
    columns = np.unique([each.column for each in indicators], return_inverse=True)[1]
    codes[columns[high] == columns[low]] = _NO_COUNT
    packed = zlib.compress(codes.astype(np.uint8).tobytes(), 1)
    return Pairs(step, table.rows // step, tuple(indicators), packed, noise_room(limits))


def _indicators(tallies: Mapping[str, Tally], room: int) -> list[Indicator]:
    """At most `room` of them. Flags and levels come first, commonest first.

    The tails of numbers share the remaining room, and can claim a third of it.
    """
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
    """The rarer side of each of a tally's cuts. Its `steps` are approximate until the pairs are counted."""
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
    """Its significant digits, of which a last 5 counts half. The rounder a number, the fewer it has."""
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
