"""Both bridges of an arm, from its moments.

With phi the outcome proxies' terms, psi the treatment proxies', S = E psi phi' and d the gap in phi:

    the outcome bridge    h = m_a(x) + beta' phi             solves  S beta = E psi (Y - m_a)
    the treatment bridge  q = 1 / e_a(x) + odds gamma' psi   solves  S' gamma = d

One inverse of S serves both. It is taken along the canonical directions of psi and phi, and fades out in
those whose correlation could be chance. So the sides need not be equally many, nor as few as the hidden
confounders. Along a faded direction, beta falls back on plain adjustment for the outcome proxies.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.proximal.moments import Moments
from fedeffect.exact.linalg import eigh, matmul, matvec, transpose
from fedeffect.exact.maths import Floats

Index = NDArray[np.intp]

_LEAST_VARIANCE = 0.01


@dataclass(frozen=True)
class Sides:
    """The terms in use: the treatment proxies' and the outcome proxies'."""

    instruments: Index
    regressors: Index

    def cross(self, gram: Floats) -> Floats:
        return gram[..., self.instruments[:, None], self.regressors]

    @property
    def chance(self) -> float:
        """About the most that rows x the largest squared canonical correlation reaches by chance."""
        root = math.sqrt(len(self.instruments)) + math.sqrt(len(self.regressors))
        return root * root

    @property
    def least_strength(self) -> float:
        """Rows x squared correlation under which nothing is estimated: 16 for one proxy a side."""
        return 10 + 1.5 * self.chance


@dataclass(frozen=True)
class Bridges:
    outcome: Floats  # beta
    treatment: Floats  # gamma
    plain: Floats  # beta by least squares
    unbalanced: Floats  # d - S' gamma


def strength(gram: Floats, sides: Sides) -> Floats:
    """The largest squared canonical correlation."""
    cross = _whitened(gram, sides)[1]
    return np.clip(eigh(matmul(transpose(cross), cross))[0][..., -1], 1e-12, 1.0)


def solve(moments: Moments, sides: Sides) -> Bridges:
    gram, gap = moments.gram, moments.gap[..., sides.regressors]
    left, cross, right = _whitened(gram, sides)
    squares, directions = eigh(matmul(transpose(cross), cross))
    noise = ((sides.chance + 4) / moments.gram_rows)[..., None]
    gains = np.maximum(squares, 0.0) / (squares * squares + noise * noise)
    along = matmul(matmul(left, cross), directions)
    inverse = matmul(matmul(right, directions) * gains[..., None, :], transpose(along))
    plain = matvec(right, matvec(transpose(right), gram[..., sides.regressors, 0]))
    unexplained = gram[..., sides.instruments, 0] - matvec(sides.cross(gram), plain)
    treatment = matvec(transpose(inverse), gap)
    unbalanced = gap - matvec(transpose(sides.cross(gram)), treatment)
    return Bridges(plain + matvec(inverse, unexplained), treatment, plain, unbalanced)


def _whitened(gram: Floats, sides: Sides) -> tuple[Floats, Floats, Floats]:
    """L, L' S R and R, where L' psi and R' phi have unit covariance."""
    roots = []
    for side in (sides.instruments, sides.regressors):
        variances, axes = eigh(gram[..., side[:, None], side])
        roots.append(axes / np.sqrt(np.maximum(variances, _LEAST_VARIANCE))[..., None, :])
    return roots[0], matmul(matmul(transpose(roots[0]), sides.cross(gram)), roots[1]), roots[1]
