"""Many flags of which each row has few, and their exact products with whole numbers."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats
from fedeffect.exact.random import GOLDEN, Keys, mix

Whole = NDArray[np.int64]


def concept_hashes(concepts: Whole) -> Keys:
    """A concept's cell is the first bits of its hash."""
    return mix(concepts.astype(np.uint64), int(GOLDEN))


@dataclass(frozen=True)
class SparseFlags:
    """Compressed rows: row i has the flags `columns[starts[i] : starts[i + 1]]`, in rising order."""

    starts: Whole  # one more than there are rows, from 0
    columns: NDArray[np.int32]
    width: int

    @classmethod
    def stacked(cls, blocks: Sequence["SparseFlags"]) -> "SparseFlags":
        lengths = np.concatenate([[0], *(block.lengths for block in blocks)])
        return cls(np.cumsum(lengths), np.concatenate([block.columns for block in blocks]), blocks[0].width)

    @property
    def lengths(self) -> Whole:
        return np.diff(self.starts)

    def extended(self, columns: NDArray[np.int32], width: int) -> "SparseFlags":
        """With `width` more columns, of which every row has as many: `columns` is (rows, that many)."""
        each = columns.shape[1]
        joined = np.insert(self.columns, np.repeat(self.starts[1:], each), (columns + self.width).ravel())
        return SparseFlags(self.starts + each * np.arange(len(self.starts)), joined, self.width + width)

    def only(self, kept: NDArray[np.int32]) -> "SparseFlags":
        """These columns, which must rise, numbered by their places."""
        places = np.full(self.width, -1, np.int32)
        places[kept] = np.arange(len(kept))
        moved = places.take(self.columns)
        entries = np.flatnonzero(moved >= 0)
        return SparseFlags(np.searchsorted(entries, self.starts), moved[entries], len(kept))

    def row_sums(self, values: Whole) -> Whole:
        """For each row, the sum of its columns' values."""
        sums = np.zeros(len(self.starts) - 1, np.int64)
        filled = np.flatnonzero(self.lengths)
        sums[filled] = np.add.reduceat(values.take(self.columns), self.starts[filled])
        return sums

    def column_sums(self, values: Floats) -> Whole:
        """For each column, the sum of its rows' values. They must be whole, and add up to under 2**53."""
        return np.bincount(self.columns, np.repeat(values, self.lengths), self.width).astype(np.int64)
