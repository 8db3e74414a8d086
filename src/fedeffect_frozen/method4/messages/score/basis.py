"""The effect basis psi: an intercept, subgroup flags, the modifiers, their products, and Fourier features."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ...caching import cached_property
from ...exact.maths import Floats, cos
from ...exact.rows import Shorts
from ...exact.tracing import look_up
from ...messages.cohort.encoding import Category, Codes, Encoding, Number
from ...messages.methods import SEEN_POINTS
from ...messages.nuisance.problem import BLANK, CODE_LIMIT, CODE_UNIT
from ...messages.score.basis_plan import MOST_LEVELS, TURN_BITS, BasisPlan, BasisTerm
from ...messages.score.modifier_features import ModifierFeatures
from ...study.conditions import Mask
from ...study.grammar import parse_condition
from ...study.model import Question
from ...study.table import Labels, Table, Values, read_columns

UNIT = 256
"""psi is held as whole multiples of 1 / UNIT, so that its sums are exact."""

_REACH = 6.0
"""Standardised values and their products are clipped here, by judgement, to limit outliers' leverage."""
LARGEST = _REACH * UNIT
_TABLE_BITS = 10
"""A table of 1,024 cosines is about as fine as UNIT."""
_PLACE = 2.0 ** (_TABLE_BITS - TURN_BITS)  # in the table of cosines, for each unit of phase
_COSINE = np.rint(UNIT * cos(2 * math.pi * np.arange(1 << _TABLE_BITS) / (1 << _TABLE_BITS))).astype(np.int16)

Pair = tuple[int, int]


class Basis:
    def __init__(self, plan: BasisPlan, question: Question, encoding: Encoding) -> None:
        self.terms, self.products, self.sinusoids, self.by_arm = (
            plan.terms,
            plan.products,
            plan.sinusoids,
            plan.by_arm,
        )
        self.blocks = np.repeat([0, 1, 2], [1, len(plan.terms), len(plan.products) + len(plan.sinusoids)])
        self.size = len(self.blocks)
        self.fourier = ModifierFeatures(plan.terms, encoding, plan.fourier, question.seed)
        self.covariates = sorted({term.source for term in plan.terms if term.kind != "subgroup"})
        self.flag_columns = [1 + at for at, term in enumerate(plan.terms) if term.kind != "number"]
        self.flag_pairs = [pair for pair in plan.products if {*pair} <= {*self.flag_columns}]
        self.rests = {term.source: 1 + at for at, term in enumerate(plan.terms) if term.kind == "rest"}
        self._question, self._columns, self._subgroups = (
            question,
            encoding.columns,
            sorted(question.subgroups),
        )

    @property
    def names(self) -> tuple[str, ...]:
        sinusoids = [f"wave {number + 1}" for number in range(len(self.sinusoids))]
        named = ("intercept", *map(self._name, self.terms))
        return (*named, *(f"{named[left]} x {named[right]}" for left, right in self.products), *sinusoids)

    def _name(self, term: BasisTerm) -> str:
        if term.kind == "subgroup":
            return self._subgroups[term.source]
        column = self._columns[term.source]
        if term.kind == "rest":
            return f"{column.name} is any other level"
        if isinstance(column, Category):
            return f"{column.name} = {column.labels[term.level]}"
        return column.name + " is blank" * (term.kind == "blank")

    def subgroup_column(self, name: str) -> int:
        return 1 + self._subgroups.index(name)

    def levels(self, source: int) -> dict[int, int]:
        """The column of each level of a category that has a term of its own."""
        terms = enumerate(self.terms, 1)
        return {term.level: at for at, term in terms if term.kind == "level" and term.source == source}

    @cached_property
    def _lines(self) -> dict[int, Shorts]:
        """Each numeric modifier's standardised value, by its code plus CODE_LIMIT."""
        return {
            index: np.rint(UNIT * np.clip(np.r_[column.standard_values(), 0], -_REACH, _REACH)).astype(
                np.int16
            )
            for index in self.covariates
            if isinstance(column := self._columns[index], Number)
        }

    def flag(self, column: int, codes: Mapping[int, Codes], subgroups: Mask) -> Mask:
        term = self.terms[column - 1]
        if term.kind == "subgroup":
            return subgroups[term.source]
        if term.kind == "rest":
            return self._rest(term.source, codes, {})
        return codes[term.source] == (BLANK if term.kind == "blank" else term.level)

    def _rest(self, source: int, codes: Mapping[int, Codes], levelled: Mapping[int, float]) -> Mask:
        rest: Mask = ~(codes[source] == 0)
        for level, column in self.levels(source).items():
            if levelled.get(column) != 0:
                rest = rest & ~(codes[source] == level)
        return rest

    def units(
        self,
        codes: Mapping[int, Codes],
        subgroups: Mask,
        levelled: Mapping[int, float],
        scarce: Mapping[Pair, Pair] | None = None,
    ) -> Floats:
        """UNIT x psi, as (size, rows), in whole numbers.

        A flag in `levelled` is replaced by the given constant, and does not shift the sinusoids. `scarce`
        has, for two flags, values that too few patients have together. Their product is replaced by the sum
        of flags that equals it for everyone else, so that it singles nobody out. The Score pass traces this
        function into its native loop.
        """
        ones, scores = np.ones(subgroups.shape[1]), {}
        psi: list[NDArray[Any]] = [UNIT * ones]
        for column, term in enumerate(self.terms, 1):
            if column in levelled:
                psi.append(round(UNIT * levelled[column]) * ones)
            elif term.kind == "number":
                scores[term.source] = np.where(codes[term.source] == BLANK, 0.0, codes[term.source] * ones)
                psi.append(look_up(self._lines[term.source], scores[term.source] + CODE_LIMIT))
            elif term.kind == "rest":
                psi.append(self._rest(term.source, codes, levelled) * float(UNIT))
            else:
                psi.append(self.flag(column, codes, subgroups) * float(UNIT))
        for left, right in self.products:
            if scarce and (left, right) in scarce:
                first, second = (1.0 - value for value in scarce[left, right])
                psi.append(second * psi[left] + first * psi[right] - first * second * UNIT)
            else:
                psi.append(np.rint(np.clip(psi[left] * (1 / UNIT) * psi[right], -LARGEST, LARGEST)) + 0.0)
        for sinusoid in self.sinusoids:
            # The look-up rounds, so half a step is taken off to make it take the floor.
            place = ((sinusoid.phase + 0.5) * _PLACE - 0.5) * ones
            for covariate, frequency in zip(sinusoid.covariates, sinusoid.frequencies, strict=True):
                place = place + frequency * _PLACE * scores[covariate]
            if sinusoid.flag and sinusoid.flag not in levelled:
                place = place + sinusoid.shift * _PLACE * self.flag(sinusoid.flag, codes, subgroups)
            psi.append(look_up(_COSINE, place))
        return np.stack(psi)

    def codes(self, profiles: Table) -> dict[int, Codes]:
        """The profiles' codes for each modifier, keyed by its place among the covariates."""
        codes = {}
        for index in map(self._question.covariates.index, self._question.modifiers):
            name = self._columns[index].name
            if name not in profiles.kinds:
                raise ValueError(
                    f"The profiles have no column {name!r}, which is one of the study's modifiers."
                )
            codes[index] = self._encode(index, profiles.read(name, 0, profiles.rows))
        return codes

    def evaluate(self, profiles: Table) -> Floats:
        """psi for each row, as (rows, size). A subgroup's flag is NaN if the profiles lack its columns."""
        codes = self.codes(profiles)
        subgroups, unknown = np.zeros((len(self._subgroups), profiles.rows), bool), []
        for at, name in enumerate(self._subgroups):
            condition = parse_condition(self._question.subgroups[name])
            if all(column in profiles.kinds for column in condition.columns()):
                columns = read_columns(profiles, condition.columns(), 0, profiles.rows)
                subgroups[at] = condition.evaluate(columns).holds
            else:
                unknown.append(1 + at)
        psi = self.units(codes, subgroups, {}).T / UNIT
        psi[:, unknown] = np.nan
        return psi

    def _encode(self, index: int, values: Values) -> Codes:
        column = self._columns[index]
        if isinstance(column, Category):
            # An unnamed value may be a rare level. But in a flag, or with no known value, it is a mistake.
            positions, named = column.positions(values), len(column.levels)
            if (positions == named).any() and (column.levels == ("0", "1") or not (positions < named).any()):
                known = ", ".join(map(repr, column.levels[:MOST_LEVELS]))
                raise ValueError(f"Column {column.name!r} has values that the study lacks. It has {known}.")
            return column.encode(values)
        if isinstance(values, Labels):
            raise ValueError(f"Column {column.name!r} holds text in the profiles, but numbers in the study.")
        return column.encode(values)

    def grid(self, modifier: str, method: int) -> tuple[tuple[float | str, ...], Floats]:
        """Some values of one modifier, and psi at each: NaN in every column that depends on anything else."""
        index = self._question.covariates.index(modifier)
        values, along = self._points(index, method)
        own = [
            1 + at for at, term in enumerate(self.terms) if term.kind != "subgroup" and term.source == index
        ]
        own += [
            column
            for column, sinusoid in enumerate(self.sinusoids, self.size - len(self.sinusoids))
            if sinusoid.covariates == (index,) and not sinusoid.flag
        ]
        codes = {covariate: along * (covariate == index) for covariate in self.covariates}
        units = self.units(codes, np.zeros((len(self._subgroups), len(values)), bool), {})
        psi = np.full((len(values), self.size), np.nan)
        psi[:, [0, *own]] = units[[0, *own]].T / UNIT
        return values, psi

    def _points(self, index: int, method: int) -> tuple[tuple[float | str, ...], NDArray[np.int16]]:
        column = self._columns[index]
        if index not in self.covariates:
            return (), np.zeros(0, np.int16)
        if isinstance(column, Category):
            levels = [0, *self.levels(index)]
            return tuple(column.labels[level] for level in levels), np.array(levels, np.int16)
        values = np.array(column.knots)
        if column.continuous:
            spaced = column.decode(np.arange(-4, 5) * (0.4 * CODE_UNIT))
            slack = np.gradient(spaced) / 10 if SEEN_POINTS.applies(method) else np.full(len(spaced), np.inf)
            values = np.unique(_rounded(np.clip(spaced, *column.bounds), slack))
        return tuple(values.tolist()), column.encode(values)


def _rounded(values: Floats, slack: Floats) -> Floats:
    """The values to three digits, or to as many more as keep each within its `slack`."""
    tried = (np.array([float(f"{value:.{digits}g}") for value in values]) for digits in range(3, 17))
    return next((each for each in tried if (np.abs(each - values) <= slack).all()), values)
