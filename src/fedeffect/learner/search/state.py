"""A search's current model, and its residuals."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import features as exact
from fedeffect.exact import whole
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.regression import LOSS_UNIT, whole_residuals
from fedeffect.learner.search.fit_sample import FitBlock, FitSample, Result
from fedeffect.learner.search.likelihood import Likelihood
from fedeffect.learner.search.newton import Fit, fit
from fedeffect.messages.learner.fixed_terms import prior_of, used_by
from fedeffect.messages.learner.linear import Features, Index, Linear
from fedeffect.messages.learner.problem import Model
from fedeffect.messages.learner.quadratic import Prior
from fedeffect.messages.learner.terms import DesignColumns, Map, Term
from fedeffect.support.caching import cached_property

# Judgements: the rows on which `noisiness` is measured, and the ratio up to which it is put down to chance.
_NOISINESS_ROWS, _BY_CHANCE = 32_768, 1.5


@dataclass(frozen=True)
class State:
    columns: DesignColumns
    sample: FitSample
    models: Sequence[Model]
    given: list[Term]
    learned: list[Term]
    coefficients: Floats  # (models, given + learned)
    dispersion: Floats  # (models,)

    @property
    def terms(self) -> list[Term]:
        return self.given + self.learned

    @cached_property
    def used(self) -> list[Index]:
        return [used_by(model, self.columns, self.terms) for model in self.models]

    @cached_property
    def prior(self) -> Prior:
        return prior_of(self.columns, self.terms)

    def likelihood(self, more: Sequence[Term] = ()) -> Likelihood:
        fmap = self.columns.compile([*self.terms, *more]) if more else self._fmap
        return Likelihood(self.sample, self.models, fmap)

    @cached_property
    def _fmap(self) -> Map:
        return self.columns.compile(self.terms)

    def fit(self, refreshes: int) -> Fit:
        return fit(self.likelihood(), self.used, self.prior, self.coefficients, refreshes)

    def fitted(self) -> "State":
        """The state at its best coefficients, sought from an intercept alone."""
        start = np.zeros_like(self.coefficients)
        start[:, 0] = self.likelihood().intercepts(8192)
        result = replace(self, coefficients=start).fit(refreshes=2)
        return replace(self, coefficients=result.coefficients, dispersion=result.dispersion)

    def residuals(self, chunk: FitBlock) -> NDArray[np.float32]:
        """(2, models, rows): its residuals and weights, at unit dispersion."""
        return np.divide(self._errors[chunk.number], self.dispersion[:, None], dtype=np.float32)

    def each(self, work: Callable[[NDArray[np.int16], NDArray[np.float32]], Result]) -> Iterator[Result]:
        """The work on each chunk's codes and `residuals`."""
        errors, dispersion = self._errors, self.dispersion[:, None].astype(np.float32)
        return self.sample.each_chunk(lambda chunk: work(chunk.codes, errors[chunk.number] / dispersion))

    def score(self, likelihood: Likelihood) -> Floats:
        """(models, features): the sums of these residuals times the features of another map."""

        def work(chunk: FitBlock) -> NDArray[np.int64]:
            residuals = whole_residuals(likelihood.logistic, errors[chunk.number][0].astype(np.float64))
            return likelihood.fmap.accumulate(chunk.codes, residuals)

        errors = self._errors
        return likelihood.unscaled(np.sum(list(self.sample.each_chunk(work)), axis=0))

    def features(self, terms: Sequence[Term], rows: int) -> NDArray[np.int8]:
        """Of the first so many rows."""
        fmap = self.columns.compile(terms)
        return np.hstack([fmap.features(chunk.codes) for chunk in self.sample.first(rows).chunks()])

    def noisiness(self, terms: Sequence[Term]) -> Floats:
        """(models, terms): how many times its nominal variance each term's score has, and at least 1.

        A least-squares model has one dispersion, but a term may pick out the noisiest patients.
        """
        found = np.ones((len(self.models), len(terms)))
        plain = [m for m, model in enumerate(self.models) if model.link != "logistic"]
        if not (plain and terms):
            return found
        fmap, rows, sums = self.columns.compile(terms), 0, np.zeros((3, len(terms), 2 * len(plain)))
        for chunk in self.sample.chunks():
            residual, weight = self.residuals(chunk)[:, plain].astype(np.float64)
            squares = np.divide(residual * residual, weight, out=np.zeros_like(weight), where=weight > 0)
            weights = np.vstack([np.rint(16 * np.minimum(squares, 1e4)), weight > 0])
            features = fmap.features(chunk.codes).astype(np.int16)
            sums[0] += total(weights)
            sums[1:] += [whole.multiply(each, weights) for each in (features, features * features)]
            if (rows := rows + weights.shape[1]) >= _NOISINESS_ROWS:
                break
        observed, even = np.split(sums / np.maximum(sums[0], 1.0), 2, axis=2)
        variance = even[2] - even[1] * even[1]
        ratio = (observed[2] - (2 * observed[1] - even[1]) * even[1]) / np.maximum(variance, 1e-6)
        found[plain] = np.maximum(ratio.T / _BY_CHANCE, 1.0)
        return found

    @property
    def losses(self) -> Floats:
        return self._pass[0] / LOSS_UNIT

    def evaluate(self) -> None:
        """Makes the pass now, so that two threads do not each make it."""
        _ = self._pass

    def loss(self, dispersion: Floats) -> float:
        return float(total(self.losses / dispersion))

    @property
    def _errors(self) -> dict[int, NDArray[np.float32]]:
        return self._pass[1]

    @cached_property
    def _pass(self) -> tuple[NDArray[np.int64], dict[int, NDArray[np.float32]]]:
        """One pass gives both each model's loss and each chunk's errors."""
        likelihood, linear = self.likelihood(), Linear(self.coefficients)

        def work(chunk: FitBlock) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
            errors = likelihood.errors(
                linear.of_codes(likelihood.fmap, chunk.codes), chunk.labels, chunk.known
            )
            return errors.whole_loss(), np.array([errors.residual, errors.weight], np.float32)

        losses, errors = zip(*self.sample.each_chunk(work), strict=True)
        numbers = (chunk.number for chunk in self.sample.chunks())
        return np.sum(losses, axis=0), dict(zip(numbers, errors, strict=True))


def moments(block: Features) -> tuple[Floats, Floats]:
    """The features' means and covariance."""
    sums = np.zeros((len(block), len(block)), np.int64)
    exact.curvature(block, block, sums)
    mean = means(block)
    return mean, sums / block.shape[1] - np.outer(mean, mean)


def means(block: Features) -> Floats:
    mean: Floats = exact.accumulate(block, np.ones((1, block.shape[1]), np.int16))[0] / block.shape[1]
    return mean


def mean_squares(block: Features) -> Floats:
    return np.square(block, dtype=np.int16).sum(axis=1, dtype=np.int32) / block.shape[1]
