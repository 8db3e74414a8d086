"""Reads from a table who can move each sum, and enters them among the patient sets."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import cache, lru_cache, partial
from itertools import filterfalse
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.selection import first_rows, sampled_rows
from fedeffect.exact.random import mix
from fedeffect.site.access import structural_zeros
from fedeffect.site.access.groups import Group, Tests
from fedeffect.site.access.influence import Column, Influence, by_patient
from fedeffect.site.access.patient_sets import Indices, Movers, PatientSets, Weighted
from fedeffect.study.conditions import Condition, Mask
from fedeffect.study.table import Table, spans
from fedeffect.support import checkpoints
from fedeffect.support.caching import once_for_each

_BLOCK_ROWS = 1 << 17
_AT_ONCE = 32  # sums that are read in one pass, each with a bit or a few for every patient
_BITS = 4  # to which a formula's movement is rounded; `substitution.py` reads formulas exactly
_FEW_SHARE = 0.25  # of a group: a judgement, so that `died OR fell` in a tiny arm picks out no few
_FULL = 2**_BITS - 1

_Packed = list[tuple[NDArray[np.uint8], int]]  # for each block: (planes, bytes), and its patients


class Sum(NamedTuple):
    """One group's sum of one column."""

    column: Column
    group: Group


class Reader:
    """Each sum is read once for each version of its table."""

    def __init__(self, sets: PatientSets, min_cell: int) -> None:
        self._sets, self._min_cell = sets, min_cell
        self._numbers: Callable[..., Indices] = lru_cache(2)(partial(_numbers_in, sets))
        self._rows = lru_cache(2)(structural_zeros.Rows)

    def name(self, column: Column, group: Group) -> str:
        """Columns that are summed as they are, over one group, have the same movers."""
        read = f"{group.name} {column.name if group.reader else ''}{' by row' * column.by_row}"
        return f"{column.version[:16]} {self._min_cell} {read}"

    def movers(self, sums: dict[str, Sum]) -> dict[str, Movers]:
        """By `name`. A sum over fewer than the smallest group is not released, and is left out."""
        named, unread = self._sets.named, defaultdict(list)
        for name, each in sums.items():
            if name not in named:
                unread[each.column.version].append(name)
        for names in unread.values():
            for some in (names[at : at + _AT_ONCE] for at in range(0, len(names), _AT_ONCE)):
                named.update(dict(zip(some, self._read([sums[name] for name in some]), strict=True)))
        return {name: found for name in sums if (found := named[name])}

    def zeros(self, name: str, tests: Tests, tables: Mapping[str, Column]) -> set[tuple[int, ...]]:
        """For each table in which a column has structural zeros, their set by each way of finding them."""
        known = self._sets.zeros.setdefault(f"{self._min_cell} {tests.name} {name}", {})
        for version in [*filterfalse(known.__contains__, tables)]:
            column = tables[version]._replace(name=name)
            found = structural_zeros.patients(column, tests, self._min_cell, self._rows)
            known[version] = tuple(self._add(column, each) for each in found)
        return {*map(known.__getitem__, tables)} - {()}

    def _read(self, sums: list[Sum]) -> Iterable[Movers | None]:
        table, by_row = sums[0].column.table, sums[0].column.by_row
        (patients, counted), variety = np.zeros((2, len(sums)), int), np.zeros((len(sums), 2))
        packed: list[tuple[_Packed, _Packed]] = [([], []) for _ in sums]
        for span in spans(table, _BLOCK_ROWS):
            firsts = np.flatnonzero(first_rows(keys := table.keys(*span)))
            units = np.arange(len(keys)) if by_row else firsts
            influence = cache(lambda derived, name, span=span: Influence(table, dict(derived), name, *span))
            for at, (column, group) in enumerate(sums):
                checkpoints.check()
                rows = _within(holds := influence(group.derived, "").holds, group.within, len(keys))
                if by_row and group.most_rows and group.within[: len(group.cohort)] == group.cohort:
                    rows &= sampled_rows(
                        _within(holds, group.cohort, len(keys)), table, span, group.most_rows
                    )
                patients[at] += np.count_nonzero(by_patient(rows, firsts))
                counted[at] += np.count_nonzero(rows) if by_row else 0
                own = influence(group.derived, column.name)
                moved = own.over(group.reader, rows) if group.reader else (rows, rows)
                for blocks, each in zip(packed[at], moved, strict=True):
                    blocks.append((_planes(by_patient(each, units)), len(units)))
                if group.picks_patients and not by_row:
                    assert isinstance(group.reader, Condition)
                    is_met = own.holds(group.reader)
                    variety[at] += structural_zeros.variety(column, span, rows, moved[0] > 0, is_met)
        for at, (seen, perhaps) in enumerate(packed):
            if patients[at] < self._min_cell:
                yield None
                continue
            share = patients[at] / counted[at] if by_row else 1.0  # the noise hides a usual patient's rows
            sets = self._entered(sums[at].column, seen, share)
            is_same = all(np.array_equal(one[0], other[0]) for one, other in zip(seen, perhaps, strict=True))
            overlaps, (varying, expected) = self._sets.cells.overlaps, variety[at]
            moving = sum(weight * overlaps[place, place] for place, weight in sets)
            yield Movers(
                sets,
                sets if is_same else self._entered(sums[at].column, perhaps, share),
                is_few=bool(moving < min(self._min_cell, _FEW_SHARE * patients[at])),
                is_constant=bool(structural_zeros.is_unlike_chance(varying, expected, self._min_cell)),
            )

    def _entered(self, column: Column, blocks: _Packed, share: float) -> Weighted:
        checkpoints.check()
        planes = max(len(bits) for bits, _ in blocks)
        weights: dict[int, float] = defaultdict(float)
        for plane in range(planes):
            is_in = [np.unpackbits(bits[plane % len(bits)], count=count) for bits, count in blocks]
            place = self._add(column, np.flatnonzero(np.concatenate(is_in).view(bool)))
            weights[place] += float(share) * 2**plane / (2**planes - 1)
        return tuple(weights.items())

    def _add(self, column: Column, patients: Indices) -> int:
        """A flat table's patients are numbered in its own order, and then its rows."""
        if column.version:
            return self._sets.add(self._numbers(column.table, column.by_row)[patients])
        return self._sets.add(patients + column.table.rows * column.by_row)


def _numbers_in(sets: PatientSets, cohort: Table, by_row: bool) -> Indices:
    """A row is known by its patient, and its place among her rows."""
    is_first = first_rows(keys := cohort.keys(0, cohort.rows))
    if not by_row:
        return sets.numbers(keys[is_first])
    places = np.arange(len(keys)) - np.flatnonzero(is_first)[is_first.cumsum() - 1]
    distinct, of_row = np.unique(mix(mix(keys) + places.astype(np.uint64)), return_inverse=True)
    return sets.numbers(distinct)[of_row]


@once_for_each
def has_repeats(table: Table) -> bool:
    return not all(first_rows(table.keys(*span)).all() for span in spans(table, _BLOCK_ROWS))


def _within(holds: Callable[[Condition], Mask], conditions: Iterable[Condition], count: int) -> Mask:
    rows = np.ones(count, bool)
    for condition in conditions:
        rows &= holds(condition)
    return rows


def _planes(moved: NDArray[Any]) -> NDArray[np.uint8]:
    """The bits of each patient's movement, or just one if it is all or nothing."""
    if moved.dtype == bool:
        return np.packbits(moved)[None]
    levels = np.rint(moved * _FULL).astype(np.uint8)
    return np.packbits([levels & 1 << plane for plane in range(_BITS)], axis=1)
