"""The shared models: mixed regressions on one list of terms, and the correction to the weights.

A model's predictor at a site is the shared one plus the site's own effects: an intercept, a slope on the arm
and on each leading column, and a slope on the shared predictor itself. Coefficients are for terms in
standard units, in which a line is a normal score and a step is 0 or 1.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from ...exact.maths import Floats, floats, total
from ...exact.message import Message
from ...exact.typed_message import from_message, to_message
from ...messages.learner import fourier
from ...messages.learner.fixed_terms import linear_terms
from ...messages.learner.linear import Index
from ...messages.learner.neural_features import Deep, DeepColumns
from ...messages.learner.problem import CODE_UNIT
from ...messages.learner.regressions import Problem
from ...messages.learner.terms import REACH, DesignColumns, Map, Term, gain, wide_atoms
from ...support.caching import cached_property

INTERCEPT, ARM, FIRST_LINE = 0, 1, 2
"""Places among the terms."""

_NO_COLUMN = 1 << 62  # stands for a unit's index, which may be larger
_LEAST_CHANCE = 0.02
"""In a weight, an arm's chance is at least this times that arm's share of the patients."""
LEADING = 48
"""So many columns have slopes at each site, are searched, and enter the Fourier features."""


@dataclass(frozen=True)
class Basis:
    """Compiled terms, with the factor that puts each one's feature in standard units."""

    fmap: Map
    scales: Floats
    is_signed: NDArray[np.bool_]  # whether each changes sign with the arm, which is all that the arm does
    terms: Sequence[Term] = ()

    @classmethod
    def of(cls, columns: DesignColumns, terms: Sequence[Term]) -> "Basis":
        is_signed = np.array([columns.arm in term for term in terms], bool)
        return cls(columns.compile(terms), floats([scale_of(term) for term in terms]), is_signed, terms)

    @cached_property
    def readings(self) -> Index:
        """For each column of each atom: its term, that term's atoms, the column, its weight, and the sum of
        the atom's squared weights."""
        found = []
        for at, term in enumerate(self.terms):
            for atom in term:
                length = sum(weight * weight for _, weight in atom.source)
                found += [
                    (at, len(term), min(index, _NO_COLUMN), weight, length) for index, weight in atom.source
                ]
        return np.array(found, np.intp).reshape(-1, 5).T

    def __len__(self) -> int:
        return len(self.scales)


_STUDIES = 32  # that are at work at once, about
_columns_of = lru_cache(_STUDIES)(DesignColumns)
_basis_of = lru_cache(2 * _STUDIES)(Basis.of)


def scale_of(term: Term) -> float:
    return (REACH // CODE_UNIT) ** wide_atoms(term) / gain(term)


def held_propensity(propensity: Floats, treated_share: float) -> Floats:
    return propensity.clip(_LEAST_CHANCE * treated_share, 1 - _LEAST_CHANCE * (1 - treated_share))


@dataclass(frozen=True, eq=False)
class SharedModels:
    """All that a site needs to fit itself, even if it missed every round."""

    problem: Problem
    rows: int  # on which the coefficients were fitted, over all sites
    treated_share: float
    learned: tuple[Term, ...]
    deep: Deep | None
    coefficients: Floats  # (models, terms)
    coarse: Floats
    """(2, terms): the guides' coefficients, had the weakest learned terms been missed."""
    mean_squares: Floats  # (terms,)
    own_variances: Floats
    """(models, fixed terms + 1): of a site's own effects. The last is of its slope on the predictor."""
    centres: Floats  # (models,): the mean of the shared predictor
    dispersions: Floats  # (models,)
    information: Floats  # (models,): a usual row's variance function, over the dispersion
    freedom: float  # that the outcome's shared coefficients spent
    balance: Floats
    """(terms + Fourier features,): the coefficients of the correction to the weights, or empty."""

    def message(self) -> Message:
        return to_message(self, "models")

    @classmethod
    def of(cls, message: Message) -> "SharedModels":
        return from_message(message, "models", cls)

    @cached_property
    def columns(self) -> DesignColumns:
        if self.deep:
            return DeepColumns(self.problem.covariates, self.deep)
        return _columns_of(self.problem.covariates)

    @cached_property
    def fixed(self) -> list[Term]:
        return [(), (self.columns.arm,), *linear_terms(self.columns)]

    @cached_property
    def terms(self) -> list[Term]:
        return [*self.fixed, *self.learned]

    @cached_property
    def basis(self) -> Basis:
        return self.compiled(self.terms)

    def compiled(self, terms: Sequence[Term]) -> Basis:
        """Rounds often have the same terms, and compiling them takes a small site longer than its sums."""
        return Basis.of(self.columns, terms) if self.deep else _basis_of(self.columns, tuple(terms))

    @cached_property
    def links(self) -> list[str]:
        return [model.link for model in self.problem.models]

    @cached_property
    def linear(self) -> NDArray[np.bool_]:
        return np.array([link == "identity" for link in self.links])

    def _allowed(self, has_arm: NDArray[np.bool_]) -> NDArray[np.bool_]:
        return np.array([model.by_arm for model in self.problem.models])[:, None] | ~has_arm

    @cached_property
    def tails(self) -> Index:
        """The places of the lines in skewed covariates' tails."""
        return FIRST_LINE + np.array(self.columns.tails, np.intp)

    @cached_property
    def shared(self) -> NDArray[np.bool_]:
        """(models, terms): the coefficients that are fitted on totals.

        A tail holds a few extreme patients, whom no noise would hide, so each site fits its own line there.
        """
        shared = self._allowed(self.basis.is_signed)
        shared[:, self.tails] = False
        return shared

    @cached_property
    def strengths(self) -> Floats:
        """(terms,): about the chi-squared that each would have alone, added over the guides."""
        squares = np.square(self.coefficients[:2]) * self.information[:2, None]
        return total(squares, axis=0) * self.mean_squares * self.rows

    @cached_property
    def relevance(self) -> Floats:
        """(columns,): the root of the strength of the terms that read each, and less for an indicator."""
        strength = np.full(self.columns.treatment, 2.0)
        term, atoms, index, weight, length = self.basis.readings[:, self.basis.readings[2] < len(strength)]
        np.add.at(strength, index, self.strengths[term] / atoms * weight * weight / length)
        relevance = np.sqrt(strength)
        relevance[self.columns.numbers :] *= 0.3
        relevance[self.columns.tails] = 0.0
        return relevance

    @cached_property
    def leading(self) -> Index:
        """The most relevant columns, in rising order."""
        ranked = np.argsort(-self.relevance, kind="stable")[:LEADING]
        return np.sort(ranked[self.relevance[ranked] > 0])

    @property
    def leading_numbers(self) -> Index:
        return self.leading[self.leading < self.columns.numbers]

    @cached_property
    def varied(self) -> Index:
        """The places of the terms in which a site has an effect of its own."""
        return np.concatenate([[INTERCEPT, ARM], FIRST_LINE + self.leading, self.tails])

    @property
    def features(self) -> int:
        """How many Fourier features the weights balance."""
        if not len(self.leading):
            return 0
        return fourier.USUAL_FEATURES if self.problem.features is None else self.problem.features

    @cached_property
    def design_effects(self) -> Floats:
        """(models,): of each shared predictor, by the share of it that describes clusters."""
        of_terms = floats(list(map(self.columns.design_effect, self.terms)))
        parts = (np.square(self.coefficients) * self.mean_squares)[:, FIRST_LINE:]
        shares = total(parts * (of_terms[FIRST_LINE:] > 1)) / np.maximum(total(parts), 1e-12)
        return 1 + (float(of_terms.max()) - 1) * shares * shares
