"""Sums and elementary functions from + - * / and sqrt alone.

IEEE 754 fixes the result of those five operations, whereas a library's exp, log or sum changes with
the CPU and the library's version. Stored estimates depend on every bit here: do not reorder anything.
"""

import functools
import math
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..exact.tracing import Op, Traced

Floats = NDArray[np.float64]

Z_95 = 1.959963984540054
_LN2_HIGH, _LN2_LOW = 0.6931471803691238, 1.9082149292705877e-10
"""Ln 2 in two parts. The first ends in zero bits, so its product with an exponent is exact."""
# Each series has enough terms for double precision over its reduced range.
_EXP_SERIES = [1 / math.factorial(k) for k in range(14)]
_ATANH_SERIES = [1 / (2 * k + 1) for k in range(12)]
_SINE_SERIES = [(-1) ** k / math.factorial(2 * k + 1) for k in range(12)]
_ROOT_TWO_PI = math.sqrt(2 * math.pi)


def floats(x: ArrayLike) -> Floats:
    return x.astype(np.float64) if isinstance(x, Traced) else np.asarray(x, np.float64)


def total(x: ArrayLike, axis: int = -1) -> Floats:
    """The sum along one axis, by adding the second half to the first until one term is left."""
    terms = floats(x)
    terms = np.moveaxis(terms, axis, 0)
    if len(terms) == 0:
        return np.zeros(terms.shape[1:])
    while len(terms) > 1:
        half = len(terms) // 2
        paired = terms[:half] + terms[half : 2 * half]
        if len(terms) % 2:
            paired[-1] += terms[-1]
        terms = paired
    return terms[0] + 0.0


def _polynomial(coefficients: Sequence[float], x: Floats) -> Floats:
    value = np.full_like(x, coefficients[-1])
    for coefficient in reversed(coefficients[:-1]):
        value *= x
        value += coefficient
    return value


def exp(x: ArrayLike) -> Floats:
    """Saturates outside -700..700, so that it is never zero or infinite."""
    if isinstance(x, Traced):
        return x.by_series(Op.EXP, [_LN2_HIGH, _LN2_LOW, *_EXP_SERIES])
    clipped = np.clip(floats(x), -700.0, 700.0)
    twos = np.rint(clipped / (_LN2_HIGH + _LN2_LOW))
    rest = clipped - twos * _LN2_HIGH - twos * _LN2_LOW
    return np.ldexp(_polynomial(_EXP_SERIES, rest), twos.astype(np.int32))


def log(x: ArrayLike) -> Floats:
    """Saturates below 1e-300, so that it is never infinite."""
    if isinstance(x, Traced):
        return x.by_series(Op.LOG, [_LN2_HIGH, _LN2_LOW, *_ATANH_SERIES])
    fraction, twos = np.frexp(np.maximum(floats(x), 1e-300))
    low = fraction < math.sqrt(0.5)
    fraction, twos = fraction + fraction * low, (twos - low).astype(np.float64)
    ratio = (fraction - 1) / (fraction + 1)
    return twos * _LN2_HIGH + (2 * ratio * _polynomial(_ATANH_SERIES, ratio * ratio) + twos * _LN2_LOW)


def expit(x: ArrayLike) -> Floats:
    return 1 / (1 + exp(-floats(x)))


def ramp(x: ArrayLike, low: ArrayLike, high: ArrayLike) -> Floats:
    """0 up to `low`, and then in a line to 1 at `high`."""
    return np.clip((floats(x) - floats(low)) / (floats(high) - floats(low)), 0.0, 1.0)


def logit(p: ArrayLike) -> Floats:
    return log(p) - log(1 - floats(p))


def sin(x: ArrayLike) -> Floats:
    half_turns = np.rint(floats(x) / math.pi)
    rest = floats(x) - half_turns * math.pi
    return (
        (1 - 2 * (half_turns - 2 * np.floor(half_turns / 2))) * rest * _polynomial(_SINE_SERIES, rest * rest)
    )


def cos(x: ArrayLike) -> Floats:
    return sin(floats(x) + math.pi / 2)


def normal_pdf(z: ArrayLike) -> Floats:
    return exp(-0.5 * floats(z) * floats(z)) / _ROOT_TWO_PI


def normal_cdf(z: ArrayLike) -> Floats:
    """A power series near the centre, and Laplace's continued fraction for the Mills ratio beyond 3."""
    size = np.abs(floats(z))
    near, far = np.minimum(size, 3.0), np.maximum(size, 3.0)
    series, fraction = np.ones_like(size), far
    for k in range(40, 0, -1):
        series = 1 + series * near * near / (2 * k + 1)
        fraction = far + k / fraction
    tail = np.where(size < 3, 0.5 - normal_pdf(near) * near * series, normal_pdf(far) / fraction)
    return np.where(floats(z) < 0, tail, 1 - tail)


def normal_quantile(p: ArrayLike) -> Floats:
    """Newton's method on the logarithm of the smaller tail, which is concave and so cannot overshoot."""
    log_tail = log(np.minimum(floats(p), 1 - floats(p)))
    z = -np.sqrt(-2 * log_tail)
    for _ in range(7):
        tail = normal_cdf(z)
        z = z - (log(tail) - log_tail) * tail / normal_pdf(z)
    return np.where(floats(p) > 0.5, -z, z)


def chi2_tail(x: float, degrees: int) -> float:
    """P(chi-square > x), by the finite sum for whole degrees of freedom."""
    if x <= 0:
        return 1.0
    log_half = float(log(x / 2))
    shapes = np.arange(degrees % 2 / 2, degrees / 2 - 0.25)
    log_gamma_start = float(log(math.sqrt(math.pi) / 2)) if degrees % 2 else 0.0
    log_gammas = np.add.accumulate(np.r_[log_gamma_start, log(shapes[1:])])[: len(shapes)]
    tail = float(total(exp(shapes * log_half - x / 2 - log_gammas)))
    return min(1.0, tail + (2 * float(normal_cdf(-math.sqrt(x))) if degrees % 2 else 0.0))


def t_quantile(p: float, degrees: ArrayLike) -> Floats:
    """Student's quantile by the Cornish-Fisher series: at 97.5%, within 0.2% from 3 degrees of freedom."""
    z, terms = _cornish_fisher(p)
    return z * _polynomial(terms, 1 / floats(degrees))


@functools.cache
def _cornish_fisher(p: float) -> tuple[float, Sequence[float]]:
    z = float(normal_quantile(p))
    square = floats(z * z)
    terms = [
        1.0,
        float(_polynomial([1, 1], square)) / 4,
        float(_polynomial([3, 16, 5], square)) / 96,
        float(_polynomial([-15, 17, 19, 3], square)) / 384,
        float(_polynomial([-945, -1920, 1482, 776, 79], square)) / 92160,
    ]
    return z, terms


def bisect(rising: Callable[[Floats], Floats], low: ArrayLike, high: ArrayLike, steps: int = 60) -> Floats:
    """Where an increasing function crosses zero between `low` and `high`, elementwise."""
    below, above = floats(low), floats(high)
    for _ in range(steps):
        middle = (below + above) / 2
        negative = rising(middle) < 0
        below, above = np.where(negative, middle, below), np.where(negative, above, middle)
    return (below + above) / 2


def coarse(values: ArrayLike, bits: int) -> Floats:
    """The values rounded to so many significant bits."""
    fraction, exponent = np.frexp(floats(values))
    return np.ldexp(np.rint(np.ldexp(fraction, bits)), exponent - bits)
