"""Turns patients' records into histories, in which each record stands for all its ancestors too."""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop.arrays import Whole, pieces_of, sorted_with_order, take_ranges
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.history import Entries, with_ancestors
from fedeffect.data.omop.store import Store
from fedeffect.exact.sparse import SparseFlags
from fedeffect.support import checked

_BATCH_RECORDS = 1 << 18  # that one thread takes at a time
_RECORD_BYTES = 48  # of the engine's memory, for each record that is held. The rest go to disk in sorted runs
_RUN_ROWS = 1 << 12  # that are read from each run at a time


class Run(NamedTuple):
    """Entries, in stretches that each belong to one row."""

    rows: Whole
    lengths: Whole
    entries: Entries


_NOTHING = Run(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.uint32))


def in_order(runs: Sequence[Run]) -> Run:
    rows, lengths, entries = map(np.concatenate, zip(_NOTHING, *runs, strict=True))
    rows, order = sorted_with_order(rows)
    return Run(
        rows, lengths[order], take_ranges(entries, (lengths.cumsum() - lengths)[order], lengths[order])
    )


def by_row(run: Run, rows: range) -> Iterator[tuple[Whole, Entries]]:
    """A run that is `in_order`, in pieces, as `with_ancestors` takes them."""
    starts = np.append(0, run.lengths.cumsum())[
        np.searchsorted(run.rows, np.arange(rows.start, rows.stop + 1))
    ]
    for piece in pieces_of(starts, _BATCH_RECORDS):
        own = starts[piece.start : piece.stop + 1]
        yield own - own[0], run.entries[own[0] : own[-1]]


def ancestry_of(store: Store, is_held: NDArray[np.bool_], left_out: Whole) -> tuple[Whole, SparseFlags]:
    """The concepts that the held ones stand for, and the places among those for each of the store's."""
    [concepts], (descendants, ancestors) = map(store.arrays, ("concepts", "ancestry"))
    is_kept = is_held[descendants] & ~np.isin(concepts, left_out)[ancestors]
    descendants, ancestors = descendants[is_kept], ancestors[is_kept]
    is_listed = np.zeros(len(concepts), bool)
    is_listed[ancestors] = True
    firsts = np.searchsorted(descendants, np.arange(len(concepts) + 1))
    places = (is_listed.cumsum(dtype=np.int32) - 1)[ancestors]
    return concepts[is_listed], SparseFlags(firsts, places, len(concepts))


class Histories:
    """Records come in the order of patients' ids, and leave in the order of their rows."""

    def __init__(self, engine: Engine, store: Store, rows: int) -> None:
        self._engine, self._store, self._rows = engine, store, rows
        self.is_held = np.zeros(store.arrays("concepts").size, bool)
        self._waiting, self._count = list[Run](), 0
        self._spilt: list[Iterator[Run]] = []

    def add(self, rows: Whole, lengths: Whole, entries: Entries) -> None:
        """So many entries for each row. Their places among the store's `concepts` must be `is_held`."""
        self._waiting.append(Run(rows[lengths > 0], lengths[lengths > 0], entries))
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

    def _taken(self) -> Run:
        waiting, self._waiting, self._count = self._waiting, [], 0
        return in_order(waiting)

    def _parts(self, rows: Whole, lengths: Whole, read: Callable[[int, int], Entries]) -> Iterator[Run]:
        starts = np.append(0, lengths.cumsum())
        for at, stop in pairwise(np.searchsorted(rows, range(0, self._rows + _RUN_ROWS, _RUN_ROWS))):
            yield Run(rows[at:stop], lengths[at:stop], read(starts[at], starts[stop]))

    def _pieces(self) -> Iterator[tuple[Whole, Entries]]:
        """Where each row's entries start, and the entries, for some rows at a time."""
        last = self._taken()
        held = self._parts(last.rows, last.lengths, lambda at, stop: last.entries[at:stop])
        for first, *runs in zip(range(0, self._rows, _RUN_ROWS), held, *self._spilt, strict=True):
            yield from by_row(
                in_order(runs) if self._spilt else runs[0], range(self._rows)[first : first + _RUN_ROWS]
            )

    def write(self, left_out: Whole, folder: Path) -> None:
        """No concept that is `left_out` counts as an ancestor."""
        concepts, ancestry = ancestry_of(self._store, self.is_held, left_out)
        lengths = [np.zeros(1, np.int64)]

        def entries() -> Iterator[Entries]:
            for starts, batch in self._engine.ahead(
                lambda own: with_ancestors(*own, ancestry), self._pieces()
            ):
                lengths.append(np.diff(starts))
                yield batch

        checked.write(folder / "history", entries())
        checked.write(folder / "starts", [np.concatenate(lengths).cumsum()])
        checked.write(folder / "concepts", [concepts])
