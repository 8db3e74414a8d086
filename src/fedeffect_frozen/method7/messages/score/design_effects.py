"""Room for heavy weights, where a few patients of one arm stand for many of the other.

A patient's limit grows with the noise, and the noise with the sampling error. If that error is reckoned from
even weights, the limit takes most of the weight from those few. The estimate then rests on the outcome's
model, whose error no interval counts. journal/bugs/limits-assumed-even-weights.md has the trials.
"""

from typing import Annotated

import numpy as np
from msgspec import Meta

from ...exact.maths import Floats, floats, total
from ...messages.learner.models import held_propensity
from ...messages.learner.regressions import tilt
from ...study.model import Estimand

DOUBLINGS = np.arange(-10, 11)
"""Of the usual odds of treatment. A patient is shared between the two that are on either side of her own."""

OddsCounts = Annotated[
    tuple[Annotated[int, Meta(ge=0)], ...], Meta(min_length=len(DOUBLINGS), max_length=len(DOUBLINGS))
]
"""The patients at each of the `DOUBLINGS`."""


def design_effects(
    counts: OddsCounts, cohort: tuple[float, float], estimand: Estimand, patients: Floats, limits: Floats
) -> Floats:
    """Each arm's, if the weight that `limits` would take from it could move the effect by a standard error.

    The usual odds are those of the `cohort`'s arms. `limits` are in each arm's mean weights.
    """
    if not any(counts):
        return np.ones(2)
    control, treated = np.maximum(cohort, 1.0).tolist()
    odds = np.ldexp(treated / control, DOUBLINGS)
    propensity = odds / (1 + odds)
    held = held_propensity(propensity, treated / (control + treated))
    shares = floats(counts) * floats([1 - propensity, propensity])
    shares /= total(shares)[:, None]
    weights = tilt(held, estimand) / floats([1 - held, held])
    weights /= total(shares * weights)[:, None]

    kept = np.minimum(weights, limits[:, None])
    lost = total(shares * (weights - kept))
    is_short = lost * lost > total(total(shares * kept * kept) / np.maximum(patients, 1.0))
    return np.where(is_short, total(shares * weights * weights), 1.0).clip(1.0)
