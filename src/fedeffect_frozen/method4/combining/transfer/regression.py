"""The effect function of a very small network, from one outcome regression an arm.

With a few hundred patients, weighted scores are too noisy to show how the effect varies. If every
covariate is in the basis, regressing the outcome on it leaves no confounder out and is far more precise.
It does rest on the basis's form, so it only picks a point inside the doubly robust interval.

The grids are judgements. journal/profile-intervals.md measures the gain from correlating the arms.
"""

import numpy as np

from ...combining.transfer.logspace import shares
from ...exact.linalg import cholesky, dot, log_determinant, solve_factored
from ...exact.maths import Floats, log, total

_RIDGE = np.array([0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0])
"""Prior variances of a coefficient, in units of the arm's residual variance."""
_ARM_CORRELATIONS = (0.0, 0.8)
"""Prior correlations of the two arms' coefficients: what predicts one outcome tends to predict the other."""


def regression_effect(arms: Floats) -> Floats:
    """Coefficients of the effect on the basis, from each arm's sum of (psi, Y)(psi, Y)'."""
    rows = arms[:, 0, 0]
    means = arms[:, 0, 1:] / rows[:, None]
    centred = arms[:, 1:, 1:] - arms[:, 0, 1:, None] * means[:, None, :]
    gram, pull, square = centred[:, :-1, :-1], centred[:, :-1, -1], centred[:, -1, -1]
    size, degrees = pull.shape[1], np.maximum(rows - 1, 1.0)[:, None]
    alone = cholesky(gram[:, None] + np.eye(size) / _RIDGE[:, None, None])
    explained = dot(solve_factored(alone, pull[:, None, :, None])[..., 0], pull[:, None])
    noise = np.sqrt(np.maximum(square[:, None] - explained, 1e-30) / degrees)
    misfit = square[:, None] / (noise * noise) + 2 * degrees * log(noise)

    control, treated, correlation = (
        grid.ravel() for grid in np.meshgrid(*[np.arange(len(_RIDGE))] * 2, _ARM_CORRELATIONS)
    )
    control, treated = control.astype(np.intp), treated.astype(np.intp)
    first, second, apart = _RIDGE[control], _RIDGE[treated], 1 - correlation * correlation
    cross = -correlation / np.sqrt(first * second)
    prior = (np.array([[1 / first, cross], [cross, 1 / second]]) / apart).transpose(2, 0, 1)
    precision = np.kron(prior, np.eye(size))
    precision[:, :size, :size] += gram[0]
    precision[:, size:, size:] += gram[1]
    scale = np.repeat(np.column_stack([noise[0, control], noise[1, treated]]), size, 1)
    lower, scaled = cholesky(precision), pull.ravel() / scale
    slopes = solve_factored(lower, scaled[..., None])[..., 0]
    fit = dot(slopes, scaled) - misfit[0, control] - misfit[1, treated]
    chance = shares(0.5 * (fit - log_determinant(lower) - size * log(first * second * apart)))
    slope = total(chance[:, None] * slopes * scale, 0).reshape(2, size)
    level = means[:, -1] - dot(means[:, :-1], slope)
    return np.append(level[1] - level[0], slope[1] - slope[0])
