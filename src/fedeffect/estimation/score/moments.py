"""Sums of scores, and the means and variances that follow from them.

Every estimand is a ratio: each row has a weight w and some scores G, and the estimate is sum G / sum w.
The weight is 1 for everyone, a flag for a subgroup, the treatment for the treated, and so on. So the
variance is written once, and pooling sites is adding their sums.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import reduce
from operator import add

import numpy as np

from fedeffect.exact.maths import Floats, total


@dataclass(frozen=True)
class Moments:
    """With u = (w, G...) summed within each patient: `totals` = sum u and `products` = sum u u'."""

    totals: Floats
    products: Floats

    def __add__(self, other: "Moments") -> "Moments":
        return Moments(self.totals + other.totals, self.products + other.products)

    @property
    def weight(self) -> float:
        return float(self.totals[0])

    @property
    def means(self) -> Floats:
        return self.totals[1:] / self.totals[0]

    @property
    def covariance(self) -> Floats:
        """Of `means`, clustered by patient: sum (G - mean w)(G - mean w)' / (sum w)^2."""
        mean, products = self.means, self.products
        cross = mean[:, None] * products[0, 1:]
        centred = products[1:, 1:] - cross - cross.T + mean[:, None] * mean * products[0, 0]
        return centred / (self.weight * self.weight)


@dataclass(frozen=True)
class Effect:
    """One treated-against-control comparison, on the outcome's own scale. Arms run (control, treated).

    `expected` is the sum of squares that the models predict for each arm, and `one_event` what one more
    event would add to it. Together they are a floor under the observed sum, which is too small in just
    those samples that miss the events of the heavily weighted patients. `fourth` is roughly the sum of
    the scores' fourth powers, which says how well the variance is known. `bias` holds signed sums that
    estimate the models' remaining bias. `noise` is the covariance of what sites added to the arms' totals,
    and `shared_noise` that of their difference with the headline's.
    """

    rows: int
    moments: Moments
    expected: Floats
    fourth: float
    bias: Floats
    one_event: Floats = field(default_factory=lambda: np.zeros(2))
    noise: Floats = field(default_factory=lambda: np.zeros((2, 2)))
    shared_noise: float = 0.0

    def __add__(self, other: "Effect") -> "Effect":
        return Effect(
            self.rows + other.rows,
            self.moments + other.moments,
            self.expected + other.expected,
            self.fourth + other.fourth,
            self.bias + other.bias,
            (self.rows * self.one_event + other.rows * other.one_event) / max(self.rows + other.rows, 1),
            self.noise + other.noise,
            self.shared_noise + other.shared_noise,
        )

    def without(self, part: "Effect") -> "Effect":
        """The headline less a subgroup. If a patient has rows on both sides, their covariance stays here."""
        moments = Moments(
            self.moments.totals - part.moments.totals, self.moments.products - part.moments.products
        )
        expected, fourth = (self.expected - part.expected).clip(0.0), abs(self.fourth - part.fourth)
        slope = part.shared_noise / self.added if self.added else 0.0
        noise = part.noise + np.diag(np.diag(self.noise) - self.noise[0, 1]) * (1 - 2 * slope)
        return Effect(
            self.rows - part.rows,
            moments,
            expected,
            fourth,
            self.bias - part.bias,
            self.one_event,
            np.maximum(noise, 0.0),
            self.added - part.shared_noise,
        )

    @property
    def added(self) -> float:
        """The variance of the noise in the difference of the arms' totals."""
        return max(float(self.noise[0, 0] + self.noise[1, 1] - 2 * self.noise[0, 1]), 0.0)

    @property
    def noise_variance(self) -> float:
        """The part of `variance` that is noise."""
        return self.added / (self.weight * self.weight)

    @property
    def weight(self) -> float:
        """Nothing below can be computed unless this is positive."""
        return self.moments.weight

    @property
    def arms(self) -> Floats:
        return self.moments.means

    @property
    def _floor(self) -> Floats:
        return (self.expected + self.one_event) / (self.weight * self.weight)

    @property
    def arm_covariance(self) -> Floats:
        observed = self.moments.covariance
        sampling = observed + np.diag(np.maximum(self._floor - np.diag(observed), 0.0))
        return sampling + self.noise / (self.weight * self.weight)

    @property
    def estimate(self) -> float:
        return float(self.arms[1] - self.arms[0])

    @property
    def variance(self) -> float:
        """Never zero: a difference varies at least as much as both arms' floors together."""
        arms = self.moments.covariance
        sampling = max(arms[0, 0] + arms[1, 1] - 2 * arms[0, 1], self._floor[0] + self._floor[1])
        return float(sampling) + self.noise_variance

    @property
    def standard_error(self) -> float:
        return math.sqrt(self.variance)

    @property
    def degrees_of_freedom(self) -> float:
        """Satterthwaite's, for a t interval: 2 (sum d^2)^2 / (sum d^4 - (sum d^2)^2 / n), at least 4."""
        squares = self.variance * self.weight * self.weight
        excess = max(self.fourth / (squares * squares) - 1 / self.rows, 2 / self.rows)
        return max(2 / excess, 4.0)

    @property
    def allowance(self) -> float:
        """What to add to each side of an interval for the bias that the models leave."""
        return float(total(np.abs(self.bias))) / self.weight


def pooled(effects: Sequence[Effect]) -> Effect:
    """The effect over all these sites' patients. Give them in a fixed order: the sums are floats."""
    return reduce(add, effects)
