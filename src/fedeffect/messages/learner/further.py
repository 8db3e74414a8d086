"""The shared models of secondary outcomes and negative controls, and the rounds that fit them.

They come after the main models, and are regressions on a few of those models' terms.

    count    each outcome's events, and its rows that are blank, excluded or censored at other times
    screen   one Gram matrix of all the candidate columns, and each regression's right-hand side
    fit      a Newton step for each regression, on the few columns that the screen chose for it

Every regression has a free level at each site. journal/one-estimator.md has the trials.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import combinations_with_replacement
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct

from fedeffect.exact.features import Shape
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.typed_message import from_message, to_message
from fedeffect.messages.learner.models import ARM, FIRST_LINE, Basis, SharedModels
from fedeffect.messages.learner.regressions import EVENT, OUTCOME, TREATMENT
from fedeffect.messages.learner.request import graded, narrow_part, pairs, wide_part
from fedeffect.messages.learner.terms import Atom, column
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.sums import Layout, Part
from fedeffect.support.caching import cached_property

Label = Literal["outcome", "missing", "excluded", "censored"]
"""What a regression predicts: the outcome, its being blank, its having come before, or its censoring."""

SIGN, PROPENSITY, PROGNOSIS, FIRST_TERM = range(4)
"""The places of the factors: the arm as -1 or 1, the main models' two scores, their terms, and then steps
in the leading numbers."""
Column = Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(max_length=3)]
"""A product of factors, by their places in rising order."""
FACTOR_RANGE = 4.0
"""A score or a product is held within so many standard deviations."""

COUNTS = ("events", "missing", "excluded", "apart from main", "apart from previous")
"""The columns of the part "counts". The last two are of rows that are censored at other times."""

_MOST_TERMS, _MOST_BY_ARM, _MOST_CROSSED = 128, 32, 12
_STEPS = {-495: 5 / 6, -221: 4 / 6, 0: 3 / 6, 221: 2 / 6, 495: 1 / 6}
"""The codes of a number's sextiles, and the share of the patients above each."""
_LEAST_DEVIATION = 0.05  # of a score
FIT_NOISE = 3.0
"""A fit's gradient shows in the coefficients that sites and auditors read. A patient's columns are held
within its `sizes`, and its noise is this multiple of those. So an event costs a ninth of a mu squared."""


class Regression(Struct, frozen=True):
    """One label of one further outcome, on some columns. It has no intercept."""

    place: Annotated[int, Meta(ge=0)]  # among the further outcomes
    label: Label
    link: Literal["logistic", "identity", "log"]
    variance: Annotated[float, Meta(ge=0, le=1)]
    """About that of a usual patient's label."""
    columns: tuple[Column, ...] = ()
    coefficients: tuple[float, ...] = ()
    arm: Literal[0, 1] | None = None
    """The only one that it is fitted in. Each has its own model of blanks, or the larger decides both."""


@dataclass(frozen=True, eq=False)
class Factors:
    """What the columns are made of. The terms are those that matter most to treatment or the main outcome."""

    models: SharedModels

    @cached_property
    def basis(self) -> Basis:
        terms = [self.models.terms[place] for place in self._places]
        steps = [
            (Atom(column(self._places[at - FIRST_TERM] - FIRST_LINE), Shape.RAMP, code, 1),)
            for at in self._numbers
            for code in _STEPS
        ]
        return Basis.of(self.models.columns, terms + steps)

    @cached_property
    def scores(self) -> Floats:
        """(2, the main models' terms): the coefficients of `PROPENSITY` and `PROGNOSIS`."""
        models = self.models
        names = [model.name for model in models.problem.models]
        chosen = [TREATMENT, names.index(EVENT) if EVENT in names else OUTCOME]
        scores = models.coefficients[chosen] * ~models.basis.is_signed
        scores[:, 0] -= models.centres[chosen]
        deviations = np.sqrt(total((scores * scores * models.mean_squares)[:, FIRST_LINE:]))
        return floats(scores / np.maximum(deviations, _LEAST_DEVIATION)[:, None])

    @cached_property
    def candidates(self) -> tuple[Column, ...]:
        return self.plain + self.crossed

    @cached_property
    def plain(self) -> tuple[Column, ...]:
        """Every factor, and the leading ones times the arm."""
        places = range(FIRST_TERM + len(self.basis))
        return (*((at,) for at in places), *((SIGN, at) for at in places[1 : FIRST_TERM + _MOST_BY_ARM]))

    @cached_property
    def crossed(self) -> tuple[Column, ...]:
        """The squares and products of the leading covariates."""
        return self.products(self._lines[:_MOST_CROSSED], 2)

    def products(self, factors: Sequence[int], degree: int) -> tuple[Column, ...]:
        """Those of so many of these factors, in which only a number is repeated."""
        return tuple(
            each
            for each in combinations_with_replacement(sorted(factors), degree)
            if all(each.count(at) == 1 or at in self._numbers for at in each)
        )

    def shapes(self, factor: int) -> tuple[int, ...]:
        """If it is a leading number's line or step: that line, and then all the steps. Otherwise itself."""
        first = FIRST_TERM + len(self._places)
        line = self._numbers[(factor - first) // len(_STEPS)] if factor >= first else factor
        if line not in self._numbers:
            return (factor,)
        start = first + len(_STEPS) * self._numbers.index(line)
        return (line, *range(start, start + len(_STEPS)))

    def mean_squares(self, columns: tuple[Column, ...]) -> Floats:
        of_factors = [1.0] * FIRST_TERM + self.models.mean_squares[self._places].tolist()
        of_factors += [*_STEPS.values()] * len(self._numbers)
        return floats([math.prod(of_factors[at] for at in each) for each in columns])

    @cached_property
    def _lines(self) -> list[int]:
        """The factors that are a covariate, or one of its levels."""
        return [FIRST_TERM + at for at, place in enumerate(self._places) if place < len(self.models.fixed)]

    @cached_property
    def _numbers(self) -> list[int]:
        """The leading ones of those that are numbers."""
        end = FIRST_LINE + self.models.columns.numbers
        return [at for at in self._lines if self._places[at - FIRST_TERM] < end][:_MOST_CROSSED]

    @cached_property
    def _places(self) -> list[int]:
        models = self.models
        is_usable = models.shared[TREATMENT] & (np.arange(len(models.terms)) > ARM)
        ranked = np.argsort(-models.strengths, kind="stable")
        return [int(place) for place in ranked[is_usable[ranked]][:_MOST_TERMS]]


@dataclass(frozen=True)
class FurtherModels:
    """The fitted regressions, as Census and Score carry them. A label with none has no shared slopes."""

    regressions: tuple[Regression, ...] = ()

    def message(self) -> Message:
        return to_message(self, "further_models") if self.regressions else Message()

    @classmethod
    def of(cls, message: Message) -> "FurtherModels":
        return from_message(message, "further_models", cls) if "further_models" in message.meta else cls()


@dataclass(frozen=True, eq=False)
class Request:
    stage: Literal["count", "screen", "fit"]
    models: SharedModels
    outcomes: int
    rows: int  # the most that a site reads
    regressions: tuple[Regression, ...] = ()

    def message(self) -> Message:
        return to_message(self, "further_fit")

    @classmethod
    def of(cls, message: Message) -> "Request | None":
        return from_message(message, "further_fit", cls) if "further_fit" in message.meta else None

    @cached_property
    def factors(self) -> Factors:
        return Factors(self.models)

    @cached_property
    def layout(self) -> Layout:
        if self.stage == "count":
            return Layout((wide_part("counts", (self.outcomes, len(COUNTS)), NOISE),))
        return Layout(tuple(self._screen() if self.stage == "screen" else self._fit()))

    @cached_property
    def _sharing(self) -> float:
        """The multiple of the noise at which all the regressions tell as much of a usual patient as one."""
        return math.sqrt(max(math.fsum(each.variance for each in self.regressions), 1.0))

    def sizes(self, columns: tuple[Column, ...]) -> Floats:
        """The units of these columns in which a usual patient's have a length of at most 1."""
        return graded(self.factors.mean_squares(columns), len(columns))

    def _gradient_noise(self, columns: tuple[Column, ...]) -> Floats:
        return self._sharing * self.sizes(columns)

    def _screen(self) -> list[Part]:
        candidates = self.factors.candidates
        shape = len(self.regressions), len(candidates)
        noise = np.append(
            self._gradient_noise(self.factors.plain), self._gradient_noise(self.factors.crossed)
        )
        return [
            narrow_part("gram", (pairs(len(candidates)),), 1.0),
            narrow_part("gradients", shape, noise, bits=7),
            wide_part("information", shape[:1], NOISE * self._sharing),
        ]

    def _fit(self) -> list[Part]:
        parts = []
        for at, each in enumerate(self.regressions):
            size = len(each.columns)
            parts.append(wide_part(f"gradient {at}", (size,), FIT_NOISE * self._gradient_noise(each.columns)))
            parts.append(narrow_part(f"curvature {at}", (pairs(size),), self._sharing))
        return parts
