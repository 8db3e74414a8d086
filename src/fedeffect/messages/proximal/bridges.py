"""Both bridges of an arm, from its moments.

With phi the outcome proxies' terms, psi the treatment proxies', S = E psi phi' and d the gap in phi:

    the outcome bridge    h = m_a(x) + beta' phi             solves  S beta = E psi (Y - m_a)
    the treatment bridge  q = 1 / e_a(x) + odds gamma' psi   solves  S' gamma = d

One regularised inverse of S serves both. It is taken along the canonical directions of psi and phi, and is
shrunk, or *faded*, towards zero in those whose correlation could be chance. So the two sides may have
different numbers of proxies, and more than there are hidden confounders. A direction too weak for one arm at
one site is left to `two_stage`, on the whole network. See journal/proximal-bridges.md.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.linalg import eigh, matmul, matvec, transpose
from fedeffect.exact.maths import Floats
from fedeffect.messages.proximal.terms import TermLayout
from fedeffect.study.conditions import Mask


@dataclass(frozen=True)
class BridgeMoments:
    """The moments behind the bridges, each with its effective sample size. Any axes may come first."""

    gram: Floats  # (..., terms, terms): the mean product of two terms
    gram_rows: Floats
    gap: Floats  # (..., terms): the other arm's mean of a term, less this arm's
    gap_rows: Floats


Index = NDArray[np.intp]

_LEAST_VARIANCE = 0.01
"""A floor on eigenvalues, by judgement, so that whitening survives collinear terms."""


@dataclass(frozen=True)
class Sides:
    """The terms in use: the treatment proxies' and the outcome proxies'."""

    instruments: Index
    regressors: Index

    def cross(self, gram: Floats) -> Floats:
        return gram[..., self.instruments[:, None], self.regressors]

    @property
    def width(self) -> int:
        return max(len(self.instruments), len(self.regressors))

    @property
    def chance(self) -> float:
        """About the largest strength (rows x squared correlation) that unrelated proxies give by chance."""
        root = math.sqrt(len(self.instruments)) + math.sqrt(len(self.regressors))
        return root * root

    @property
    def least_strength(self) -> float:
        """The strength under which nothing is estimated: 16 for one proxy a side.

        It is a judgement, and journal/proximal-bridges.md has the coverage near it.
        """
        return 10 + 1.5 * self.chance


def sides_of(layout: TermLayout, kinds: int, usable: Mask) -> Sides:
    """The terms of the first `kinds` kinds, for the measures that are `usable`."""
    chosen = (layout.kind < kinds) & usable[layout.owner]
    return Sides(*(side[chosen[side]] for side in (layout.instruments, layout.regressors)))


@dataclass(frozen=True)
class Bridges:
    outcome: Floats  # beta
    treatment: Floats  # gamma
    plain: Floats  # beta by least squares
    inverse: Floats  # of S, as faded

    def unbalanced(self, gap: Floats, gram: Floats, sides: Sides) -> Floats:
        """The part of a gap between the arms that its treatment bridge would not balance."""
        gap = gap[..., sides.regressors]
        return gap - matvec(transpose(sides.cross(gram)), matvec(transpose(self.inverse), gap))


def strength(gram: Floats, sides: Sides) -> Floats:
    """The largest squared canonical correlation."""
    cross = _whitened(gram, sides)[1]
    return np.clip(eigh(matmul(transpose(cross), cross))[0][..., -1], 1e-12, 1.0)


def solve(moments: BridgeMoments, sides: Sides, start: Floats) -> Bridges:
    """Both bridges. Along a faded direction, beta falls back on that of least squares plus `start`."""
    noise = ((sides.chance + 4) / moments.gram_rows)[..., None]
    inverse, plain = _invert(moments.gram, sides, lambda s2: s2 / (s2 * s2 + noise * noise))
    treatment = matvec(transpose(inverse), moments.gap[..., sides.regressors])
    return Bridges(_stepped(plain + start, inverse, moments.gram, sides), treatment, plain, inverse)


def two_stage(gram: Floats, rows: float, sides: Sides) -> tuple[Floats, Floats]:
    """What two-stage least squares adds to least squares, and its inverse of S.

    It has only Fuller's ridge, so a direction that is pure noise adds at most 1 / (4 ridge) of a plain
    estimate's variance.
    """
    ridge = max(2 * min(len(sides.instruments), len(sides.regressors)) - 3, 1)
    inverse, plain = _invert(gram, sides, lambda s2: 1 / (s2 + ridge / rows))
    return _stepped(plain, inverse, gram, sides) - plain, inverse


def _invert(gram: Floats, sides: Sides, gain: Callable[[Floats], Floats]) -> tuple[Floats, Floats]:
    """S's inverse, with `gain` for 1 / each squared canonical correlation; and beta by least squares."""
    left, cross, right = _whitened(gram, sides)
    squares, directions = eigh(matmul(transpose(cross), cross))
    along, gains = matmul(matmul(left, cross), directions), gain(np.maximum(squares, 0.0))
    inverse = matmul(matmul(right, directions) * gains[..., None, :], transpose(along))
    return inverse, matvec(right, matvec(transpose(right), gram[..., sides.regressors, 0]))


def _stepped(beta: Floats, inverse: Floats, gram: Floats, sides: Sides) -> Floats:
    return beta + matvec(inverse, gram[..., sides.instruments, 0] - matvec(sides.cross(gram), beta))


def _whitened(gram: Floats, sides: Sides) -> tuple[Floats, Floats, Floats]:
    """L, L' S R and R, where L' psi and R' phi have unit covariance."""
    roots = []
    for side in (sides.instruments, sides.regressors):
        variances, axes = eigh(gram[..., side[:, None], side])
        roots.append(axes / np.sqrt(np.maximum(variances, _LEAST_VARIANCE))[..., None, :])
    return roots[0], matmul(matmul(transpose(roots[0]), sides.cross(gram)), roots[1]), roots[1]
