"""Terms: the features of a map in a form that can be compared, combined and sent.

A term is a product of a few atoms. An atom is a line, a ramp, a sigmoid or a sinusoid in one column
or along a direction. So one form holds rules (products of steps), splines and their tensor products,
Fourier features, and functions of a severity index.

A direction may also mix *units*: atoms of the columns, used as columns themselves. That second layer holds
such things as a threshold on a points score.

The caps are judgements, which trade the shapes that a map can follow for its size and the time to search.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, count
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from ...exact import feature_map as exact
from ...exact.feature_map import BinaryGate, FeatureMap
from ...exact.features import FULL_SCALE, INDICATOR, NUMBER, WEIGHT_UNIT, Shape
from ...exact.maths import Floats
from ...messages.learner.problem import BLANK, CODE_UNIT, Covariate

MOST_ATOMS = 3
"""The most atoms in a term, unless it is a rule."""

LONGEST_RULE = exact.MOST_FACTORS
MOST_MIXED = 64  # the most columns in one direction
_FIRST_UNIT = 1 << 16
"""A column index from here up stands for a unit: see `unit`."""

REACH = 4 * CODE_UNIT
"""The width of a line or a hinge: four standard deviations."""

_UNBOUNDED = Shape.LINE, Shape.RAMP
_GAINS = np.array([1 << max(wide - 1, 0) for wide in range(LONGEST_RULE + 1)], np.int16)
"""By a term's wide atoms. Their products are enlarged, or eight bits would leave little of them."""

T = TypeVar("T")

Source = tuple[tuple[int, int], ...]
"""Pairs of a column and its weight."""


class Atom(NamedTuple):
    """The function `shape` of (source - start) / width. A negative width mirrors it."""

    source: Source
    shape: int
    start: int
    width: int


Term = tuple[Atom, ...]


@dataclass(frozen=True)
class Map:
    """Compiled terms. The units' features, times `scales`, join the codes as further covariates."""

    outer: FeatureMap
    units: FeatureMap | None
    scales: NDArray[np.int16]

    def __len__(self) -> int:
        return len(self.outer)

    def features(self, codes: NDArray[np.int16], out: NDArray[np.int8] | None = None) -> NDArray[np.int8]:
        return exact.features(self.outer, self.extended(codes), out)

    def predict(self, codes: NDArray[np.int16], coefficients: NDArray[np.int16], units: Floats) -> Floats:
        return exact.predict_codes(self.outer, self.extended(codes), coefficients, units)

    def accumulate(self, codes: NDArray[np.int16], residuals: NDArray[np.int16]) -> NDArray[np.int64]:
        return exact.accumulate_codes(self.outer, self.extended(codes), residuals)

    def extended(self, codes: NDArray[np.int16]) -> NDArray[np.int16]:
        """The codes that `outer` reads."""
        return (
            codes
            if self.units is None
            else np.vstack([codes, exact.features(self.units, codes) * self.scales])
        )


class DesignColumns:
    """A study's covariates as numbers and indicators. The numbers come first and the treatment last."""

    def __init__(self, covariates: Sequence[Covariate]) -> None:
        pairs = [(j, NUMBER) for j, covariate in enumerate(covariates) if not covariate.levels]
        self.numbers = len(pairs)
        self.tails = [index for index, (j, _) in enumerate(pairs) if covariates[j].is_tail is True]
        self.curved = [index for index in range(self.numbers) if index not in self.tails]
        """The numbers in which a map may have any shape. A tail has only its line."""
        self.design_effects = {
            index: effect for index, (j, _) in enumerate(pairs) if (effect := covariates[j].design_effect)
        }
        """Of the numbers that describe clusters. Flexible terms in those would tell the clusters apart."""
        for j, covariate in enumerate(covariates):
            pairs += [(j, BLANK)] * (covariate.blanks and not covariate.levels)
            pairs += [(j, level) for level in range(covariate.levels <= 2, covariate.levels)]
        self.treatment = len(pairs)
        self.mixable = min(max(len(pairs), 1), MOST_MIXED)
        """The most columns in one direction."""
        self.covariate, self.level = np.array([*pairs, (len(covariates), 1)], np.int32).T
        self.arm = Atom(column(self.treatment), Shape.LINE, INDICATOR // 2, INDICATOR // 2)
        """-1 for a control and +1 for a treated patient."""

    def linear(self, index: int) -> Atom:
        if index >= _FIRST_UNIT:
            return _term_of(index)[0]
        if index < self.numbers:
            return line(column(index))
        return Atom(column(index), Shape.RAMP, 0, INDICATOR)

    def step(self, index: int) -> float:
        """How many standard deviations of a column one step of its linear feature is."""
        if index >= _FIRST_UNIT:
            return _unit_scale(index) / CODE_UNIT
        return (4 if index < self.numbers else 1) / FULL_SCALE

    def design_effect(self, term: Term) -> int:
        """By how much clusters inflate the term's chi-squared."""
        if not self.design_effects:
            return 1
        return max((self.design_effects.get(at, 1) for atom in term for at, _ in atom.source), default=1)

    def compile(self, terms: Sequence[Term]) -> Map:
        atoms: dict[Atom, int] = {}  # each is hashed once, since a direction's hash takes all its weights
        held = [atoms.setdefault(atom, len(atoms)) for atom in chain.from_iterable(terms)]
        sources: dict[Source, int] = {}
        read = [sources.setdefault(atom.source, len(sources)) for atom in atoms]
        directions = [source for source in sources if len(source) > 1]
        mixed = _numbered(index for source in directions for index, _ in source)
        used = _numbered([*mixed, *(source[0][0] for source in sources)])
        order = [*used, *list(used)[: len(mixed) % 2]]  # directions take their columns in pairs
        weights = np.zeros((len(directions), len(mixed) + len(mixed) % 2), np.int16)
        for row, source in enumerate(directions):
            weights[row, [mixed[index] for index, _ in source]] = [weight for _, weight in source]
        following = count(len(order))
        by_source = [next(following) if len(source) > 1 else used[source[0][0]] for source in sources]
        units = _numbered((index for index in used if index >= _FIRST_UNIT), int(self.covariate.max()) + 1)
        levels = [NUMBER if i in units else int(self.level[i]) for i in order]
        places = [by_source[at] for at in read]
        indicators = [level != NUMBER for level in levels] + [False] * len(directions)
        table = np.array(
            [exact.atom(*atom[1:], indicators[place]) for atom, place in zip(atoms, places, strict=True)],
            np.int16,
        ).reshape(-1, 6)
        factors = np.full((len(terms), LONGEST_RULE), -1, np.int32)
        factors[np.arange(LONGEST_RULE) < np.array(list(map(len, terms)))[:, None]] = held
        wide = np.array([*map(_is_wide, atoms), False])[factors].sum(axis=1)
        late = np.append(table[:, 0] >= BinaryGate.ABOVE, 2)[factors]
        outer = FeatureMap(
            covariate=np.array([units[i] if i in units else self.covariate[i] for i in order], np.int32),
            level=np.array(levels, np.int32),
            weights=weights,
            atoms=table,
            source=np.array(places, np.int32),
            factors=np.take_along_axis(factors, late.argsort(axis=1, kind="stable"), 1),
            gain=FULL_SCALE * _GAINS[wide],
        )
        inner = self.compile(list(map(_term_of, units))).outer if units else None
        return Map(outer, inner, np.array([_unit_scale(index) for index in units], np.int16)[:, None])


def column(index: int) -> Source:
    return ((index, WEIGHT_UNIT),)


def line(source: Source) -> Atom:
    return Atom(source, Shape.LINE, 0, REACH)


def opposite(atom: Atom) -> Atom:
    """A hinge that faces the other way from the same knot, or one minus a step, indicator or sigmoid."""
    if atom.shape in (Shape.LINE, Shape.SINUSOID, Shape.BUMP):
        return atom
    bounded = atom.shape == Shape.RAMP and abs(atom.width) < REACH
    return atom._replace(start=atom.start + atom.width * bounded, width=-atom.width)


def _is_wide(atom: Atom) -> bool:
    return abs(atom.width) >= REACH and atom.shape in _UNBOUNDED


def wide_atoms(term: Term) -> int:
    """How many of its atoms are lines or hinges, which use only a small part of their range."""
    return sum(map(_is_wide, term))


def gain(term: Term) -> int:
    """A factor that enlarges a product of wide atoms, which 8 bits would round to almost nothing."""
    return int(_GAINS[wide_atoms(term)])


@lru_cache(maxsize=1024)
def _term_of(index: int) -> Term:
    *numbers, _ = np.frombuffer(index.to_bytes(index.bit_length() // 8 + 2, "little"), "<i2").tolist()
    atoms = []
    while numbers:
        (size, shape, start, width), pairs = numbers[:4], numbers[4 : 4 + 2 * numbers[0]]
        atoms.append(Atom(tuple(zip(pairs[::2], pairs[1::2], strict=True)), shape, start, width))
        del numbers[: 4 + 2 * size]
    return tuple(atoms)


def _unit_scale(index: int) -> int:
    return 16 if wide_atoms(_term_of(index)) else 4


class MapCapacity(NamedTuple):
    """How many terms, directions and units a packed map has room for."""

    terms: int
    directions: int
    units: int
    atoms: int = MOST_ATOMS  # in a term

    def shapes(self, columns: DesignColumns) -> dict[str, tuple[int, ...]]:
        return {
            "terms": (self.terms, self.atoms, 4),
            "directions": (self.directions, MOST_MIXED if self.units else columns.mixable, 2),
            "units": (self.units, 4),
        }


def _numbered(items: Iterable[T], first: int = 0) -> dict[T, int]:
    return {item: at for at, item in enumerate(dict.fromkeys(items), first)}
