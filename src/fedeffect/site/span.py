"""Finds a few patients hidden in a combination of many released sets.

Comparing sets in pairs misses the tracker attack: ask for ages under 50, for 50 to 79 and for 81 and over,
and subtract all three from the whole. Sketches are linear, so if a new set is a combination of earlier ones
but for a few patients, least squares on the sketches finds that combination. Floats only propose it; the
verdict comes from an exact integer remainder.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fedeffect.site.sketch import BUCKETS

CAPACITY = 3 * BUCKETS // 4
"""Least squares needs buckets to spare."""

_DEPENDENT = 1e-9


class Span:
    """Independent sketches S = L Q, kept by Gram-Schmidt as an orthonormal Q and the inverse of L."""

    def __init__(self, sets: Iterable[NDArray[np.int64]] = ()) -> None:
        self.rank = 0
        self._sets = np.zeros((CAPACITY, BUCKETS), np.int64)
        self._axes = np.zeros((CAPACITY, BUCKETS))
        self._inverse = np.zeros((CAPACITY, CAPACITY))
        for weights in sets:
            self.add(weights)

    def add(self, weights: NDArray[np.int64]) -> None:
        coefficients, rest = self._fit(weights)
        length = np.linalg.norm(rest)
        if self.rank == CAPACITY or length <= _DEPENDENT * np.linalg.norm(weights):
            return
        self._sets[self.rank] = weights
        self._axes[self.rank] = rest / length
        self._inverse[self.rank, : self.rank + 1] = np.append(-coefficients, 1) / length
        self.rank += 1

    def distance(self, weights: NDArray[np.int64]) -> int:
        """In how many buckets a set differs from the nearest whole-number combination that can be found."""
        coefficients, _ = self._fit(weights)
        nearest = np.rint(coefficients).astype(np.int64) @ self._sets[: self.rank]
        return int(np.count_nonzero(weights - nearest))

    def _fit(self, weights: NDArray[np.int64]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        axes = self._axes[: self.rank]
        along, rest = np.zeros(self.rank), weights.astype(np.float64)
        for _ in range(2):  # one pass of Gram-Schmidt loses orthogonality on nearly equal sets
            step = axes @ rest
            along, rest = along + step, rest - step @ axes
        return along @ self._inverse[: self.rank, : self.rank], rest
