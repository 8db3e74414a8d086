"""The bias that an outcome may keep, from codes that a small cohort could not learn.

The evidence is how far weighting moved it. A negative control gets none, since it is there to show bias.
journal/small-omop-studies.md has the trials.
"""

import math

from ...combining.totals.figures import Pooled
from ...combining.totals.ratios import TwoArms
from ...exact.maths import total
from ...messages.pooled import PooledScore
from ...messages.score.plan import Measure

_UNLEARNED = 0.3  # the bias that rare codes leave, over what weighting removes
_SCARCE = 710.0  # the information on treatment above which they leave less
_FURTHEST_MOVE = 2.0
"""In standard errors. A further move comes from covariates that are strong enough to be learned in full."""


def unlearned_shares(request: PooledScore) -> dict[int, float]:
    """By the outcome's number: its bias, as a share of `weighting_move`."""
    if request.sparse is None:
        return {}
    scarcity = _SCARCE / max(request.sparse.information, _SCARCE)
    share = _UNLEARNED * scarcity * scarcity
    return dict.fromkeys(range(1 + len(request.question.secondary_outcomes or ())), share)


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
    move = float((treated - control) * max(float(total(risks.values)), 0.0) / rates)
    return math.copysign(min(abs(move), _FURTHEST_MOVE * risks.standard_error()), move)
