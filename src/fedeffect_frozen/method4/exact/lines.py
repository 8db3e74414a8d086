"""Piecewise linear functions, extended past both ends. `np.interp` may fuse operations, so is not used."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..exact.maths import Floats, floats

CODE_LIMIT = 2047
"""Numeric codes lie within plus or minus this, which is 12 bits."""

BLANK = -32768
"""The code of a blank numeric value."""


def through(x: Floats, knots: ArrayLike, heights: ArrayLike) -> Floats:
    """The line's height at each x."""
    xs, ys, slopes = _pieces(knots, heights)
    # With so few knots, comparing with all of them is several times quicker than a binary search.
    piece = (xs[1:, None] < x).view(np.uint8).sum(0, np.min_scalar_type(len(xs))).astype(np.intp)
    return ys.take(piece) + slopes.take(piece) * (x - xs.take(piece))


def encode(x: Floats, knots: ArrayLike, heights: ArrayLike) -> NDArray[np.int16]:
    """The heights, rounded to even and held within CODE_LIMIT. NaN becomes BLANK."""
    with np.errstate(over="ignore", invalid="ignore"):
        whole = np.rint(np.clip(through(x, knots, heights), -CODE_LIMIT, CODE_LIMIT))
    whole[np.isnan(whole)] = BLANK
    return whole.astype(np.int16)


def _pieces(knots: ArrayLike, heights: ArrayLike) -> Floats:
    xs, ys = floats(knots), floats(heights)
    return np.array([xs[:-1], ys[:-1], np.diff(ys) / np.diff(xs)])
