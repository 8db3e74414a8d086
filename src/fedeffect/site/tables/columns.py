"""A snapshot's columns on disk: flat files of the narrowest type, in which eight flags share a byte."""

import errno
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from numpy.typing import NDArray

from fedeffect.study.table import Kind, Labels, Values


class Column(Struct, frozen=True):
    """Numbers in an int8 file have -1 for a blank, as text codes do."""

    file: str
    dtype: str
    kind: Kind = "number"
    levels: tuple[str, ...] = ()
    bit: int | UnsetType = UNSET
    """Only for a flag, which is 0 or 1 in every row: its place in each byte of the file."""

    def load(self, folder: Path, start: int, stop: int) -> NDArray[Any]:
        """Unchecked, for a snapshot that is being built."""
        stored = np.empty(max(stop - start, 0), self.dtype)
        with (folder / self.file).open("rb", buffering=0) as file:
            if os.preadv(file.fileno(), [stored.data], start * stored.itemsize) != stored.nbytes:
                raise OSError(f"{folder / self.file} is cut short")
        return stored

    def decode(self, stored: NDArray[Any]) -> Values:
        if self.kind == "text":
            return Labels(stored.astype(np.int32), self.levels)
        return widen(stored if self.bit is UNSET else self.is_set(stored), np.dtype(np.float64))

    def is_set(self, stored: NDArray[np.uint8]) -> NDArray[np.bool_]:
        assert self.bit is not UNSET
        return np.not_equal(stored & (1 << self.bit), 0)


def widen(numbers: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    wide = numbers.astype(dtype, copy=False)
    if numbers.dtype.kind == "i" and dtype.kind == "f" and numbers.min(initial=0) < 0:
        wide[numbers < 0] = np.nan
    return wide


def write_at(path: Path, pieces: Iterable[tuple[int, NDArray[Any]]]) -> None:
    """Write each array at its row."""
    with path.open("r+b", buffering=0) as file:
        for row, values in pieces:
            if os.pwrite(file.fileno(), values.data, row * values.itemsize) != values.nbytes:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)


def put_in_place(new: Path, old: Path) -> None:
    old.unlink()  # ext4 writes a file out at once if it replaces another
    new.rename(old)
