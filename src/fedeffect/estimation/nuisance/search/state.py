"""A search's current model, and its residuals."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.basis import prior_of, used_by
from fedeffect.estimation.nuisance.inputs import Model
from fedeffect.estimation.nuisance.likelihood import Likelihood
from fedeffect.estimation.nuisance.newton import fit
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.terms import Columns, Term
from fedeffect.exact import features as exact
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

    def likelihood(self, more: Sequence[Term] = ()) -> Likelihood:
        return Likelihood(self.sample, self.models, self.columns.compile([*self.terms, *more]))

    def refit(self, steps: int, refreshes: int) -> "State":
        used = [used_by(model, self.columns, self.terms) for model in self.models]
        priors = [prior_of(self.columns, self.terms)] * len(used)
        result = fit(
            self.likelihood(),
            used,
            priors,
            self.coefficients,
            borrowed=False,
            steps=steps,
            refreshes=refreshes,
        )
        return replace(self, coefficients=result.coefficients, dispersion=result.dispersion)

    def with_terms(self, learned: list[Term]) -> "State":
        """The same model in other terms. New ones start at zero."""
        known = {term: at for at, term in enumerate(self.terms)}
        padded = np.pad(self.coefficients, ((0, 0), (0, 1)))
        coefficients = padded[:, [known.get(term, -1) for term in self.given + learned]]
        return replace(self, learned=learned, coefficients=coefficients)

    def residuals(self) -> Iterator[tuple[NDArray[np.int16], Floats, Floats]]:
        """Each block's codes, with its residuals and weights (models, rows) at unit dispersion."""
        for block, (residual, weight) in zip(self.sample, self._errors, strict=True):
            yield block.codes, residual / self.dispersion[:, None], weight / self.dispersion[:, None]

    def features(self, terms: Sequence[Term], rows: int) -> NDArray[np.int8]:
        """Of the first so many rows."""
        fmap = self.columns.compile(terms)
        return np.hstack([exact.features(fmap, block.codes) for block in self.sample.first(rows)])

    @cached_property
    def _errors(self) -> list[NDArray[np.float32]]:
        stream = self.likelihood().stream(self.coefficients)
        return [np.array([errors.residual, errors.weight], np.float32) for _, _, errors in stream]
