"""Many flags of which each row has few, and their exact products with whole numbers."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ..exact import native

Whole = NDArray[np.int64]


@dataclass(frozen=True)
class SparseFlags:
    """Compressed rows: row i has the flags `columns[starts[i] : starts[i + 1]]`, in rising order."""

    starts: Whole  # one more than there are rows, from 0
    columns: NDArray[np.int32 | np.uint16]
    width: int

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
