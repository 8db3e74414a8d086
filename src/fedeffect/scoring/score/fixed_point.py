"""Exact sums over rows. Nothing is clipped, and nothing can overflow or depend on the order of the rows."""

import math
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import whole
from fedeffect.exact.maths import Floats
from fedeffect.exact.program import ONE

Integers = NDArray[Any]
"""Python integers, which have no largest value."""


def fixed(values: Floats) -> Floats:
    """Whole multiples of 1 / ONE, still held as floats. Overwrites `values`."""
    values *= ONE
    return np.rint(values, out=values)


def product(left: Floats | NDArray[np.int16], right: Floats, largest_left: float = 1.0) -> Integers:
    """left @ right' for whole numbers, (k, rows) and (m, rows).

    BLAS cannot round while every partial sum stays under 2^53. A row of `right` that is too large for that,
    as one with a heavy-tailed outcome may be, is split into smaller digits that are multiplied apart.
    """
    digit = 2.0 ** (52 - math.frexp(largest_left * left.shape[1])[1])
    sizes = np.maximum(right.max(1, initial=0.0), -right.min(1, initial=0.0))
    if not np.isfinite(sizes).all() or digit < 2:
        raise OverflowError("a score is too large to be summed")
    large = sizes > digit
    sums = whole.multiply(left, right)
    if not large.any():
        return sums.astype(np.int64).astype(object)
    high = np.rint(right[large] / digit)
    sums[:, large] = whole.multiply(left, right[large] - high * digit)
    exact = sums.astype(np.int64).astype(object)
    exact[:, large] += int(digit) * product(left, high, largest_left)
    return exact


def totals(values: Floats) -> Integers:
    """The sum of each row of whole numbers."""
    return product(np.ones((1, values.shape[1])), values)[0]


def add_up(blocks: Iterable[dict[str, Integers]]) -> dict[str, Floats]:
    """Each named sum over all blocks, rounded once at the end."""
    sums: dict[str, Any] = {}
    for block in blocks:
        sums |= {name: sums.get(name, 0) + part for name, part in block.items()}
    return {name: part.astype(np.float64) for name, part in sums.items()}
