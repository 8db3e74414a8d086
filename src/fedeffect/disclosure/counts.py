"""Noise on counts of patients, and on the crude tallies that a paper reports."""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.disclosure.noise import Noise, Noisy, Share
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import SMALLEST_CELL, Limits

# Shares of mu squared. They are judgements, which leave a count out by 5 to 10 patients: journal/noise.md.
EVENTS = Share(0.03, reads_outcome=True)
CRITERIA = Share(0.02)
"""A patient is excluded by one criterion at most, so all of their counts share this."""
SUBGROUP_EVENTS, SUBGROUP_ARMS = Share(0.02, reads_outcome=True), Share(0.01)


_LEAST_DEVIATIONS = 2.5
"""Standard deviations of noise that a count must exceed to be shown; a judgement, between invented and hidden
counts."""


def sent(noise: Noise, share: Share, exact: ArrayLike, bound: float, limits: Limits) -> Floats:
    """Counts with noise added, as `shown` rounds and suppresses them."""
    return shown(noise.add(share, exact, bound), exact, limits)


def shown(noisy: Noisy, exact: ArrayLike, limits: Limits) -> Floats:
    """Rounded noisy counts. A true zero stays zero, and a count that noise could have made becomes zero."""
    least = np.maximum(_LEAST_DEVIATIONS * np.sqrt(noisy.variance), limits.min_cell)
    return np.rint(noisy.values) * ((floats(exact) > 0) & (noisy.values >= least))


def least_sure(variance: float, deviations: ArrayLike) -> Floats:
    """The noisy count from which a group surely has patients, and more of them than a small cell."""
    if variance == 0:
        return np.ones_like(floats(deviations))
    error = math.sqrt(variance)
    return np.maximum(floats(deviations) * error, max(SMALLEST_CELL + 2 * error, 2 * SMALLEST_CELL - 2))


def excluded(noise: Noise, exact: Message, limits: Limits) -> dict[str, NDArray[Any]]:
    """The rows that each criterion excludes, and the variance of the noise in each count."""
    return {
        "excluded": sent(noise, CRITERIA, exact.arrays["excluded"], 1.0, limits).astype(np.int64),
        "excluded_noise": noise.variance(CRITERIA, [1.0]),
    }
