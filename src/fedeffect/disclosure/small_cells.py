"""The small-cell rule for counts: which are too small to release, and how the others are rounded."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.exact.maths import floats
from fedeffect.messages.protocol import Limits


def is_small(counts: ArrayLike, limits: Limits) -> NDArray[np.bool_]:
    return (np.asarray(counts) > 0) & (np.asarray(counts) < limits.min_cell)


def rounded(counts: ArrayLike, limits: Limits) -> NDArray[np.int64]:
    """To the nearest multiple of the smallest cell, so that no difference of counts shows a smaller one."""
    return np.rint(floats(counts) / limits.min_cell).astype(np.int64) * limits.min_cell
