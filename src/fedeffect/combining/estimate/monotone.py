"""A cumulative risk never falls, though its estimates at ten times, each with its own noise, may."""

import math
from collections.abc import Sequence

from fedeffect.combining.estimate.types import Interval


def non_decreasing(values: Sequence[float]) -> list[float]:
    """The nearest sequence that never falls, by least squares, and that ends where this one does."""
    *earlier, last = values

    def mean(first: int, final: int) -> float:
        return math.fsum(earlier[first : final + 1]) / (final + 1 - first)

    count = len(earlier)
    fitted = (
        max(min(mean(first, final) for final in range(at, count)) for first in range(at + 1))
        for at in range(count)
    )
    return [*(min(value, last) for value in fitted), last]


def cumulative(risks: Sequence[Interval]) -> list[Interval]:
    """The estimates and each end of the intervals, made non-decreasing (Westling, van der Laan and Carone).

    The last interval stays, since it is the arm's risk at the horizon.
    """
    estimates = non_decreasing([risk.estimate for risk in risks])
    lows = non_decreasing([risk.low for risk in risks])
    highs = non_decreasing([risk.high for risk in risks])
    return list(map(Interval, estimates, lows, highs))
