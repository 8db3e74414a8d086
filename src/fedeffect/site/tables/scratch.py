"""The files of a snapshot that is being built. Each read is checked against what was written.

A build reads its own files back several times. Damage that it took in would be sealed into the version, and
would pass every later check. So checksums are taken from memory, at each write.
"""

import errno
import os
import threading
from bisect import bisect_left, bisect_right
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.site.tables.columns import StoredColumn
from fedeffect.support.checked import BLOCK_BYTES, Bytes, Checksums, Damaged

_PIECE_BYTES = 32 * BLOCK_BYTES


class _Write(NamedTuple):
    start: int
    stop: int
    sums: Checksums


class Scratch:
    """Writing over part of an earlier write makes the rest of it unreadable, until that is written too."""

    def __init__(self, folder: Path) -> None:
        self.folder, self._lock = folder, threading.Lock()
        self._writes: dict[str, list[_Write]] = {}

    def create(self, file: str) -> None:
        (self.folder / file).write_bytes(b"")
        self._writes[file] = []

    def rename(self, file: str, new: str) -> None:
        (self.folder / new).unlink(missing_ok=True)  # ext4 writes a file out at once if it replaces another
        (self.folder / file).rename(self.folder / new)
        self._writes[new] = self._writes.pop(file)

    def append(self, file: str, values: NDArray[Any]) -> None:
        self.write_at(file, [(self._size(file) // values.itemsize, values)])

    def write_at(self, file: str, pieces: Iterable[tuple[int, NDArray[Any]]]) -> None:
        """Write each array at its row."""
        with (self.folder / file).open("r+b", buffering=0) as opened:
            for row, values in (piece for piece in pieces if len(piece[1])):
                start, data = row * values.itemsize, values.view(np.uint8).data
                write = _Write(start, start + len(data), Checksums.of_pieces([data]))
                if os.pwrite(opened.fileno(), data, start) != len(data):
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), opened.name)
                with self._lock:
                    self._writes[file][self._overlapping(file, write.start, write.stop)] = [write]

    def load(self, column: StoredColumn, start: int, stop: int) -> NDArray[Any]:
        """Rows of a column, checked against what was written. Raises `Damaged`."""
        width = np.dtype(column.dtype).itemsize
        return self._read(column.file, start * width, stop * width).view(column.dtype)

    def checksums(self, file: str) -> Checksums:
        """A finished file's checksums, as `Checksums.of` would give them if the file is sound."""
        size = self._size(file)
        starts = range(0, size, _PIECE_BYTES)
        return Checksums.of_pieces(self._read(file, at, min(at + _PIECE_BYTES, size)).data for at in starts)

    def _size(self, file: str) -> int:
        return self._writes[file][-1].stop if self._writes[file] else 0

    def _overlapping(self, file: str, start: int, stop: int) -> slice:
        writes = self._writes[file]
        first = bisect_right(writes, start, key=lambda write: write.stop)
        return slice(first, bisect_left(writes, stop, key=lambda write: write.start))

    def _read(self, file: str, start: int, stop: int) -> Bytes:
        with self._lock:
            writes = self._writes[file][self._overlapping(file, start, stop)]
        path, parts = self.folder / file, [np.empty(0, np.uint8)]
        for write in writes:
            low, high = max(start, write.start), min(stop, write.stop)
            parts.append(write.sums.read(path, low - write.start, high - low, base=write.start))
        if sum(map(len, parts)) != max(stop - start, 0):
            raise Damaged(path)
        return parts[1] if len(parts) == 2 else np.concatenate(parts)
