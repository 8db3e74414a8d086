"""The effect as a function of the modifiers: a Bayesian regression on their features, from noisy totals.

The coefficients fall into groups, each with a prior variance that the totals choose. Estimates take variances
near the likeliest. Intervals take larger ones, which the totals cannot rule out.
journal/pooled-profiles.md has the coverage and width that the constants give.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.score.effect_features import Feature

_STEPS = 20
_FOR_ESTIMATES = 0.3
_FOR_INTERVALS = {"plain": 3.0, "slow": 1.0}
_FOR_FINER_INTERVALS = 0.7
"""By how many of its standard errors a group's variance is raised."""
_MOST_VARIANCE = 1.0
_LEAST_VARIANCE = 1e-12
"""Of a coefficient, over the outcome's."""
_INTERCEPT_VARIANCE = 100.0


@dataclass(frozen=True)
class Regression:
    """The sums of the features' products, and of the features times the scores."""

    features: Sequence[Feature]
    scales: Floats
    gram: Floats
    pull: Floats
    gram_noise: float
    pull_noise: float
    """The standard deviation on each entry."""
    score_variance: float
    spread: float
    """The outcome's standard deviation."""

    def of(self, places: Sequence[int]) -> "Regression":
        """The same, on some of the features. The first must be the intercept."""
        chosen = list(places)
        return Regression(
            [self.features[at] for at in chosen],
            self.scales[chosen],
            self.gram[np.ix_(chosen, chosen)],
            self.pull[chosen],
            self.gram_noise,
            self.pull_noise,
            self.score_variance,
            self.spread,
        )

    @property
    def mix(self) -> Floats:
        """The features' means."""
        return self.gram[0] / self.gram[0, 0] * self.scales[0]

    @property
    def ridge(self) -> float:
        """What keeps `gram` positive definite under its noise."""
        size = len(self.pull)
        return (2 * math.sqrt(size) + 4) * self.gram_noise + 1e-9 * float(self.gram[0, 0]) / self.scales[
            0
        ] ** 2

    def pull_covariance(self, coefficients: Floats) -> Floats:
        from_gram = self.gram_noise * self.gram_noise * float(linalg.dot(coefficients, coefficients))
        noise = self.pull_noise * self.pull_noise
        noise = max(noise, noise / 2 + self.score_variance * self.ridge) + from_gram
        return self.score_variance * self.gram + noise * np.eye(len(self.pull))


@dataclass(frozen=True)
class Posterior:
    mean: Floats
    covariance: Floats

    def variance(self, values: Floats) -> Floats:
        """Of the function at each row of `values`."""
        return np.maximum(total(linalg.matmul(values, self.covariance) * values), 0.0)


@dataclass(frozen=True)
class EffectFunction:
    likely: Posterior
    cautious: Posterior
    omitted: float
    """The variance over patients of what the features cannot follow."""

    @classmethod
    def fit(cls, sums: Regression) -> "EffectFunction":
        coefficients = np.zeros(len(sums.pull))
        coefficients[0] = sums.pull[0] / sums.gram[0, 0]
        prior = _Prior(sums)
        variances = np.full(len(prior.groups), 0.01 * prior.most)
        for _ in range(2):  # the noise on the Gram matrix counts in proportion to the coefficients
            evidence = _Evidence(sums, coefficients)
            for _ in range(_STEPS // 2):
                variances = prior.likelier(variances, evidence)
            coefficients = evidence.posterior(prior.roots(variances)).mean
        errors = prior.standard_errors(variances, evidence)
        raised = floats([_FOR_INTERVALS.get(kind, _FOR_FINER_INTERVALS) for kind, _ in prior.groups])
        beyond = floats([feature.beyond for feature in sums.features[1:]])
        return cls(
            evidence.posterior(prior.roots(variances + _FOR_ESTIMATES * errors)),
            evidence.posterior(prior.roots(variances + raised * errors)),
            float(linalg.dot(linalg.matvec(prior.members.T, variances), beyond)),
        )


class _Evidence:
    """The likelihood of the coefficients, as its precision and its gradient at zero."""

    def __init__(self, sums: Regression, coefficients: Floats) -> None:
        factor = linalg.cholesky(sums.pull_covariance(coefficients))
        whitened = linalg.solve_lower(factor, np.column_stack([sums.gram, sums.pull]))
        joint = linalg.matmul(whitened.T, whitened)
        self._precision = joint[:-1, :-1]
        self._gradient = joint[:-1, -1]

    def standardised(self, roots: Floats) -> Posterior:
        """The posterior of the coefficients over their prior standard deviations."""
        covariance = linalg.inverse(np.eye(len(roots)) + roots[:, None] * self._precision * roots)
        return Posterior(linalg.matvec(covariance, roots * self._gradient), covariance)

    def posterior(self, roots: Floats) -> Posterior:
        found = self.standardised(roots)
        return Posterior(roots * found.mean, roots[:, None] * found.covariance * roots)


class _Prior:
    """One modifier's features of one kind make a group, and so do all the joint ones of a kind."""

    def __init__(self, sums: Regression) -> None:
        keys = [(each.kind, each.sources if len(each.sources) == 1 else ()) for each in sums.features[1:]]
        self.groups = list(dict.fromkeys(keys))
        self.members = floats([[key == group for key in keys] for group in self.groups])
        self.most = _MOST_VARIANCE * sums.spread * sums.spread
        self._weights = floats([feature.weight for feature in sums.features[1:]])
        self._scales = sums.scales

    def roots(self, variances: Floats) -> Floats:
        """Each coefficient's prior standard deviation."""
        each = linalg.matvec(self.members.T, np.minimum(variances, self.most)) * self._weights
        return np.sqrt(np.append(_INTERCEPT_VARIANCE * self.most, each)) / self._scales

    def likelier(self, variances: Floats, evidence: _Evidence) -> Floats:
        """MacKay's step towards the variances with the highest marginal likelihood."""
        found = evidence.standardised(self.roots(variances))
        squares = linalg.matvec(self.members, np.square(found.mean[1:]))
        determined = linalg.matvec(self.members, 1 - linalg.diagonal(found.covariance)[1:])
        stepped = variances * squares / np.maximum(determined, _LEAST_VARIANCE)
        return np.clip(stepped, _LEAST_VARIANCE * self.most, self.most)

    def standard_errors(self, variances: Floats, evidence: _Evidence) -> Floats:
        """Of each group's variance, from its Fisher information."""
        found = evidence.standardised(self.roots(variances))
        squares = np.square(np.eye(len(found.mean)) - found.covariance)[1:, 1:]
        information = total(linalg.matmul(self.members, squares) * self.members) / 2
        return variances / np.sqrt(np.maximum(information, 1e-300))
