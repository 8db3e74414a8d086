"""Integer features of coded rows, and the exact sums that a regression takes of them.

The NumPy code is the definition, and the compiled kernels are its twins. Each routine works on one block
of rows, held feature by feature, so that a block is (features, rows).

Single precision appears in two ways only, and both give the same bits
on every machine: elementwise operations in the order written, never fused; and matrix products of whole
numbers whose partial sums stay under 2**24, so that nothing rounds.
"""

from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.lines import BLANK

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
"""The most that a direction's absolute weights may add up to: 8192 x 2047 < 2**24."""

BINS = 4096
"""One for each code of a number."""

_LARGEST = 2**24
_EXACT_TERMS = 1024  # 1024 x 128 x 127 < 2**24
_MOST_ROWS = 2048  # in a block that is made here
_TILE = 48  # features at a time, so that the temporaries stay in cache


class Shape(IntEnum):
    """What an atom makes of t = (source - start) x slope."""

    LINE = 0  # t, held within [-1, 1]
    RAMP = 1  # t, held within [0, 1]: a hinge or, with a slope of 1, a step
    WAVE = 2  # sin(2 pi t), to within 0.001
    SIGMOID = 3  # nearly (1 + tanh t) / 2
    BUMP = 4  # nearly exp(-16.5 t t)


@dataclass(frozen=True)
class FeatureMap:
    """Features as products of up to three atoms, each a simple function of one source.

    The sources are the columns, then the directions. A column is a covariate's code, which must lie
    within 2047 of zero or be -32768 for a blank and then counts as zero; or the indicator of one code.
    A direction is a weighted sum of the `mixed` columns. Atom 0 is the constant 1, and atom i + 1 is
    described by entry i of `source`, `shape`, `start` and `slope`.
    """

    covariate: NDArray[np.int32]  # (columns,) the row of the codes that it reads
    level: NDArray[np.int32]  # (columns,) the code that it indicates, or NUMBER
    mixed: NDArray[np.int32]  # (m,) columns
    weights: NDArray[np.int16]  # (directions, m)
    source: NDArray[np.int32]  # (atoms - 1,)
    shape: NDArray[np.uint8]  # (atoms - 1,)
    start: NDArray[np.float32]  # (atoms - 1,)
    slope: NDArray[np.float32]  # (atoms - 1,)
    factors: NDArray[np.int32]  # (features, 3) atoms
    gain: NDArray[np.float32]  # (features,)

    def __post_init__(self) -> None:
        """Refuse a map whose features would depend on how a processor rounds or overflows."""
        if not all((np.abs(part) <= _LARGEST).all() for part in (self.start, self.slope, self.gain)):
            raise ValueError("a feature map has a start, slope or gain out of range")
        if (self.shape >= len(Shape)).any():
            raise ValueError("a feature map has an unknown shape")
        if (np.abs(self.weights.astype(np.int64)).sum(axis=1) > WEIGHT_BUDGET).any():
            raise ValueError("a feature map has a direction whose weights are too large")

    def __len__(self) -> int:
        return len(self.gain)


def take(codes: NDArray[Code], rows: NDArray[np.intp], out: NDArray[Code] | None = None) -> NDArray[Code]:
    """The codes of the given rows."""
    taken = np.empty((len(codes), len(rows)), codes.dtype) if out is None else out
    if native.kernels:
        kernel = native.kernels.take if codes.itemsize == 2 else native.kernels.take_bytes
        kernel(*native.dense(codes, rows.astype(np.int64, copy=False)), taken)
        return taken
    return codes.take(rows, axis=1, out=taken, mode="clip")  # the other modes copy twice


def features(fmap: FeatureMap, codes: NDArray[np.int16]) -> NDArray[np.int8]:
    """(features, rows): ((first x second) x third) x gain, rounded to even and held within FULL_SCALE."""
    block = np.empty((len(fmap), codes.shape[1]), np.int8)
    if native.kernels:
        native.kernels.features(*native.dense(*vars(fmap).values(), codes), block)
        return block
    atoms = _atoms(fmap, _sources(fmap, codes))
    for at in range(0, len(fmap), _TILE):
        first, *others = fmap.factors[at : at + _TILE].T
        product = atoms[first]
        for factor in others:
            if factor.any():
                product *= atoms[factor]
        product *= fmap.gain[at : at + _TILE, None]
        np.rint(product, out=product)
        block[at : at + _TILE] = product.clip(-FULL_SCALE, FULL_SCALE, out=product)
    return block


def predict(block: NDArray[np.int8], coefficients: NDArray[np.int16]) -> NDArray[np.int64]:
    """(models, rows): coefficients (models, features) times the block."""
    if native.kernels:
        sums = np.zeros((len(coefficients), block.shape[1]), np.int64)
        native.kernels.predict(*native.dense(block, coefficients), sums)
        return sums
    planes = _planes(coefficients)
    total = np.zeros((len(planes), block.shape[1]))
    for at in range(0, len(block), 2 * _TILE):
        total += planes[:, at : at + 2 * _TILE] @ block[at : at + 2 * _TILE].astype(np.float32)
    return _joined(total)


def predict_codes(
    fmap: FeatureMap, codes: NDArray[np.int16], coefficients: NDArray[np.int16]
) -> NDArray[np.int64]:
    """`predict` of `features`. The kernels do it without the block ever leaving the cache."""
    if native.kernels:
        sums = np.zeros((len(coefficients), codes.shape[1]), np.int64)
        native.kernels.predict_codes(*native.dense(*vars(fmap).values(), codes, coefficients), sums)
        return sums
    starts = range(0, codes.shape[1] or 1, _MOST_ROWS)
    return np.hstack([predict(features(fmap, codes[:, at : at + _MOST_ROWS]), coefficients) for at in starts])


def accumulate(block: NDArray[np.int8], residuals: NDArray[np.int16]) -> NDArray[np.int64]:
    """(models, features): residuals (models, rows) times the block's transpose."""
    if native.kernels:
        sums = np.zeros((len(residuals), len(block)), np.int64)
        native.kernels.accumulate(*native.dense(block, residuals), sums)
        return sums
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


def _sources(fmap: FeatureMap, codes: NDArray[np.int16]) -> NDArray[np.float32]:
    count, number = len(fmap.level), fmap.level == NUMBER
    sources = np.empty((count + len(fmap.weights), codes.shape[1]), np.float32)
    columns = sources[:count]
    values = codes[fmap.covariate[number]]
    columns[number] = values * (values != BLANK)
    indicated = codes[fmap.covariate[~number]] == fmap.level[~number, None].astype(np.int16)
    columns[~number] = indicated * np.int16(INDICATOR)
    sources[count:] = fmap.weights.astype(np.float32) @ columns[fmap.mixed] / np.float32(WEIGHT_UNIT)
    return sources


def _atoms(fmap: FeatureMap, sources: NDArray[np.float32]) -> NDArray[np.float32]:
    atoms = np.ones((1 + len(fmap.source), sources.shape[1]), np.float32)
    for shape in Shape:
        alike = np.flatnonzero(fmap.shape == shape)
        for at in range(0, len(alike), _TILE):
            tile = alike[at : at + _TILE]
            t = sources[fmap.source[tile]]
            t -= fmap.start[tile, None]
            t *= fmap.slope[tile, None]
            atoms[1 + tile] = _SHAPES[shape](t)
    return atoms


def _wave(t: NDArray[np.float32]) -> NDArray[np.float32]:
    """With f the distance to the nearest whole turn and p = f (1/2 - |f|): p (12.4 + 57.6 |p|)."""
    t -= np.rint(t)
    t *= np.float32(0.5) - np.abs(t)
    t *= np.abs(t) * np.float32(57.6) + np.float32(12.4)
    return t


def _sigmoid(t: NDArray[np.float32]) -> NDArray[np.float32]:
    """With t held within [-3, 3] and s = t t: t (s + 27) / (18 s + 54) + 1/2."""
    square = np.square(t.clip(-3, 3, out=t))
    t *= square + np.float32(27)
    t /= square * np.float32(18) + np.float32(54)
    t += np.float32(0.5)
    return t


def _bump(t: NDArray[np.float32]) -> NDArray[np.float32]:
    """(1 - t t) ** 16, with t held within 7/8 of zero so that no product of three is subnormal."""
    value = np.float32(1) - np.square(t.clip(-0.875, 0.875, out=t))
    for _ in range(4):
        value *= value
    return value


_SHAPES: dict[Shape, Callable[[NDArray[np.float32]], NDArray[np.float32]]] = {
    Shape.LINE: lambda t: t.clip(-1, 1, out=t),
    Shape.RAMP: lambda t: t.clip(0, 1, out=t),
    Shape.WAVE: _wave,
    Shape.SIGMOID: _sigmoid,
    Shape.BUMP: _bump,
}


def _planes(values: NDArray[np.int16]) -> NDArray[np.float32]:
    """High bytes above low bytes, each within 128 of zero, so that products with features stay exact."""
    wide = values.astype(np.int32)
    high = (wide + 128) >> 8
    return np.concatenate([high, wide - 256 * high]).astype(np.float32)


def _joined(planes: NDArray[np.float64]) -> NDArray[np.int64]:
    half = len(planes) // 2
    return (256 * planes[:half] + planes[half:]).astype(np.int64, order="C")
