"""The means of a subgroup that the covariates do not decide.

A small site can hardly fit weights for it, so an arm's may add up to more or less than its size. They are
scaled to that size, and the arm's weighted residuals with them.
"""

from dataclasses import replace

import numpy as np

from fedeffect.combining.totals.batches import Noisy
from fedeffect.combining.totals.ratios import TwoArms
from fedeffect.exact.maths import Floats
from fedeffect.messages.score.sealed import DENOMINATORS, NUMERATORS, SQUARED_WEIGHTS


def normalised(arms: TwoArms, means: Noisy, sizes: Noisy) -> TwoArms:
    size = np.maximum(means.values[DENOMINATORS], 1.0)
    weights, predicted = sizes.values
    noise = sizes.variances[0] + means.variances[DENOMINATORS]
    excess = beyond_chance(weights - size, noise + np.maximum(means.values[SQUARED_WEIGHTS] - size, 0.0))
    factors = size / np.maximum(size + excess, np.minimum(np.sqrt(noise) + 1, size))
    return replace(
        arms,
        values=arms.values + (factors - 1) * (means.values[NUMERATORS] - predicted) / size,
        sampling=arms.sampling * factors[:, None] * factors,
        noise=arms.noise * factors * factors,
    )


def beyond_chance(values: Floats, variances: Floats) -> Floats:
    """Each, shrunk towards 0 as far as chance could explain it."""
    squares = values * values
    return values * squares / np.maximum(squares + variances, 1e-12)
