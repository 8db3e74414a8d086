"""What a round of the search looks at: histograms of the residuals, and their Fourier transform.

A *parent* is a product of atoms that a new atom might join. Each histogram is of the residuals times a
parent, along one column. Both ends work the survey out from the shared models.
"""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from itertools import pairwise

import numpy as np

from ...exact.feature_map import MOST_FACTORS
from ...exact.features import FULL_SCALE, Shape
from ...exact.maths import log
from ...exact.random import Stream
from ...messages.learner.linear import Index
from ...messages.learner.models import SharedModels
from ...messages.learner.problem import CODE_LIMIT, CODE_UNIT
from ...messages.learner.terms import MOST_ATOMS, Atom, Map, Term, column, opposite
from ...support.caching import cached_property

FREQUENCIES = 1024
_MOST_CELLS, _MOST_PARENTS = 6000, 60
_NEAR = np.array([-90, -50, -28, -14, -5, 0, 5, 14, 28, 50, 90])
"""Further edges around a cut, in codes, so that it can move."""


@dataclass(frozen=True)
class Histograms:
    """Those along one column with the same edges. A cell holds the codes above one edge, up to the next."""

    column: int
    edges: Index
    had: tuple[Atom, ...] = ()
    """The atoms of this column that the parent already has in the models."""
    parents: list[int] = field(default_factory=list)

    @property
    def cells(self) -> int:
        return len(self.edges) + 1


def step(index: int, edge: int) -> Atom:
    return Atom(column(index), Shape.RAMP, edge, 1)


@dataclass(frozen=True)
class Survey:
    models: SharedModels
    number: int  # of the round
    parents: list[Term]
    histograms: list[Histograms]

    @cached_property
    def steps(self) -> Map:
        """The constant, and then a step at each edge of each histogram. Terms would be slow to make."""
        pattern = self.models.columns.compile([(step(index, 0),) for index in self.models.leading.tolist()])
        places = self.models.leading.searchsorted([each.column for each in self.histograms])
        places = places.repeat([len(each.edges) for each in self.histograms])
        atoms = pattern.outer.atoms[places]
        atoms[:, 1] = np.concatenate([each.edges for each in self.histograms])
        factors = np.full((1 + len(atoms), MOST_FACTORS), -1, np.int32)
        factors[1:, 0] = np.arange(len(atoms))
        gain = np.full(len(factors), FULL_SCALE, np.int16)
        source = pattern.outer.source[places]
        return replace(
            pattern, outer=replace(pattern.outer, atoms=atoms, source=source, factors=factors, gain=gain)
        )

    @cached_property
    def cells(self) -> tuple[list[tuple[slice, slice]], Index]:
        """Which parents need which steps; and each cell's parent and two steps, as (3, cells).

        A cell is the difference of its steps, of which -1 is none.
        """
        ends: dict[int | None, int] = {None: 1}  # of the steps that all parents need, and then of each one's
        cells = []
        stop = 1
        for each in self.histograms:
            bounds = np.arange(stop - 1, stop + each.cells)
            bounds[[0, -1]] = 0, -1
            stop += len(each.edges)
            ends[each.parents[0] if each.had else None] = stop
            own = np.empty((3, len(each.parents), each.cells), np.intp)
            own[0] = np.array(each.parents)[:, None]
            own[1] = bounds[:-1]
            own[2] = bounds[1:]
            cells.append(own.reshape(3, -1))
        blocks = [
            (slice(None) if parent is None else slice(parent, parent + 1), slice(*span))
            for parent, span in zip(ends, pairwise([0, *ends.values()]), strict=True)
        ]
        return blocks, np.hstack(cells)


def survey_of(models: SharedModels, number: int) -> Survey:
    stream = Stream(models.problem.seed, "survey", number)
    priorities, families = _parents(models, stream)
    ranked = sorted(priorities, key=lambda parent: -priorities[parent])[:_MOST_PARENTS]
    usual = {
        index: Histograms(index, _edges(models, index, 7, (), stream)) for index in models.leading.tolist()
    }
    special: list[Histograms] = []
    parents: list[Term] = []
    cells = 0
    for parent in ranked:
        if cells > _MOST_CELLS:
            break
        taken, family = {atom.source[0][0] for atom in parent}, families[parent]
        for index, histograms in usual.items():
            had = tuple(family.get(index, ()))
            if index in taken and not had:  # but a band's edges may move
                continue
            if had:
                histograms = Histograms(index, _edges(models, index, 7 if parent else 40, had, stream), had)
                special.append(histograms)
            histograms.parents.append(len(parents))
            cells += histograms.cells
        parents.append(parent)
    wanted = [each for each in [*usual.values(), *special] if each.parents]
    return Survey(models, number, parents, wanted)


def _parents(
    models: SharedModels, stream: Stream
) -> tuple[dict[Term, float], dict[Term, dict[int, list[Atom]]]]:
    """Each parent's priority, and the atoms that each already has in each column.

    The parents are the terms, their opposites, and the terms less one atom. Chance varies their order.
    """
    priorities: dict[Term, float] = {(): np.inf, (models.columns.arm,): np.inf}
    families: dict[Term, dict[int, list[Atom]]] = defaultdict(dict)
    chances = models.strengths * -log(stream.uniform(len(models.terms)))
    learned = {term for term in models.learned if len(term) == 1}
    for term, chance in zip(models.terms, chances.tolist(), strict=True):
        if any(len(atom.source) > 1 or atom.shape > Shape.RAMP for atom in term):
            continue
        wanted = [term] if len(term) < MOST_ATOMS else []
        if term in learned:
            wanted.append((opposite(term[0]),))
        for atom in term:
            rest = tuple(other for other in term if other != atom)
            families[rest].setdefault(atom.source[0][0], []).append(atom)
            wanted.append(rest)
        for parent in wanted:
            priorities[parent] = max(chance, priorities.get(parent, 0.0))
    return priorities, families


def _edges(models: SharedModels, index: int, count: int, had: tuple[Atom, ...], stream: Stream) -> Index:
    """A grid at a random offset, and finer edges around the cuts so far."""
    if index >= models.columns.numbers:
        return np.zeros(1, np.intp)
    reach = (2.5 if had else 1.8) * CODE_UNIT
    grid = np.rint(reach * (2 * (np.arange(count) + stream.uniform()) / count - 1))
    near = [atom.start - (atom.width == -1) + _NEAR for atom in had if atom.shape == Shape.RAMP]
    return np.unique(np.concatenate([grid, *near]).clip(-CODE_LIMIT, CODE_LIMIT - 1).astype(np.intp))
