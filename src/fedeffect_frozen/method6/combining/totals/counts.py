"""Which noisy counts a result may show."""

import math

import numpy as np

from ...exact.maths import Floats

_CLEAR = 2.0
"""A count must exceed the smallest cell by this many standard deviations of its noise, by judgement."""
_SURE = 3.0  # standard deviations of the noise, within which a count is shown as none


def least_shown(noise: float, min_cell: int) -> float:
    """The smallest count that a result gives, where the noise in it has this variance."""
    return min_cell + _CLEAR * math.sqrt(noise)


def shown_events(events: int, rows: int, noise: float, min_cell: int) -> int | None:
    return events if min(events, rows - events) >= least_shown(noise, min_cell) else None


def shown(counts: Floats, variances: Floats, min_cell: int) -> np.ndarray:
    """Whole counts, with zero for any that is too small to show, or that the noise could have made."""
    least = np.maximum(min_cell, _SURE * np.sqrt(variances))
    return np.where(counts >= least, np.rint(counts), 0.0).astype(np.int64)
