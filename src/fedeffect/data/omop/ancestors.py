"""Turns patients' records into histories, in which each record stands for all its ancestors too."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedeffect.data.omop.arrays import Whole, pieces_of, take_ranges
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.history import WINDOW_BITS, Entries, with_ancestors
from fedeffect.data.omop.store import Store
from fedeffect.exact.sparse import SparseFlags
from fedeffect.support import checked, checkpoints

_BATCH_RECORDS = 1 << 17  # so that they stay in cache with their ancestors
_RECORD_BYTES = 48  # of the engine's memory, for each record that is held. The rest go to disk in sorted runs
_RUN_ROWS = 1 << 12  # that are read from each run at a time


class _Run(NamedTuple):
    """Entries, in stretches that each belong to one row."""

    rows: Whole
    lengths: Whole
    entries: Entries


_NOTHING = _Run(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.uint32))


def _in_order(runs: Sequence[_Run]) -> _Run:
    rows, lengths, entries = map(np.concatenate, zip(*runs, strict=True))
    order = np.argsort(rows)
    return _Run(
        rows[order], lengths[order], take_ranges(entries, (lengths.cumsum() - lengths)[order], lengths[order])
    )


class Histories:
    """Records come in the order of patients' ids, and leave in the order of their rows."""

    def __init__(self, engine: Engine, store: Store, rows: int) -> None:
        self._engine, self._store, self._rows = engine, store, rows
        self._is_held = np.zeros(store.arrays("concepts").size, bool)
        self._waiting, self._count = [_NOTHING], 0
        self._spilt: list[Iterator[_Run]] = []

    def add(self, rows: Whole, lengths: Whole, entries: Entries) -> None:
        """So many entries for each row. Their places are among the store's `concepts`."""
        self._is_held[(entries >> WINDOW_BITS).astype(np.intp)] = True
        self._waiting.append(_Run(rows[lengths > 0], lengths[lengths > 0], entries))
        self._count += len(entries)
        if self._count * _RECORD_BYTES > self._engine.memory_bytes:
            path, (rows, lengths, entries) = (
                self._engine.folder() / f"history-{len(self._spilt)}",
                self._taken(),
            )
            checked.write(path, [entries])
            self._engine.check_disk()
            read = partial(checked.Checksums.stored_in(path).read, path)
            self._spilt.append(
                self._parts(rows, lengths, lambda at, stop: read(4 * at, 4 * (stop - at)).view(np.uint32))
            )

    def _taken(self) -> _Run:
        waiting, self._waiting, self._count = self._waiting, [_NOTHING], 0
        return _in_order(waiting)

    def _parts(self, rows: Whole, lengths: Whole, read: Callable[[int, int], Entries]) -> Iterator[_Run]:
        starts = np.append(0, lengths.cumsum())
        for at, stop in pairwise(np.searchsorted(rows, range(0, self._rows + _RUN_ROWS, _RUN_ROWS))):
            yield _Run(rows[at:stop], lengths[at:stop], read(starts[at], starts[stop]))

    def spread(self, left_out: Whole) -> tuple[Whole, Iterator[tuple[Whole, Entries]]]:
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

    def _batches(self, ancestry: SparseFlags) -> Iterator[tuple[Whole, Entries]]:
        last = self._taken()
        held = self._parts(last.rows, last.lengths, lambda at, stop: last.entries[at:stop])
        for first, *runs in zip(range(0, self._rows, _RUN_ROWS), held, *self._spilt, strict=True):
            rows, lengths, entries = _in_order(runs) if self._spilt else runs[0]
            edges = np.searchsorted(rows, np.arange(first, min(first + _RUN_ROWS, self._rows) + 1))
            starts = np.append(0, lengths.cumsum())[edges]
            for piece in pieces_of(starts, _BATCH_RECORDS):
                checkpoints.check()
                own = starts[piece.start : piece.stop + 1]
                new_starts, spread = with_ancestors(own - own[0], entries[own[0] : own[-1]], ancestry)
                yield np.diff(new_starts), spread

    def write(self, left_out: Whole, folder: Path) -> None:
        concepts, batches = self.spread(left_out)
        lengths = [np.zeros(1, np.int64)]

        def entries() -> Iterator[Entries]:
            for counts, batch in batches:
                lengths.append(counts)
                yield batch

        checked.write(folder / "history", entries())
        checked.write(folder / "starts", [np.concatenate(lengths).cumsum()])
        checked.write(folder / "concepts", [concepts])
