"""Candidate terms: every parent term times every simple atom, ranked by sums over small cross-tables.

The constants were set by hand in the trials of journal/term-search.md, between time and fit. In
journal/quick-planning.md, half the parents and candidates lost accuracy.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import groupby

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, INDICATOR, Shape
from fedeffect.exact.maths import Floats, total
from fedeffect.learner.search.cross_tables import residual_sums
from fedeffect.learner.search.state import State, mean_squares, moments
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.terms import (
    MOST_ATOMS,
    REACH,
    Atom,
    Source,
    Term,
    is_cut,
    line,
    opposite,
    product,
    rung,
)

# Each shape, its width, and its starts in standard deviations. They need only be near: later steps move them.
_FAMILY = (
    (Shape.LINE, REACH, (0.0,)),
    (Shape.RAMP, 1, (0.0, -1.4, -0.7, 0.7, 1.4)),
    (Shape.RAMP, REACH, (0.0, -0.9, 0.9)),
    (Shape.SIGMOID, 3 * CODE_UNIT // 4, (0.0, -0.8, 0.8)),
    (Shape.SINUSOID, 3 * CODE_UNIT, (0.0, 0.75)),
    (Shape.BUMP, 4 * CODE_UNIT, (0.0, -0.8, 0.8)),
)
_STEPS, _TAILS = slice(1, 6), (-2.1, 2.1)  # a family's steps, and two more, nearly span the rest of it
_PARENT_ATOMS = (0, 1, 6)  # the line, and the central step and hinge
_NEAR = 175  # codes: under half of the way to the next step of a family
_MOMENT_ROWS = 4096
_MOST_PARENTS = 110


def family(source: Source, centre: int) -> list[Atom]:
    """A source's simple atoms: the line first, then steps, hinges, sigmoids, sinusoids and bumps."""
    return [
        Atom(source, shape, centre + round(start * CODE_UNIT), width)
        for shape, width, starts in _FAMILY
        for start in starts
    ]


def candidates(
    state: State,
    centres: Mapping[Source, int],
    flags: Sequence[int],
    leads: Sequence[Term],
    count: int,
    longest: int,
) -> list[Term]:
    """About `count` products, best first.

    `centres` gives the numeric sources. `leads` are pairs that looked promising before: a conjunction
    of three may have no pair good enough to keep.
    """
    known = _cuts(state.learned)
    families = [[_snapped(a, known) for a in family(source, centre)] for source, centre in centres.items()]
    families += [[state.columns.linear(index)] for index in flags]
    parents = _parents(state.learned, families, leads, longest)
    gain = _gains(state, parents, families)
    found: dict[Term, None] = {}
    above, atoms = np.flatnonzero(gain), [atom for members in families for atom in members]
    for flat in above[np.argsort(-gain.ravel()[above], kind="stable")][: 4 * count].tolist():
        if len(found) >= count:
            break
        parent, atom = parents[flat // gain.shape[1]], atoms[flat % gain.shape[1]]
        if all(other.source != atom.source for other in parent):
            found |= dict.fromkeys([product(*parent, atom), product(*parent, opposite(atom)), parent])
    return list(filter(None, found))


def functions_of(centres: Mapping[Source, int]) -> list[Term]:
    """Every simple atom, and a ladder of cosines, of each source."""
    singles: list[Term] = [(atom,) for source, centre in centres.items() for atom in family(source, centre)]
    return singles + [
        (sinusoid._replace(start=sinusoid.start + centre),)
        for source, centre in centres.items()
        for sinusoid in (rung(source, k) for k in range(1, 10))
    ]


def variants(terms: Sequence[Term]) -> list[Term]:
    """Terms with one atom dropped, turned round or given another shape."""
    found, known = [], _cuts(terms)
    for term in terms:
        found.append(product(*(_snapped(atom, known) for atom in term)))
        for at, atom in enumerate(term):
            others = term[:at] + term[at + 1 :]
            if others:
                found += [
                    others,
                    *(product(*others, changed) for changed in (opposite(atom), *_reshaped(atom))),
                ]
    return list(dict.fromkeys(found))


def _cuts(terms: Sequence[Term]) -> dict[Source, list[int]]:
    """The codes after which the terms step, best first. A cut is placed best in a term with few atoms."""
    cuts = defaultdict(list)
    for term in sorted(terms, key=len):
        for atom in term:
            if abs(atom.width) == 1:
                cuts[atom.source].append(min(atom.start, atom.start + atom.width))
    return cuts


def _snapped(atom: Atom, known: Mapping[Source, Sequence[int]]) -> Atom:
    """A step moved to the best known cut near it, since rules tend to share their thresholds."""
    near = [cut for cut in known.get(atom.source, ()) if abs(cut - atom.start) < _NEAR]
    return atom._replace(start=near[0] + (atom.width < 0)) if near and abs(atom.width) == 1 else atom


def _reshaped(atom: Atom) -> list[Atom]:
    if atom.shape == Shape.RAMP and abs(atom.width) == INDICATOR:
        return []
    side = 1 if atom.width > 0 else -1
    sigmoid = atom._replace(shape=Shape.SIGMOID, width=side * CODE_UNIT)
    hinge = atom._replace(shape=Shape.RAMP, width=side * REACH)
    if abs(atom.width) == 1:
        return [sigmoid._replace(width=side * CODE_UNIT // 3)]
    if atom.shape == Shape.RAMP:
        return [sigmoid._replace(start=atom.start + side * CODE_UNIT), line(atom.source)]
    if atom.shape == Shape.LINE:
        return [sigmoid, hinge, opposite(hinge)]
    bump = atom._replace(shape=Shape.BUMP, width=4 * CODE_UNIT)
    if atom.shape == Shape.SINUSOID:
        return [bump._replace(start=atom.start + turn * atom.width // 4) for turn in (-3, -1, 1)]
    if atom.shape == Shape.BUMP:
        return [
            sigmoid._replace(start=atom.start - way * CODE_UNIT, width=way * CODE_UNIT) for way in (1, -1)
        ]
    step = atom._replace(shape=Shape.RAMP, width=side)
    return [hinge, line(atom.source), step, bump._replace(start=atom.start + side * CODE_UNIT)]


def _parents(
    learned: Sequence[Term], families: Sequence[Sequence[Atom]], leads: Sequence[Term], longest: int
) -> list[Term]:
    """The terms to be multiplied by a further atom. Only a product of cuts may grow beyond three atoms."""
    singles = [atoms[at] for atoms in families for at in _PARENT_ATOMS if at < len(atoms)]
    parts = [
        part for term in learned for part in (term, *(term[:at] + term[at + 1 :] for at in range(len(term))))
    ]
    grown = [
        term
        for term in dict.fromkeys([*leads, *parts])
        if len(term) < (longest if all(map(is_cut, term)) else MOST_ATOMS)
    ]
    return list(dict.fromkeys([(), *((atom,) for atom in singles), *grown[:_MOST_PARENTS]]))


def _gains(state: State, parents: Sequence[Term], families: Sequence[Sequence[Atom]]) -> Floats:
    """(parents, atoms): rough score statistics, with only each family's best two left above zero.

    They are the best atom as it is, and the best once the source's line is allowed for, since the parent
    times that line may be in the model already. Variances treat parent and atom as independent. Only
    `_summed_steps` are summed over the rows, and any other atom is judged by its regression on those.
    """
    steps = list(map(_summed_steps, families))
    sums, rows = residual_sums(state, parents, steps)
    members = [[*own, *atoms] for own, atoms in zip(steps, families, strict=True)]
    values = state.features([(atom,) for atoms in members for atom in atoms], _MOMENT_ROWS)
    size = mean_squares(state.features(parents, _MOMENT_ROWS))

    def statistic(score: Floats, variance: Floats) -> Floats:
        return total(score * score, axis=0) / (rows * size[:, None] * variance + 5.0 * FULL_SCALE**4)

    gains, at, place = [], 0, 1
    shapes = zip(map(len, steps), map(len, families), strict=True)
    for (count, atoms), alike in groupby(shapes):  # the numbers' families together, and then the flags
        stack = len(list(alike))
        own = values[at : (at := at + stack * (count + atoms))].reshape(stack, count + atoms, -1)
        mean, covariance = map(np.array, zip(*map(moments, own), strict=True))
        shared = covariance[:, :count, count:]
        fits = linalg.solve(covariance[:, :count, :count] + np.eye(count), shared)
        variance, with_line = (
            total(fits * shared, axis=1)[:, None],
            total(fits * shared[..., :1], axis=1)[:, None],
        )
        summed = sums[:, :, place : (place := place + stack * count)].reshape(*sums.shape[:2], stack, count)
        centred = (summed - sums[:, :, :1, None] * mean[:, :count] / FULL_SCALE).swapaxes(1, 2)
        score, slope = linalg.matmul(centred, fits), with_line / (with_line[:, :, :1] + 1)
        curved = statistic(score - score[..., :1] * slope, np.abs(variance - slope * with_line) + 1)
        tables = np.array([statistic(score, variance), curved])  # (2, families, parents, atoms)
        best = (tables * (tables.argmax(axis=3)[..., None] == np.arange(atoms))).max(axis=0)
        gains.append(best.swapaxes(0, 1).reshape(len(parents), -1))
    return np.hstack([np.zeros((len(parents), 0)), *gains])


def _summed_steps(atoms: Sequence[Atom]) -> list[Atom]:
    """A flag itself, or a number's steps from the lowest up."""
    if len(atoms) == 1:
        return list(atoms)
    tails = [Atom(atoms[0].source, Shape.RAMP, atoms[0].start + round(cut * CODE_UNIT), 1) for cut in _TAILS]
    return sorted([*atoms[_STEPS], *tails])
