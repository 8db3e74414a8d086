"""A model's Gaussian prior, and its posterior under a quadratic approximation of the loss.

Constants that name no source are judgements, with no recorded tuning.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.messages.learner.linear import Index
from fedeffect.support import checkpoints

FREE = 0
"""The group of coefficients whose prior variances are fixed, and not tuned."""
MAIN = 1
"""The group of main effects that each have a variance of their own about the group's, as in Student's t, so
that one strong confounder is not shrunk with many weak ones."""
_PROBES = 16  # random vectors in Hutchinson's estimate of a diagonal, where more are slower and less noisy
_HYPERPRIOR_WEIGHT = 1.0  # in tuning, a starting variance counts as this many coefficients
_LARGEST = 3.0
"""A coefficient counts for no more in tuning. A larger one is as often a step that overshoots, or a pull
along terms that the curvature cannot tell apart, and would loosen the very penalty that holds it."""
_GROUP_WEIGHT = 3.0  # and the group's variance as this many, in tuning a main effect's own


@dataclass(frozen=True)
class Prior:
    """For each feature, its group and the variance from which tuning starts."""

    group: Index
    variance: Floats

    def of(self, used: Index) -> "Prior":
        return Prior(self.group[used], self.variance[used])


@dataclass(frozen=True)
class Posterior:
    factor: Floats  # Cholesky factor of curvature + dispersion / variance
    variance: Floats
    dispersion: float


@dataclass(frozen=True)
class Quadratic:
    """A loss near the point `at`: loss - score'(z - at) + (z - at)' curvature (z - at) / 2.

    `rows` is given only for least squares, whose dispersion must be estimated.
    """

    at: Floats
    loss: float
    score: Floats
    curvature: Floats
    rows: int | None

    def posterior(
        self, prior: Prior, variance: Floats, dispersion: float, tunings: int, known: Floats | None = None
    ) -> Posterior:
        """The penalised minimum, after so many of MacKay's updates from the given variances.

        `known` is the factor at those variances, if it is at hand.
        """
        size, target = len(self.at), self.score + matvec(self.curvature, self.at)
        signs = np.eye(size) if size <= 8 * _PROBES else _signs(size)
        for tuning in range(tunings + 1):
            penalty = dispersion / variance
            factor = factorise(self.curvature, penalty) if tuning or known is None else known
            if tuning == tunings:
                break
            probes = signs * np.sqrt(penalty)[:, None]
            solved = linalg.solve_factored(factor, np.column_stack([target, probes]))
            mode, determined = solved[:, 0], 1 - total(probes * solved[:, 1:])
            variance = _tuned(prior, mode.clip(-_LARGEST, _LARGEST), determined)
            if self.rows is not None:
                step = mode - self.at
                loss = self.loss - dot(step, self.score - matvec(self.curvature, step) / 2)
                spare = max(self.rows - float(total(determined)), 0.0)
                dispersion = max((2 * max(float(loss), 0.0) + 0.5) / (spare + 1), 1e-4)
        return Posterior(factor, variance, dispersion)


def factorise(curvature: Floats, penalty: Floats) -> Floats:
    """The Cholesky factor of curvature + penalty, with a jitter that outweighs any rounding."""
    checkpoints.claim(curvature.nbytes)
    matrix = curvature.copy()
    matrix[np.diag_indices_from(matrix)] += penalty + 1e-9 * linalg.diagonal(curvature)
    return linalg.cholesky(matrix)


def _signs(size: int) -> Floats:
    """Hutchinson's probes, scaled so that their squares add up to 1 in each row."""
    return (2 * Stream("probes").integers(2, (size, _PROBES)) - 1) / np.sqrt(_PROBES)


def _tuned(prior: Prior, mode: Floats, determined: Floats) -> Floats:
    """MacKay's update of each group's variance: its squared coefficients over their effective number."""
    variance = prior.variance.copy()
    for group in set(prior.group.tolist()) - {FREE}:
        members = prior.group == group
        size = total(mode[members] * mode[members] / prior.variance[members])
        variance[members] *= (size + _HYPERPRIOR_WEIGHT) / (
            max(float(total(determined[members])), 0.0) + _HYPERPRIOR_WEIGHT
        )
    own = (_GROUP_WEIGHT * variance + mode * mode) / (_GROUP_WEIGHT + determined.clip(0, 1))
    return np.where(prior.group == MAIN, own, variance)
