"""Kernel ridge regression of the scores on the Fourier features, with the kernel's spectrum learned.

The frequencies are seeded before any site answers. Afterwards, each feature's log prior variance is fitted by
marginal likelihood, as a linear function of the modifiers that it reads and of its log frequencies.

Only `predict` uses this, so it may use floating-point BLAS. See journal/fourier-effects.md.

Constants that name no source are judgements, with no recorded tuning.
"""

from dataclasses import dataclass

import numpy as np

from ...exact.maths import Floats
from ...messages.score.modifier_features import ModifierFeatures

_FIRST_VARIANCE = 1e-4  # the prior centre of a low frequency's variance, over a score's
_MOST_STEPS, _CLOSE = 30, 0.01  # Fisher scoring stops after so many steps, or at so small a decrement
_LIFT = 0.35
"""For intervals, each log prior variance is raised by this share of its own posterior variance. Tuned in
journal/fourier-effects.md."""
_SLOW, _QUICKER, _MORE_MODIFIERS = 0.6, 0.5, 2.0
"""The variance that no feature expresses is extrapolated from the last ones. Higher frequencies are taken to
add half as much as all but the lowest 60% do, and four or more modifiers together twice as much as three.
journal/fourier-effects.md tuned the first and the last."""


@dataclass(frozen=True)
class KernelPosterior:
    slope: Floats
    covariance: Floats
    omitted: float
    """The variance, over patients, of the part of the effect that no slope can express."""


def regress(
    features: ModifierFeatures, gram: Floats, pull: Floats, noise: Floats, score_variance: float
) -> KernelPosterior:
    """The posterior of the features' coefficients.

    `pull` is their covariance with the scores: `gram` times the slope, plus an error with covariance `noise`.
    """
    lower = np.linalg.cholesky(noise)
    whitened = np.linalg.solve(lower, np.column_stack([gram, pull]))
    joint = whitened.T @ whitened
    information, evidence = joint[:-1, :-1], joint[:-1, -1]
    traits, centre = _traits(features)
    centre += np.log(_FIRST_VARIANCE * score_variance)

    def judged(theta: Floats, lift: Floats | float = 0.0) -> tuple[float, Floats, Floats]:
        root = np.exp(np.minimum(centre + traits @ theta + lift, np.log(100 * score_variance)) / 2)
        precision = np.eye(len(root)) + root[:, None] * information * root
        inverse, target = np.linalg.inv(precision), root * evidence
        return (
            (target @ inverse @ target - np.linalg.slogdet(precision)[1] - theta @ theta) / 2,
            root,
            inverse,
        )

    theta = np.zeros(traits.shape[1])
    best, root, inverse = judged(theta)
    for _ in range(_MOST_STEPS):  # Fisher scoring, with the average of observed and expected information
        mode, determined = inverse @ (root * evidence), np.eye(len(root)) - inverse
        gradient = traits.T @ (mode * mode - np.diag(determined)) / 2 - theta
        curvature = determined * (determined + np.outer(mode, mode)) / 4
        doubt = np.linalg.inv(traits.T @ curvature @ traits + np.eye(len(theta)))
        step = doubt @ gradient
        for length in 0.5 ** np.arange(8):
            if (tried := judged(theta + length * step))[0] > best:
                theta, (best, root, inverse) = theta + length * step, tried
                break
        if step @ gradient < _CLOSE:
            break
    slope = root * (inverse @ (root * evidence))
    # The likeliest variances are too small where the signal is spread thinly. The interval takes larger ones.
    _, root, inverse = judged(theta, _LIFT * (traits @ doubt * traits).sum(axis=1))
    covariance = root[:, None] * inverse * root
    return KernelPosterior(slope, covariance, _omitted(features, gram, np.outer(slope, slope) + covariance))


def _traits(features: ModifierFeatures) -> tuple[Floats, Floats]:
    """The regressors of the log prior variances, scaled for standard normal coefficients, and the mean."""
    reads, speeds = np.zeros((2, features.size, len(features.axes)))
    groups = np.zeros((features.size, len(features.groups)))
    for at, (group, part) in enumerate(features.parts()):
        reads[part, group.support], groups[part, at] = 1, 1
        speeds[part, group.numbers] = np.square(group.frequencies)
    speed, joint = np.log1p(speeds.sum(axis=1))[:, None], reads.sum(axis=1)[:, None] - 1
    columns = [np.full_like(speed, 3), joint, 0.7 * speed, 1.5 * reads, 0.5 * np.log1p(speeds)]
    return np.hstack([*columns, 1.5 * groups, 0.3 * groups * speed]), -1.5 * (joint + speed)[:, 0]


def _omitted(features: ModifierFeatures, gram: Floats, squares: Floats) -> float:
    def beyond(share: float) -> float:
        """The effect's expected variance off this share of the features of one or two modifiers."""
        kept = np.concatenate(
            [(np.arange(len(g)) < max(share * len(g), 1)) & (len(g.support) < 3) for g in features.groups]
        )
        ridged = gram[np.ix_(kept, kept)] + 1e-6 * np.eye(int(kept.sum()))
        left = gram - gram[:, kept] @ np.linalg.solve(ridged, gram[kept])
        return max(float((left * squares).sum()), 0.0)

    return _QUICKER * beyond(_SLOW) + _MORE_MODIFIERS * beyond(1.0)
