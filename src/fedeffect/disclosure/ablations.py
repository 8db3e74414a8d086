"""Noise on the ablations: what a site's models predict that leaving some covariates out would do."""

import math

import numpy as np

from fedeffect.disclosure.noise import Noise, Share
from fedeffect.disclosure.scales import Scales
from fedeffect.exact.maths import Floats, total

# The shares of mu squared are judgements, and small because these figures only inform an allowance.
SPREADS, BIASES = Share(0.005, reads_outcome=True), Share(0.005, reads_outcome=True)


def ablations(noise: Noise, exact: Floats, site: Scales) -> Floats:
    """`exact` has a row for each set of covariates: the bias, two standard deviations, and the bias's own.

    A patient moves each of the two about as much as a regression's slope. The bias is at most their product,
    so its sensitivity is each deviation's times the size of the other. A last column gives the standard
    deviation of the noise on the bias.
    """
    weight, patients = float(total(site.weight)) / 2, float(total(site.patients))
    moves = np.sqrt([weight, float(total(site.influence)) / 2 / weight]) / patients
    spreads = noise.add(SPREADS, exact[:, 1:3], moves * math.sqrt(2 * len(exact)), patients * moves * moves)
    sizes = np.abs(spreads.values)
    move = total(moves[::-1] * (sizes + np.sqrt(spreads.variance)))
    biases = noise.add(BIASES, exact[:, ::3].T, move * math.sqrt(2 * len(exact)), patients * move * move)
    return np.column_stack([biases.values[0], spreads.values, biases.values[1], np.sqrt(biases.variance[0])])
