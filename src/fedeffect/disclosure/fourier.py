"""Noise on the sums over the Fourier features.

So many sinusoids amount to a fine histogram, whose outer cells hold few patients. But each sinusoid lies
within plus or minus 1 for everyone, so equal noise on every sum hides a rare patient as well as a usual one.
"""

import math

import numpy as np

from fedeffect.disclosure.noise import Noise, Share
from fedeffect.disclosure.scales import Scales
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.messages.score.modifier_features import ModifierFeatures

# Shares of mu squared, for the cells' counts, the features' sums, and their sums with the scores. They are
# judgements.
CELLS, MIX, SCORES = Share(0.005), Share(0.01), Share(0.05, reads_outcome=True)


def fourier(
    noise: Noise, features: ModifierFeatures, exact: Message, scales: Scales, variance: float
) -> dict[str, Floats]:
    """`variance` is that of the scores' total.

    A sinusoid's mean square is a half, so a patient's features have a squared length of half their number.
    """
    length, sums = math.sqrt(features.size / 2), exact.arrays["fourier"]
    rows_a_patient = scales.rows_each
    cells = noise.add(CELLS, exact.arrays["fourier_cells"], math.sqrt(len(features.axes)) * rows_a_patient)
    mix = noise.add(MIX, sums[0], length * rows_a_patient)
    scores = noise.add(SCORES, sums[1], length * math.sqrt(scales.influence.max()), variance / 4)
    return {
        "fourier": np.array([mix.values, scores.values]),
        "fourier_cells": np.rint(cells.values),
        "fourier_noise": np.array([each.variance[0] for each in (cells, mix, scores)]),
    }
