"""The layout of the *pilot round*: a Census that scores the cohort, and tells only how much patients add.

A patient's *contribution* is what all of her rows add to one sum. It grows as her rows do in a sum of
weights, but only as their root in a sum of residuals. So where some patients have many rows, each sum's limit
and noise are set by its own contributions. journal/limits-by-rehearsal.md has the trials.
"""

from dataclasses import replace
from functools import lru_cache

import numpy as np

from ...exact.maths import Floats
from ...messages.score.plan import Measure, ScorePlan, SumKind
from ...messages.score.sealed import COMMON, part
from ...messages.sums import Layout, Part

RUNGS = np.ldexp(1.0, np.arange(10))
"""The limits that are tried, as multiples of the least. At each, the part "swings" counts a patient whose
contribution reaches it as 1, and any other as the fourth power of her share of it."""
_NOISE = 1.5  # patients


@lru_cache(maxsize=4)
def pilot_layout(plan: ScorePlan) -> Layout:
    measures = plan.measures()
    effects = (part(f"effect {each.name}", effect_limits(each)) for each in measures)
    return Layout((*map(_contributions, measures), *effects))


def effect_limits(measure: Measure) -> Floats:
    """The most that a patient adds to the part "effect": some of the rows, and the sum of their effects."""
    return measure.least_sum_bounds[[SumKind.ROWS, SumKind.EFFECTS], 0]


def _contributions(measure: Measure) -> Part:
    plain = part(f"swings {measure.name}", np.full((len(SumKind), 2, len(RUNGS)), _NOISE))
    return replace(plain, family="swings", common=COMMON * _NOISE)
