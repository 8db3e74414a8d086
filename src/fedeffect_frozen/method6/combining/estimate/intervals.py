"""Building and joining intervals."""

from numpy.typing import ArrayLike

from ...combining.estimate.types import Interval
from ...exact.maths import Floats, exp, floats

UPPER_95 = 0.975
_SECOND_TAIL = 0.6  # about 1.96 x (1.96 - 1.645): a large bias leaves a one-sided test


def around(centre: float | Floats, reach: float | Floats) -> Interval:
    return Interval(float(centre), float(centre - reach), float(centre + reach))


def with_bias(value: ArrayLike, error: ArrayLike, allowance: ArrayLike) -> Floats:
    """The half-width that keeps the coverage of +- value x error under any bias up to the allowance.

    This is the folded normal's quantile, from above and within 2% of it. A small bias adds only
    in quadrature; a large one adds in full, but then only one tail can miss.
    """
    z, sd, bias = floats(value), floats(error), floats(allowance)
    second_tail = sd * _SECOND_TAIL / z  # what the quantile loses when only one tail counts
    return z * sd + bias - second_tail * (1 - exp(-bias / second_tail))


def spanning(first: Interval, second: Interval) -> Interval:
    """The first's estimate, in an interval that holds both."""
    return Interval(first.estimate, min(first.low, second.low), max(first.high, second.high))


def multiplied(found: Interval, factor: float) -> Interval:
    low, high = sorted((found.low * factor, found.high * factor))
    return Interval(found.estimate * factor, low, high)


def within(found: Interval, least: float, most: float) -> Interval:
    """The interval clipped to the possible values. One that is wholly outside is moved to the edge."""
    low, high = max(found.low, least), min(found.high, most)
    if low < high:
        return Interval(min(max(found.estimate, low), high), low, high)
    edge, half = min(max(found.estimate, least), most), (found.high - found.low) / 2
    return Interval(edge, max(edge - half, least), min(edge + half, most))
