"""Candidate terms: every parent term times every simple atom, ranked by one product of matrices."""

import threading
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.inputs import CODE_UNIT
from fedeffect.estimation.nuisance.likelihood import weigh
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import (
    MOST_ATOMS,
    REACH,
    Atom,
    Source,
    Term,
    line,
    opposite,
    product,
    rung,
)
from fedeffect.exact import features as exact
from fedeffect.exact.features import FULL_SCALE, INDICATOR, Shape
from fedeffect.exact.maths import Floats, total

# In standard deviations. Cuts and knots need only be near: later steps move them.
_FAMILY = (
    (Shape.LINE, REACH, (0.0,)),
    (Shape.RAMP, 1, (0.0, -1.4, -0.7, 0.7, 1.4)),
    (Shape.RAMP, REACH, (0.0, -0.9, 0.9)),
    (Shape.SIGMOID, 3 * CODE_UNIT // 4, (0.0, -0.8, 0.8)),
    (Shape.WAVE, 3 * CODE_UNIT, (0.0, 0.75)),
)
_PARENT_ATOMS = (0, 1, 6)  # the line, and the central step and hinge
_MOMENT_ROWS = 8192
_MOST_PARENTS = 220


def family(source: Source, centre: int) -> list[Atom]:
    """The line first, then steps, hinges, sigmoids and waves."""
    return [
        Atom(source, shape, centre + round(start * CODE_UNIT), width)
        for shape, width, starts in _FAMILY
        for start in starts
    ]


def candidates(
    state: State, centres: Mapping[Source, int], flags: Sequence[int], leads: Sequence[Term], count: int
) -> list[Term]:
    """About `count` products, best first, and then every function of a single source.

    `centres` gives the numeric sources. `leads` are pairs that looked promising before: a conjunction
    of three may have no pair good enough to keep.
    """
    families = [family(source, centre) for source, centre in centres.items()]
    families += [[state.columns.linear(index)] for index in flags]
    parents = _parents(state.learned, families, leads)
    gain = _gains(state, parents, families)
    found: dict[Term, None] = {}
    for flat in np.argsort(-gain, axis=None, kind="stable")[: 4 * count].tolist():
        if len(found) >= count:
            break
        parent, atom = parents[flat // gain.shape[1]], _atom_at(families, flat % gain.shape[1])
        if all(other.source != atom.source for other in parent):
            found |= dict.fromkeys([product(*parent, atom), product(*parent, opposite(atom)), parent])
    return [term for term in dict.fromkeys([*found, *functions_of(centres)]) if term]


def functions_of(centres: Mapping[Source, int]) -> list[Term]:
    """Every simple atom, and a ladder of cosines, of each source."""
    singles: list[Term] = [(atom,) for source, centre in centres.items() for atom in family(source, centre)]
    return singles + [
        (wave._replace(start=wave.start + centre),)
        for source, centre in centres.items()
        for wave in (rung(source, k) for k in range(1, 10))
    ]


def variants(terms: Sequence[Term]) -> list[Term]:
    """Terms with one atom dropped, turned round or given another shape."""
    found = []
    for term in terms:
        for at, atom in enumerate(term):
            others = term[:at] + term[at + 1 :]
            if others:
                found += [
                    others,
                    *(product(*others, changed) for changed in (opposite(atom), *_reshaped(atom))),
                ]
    return list(dict.fromkeys(found))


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
    return [sigmoid, hinge, opposite(hinge)] if atom.shape == Shape.LINE else [hinge, line(atom.source)]


def _parents(
    learned: Sequence[Term], families: Sequence[Sequence[Atom]], leads: Sequence[Term]
) -> list[Term]:
    singles = [atoms[at] for atoms in families for at in _PARENT_ATOMS if at < len(atoms)]
    parts = [
        part for term in learned for part in (term, *(term[:at] + term[at + 1 :] for at in range(len(term))))
    ]
    grown = [term for term in dict.fromkeys([*leads, *parts]) if len(term) < MOST_ATOMS]
    return list(dict.fromkeys([(), *((atom,) for atom in singles), *grown[:_MOST_PARENTS]]))


def _atom_at(families: Sequence[Sequence[Atom]], at: int) -> Atom:
    for atoms in families:
        if at < len(atoms):
            return atoms[at]
        at -= len(atoms)
    raise IndexError(at)


def _gains(state: State, parents: Sequence[Term], families: Sequence[Sequence[Atom]]) -> Floats:
    """(parents, atoms): rough score statistics, with only each family's best two left above zero.

    They are the best atom as it is, and the best once the source's line is allowed for, since the parent
    times that line may be in the model already. Variances treat parent and atom as independent.
    """
    atoms = [(), *((atom,) for atoms in families for atom in atoms)]
    sums, spread, rows = _residual_sums(state, parents, atoms)
    values = state.features(atoms[1:], _MOMENT_ROWS).astype(np.int16)
    size = (state.features(parents, _MOMENT_ROWS).astype(np.int16) ** 2).sum(axis=1) / values.shape[1]
    mean = values.sum(axis=1) / values.shape[1]
    sums = (sums[:, :, 1:] - sums[:, :, :1] * mean / FULL_SCALE) / spread[:, None, None]

    def statistic(score: Floats, variance: Floats) -> Floats:
        return total(score * score, axis=0) / (rows * size[:, None] * variance + 5.0 * FULL_SCALE**4)

    gain, at, every = np.zeros(sums.shape[1:]), 0, np.arange(len(parents))
    for members in families:
        part = slice(at, at + len(members))
        variance, with_line = (
            (values[part] * other).sum(axis=1) / values.shape[1] - mean[part] * average
            for other, average in ((values[part], mean[part]), (values[at], mean[at]))
        )
        slope = with_line / (variance[0] + 1)
        plain = statistic(sums[:, :, part], variance)
        curved = statistic(sums[:, :, part] - sums[:, :, at, None] * slope, variance - slope * with_line + 1)
        for table in (plain, curved):
            best = table.argmax(axis=1)
            gain[every, at + best] = np.maximum(gain[every, at + best], table[every, best])
        at += len(members)
    return gain


def _residual_sums(
    state: State, parents: Sequence[Term], atoms: Sequence[Term]
) -> tuple[Floats, Floats, int]:
    """Sums of residual x parent x atom, (models, parents, atoms); the residuals' spread; and the rows."""
    fmap = state.columns.compile([*parents, *atoms])
    logistic = np.array([model.link == "logistic" for model in state.models])
    scale = np.where(logistic, 1.0, np.sqrt(state.dispersion) / 4)[:, None]
    tallies: dict[int, NDArray[np.int64]] = defaultdict(
        lambda: np.zeros((len(scale), len(parents), len(atoms)), np.int64)
    )

    def work(codes: NDArray[np.int16], errors: Floats) -> NDArray[np.int64]:
        block, scaled = fmap.features(codes), (errors[0] * scale).clip(-1, 1)
        for tally, residual in zip(tallies[threading.get_ident()], scaled, strict=True):
            exact.curvature(weigh(block[: len(parents)], residual), block[len(parents) :], tally)
        return np.append(np.rint(scaled * scaled * 2**24).astype(np.int64).sum(axis=1), codes.shape[1])

    *squares, rows = np.sum(list(state.each(work)), axis=0).tolist()
    sums = np.sum(list(tallies.values()), axis=0)
    return sums.astype(np.float64), np.sqrt((np.array(squares) + 1) / 2**24 / rows), rows
