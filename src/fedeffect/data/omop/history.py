"""Each patient's concepts in the covariates' windows, with all their ancestors, read in blocks.

An entry is four bytes: the concept's place in the cohort's list of concepts, and then a bit for each window.
The list is in the order of the concepts' hashes, so a row's entries are in the order of any request's cells.
"""

import math
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop.arrays import Whole, ranges
from fedeffect.exact import native
from fedeffect.exact.maths import Floats
from fedeffect.exact.sparse import SparseFlags, concept_hashes
from fedeffect.study.omop.events import Cells, Rows
from fedeffect.support import checked, checkpoints
from fedeffect.support.caching import cached_property

FILES = ("concepts", "starts", "history")

WINDOW_BITS = 8
_WINDOW_MASK = (1 << WINDOW_BITS) - 1
MOST_CONCEPTS = 1 << (32 - WINDOW_BITS)
_COUNTED_ROWS = 4096  # at a time
_WHOLE = 256  # a row's weight is rounded down to one part in this

Entries = NDArray[np.uint32]
Words = NDArray[np.int64]
"""A row in the high half, and an entry in the low half."""


class StoredHistory:
    """An `events.History`."""

    def __init__(self, folder: Path, sums: dict[str, checked.Checksums], windows: int) -> None:
        self._folder = folder
        self._sums = sums
        self.windows = windows

    @cached_property
    def concepts(self) -> NDArray[np.int64]:
        """Every concept that any row has. It must not leave the site."""
        return self._read("concepts", np.int64, 0, self._sums["concepts"].size // 8)

    def patients(self, rows: Rows, bits: int, most: float = math.inf) -> tuple[Floats, float]:
        cells = np.unique(self._cells(bits))
        counts, weight = np.zeros(1 << bits), 0.0
        for start in range(0, len(rows), _COUNTED_ROWS):
            checkpoints.check()
            block = rows[start : start + _COUNTED_ROWS]
            flags = self._flags(block, Cells(bits, cells), [_WINDOW_MASK])
            weights = np.floor(_WHOLE * np.sqrt(np.minimum(most / np.maximum(flags.lengths, 1), 1.0)))
            counts[cells] += flags.column_sums(weights) / _WHOLE
            weight += float(weights.sum()) / _WHOLE
        return counts, weight

    def flags(self, rows: Rows, cells: Cells) -> SparseFlags:
        return self._flags(rows, cells, [1 << window for window in range(self.windows)])

    def _cells(self, bits: int) -> NDArray[np.int64]:
        return (self._hashes >> np.uint64(64 - bits)).astype(np.int64)

    @cached_property
    def _hashes(self) -> NDArray[np.uint64]:
        return concept_hashes(self.concepts)

    def _flags(self, rows: Rows, cells: Cells, masks: list[int]) -> SparseFlags:
        """Each listed cell has a column for each mask of windows."""
        width = len(cells.listed) * len(masks)
        starts = np.zeros(len(rows) + 1, np.int64)
        if not len(rows):
            return SparseFlags(starts, np.zeros(0, np.int32), width)
        own = self._cells(cells.bits)
        places = np.searchsorted(cells.listed, own).astype(np.int32)
        places[np.append(cells.listed, -1)[places] != own] = -1
        edges = self._read("starts", np.int64, int(rows[0]), int(rows[-1]) + 2)
        entries = self._read("history", np.uint32, int(edges[0]), int(edges[-1]))
        firsts, stops = (edges[rows - rows[0] + further] - edges[0] for further in (0, 1))
        lengths = stops - firsts
        if native.kernels:
            columns = np.empty(lengths.sum() * len(masks), np.int32)
            native.kernels.history_flags(
                firsts, stops, entries, places, np.array(masks, np.uint8), starts, columns
            )
            return SparseFlags(starts, columns[: starts[-1]], width)
        entries = entries[ranges(firsts, lengths)]
        moved = places[entries >> WINDOW_BITS].astype(np.int64)
        words = np.repeat(np.arange(len(rows)) << 32, lengths) | moved << WINDOW_BITS | entries & _WINDOW_MASK
        words = united(words[words >= 0])
        word, window = np.nonzero(words[:, None] & masks)
        starts = np.searchsorted(words[word], np.arange(len(rows) + 1) << 32)
        return SparseFlags(starts, (_places_of(words)[word] * len(masks) + window).astype(np.int32), width)

    def _read(self, file: str, kind: type[np.generic], start: int, stop: int) -> NDArray[Any]:
        width = np.dtype(kind).itemsize
        return self._sums[file].read(self._folder / file, start * width, (stop - start) * width).view(kind)


def with_ancestors(starts: Whole, given: Entries, ancestry: SparseFlags) -> tuple[Whole, Entries]:
    """Where each row's entries start, and the entries, from the same of its records in any order.

    `ancestry` has a row for each place, which flags the places that it stands for.
    """
    places = given >> WINDOW_BITS
    counts = ancestry.lengths.take(places)
    if native.kernels:
        new_starts, entries = np.empty_like(starts), np.empty(counts.sum(), np.uint32)
        native.kernels.with_ancestors(starts, given, ancestry.starts, ancestry.columns, new_starts, entries)
        return new_starts, entries[: new_starts[-1]]
    edges = np.arange(len(starts)) << 32
    words = np.repeat(edges[:-1], np.diff(starts)) | given & _WINDOW_MASK
    ancestors = ancestry.columns[ranges(ancestry.starts[places], counts)].astype(np.int64)
    spread = united(np.sort(np.repeat(words, counts) | ancestors << WINDOW_BITS))
    return np.searchsorted(spread, edges), spread.astype(np.uint32)


def _places_of(words: Words) -> NDArray[np.int64]:
    return (words >> WINDOW_BITS) & (MOST_CONCEPTS - 1)


def united(words: Words) -> Words:
    """One word for each run of a row and a place, with all of the run's windows."""
    is_first = np.ones(len(words), bool)
    is_first[1:] = (words[1:] ^ words[:-1]) > _WINDOW_MASK
    return np.bitwise_or.reduceat(words, np.flatnonzero(is_first))
