"""Building and joining intervals."""

import math

from fedeffect.estimation.estimate.types import Interval
from fedeffect.estimation.score.moments import Effect
from fedeffect.exact.maths import Floats, t_quantile

UPPER_95 = 0.975


def around(centre: float | Floats, reach: float | Floats) -> Interval:
    return Interval(float(centre), float(centre - reach), float(centre + reach))


def critical(effect: Effect, quantile: float = UPPER_95) -> float:
    """Student's, since few events or heavy tails leave the standard error itself uncertain."""
    return float(t_quantile(quantile, effect.degrees_of_freedom))


def reach(effect: Effect, quantile: float = UPPER_95) -> float:
    """Half an interval's width: sampling error, plus the allowance for the bias that the models leave."""
    return critical(effect, quantile) * effect.standard_error + effect.allowance


def interval(effect: Effect, quantile: float = UPPER_95) -> Interval:
    return around(effect.estimate, reach(effect, quantile))


def arm_interval(effect: Effect, arm: int) -> Interval:
    error = math.sqrt(max(effect.arm_covariance[arm, arm], 0.0))
    return around(effect.arms[arm], max(critical(effect) * error + effect.allowance, 0.01 * reach(effect)))


def spanning(first: Interval, second: Interval) -> Interval:
    """The first's estimate, in an interval that holds both."""
    return Interval(first.estimate, min(first.low, second.low), max(first.high, second.high))


def within(found: Interval, least: float, most: float) -> Interval:
    """Cut to the values that are possible, unless nothing of the interval would be left."""
    low, high = max(found.low, least), min(found.high, most)
    return Interval(min(max(found.estimate, low), high), low, high) if low < high else found
