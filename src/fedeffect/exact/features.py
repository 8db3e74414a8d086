"""Blocks of the features that `feature_map.py` makes, and the exact sums that a regression takes of them.

The NumPy code is the definition, and the compiled kernels are its twins. Each routine works on one block
of rows, held feature by feature, so that a block is (features, rows).

Single precision appears only in matrix products of whole numbers whose partial sums stay under 2**24, so
that nothing rounds.
"""

from enum import IntEnum
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.lines import BLANK
from fedeffect.exact.maths import Floats

Places = NDArray[np.intp]
Code = TypeVar("Code", np.int16, np.uint8)

FULL_SCALE = 127
"""Features lie within plus or minus this."""

NUMBER = 2**15
"""The `level` of a column that is a covariate's own code rather than an indicator. No code equals it."""

INDICATOR = 512
"""The value of an indicator column where it holds."""

WEIGHT_UNIT = 256
"""A direction's weight of this size passes its column on unchanged."""

WEIGHT_BUDGET = 8192
"""The most that a direction's absolute weights may add up to."""

BINS = 4096
"""One for each code of a number."""

_EXACT_TERMS = 1024  # 1024 x 128 x 127 < 2**24
_TILE = 48  # features at a time, so that the temporaries stay in cache


class Shape(IntEnum):
    """What an atom makes of t = (source - start) / width."""

    LINE = 0  # t, held within [-1, 1]
    RAMP = 1  # t, held within [0, 1]: a hinge or, with a width of 1, a step
    SINUSOID = 2  # sin(2 pi t), to within 0.001
    SIGMOID = 3  # nearly (1 + tanh t) / 2
    BUMP = 4  # nearly exp(-16.5 t t)


def take(codes: NDArray[Code], rows: NDArray[np.intp]) -> NDArray[Code]:
    """The codes of the given rows."""
    taken = np.empty((len(codes), len(rows)), codes.dtype)
    if native.kernels:
        kernel = native.kernels.take if codes.itemsize == 2 else native.kernels.take_bytes
        kernel(*native.dense(codes, rows.astype(np.int64, copy=False)), taken)
        return taken
    return codes.take(rows, axis=1, out=taken, mode="clip")  # the other modes copy twice


def predict(
    block: NDArray[np.int8], coefficients: NDArray[np.int16], units: Floats, places: Places | None = None
) -> Floats:
    """(models, rows): coefficients (models, features) times the block, and then each model's unit.

    Here and below, `places` chooses the features from among the block's.
    """
    if native.kernels:
        found = np.empty((len(coefficients), block.shape[1]))
        native.kernels.predict(*_chosen(block, places), *native.dense(coefficients, units), found)
        return found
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
    if native.kernels:
        sums = np.zeros((len(residuals), len(block if places is None else places)), np.int64)
        native.kernels.accumulate(*_chosen(block, places), *native.dense(residuals), sums)
        return sums
    block = block if places is None else block[places]
    planes = _planes(residuals)
    total = np.zeros((len(block), len(planes)))
    for row in range(0, block.shape[1], _EXACT_TERMS):
        rows = slice(row, row + _EXACT_TERMS)
        for at in range(0, len(block), 4 * _TILE):
            tile = slice(at, at + 4 * _TILE)
            total[tile] += block[tile, rows].astype(np.float32) @ planes[:, rows].T
    return _joined(total.T)


def curvature(left: NDArray[np.int8], right: NDArray[np.int8], total: NDArray[np.int64]) -> None:
    """Add left times right's transpose to `total`. Passing one block twice takes half the work."""
    if native.kernels:
        native.kernels.curvature(
            *(native.dense(left) * 2 if right is left else native.dense(left, right)), total
        )
        return
    for row in range(0, left.shape[1], _EXACT_TERMS):
        first = left[:, row : row + _EXACT_TERMS].astype(np.float32)
        second = first if right is left else right[:, row : row + _EXACT_TERMS].astype(np.float32)
        total += (first @ second.T).astype(np.int32)


def weigh(block: NDArray[np.int8], weights: NDArray[np.int16], dither: NDArray[np.int16]) -> NDArray[np.int8]:
    """(block x weights + dither) >> 8, row by row, for |weights| <= 256 and 0 <= dither < 256.

    A dither that is uniform and unrelated to the rows makes the rounding unbiased, however small the weights.
    """
    if native.kernels:
        weighed = np.empty(block.shape, np.int8)
        native.kernels.weigh(*native.dense(block, weights, dither), weighed)
        return weighed
    product = block * weights
    product += dither
    product >>= 8
    return product.astype(np.int8)


def weighed_grams(
    block: NDArray[np.int8], roots: NDArray[np.int16], dither: NDArray[np.int16], places: Places | None = None
) -> NDArray[np.int64]:
    """(models, features, features): the `curvature` of the block, weighed by each model's roots."""
    count = len(block if places is None else places)
    sums = np.zeros((len(roots), count, count), np.int64)
    if native.kernels:
        native.kernels.weighed_grams(*_chosen(block, places), *native.dense(roots, dither), sums)
        return sums
    for root, matrix in zip(roots, sums, strict=True):
        weighed = weigh(block if places is None else block[places], root, dither)
        curvature(weighed, weighed, matrix)
    return sums


def _chosen(block: NDArray[np.int8], places: Places | None) -> tuple[NDArray[np.int8], Places]:
    """As the kernels take them. A range of rows is passed without a copy."""
    places = np.arange(len(block)) if places is None else places
    return block if block.strides[1] == 1 else block.copy(), places


def histogram(
    codes: NDArray[np.int16],
    covariate: NDArray[np.int32],
    block: NDArray[np.int8],
    residuals: NDArray[np.int16],
    weights: NDArray[np.int16],
    total: NDArray[np.int64],
) -> None:
    """Add to `total`, (features, BINS, 2, models), each feature's sums by the code of its own covariate.

    The two sums are of residual x feature and of weight x feature x feature. A row's bin is its code plus
    BINS / 2, and a blank counts as zero.
    """
    if native.kernels:
        native.kernels.histogram(*native.dense(codes, covariate, block, residuals, weights), total)
        return
    bins = (codes * (codes != BLANK)).astype(np.intp) + BINS // 2
    for sums, feature, source in zip(total, block, covariate, strict=True):
        rows = np.flatnonzero(feature)
        at, value = bins[source, rows], feature[rows].astype(np.int64)
        for model, (residual, weight) in enumerate(zip(residuals, weights, strict=True)):
            np.add.at(sums[:, 0, model], at, value * residual[rows])
            np.add.at(sums[:, 1, model], at, value * value * weight[rows])


def _planes(values: NDArray[np.int16]) -> NDArray[np.float32]:
    """High bytes above low bytes, each within 128 of zero, so that products with features stay exact."""
    wide = values.astype(np.int32)
    high = (wide + 128) >> 8
    return np.concatenate([high, wide - 256 * high]).astype(np.float32)


def _joined(planes: NDArray[np.float64]) -> NDArray[np.int64]:
    half = len(planes) // 2
    return (256 * planes[:half] + planes[half:]).astype(np.int64, order="C")
