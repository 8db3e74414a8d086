"""Room for heavy weights, where a few patients of one arm stand for many of the other.

A patient's limit grows with the noise, and the noise with the sampling error. If that error is reckoned from
even weights, the limit takes most of the weight from those few. The estimate then rests on the outcome's
model, whose error no interval counts. journal/bugs/limits-assumed-even-weights.md has the trials.
"""

import numpy as np
from msgspec.structs import replace

from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import tilt
from fedeffect.messages.score.odds import DOUBLINGS
from fedeffect.messages.score.plan import Measure, PopulationPlan, ScorePlan


def with_room_for_weights(plan: ScorePlan, models: SharedModels, counts: Floats) -> ScorePlan:
    """`counts` is the Census's part "odds"."""
    measures = plan.measures()[: len(plan.populations)]
    rows = (0 if each.subgroup is None else 1 + each.subgroup for each in plan.populations)
    populations = (
        _with_room(each.if_even, models, counts[row]) for each, row in zip(measures, rows, strict=True)
    )
    return replace(plan, populations=tuple(populations))


def _with_room(measure: Measure, models: SharedModels, patients: Floats) -> PopulationPlan:
    """An arm needs it if the weight that it would lose could move the effect by a standard error."""
    if not patients.any():
        return measure.whom
    odds = np.ldexp(models.treated_share / (1 - models.treated_share), DOUBLINGS)
    propensity = odds / (1 + odds)
    held = models.held(propensity)
    shares = patients * floats([1 - propensity, propensity])
    shares /= total(shares)[:, None]
    weights = tilt(held, measure.whom.estimand) / floats([1 - held, held])
    weights *= (measure.usual_weight / total(shares * weights))[:, None]

    kept = np.minimum(weights, measure.furthest[:, None])
    lost = measure.patients * total(shares * (weights - kept))
    is_short = lost * lost > total(measure.patients * total(shares * kept * kept))
    if not is_short.any():
        return measure.whom
    effects = total(shares * weights * weights) / np.square(measure.usual_weight)
    control, treated = np.where(is_short, effects, 1.0).round(2).clip(1.0).tolist()
    return replace(measure.whom, design_effects=(control, treated))
