"""Noise on the sums over the effect basis.

The scores' covariance with the basis gets its noise in whitened coordinates, where a patient moves every
direction alike. Each direction is then shrunk as if it came from fewer patients, by as much as the noise adds
to its variance. So code that reads the sums weighs them rightly without knowing of the noise.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.disclosure.effects import BIAS, BIAS_REACH
from fedeffect.disclosure.noise import Noise, Share
from fedeffect.disclosure.scales import Scales
from fedeffect.disclosure.sketch import draws, sketch
from fedeffect.exact.linalg import cholesky, diagonal, matmul, matvec, solve, solve_lower
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score import summary as at
from fedeffect.messages.score.balance_terms import LEADING_ROWS as SHAPE_ROWS

# Shares of mu squared: MIX is for the basis's means, and SHAPE for its moments weighted by the scores'
# variance. The share of SCORES is from journal/noise.md. The other constants are judgements, between
# precision and privacy.
MIX, GRAM = Share(0.015), Share(0.03)
SCORES, SHAPE = Share(0.1, reads_outcome=True), Share(0.01, reads_outcome=True)
REGRESSIONS, SQUARES = Share(0.05, reads_outcome=True), Share(0.01, reads_outcome=True)

_RIDGE = 0.05
"""Added to the basis's covariance before whitening, to hide a patient whom a few terms single out."""
_REACHES = 4.0  # to the outcome's unit, so that the sketch's ridge hides a patient at a bound
_DRAWS_FOR_SHAPE = 10  # for each column; with fewer, the scores' variance is taken to be the same for all

Index = NDArray[np.intp]


@dataclass(frozen=True)
class _Moments:
    """The mean and covariance of some columns over the patients: with noise, and exact."""

    mean: Floats
    covariance: Floats
    root: Floats  # of the noisy covariance with its ridge
    draws: float
    exact_mean: Floats
    exact_covariance: Floats


def basis(
    noise: Noise, request: ScoreRequest, exact: Message, scales: Scales, effects: Floats
) -> dict[str, Floats]:
    """The summary's arrays for the basis. A column that was replaced by a constant gets no noise."""
    arrays, rows = exact.arrays, scales.total
    released = dict(zip(at.parts(request), arrays["released"].tolist(), strict=True))
    if not released["vectors"]:
        return {}
    free = np.flatnonzero(arrays["levelled"] == 0)[1:]
    first = request.effects.index("subgroup 0") if request.question.subgroups else 0
    subgroups = effects[first - 1 + free[free <= len(request.question.subgroups)]]
    moments = arrays["gram"] / arrays["gram"][0, 0]
    spread = _noisy_moments(
        noise, (GRAM, MIX), moments, free, float(total(scales.patients)), subgroups[:, at.ROWS] / rows
    )
    mean = moments[0].copy()
    mean[free] = np.clip(spread.mean, -6.0, 6.0)
    sent = {"vectors": np.zeros((len(arrays["vectors"]) + 1, len(mean)))}
    sent["vectors"][0] = rows * mean
    if released["matrices"]:
        sent |= _sums(noise, request, exact, scales, (effects[0], subgroups), spread, mean, free)
    if released["regressions"]:
        arms = zip(arrays["regressions"], scales.rows.tolist(), strict=True)
        sent["regressions"] = layout.triangle(
            np.array([_regression(noise, *arm, free, scales.reach) for arm in arms])
        )
    return sent


def _noisy_moments(
    noise: Noise, shares: tuple[Share, Share], moments: Floats, free: Index, patients: float, flags: Floats
) -> _Moments:
    """`flags` are the noisy means of the leading columns, the subgroups. They fix their variances too."""
    mean, count = moments[0, free], len(flags)
    covariance = moments[np.ix_(free, free)] - mean[:, None] * mean
    drawn = sketch(noise, shares[0], covariance, patients)
    stretch = np.ones(len(free))
    stretch[:count] = np.sqrt(flags * (1 - flags) / np.maximum(diagonal(drawn.covariance)[:count], 1e-300))
    noisy = drawn.covariance * (stretch[:, None] * stretch)
    root = cholesky(noisy + _RIDGE * np.eye(len(free))) if len(free) else noisy
    bound = math.sqrt(len(free) - count) / patients
    noisy_mean, _ = _whitened(noise, shares[1], root, mean, flags, bound, 0.0)
    return _Moments(noisy_mean, noisy, root, drawn.draws, mean, covariance)


def _whitened(
    noise: Noise, share: Share, root: Floats, values: Floats, leading: Floats, bound: float, sampling: float
) -> tuple[Floats, float]:
    """The values with noise added in whitened coordinates, and its variance in each of those.

    The first values are replaced by `leading`, which have their noise already.
    """
    if noise.is_off or len(leading) == len(values):
        return np.r_[leading, values[len(leading) :]], 0.0
    count = len(leading)
    known = solve_lower(root, np.r_[leading, values[count:]][:, None])[:count, 0]
    rest = noise.add(share, solve_lower(root, values[:, None])[count:, 0], bound, sampling)
    return matvec(root, np.r_[known, rest.values]), float(rest.variance[0])


def _sums(
    noise: Noise,
    request: ScoreRequest,
    exact: Message,
    scales: Scales,
    effects: tuple[Floats, Floats],
    spread: _Moments,
    mean: Floats,
    free: Index,
) -> dict[str, Floats]:
    """The summary's `vectors`, `matrices` and `crossed`, shrunk in each direction to allow for the noise."""
    rows, (headline, subgroups), size = scales.total, effects, len(free)
    level = np.r_[headline[at.MEANS][1] - headline[at.MEANS][0], headline[at.BIAS] / rows]
    sampling = max(
        float(headline[at.SQUARES][2]), float(total(headline[at.EXPECTED] + headline[at.ONE_EVENT]))
    )
    variance = sampling + float(total(headline[at.NOISE_BY_ARM]))
    means = exact.arrays["vectors"] / exact.arrays["gram"][0, 0]
    covariances = means[:, free] - means[:, :1] * spread.exact_mean
    events = sampling / scales.influence.max()
    shape = _variance_shape(noise, exact.arrays["variance"], spread, free, events)
    shrinkage, added = np.eye(size), np.zeros((size, size))
    if size and not noise.is_off:
        covariances, added = _score_covariances(
            noise, covariances, spread, scales, headline, subgroups, level, sampling
        )
        noisy_covariance = (sampling * spread.covariance + added) / variance
        shrinkage = solve(noisy_covariance + 1e-12 * np.eye(size), spread.covariance).T
        covariances = matmul(covariances, shrinkage.T)
    shrunk = matmul(shrinkage, spread.covariance) if size else shrinkage
    plain = _outer(mean, free, _bordered(1.0, spread.covariance))
    total_noise = sampling * shape + _bordered(variance - sampling, added)
    through = _bordered(1.0, shrinkage)
    vectors = level[:, None] * mean
    vectors[:, free] += covariances
    matrices = [
        rows * _outer(mean, free, _bordered(1.0, shrunk)),
        _outer(mean, free, matmul(matmul(through, total_noise), through.T)),
    ]
    named = 1 + len(request.question.subgroups)
    return {
        "vectors": np.vstack([matrices[0][0], rows * vectors]),
        "matrices": layout.triangle(np.array(matrices)),
        "crossed": np.array([rows * plain[1:named], sampling * _outer(mean, free, shape)[1:named]]),
        **_squares(
            noise, exact.arrays["squares"], spread, free, shrinkage, events * min(SHAPE_ROWS / rows, 1)
        ),
    }


_FURTHEST = 4.0
"""How many times a usual patient's part of the squares is hidden, as for a rare flag. A judgement."""


def _squares(
    noise: Noise, exact: Floats, spread: _Moments, free: Index, shrinkage: Floats, events: float
) -> dict[str, Floats]:
    """The basis's covariance with the squared scores, over their mean, and the variance of its error.

    A patient is about one part in `events` of those squares. The error is in whitened coordinates, and
    includes that of sampling.
    """
    size, events, sent = len(free), max(events, 1.0), np.zeros(len(exact))
    noisy, variance = _whitened(
        noise,
        SQUARES,
        spread.root,
        exact[free],
        np.zeros(0),
        _FURTHEST * math.sqrt(size) / events,
        1 / events,
    )
    if size:
        sent[free] = matvec(shrinkage, noisy)
    kept = min(abs(float(total(diagonal(shrinkage)))) / size, 1.0) if size else 1.0
    return {"squares": sent, "squares_error": np.array([kept * variance + 1 / events])}


def _score_covariances(
    noise: Noise,
    exact: Floats,
    spread: _Moments,
    scales: Scales,
    headline: Floats,
    subgroups: Floats,
    level: Floats,
    sampling: float,
) -> tuple[Floats, Floats]:
    """The basis's covariance with the score and with each bias term, and the covariance of the first's noise.

    A subgroup's entry follows from its noisy effect. The other entries are first adjusted so that the
    regression's slopes stay the same under the noisy covariance matrix. That matrix's noise then changes only
    the weights of the directions.
    """
    rows, count, size = scales.total, len(subgroups), len(spread.mean)
    portion, arms = subgroups[:, at.ROWS] / rows, subgroups[:, at.MEANS]
    own = np.vstack([portion * (arms[:, 1] - arms[:, 0]), subgroups[:, at.BIAS].T / rows])
    leading = own - level[:, None] * portion
    slopes = solve(spread.exact_covariance + _RIDGE * np.eye(size), exact.T)
    agreed = exact + matmul(spread.covariance - spread.exact_covariance, slopes).T
    bound, covariances = math.sqrt((size - count) * scales.influence.max()) / rows, np.zeros_like(exact)
    covariances[0], each = _whitened(
        noise, SCORES, spread.root, agreed[0], leading[0], bound, sampling / (rows * rows)
    )
    for term in np.flatnonzero(level[1:]) + 1:
        covariances[term], _ = _whitened(
            noise, BIAS, spread.root, agreed[term], leading[term], BIAS_REACH * bound, 0.0
        )
    whole = total(headline[at.NOISE_BY_ARM])
    departure = (
        total(subgroups[:, at.NOISE_BY_ARM]) - (2 * subgroups[:, at.SHARED_NOISE] - portion * whole) * portion
    )
    white = np.zeros((size, size))
    white[count:, count:] = each * rows * rows * np.eye(size - count)
    if count:
        root = solve_lower(spread.root[:count, :count], np.diag(np.sqrt(np.maximum(departure, 0.0))))
        white[:count, :count] = matmul(root, root.T)
    added = matmul(matmul(spread.root, white), spread.root.T)
    return covariances, added + sampling * size / spread.draws * spread.covariance


def _variance_shape(noise: Noise, exact: Floats, spread: _Moments, free: Index, events: float) -> Floats:
    """The mean of z z' for z = (1, centred basis), with patients counted by their scores' variance."""
    size, even = len(free) + 1, _bordered(1.0, spread.covariance)
    events = min(events, SHAPE_ROWS)
    if exact[0, 0] <= 0 or draws(noise, SHAPE, size, events) < _DRAWS_FOR_SHAPE * size or size == 1:
        return even
    centre, columns = np.eye(size), np.r_[0, free]
    centre[1:, 0] = -spread.exact_mean
    moments = matmul(matmul(centre, exact[np.ix_(columns, columns)] / exact[0, 0]), centre.T)
    drawn = sketch(noise, SHAPE, moments, events).covariance
    return drawn / drawn[0, 0]


def _regression(noise: Noise, exact: Floats, rows: float, free: Index, reach: float) -> Floats:
    """An arm's sum of z z' with noise, for z = (psi, Y): the basis and the outcome."""
    units = np.r_[np.ones(len(exact) - 1), max(_REACHES * reach, 1.0)]
    moments, free = exact / max(exact[0, 0], 1.0) / (units[:, None] * units), np.r_[free, len(exact) - 1]
    spread = _noisy_moments(noise, (REGRESSIONS, REGRESSIONS), moments, free, rows, np.zeros(0))
    mean = moments[0].copy()
    mean[free] = spread.mean
    return rows * _outer(mean, free, _bordered(1.0, spread.covariance)) * (units[:, None] * units)


def _bordered(corner: float, matrix: Floats) -> Floats:
    joint = np.pad(matrix, (1, 0))
    joint[0, 0] = corner
    return joint


def _outer(mean: Floats, free: Index, centred: Floats) -> Floats:
    """From products of (1, the free columns less their means) to products of all the columns."""
    back = np.zeros((len(mean), len(centred)))
    back[:, 0], back[free, np.arange(1, len(centred))] = mean, 1.0
    return matmul(matmul(back, (centred + centred.T) / 2), back.T)
