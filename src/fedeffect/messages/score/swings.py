"""The layout of the *rehearsal*: a Census that scores the cohort, and tells only how much patients add.

A patient's *swing* is what all of her rows add to one sum. It grows as her rows do in a sum of weights, but
only as their root in a sum of residuals. So where some patients have many rows, each sum's limit and noise
are set by its own swings. journal/limits-by-rehearsal.md has the trials.
"""

from dataclasses import replace
from functools import lru_cache

import numpy as np

from fedeffect.exact.maths import Floats
from fedeffect.messages.score.plan import Measure, ScorePlan, Swing
from fedeffect.messages.score.sealed import COMMON, part
from fedeffect.messages.sums import Layout, Part

RUNGS = np.ldexp(1.0, np.arange(10))
"""The limits that are tried, as multiples of the least. At each, the part "swings" counts a patient whose
swing reaches it as 1, and any other as the fourth power of her share of it."""
_NOISE = 1.5  # patients


def standing(swings: Floats) -> Floats:
    """(..., rungs, patients), from swings in multiples of the least limit."""
    return np.square(np.square(np.minimum(swings[..., None, :] / RUNGS[:, None], 1.0)))


@lru_cache(maxsize=4)
def rehearsal_layout(plan: ScorePlan) -> Layout:
    measures = plan.measures()
    effects = (part(f"effect {each.name}", effect_limits(each)) for each in measures)
    return Layout((*map(_swings, measures), *effects))


def effect_limits(measure: Measure) -> Floats:
    """The most that a patient adds to the part "effect": some of the rows, and the sum of their effects."""
    return measure.least_swings[[Swing.ROWS, Swing.EFFECTS], 0]


def _swings(measure: Measure) -> Part:
    plain = part(f"swings {measure.name}", np.full((len(Swing), 2, len(RUNGS)), _NOISE))
    return replace(plain, family="swings", common=COMMON * _NOISE)
