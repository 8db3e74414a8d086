"""The bias that an outcome may keep, from codes that a small cohort could not learn.

The evidence is how far weighting moved it. The main outcome needs less, since its model gives evidence too. A
negative control gets none, since it is there to show bias. journal/sparse-doubts.md has the trials.
"""

import math

from ...combining.totals.figures import Pooled
from ...combining.totals.ratios import TwoArms
from ...exact.maths import total
from ...messages.learner.bias_rule import unlearned_beyond_weighting
from ...messages.pooled import PooledScore
from ...messages.score.plan import Measure

_BY_MODEL = 0.6  # up to this share, the main outcome's own evidence is enough


def unlearned_shares(request: PooledScore) -> dict[int, float]:
    """By the outcome's number: its bias, as a share of `weighting_move`."""
    if request.sparse is None:
        return {}
    other = unlearned_beyond_weighting(request.sparse.information)
    main = max(other - _BY_MODEL, 0.0) / (1 - _BY_MODEL)
    return dict(enumerate([main] + [other] * len(request.question.secondary_outcomes or ())))


def weighting_move(totals: Pooled, measure: Measure, risks: TwoArms) -> float:
    """How far weighting raised the difference in risks. The main outcome lends its times at risk."""
    own = totals.course(measure)
    main = totals.course(totals.plan.headline)
    events = totals.part(f"events {measure.name}")
    times = totals.part("time at risk")
    if not (own and main and events and times) or times.values.min() <= 0:
        return 0.0
    weighted = own.rates.values * own.rates.denominators / main.rates.denominators
    control, treated = weighted - events.values / times.values
    rates = max(float(total(weighted)), 2 * math.sqrt(total(own.rates.noise)), 1e-9)
    return float((treated - control) * max(float(total(risks.values)), 0.0) / rates)
