"""Blocks of the features that `feature_map.py` makes, and the exact sums that a regression takes of them.

The NumPy code is the definition, and the compiled kernels are its twins. Each routine works on one block
of rows, held feature by feature, so that a block is (features, rows).

Single precision appears only in matrix products of whole numbers whose partial sums stay under 2**24, so
that nothing rounds.
"""

from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from ..exact.maths import Floats

Places = NDArray[np.intp]

FULL_SCALE = 127
"""Features lie within plus or minus this."""

NUMBER = 2**15
"""The `level` of a column that is a covariate's own code rather than an indicator. No code equals it."""

INDICATOR = 512
"""The value of an indicator column where it holds."""

WEIGHT_UNIT = 256
"""A direction's weight of this size passes its column on unchanged."""


_EXACT_TERMS = 1024  # 1024 x 128 x 127 < 2**24
_TILE = 48  # features at a time, so that the temporaries stay in cache


class Shape(IntEnum):
    """What an atom makes of t = (source - start) / width."""

    LINE = 0  # t, held within [-1, 1]
    RAMP = 1  # t, held within [0, 1]: a hinge or, with a width of 1, a step
    SINUSOID = 2  # sin(2 pi t), to within 0.001
    SIGMOID = 3  # nearly (1 + tanh t) / 2
    BUMP = 4  # nearly exp(-16.5 t t)


def predict(
    block: NDArray[np.int8], coefficients: NDArray[np.int16], units: Floats, places: Places | None = None
) -> Floats:
    """(models, rows): coefficients (models, features) times the block, and then each model's unit.

    Here and below, `places` chooses the features from among the block's.
    """
    block = block if places is None else block[places]
    planes = _planes(coefficients)
    total = np.zeros((len(planes), block.shape[1]))
    for at in range(0, len(block), 2 * _TILE):
        total += planes[:, at : at + 2 * _TILE] @ block[at : at + 2 * _TILE].astype(np.float32)
    return _joined(total) * units[:, None]


def accumulate(
    block: NDArray[np.int8], residuals: NDArray[np.int16], places: Places | None = None
) -> NDArray[np.int64]:
    """(models, features): residuals (models, rows) times the block's transpose."""
    block = block if places is None else block[places]
    planes = _planes(residuals)
    total = np.zeros((len(block), len(planes)))
    for row in range(0, block.shape[1], _EXACT_TERMS):
        rows = slice(row, row + _EXACT_TERMS)
        for at in range(0, len(block), 4 * _TILE):
            tile = slice(at, at + 4 * _TILE)
            total[tile] += block[tile, rows].astype(np.float32) @ planes[:, rows].T
    return _joined(total.T)


def _planes(values: NDArray[np.int16]) -> NDArray[np.float32]:
    """High bytes above low bytes, each within 128 of zero, so that products with features stay exact."""
    wide = values.astype(np.int32)
    high = (wide + 128) >> 8
    return np.concatenate([high, wide - 256 * high]).astype(np.float32)


def _joined(planes: NDArray[np.float64]) -> NDArray[np.int64]:
    half = len(planes) // 2
    return (256 * planes[:half] + planes[half:]).astype(np.int64, order="C")
