"""Each patient's concepts in the covariates' windows, with all their ancestors, read in blocks.

An entry is four bytes: the concept's place in the cohort's list of concepts, and then a bit for each window.
The list is in the order of the concepts' hashes, so a row's entries are in the order of any request's cells.
"""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.sparse import SparseFlags, concept_hashes
from fedeffect.study.omop.events import Cells, Rows
from fedeffect.support import checked, checkpoints
from fedeffect.support.caching import cached_property

FILES = ("concepts", "starts", "history")

WINDOW_BITS = 8
_WINDOW_MASK = (1 << WINDOW_BITS) - 1
MOST_CONCEPTS = 1 << (32 - WINDOW_BITS)
_COUNTED_ROWS = 4096  # at a time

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

    def patients(self, rows: Rows, bits: int) -> NDArray[np.int64]:
        cells, places = np.unique(self._cells(bits), return_inverse=True)
        counts = np.zeros(len(cells), np.int64)
        for start in range(0, len(rows), _COUNTED_ROWS):
            checkpoints.check()
            words = self._words(rows[start : start + _COUNTED_ROWS], places)
            counts += np.bincount(places_of(words), minlength=len(cells))
        found = np.zeros(1 << bits, np.int64)
        found[cells] = counts
        return found

    def flags(self, rows: Rows, cells: Cells) -> SparseFlags:
        own = self._cells(cells.bits)
        places = np.where(np.isin(own, cells.listed), np.searchsorted(cells.listed, own), -1)
        words = self._words(rows, places)
        held = np.unpackbits(words.astype(np.uint8)[:, None], axis=1, count=self.windows, bitorder="little")
        entry, window = np.nonzero(held)
        starts = np.searchsorted(words[entry], np.arange(len(rows) + 1) << 32)
        flagged = places_of(words)[entry] * self.windows + window
        return SparseFlags(starts, flagged.astype(np.int32), len(cells.listed) * self.windows)

    def _cells(self, bits: int) -> NDArray[np.int64]:
        return (concept_hashes(self.concepts) >> np.uint64(64 - bits)).astype(np.int64)

    def _words(self, rows: Rows, places: NDArray[np.intp]) -> Words:
        """The rows' entries, with each concept at a new place or, for -1, left out. Rows count from 0."""
        if not len(rows):
            return np.zeros(0, np.int64)
        starts = self._read("starts", np.int64, int(rows[0]), int(rows[-1]) + 2)
        entries = self._read("history", np.uint32, int(starts[0]), int(starts[-1]))
        numbers = np.full(len(starts) - 1, -1)
        numbers[rows - rows[0]] = np.arange(len(rows))
        owners = np.repeat(numbers, np.diff(starts))
        moved = places[entries >> WINDOW_BITS]
        words = (owners << 32) | (moved << WINDOW_BITS) | (entries & _WINDOW_MASK)
        return united(words[words >= 0])

    def _read(self, file: str, kind: type[np.generic], start: int, stop: int) -> NDArray[Any]:
        width = np.dtype(kind).itemsize
        return self._sums[file].read(self._folder / file, start * width, (stop - start) * width).view(kind)


def places_of(words: Words) -> NDArray[np.int64]:
    return (words >> WINDOW_BITS) & (MOST_CONCEPTS - 1)


def united(words: Words) -> Words:
    """One word for each run of a row and a place, with all of the run's windows."""
    is_first = np.ones(len(words), bool)
    is_first[1:] = (words[1:] ^ words[:-1]) > _WINDOW_MASK
    return np.bitwise_or.reduceat(words, np.flatnonzero(is_first))
