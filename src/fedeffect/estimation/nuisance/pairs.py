"""Keeps a curvature's entries from summing over a few patients.

Entry (j, k) sums over those for whom both terms hold, and with the constant's row it gives the other three
cells of their cross-table. With the arm's row, or a term times the arm, it also gives each arm's part. Each
entry that would show a small cell is replaced by a function of larger sums. Curvature only weighs one site's
fit against another's and scales a Newton step, so an error of a few patients' worth costs little.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.disclosure import coarse
from fedeffect.estimation.nuisance.likelihood import Index
from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.terms import Columns, Term
from fedeffect.exact import features as exact
from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats

_JITTER = 1e-6


@dataclass(frozen=True)
class Crossing:
    """How some terms, of which the constant is first, overlap in the rows behind a curvature."""

    patients: NDArray[np.int32]  # (arms, terms, terms): for whom both hold
    flag: NDArray[np.bool_]  # it is 0 or 1, or that times the arm
    base: Index  # the place of the term without the arm; its own, if there is no such term

    @property
    def twin(self) -> NDArray[np.bool_]:
        return self.base != np.arange(len(self.base))

    @property
    def arm(self) -> int:
        """The place of the arm's own term. In a model without one, the constant's."""
        return int(np.argmax(self.twin & (self.base == 0)))


def crossings(
    sample: Sample, columns: Columns, terms: Sequence[Term], used: Sequence[Index]
) -> Iterator[Crossing]:
    """For each of the sample's models. Those whose labels are known for the same rows share their counts."""
    wanted = np.unique(np.concatenate(used))
    fmap, blocks = columns.compile([terms[at] for at in wanted]), list(sample)
    counted = np.hstack([block.known & block.first for block in blocks])
    shared = [next(at for at, other in enumerate(counted) if (other == rows).all()) for rows in counted]
    counts = {at: np.zeros((2, len(wanted), len(wanted)), np.int32) for at in shared}
    flag = np.ones(len(wanted), bool)
    ones = exact.FULL_SCALE * np.array([[-1 if columns.arm in terms[at] else 1, 1] for at in wanted], np.int8)
    for block in blocks:
        for arm in (0, 1):
            if not len(rows := np.flatnonzero(block.codes[-1] == arm)):
                continue
            features = fmap.features(exact.take(block.codes, rows))
            holds = features != 0
            flag &= ((features == ones[:, arm, None]) == holds).all(axis=1)
            for at, sums in counts.items():
                support = (holds & (block.known[at] & block.first)[rows]).view(np.int8)
                more = np.zeros(sums[arm].shape, np.int64)
                exact.curvature(support, support, more)
                sums[arm] += more
    for at, index in zip(shared, used, strict=True):
        own, places = np.searchsorted(wanted, index), {terms[term]: j for j, term in enumerate(index)}
        base = [places.get(tuple(a for a in term if a != columns.arm), j) for term, j in places.items()]
        yield Crossing(counts[at][:, own[:, None], own], flag[own], np.array(base))


def safe_factor(curvature: Floats, crossing: Crossing, least: int) -> Floats:
    """The Cholesky factor of the curvature without its small cells.

    Replacing entries can leave it indefinite. So the terms concerned get one more patient's worth on the
    diagonal, or four, or sixteen, until it is not.
    """
    matrix = curvature if least == 1 else without_small_cells(curvature, crossing, least)
    patient = linalg.diagonal(matrix) / np.maximum(np.diagonal(crossing.patients.sum(axis=0)), least)
    ridge = (matrix != curvature).any(axis=1) * np.maximum(2 * patient, _JITTER)
    while True:
        try:
            return factorise(matrix, ridge + _JITTER)
        except linalg.NotPositiveDefinite:
            if not 0 < ridge.max() < 1e12:
                raise
            ridge *= 2


def without_small_cells(curvature: Floats, crossing: Crossing, least: int) -> Floats:
    both = crossing.patients.sum(axis=0)
    each, everyone = np.diagonal(both), both[0, 0]
    matrix = _without_small_arms(curvature, crossing, least)
    rare = each < least  # in the subsample, though not at the site
    rare[[0, crossing.arm]] = False
    matrix[rare], matrix[:, rare] = 0.0, 0.0
    # Where flag k holds for nearly all who have j, x_j x_k is x_j, or x_j times the arm.
    always = np.where(crossing.twin, crossing.arm, 0)
    alone, inner = matrix[:, always], np.flatnonzero((crossing.base != 0) & ~rare)
    within = crossing.flag & (each[:, None] - both < least)
    neither = crossing.flag & crossing.flag[:, None] & (everyone - each - each[:, None] + both < least)
    by_chance = np.outer(each.astype(np.float64), each) < least * everyone
    replaced = np.select(
        [both < least, within, within.T, neither],
        [_independent(matrix, crossing.arm) * by_chance, alone, alone.T, alone + alone.T - alone[always]],
        matrix,
    )
    matrix[np.ix_(inner, inner)] = replaced[np.ix_(inner, inner)]
    np.fill_diagonal(
        matrix, np.where(rare, coarse(linalg.diagonal(curvature), 1), linalg.diagonal(curvature))
    )
    return np.tril(matrix) + np.tril(matrix, -1).T


def _without_small_arms(curvature: Floats, crossing: Crossing, least: int) -> Floats:
    """An entry with the arm in it once is treated less control. A small arm is counted with the other."""
    enough, signed = crossing.patients >= least, crossing.twin != crossing.twin[:, None]
    usual = curvature[0, crossing.arm] / max(curvature[0, 0], _JITTER)
    lean = np.where(enough.any(axis=0), enough[1] * 2.0 - 1, usual)
    total = curvature[np.ix_(crossing.base, crossing.base)]
    return np.where(signed & ~enough.all(axis=0), lean * total, curvature)


def _independent(matrix: Floats, arm: int) -> Floats:
    """Each entry as it would be if its two terms were unrelated, within each arm if the model has arms."""
    sides = [(matrix[0] + sign * matrix[arm]) / 2 for sign in (1, -1)]
    first, second = (np.outer(side, side) / max(side[0], _JITTER) for side in sides)
    return first + second
