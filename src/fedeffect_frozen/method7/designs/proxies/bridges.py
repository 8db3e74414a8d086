"""Both bridges of each arm, from its moments.

With phi the outcome proxies' terms, psi the treatment proxies', S = E psi phi' and d the gap in phi:

    the outcome bridge    h = m_a(x) + beta' phi             solves  S beta = E psi (Y - m_a)
    the treatment bridge  q = 1 / e_a(x) + odds gamma' psi   solves  S' gamma = d

They are reached by steps, each with one regularised inverse of S. It is taken along the canonical directions
of psi and phi, and leaves the bridges as they were in those whose correlation could be chance. So the sides
may differ in number, and a site moves the network's bridges only as far as its own rows can show the way.
See journal/proximal-totals.md.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from ...designs.proxies.moments import MomentPlan, Moments
from ...designs.proxies.terms import OUTCOME, Sides, Terms
from ...exact.linalg import eigh, matmul, matvec, transpose
from ...exact.maths import Floats, total
from ...study.conditions import Mask

Gain = Callable[[Floats], Floats]
"""What takes the place of 1 / F, in a direction of strength F."""

_LEAST_VARIANCE = 0.01
"""A floor on eigenvalues, by judgement, so that whitening survives collinear terms."""


@dataclass(frozen=True)
class Bridges:
    """Coefficients of every term, (..., 2, terms). Those of a term that is not in use are 0."""

    outcome: Floats  # beta
    treatment: Floats  # gamma

    @classmethod
    def plain(cls, moments: Moments, sides: Sides) -> "Bridges":
        """Adjustment for the outcome proxies by least squares, as if they were covariates."""
        root = _inverse_root(moments, sides.regressors)
        outcome = np.zeros_like(moments.gap)
        pull = moments.gram[..., sides.regressors, OUTCOME]
        outcome[..., sides.regressors] = matvec(root, matvec(transpose(root), pull))
        return cls(outcome, np.zeros_like(outcome))

    def unbalanced(self, moments: Moments) -> Floats:
        """The part of the gap between the arms that the treatment bridge leaves."""
        return moments.gap - matvec(moments.gram, self.treatment)

    def stepped(self, moments: Moments, sides: Sides, gain: Gain) -> "Bridges":
        sides = sides.with_constant()
        left, cross, right = _whitened(moments, sides)
        squares, directions = eigh(matmul(transpose(cross), cross))
        rows = moments.rows[..., None]
        gains = rows * gain(rows * np.maximum(squares, 0.0))
        along = matmul(matmul(left, cross), directions)
        inverse = matmul(matmul(right, directions) * gains[..., None, :], transpose(along))

        unexplained = moments.gram[..., OUTCOME] - matvec(moments.gram, self.outcome)
        unbalanced = self.unbalanced(moments)
        outcome = self.outcome + np.zeros_like(moments.gap)
        treatment = self.treatment + np.zeros_like(moments.gap)
        outcome[..., sides.regressors] += matvec(inverse, unexplained[..., sides.instruments])
        treatment[..., sides.instruments] += matvec(transpose(inverse), unbalanced[..., sides.regressors])
        return Bridges(outcome, treatment)


def ridge(strength: float) -> Gain:
    """A step goes halfway in a direction of this strength."""
    return lambda found: 1 / (found + strength)


def fading(sides: Sides) -> Gain:
    """A step goes all the way in a clear direction, and hardly at all in one that chance could give."""
    chance = 3 * sides.chance
    return lambda found: found / (found * found + chance * chance)


def solve(moments: Moments, terms: Terms, usable: Mask | None = None) -> Bridges:
    """A direction that is too faint for one arm follows two-stage least squares on both."""
    assert moments.even is not None
    linear = terms.sides(1, usable)
    added = _two_stage(moments.even, linear).outcome - Bridges.plain(moments.even, linear).outcome
    plain = Bridges.plain(moments, linear)
    sides = terms.afforded(strengths(moments, linear).min(), usable)
    return replace(plain, outcome=plain.outcome + added).stepped(moments, sides, fading(sides))


def _two_stage(even: Moments, linear: Sides) -> Bridges:
    """With only Fuller's ridge, so that it follows even a faint confounder."""
    directions = min(len(linear.instruments), len(linear.regressors))
    return Bridges.plain(even, linear).stepped(even, linear, ridge(max(2 * directions - 3, 1)))


def squared_correlation(moments: Moments, sides: Sides) -> Floats:
    """The largest canonical one, in each arm."""
    cross = _whitened(moments, sides)[1]
    return np.clip(eigh(matmul(transpose(cross), cross))[0][..., -1], 0.0, 1.0)


def correlation(moments: Moments, sides: Sides) -> float:
    """Over both arms."""
    return math.sqrt(total(strengths(moments, sides)) / total(moments.rows))


def strengths(moments: Moments, sides: Sides) -> Floats:
    """Each arm's."""
    return squared_correlation(moments, sides) * moments.rows


def for_the_effect(by_arm: Floats, plan: MomentPlan) -> float:
    """The strength of one ratio that is as precise as the arms' two together.

    It is about their sum if the arms are of one size, and about the rare arm's if one is rare.
    """
    return float(1 / total(np.square(plan.other_shares) / np.maximum(by_arm, 1e-9)))


def _whitened(moments: Moments, sides: Sides) -> tuple[Floats, Floats, Floats]:
    """L, L' S R and R, where L' psi and R' phi have unit covariance."""
    left = _inverse_root(moments, sides.instruments)
    right = _inverse_root(moments, sides.regressors)
    return left, matmul(matmul(transpose(left), sides.cross(moments.gram)), right), right


def _inverse_root(moments: Moments, side: np.ndarray) -> Floats:
    """A direction that holds only a few rows' worth of variance is not scaled up, or one row would lead."""
    variances, axes = eigh(moments.gram[..., side[:, None], side])
    least = np.maximum(_LEAST_VARIANCE, 2 * len(side) / moments.rows[..., None])
    return axes / np.sqrt(np.maximum(variances, least))[..., None, :]
