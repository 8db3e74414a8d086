"""A snapshot's columns on disk: flat files of the narrowest type, in which eight flags share a byte."""

from typing import Any

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from numpy.typing import NDArray

from fedeffect.study.table import Kind, Labels, Values


class StoredColumn(Struct, frozen=True):
    """Numbers in an int8 file have -1 for a blank, as text codes do."""

    file: str
    dtype: str
    kind: Kind = "number"
    levels: tuple[str, ...] = ()
    bit: int | UnsetType = UNSET
    """Only for a flag, which is 0 or 1 in every row: its place in each byte of the file."""
    values: bytes | UnsetType = UNSET
    """For a dictionary-encoded column: its distinct numbers, ascending, as doubles. The file then holds each
    row's index into them."""
    counts: bytes | UnsetType = UNSET
    """For a long column of indices or single bytes: the number of rows with each, as 64-bit integers."""

    def decode(self, stored: NDArray[Any]) -> Values:
        if self.kind == "text":
            return Labels(stored.astype(np.int32), self.levels)
        if self.values is not UNSET:
            return np.frombuffer(self.values).take(stored, mode="wrap")
        return widen(stored if self.bit is UNSET else self.is_set(stored), np.dtype(np.float64))

    def is_set(self, stored: NDArray[np.uint8]) -> NDArray[np.bool_]:
        assert self.bit is not UNSET
        return np.not_equal(stored & (1 << self.bit), 0)


KEYS = StoredColumn("keys", "uint64")
FINGERPRINTS = "\0"
"""Prefixes the name under which a column that is set aside has its hashes. No study can read them."""


def widen(numbers: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    wide = numbers.astype(dtype, copy=False)
    if numbers.dtype.kind == "i" and dtype.kind == "f" and numbers.min(initial=0) < 0:
        wide[numbers < 0] = np.nan
    return wide
