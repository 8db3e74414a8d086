"""Layers of a neural network, in single precision and a fixed order, so that every machine rounds alike.

Blocks are dense (units, rows), with rows a multiple of ROWS. A sum over units takes its products one by one,
each rounded before it is added. A sum over rows is kept in LANES parts, each of every LANES-th row.

A layer's curve is mix[0] |z| + mix[1] t, where t is nearly tanh z. The slope of t is taken as 1 - t².
"""

import numpy as np
from numpy.typing import NDArray

Singles = NDArray[np.float32]

ROWS, LANES, SHAPES = 64, 16, 2


def block(units: int, rows: int) -> Singles:
    """Zeros that start on a line of the cache, where the kernels read them fastest."""
    room = np.zeros(units * rows + LANES, np.float32)
    start = -room.ctypes.data % (4 * LANES) // 4
    return room[start : start + units * rows].reshape(units, rows)


def inputs(features: NDArray[np.int8], gains: Singles, scaled: Singles) -> None:
    """Fill `scaled` with the features times a column of gains. They may be any range of a block's rows."""
    scaled[:] = features * gains


def forward(weights: Singles, values: Singles, mix: Singles, sums: Singles, curved: Singles) -> None:
    """Fill `sums` with weights @ values, and `curved` with the curve of those."""
    sums[:] = _weighted(weights, values)
    crease, sigmoid = _shapes(sums)
    curved[:] = mix[0] * crease + mix[1] * sigmoid


def _weighted(weights: Singles, values: Singles) -> Singles:
    sums = np.zeros((len(weights), values.shape[1]), np.float32)
    for column, row in zip(weights.T, values, strict=True):
        sums += column[:, None] * row
    return sums


def _shapes(sums: Singles) -> Singles:
    held = sums.clip(-3, 3)
    square = held * held
    return np.array([np.abs(sums), held * (square + 27) / (square * 9 + 27)])
