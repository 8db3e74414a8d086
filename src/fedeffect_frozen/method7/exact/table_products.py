"""Features that are products of looked-up values, as 16-bit whole numbers."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..exact.rows import Shorts

FACTORS = 3


class TableProducts:
    """Each table is (bins, columns), and the columns of all are numbered in one run.

    A feature is its scale times the values in its `FACTORS` columns. The arithmetic is in single precision.
    """

    def __init__(self, tables: Sequence[NDArray[np.float32]], factors: ArrayLike, scales: ArrayLike) -> None:
        self._tables = tables
        self._flat = np.concatenate([table.ravel() for table in tables])
        self._shapes = np.array([table.shape for table in tables], np.int32)
        self._factors = np.array(factors, np.int32)
        self._scales = np.array(scales, np.float32)

    @property
    def peaks(self) -> NDArray[np.float32]:
        """No feature is further than this from zero."""
        first, second, third = np.hstack([np.abs(table).max(axis=0) for table in self._tables])[
            self._factors.T
        ]
        return np.abs(self._scales) * first * second * third

    def at(self, bins: Shorts, longest: int) -> tuple[Shorts, NDArray[np.float32]]:
        """The features, (features, rows), at each table's `bins`; and the length of each row's vector.

        A vector that is longer than `longest`, which must be under 2^15, is then shortened to that.
        """
        most = np.array([longest], np.float32)
        columns = np.vstack([table[places].T for table, places in zip(self._tables, bins, strict=True)])
        first, second, third = columns[self._factors.T]
        products = self._scales[:, None] * first * second * third
        lengths = np.sqrt(np.add.accumulate(products * products)[-1])
        return np.rint(products * (most / np.maximum(lengths, most))).astype(np.int16), lengths
