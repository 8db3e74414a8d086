"""Synthetic patients whose Fourier features have the same means as the real ones'.

A regression on 512 features needs their Gram matrix, which would be ten times the rest of a summary. But the
features' means already say how every one, two or three modifiers vary together. So the matrix is taken over
quasi-random patients from a Gaussian copula, weighted to match those means by exponential tilting.

Only `predict` uses this, so it may use floating-point BLAS. See journal/fourier-effects.md.

That entry measures the Gram matrix's error with these patients, and the gain from the prior on the tilt. The
constants' exact values are judgements.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import count, islice

import numpy as np
from numpy.typing import NDArray

from ...exact.maths import Floats, normal_quantile
from ...exact.random import Stream
from ...messages.cohort.encoding import Codes
from ...messages.nuisance.problem import BLANK
from ...messages.score.modifier_features import ModifierFeatures

Singles = NDArray[np.float32]

_PATIENTS, _PILOT_PATIENTS, _PILOTS = 1 << 16, 1 << 13, 6
"""The patients in the final draw and in each pilot draw, and the number of pilots. A pilot matches only the
lowest frequencies, and hands on the correlations that it ends with."""
_SLOWEST = 4  # features of each group that a pilot matches
_STIFFNESS, _SMOOTHNESS = 30.0, 2.0
"""The size of the ridge penalty on the tilt, and the power by which it grows with frequency. Without it, the
tilt would follow the noise wherever patients are few."""
_MOST_STEPS, _CLOSE = 8, 1e-3  # Newton's method stops after so many steps, or at so small a decrement
_SLACK = 1e-5  # added to each mean's variance, since so few patients cannot match them all exactly


@dataclass(frozen=True)
class SyntheticPopulation:
    codes: dict[int, Codes]  # by covariate
    values: Singles  # (patients, features), less their means
    weights: Floats  # they add up to 1
    mean: Floats

    def gram(self, weights: Floats | float = 1.0) -> Floats:
        rooted = self.values * np.sqrt(self.weights * weights).astype(np.float32)[:, None]
        return (rooted.T @ rooted).astype(np.float64)


def matching(
    features: ModifierFeatures, margins: Sequence[Floats], mean: Floats, doubt: float
) -> SyntheticPopulation:
    """Patients whose features have the given `mean`, each entry of which has the variance `doubt`.

    `margins` count the real patients in each axis's cells.
    """
    # Being blank is a variable of its own, since blanks lie at no one place among a number's values.
    numbers = [at for at, axis in enumerate(features.axes) if axis.codes[-1] == BLANK]
    blanks = [at for at in numbers if margins[at][-1] > 0]
    variables = [each[:-1] if at in numbers else each for at, each in enumerate(margins)]
    variables += [np.array([margins[at][:-1].sum(), margins[at][-1]]) for at in blanks]
    cuts = [_normal_scores(np.cumsum(each)[:-1] / max(each.sum(), 1e-300)) for each in variables]
    tables = [features.table(group).astype(np.float32) for group in features.groups]

    def drawn(size: int, most: int, slack: float) -> tuple[Floats, list[NDArray[np.intp]], Singles, Floats]:
        latent, start = _normal_points(size, correlation)
        cells = [np.searchsorted(each, column) for each, column in zip(cuts, latent.T, strict=True)]
        for at, is_blank in zip(blanks, cells[len(margins) :], strict=True):
            cells[at][is_blank == 1] = len(margins[at]) - 1
        values = np.hstack(
            [
                (table[..., :most] - mean[part][:most].astype(np.float32))[
                    tuple(cells[at] for at in group.support)
                ]
                for (group, part), table in zip(features.parts(), tables, strict=True)
            ]
        )
        speeds = [1 + np.square(group.frequencies[:most]).sum(axis=1) for group in features.groups]
        stiffness = _STIFFNESS * np.concatenate(speeds) ** _SMOOTHNESS
        return latent, cells[: len(margins)], values, _tilted(values, start, doubt * stiffness + slack)

    correlation = np.eye(len(cuts))
    for _ in range(_PILOTS):
        latent, _, _, weights = drawn(_PILOT_PATIENTS, _SLOWEST, 100 * _SLACK)
        correlation = _correlation(latent, weights)
    _, cells, values, weights = drawn(_PATIENTS, features.size, _SLACK)
    missed = weights.astype(np.float32) @ values
    values -= missed
    codes = {axis.source: axis.codes[cell] for axis, cell in zip(features.axes, cells, strict=True)}
    return SyntheticPopulation(codes, values, weights, mean + missed)


def _normal_points(size: int, correlation: Floats) -> tuple[Floats, Floats]:
    """Scrambled Halton points, spread out to reach the tails, and the log weights that make up for that."""
    width = len(correlation)
    primes = list(islice((n for n in count(2) if all(n % d for d in range(2, math.isqrt(n) + 1))), width))
    normal = _normal_scores(np.column_stack([_van_der_corput(size, base) for base in primes]))
    spread = 1 + 1 / math.sqrt(width)
    latent = math.sqrt(spread) * normal @ np.linalg.cholesky(correlation).T
    return latent, (1 - spread) / 2 * np.square(normal).sum(axis=1)


def _van_der_corput(size: int, base: int) -> Floats:
    """The van der Corput sequence in this base, with each place's digits permuted."""
    points, unit, stream = np.zeros(1), 1.0, Stream("Halton", base)
    while len(points) < size:
        unit /= base
        points = (unit * stream.permutation(base)[: -(-size // len(points)), None] + points).ravel()
    return points[:size] + unit / 2


def _normal_scores(shares: Floats) -> Floats:
    return normal_quantile(shares.clip(1e-9, 1 - 1e-9))


def _correlation(latent: Floats, weights: Floats) -> Floats:
    """The correlation matrix of the weighted points' normal scores."""
    scores = np.empty_like(latent)
    for column, order in zip(scores.T, np.argsort(latent, axis=0).T, strict=True):
        column[order] = _normal_scores(np.cumsum(weights[order]) - weights[order] / 2)
    covariance = (scores.T * weights) @ scores + 0.01 * np.eye(len(scores.T))
    scale = np.sqrt(np.diag(covariance))
    return np.asarray(covariance / scale / scale[:, None])


def _tilted(values: Singles, start: Floats, penalty: Floats) -> Floats:
    """Newton's method on log sum exp(start + values' theta) + sum penalty theta^2 / 2, with halving."""

    def judged(theta: Floats) -> tuple[float, Floats]:
        logs = start + values @ theta.astype(np.float32)
        weights = np.exp(logs - logs.max())
        return logs.max() + math.log(weights.sum()) + (penalty * theta) @ theta / 2, weights / weights.sum()

    theta = np.zeros(values.shape[1])
    loss, weights = judged(theta)
    for _ in range(_MOST_STEPS):
        rooted = values * np.sqrt(weights).astype(np.float32)[:, None]
        mean = (weights.astype(np.float32) @ values).astype(np.float64)
        gradient = mean + penalty * theta
        step = np.linalg.solve(rooted.T @ rooted - np.outer(mean, mean) + np.diag(penalty), gradient)
        for length in 0.5 ** np.arange(12):
            if (tried := judged(theta - length * step))[0] < loss:
                theta, (loss, weights) = theta - length * step, tried
                break
        if step @ gradient < _CLOSE:
            break
    return weights
