"""Choices made row by row, for which NumPy's general routines branch or widen every index."""

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.maths import Floats

Shorts = NDArray[np.int16]


def look_up(table: Shorts, codes: Shorts, out: Shorts | None = None) -> Shorts:
    """The table's entry at each code, modulo its length, which must be a power of two up to 2^16."""
    found = np.empty(len(codes), np.int16) if out is None else out
    if native.kernels:
        native.kernels.look_up(*native.dense(table, codes), found)
        return found
    return table.take(codes.astype(np.uint16) & np.uint16(len(table) - 1), out=found, mode="clip")


def choose(pair: Floats, second: NDArray[np.bool_]) -> Floats:
    """pair[1] where `second` holds, and pair[0] elsewhere."""
    if native.kernels and pair.shape == (2, len(second)) and pair.dtype == np.float64:
        chosen = np.empty(len(second))
        native.kernels.choose(*native.dense(pair, second), chosen)
        return chosen
    return np.where(second, pair[1], pair[0])
