"""Many flags of which each row has few, and their exact products with whole numbers."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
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
    columns: NDArray[np.int32 | np.uint16]
    width: int

    @classmethod
    def stacked(cls, blocks: Sequence["SparseFlags"]) -> "SparseFlags":
        if len(blocks) == 1:
            return blocks[0]
        lengths = np.concatenate([[0], *(block.lengths for block in blocks)])
        return cls(np.cumsum(lengths), np.concatenate([block.columns for block in blocks]), blocks[0].width)

    @property
    def lengths(self) -> Whole:
        return np.diff(self.starts)

    def row_sums(self, values: Whole) -> Whole:
        """For each row, the sum of its columns' values. They may be (functions, columns)."""
        table = np.atleast_2d(values)
        sums = np.zeros((len(table), len(self.starts) - 1), np.int64)
        if kernels := native.kernels:
            kernel = kernels.short_flag_row_sums if self.columns.itemsize == 2 else kernels.flag_row_sums
            kernel(*native.dense(self.starts, self.columns, table), sums)
        else:
            filled = np.flatnonzero(self.lengths)
            for own, found in zip(table, sums, strict=True):
                found[filled] = np.add.reduceat(own.take(self.columns), self.starts[filled])
        return sums.reshape(*values.shape[:-1], sums.shape[1])

    def column_sums(self, values: Floats) -> Whole:
        """The same for each column, of its rows' values. They must be whole, and add up to under 2**53."""
        table = np.atleast_2d(values)
        sums = np.zeros((len(table), self.width), np.int64)
        if kernels := native.kernels:
            kernel = (
                kernels.short_flag_column_sums if self.columns.itemsize == 2 else kernels.flag_column_sums
            )
            kernel(*native.dense(self.starts, self.columns, table.astype(np.int64)), sums)
        else:
            for own, found in zip(table, sums, strict=True):
                found[:] = np.bincount(self.columns, np.repeat(own, self.lengths), self.width)
        return sums.reshape(*values.shape[:-1], self.width)
