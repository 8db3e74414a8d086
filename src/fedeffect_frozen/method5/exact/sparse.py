"""Many flags of which each row has few, and their exact products with whole numbers."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Whole = NDArray[np.int64]


@dataclass(frozen=True)
class SparseFlags:
    """Compressed rows: row i has the flags `columns[starts[i] : starts[i + 1]]`, in rising order."""

    starts: Whole  # one more than there are rows, from 0
    columns: NDArray[np.int32]
    width: int

    @property
    def lengths(self) -> Whole:
        return np.diff(self.starts)

    def extended(
        self, columns: NDArray[np.int32], width: int, kept: NDArray[np.int32] | None = None
    ) -> "SparseFlags":
        """With `width` more columns, of which every row has as many: `columns` is (rows, that many).

        Only those that are `kept` remain. They must rise, and are numbered by their places.
        """
        kept = np.arange(self.width + width, dtype=np.int32) if kept is None else kept
        places = np.full(self.width + width, -1, np.int32)
        places[kept] = np.arange(len(kept))
        added = columns + self.width
        each = added.shape[1]
        moved = places.take(np.insert(self.columns, np.repeat(self.starts[1:], each), added.ravel()))
        entries = np.flatnonzero(moved >= 0)
        starts = np.searchsorted(entries, self.starts + each * np.arange(len(self.starts)))
        return SparseFlags(starts, moved[entries], len(kept))

    def only(self, kept: NDArray[np.int32]) -> "SparseFlags":
        return self.extended(np.zeros((len(self.starts) - 1, 0), np.int32), 0, kept)

    def row_sums(self, values: Whole) -> Whole:
        """For each row, the sum of its columns' values. They may be (functions, columns), for up to 16."""
        table = np.atleast_2d(values)
        sums = np.zeros((len(self.starts) - 1, len(table)), np.int64)
        filled = np.flatnonzero(self.lengths)
        for function, own in enumerate(table):
            sums[filled, function] = np.add.reduceat(own.take(self.columns), self.starts[filled])
        return sums.T.reshape(*values.shape[:-1], len(sums))
