"""Terms: the features of a map in a form that can be compared, combined and sent.

A term is a product of a few atoms. An atom is a line, a ramp, a sigmoid or a sinusoid in one column
or along a direction. So one form holds rules (products of steps), splines and their tensor products,
Fourier features, and functions of a severity index.

A direction may also mix *units*: atoms of the columns, used as columns themselves. That second layer holds
such things as a threshold on a points score.

The caps are judgements, which trade the shapes that a map can follow for its size and the time to search.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, count
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import feature_map as exact
from fedeffect.exact.feature_map import BinaryGate, FeatureMap
from fedeffect.exact.features import FULL_SCALE, INDICATOR, NUMBER, WEIGHT_BUDGET, WEIGHT_UNIT, Shape
from fedeffect.exact.maths import Floats
from fedeffect.messages.learner.problem import BLANK, CODE_UNIT, Covariate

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

_LADDER_END = 1690  # the cosine basis spans this many codes each way, which is 3.3 standard deviations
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

    def is_indicator(self, source: Source) -> bool:
        return len(source) == 1 and source[0][0] >= self.numbers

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


def rung(source: Source, half_turns: int) -> Atom:
    """A cosine that makes so many half periods over the usual range of its source."""
    width = 4 * _LADDER_END // half_turns
    return Atom(source, Shape.SINUSOID, -_LADDER_END - width // 4, width)


def opposite(atom: Atom) -> Atom:
    """A hinge that faces the other way from the same knot, or one minus a step, indicator or sigmoid."""
    if atom.shape in (Shape.LINE, Shape.SINUSOID, Shape.BUMP):
        return atom
    bounded = atom.shape == Shape.RAMP and abs(atom.width) < REACH
    return atom._replace(start=atom.start + atom.width * bounded, width=-atom.width)


def product(*atoms: Atom) -> Term:
    return tuple(sorted(atoms))


def _is_wide(atom: Atom) -> bool:
    return abs(atom.width) >= REACH and atom.shape in _UNBOUNDED


def wide_atoms(term: Term) -> int:
    """How many of its atoms are lines or hinges, which use only a small part of their range."""
    return sum(map(_is_wide, term))


def gain(term: Term) -> int:
    """A factor that enlarges a product of wide atoms, which 8 bits would round to almost nothing."""
    return int(_GAINS[wide_atoms(term)])


def is_cut(atom: Atom) -> bool:
    """Whether it is a step in one column, or an indicator."""
    return len(atom.source) == 1 and atom.shape == Shape.RAMP and abs(atom.width) < REACH


def unit(*atoms: Atom) -> int:
    """The column index for a product of atoms. It encodes them, so it is the same at every site."""
    numbers = [n for atom in atoms for n in (len(atom.source), *atom[1:], *chain(*atom.source))]
    return int.from_bytes(np.array([*numbers, 1], "<i2").tobytes(), "little")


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


def pack(
    terms: Sequence[Term], columns: DesignColumns, room: MapCapacity | None = None
) -> dict[str, NDArray[np.int16]]:
    """Terms as arrays, padded with zeros to fill `room`, which by default is just enough.

    An atom is its source (column + 1, or -direction - 1), shape, start and width. A direction is pairs of
    a column, or -unit - 1, and its weight.
    """
    units = _numbered(index for source in directions_of(terms) for index, _ in source if index >= _FIRST_UNIT)
    found = _numbered(directions_of([*terms, *map(_term_of, units)]))
    longest = max([MOST_ATOMS, *map(len, terms)])
    shapes = (room or MapCapacity(len(terms), len(found), len(units), longest)).shapes(columns)
    arrays = {name: np.zeros(shape, np.int16) for name, shape in shapes.items()}

    def packed(atom: Atom) -> tuple[int, ...]:
        return -found[atom.source] - 1 if atom.source in found else atom.source[0][0] + 1, *atom[1:]

    for row, term in zip(arrays["terms"], terms, strict=False):
        for place, atom in enumerate(term):
            row[place] = packed(atom)
    for source, at in found.items():
        arrays["directions"][at, : len(source)] = [(-units[i] - 1 if i in units else i, w) for i, w in source]
    for index, at in units.items():
        arrays["units"][at] = packed(*_term_of(index))
    return arrays


def unpack(arrays: Mapping[str, NDArray[np.int16]], columns: DesignColumns) -> list[Term]:
    """The inverse of `pack`; padding gives empty terms. Raises ValueError unless every atom is sound."""
    inputs = {index: index for index in range(columns.treatment)}
    sources, shapes = {index + 1: column(index) for index in inputs}, set(Shape)
    directions = [[(i, w) for i, w in pairs if w] for pairs in arrays["directions"].tolist()]

    def resolve() -> None:
        for row, pairs in enumerate(directions):
            known = {inputs[i] for i, _ in pairs if i in inputs}
            if len(known) == len(pairs) > 1 and sum(abs(weight) for _, weight in pairs) <= WEIGHT_BUDGET:
                sources[-row - 1] = tuple((inputs[i], weight) for i, weight in pairs)

    def atom(at: int, shape: int, start: int, width: int) -> Atom:
        if at not in sources or shape not in shapes or not width:
            raise ValueError("a term has an unknown source or shape, or no width")
        return Atom(sources[at], shape, start, width)

    resolve()  # before any unit is known, so that units cannot hold units
    inputs |= {-at - 1: unit(atom(*row)) for at, row in enumerate(arrays["units"].tolist()) if row[0]}
    resolve()
    return [product(*(atom(*row) for row in term if row[0])) for term in arrays["terms"].tolist()]


def directions_of(terms: Iterable[Term]) -> list[Source]:
    return list(dict.fromkeys(atom.source for term in terms for atom in term if len(atom.source) > 1))


def _numbered(items: Iterable[T], first: int = 0) -> dict[T, int]:
    return {item: at for at, item in enumerate(dict.fromkeys(items), first)}
