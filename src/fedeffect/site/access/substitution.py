"""The exposure from uneven sums, found by putting real values of the column in each patient's place.

To ask only who can move a sum misleads where it is uneven, as in `died = 7 OR (n = 17 AND died)`. So this
regression takes each tried value as an unknown of its own, with its sign. It is repeated without the values
that next to nobody has, as in `cost > 1e6`, since those hide nobody. It reads the tables at every check, but
ordinary studies seldom need it.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.selection import first_rows
from fedeffect.site.access.groups import Derived
from fedeffect.site.access.influence import Column, Everyone, Influence, by_patient, tests_of, trial_values
from fedeffect.site.access.movers import Sum
from fedeffect.study.table import Table, Values, spans
from fedeffect.support import checkpoints

Floats = NDArray[np.float64]

OTHERS_VARIANCE = 0.16
"""The variance assumed for another patient's unknown value: that of an outcome which one patient in five has.
It and the sizes below are judgements."""
_BLOCK_ROWS = 16_384
_SLICE_ENTRIES = 1 << 23  # movements that are worked on at once
_SLIGHT = 0.05
"""A patient who makes up less than this of the sums' variance gets a bound that is at most 5% high."""

_Parts = dict[Table, tuple[int, int, NDArray[np.intp]]]
"""For each table, a range of rows, and their patients' places in a block."""


def whitener(overlaps: Floats, precisions: Floats) -> Floats:
    """The matrix that makes the sums independent, each with a variance of 1."""
    scale = np.sqrt(precisions)
    covariance = OTHERS_VARIANCE * overlaps * np.outer(scale, scale) + np.eye(len(scale))
    found: Floats = np.linalg.inv(np.linalg.cholesky(covariance)) * scale
    return found


def exposure(new: Column, spent: Sequence[tuple[Sum, float]], min_cell: int) -> float:
    """The largest of any patient."""
    if not spent or new.name not in new.table.kinds:
        return 0.0
    sums, precisions = zip(*spent, strict=True)
    return max(_largest(new, sums, np.array(precisions), least) for least in (0, min_cell))


def _largest(new: Column, sums: Sequence[Sum], precisions: Floats, least: int) -> float:
    overlaps = np.zeros((len(sums), len(sums)))
    for changes in _movements(new, sums, least):
        overlaps += sum((each @ each.T).astype(np.float64) for each in changes)
    whitening, largest = whitener(overlaps, precisions).astype(np.float32), 0.0
    for changes in _movements(new, sums, least):
        seen = whitening @ changes
        own = np.einsum("cgp,cgp->cp", seen, seen)
        # The covariance holds the patient's own variance too, which the Woodbury identity takes out.
        rest = np.maximum(1 - OTHERS_VARIANCE * own.sum(axis=0), 1e-6)
        is_slight = rest > 1 - _SLIGHT
        sizes, axes = np.linalg.eigh(np.einsum("cgp,dgp->pcd", *[seen[..., ~is_slight]] * 2))
        alone = np.einsum("pck,pk->pc", axes * axes, sizes / np.maximum(1 - OTHERS_VARIANCE * sizes, 1e-6))
        largest = max(largest, alone.max(initial=0), (own / rest * is_slight).max())
    return float(largest)


def _movements(new: Column, sums: Sequence[Sum], least: int) -> Iterator[NDArray[np.float32]]:
    """How far each tried value moves each sum, from the first tried value, as (value, sum, patient)."""
    tests = {test: None for column, group in sums for test in tests_of(column.name, group.formulas)}
    tables = [*dict.fromkeys([new.table, *(each.column.table for each in sums)])]
    for (start, stop), parts, patients in _blocks(tables):
        values = trial_values(new.table, new.name, tests, start, stop, least)
        if len(values) > 1:
            yield from _in_block(sums, values, parts, patients)


def _blocks(tables: list[Table]) -> Iterator[tuple[tuple[int, int], _Parts, int]]:
    """For each range of keys: the first table's rows that give values to try, the parts, their patients."""
    if len(tables) == 1:
        for span in spans(tables[0], _BLOCK_ROWS):
            places = first_rows(tables[0].keys(*span)).cumsum() - 1
            yield span, {tables[0]: (*span, places)}, int(places[-1]) + 1
        return
    keys = {table: table.keys(0, table.rows) for table in tables}
    everyone = np.unique(np.concatenate([*keys.values()]))
    for block in (everyone[at : at + _BLOCK_ROWS] for at in range(0, len(everyone), _BLOCK_ROWS)):
        parts: _Parts = {}
        for table, own in keys.items():
            start, stop = int(own.searchsorted(block[0])), int(own.searchsorted(block[-1], "right"))
            parts[table] = start, stop, block.searchsorted(own[start:stop])
        yield (0, min(tables[0].rows, _BLOCK_ROWS)), parts, len(block)


def _in_block(
    sums: Sequence[Sum], values: list[Values], parts: _Parts, patients: int
) -> Iterator[NDArray[np.float32]]:
    def trying_in(column: Column, derived: Derived) -> Callable[..., NDArray[Any]]:
        start, stop, _ = parts[column.table]
        trials = [Everyone(column.table, column.name, value) for value in values]
        return Influence(column.table, dict(derived), column.name, start, stop).trying(trials)

    trying: Callable[..., Callable[..., NDArray[Any]]] = cache(trying_in)
    step = _SLICE_ENTRIES // (len(values) * len(sums))
    for first, last in pairwise([*range(0, patients, step), patients]):
        checkpoints.check()
        moved = np.zeros((len(values) - 1, len(sums), last - first), np.float32)
        for at, (column, group) in enumerate(sums):
            places = parts[column.table][2]
            if len(own := places[rows := slice(*places.searchsorted([first, last]))]):
                tried = trying(column, group.derived)
                added = tried(group.reader)[:, rows].astype(np.float32)
                for condition in group.within:
                    added *= tried(condition)[:, rows]
                firsts = np.flatnonzero(np.diff(own, prepend=-1))
                moved[:, at, own[firsts] - first] = by_patient(added[1:] - added[0], firsts)
        yield moved
