"""Building and joining intervals."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from ...combining.estimate.types import Interval
from ...exact.maths import Z_95, Floats, exp, floats, t_quantile
from ...messages.methods import POSSIBLE_FIGURES
from ...messages.score.moments import Effect

UPPER_95 = 0.975
_SECOND_TAIL = 0.6  # about 1.96 x (1.96 - 1.645): a large bias leaves a one-sided test
_Z_UNSHRUNK = 1.8
"""Between a one-sided test's and a two-sided one's, since a shrunk interval already guards the side towards
which it shrinks. It follows Pratt (1961)."""


def around(centre: float | Floats, reach: float | Floats) -> Interval:
    return Interval(float(centre), float(centre - reach), float(centre + reach))


def critical(effect: Effect, quantile: float = UPPER_95) -> float:
    """Student's t quantile, since few events or heavy tails leave the standard error itself uncertain."""
    return float(t_quantile(quantile, effect.degrees_of_freedom))


def with_bias(value: ArrayLike, error: ArrayLike, allowance: ArrayLike) -> Floats:
    """The half-width that keeps the coverage of +- value x error under any bias up to the allowance.

    This is the folded normal's quantile, from above and within 2% of it. A small bias adds only
    in quadrature; a large one adds in full, but then only one tail can miss.
    """
    z, sd, bias = floats(value), floats(error), floats(allowance)
    second_tail = sd * _SECOND_TAIL / z  # what the quantile loses when only one tail counts
    return z * sd + bias - second_tail * (1 - exp(-bias / second_tail))


def reach(effect: Effect, quantile: float = UPPER_95) -> float:
    """Half an interval's width."""
    return float(with_bias(critical(effect, quantile), effect.standard_error, effect.allowance))


def reaches(effects: Sequence[Effect], quantile: float = UPPER_95) -> Floats:
    """`reach` for many at once."""
    degrees, errors, allowances = floats(
        [(e.degrees_of_freedom, e.standard_error, e.allowance) for e in effects]
    ).T
    return with_bias(t_quantile(quantile, degrees), errors, allowances)


def interval(effect: Effect, quantile: float = UPPER_95) -> Interval:
    return around(effect.estimate, reach(effect, quantile))


def shrunk_intervals(
    effect: Floats, error: Floats, allowance: Floats, shift: Floats, variance: Floats
) -> list[Interval]:
    """Intervals for shrunk effects, to which undoing the shrinkage adds `shift` and `variance`."""
    half = with_bias(Z_95, error, allowance)
    beyond = _Z_UNSHRUNK * np.sqrt(error * error + variance) - Z_95 * error
    low, high = (
        effect - half - np.maximum(beyond - shift, 0.0),
        effect + half + np.maximum(beyond + shift, 0.0),
    )
    return list(map(Interval, effect.tolist(), low.tolist(), high.tolist()))


def arm_interval(effect: Effect, arm: int) -> Interval:
    error = math.sqrt(effect.arm_covariance[arm, arm])
    return around(effect.arms[arm], with_bias(critical(effect), error, effect.allowance))


def spanning(first: Interval, second: Interval) -> Interval:
    """The first's estimate, in an interval that holds both."""
    return Interval(first.estimate, min(first.low, second.low), max(first.high, second.high))


def stretched(found: Interval, multiples: Floats, part: Interval | None = None) -> Interval:
    """The interval, widened for a `part` of its figure that may be any of these multiples as large."""
    part = part or found
    added = [(each - 1) * end for each in multiples.tolist() for end in (part.low, part.high)]
    return Interval(found.estimate, found.low + min(0.0, *added), found.high + max(0.0, *added))


def within(found: Interval, least: float, most: float, method: int) -> Interval:
    """The interval clipped to the possible values. One that is wholly outside is moved to the edge."""
    low, high = max(found.low, least), min(found.high, most)
    if low < high:
        return Interval(min(max(found.estimate, low), high), low, high)
    if not POSSIBLE_FIGURES.applies(method):
        return found
    edge, half = min(max(found.estimate, least), most), (found.high - found.low) / 2
    return Interval(edge, max(edge - half, least), min(edge + half, most))
