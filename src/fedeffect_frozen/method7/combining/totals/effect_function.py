"""The effect as a function of the traits: a Bayesian regression on their features, from noisy totals.

A coefficient's prior variance is a sum: one part for its kind, one for each smaller group that it is in, and
one of its own. The totals choose them all, and the smaller the group, the more evidence its part needs.
Estimates take variances near the likeliest. Intervals take larger ones, which the totals cannot rule out.
journal/pooled-profiles.md has the coverage and width that the constants give.
"""

import math
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from ...exact import linalg
from ...exact.maths import Floats, expit, floats, total
from ...messages.score.effect_features import Feature, Kind

_ROUNDS, _STEPS = 2, 12
_FOR_ESTIMATES: dict[Kind, float] = {"plain": 0.3, "bend": 0.1, "product": 0.1, "finer product": 0.0}
_FOR_INTERVALS: dict[Kind, float] = {"plain": 0.0, "bend": 1.5, "product": 1.0, "finer product": 0.3}
"""By how many of its standard errors a kind's variance is raised."""
_GROUP_TOLL, _FINE_TOLL = 2.0, 4.0
"""The degrees of freedom that a group smaller than a kind must pay for a variance of its own. The second is
for an octave beyond `_COARSE_OCTAVES`, whose false alarm makes a curve several times as wide."""
_COARSE_OCTAVES = 3  # which hold the first eight orders
_STANDS_OUT = 9.0
"""The χ² at which a coefficient is as likely as not to be unlike the rest of its groups."""
_UNSHRUNK, _INTERCEPT, _AT_FIRST, _LEAST = 1.0, 100.0, 0.01, 1e-12
"""Variances of a coefficient, over the outcome's. In an interval, the plain features are unshrunk."""
_TAIL_DOUBT = 9.0  # in an interval, so that a line which does go on is hardly shrunk
_SIGN_STEPS = 40


@dataclass(frozen=True)
class Regression:
    """The sums of the features' products, and of the features times the scores."""

    features: Sequence[Feature]
    scales: Floats
    gram: Floats
    positive: Floats
    """The nearest matrix to `gram` that some patients could have."""
    pull: Floats
    gram_noise: float
    pull_noise: float
    """The standard deviation on each entry."""
    score_variance: float
    spread: float
    """The outcome's standard deviation."""
    centre: float = 0.0
    """So many times the first row of `gram` is in `pull`, with its noise."""

    def of(self, places: Sequence[int]) -> "Regression":
        """The same, on some of the features. The first must be the intercept."""
        chosen = list(places)
        square = np.ix_(chosen, chosen)
        return replace(
            self,
            features=[self.features[at] for at in chosen],
            scales=self.scales[chosen],
            gram=self.gram[square],
            positive=self.positive[square],
            pull=self.pull[chosen],
        )

    def without(self, coefficients: Floats) -> "Regression":
        """With this function taken off the scores."""
        return replace(self, pull=self.pull - linalg.matvec(self.gram, coefficients))

    @property
    def rows(self) -> float:
        return float(self.gram[0, 0] / (self.scales[0] * self.scales[0]))

    @property
    def mix(self) -> Floats:
        """The features' means."""
        return self.gram[0] / self.gram[0, 0] * self.scales[0]

    @property
    def level(self) -> Floats:
        """The coefficients of an effect that does not vary."""
        return np.append(self.pull[0] / self.gram[0, 0], np.zeros(len(self.pull) - 1))

    @property
    def ridge(self) -> float:
        """More than rounding can take from `positive` in any direction."""
        return 1e-6 * abs(self.rows)

    def solved(self, pulls: Floats) -> Floats:
        """Least squares, with only the ridge that the noise calls for."""
        return linalg.solve(self.positive + (self.gram_noise + self.ridge) * np.eye(len(self.pull)), pulls)

    def pull_covariance(self, coefficients: Floats) -> Floats:
        coefficients = np.append(coefficients[0] - self.centre, coefficients[1:])
        from_gram = self.gram_noise * self.gram_noise * float(linalg.dot(coefficients, coefficients))
        noise = self.pull_noise * self.pull_noise + from_gram + self.score_variance * self.ridge
        return self.score_variance * self.positive + noise * np.eye(len(self.pull))


def symmetric(upper: Floats) -> Floats:
    size = math.isqrt(2 * len(upper))
    matrix = np.zeros((size, size))
    matrix[np.triu_indices(size)] = upper
    return matrix + np.triu(matrix, 1).T


def positive_part(matrix: Floats) -> Floats:
    """A symmetric matrix with its negative eigenvalues set to 0, by Newton and Schulz's steps to its sign."""
    sign = matrix / math.sqrt(linalg.dot(matrix.ravel(), matrix.ravel()))
    for _ in range(_SIGN_STEPS):
        sign = 1.5 * sign - 0.5 * linalg.matmul(sign, linalg.matmul(sign, sign))
    absolute = linalg.matmul(matrix, sign)
    return matrix / 2 + (absolute + absolute.T) / 4


@dataclass(frozen=True)
class Posterior:
    mean: Floats
    covariance: Floats

    def at(self, values: Floats) -> Floats:
        """The function at each row of `values`."""
        return linalg.matvec(values, self.mean)

    def variance(self, values: Floats) -> Floats:
        return np.maximum(total(linalg.matmul(values, self.covariance) * values), 0.0)


@dataclass(frozen=True)
class EffectFunction:
    likely: Posterior
    cautious: Posterior
    likelihood: "Likelihood"
    variances: Floats
    """The likeliest prior's."""

    def followed(self, coefficients: Floats) -> Floats:
        """How far the cautious fit would follow each column's function, were it added to the scores."""
        return linalg.matmul(self.cautious.covariance, linalg.matmul(self.likelihood.precision, coefficients))

    @classmethod
    def fit(cls, sums: Regression) -> "EffectFunction":
        prior = _Prior.at_first(sums)
        coefficients = sums.level
        for _ in range(_ROUNDS):  # the noise on the Gram matrix counts in proportion to the coefficients
            evidence = Likelihood(sums, coefficients)
            for _ in range(_STEPS):
                prior = prior.likelier(evidence)
            coefficients = evidence.posterior(prior.variances).mean
        is_plain = floats([feature.kind == "plain" for feature in sums.features[1:]])
        tails = _of_tails(sums, coefficients)
        return cls(
            evidence.posterior(prior.raised(evidence, _FOR_ESTIMATES) + tails),
            evidence.posterior(
                prior.raised(evidence, _FOR_INTERVALS) + _TAIL_DOUBT * tails + _UNSHRUNK * is_plain
            ),
            evidence,
            prior.variances,
        )


def _of_tails(sums: Regression, coefficients: Floats) -> Floats:
    """A tail's few patients seldom tell whether a line levels off or goes on, so its variance spans both."""
    slopes: dict[Hashable, float] = {}
    for feature, slope in zip(sums.features, coefficients * sums.scales / sums.spread, strict=True):
        slopes.setdefault(feature.traits, slope)  # a number's first feature is its plain one
    return np.square([each.shapes[0].continues * slopes[each.traits] for each in sums.features[1:]])


class Likelihood:
    """The likelihood of the coefficients, as its precision and its gradient at zero.

    Its methods take the prior variances of all but the intercept, for unscaled features and an outcome of
    variance 1.
    """

    def __init__(self, sums: Regression, coefficients: Floats) -> None:
        factor = linalg.cholesky(sums.pull_covariance(coefficients))
        whitened = linalg.solve_lower(factor, np.column_stack([sums.gram, sums.pull]))
        joint = linalg.matmul(whitened.T, whitened)
        self.precision = joint[:-1, :-1]
        self._gradient = joint[:-1, -1]
        self._units = sums.spread / sums.scales

    def posterior(self, variances: Floats) -> Posterior:
        roots = self._roots(variances)
        found = self._standardised(roots)
        return Posterior(roots * found.mean, roots[:, None] * found.covariance * roots)

    def log_marginal(self, variances: Floats) -> float:
        """Of the sums, but for a constant."""
        roots = self._roots(variances)
        factor = linalg.cholesky(np.eye(len(roots)) + roots[:, None] * self.precision * roots)
        whitened = linalg.solve_lower(factor, (roots * self._gradient)[:, None])[:, 0]
        return float(linalg.dot(whitened, whitened) - linalg.log_determinant(factor)) / 2

    def of_further(self, coefficients: Floats, variances: Floats) -> tuple[Floats, Floats]:
        """The score and the information for a multiple of each column's function, beside the prior's."""
        found = self.posterior(variances)
        pulls = linalg.matmul(self.precision, coefficients)
        scores = linalg.matvec(coefficients.T, self._gradient) - linalg.matvec(pulls.T, found.mean)
        information = total(pulls * (coefficients - linalg.matmul(found.covariance, pulls)), 0)
        return scores, np.maximum(information, 0.0)

    def learned(self, variances: Floats) -> tuple[Floats, Floats]:
        """The squares of the posterior means, and the fall in the covariance, both over the prior's."""
        found = self._standardised(self._roots(variances))
        return np.square(found.mean[1:]), np.eye(len(variances)) - found.covariance[1:, 1:]

    def _roots(self, variances: Floats) -> Floats:
        return np.sqrt(np.append(_INTERCEPT, variances)) * self._units

    def _standardised(self, roots: Floats) -> Posterior:
        covariance = linalg.inverse(np.eye(len(roots)) + roots[:, None] * self.precision * roots)
        return Posterior(linalg.matvec(covariance, roots * self._gradient), covariance)


@dataclass(frozen=True)
class _Prior:
    kinds: Sequence[Kind]
    """Those of the leading groups."""
    weights: Floats
    """(groups, coefficients): how much of each group's variance a coefficient has."""
    tolls: Floats
    of_groups: Floats
    own: Floats
    may_stand_out: Floats
    """A wave may not, since a shape that needs one wave also needs a little of its neighbours."""

    @classmethod
    def at_first(cls, sums: Regression) -> "_Prior":
        features = sums.features[1:]
        kinds = list(dict.fromkeys(feature.kind for feature in features))
        groups: dict[Hashable, Floats] = {kind: np.zeros(len(features)) for kind in kinds}
        for at, feature in enumerate(features):
            for group, weight in _groups(feature).items():
                groups.setdefault(group, np.zeros(len(features)))[at] = weight
        kept = [group for group, each in groups.items() if group in kinds or np.count_nonzero(each) > 1]
        table = floats([groups[group] for group in kept]).reshape(len(kept), len(features))
        is_fine = [isinstance(group, _Octave) and group.number > _COARSE_OCTAVES for group in kept]
        tolls = np.where(is_fine, _FINE_TOLL, _GROUP_TOLL)
        tolls[: len(kinds)] = 0.0
        may_stand_out = floats([each.order == 1 for each in features])
        return cls(kinds, table, tolls, np.full(len(kept), _AT_FIRST), np.zeros(len(features)), may_stand_out)

    @property
    def variances(self) -> Floats:
        return linalg.matvec(self.weights.T, self.of_groups) + self.own

    def likelier(self, evidence: Likelihood) -> "_Prior":
        """MacKay's step for each group, and half of Tipping's for each coefficient that stands out."""
        variances = self.variances
        squares, fall = evidence.learned(variances)
        determined = np.maximum(linalg.diagonal(fall), _LEAST)
        shares = self.weights * self.of_groups[:, None] / variances
        growth = linalg.matvec(shares, squares) / (linalg.matvec(shares, determined) + self.tolls)

        unshrunk_squares = variances * squares / (determined * determined)
        expected = np.maximum(variances / determined - self.own, _LEAST)
        chance = self.may_stand_out * expit((unshrunk_squares / expected - _STANDS_OUT) / 2)
        own = chance * np.clip(unshrunk_squares - expected, 0.0, _INTERCEPT)
        return replace(
            self, of_groups=np.clip(self.of_groups * growth, _LEAST, _INTERCEPT), own=(self.own + own) / 2
        )

    def raised(self, evidence: Likelihood, by_kind: dict[Kind, float]) -> Floats:
        """The variances, with each kind's raised by standard errors from its Fisher information."""
        variances = self.variances
        _, fall = evidence.learned(variances)
        weights = self.weights[: len(self.kinds)]
        slopes = weights / variances
        information = total(linalg.matmul(slopes, fall * fall) * slopes) / 2
        errors = 1 / np.sqrt(np.maximum(information, 1 / (_UNSHRUNK * _UNSHRUNK)))
        return variances + linalg.matvec(weights.T, errors * floats([by_kind[kind] for kind in self.kinds]))


class _Octave(NamedTuple):
    traits: Hashable
    number: int


def _groups(feature: Feature) -> dict[Hashable, float]:
    """Its kind and its traits have the spectrum of a jump. Each octave may hold a ripple."""
    weight = math.prod(shape.weight for shape in feature.shapes)
    of_jump = weight / (feature.roughness * feature.roughness)
    groups: dict[Hashable, float] = {
        feature.kind: of_jump,
        (feature.kind == "plain", feature.traits): of_jump,
    }
    if feature.order > 2:
        groups[_Octave(feature.traits, (feature.order - 1).bit_length())] = weight
    return groups
