"""The shared models: mixed regressions on one list of terms, and the correction to the weights.

A model's predictor at a site is the shared one plus the site's own effects: an intercept, a slope on the arm
and on each leading column, and a slope on the shared predictor itself. Coefficients are for terms in
standard units, in which a line is a normal score and a step is 0 or 1.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.features import Shape
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.random import Stream
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages.learner import fourier
from fedeffect.messages.learner.fixed_terms import ladder_terms, linear_terms
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.neural_features import Deep, DeepColumns
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.terms import REACH, DesignColumns, Map, Term, gain, wide_atoms
from fedeffect.support.caching import cached_property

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
    def less_trained(self) -> "SharedModels":
        if not self.deep:
            return self
        return replace(self, deep=replace(self.deep, weights=self.deep.earlier))

    @cached_property
    def fixed(self) -> list[Term]:
        return [(), (self.columns.arm,), *linear_terms(self.columns)]

    @property
    def ladders(self) -> list[Term]:
        """A few cosines of each number, which a site's own search takes as given."""
        return ladder_terms(self.columns, min(4 * len(self.columns.curved), 4 * LEADING))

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

    def allowed(self, terms: Sequence[Term]) -> NDArray[np.bool_]:
        """(models, terms): only a model by arm may depend on the arm."""
        return self._allowed(np.array([self.columns.arm in term for term in terms], bool))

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

    @cached_property
    def own_basis(self) -> Basis:
        return self.compiled([self.terms[place] for place in self.varied])

    def frequencies(self, count: int, stream: Stream) -> Floats:
        """(count, leading columns), in radians for each standard deviation, or for an indicator's step."""
        drawn = fourier.frequencies(self.relevance[self.leading], count, stream)
        return drawn * np.where(self.leading < self.columns.numbers, 1.0, 2.0)

    @cached_property
    def found_frequencies(self) -> Floats:
        """Those of the learned terms that are one sinusoid of the leading columns."""
        places = {index: place for place, index in enumerate(self.leading.tolist())}
        found = []
        for atom, *others in self.learned:
            if atom.shape == Shape.SINUSOID and not others and all(i in places for i, _ in atom.source):
                found.append(fourier.frequency_of(atom, places))
        return floats(found).reshape(len(found), len(places))

    @property
    def features(self) -> int:
        """How many Fourier features the weights balance."""
        if not len(self.leading):
            return 0
        return fourier.USUAL_FEATURES if self.problem.features is None else self.problem.features

    @cached_property
    def _balanced(self) -> fourier.Sines:
        stream = Stream(self.problem.seed, "balance")
        drawn = self.frequencies((self.features + 1) // 2, stream)
        sines = fourier.balanced(drawn, self.features, len(self.leading_numbers), stream)
        # Quick waves in what describes a cluster would tell clusters apart, so no weights could balance them.
        of_columns = [self.columns.design_effects.get(at, 1) for at in self.leading.tolist()]
        return replace(sines, frequencies=sines.frequencies / np.append(of_columns, self.design_effects[:2]))

    @cached_property
    def design_effects(self) -> Floats:
        """(models,): of each shared predictor, by the share of it that describes clusters."""
        of_terms = floats(list(map(self.columns.design_effect, self.terms)))
        parts = (np.square(self.coefficients) * self.mean_squares)[:, FIRST_LINE:]
        shares = total(parts * (of_terms[FIRST_LINE:] > 1)) / np.maximum(total(parts), 1e-12)
        return 1 + (float(of_terms.max()) - 1) * shares * shares

    @cached_property
    def fourier_basis(self) -> Basis:
        """It reads the codes, the arm, and then a code for each guide's predictor."""
        return self.basis_of(self._balanced)

    @cached_property
    def fourier_balance(self) -> tuple[Basis, Floats]:
        """The Fourier features' part of `balance`, in a form that is quicker to work out for every row."""
        sines, coefficients = fourier.merged(self._balanced, self.balance[len(self.terms) :])
        return self.basis_of(sines), coefficients[None]

    def basis_of(self, sines: fourier.Sines) -> Basis:
        return Basis(sines.compile(self.columns, self.leading), np.ones(len(sines.phases)), sines.is_signed)
