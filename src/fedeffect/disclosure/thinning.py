"""Subsampling, for figures that cannot carry noise: each study leaves out a secret share of the patients.

Those figures are all that is not a sum: quantiles, learned terms and a neural network's weights. Two studies
then differ in many patients, so their difference does not isolate one.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.disclosure.noise import Noise
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Stream, drawn_below, hash64
from fedeffect.messages.protocol import Limits

IN_SHAPES = 0.95
"""The share of patients kept. It is a judgement, and journal/shared-models-privacy.md measures what it
hides."""
IN_FORMULAS = 0.5
"""The share behind a formula's quantiles, which then tell about as much as a decision does."""


def is_kept(places: NDArray[np.intp], share: float, limits: Limits, study: object) -> NDArray[np.bool_]:
    """For patients at these places in the cohort. Any JSON value may name the study."""
    if Noise(limits).is_off:
        return np.ones(len(places), bool)
    return drawn_below(places, hash64("thinning", limits.secret, study), int(share * 2**64))


def some_of(values: Floats, count: int, limits: Limits, about: object) -> Floats:
    """So many of them, in their order. They are drawn afresh for each `about`."""
    if Noise(limits).is_off or count >= len(values):
        return values
    draws = Stream("thinning", limits.secret, about).bits(len(values))
    return values[draws < np.partition(draws, count)[count]]
