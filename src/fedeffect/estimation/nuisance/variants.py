"""Random near relatives of a map's terms. The models' errors lie mostly where their own terms are.

Features drawn with no regard to the map hold a twentieth of the bias that it leaves. These hold a fifth
or more, and usually about half.
"""

from collections.abc import Iterator

import numpy as np

from fedeffect.estimation.nuisance.basis import linear_terms
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import CODE_UNIT
from fedeffect.estimation.nuisance.terms import MOST_ATOMS, Atom, Columns, Map, Source, Term, column, product
from fedeffect.exact.features import NUMBER, Shape
from fedeffect.exact.random import Stream

_QUICK, _SLOW = 2.5, 1.25  # radians to a standard deviation
_LONGEST = 6 * CODE_UNIT
_LEAST_PARENTS = 16


def probe_map(design: Design, size: int, stream: Stream) -> Map:
    """The map's own leading terms, for up to half the size, and then their variants.

    It reads the fitted outcome from the last row of the codes, where other maps read the arm.
    """
    columns = Columns(design.plan.problem.covariates)
    columns.level[-1] = NUMBER
    linear = linear_terms(columns)[: size // 8]
    given = [(), *linear, *design.ladders[: size // 8]]
    found = [term for term, worth in zip(design.learned, design.worth, strict=True) if worth]
    found = [*design.own, *found][: max(size // 2 - len(given), 0)]
    parents = found if len(found) >= _LEAST_PARENTS else [*found, *linear]
    variants = _variants(columns, parents, 2 * size, stream) if parents else []
    return columns.compile(list(dict.fromkeys([*given, *found, *variants]))[:size])


def _variants(columns: Columns, parents: list[Term], count: int, stream: Stream) -> Iterator[Term]:
    """In turn: a term with one atom reshaped, twice; times another atom, or a wave of its source; and an
    atom times a wave of the fitted outcome."""
    atoms = [atom for term in parents for atom in term]
    picks = stream.integers([len(parents), len(atoms), 6, 2], (count, 4)).tolist()
    draws = zip(picks, np.abs(stream.normal(count)).tolist(), strict=True)
    for number, ((parent, partner, place, phase), pace) in enumerate(draws):
        term, other = list(parents[parent]), atoms[partner]
        kind, place = number % 5, place % len(term)
        if kind < 2 and not columns.is_indicator(term[place].source):
            term[place] = _wave(term[place].source, _QUICK * pace, phase)
        elif kind < 4:
            if len(term) == MOST_ATOMS:
                del term[place]
            plain = kind == 2 or columns.is_indicator(other.source)
            term.append(other if plain else _wave(other.source, _SLOW * pace, phase))
        else:
            term = [other, _wave(column(columns.treatment), _QUICK * pace, phase)]
        yield product(*term)


def _wave(source: Source, frequency: float, phase: int) -> Atom:
    """A sine or a cosine. Frequencies lie on a grid, so that variants share their atoms and their cost."""
    width = _LONGEST // (1 + int(frequency * _LONGEST / (2 * np.pi * CODE_UNIT)))
    return Atom(source, Shape.WAVE, phase * width // 4, width)
