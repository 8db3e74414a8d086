"""How counts and sums are kept from singling out a few patients, directly or by subtraction."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.estimation.protocol import Limits, Part
from fedeffect.exact.maths import Floats, floats

MASKED = -1
"""Stands for a count that is neither zero nor large enough to release."""


def is_small(counts: ArrayLike, limits: Limits) -> NDArray[np.bool_]:
    return (np.asarray(counts) > 0) & (np.asarray(counts) < limits.min_cell)


def rounded(counts: ArrayLike, limits: Limits) -> NDArray[np.int64]:
    """To the nearest multiple of the smallest cell, so that no difference of counts shows a smaller one."""
    return np.rint(floats(counts) / limits.min_cell).astype(np.int64) * limits.min_cell


def coarse(values: ArrayLike, bits: int) -> Floats:
    """To so many significant bits."""
    fraction, exponent = np.frexp(floats(values))
    return np.ldexp(np.rint(np.ldexp(fraction, bits)), exponent - bits)


def fits(parts: Iterable[Part], limits: Limits) -> bool:
    return all(part.entries * limits.rows_per_entry <= part.behind for part in parts)
