"""Coefficients for the seeded features, which are too many for curvature.

They take one step along their scores, each scaled by its own information and faded where it looks like
noise. Half of the rows choose the direction and the other half its length, and then the halves swap.
"""

import numpy as np

from fedeffect.estimation.nuisance.likelihood import Likelihood, Linear
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, total

_ROWS, _MOMENT_ROWS = 200_000, 8192
_NOISE = 9.0  # the squared z-score at which a feature gets half its step


def extend(likelihood: Likelihood, fitted: Floats, dispersion: Floats) -> Floats:
    """Coefficients for the whole of the likelihood's map, given those fitted for its leading features."""
    size, likelihood = fitted.shape[1], likelihood.first(_ROWS)
    coefficients = np.pad(fitted, ((0, 0), (0, len(likelihood.fmap) - size)))
    sums = np.zeros((2, *coefficients.shape), np.int64)
    for _, features, errors in likelihood.stream(coefficients):
        odd = np.arange(features.shape[1]) // 16 % 2  # in runs, which mostly keep a patient's rows together
        sums += [likelihood.sums(features, errors.residual * (odd == half)) for half in (0, 1)]
    subsample = likelihood.first(_MOMENT_ROWS)
    enlargement = (likelihood.sample.known / np.maximum(subsample.sample.known, 1))[:, None]
    mean, variance = _moments(subsample, coefficients)
    information = enlargement * variance + np.maximum(enlargement, 1)
    halves = likelihood.unscaled(sums)
    halves -= halves[:, :, :1] * mean

    def direction(score: Floats, information: Floats) -> Floats:
        square = score * score / (information * dispersion[:, None])
        step = score / information * square / (square + _NOISE) * (np.arange(score.shape[1]) >= size)
        step[:, 0] = -dot(step, mean)
        return step

    steps = [direction(half, information / 2) for half in halves]
    gain = dot(steps[0], halves[1]) + dot(steps[1], halves[0])
    cost = (
        enlargement[:, 0] * total([_curvature(subsample, coefficients, step) for step in steps], axis=0) / 2
    )
    length = (gain - 2 * np.sqrt(cost * dispersion)) / (cost + 1e-9)
    return coefficients + length.clip(0, 1)[:, None] * direction(halves[0] + halves[1], information)


def _moments(likelihood: Likelihood, coefficients: Floats) -> tuple[Floats, Floats]:
    """Each feature's weighted mean, and its weighted sum of squares about that."""
    sums = np.zeros((2, *coefficients.shape), np.int64)
    for _, features, errors in likelihood.stream(coefficients):
        sums[0] += likelihood.sums(features, errors.weight)
        for part in np.array_split(features, 32):
            part[:] = (np.square(part, dtype=np.int16) + 64) >> 7
        sums[1] += likelihood.sums(features, errors.weight)
    first, second = likelihood.unscaled(sums)
    mean = first / np.maximum(first[:, :1], 1e-9)
    return mean, np.maximum(second * 128 / FULL_SCALE - first * mean, 0)


def _curvature(likelihood: Likelihood, coefficients: Floats, step: Floats) -> Floats:
    linear, sums = Linear(step), np.zeros(len(step), np.int64)
    for _, features, errors in likelihood.stream(coefficients):
        change = linear(features).clip(-100, 100)
        sums += np.rint(errors.weight * change * change * 2**30).astype(np.int64).sum(axis=1)
    return sums / 2**30
