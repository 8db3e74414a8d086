"""Noise on a covariance matrix that leaves it a covariance matrix.

What is sent is the covariance of k made-up patients, drawn from a normal law with the true covariance. A
patient at Mahalanobis distance z changes that law by z^2 / n, which costs k z^4 / (2 n^2) of mu squared. A
usual z^2 is the number of columns. A small ridge bounds it for a patient whom some columns single out.
"""

import math
from dataclasses import dataclass

import numpy as np

from fedeffect.disclosure.noise import SAMPLING_SHARE, Noise, Share
from fedeffect.exact.linalg import cholesky, matmul
from fedeffect.exact.maths import Floats

# Both limits are judgements, between a usable matrix and the privacy that it costs.
_LEAST_DRAWS, _DRAWS_PER_COLUMN = 20, 4  # with fewer, the matrix would be of no use
_MARGIN = 6.0  # standard deviations by which the draws' smallest singular value may fall below its usual size


@dataclass(frozen=True)
class Sketch:
    covariance: Floats
    draws: float


def draws(noise: Noise, share: Share, columns: int, patients: float) -> float:
    """How many made-up patients the share allows."""
    allowed = 2 * noise.allowed(share) * patients * patients / (columns * columns)
    return math.inf if noise.is_off else 1 / (1 / allowed + SAMPLING_SHARE / patients)


def sketch(noise: Noise, share: Share, covariance: Floats, patients: float) -> Sketch:
    """Drawn by Bartlett's decomposition, whose cost does not grow with k. A tiny site exceeds the share."""
    size = len(covariance)
    if noise.is_off or not size:
        return Sketch(covariance, math.inf)
    count = max(draws(noise, share, size, patients), _LEAST_DRAWS + _DRAWS_PER_COLUMN * size)
    noise.charge(share, count * size * size / (2 * patients * patients))
    ridge = math.sqrt(count / 2) / patients * np.eye(size)
    normal = noise.normal((size, size))
    chi = np.sqrt(count - 0.5 - np.arange(size)) + np.diag(normal) / math.sqrt(2)
    made_up = matmul(cholesky(covariance + ridge), np.tril(normal, -1) + np.diag(chi))
    # As much of the ridge is taken off again as is sure to leave no negative variance.
    least = max(1 - (math.sqrt(size) + _MARGIN) / math.sqrt(count), 0.0)
    return Sketch(matmul(made_up, made_up.T) / count - least * least * ridge, count)
