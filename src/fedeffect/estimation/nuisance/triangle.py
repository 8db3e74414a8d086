"""Curvature in transit: a Cholesky factor in 16 bits.

It is an eighth of the size of the matrix, and whatever numbers arrive, their square is a valid curvature.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats


def entries(size: int) -> int:
    return size * (size + 1) // 2


def narrow(factor: Floats) -> tuple[NDArray[np.int16], Floats]:
    """The lower triangle, and the size of one step in each of its rows."""
    steps = np.abs(factor).max(axis=1, initial=0.0) / 32767
    whole = np.rint(factor / np.maximum(steps, 1e-300)[:, None]).astype(np.int16)
    return whole[np.tri(len(factor), dtype=bool)], steps


def square(triangle: NDArray[np.int16], steps: Floats) -> Floats:
    """L L'. The product is of whole numbers that stay far below 2**53, so it is exact in any order."""
    whole = np.zeros((len(steps), len(steps)))
    whole[np.tri(len(steps), dtype=bool)] = triangle
    return (whole @ whole.T + 0.0) * np.outer(steps, steps)
