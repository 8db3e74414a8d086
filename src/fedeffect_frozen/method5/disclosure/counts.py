"""Reading a noisy count of patients."""

import math

import numpy as np
from numpy.typing import ArrayLike

from ..exact.maths import Floats, floats
from ..messages.protocol import SMALLEST_CELL


def least_sure(variance: float, deviations: ArrayLike) -> Floats:
    """The noisy count from which a group surely has patients, and more of them than a small cell."""
    if variance == 0:
        return np.ones_like(floats(deviations))
    error = math.sqrt(variance)
    return np.maximum(floats(deviations) * error, max(SMALLEST_CELL + 2 * error, 2 * SMALLEST_CELL - 2))
