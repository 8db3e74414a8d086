"""Sums of scores, and the means and variances that follow from them.

Every estimand is a ratio: each row has a weight w and some scores G, and the estimate is sum G / sum w.
The weight is 1 for everyone, a flag for a subgroup, the treatment for the treated, and so on. So the
variance is written once, and pooling sites is adding their sums.
"""

import math
from dataclasses import dataclass

import numpy as np

from fedeffect.exact.maths import Floats, total
from fedeffect.support.caching import cached_property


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


# An effect's figures, in order. They lie in one row, so that a thousand sites' can be handled at once.
ROWS, TOTALS, PRODUCTS, EXPECTED, FOURTH = 0, slice(1, 4), slice(4, 13), slice(13, 15), 15
ONE_EVENT, NOISE, SHARED_NOISE = slice(16, 18), slice(18, 22), 22
UNSHRUNK, BIAS = slice(23, 27), slice(27, None)  # the summary's `unshrunk`, and then the headline's squares


class Effect:
    """One treated-against-control comparison, on the outcome's own scale. Arms run (control, treated).

    `expected` is the sum of squares that the models predict for each arm, and `one_event` what one more
    event would add to it. Together they are a floor under the observed sum, which is too small in just
    those samples that miss the events of the heavily weighted patients. `fourth` is roughly the sum of
    the scores' fourth powers, which says how well the variance is known. `bias` holds signed allowances
    for bias. `noise` is the covariance of what sites added to the arms' totals, and `shared_noise` that of
    their difference with the headline's.
    """

    def __init__(self, figures: Floats) -> None:
        self.figures = figures

    @property
    def rows(self) -> int:
        return int(self.figures[ROWS])

    @property
    def moments(self) -> Moments:
        return Moments(self.figures[TOTALS], self.figures[PRODUCTS].reshape(3, 3))

    @property
    def expected(self) -> Floats:
        return self.figures[EXPECTED]

    @property
    def one_event(self) -> Floats:
        return self.figures[ONE_EVENT]

    @property
    def noise(self) -> Floats:
        return self.figures[NOISE].reshape(2, 2)

    @property
    def shared_noise(self) -> float:
        return float(self.figures[SHARED_NOISE])

    @property
    def bias(self) -> Floats:
        return self.figures[BIAS]

    @property
    def added(self) -> float:
        """The variance of the noise in the difference of the arms' totals."""
        control, across, _, treated = self.figures[NOISE].tolist()
        return float(max(control + treated - 2 * across, 0.0))

    @property
    def noise_variance(self) -> float:
        """The part of `variance` that is noise."""
        return self.added / (self.weight * self.weight)

    @cached_property
    def weight(self) -> float:
        """The sum of the weights. The properties below need it to be positive."""
        return float(self.figures[TOTALS.start])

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

    @cached_property
    def estimate(self) -> float:
        weight, control, treated = self.figures[TOTALS].tolist()
        return float(treated / weight - control / weight)

    @cached_property
    def variance(self) -> float:
        """The estimate's variance, which is at least the sum of the arms' floors, and so never zero."""
        ((control, across), (_, treated)), floors = self.moments.covariance.tolist(), self._floor.tolist()
        return float(max(control + treated - 2 * across, floors[0] + floors[1])) + self.noise_variance

    @property
    def standard_error(self) -> float:
        return math.sqrt(self.variance)

    @cached_property
    def degrees_of_freedom(self) -> float:
        """Satterthwaite's, for a t interval: 2 (sum d^2)^2 / (sum d^4 - (sum d^2)^2 / n), at least 4."""
        squares = self.variance * self.weight * self.weight
        excess = max(float(self.figures[FOURTH]) / (squares * squares) - 1 / self.rows, 2 / self.rows)
        return max(2 / excess, 4.0)

    @cached_property
    def allowance(self) -> float:
        """What to add to each side of an interval for the bias that the models leave."""
        return float(total(np.abs(self.bias))) / self.weight
