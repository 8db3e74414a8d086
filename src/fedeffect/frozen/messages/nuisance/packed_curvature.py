"""A curvature matrix as it travels: a Cholesky factor in 16 bits, or in 8 if it is large.

That is far smaller than the matrix, and whatever numbers arrive, L L' is positive semidefinite.
"""

from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedeffect.frozen.exact import features as exact
from fedeffect.frozen.exact.maths import Floats

_LARGE = 50_000
"""Entries beyond which a factor goes in 8 bits. That cost no accuracy in large fits
(journal/quick-planning.md); the threshold itself is a judgement."""


def entries(size: int) -> int:
    return size * (size + 1) // 2


def kind(entries: int) -> np.dtype[Any]:
    """The type in which a site sends so many entries."""
    return np.dtype(np.int8 if entries > _LARGE else np.int16)


def narrow(factor: Floats, kind: DTypeLike = np.int16) -> tuple[NDArray[Any], Floats]:
    """A factor's lower triangle as integers, and the value of one integer step in each of its rows."""
    steps = np.abs(factor).max(axis=1, initial=0.0) / np.iinfo(np.dtype(kind).name).max
    whole = np.rint(factor / np.maximum(steps, 1e-300)[:, None]).astype(kind)
    return whole[np.tri(len(factor), dtype=bool)], steps


def square(triangle: NDArray[Any], steps: Floats) -> Floats:
    """L L'. The product is of whole numbers that stay far below 2**53, so it is exact in any order."""
    whole = np.zeros((len(steps), len(steps)), np.int8 if triangle.itemsize == 1 else np.float64)
    whole[np.tri(len(steps), dtype=bool)] = triangle
    if triangle.itemsize == 1:
        exact.curvature(whole, whole, sums := np.zeros(whole.shape, np.int64))
    product: Floats = np.outer(steps, steps)
    product *= sums if triangle.itemsize == 1 else whole @ whole.T + 0.0
    return product
