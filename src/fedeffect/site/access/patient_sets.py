"""The sets of patients behind a site's recent sums, kept so that a check reads only what is new.

Patients who are in just the same sets form a *cell*. A new set splits some cells, and adds one row to the
matrix of overlaps. All of it can be worked out again from the record of spending, so it is only a cache. It
holds patients' keys, and never leaves the site.
"""

import io
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys
from fedeffect.support import checked, checkpoints

Indices = NDArray[np.intp]
Weighted = tuple[tuple[int, float], ...]
"""Sets with weights. A patient's weight is the sum of those of her sets."""

RIDGE = 1e-4
"""Added to each set's size in the leverages, since sets are often sums of others."""

_SLICE_ENTRIES = 1 << 19  # memberships that are unpacked at once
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


class Cells(NamedTuple):
    """The sets at one moment. Later sets do not change it."""

    sizes: NDArray[np.float64]
    bits: NDArray[np.uint8]  # for each cell, the sets that it is in
    overlaps: NDArray[np.float64]  # for each two sets, the patients who are in both
    leverages: NDArray[np.float32]
    """Of a patient of each cell, in a regression on the first `spanned` sets with next to no noise."""
    spanned: int

    def in_any(self, cells: Indices, sets: Sequence[int] | Indices) -> Indices:
        """Those of the cells that are in any of these sets."""
        wanted = np.zeros(8 * self.bits.shape[1], bool)
        wanted[np.asarray(sets, np.intp)] = True
        used = np.flatnonzero(mask := np.packbits(wanted))
        return cells[(self.bits[np.ix_(cells, used)] & mask[used]).any(axis=1)]

    def memberships(
        self, cells: Indices, sets: Indices | slice = slice(None)
    ) -> Iterator[tuple[Indices, NDArray[np.float32]]]:
        """Some of the cells at a time, with a 1 for each of the sets that each is in."""
        step = _SLICE_ENTRIES // max(8 * self.bits.shape[1], 1)
        for some in (cells[at : at + step] for at in range(0, len(cells), step)):
            is_in = np.unpackbits(self.bits[some], axis=1, count=len(self.overlaps))
            yield some, is_in[:, sets].astype(np.float32)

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
        self.cells = Cells(
            np.zeros(0), np.zeros((0, 0), np.uint8), np.zeros((0, 0)), np.zeros(0, np.float32), 0
        )
        self.named: dict[str, Movers | None] = {}
        """What has been read from the tables, by a name for the table and the reading."""
        self._unsaved_s = self._saving_s = 0.0
        if file:
            with suppress(checked.Damaged):
                self._load(file)

    @property
    def is_overgrown(self) -> bool:
        return _is_overgrown(self.cells, self.named)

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
            sizes, bits, overlaps, leverages, spanned = cells = self.cells
            theirs, place = self._cell_of[patients], len(overlaps)
            inside = np.bincount(theirs, minlength=len(sizes))
            touched, shared = np.flatnonzero(inside), np.zeros(place)
            for same in np.flatnonzero(overlaps.diagonal() == len(patients)).tolist():
                if np.all(bits[touched, same // 8] & 128 >> same % 8):
                    return same
            counts = inside.astype(np.float32) if len(patients) < 1 << 24 else 1.0 * inside  # exactly
            for some, is_in in cells.memberships(touched):
                shared += counts[some] @ is_in
            split = touched[inside[touched] < sizes[touched]]
            renamed = np.arange(len(sizes), dtype=np.int32)
            renamed[split] = len(sizes) + np.arange(len(split))
            sizes, leverages = np.r_[sizes, inside[split]], np.r_[leverages, leverages[split]]
            sizes[split] -= inside[split]
            bits = np.r_[bits, bits[split]]
            if place % 8 == 0:
                bits = np.pad(bits, ((0, 0), (0, 1)))
            bits[renamed[touched], place // 8] |= 128 >> place % 8
            overlaps = np.pad(overlaps, (0, 1))
            overlaps[place] = overlaps[:, place] = np.r_[shared, len(patients)]
            # These come last, so that running out of memory changes nothing.
            cells = Cells(sizes, bits, overlaps, leverages, spanned)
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
                names = np.frombuffer(msgspec.msgpack.encode(self.named), np.uint8)
                np.savez(stored := io.BytesIO(), self._keys, self._numbers, self._cell_of, names, *self.cells)
                checked.write(self.file, [np.frombuffer(stored.getbuffer(), np.uint8)])
            self._saving_s = time.thread_time() - began

    def _load(self, file: Path) -> None:
        keys, numbers, cell_of, names, *arrays, spanned = np.load(
            io.BytesIO(checked.read(file).data)
        ).values()
        named = msgspec.msgpack.decode(names.data, type=dict[str, Movers | None])
        if not _is_overgrown(cells := Cells._make([*arrays, int(spanned)]), named):
            self._keys, self._numbers, self._cell_of = keys, numbers, cell_of
            self.cells, self.named = cells, named

    def _include(self, patients: int) -> None:
        """Those whom no set has had form a new cell."""
        if (new := patients - len(self._cell_of)) > 0:
            sizes, bits, overlaps, leverages, spanned = self.cells
            cell_of = np.r_[self._cell_of, np.full(new, len(sizes), np.int32)]
            bits, leverages = np.pad(bits, ((0, 1), (0, 0))), np.pad(leverages, (0, 1))
            self._cell_of, self.cells = cell_of, Cells(np.r_[sizes, new], bits, overlaps, leverages, spanned)


def _is_overgrown(cells: Cells, named: dict[str, Movers | None]) -> bool:
    return len(cells.overlaps) > _MOST_SETS or len(named) > _MOST_NAMES
