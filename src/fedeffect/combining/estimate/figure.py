"""A figure, with its chance error and its allowances for bias kept apart until it is stated.

Errors that are independent shrink when figures are averaged, but a bias that they share does not. An interval
no longer says which is which, so whatever is derived from a figure is derived from this type.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.combining.estimate.intervals import with_bias
from fedeffect.combining.estimate.types import Interval
from fedeffect.exact.maths import Floats, exp, floats, total

_LEAST_REACH = 0.25  # of that of chance, so that an interval holds its estimate however biased that is
_WIDEST_LOG_RATIO = 14.0  # a ratio that is known only to within a factor of a million says nothing
_DOWN_AND_UP = floats([-1.0, 1.0])


@dataclass(frozen=True)
class Figure:
    """Its arrays run (below, above)."""

    estimate: float
    errors: Floats
    """The standard error, were the truth at that end."""
    critical: float
    """The standard errors that the interval allows for chance."""
    allowances: Floats = field(default_factory=lambda: np.zeros(2))
    """The bias that there may be, beyond the `centres`."""
    centres: Floats = field(default_factory=lambda: np.zeros(2))
    """Where each end is measured from, less the estimate. A bias that was measured moves both."""

    def interval(self) -> Interval:
        least = _LEAST_REACH * self.critical * self.errors
        below, above = np.maximum(self._reach + _DOWN_AND_UP * self.centres, least).tolist()
        return Interval(float(self.estimate), float(self.estimate - below), float(self.estimate + above))

    def exponentiated(self) -> Interval | None:
        logs = self.interval()
        if logs.high - logs.low > 2 * _WIDEST_LOG_RATIO:
            return None
        return Interval(*exp([logs.estimate, logs.low, logs.high]).tolist())

    def times(self, factor: float) -> "Figure":
        sides = slice(None, None, -1 if factor < 0 else 1)
        return Figure(
            self.estimate * factor,
            self.errors[sides] * abs(factor),
            self.critical,
            self.allowances[sides] * abs(factor),
            self.centres[sides] * factor,
        )

    def corrected(self, move: float) -> "Figure":
        """With another estimate in the same interval."""
        return replace(self, estimate=self.estimate + move, centres=self.centres - move)

    def allowing(self, allowances: ArrayLike) -> "Figure":
        """With at least these."""
        return replace(self, allowances=np.maximum(self.allowances, allowances))

    def spanning(self, other: "Figure") -> "Figure":
        """The same estimate, with an interval that holds the other's too."""
        own, others = self.interval(), other.interval()
        ends = floats([min(own.low, others.low), max(own.high, others.high)])
        return replace(self, centres=ends - self.estimate - _DOWN_AND_UP * self._reach)

    @property
    def _reach(self) -> Floats:
        return with_bias(self.critical, self.errors, self.allowances)


def by_chance(estimate: float, error: float, critical: float) -> Figure:
    return Figure(estimate, np.full(2, error), critical)


def one_sided(move: float) -> Floats:
    """The allowances for a figure that an unbiased one may exceed by this."""
    return np.maximum(move * _DOWN_AND_UP, 0.0)


def independent_sum(figures: Sequence[Figure]) -> Figure:
    """Their errors are independent. Their biases need not be."""
    squares = np.square([each.errors for each in figures])
    critical = total(total(squares) * np.square([each.critical for each in figures])) / total(total(squares))
    return _sum(figures, np.sqrt(total(squares, 0)), math.sqrt(critical))


def dependent_sum(figures: Sequence[Figure]) -> Figure:
    """Their errors may all go the same way."""
    errors = floats([each.errors for each in figures])
    critical = total(total(errors) * [each.critical for each in figures]) / total(total(errors))
    return _sum(figures, total(errors, 0), float(critical))


def mixed(first: Figure, second: Figure, share_of_second: float) -> Figure:
    """Of two figures that rest on the same patients."""
    return dependent_sum([first.times(1 - share_of_second), second.times(share_of_second)])


def _sum(figures: Sequence[Figure], errors: Floats, critical: float) -> Figure:
    allowances, centres = total([[each.allowances, each.centres] for each in figures], 0)
    return Figure(float(total([each.estimate for each in figures])), errors, critical, allowances, centres)
