"""A site's part in balancing the weights.

The estimate's error is the imbalance of whatever the outcome's predictor missed. So each weight, signed by
its arm, is corrected by a function of the terms, the Fourier features and the site's own columns, which is a
ridge regression (Hirshberg and Wager, 2021). A site solves for its own columns, given the rest.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats
from fedeffect.learner.site.own_effects import OwnDesign
from fedeffect.learner.site.passes import Sample, in_arm
from fedeffect.learner.site.predictions import Predictions
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.regressions import OUTCOME
from fedeffect.support.caching import cached_property

_LOOSER = 10  # balancing allows a site's own effects this many times their fitted variance


def shared_functions(sample: Sample, predictions: Predictions, coefficients: Floats) -> Floats:
    """(functions, rows), from coefficients of the terms and then the Fourier features."""
    models = predictions.models
    terms, waves = np.split(coefficients, [len(models.terms)], axis=1)
    values = sample.predict(models.basis, terms)
    if models.features:
        values += sample.with_codes(predictions.fourier_codes).predict(models.fourier_basis, waves)
    return values


def corrected(predictions: Predictions, shared: Floats, own: Floats) -> Floats:
    """The weights, given each row's shared correction and the coefficients of the site's own."""
    correction = shared + predictions.own_observed.predict(own[None])[0]
    return predictions.weights + (2 * predictions.treated - 1) * predictions.leeway * correction


@dataclass(frozen=True)
class Balancing:
    sample: Sample
    design: OwnDesign
    predictions: Predictions

    @cached_property
    def costs(self) -> Floats:
        """The variance that a correction of each row adds."""
        return self.predictions.observed(self._slopes) * self.predictions.leeway

    @cached_property
    def precisions(self) -> Floats:
        return self.design.precisions[OUTCOME] / _LOOSER

    def own_coefficients(self, shared: Floats) -> Floats:
        """Those that balance the site's own columns, once each row has this shared correction."""
        control, treated = self._shortfalls(self.predictions.weights)
        own_control, own_treated = self.predictions.own
        imbalance = own_treated.sums(treated[None]) - own_control.sums(control[None])
        left = imbalance - self.predictions.own_observed.sums((self.costs * shared)[None])
        return linalg.solve_factored(self._factor, left[0])

    def imbalance(self) -> Floats:
        """Of each term and Fourier feature, after the site has balanced its own columns."""
        nothing = np.zeros(self.sample.rows)
        weights = corrected(self.predictions, nothing, self.own_coefficients(nothing))
        control, treated = self._shortfalls(weights)
        return self._sums(treated[None], 1)[0] - self._sums(control[None], 0)[0]

    def multiply(self, directions: Floats) -> Floats:
        """The curvature of the terms and features times each direction, less the own columns' part."""
        own = self.predictions.own_observed
        values = shared_functions(self.sample, self.predictions, directions)
        explained = linalg.solve_factored(self._factor, own.sums(values * self.costs).T).T
        return self._sums((values - own.predict(explained)) * self.costs)

    @cached_property
    def _slopes(self) -> Floats:
        return self.predictions.slopes / self.design.models.dispersions[OUTCOME]

    @cached_property
    def _factor(self) -> Floats:
        return factorise(self.predictions.own_observed.gram(self.sample, self.costs), self.precisions)

    def _shortfalls(self, weights: Floats) -> Floats:
        """(arms, rows): how far each row's weight in an arm falls short of its place in the population.

        An arm is not asked to stand for patients of whom it has next to none. It could only strain its
        weights.
        """
        treated = self.predictions.treated
        places = self.predictions.population * self.predictions.represented
        return self._slopes * (places - weights * np.array([1 - treated, treated]))

    def _sums(self, values: Floats, arm: int | None = None) -> Floats:
        models = self.design.models
        codes = self.predictions.fourier_codes
        if arm is not None:
            codes = in_arm(codes, arm, models.problem)
        sums = self.sample.with_codes(codes[: len(self.sample.codes)]).sums(models.basis, values)
        if not models.features:
            return sums
        return np.hstack([sums, self.sample.with_codes(codes).sums(models.fourier_basis, values)])
