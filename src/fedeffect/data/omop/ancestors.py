"""Turns patients' records into histories, in which each record stands for all its ancestors too."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.history import WINDOW_BITS, Words, with_ancestors
from fedeffect.data.omop.pages import Whole
from fedeffect.data.omop.store import Store
from fedeffect.exact.sparse import SparseFlags
from fedeffect.support import checked, checkpoints

_BATCH_RECORDS = 1 << 17  # so that they stay in cache with their ancestors
_RECORD_BYTES = 64  # of the engine's memory, for each record that is held. The rest go to disk in sorted runs
_RUN_ROWS = 1 << 10  # that are read from each run at a time


class Histories:
    """Records come in the order of patients' ids, and leave in the order of their rows."""

    def __init__(self, engine: Engine, store: Store, rows: int) -> None:
        self._engine, self._store, self._rows = engine, store, rows
        self._is_held = np.zeros(store.arrays("concepts").size, bool)
        self._edges = np.append(np.arange(0, rows, _RUN_ROWS), rows) << 32
        self._waiting, self._count = [np.zeros(0, np.int64)], 0
        self._runs: list[tuple[Path, checked.Checksums, Whole]] = []

    def add(self, rows: Whole, places: NDArray[Any], windows: NDArray[Any] | int) -> None:
        """`places` are among the store's `concepts`."""
        self._is_held[places] = True
        self._waiting.append(rows << 32 | places << WINDOW_BITS | windows)
        self._count += len(rows)
        if self._count * _RECORD_BYTES > self._engine.memory_bytes:
            path, words = self._engine.folder() / f"history-{len(self._runs)}", self._sorted()
            checked.write(path, [words])
            self._runs.append((path, checked.Checksums.stored_in(path), np.searchsorted(words, self._edges)))
            self._engine.check_disk()

    def spread(self, left_out: Whole) -> tuple[Whole, Iterator[tuple[Whole, NDArray[np.uint32]]]]:
        """The concepts that any row has. Then for each run of rows, how many entries each has, and those.

        No concept that is `left_out` counts as an ancestor.
        """
        [concepts], (descendants, ancestors) = map(self._store.arrays, ("concepts", "ancestry"))
        is_kept = self._is_held[descendants] & ~np.isin(concepts, left_out)[ancestors]
        descendants, ancestors = descendants[is_kept], ancestors[is_kept]
        is_listed = np.zeros(len(concepts), bool)
        is_listed[ancestors] = True
        firsts = np.searchsorted(descendants, np.arange(len(concepts) + 1))
        places = (is_listed.cumsum(dtype=np.int32) - 1)[ancestors]
        return concepts[is_listed], self._batches(SparseFlags(firsts, places, len(concepts)))

    def _batches(self, ancestry: SparseFlags) -> Iterator[tuple[Whole, NDArray[np.uint32]]]:
        last = self._sorted()
        cuts = np.searchsorted(last, self._edges)
        for at, start in enumerate(range(0, self._rows, _RUN_ROWS)):
            part, words = range(start, min(start + _RUN_ROWS, self._rows)), last[cuts[at] : cuts[at + 1]]
            if self._runs:
                read = (
                    sums.read(path, 8 * own[at], 8 * (own[at + 1] - own[at]))
                    for path, sums, own in self._runs
                )
                words = np.sort(np.concatenate([words, *(each.view(np.int64) for each in read)]))
            size = len(part) * _BATCH_RECORDS // (len(words) + 1) + 1
            for first in range(0, len(part), size):
                checkpoints.check()
                starts, entries = with_ancestors(words, part[first : first + size], ancestry)
                yield np.diff(starts), entries

    def _sorted(self) -> Words:
        words = np.concatenate(self._waiting)
        self._waiting, self._count = self._waiting[:1], 0
        words.sort()
        return words

    def write(self, left_out: Whole, folder: Path) -> None:
        concepts, batches = self.spread(left_out)
        lengths = [np.zeros(1, np.int64)]

        def entries() -> Iterator[NDArray[np.uint32]]:
            for counts, batch in batches:
                lengths.append(counts)
                yield batch

        checked.write(folder / "history", entries())
        checked.write(folder / "starts", [np.concatenate(lengths).cumsum()])
        checked.write(folder / "concepts", [concepts])
