"""A search's current model, and its residuals."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.basis import prior_of, used_by
from fedeffect.estimation.nuisance.inputs import Model
from fedeffect.estimation.nuisance.likelihood import Features, Index, Likelihood, Linear
from fedeffect.estimation.nuisance.newton import Fit, fit
from fedeffect.estimation.nuisance.sample import Block, Result, Sample
from fedeffect.estimation.nuisance.terms import Columns, Term
from fedeffect.exact import features as exact
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.regression import LOSS_UNIT


@dataclass(frozen=True)
class State:
    columns: Columns
    sample: Sample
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

    def likelihood(self, more: Sequence[Term] = ()) -> Likelihood:
        return Likelihood(self.sample, self.models, self.columns.compile([*self.terms, *more]))

    def fit(self, steps: int, refreshes: int) -> Fit:
        priors = [prior_of(self.columns, self.terms)] * len(self.models)
        return fit(
            self.likelihood(),
            self.used,
            priors,
            self.coefficients,
            borrowed=False,
            steps=steps,
            refreshes=refreshes,
        )

    def residuals(self, block: Block) -> Floats:
        """(2, models, rows): its residuals and weights, at unit dispersion."""
        return self._errors[block.number] / self.dispersion[:, None]

    def each(self, work: Callable[[NDArray[np.int16], Floats], Result]) -> Iterator[Result]:
        """The work on each block's codes and `residuals`."""
        errors, dispersion = self._errors, self.dispersion[:, None]
        return self.sample.each(lambda block: work(block.codes, errors[block.number] / dispersion))

    def features(self, terms: Sequence[Term], rows: int) -> NDArray[np.int8]:
        """Of the first so many rows."""
        fmap = self.columns.compile(terms)
        return np.hstack([fmap.features(block.codes) for block in self.sample.first(rows)])

    @property
    def losses(self) -> Floats:
        return self._pass[0] / LOSS_UNIT

    def loss(self, dispersion: Floats) -> float:
        return float(total(self.losses / dispersion))

    @property
    def _errors(self) -> Sequence[NDArray[np.float32]]:
        return self._pass[1]

    @cached_property
    def _pass(self) -> tuple[NDArray[np.int64], Sequence[NDArray[np.float32]]]:
        """One pass gives both each model's loss and each block's errors."""
        likelihood, linear = self.likelihood(), Linear(self.coefficients)

        def work(block: Block) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
            errors = likelihood.errors(
                linear.of_codes(likelihood.fmap, block.codes), block.labels, block.known
            )
            return errors.whole_loss(), np.array([errors.residual, errors.weight], np.float32)

        losses, errors = zip(*self.sample.each(work), strict=True)
        return np.sum(losses, axis=0), errors


def moments(block: Features) -> tuple[Floats, Floats]:
    """The features' means and covariance."""
    sums = np.zeros((len(block), len(block)), np.int64)
    exact.curvature(block, block, sums)
    mean = block.sum(axis=1) / block.shape[1]
    return mean, sums / block.shape[1] - np.outer(mean, mean)
