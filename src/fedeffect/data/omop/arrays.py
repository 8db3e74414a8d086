"""Runs and ranges in arrays of whole numbers."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native

Whole = NDArray[np.int64]
Places = NDArray[np.int32]


def take_ranges(cells: NDArray[Any], firsts: Whole, lengths: Whole) -> NDArray[Any]:
    if not native.kernels:
        return cells[ranges(firsts, lengths)]
    taken, width = np.empty(lengths.sum(), cells.dtype), cells.itemsize
    native.kernels.take_ranges(cells.view(np.uint8), firsts * width, lengths * width, taken.view(np.uint8))
    return taken


def sorted_with_order(keys: Whole) -> tuple[Whole, Whole]:
    """With the place that each had. Those that are equal keep their order. It may sort them in place."""
    if not native.kernels:
        return keys.take(order := keys.argsort(kind="stable")), order
    native.kernels.sort_keys(keys, order := np.empty_like(keys))
    return keys, order


def ranges(firsts: NDArray[Any], lengths: NDArray[Any]) -> Whole:
    """The numbers in those ranges, one after another."""
    return np.arange(lengths.sum()) + np.repeat(firsts - (lengths.cumsum() - lengths), lengths)


def added_up(counted: Iterable[Whole]) -> tuple[Whole, Whole]:
    """From pairs of values and their counts: each value that was counted, in rising order, and its total."""
    values, counts = np.concatenate([np.zeros((2, 0), np.int64), *counted], axis=1)
    each, places = np.unique(values[counts > 0], return_inverse=True)
    return each, np.bincount(places, counts[counts > 0], len(each)).astype(np.int64)


def is_among(ids: Whole, known: Whole) -> NDArray[np.bool_]:
    """`known` must be in rising order."""
    return known.take(np.searchsorted(known, ids), mode="clip") == ids if len(known) else ids != ids


def run_starts(values: NDArray[Any]) -> Whole:
    """Where each run of like values starts."""
    is_first = np.ones(len(values), bool)
    np.not_equal(values[1:], values[:-1], out=is_first[1:])
    return np.flatnonzero(is_first)


def pieces_of(starts: Whole, size: int) -> Iterator[slice]:
    """Runs of those ranges that have about so many rows. The last start is the end of all."""
    edges = [*run_starts((starts[:-1] - starts[0]) // size).tolist(), len(starts) - 1]
    return map(slice, edges, edges[1:])
