"""The traits by which the effect may vary, which are a study's modifiers and subgroups.

A trait puts each patient in a bin, and bin 0 is for a blank. Its *shapes* are functions of the bin.
"""

import math
from dataclasses import dataclass, replace
from functools import cache

import numpy as np
from numpy.typing import NDArray

from ...exact.maths import Floats, cos, floats, normal_cdf
from ...messages.cohort.encoding import Category, Codes, Encoding, Number
from ...messages.learner.problem import CODE_LIMIT, CODE_UNIT
from ...messages.score.plan import ScorePlan
from ...study.model import Question
from ...support.caching import cached_property

Bins = NDArray[np.signedinteger]

MOST_LEVELS = 12
"""Of one category, that are told apart. The others share a bin."""
_MOST_PLAIN = 148
"""Shapes of all the traits together, blanks included. A summary grows with the square of this."""
_LEAST_SUBGROUP = 66.0
"""The rows that the Census must show both inside a subgroup and outside it."""
_FURTHEST = 4.0  # standard deviations, for a number's own value
_SPAN = 3.0  # normal scores each way, beyond which every other shape is constant
_WIDENED = 1.5
"""A number's waves are even in its rank under a normal law that is so much wider than its own."""

SCORES = np.clip(np.arange(-CODE_LIMIT, CODE_LIMIT + 1) / CODE_UNIT, -_SPAN, _SPAN)
"""The normal score of each of a number's bins, after that for a blank."""


@dataclass(frozen=True, eq=False)
class Shape:
    values: Floats  # by bin
    order: int = 1
    """About how many times it crosses zero."""
    power: float = 1.0
    """Its mean square over usual patients."""
    weight: float = 1.0
    """Its coefficient's prior variance, relative to others of its order."""


@dataclass(frozen=True, eq=False)
class NumberTrait:
    name: str
    source: int  # its place among the covariates
    column: Number

    def bins(self, codes: Codes) -> Bins:
        return np.maximum(codes, -CODE_LIMIT - 1) + (CODE_LIMIT + 1)

    @cached_property
    def blank(self) -> Shape:
        return _blank(1 + len(SCORES))

    @cached_property
    def plain(self) -> list[Shape]:
        return [_of_number(np.clip(self.column.standard_values(), -_FURTHEST, _FURTHEST), 1)]

    @property
    def highest_order(self) -> float:
        """Beyond this, a wave would tell none of its values apart any better."""
        return math.inf if self.column.continuous else len(self.column.knots) - 1

    def bends(self, count: int) -> list[Shape]:
        """A parabola, and then a cosine series."""
        parabola = _of_number((SCORES * SCORES - 1) / math.sqrt(2), 1)
        series = [replace(_wave(1), order=2), *map(_wave, range(2, count))]  # the first is nearly a line
        return [parabola, *series][: int(min(count, max(self.highest_order - 1, 0)))]

    def factors(self, order: int) -> list[Shape]:
        """The shapes of this order, by which those of other traits are multiplied."""
        blanks = [self.blank] * (self.column.blanks and order == self.blank.order)
        if order > self.highest_order:
            return blanks
        return [_LINE if order == 1 else _wave(order), *blanks]


@dataclass(frozen=True, eq=False)
class LevelTrait:
    """A category, or a subgroup with the levels outside and inside."""

    name: str
    source: int  # its place among the covariates, or among the subgroups in the order of their names
    column: Category | None
    named: int
    """How many of the leading levels have a bin of their own."""

    def bins(self, codes: Codes) -> Bins:
        if self.column is None:
            return codes.astype(np.int16) + 1
        return self._bin_of_code.astype(np.int16).take(codes)

    @cached_property
    def _bin_of_code(self) -> Bins:
        size = self.column.size if self.column else 2
        bins = 1 + np.minimum(np.arange(size), self.named)
        if self.column and self.column.blanks:
            bins[len(self.column.labels) - 1] = 0
        return bins

    @property
    def size(self) -> int:
        return 1 + int(self._bin_of_code.max())

    @cached_property
    def blank(self) -> Shape:
        return _blank(self.size)

    @cached_property
    def plain(self) -> list[Shape]:
        """No level is the reference, so that the prior treats them alike. Two levels need only a sign."""
        levels = self.size - 1
        if levels == 2:
            return [Shape(floats([0, -1, 1]), weight=0.5)]
        return [Shape(flag, power=1 / levels) for flag in np.eye(self.size)[1:]]

    def factors(self, order: int) -> list[Shape]:
        if order == 1:
            return self.plain
        return [self.blank] * bool(self.column and self.column.blanks and order == self.blank.order)


Trait = NumberTrait | LevelTrait


def traits_of(question: Question, encoding: Encoding, plan: ScorePlan) -> list[Trait]:
    """A number that no site could describe has no common scale, and is left out."""
    sources = [question.covariates.index(name) for name in question.modifiers]
    categories = sum(isinstance(encoding.columns[source], Category) for source in sources)
    for_each = (_MOST_PLAIN - 2 * (len(sources) - categories)) // max(categories, 1)
    most_levels = min(MOST_LEVELS, for_each - 2)  # beside the other levels, and a blank
    traits: list[Trait] = []
    for source in sources:
        column = encoding.columns[source]
        if isinstance(column, Category):
            traits.append(LevelTrait(column.name, source, column, min(len(column.levels), most_levels)))
        elif column.typical:
            traits.append(NumberTrait(column.name, source, column))
    room = (_MOST_PLAIN - sum(len(trait.plain) + 1 for trait in traits)) // 2
    lopsided = lopsided_subgroups(question, plan)
    subgroups = [LevelTrait(name, at, None, 2) for at, name in enumerate(sorted(question.subgroups))]
    return [*traits, *[each for each in subgroups if each.name not in lopsided][:room]]


def lopsided_subgroups(question: Question, plan: ScorePlan) -> dict[str, bool]:
    """Those with too few patients on one side to be traits, and whether that side is the inside."""
    everyone = sum(plan.populations[0].rows)
    sizes = (sum(each.rows) for each in plan.populations if each.subgroup is not None)
    return {
        name: 2 * rows < everyone
        for name, rows in zip(sorted(question.subgroups), sizes, strict=True)
        if min(rows, everyone - rows) < _LEAST_SUBGROUP
    }


def is_misread_if_odd(column: Number | Category) -> bool:
    """Whether a site that codes it unlike the network would put its patients in other patients' bins.

    Other units cannot be told from other patients, and one site's 1 may be another's 0. An odd word or a long
    code simply matches no level.
    """
    if isinstance(column, Number):
        return True
    usual = column.levels[: column.expected]
    return all(map(str.isdecimal, usual)) and all(number < 10 for number in sorted(map(int, usual))[:2])


def _blank(bins: int) -> Shape:
    """It adds no length to a patient's features, since her other shapes are then 0."""
    return Shape(floats(np.arange(bins) == 0), order=2, power=0.0)


def _of_number(values: Floats, order: int) -> Shape:
    return Shape(np.append(0.0, values), order)


@cache
def _wave(order: int) -> Shape:
    return _of_number(math.sqrt(2) * cos(order * math.pi * normal_cdf(SCORES / _WIDENED)), order)


_LINE = _of_number(SCORES, 1)
