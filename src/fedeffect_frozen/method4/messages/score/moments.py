"""Sums of scores, and the means and variances that follow from them.

Every estimand is a ratio: each row has a weight w and some scores G, and the estimate is sum G / sum w.
The weight is 1 for everyone, a flag for a subgroup, the treatment for the treated, and so on. So the
variance is written once, and pooling sites is adding their sums.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from ...caching import cached_property
from ...exact.maths import Floats, exp, floats, total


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

_STEPS = (np.arange(40) + 0.5) / 40  # at which a posterior is evaluated, over five deviations each way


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

    @classmethod
    def of(
        cls, rows: int, moments: Moments, expected: Floats, fourth: float, bias: Floats, one_event: ArrayLike
    ) -> "Effect":
        """An effect that has no privacy noise."""
        figures = np.zeros(BIAS.start + len(bias))
        figures[ROWS], figures[TOTALS], figures[PRODUCTS] = rows, moments.totals, moments.products.ravel()
        figures[EXPECTED], figures[FOURTH] = expected, fourth
        figures[ONE_EVENT], figures[BIAS] = one_event, bias
        return cls(figures)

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


def pooled(effects: Sequence[Effect]) -> Effect:
    """The effect over all these sites' patients. Give them in a fixed order: the sums are floats."""
    return effects[0] if len(effects) == 1 else pooled_figures(floats([each.figures for each in effects]))


def pooled_figures(figures: Floats) -> Effect:
    """As `pooled`, from a row of figures for each site. `one_event` is averaged, and all else is summed."""
    sums = np.add.accumulate(figures, 0)[-1].copy()
    (rows, control, treated), *others = figures[:, [ROWS, ONE_EVENT.start, ONE_EVENT.start + 1]].tolist()
    for more, first, second in others:
        both = rows + more or 1.0
        control, treated = (rows * control + more * first) / both, (rows * treated + more * second) / both
        rows += more
    sums[ONE_EVENT] = control, treated
    return _restored(Effect(sums))


def _restored(effect: Effect) -> Effect:
    """The effect, with the squares that its sites' shrinking took off.

    A site shrinks noisy squares towards those of its usual patient. For patients who vary more, every site
    errs the same way, while the noise averages out. So the pooled squares get their posterior mean, under a
    normal prior that is cut at nothing and at everyone's squares. They are never lowered.
    """
    (gap, noise, doubt, whole), figures = effect.figures[UNSHRUNK].tolist(), effect.figures.copy()
    if min(noise, doubt, effect.weight) <= 0:
        return effect
    (control, across), (_, treated) = (effect.moments.covariance * (effect.weight * effect.weight)).tolist()
    sent, floors = control + treated - 2 * across, effect.expected + effect.one_event
    trust = doubt * doubt / (doubt * doubt + noise)
    centre, spread = sent + trust * gap, max(math.sqrt(trust * noise), 1e-100)
    low, high = np.clip([centre - 5 * spread, centre + 5 * spread], 0.0, max(whole, sent, 0.0))
    points = low + (high - low) * _STEPS
    distances = np.square((points - centre) / spread)
    chances = exp((distances.min() - distances) / 2)
    chances /= total(chances)
    mean, before = float(total(chances * points)), max(sent, float(total(floors)))
    if mean > before:
        figures[PRODUCTS][[4, 8]] += (mean - sent) * floors / total(floors)
        figures[FOURTH] *= mean / before
    figures[FOURTH] += total(chances * np.square(points - mean))
    figures[UNSHRUNK] = 0.0
    return Effect(figures)


def without(whole: Floats, part: Floats) -> Floats:
    """The figures for everyone outside a subgroup, from rows of figures for everyone and for the subgroup.

    If a patient has rows on both sides, their covariance stays in the result.
    """
    rest, (control, across, _, treated) = whole - part, whole[:, NOISE].T
    rest[:, EXPECTED], rest[:, FOURTH] = rest[:, EXPECTED].clip(0.0), np.abs(rest[:, FOURTH])
    added, shared = np.maximum(control + treated - 2 * across, 0.0), part[:, SHARED_NOISE]
    kept = 1 - 2 * np.divide(shared, added, out=np.zeros(len(whole)), where=added > 0)
    noise = part[:, NOISE].copy()
    noise[:, 0] += (control - across) * kept
    noise[:, 3] += (treated - across) * kept
    rest[:, ONE_EVENT], rest[:, NOISE] = whole[:, ONE_EVENT], np.maximum(noise, 0.0)
    rest[:, SHARED_NOISE] = added - shared
    rest[:, UNSHRUNK] = whole[:, UNSHRUNK] + part[:, UNSHRUNK] * [-1.0, 1.0, 1.0, 0.0]
    return rest
