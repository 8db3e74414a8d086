"""Keeps a curvature's entries from summing over a few patients.

Entry (j, k) sums over those for whom both terms hold, and with the constant's row it gives the other three
cells of their cross-table. With the arm's row, or a term times the arm, it also gives each arm's part. Each
entry that would show a small cell is replaced by a function of larger sums. Curvature only weighs one site's
fit against another's and scales a Newton step, so an error of a few patients' worth costs little.

The constants are judgements. journal/one-patient.md checks that the replacements hardly change an estimate.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import features as exact
from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, coarse
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import pack
from fedeffect.learner.site.fit_sample import FitSample
from fedeffect.learner.site.small_cells import shared_bits
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.terms import DesignColumns, Term

_JITTER = 1e-6
_POOLED_PAIRS = 20  # the fewest pairs of flags from which `_affinity` takes a ratio
_REFLECTED, _ITERATIONS = 16, 24  # the eigenvalues that `_reflection` finds, and its iterations


@dataclass(frozen=True)
class Crossing:
    """How some terms, of which the constant is first, overlap in the rows behind a curvature."""

    patients: NDArray[np.int32]  # (arms, terms, terms): for whom both hold
    flag: NDArray[np.bool_]  # it is 0 or 1, or that times the arm
    base: Index  # the place of the term without the arm; its own, if there is no such term
    single: NDArray[np.bool_] | bool = True  # it is one atom

    @property
    def twin(self) -> NDArray[np.bool_]:
        """Which terms are another term times the arm."""
        return self.base != np.arange(len(self.base))

    @property
    def arm(self) -> int:
        """The place of the arm's own term. In a model without one, the constant's."""
        return int(np.argmax(self.twin & (self.base == 0)))


def crossings(
    sample: FitSample, columns: DesignColumns, terms: Sequence[Term], used: Sequence[Index]
) -> Iterator[Crossing]:
    """For each of the sample's models. Those whose labels are known for the same rows share their counts."""
    wanted = np.unique(np.concatenate(used))
    fmap, chunks = columns.compile([terms[at] for at in wanted]), list(sample.chunks())
    counted = np.hstack([chunk.known & chunk.first for chunk in chunks])
    shared = [next(at for at, other in enumerate(counted) if (other == rows).all()) for rows in counted]
    bits = {at: [[np.zeros((len(wanted), 0), np.uint64)] for _ in range(2)] for at in shared}
    flag = np.ones(len(wanted), bool)
    ones = exact.FULL_SCALE * np.array([[-1 if columns.arm in terms[at] else 1, 1] for at in wanted], np.int8)
    for chunk in chunks:
        for arm in (0, 1):
            if not len(rows := np.flatnonzero(chunk.codes[-1] == arm)):
                continue
            features = fmap.features(exact.take(chunk.codes, rows))
            holds = pack(features != 0)
            flag &= (pack(features == ones[:, arm, None]) == holds).all(axis=1)
            for at, arms in bits.items():
                arms[arm].append(holds & pack((chunk.known[at] & chunk.first)[rows]))
    counts = {at: np.array([shared_bits(np.hstack(parts)) for parts in arms]) for at, arms in bits.items()}
    for at, index in zip(shared, used, strict=True):
        own, places = np.searchsorted(wanted, index), {terms[term]: j for j, term in enumerate(index)}
        base = [places.get(tuple(a for a in term if a != columns.arm), j) for term, j in places.items()]
        single = np.array([len(term) == 1 for term in places])
        yield Crossing(counts[at].take(own, 1).take(own, 2), flag[own], np.array(base), single)


def safe_factor(curvature: Floats, crossing: Crossing, least: int) -> Floats:
    """The Cholesky factor of the curvature without its small cells.

    Replacing entries can leave it indefinite. A ridge of a few patients' worth on the terms concerned mends
    that. A large ridge would damp every rare flag, so if one is needed, the most negative eigenvalues are
    first made positive.
    """
    matrix = curvature if least == 1 else without_small_cells(curvature, crossing, least)
    patient = linalg.diagonal(matrix) / np.maximum(np.diagonal(crossing.patients, 0, 1, 2).sum(axis=0), least)
    patient = (matrix != curvature).any(axis=1) * np.maximum(patient, _JITTER)
    factor, patients = _ridged(matrix, patient, 8)
    if patients > 8:
        factor, _ = _ridged(matrix + _reflection(factor, np.sqrt(patient), patients), patient, 2)
    return factor


def _ridged(matrix: Floats, patient: Floats, growth: int) -> tuple[Floats, int]:
    """The factor with the least ridge that makes it definite, and how many patients' worth that is."""
    patients = growth
    while True:
        try:
            return factorise(matrix, patients * patient + _JITTER), patients
        except linalg.NotPositiveDefinite:
            if patients > 2**30:
                raise
            patients *= growth if patients < 64 else 2


def _reflection(factor: Floats, scale: Floats, patients: int) -> Floats:
    """What to add to a matrix M so that its most negative eigenvalues change sign.

    With S = diag(scale), `factor` is that of M + patients S^2. Subspace iteration finds the largest
    eigenvalues of S (M + patients S^2)^-1 S, each of which is 1 / (an eigenvalue of M + patients).
    """
    axes = (
        Stream("turning").normal((len(scale), min(_REFLECTED, int(np.count_nonzero(scale)))))
        * (scale > 0)[:, None]
    )
    for _ in range(_ITERATIONS):
        half = linalg.solve_lower(factor, scale[:, None] * axes)
        axes = scale[:, None] * linalg.solve_upper(factor.T, half) * patients
        axes = linalg.solve_lower(factorise(linalg.matmul(axes.T, axes), np.zeros(axes.shape[1])), axes.T).T
    half = linalg.solve_lower(factor, scale[:, None] * axes)
    values, vectors = linalg.eigh(linalg.matmul(half.T, half))
    below = np.maximum(patients - 1 / np.maximum(values, 1 / patients), 0.0)
    reflected = scale[:, None] * linalg.matmul(axes, vectors) * np.sqrt(2 * below)
    return linalg.matmul(reflected, reflected.T)


def without_small_cells(curvature: Floats, crossing: Crossing, least: int) -> Floats:
    both = crossing.patients[0] + crossing.patients[1]
    each, everyone = np.diagonal(both), both[0, 0]
    matrix = _without_small_arms(curvature, crossing, least)
    rare = each < least  # in the subsample, though not at the site
    rare[[0, crossing.arm]] = False
    matrix[rare], matrix[:, rare] = 0.0, 0.0
    # Where flag k holds for nearly all who have j, x_j x_k is x_j, or x_j times the arm.
    always, inner = np.where(crossing.twin, crossing.arm, 0), (crossing.base != 0) & ~rare
    small, within = both < least, crossing.flag & (each[:, None] - both < least)
    neither = crossing.flag & crossing.flag[:, None] & (everyone - each - each[:, None] + both < least)
    j, k = np.nonzero(np.tril((small | within | within.T | neither) & inner & inner[:, None], -1))
    alone, other = matrix[j, always[k]], matrix[k, always[j]]
    chance = _independent(matrix, crossing.arm, j, k) * _affinity(
        both, crossing.flag & crossing.single, least, j, k
    )
    matrix[j, k] = np.select(
        [small[j, k], within[j, k], within[k, j]],
        [chance, alone, other],
        alone + other - matrix[always[j], always[k]],
    )
    matrix[k, j] = matrix[j, k]
    np.fill_diagonal(
        matrix, np.where(rare, coarse(linalg.diagonal(curvature), 1), linalg.diagonal(curvature))
    )
    return matrix


def _without_small_arms(curvature: Floats, crossing: Crossing, least: int) -> Floats:
    """Hides small arms in entries with the arm in them once, which are treated less control.

    A small arm's patients are counted as in the other arm. If both are small, they are split as usual.
    """
    control, treated = crossing.patients >= least
    j, k = np.nonzero((crossing.twin != crossing.twin[:, None]) & ~(control & treated))
    usual, matrix = curvature[0, crossing.arm] / max(curvature[0, 0], _JITTER), curvature.copy()
    lean = np.where(control[j, k] | treated[j, k], treated[j, k] * 2.0 - 1, usual)
    matrix[j, k] = lean * curvature[crossing.base[j], crossing.base[k]]
    return matrix


def _affinity(both: NDArray[np.int32], plain: NDArray[np.bool_], least: int, j: Index, k: Index) -> Floats:
    """For entries (j, k): the ratio of patients with both flags to those expected under independence.

    Rare diagnoses go together, and leaving that out would make a Newton step overshoot. The ratio is pooled
    over small pairs with like expected counts. A pool of too few pairs is taken as independent, or as
    exclusive if chance would have filled its cells. Only `plain` flags are pooled, since the products of two
    flags with other atoms could fill a pool with the same few patients.
    """
    each = np.diagonal(both).astype(np.int64)
    plain = plain & (each >= least)
    small = np.nonzero(np.tril(both < least, -1) & plain & plain[:, None])
    every, expected = (each[rows] * each[columns] / max(both[0, 0], 1) for rows, columns in (small, (j, k)))
    pools, own = (np.frexp(np.maximum(count * count, 2.0**-20))[1] + 20 for count in (every, expected))
    pairs, seen, chance = (
        np.bincount(pools, weights, own.max(initial=0) + 1) for weights in (None, both[small], every)
    )
    pooled = (pairs >= _POOLED_PAIRS) & (seen >= _POOLED_PAIRS * least)
    return np.where(pooled[own], coarse(seen / np.maximum(chance, 1.0), 5)[own], expected < least)


def _independent(matrix: Floats, arm: int, j: Index, k: Index) -> Floats:
    """Those entries as they would be if their terms were unrelated, within each arm if the model has arms."""
    sides = [(matrix[0] + sign * matrix[arm]) / 2 for sign in (1, -1)]
    first, second = (side[j] * side[k] / max(side[0], _JITTER) for side in sides)
    return first + second
