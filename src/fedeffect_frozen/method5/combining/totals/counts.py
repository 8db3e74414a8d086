"""Which noisy counts a result may show."""

import math

import numpy as np

from ...exact.maths import Floats
from ...messages.protocol import SMALLEST_CELL

_CLEAR = 2.0
"""A count must exceed `SMALLEST_CELL` by this many standard deviations of its noise, by judgement."""
_SURE = 3.0  # standard deviations of the noise, within which a count is shown as none


def least_shown(noise: float) -> float:
    """The smallest count that a result gives, where the noise in it has this variance."""
    return SMALLEST_CELL + _CLEAR * math.sqrt(noise)


def shown_events(events: int, rows: int, noise: float) -> int | None:
    return events if min(events, rows - events) >= least_shown(noise) else None


def shown(counts: Floats, variances: Floats) -> np.ndarray:
    """Whole counts, with zero for any that is too small to show, or that the noise could have made."""
    least = np.maximum(least_shown(0.0), _SURE * np.sqrt(variances))
    return np.where(counts >= least, np.rint(counts), 0.0).astype(np.int64)
