"""Integer features of coded rows. The NumPy code is the definition, and the compiled kernels are its twins.

All the arithmetic is in 16 bits, which a processor does on twice as many rows at once as single precision. A
fraction is in units of 2**-15. Sums and low products wrap round, so every map has the same bits anywhere.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from ..exact.features import FULL_SCALE, INDICATOR, NUMBER, WEIGHT_UNIT, Shape, accumulate, predict
from ..exact.lines import BLANK
from ..exact.maths import Floats
from ..exact.rows import Shorts

MOST_FACTORS = 5

_ONE = 32767
_MOST_ROWS = 2048  # in a block that is made here
_SIGMOID_WIDTHS = 3  # on either side of its start, beyond which a sigmoid is level


class BinaryGate(IntEnum):
    """Atoms with two values. They act after a feature is rounded, so flags and the arm's sign are exact."""

    ABOVE = 5  # 1 where the source is over `low`, and otherwise 0
    BELOW = 6
    SIGN = 7  # -1 where it is under `low`, and otherwise 1


@dataclass(frozen=True)
class FeatureMap:
    """Features as products of up to five atoms, each a simple function of one source.

    The sources are the columns, then the directions. A column is a covariate's code, which must lie within
    2047 of zero or be -32768 for a blank and then counts as zero; or the indicator of one code. A direction
    is a weighted sum of the leading columns, which are an even number, rounded to a whole code.
    """

    covariate: NDArray[np.int32]  # (columns,) the row of the codes that it reads
    level: NDArray[np.int32]  # (columns,) the code that it indicates, or NUMBER
    weights: Shorts  # (directions, leading columns)
    atoms: Shorts  # (atoms, 6), each made by `atom`
    source: NDArray[np.int32]  # (atoms,)
    factors: NDArray[np.int32]  # (features, MOST_FACTORS) atoms: curves, then gates, then -1
    gain: Shorts  # (features,) what a product of 1 becomes

    def __len__(self) -> int:
        return len(self.gain)


@lru_cache(maxsize=8192)
def atom(shape: int, start: int, width: int, indicator: bool) -> tuple[int, ...]:
    """`shape` of (source - start) / width, as its kind, `low`, `high`, `whole`, `part` and `offset`.

    A curve holds its source from low to high, multiplies it by whole + part / 2**16 and adds the offset.
    """
    size = abs(width)
    if shape == Shape.RAMP and (size == 1 or (indicator and {start, start + width} == {0, INDICATOR})):
        return BinaryGate.ABOVE if width > 0 else BinaryGate.BELOW, _held(start), 0, 0, 0, 0
    if shape == Shape.LINE and indicator and start == width == INDICATOR // 2:
        return BinaryGate.SIGN, start, 0, 0, 0, 0
    size *= _SIGMOID_WIDTHS if shape == Shape.SIGMOID else 1
    reach = size - (size >= 256)  # one code short, so that the usual widths need no `part`
    slope = 2**32 // size if shape == Shape.SINUSOID else min(2**31 // size, ((_ONE - 3) << 16) // reach)
    whole, part = divmod((slope if width > 0 else -slope) + 2**15, 2**16)
    part -= 2**15
    low = start - reach * (shape != Shape.RAMP or width < 0)
    high = start + reach * (shape != Shape.RAMP or width > 0)
    offset = -(start * whole + (start * part >> 16))
    return shape, _held(low), _held(high), _wrapped(whole), part, _wrapped(offset)


def _held(value: int) -> int:
    return max(-_ONE, min(value, _ONE))


def _wrapped(value: int) -> int:
    return (value + 2**15) % 2**16 - 2**15


def features(fmap: FeatureMap, codes: Shorts, out: NDArray[np.int8] | None = None) -> NDArray[np.int8]:
    """(features, rows): the curves' product, times the gain, held within FULL_SCALE, and then gated."""
    block = np.empty((len(fmap), codes.shape[1]), np.int8) if out is None else out
    atoms, sources = fmap.atoms.tolist(), _sources(fmap, codes)[fmap.source]
    curves = {at: _curve(sources[at], *each) for at, each in enumerate(atoms) if each[0] < BinaryGate.ABOVE}
    for row, factors, gain in zip(block, fmap.factors.tolist(), fmap.gain, strict=True):
        first, *rest = [curves[at] for at in factors if at in curves] or [np.full(len(row), _ONE, np.int16)]
        for other in rest:
            first = _times(first, other)
        row[:] = _times(first, gain).clip(-FULL_SCALE, FULL_SCALE)
        for at in factors:
            if at >= 0 and at not in curves:
                kind, cut = atoms[at][:2]
                side = sources[at] > cut if kind == BinaryGate.ABOVE else sources[at] < cut
                row *= 1 - 2 * side.astype(np.int8) if kind == BinaryGate.SIGN else side
    return block


def predict_codes(fmap: FeatureMap, codes: Shorts, coefficients: Shorts, units: Floats) -> Floats:
    """`predict` of `features`. The kernels do it with no block in memory."""
    return np.hstack([predict(features(fmap, codes[:, rows]), coefficients, units) for rows in _spans(codes)])


def accumulate_codes(fmap: FeatureMap, codes: Shorts, residuals: Shorts) -> NDArray[np.int64]:
    """`accumulate` of `features`. The kernels do it with no block in memory."""
    sums = np.zeros((len(residuals), len(fmap)), np.int64)
    for rows in _spans(codes):
        sums += accumulate(features(fmap, codes[:, rows]), residuals[:, rows])
    return sums


def _spans(codes: Shorts) -> Iterator[slice]:
    return (slice(at, at + _MOST_ROWS) for at in range(0, codes.shape[1] or 1, _MOST_ROWS))


def _sources(fmap: FeatureMap, codes: Shorts) -> Shorts:
    values, number = codes[fmap.covariate], (fmap.level == NUMBER)[:, None]
    indicated = (values == fmap.level[:, None].astype(np.int16)) * np.int16(INDICATOR)
    columns = np.where(number, values * (values != BLANK), indicated)
    sums = fmap.weights.astype(np.float64) @ columns[: fmap.weights.shape[1]] + WEIGHT_UNIT // 2
    directions = (sums.astype(np.int64).astype(np.int32) // WEIGHT_UNIT).clip(-_ONE - 1, _ONE)
    return np.vstack([columns, directions.astype(np.int16)])


def _times(a: Shorts, b: Shorts | np.int16) -> Shorts:
    """The product of two fractions, rounded."""
    return ((a.astype(np.int32) * b + 2**14) >> 15).astype(np.int16)


def _curve(source: Shorts, kind: int, low: int, high: int, whole: int, part: int, offset: int) -> Shorts:
    x = (source if kind == Shape.SINUSOID else np.minimum(np.maximum(source, low), high)).astype(np.int32)
    t: Shorts = (x * whole + (x * part >> 16) + offset).astype(np.int16)
    return _SHAPES[kind](t) if kind in _SHAPES else t


def _sinusoid(t: Shorts) -> Shorts:
    """A turn is 2**16. With the parabola y = 4 t (1 - |t|): y (0.775 + 0.225 |y|)."""
    y = _times(t, 32760 - np.abs(t)) << 2
    return _times(y, _times(np.abs(y), np.int16(7373)) + 25395)


def _sigmoid(t: Shorts) -> Shorts:
    """With e = (1 - |t|) ** 4, each tail is (e + e (1 - e) / 4) / 2."""
    e = _ONE - np.abs(t)
    e = _times(*[_times(e, e)] * 2)
    tail = (e + (_times(e, _ONE - e) >> 2)) >> 1
    return np.where(t > 0, tail ^ _ONE, tail)


def _bump(t: Shorts) -> Shorts:
    """(1 - t t) ** 16."""
    value = _ONE - _times(t, t)
    for _ in range(4):
        value = _times(value, value)
    return value


_SHAPES: dict[int, Callable[[Shorts], Shorts]] = {
    Shape.SINUSOID: _sinusoid,
    Shape.SIGMOID: _sigmoid,
    Shape.BUMP: _bump,
}
