"""Moves the allowance for patients whom an arm never has to the profiles that are like them."""

import math
from dataclasses import replace

import numpy as np

from ...combining.totals.effect_function import EffectFunction, Regression
from ...combining.totals.positivity import MOST_WITHOUT_CHOICE
from ...combining.totals.reading import Reading, furthest_mean
from ...exact.maths import Floats, total

_SURE = 2.0  # standard deviations of the noise


def beyond_usual_allowance(reading: Reading, scores: Regression, places: list[int], values: Floats) -> Floats:
    """How much more than the headline each profile must allow, or how much less, given its features."""
    part = reading.totals.part("unlikely")
    assert part is not None
    barred = reading.barred_bands * (part.values[..., 0] > _SURE * np.sqrt(part.variances[..., 0]))
    if not barred.any():
        return np.zeros(len(values))
    sums = total(total(part.values * barred[..., None], 0), 0)
    noise = math.sqrt(total((part.variances[..., 0] * barred * barred).ravel()))
    usual = min(float(sums[0] / scores.scales[0] / scores.rows), 1.0)
    of_barred = replace(scores, pull=sums, pull_noise=noise, score_variance=usual, spread=1.0)
    shares = np.clip(EffectFunction.fit(of_barred.of(places)).cautious.at(values), 0.0, 1.0)

    measure = reading.totals.plan.headline
    in_headline = min(reading.extrapolated(measure), usual * furthest_mean(measure))
    is_counted = (shares > MOST_WITHOUT_CHOICE) | (in_headline > 0)
    return shares * is_counted * furthest_mean(measure) - in_headline
