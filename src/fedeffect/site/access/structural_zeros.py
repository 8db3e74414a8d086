"""Kinds of patient that never have a value, as men in `pregnant`. They are in a sum, but hide nobody.

A study's test of another column may pick out such a kind. A formula or a list can pick out one patient along
with them, so they are also sought among the values of each tested column. A column that gives nearly
everyone's value, as a disposition gives death, marks none: whoever knows it has no need of the sums.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.cohort.flat.selection import first_rows
from fedeffect.site.access.groups import Derived, Tests
from fedeffect.site.access.influence import Column, Influence, by_patient
from fedeffect.site.access.patient_sets import Indices
from fedeffect.study.conditions import Mask, Test
from fedeffect.study.table import Labels, Table, is_blank, spans
from fedeffect.support import checkpoints
from fedeffect.support.caching import once_for_each

# These are judgements.
_BLOCK_ROWS = 16_384  # each is a random sample of the patients
_UNLIKE_CHANCE = 3  # times the smallest group: the patients with another value whom chance would have given
_NEARLY_ALL = 0.9  # of the rows

_Clue = tuple[Test, Derived] | str  # a test, or a tested column


def is_unlike_chance(found: ArrayLike, expected: ArrayLike, min_cell: int) -> Any:
    return np.less(found, min_cell) & np.greater_equal(expected, _UNLIKE_CHANCE * min_cell)


def variety(column: Column, span: tuple[int, int], rows: Mask, moved: Mask, holds: Mask) -> tuple[int, float]:
    """The group's rows for which its condition is not as for most. Then how many there would be, if those
    for whom the column decides it were like the rest of the group."""
    varying = int(min(np.count_nonzero(holds & rows), np.count_nonzero(~holds & rows)))
    if not moved.any():
        return varying, 0.0
    codes = _ranks(column, span)[0]
    return varying, np.count_nonzero(moved) * float(
        np.mean(codes[rows] != np.bincount(codes[moved]).argmax())
    )


class Rows:
    """What a block's columns all need of it, read once. A screen has hundreds of them."""

    def __init__(self, table: Table, span: tuple[int, int]) -> None:
        self.span = span
        self.holds = cache(lambda test, derived: Influence(table, dict(derived), "", *span).holds(test))
        self.ranks = cache(lambda name: _ranks(Column(table, name), span)[0])
        self.meet = cache(lambda rule: np.asarray(table.read(rule, *span)) == 1)


def patients(
    column: Column, tests: Tests, min_cell: int, rows_of: Callable[..., Rows] = Rows
) -> list[Indices]:
    """Those that the tests mark, and those that the tested columns mark. Nothing, if neither marks any.

    Only a clue that marks some of the first block is followed through the table, and then only once.
    """
    table, known = column.table, _marks_in(column.table).setdefault((column.name, min_cell), {})
    blocks = spans(table, _BLOCK_ROWS)
    if not (first := next(blocks, None)):
        return []
    block = _Block(column, rows_of(table, first), min_cell)
    clues: list[_Clue] = [*tests.each, *tests.columns]
    unread = {clue: [mask] for clue in clues if clue not in known and (mask := block.marked(clue)).any()}
    for span in blocks if unread else ():
        block = _Block(column, Rows(table, span), min_cell)
        for clue, masks in unread.items():
            masks.append(block.marked(clue))
    known.update({clue: np.packbits(np.concatenate(masks)) for clue, masks in unread.items()})
    if known.keys().isdisjoint(clues):
        return []
    keys = (table.keys(*span) for span in spans(table, 16 * _BLOCK_ROWS))
    firsts = np.flatnonzero(np.concatenate([*map(first_rows, keys)]))
    found = np.zeros((2, -(-table.rows // 8)), np.uint8)
    for clue in known.keys() & clues:
        found[int(isinstance(clue, str))] |= known[clue]
    return [np.flatnonzero(~by_patient(each == 0, firsts)) for each in np.unpackbits(found, 1, table.rows)]


@once_for_each
def _marks_in(table: Table) -> dict[tuple[str, int], dict[_Clue, NDArray[np.uint8]]]:
    """For each column and smallest group, the bits of the rows that each clue marks."""
    return {}


def _ranks(column: Column, span: tuple[int, int]) -> tuple[Indices, Mask]:
    """Each row's place among the column's values, and whether it is blank."""
    if column.table.kinds.get(column.name, "blank") == "blank":
        return np.zeros(span[1] - span[0], np.intp), np.ones(span[1] - span[0], bool)
    values = column.table.read(column.name, *span)
    keys = values.codes if isinstance(values, Labels) else np.asarray(values)
    return np.unique(keys, return_inverse=True)[1], np.asarray(is_blank(values))


class _Block:
    def __init__(self, column: Column, rows: Rows, min_cell: int) -> None:
        self._column, self._rows, self._min_cell = column, rows, min_cell
        codes, blank = _ranks(column, rows.span)
        self._is_judged = np.ones(len(codes), bool)
        if column.version:  # a compiled cohort fills in the rows that no study of it can sum
            self._is_judged &= ~blank
            for rule in column.rules:
                self._is_judged &= rows.meet(rule)
        self._codes, self._blank = codes[self._is_judged], blank[self._is_judged]
        self._counts = np.bincount(self._codes[~self._blank], minlength=codes.max() + 1)
        unusual = self._counts.sum() - self._counts.max() * (not self._blank.any())
        self._varies = unusual >= _UNLIKE_CHANCE * min_cell

    def marked(self, clue: _Clue) -> Mask:
        found = np.zeros(len(self._is_judged), bool)
        if self._varies and isinstance(clue, str):
            marked = self._zeros(self._kinds(self._column._replace(name=clue)))
            if not (marked.mean() > _NEARLY_ALL and np.ptp(self._codes[marked]) > 0):
                found[self._is_judged] = marked
        elif self._varies:
            holds = self._rows.holds(*clue)[self._is_judged]
            found[self._is_judged] = self._zeros((holds, ~holds))
        return found

    def _kinds(self, tested: Column) -> Iterator[Mask]:
        """The rows of each common value, and of each long run in which the summed column never varies."""
        marks, codes = self._rows.ranks(tested.name)[self._is_judged], self._codes
        values = np.arange(marks.max() + 1)
        evens, odds = (np.bincount(marks, ~self._blank & (codes & 1 == each)) for each in (0, 1))
        kinds = [values]
        if tested.table.kinds.get(tested.name) != "text" and np.count_nonzero(evens * odds == 0) > 1:
            held = np.zeros(len(values), codes.dtype)
            held[marks] = codes
            varies = np.bincount(marks, codes != held[marks]) > 0
            ends = varies[:-1] | varies[1:] | (held[:-1] != held[1:])
            kinds.append(np.r_[0, ends.cumsum()])
        for kind in kinds:
            fewer = np.minimum(np.bincount(kind, evens), np.bincount(kind, odds))  # than all but the usual
            common = np.flatnonzero(
                is_unlike_chance(fewer, np.bincount(kind[marks], minlength=len(fewer)), self._min_cell)
            )
            for first, stop in zip(*np.searchsorted(kind, [common, common + 1]).tolist(), strict=True):
                yield (first <= marks) & (marks < stop)

    def _zeros(self, sides: Iterable[Mask]) -> Mask:
        """The rows of each side where nearly all have one value, as chance would not give.

        A blank is in no sum, so it never counts as another value.
        """
        codes, found = self._codes, np.zeros(len(self._codes), bool)
        for side in sides:
            if (rows := np.count_nonzero(side)) < _UNLIKE_CHANCE * self._min_cell:
                continue
            checkpoints.check()
            usual = np.bincount(codes[side]).argmax()
            alike = side & (self._blank | (codes == usual))
            expected = rows * (self._counts.sum() - self._counts[usual]) / len(codes)
            if is_unlike_chance(rows - np.count_nonzero(alike), expected, self._min_cell):
                found |= alike
        return found
