"""Which of a map's terms a site may release sums for.

A sum over a rule or level covers only the patients for whom it holds, and two sums can be subtracted. So a
term that holds for too few is withheld, and one that differs from an earlier term in too few is replaced
by that term. Counts come from a subsample, which can only understate them.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.likelihood import Index
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.terms import Atom, Columns, Term
from fedeffect.exact import features as exact
from fedeffect.exact.features import Shape

WITHHELD = -1

_COUNTED_ROWS = 65536


@dataclass(frozen=True)
class View:
    stand_in: Index
    """For each term: itself, an earlier term whose sums are sent in its place, or WITHHELD."""
    cells: NDArray[np.int64]
    """The fewest patients behind each term that stands for itself, in any sum or difference checked."""

    @property
    def own(self) -> NDArray[np.bool_]:
        return self.stand_in == np.arange(len(self.stand_in))


def view(samples: Sequence[Sample], columns: Columns, terms: Sequence[Term], least: int) -> View:
    """What may be sent for every sample, over the rows with all its labels. The constant must come first."""
    rules = np.flatnonzero([all(_is_step(columns, atom) for atom in term) for term in terms])
    counts = [_count(sample.first(_COUNTED_ROWS), columns, terms, rules) for sample in samples]
    cells, apart = (np.min(part, axis=0) for part in zip(*counts, strict=True))
    stand_in = np.where(cells >= least, np.arange(len(terms)), WITHHELD)
    _hide_remainders(stand_in, columns, terms, cells)
    kept = np.zeros(len(rules), bool)
    for at, term in enumerate(rules):
        if stand_in[term] == WITHHELD:
            continue
        if len(close := np.flatnonzero(kept & (apart[at] < least))):
            stand_in[term] = rules[close[0]]
        else:
            cells[term], kept[at] = apart[at, kept].min(initial=cells[term]), True
    return View(stand_in, cells[stand_in == np.arange(len(terms))])


def _is_step(columns: Columns, atom: Atom) -> bool:
    source, shape, _, width = atom
    return shape == Shape.RAMP and (abs(width) == 1 or columns.is_indicator(source))


def _count(
    sample: Sample, columns: Columns, terms: Sequence[Term], rules: Index
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """The smallest cell of each term, and for each pair of rules the rows in which they differ.

    With its twin that is multiplied by the arm, a term gives away each arm's sum. So the twin's cells are
    those in each arm where it holds and, if it is a rule, where it does not.
    """
    plain = [tuple(atom for atom in term if atom != columns.arm) for term in terms]
    fmap, holds = columns.compile(plain), np.zeros((2, len(terms)), np.int64)
    both = np.zeros((len(rules), len(rules)), np.int64)
    for block in sample:
        support = (exact.features(fmap, block.codes) != 0).view(np.int8)
        known = block.known.all(axis=0)
        holds += exact.accumulate(
            support, np.array([known & (block.codes[-1] == arm) for arm in (0, 1)], np.int16)
        )
        indicators = support[rules] * known
        exact.curvature(indicators, indicators, both)
    twin = np.array([columns.arm in term for term in terms])
    split = np.array([len(term) > 0 and all(_is_step(columns, atom) for atom in term) for term in plain])
    by_arm = np.where(split, np.minimum(holds, holds[:, :1] - holds), holds).min(axis=0)
    sizes = np.diagonal(both)
    return np.where(twin, by_arm, holds.sum(axis=0)), sizes[:, None] + sizes - 2 * both


def _hide_remainders(
    stand_in: Index, columns: Columns, terms: Sequence[Term], cells: NDArray[np.int64]
) -> None:
    """A category's other levels add up to reveal its withheld ones, so its next rarest level goes too."""
    groups: dict[tuple[int, bool], list[int]] = {}
    for at, term in enumerate(terms):
        atoms = [atom for atom in term if atom != columns.arm]
        if len(atoms) == 1 and columns.is_indicator(atoms[0].source):
            key = int(columns.covariate[atoms[0].source[0][0]]), len(term) > 1
            groups.setdefault(key, []).append(at)
    for members in map(np.array, groups.values()):
        shown = members[stand_in[members] != WITHHELD]
        if 0 < len(shown) < len(members):
            stand_in[shown[cells[shown].argmin()]] = WITHHELD
