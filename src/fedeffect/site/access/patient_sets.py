"""The sets of patients behind a site's recent sums, kept so that a check reads only what is new.

Patients who are in just the same sets form a *cell*. A new set splits some cells, and adds one row to the
matrix of overlaps. All of it can be worked out again from the record of spending, so it is only a cache. It
holds patients' keys, and never leaves the site.

A large site comes to have nearly a cell for each patient, and a bit for each cell and set. So only the latest
sets' bits are held in memory. journal/the-budgets-memory.md has the measurements.
"""

import io
import tempfile
import threading
import time
import weakref
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys
from fedeffect.support import checked, checkpoints

Indices = NDArray[np.intp]
Bits = NDArray[np.uint8]
Zeros = dict[str, dict[str, tuple[int, ...]]]
Weighted = tuple[tuple[int, float], ...]
"""Sets with weights. A patient's weight is the sum of those of her sets."""

RIDGE = 1e-4
"""Added to each set's size in the leverages, since sets are often sums of others."""

_SLICE_ENTRIES = 1 << 19  # memberships that are unpacked at once
_HELD_BYTES, _PIECE_BYTES = 16 << 20, 1 << 20  # of bits: in memory, and in one read of the others
_MOST_SETS, _MOST_NAMES = 3072, 300_000  # past which most have expired; judgements, which bound the memory
_WORK_PER_SAVE = 10  # so that saving takes at most a tenth of the time that it would spare a restart


class Movers(NamedTuple):
    """The patients whose value in one column moves one sum, and how far. A usual patient moves it by 1."""

    seen: Weighted
    perhaps: Weighted
    """How far they might. `influence.py` says why that can be more."""
    is_few: bool = False
    """Whether they are fewer than the smallest group, and a small part of their own."""
    is_constant: bool = False
    """Whether the sum hardly varies, though chance would make it."""


class _Filed:
    """Rows of bits, in a file with no name, which goes when this does. Its first row is of no set."""

    def __init__(self, folder: Path, width: int, pieces: Iterable[Bits]) -> None:
        file = tempfile.TemporaryFile(dir=folder, buffering=0)  # noqa: SIM115
        weakref.finalize(self, file.close)
        self._path, self.width = Path(f"/dev/fd/{file.fileno()}"), width
        with open(file.fileno(), "wb", closefd=False) as writing:
            self._sums = checked.copy(pieces, writing)

    def rows(self, wanted: NDArray[np.int32]) -> Bits:
        """They must be in order."""
        found, width = [], self.width
        for near in np.split(wanted, np.flatnonzero(np.diff(wanted // (_PIECE_BYTES // width))) + 1):
            first, stop = int(near[0]), int(near[-1]) + 1
            read = self._sums.read(self._path, first * width, (stop - first) * width)
            found.append(read.reshape(-1, width).take(near - first, axis=0))
        return np.concatenate(found)

    def pieces(self) -> Iterator[Bits]:
        return self._sums.pieces(self._path)


class Cells(NamedTuple):
    """The sets at one moment. Later sets do not change it. It is large, so do not keep it."""

    sizes: NDArray[np.float64]
    bits: Bits  # for each cell, the sets that it is in, after those that are `filed`
    rows: NDArray[np.int32]  # each cell's, among those that are `filed`
    overlaps: NDArray[np.float64]  # for each two sets, the patients who are in both
    leverages: NDArray[np.float32]
    """Of a patient of each cell, in a regression on the first `spanned` sets with next to no noise."""
    spanned: int = 0
    filed: _Filed | None = None

    def in_any(self, cells: Indices, sets: Sequence[int] | Indices) -> Indices:
        """Those of the cells that are in any of these sets."""
        wanted = np.zeros(len(self.overlaps), bool)
        wanted[np.asarray(sets, np.intp)] = True
        used = np.flatnonzero(mask := np.packbits(wanted))
        found = [some[(bits[:, used] & mask[used]).any(axis=1)] for some, bits in self._packed(cells)]
        return np.concatenate([cells[:0], *found])

    def memberships(
        self, cells: Indices, sets: Indices | slice = slice(None)
    ) -> Iterator[tuple[Indices, NDArray[np.float32]]]:
        """Some of the cells at a time, in any order, with a 1 for each of the sets that each is in."""
        step = _SLICE_ENTRIES // (len(self.overlaps) + 8)
        for some, bits in self._packed(cells):
            for at in range(0, len(some), step):
                is_in = np.unpackbits(bits[at : at + step], axis=1, count=len(self.overlaps))
                yield some[at : at + step], is_in[:, sets].astype(np.float32)

    def filed_in(self, folder: Path) -> "Cells":
        """With no bits in memory. The sets must fill whole bytes."""
        rows, width, done = np.zeros_like(self.rows), len(self.overlaps) // 8, 1

        def pieces() -> Iterator[Bits]:
            nonlocal done
            yield np.zeros(width, np.uint8)
            for some, bits in self._packed(np.arange(len(rows))):
                rows[some], done = np.arange(done, done + len(some)), done + len(some)
                yield bits

        return self._replace(bits=self.bits[:, :0].copy(), rows=rows, filed=_Filed(folder, width, pieces()))

    def _packed(self, cells: Indices) -> Iterator[tuple[Indices, Bits]]:
        step = 8 * _PIECE_BYTES // (len(self.overlaps) + 8)
        if self.filed:
            cells = cells[np.argsort(self.rows[cells], kind="stable")]
        for some in (cells[at : at + step] for at in range(0, len(cells), step)):
            bits = self.bits.take(some, axis=0)
            yield some, np.hstack([self.filed.rows(self.rows[some]), bits]) if self.filed else bits

    def overlaps_within(self, cells: Indices, sets: Indices) -> NDArray[np.float64]:
        found = np.zeros((len(sets), len(sets)))
        for some, is_in in self.memberships(cells, sets):
            checkpoints.check()
            found += (is_in.T * self.sizes[some]) @ is_in
        return found

    def spanning(self) -> "Cells":
        """With leverages on every set. The new sets add what is left of them once the others are known."""
        sets, old = len(self.overlaps), self.spanned
        if old == sets:
            return self
        factor, leverages = np.linalg.cholesky(self.overlaps + RIDGE * np.eye(sets)), self.leverages.copy()
        whitening = np.linalg.solve(factor.T, np.eye(sets, sets - old, -old)).astype(np.float32)
        for some, is_in in self.memberships(np.arange(len(self.sizes))):
            checkpoints.check()
            leverages[some] += np.square(is_in @ whitening).sum(axis=1)
        return self._replace(leverages=leverages, spanned=sets)


class PatientSets:
    """Safe for several threads. None passes a checkpoint while it holds the lock."""

    def __init__(self, file: Path | None = None) -> None:
        """Begins empty if the file is missing, damaged or overgrown."""
        self.file, self._lock = file, threading.Lock()
        self._keys, self._numbers = np.zeros(0, np.uint64), np.zeros(0, np.intp)
        self._cell_of = np.zeros(0, np.int32)  # by a patient's number
        bits, leverages = np.zeros((0, 0), np.uint8), np.zeros(0, np.float32)
        self.cells = Cells(np.zeros(0), bits, np.zeros(0, np.int32), np.zeros((0, 0)), leverages)
        self.named: dict[str, Movers | None] = {}
        """What has been read from the tables, by a name for the table and the reading."""
        self.zeros: Zeros = {}
        """The sets of structural zeros, by a name for the search and then for the table."""
        self._unsaved_s = self._saving_s = 0.0
        if file:
            with suppress(checked.Damaged):
                self._load(file)

    @property
    def readings(self) -> int:
        return _readings(self.named, self.zeros)

    @property
    def is_overgrown(self) -> bool:
        return _is_overgrown(self.cells.overlaps, self.readings)

    def numbers(self, keys: Keys) -> Indices:
        """A lasting number for each of these patients, whose keys are distinct and rise."""
        with self._lock:
            places = np.searchsorted(self._keys, keys)
            is_new = places == np.searchsorted(self._keys, keys, "right")
            if is_new.any():
                first = len(self._keys)
                numbers = np.insert(self._numbers, places[is_new], first + np.arange(is_new.sum()))
                self._numbers, self._keys = numbers, np.insert(self._keys, places[is_new], keys[is_new])
            return self._numbers[places + is_new.cumsum() - is_new]

    def add(self, patients: Indices) -> int:
        """Gives the set's place, which is an earlier one's if that has the same patients' numbers."""
        with self._lock:
            self._include(int(patients.max(initial=0)) + 1)
            sizes, bits, rows, overlaps, leverages, *_ = cells = self.cells
            theirs, place = self._cell_of[patients], len(overlaps)
            inside = np.bincount(theirs, minlength=len(sizes))
            touched, shared = np.flatnonzero(inside), np.zeros(place)
            for same in np.flatnonzero(overlaps.diagonal() == len(patients)).tolist():
                if all(len(cells.in_any(some, [same])) == len(some) for some in (touched[:8], touched)):
                    return same
            counts = inside.astype(np.float32) if len(patients) < 1 << 24 else 1.0 * inside  # exactly
            for some, is_in in cells.memberships(touched):
                shared += counts[some] @ is_in
            split = touched[inside[touched] < sizes[touched]]
            renamed = np.arange(len(sizes), dtype=np.int32)
            renamed[split] = len(sizes) + np.arange(len(split))
            sizes, leverages = np.r_[sizes, inside[split]], np.r_[leverages, leverages[split]]
            sizes[split] -= inside[split]
            bits, rows = np.r_[bits, bits[split]], np.r_[rows, rows[split]]
            if place % 8 == 0:
                bits = np.pad(bits, ((0, 0), (0, 1)))
            bits[renamed[touched], -1] |= 128 >> place % 8
            overlaps = np.pad(overlaps, (0, 1))
            overlaps[place] = overlaps[:, place] = np.r_[shared, len(patients)]
            cells = Cells(sizes, bits, rows, overlaps, leverages, cells.spanned, cells.filed)
            if self.file and place % 8 == 7 and bits.nbytes > _HELD_BYTES:
                cells = cells.filed_in(self.file.parent)
            # These come last, so that running out of memory or disk changes nothing.
            self._cell_of[patients], self.cells = renamed[theirs], cells
            return place

    def spanning(self, cells: Cells) -> Cells:
        """`Cells.spanning`, which is kept unless there are newer sets."""
        found = cells.spanning()
        with self._lock:
            if self.cells is cells:
                self.cells = found
        return found

    def note_work(self, seconds: float) -> None:
        """Saves the sets, once the time spent on reading them is worth that."""
        self._unsaved_s += seconds
        if self.file and self._unsaved_s > _WORK_PER_SAVE * self._saving_s:
            began, self._unsaved_s = time.thread_time(), 0.0
            with self._lock, suppress(OSError):  # a full disk only makes a restart slower
                arrays, filed = [*map(np.asarray, self.cells[:-1])], self.cells.filed
                names = np.frombuffer(msgspec.msgpack.encode((self.named, self.zeros)), np.uint8)
                np.savez(held := io.BytesIO(), self._keys, self._numbers, self._cell_of, names, *arrays)
                head = np.array([held.tell()], np.int64), np.frombuffer(held.getbuffer(), np.uint8)
                checked.write(self.file, chain(head, filed.pieces() if filed else ()))
            self._saving_s = time.thread_time() - began

    def _load(self, file: Path) -> None:
        sums = checked.Checksums.stored_in(file)
        length = int(sums.read(file, 0, 8).view(np.int64)[0])
        held = np.load(io.BytesIO(sums.read(file, 8, length).data))
        keys, numbers, cell_of, names, *arrays, spanned = held.values()
        named, zeros = msgspec.msgpack.decode(names.data, type=tuple[dict[str, Movers | None], Zeros])
        cells = Cells._make([*arrays, int(spanned), None])
        if not _is_overgrown(cells.overlaps, _readings(named, zeros)):
            if width := -(-len(cells.overlaps) // 8) - cells.bits.shape[1]:
                cells = cells._replace(filed=_Filed(file.parent, width, sums.pieces(file, 8 + length)))
            self._keys, self._numbers, self._cell_of = keys, numbers, cell_of
            self.cells, self.named, self.zeros = cells, named, zeros

    def _include(self, patients: int) -> None:
        """Those whom no set has had form a new cell."""
        if (new := patients - len(self._cell_of)) > 0:
            sizes, bits, rows, _, leverages, *_ = self.cells
            cell_of = np.r_[self._cell_of, np.full(new, len(sizes), np.int32)]
            bits, rows, leverages = (
                np.pad(bits, ((0, 1), (0, 0))),
                np.pad(rows, (0, 1)),
                np.pad(leverages, (0, 1)),
            )
            cells = self.cells._replace(sizes=np.r_[sizes, new], bits=bits, rows=rows, leverages=leverages)
            self._cell_of, self.cells = cell_of, cells


def _readings(named: dict[str, Movers | None], zeros: Zeros) -> int:
    return len(named) + sum(map(len, [*zeros.values()]))


def _is_overgrown(overlaps: NDArray[np.float64], readings: int) -> bool:
    return len(overlaps) > _MOST_SETS or readings > _MOST_NAMES
