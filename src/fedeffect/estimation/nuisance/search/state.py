"""A search's current model, and its residuals."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.basis import prior_of, used_by
from fedeffect.estimation.nuisance.inputs import Model
from fedeffect.estimation.nuisance.likelihood import Index, Likelihood
from fedeffect.estimation.nuisance.newton import Fit, fit
from fedeffect.estimation.nuisance.sample import Block, Result, Sample
from fedeffect.estimation.nuisance.terms import Columns, Term
from fedeffect.exact.maths import Floats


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

    @cached_property
    def _errors(self) -> list[NDArray[np.float32]]:
        each = self.likelihood().each
        return list(each(self.coefficients, lambda _, __, e: np.array([e.residual, e.weight], np.float32)))
