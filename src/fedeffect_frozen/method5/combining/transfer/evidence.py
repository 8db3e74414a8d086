"""What each site's sums say about an effect function tau(x) = psi(x)' beta.

A site's evidence has two independent parts: its mean score (the *level*), and how its scores vary with psi
(the *shape*). Each part is a quadratic form in (beta, -1): the mean square, over the site's own patients, by
which beta misses that part. So a site says nothing where it has no patients.
"""

import math
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ...exact.linalg import (
    NotPositiveDefinite,
    cholesky,
    eigh,
    matmul,
    matvec,
    solve_lower,
)
from ...exact.maths import Floats, total

LEVEL, SHAPE = PARTS = (0, 1)
_MOST_DIRECTIONS = 12  # of psi: those in which patients vary most within sites

Flags = NDArray[np.bool_]


@dataclass(frozen=True)
class EvidenceSums:
    """One row a site, on the outcome's scale. The first term of psi is 1."""

    rows: Floats
    own: Floats
    """The mean score."""
    variance: Floats
    """The variance of `own`. It must be positive, and should be nearly independent of the error in `own`."""
    gram: Floats
    """Sum of psi psi', or zeros where psi is not known."""
    pull: Floats
    """Sum of psi times the score."""
    gram_noise: Floats
    pull_noise: Floats
    """The variance of the noise on each of their entries."""


@dataclass(frozen=True)
class Scaling:
    """Columns are uncorrelated and standard within sites, and effects are in units of a typical score SD."""

    rotation: Floats
    """(terms of psi, columns), each without the intercept."""
    unit: float


@dataclass(frozen=True)
class Evidence:
    """`EvidenceSums` in the units of `scaling`."""

    scaling: Scaling
    rows: Floats
    own: Floats
    variance: Floats
    mix: Floats
    """The mean of each column over the site's patients, beginning with the intercept."""
    forms: Floats
    """(part, site): a matrix whose last row and column belong to the scores."""
    degrees: Floats
    """(part, site): the directions in which the site has evidence."""
    off_support: Flags | None = None
    """Sites that are forced into the tail, so that no other site borrows from them."""

    @property
    def sites(self) -> int:
        return len(self.rows)

    @property
    def columns(self) -> int:
        return self.mix.shape[1]

    def weighted(self, part: int, weights: Floats) -> Floats:
        return total(weights[:, None, None] * self.forms[part], 0)

    def misfit(self, part: int, beta: Floats) -> Floats:
        point = np.append(beta, -1.0)
        return self._inner(part, point[:, None] * point)

    def uncertainty(self, part: int, covariance: Floats) -> Floats:
        """How much an error in beta with this covariance adds to each site's expected misfit."""
        return self._inner(part, np.pad(covariance, (0, 1)))

    def gradient(self, part: int, beta: Floats) -> Floats:
        """(site, column): the way in which each site pulls beta."""
        return -matvec(self.forms[part, :, :-1], np.append(beta, -1.0))

    def _inner(self, part: int, positive: Floats) -> Floats:
        return np.maximum(matvec(self.forms[part].reshape(self.sites, -1), positive.ravel()), 0.0)


def weigh_evidence(sums: EvidenceSums) -> Evidence:
    # The unit is the median site's, so that one site in the wrong units cannot set it.
    unit = math.sqrt(median(sums.rows * sums.variance))
    own = sums.own / unit
    variance = sums.variance / (unit * unit)
    is_known = sums.gram[:, 0, 0] > 0
    counts = np.maximum(sums.gram[:, 0, 0], 1.0)
    means = sums.gram[:, 0, 1:] / counts[:, None]
    within = sums.gram[:, 1:, 1:] - sums.gram[:, 1:, :1] * means[:, None]
    rotation = _rotation(total(within, 0), float(total(counts)), float(total(sums.gram_noise)))
    centre = matvec(means.T, counts) / total(counts)
    mix = np.column_stack([np.ones(len(own)), matmul(means - centre, rotation) * is_known[:, None]])

    level = np.column_stack([mix, own])
    forms = np.zeros((len(PARTS), len(own), level.shape[1], level.shape[1]))
    forms[LEVEL] = level[:, :, None] * level[:, None]
    pulls = matmul(sums.pull[:, 1:] - sums.pull[:, :1] * means, rotation) / unit
    lengths = np.diag(total(rotation * rotation, 0))
    degrees = np.array([np.ones(len(own)), np.zeros(len(own))])
    for site in np.flatnonzero(is_known & bool(rotation.size)):
        gram = matmul(matmul(rotation.T, within[site]), rotation)
        # In units of a row's variance. The ridge keeps the noisy Gram matrix positive.
        noise = sums.pull_noise[site] / (sums.variance[site] * counts[site])
        noise += _noise_reach(float(sums.gram_noise[site]), len(gram)) + 1e-9 * counts[site]
        with suppress(NotPositiveDefinite):  # no patients could give it, so it is no evidence
            whitened = solve_lower(cholesky(gram + noise * lengths), np.column_stack([gram, pulls[site]]))
            forms[SHAPE, site, 1:, 1:] = matmul(whitened.T, whitened) / counts[site]
            degrees[SHAPE, site] = len(gram)
    return Evidence(Scaling(rotation, unit), sums.rows, own, variance, mix, forms, degrees)


def _rotation(within: Floats, count: float, noise: float) -> Floats:
    """The leading principal directions that stand clear of the noise, each scaled to a variance of 1."""
    if not within.size:
        return within
    values, vectors = eigh(within)
    leading = np.argsort(-values, kind="stable")[:_MOST_DIRECTIONS]
    kept = leading[values[leading] > 2 * _noise_reach(noise, len(within)) + 1e-6 * count]
    return vectors[:, kept] * np.sqrt(count / values[kept])


def _noise_reach(variance: float, size: int) -> float:
    """Noise of this variance on each entry of a symmetric matrix moves no eigenvalue by more."""
    return 3 * math.sqrt(variance * size)


def median(values: Floats) -> float:
    return float(np.sort(values)[(len(values) - 1) // 2])
