"""Terms: the features of a map in a form that can be compared, combined and sent.

A term is a product of up to three atoms. An atom is a line, a ramp, a sigmoid or a wave in one column
or along a direction. So one form holds rules (products of steps), splines and their tensor products,
Fourier features, and functions of a severity index.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.inputs import BLANK, CODE_UNIT, Covariate
from fedeffect.exact.features import (
    FULL_SCALE,
    INDICATOR,
    NUMBER,
    WEIGHT_BUDGET,
    WEIGHT_UNIT,
    FeatureMap,
    Shape,
)

MOST_ATOMS = 3
_MOST_MIXED = 64

REACH = 4 * CODE_UNIT
"""The width of a line or a hinge: four standard deviations."""

_LADDER_END = 1690  # 3.3 standard deviations
T = TypeVar("T")

Source = tuple[tuple[int, int], ...]
"""Pairs of a column and its weight."""


class Atom(NamedTuple):
    """`shape` of (source - start) / width. A negative width turns it round."""

    source: Source
    shape: int
    start: int
    width: int


Term = tuple[Atom, ...]


class Columns:
    """A study's covariates as numbers and indicators. The numbers come first and the treatment last."""

    def __init__(self, covariates: Sequence[Covariate]) -> None:
        pairs = [(j, NUMBER) for j, covariate in enumerate(covariates) if not covariate.levels]
        self.numbers = len(pairs)
        for j, covariate in enumerate(covariates):
            pairs += [(j, BLANK)] * (covariate.blanks and not covariate.levels)
            pairs += [(j, level) for level in range(covariate.levels <= 2, covariate.levels)]
        self.treatment = len(pairs)
        self.mixable = min(max(len(pairs), 1), _MOST_MIXED)
        """The most columns in one direction."""
        self.covariate, self.level = np.array([*pairs, (len(covariates), 1)], np.int32).T
        self.arm = Atom(column(self.treatment), Shape.LINE, INDICATOR // 2, INDICATOR // 2)
        """-1 for a control and +1 for a treated patient."""

    def linear(self, index: int) -> Atom:
        if index < self.numbers:
            return line(column(index))
        return Atom(column(index), Shape.RAMP, 0, INDICATOR)

    def is_indicator(self, source: Source) -> bool:
        return len(source) == 1 and source[0][0] >= self.numbers

    def compile(self, terms: Sequence[Term]) -> FeatureMap:
        atoms = _numbered((atom for term in terms for atom in term), 1)
        directions = _numbered(atom.source for atom in atoms if len(atom.source) > 1)
        mixed = _numbered(index for source in directions for index, _ in source)
        used = _numbered([*mixed, *(atom.source[0][0] for atom in atoms)])
        weights = np.zeros((len(directions), len(mixed)), np.int16)
        for source, row in directions.items():
            weights[row, [mixed[index] for index, _ in source]] = [weight for _, weight in source]
        sources = {column(index): at for index, at in used.items()}
        sources |= {source: len(used) + row for source, row in directions.items()}
        factors = [[atoms[atom] for atom in term] + [0] * (MOST_ATOMS - len(term)) for term in terms]
        return FeatureMap(
            covariate=self.covariate[list(used)],
            level=self.level[list(used)],
            mixed=np.arange(len(mixed), dtype=np.int32),
            weights=weights,
            source=np.array([sources[atom.source] for atom in atoms], np.int32),
            shape=np.array([atom.shape for atom in atoms], np.uint8),
            start=np.array([atom.start for atom in atoms], np.float32),
            slope=np.array([1 / atom.width for atom in atoms], np.float32),
            factors=np.array(factors, np.int32).reshape(-1, MOST_ATOMS),
            gain=np.array([FULL_SCALE * gain(term) for term in terms], np.float32),
        )


def column(index: int) -> Source:
    return ((index, WEIGHT_UNIT),)


def line(source: Source) -> Atom:
    return Atom(source, Shape.LINE, 0, REACH)


def rung(source: Source, half_turns: int) -> Atom:
    """The cosine that makes so many half turns over the usual range of its source."""
    width = 4 * _LADDER_END // half_turns
    return Atom(source, Shape.WAVE, -_LADDER_END - width // 4, width)


def opposite(atom: Atom) -> Atom:
    """A hinge that faces the other way from the same knot, or one minus a step, indicator or sigmoid."""
    if atom.shape in (Shape.LINE, Shape.WAVE):
        return atom
    bounded = atom.shape == Shape.RAMP and abs(atom.width) < REACH
    return atom._replace(start=atom.start + atom.width * bounded, width=-atom.width)


def product(*atoms: Atom) -> Term:
    return tuple(sorted(atoms))


@lru_cache(maxsize=8192)
def wide_atoms(term: Term) -> int:
    """How many of its atoms are lines or hinges, which use only a small part of their range."""
    return sum(atom.shape in (Shape.LINE, Shape.RAMP) and abs(atom.width) >= REACH for atom in term)


def gain(term: Term) -> int:
    """Products of wide atoms are enlarged, or eight bits would leave little of them."""
    return 1 << max(wide_atoms(term) - 1, 0)


def pack(
    terms: Sequence[Term], count: int, directions: int, columns: Columns
) -> dict[str, NDArray[np.int16]]:
    """Arrays with room for so many terms and directions, padded with zeros.

    A row of `terms` holds, for each atom, its source (column + 1, or -direction - 1), shape, start and
    width. A row of `directions` holds pairs of a column and its weight.
    """
    found = _numbered(atom.source for term in terms for atom in term if len(atom.source) > 1)
    table = np.zeros((count, MOST_ATOMS, 4), np.int16)
    for row, term in enumerate(terms):
        for place, (source, *rest) in enumerate(term):
            table[row, place] = -found[source] - 1 if source in found else source[0][0] + 1, *rest
    weights = np.zeros((directions, columns.mixable, 2), np.int16)
    for source, row in found.items():
        weights[row, : len(source)] = source
    return {"terms": table, "directions": weights}


def unpack(table: NDArray[np.int16], weights: NDArray[np.int16], columns: int) -> list[Term]:
    """The inverse of `pack`; padding gives empty terms. Raises ValueError unless every atom is sound."""
    sources = {index + 1: column(index) for index in range(columns)}
    for row, pairs in enumerate(weights.tolist()):
        source = tuple((index, weight) for index, weight in pairs if weight)
        indices = {index for index, _ in source if 0 <= index < columns}
        if len(indices) == len(source) > 1 and sum(abs(weight) for _, weight in source) <= WEIGHT_BUDGET:
            sources[-row - 1] = source
    terms = [[atom for atom in term if atom[0]] for term in table.tolist()]
    shapes = set(Shape)
    if not all(at in sources and shape in shapes and width for term in terms for at, shape, _, width in term):
        raise ValueError("a term has an unknown source or shape, or no width")
    return [product(*(Atom(sources[at], *rest) for at, *rest in term)) for term in terms]


def directions_of(terms: Iterable[Term]) -> list[Source]:
    return list(dict.fromkeys(atom.source for term in terms for atom in term if len(atom.source) > 1))


def _numbered(items: Iterable[T], first: int = 0) -> dict[T, int]:
    return {item: at for at, item in enumerate(dict.fromkeys(items), first)}
