"""What a continuous outcome's bounds cut, and what that means for the estimate.

Declared bounds define the outcome, so the result only says how many values they cut. Bounds from the profile
are meant to cut next to none. If they surely cut more, every interval allows for that.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from fedeffect.combining.estimate.types import OutcomeBounds
from fedeffect.combining.sums.types import SiteSums
from fedeffect.disclosure.counts import least_sure
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Z_95, Floats, total
from fedeffect.messages.cohort.distances import FAR_EDGES, FAR_STEP
from fedeffect.messages.request import ScoreRequest

_TO_SHOW, _TO_ALLOW, _TO_ALLOW_FAR = 2.0, 3.0, 4.5
"""Standard deviations of a count's noise. The more that a false alarm costs, the more it takes."""


def cut_allowance(request: ScoreRequest, sites: Sequence[SiteSums]) -> float:
    """How far cutting could move a mean, were the values all in the smaller arm, at their bins' ends."""
    outcome = request.encoding.outcome
    if outcome.bounds_from != "profile":
        return 0.0
    excess = _sure_counts(sites, _TO_ALLOW)[0]
    excess += dot(_sure_counts(sites, _TO_ALLOW_FAR)[1:], FAR_EDGES * FAR_STEP)
    low, high = outcome.bounds
    smaller = min(sum(site.arm_rows[arm] for site in sites) for arm in (0, 1))
    return float(excess) * (high - low) / smaller


def outcome_bounds(request: ScoreRequest, sites: Sequence[SiteSums]) -> OutcomeBounds | None:
    if request.question.outcome_type != "continuous":
        return None
    outcome = request.encoding.outcome
    counts, variance = _pooled(sites)
    most = max(int(counts[0]), 0) + math.ceil(Z_95 * math.sqrt(variance))
    shown = int(_sure_counts(sites, _TO_SHOW)[0])
    return OutcomeBounds(*outcome.bounds, outcome.bounds_from, shown or None, most)


def cut_warnings(request: ScoreRequest, sites: Sequence[SiteSums]) -> Iterator[str]:
    if request.question.outcome_type != "continuous":
        return
    outcome = request.encoding.outcome
    patients = max(_sure_counts(sites, _TO_ALLOW)[0], total(_sure_counts(sites, _TO_ALLOW_FAR)[1:]))
    if patients:
        low, high = outcome.bounds
        meaning = "Every figure is for the outcome so limited."
        if outcome.bounds_from == "profile":
            meaning = (
                "The intervals allow for that. To narrow them, add `outcome_bounds = [lowest, highest]`."
            )
        yield (
            f"For about {patients:,.0f} patients, {request.question.outcome!r} lies outside {low:g} to "
            f"{high:g} and counts as the nearer bound. {meaning}"
        )


def _pooled(sites: Sequence[SiteSums]) -> tuple[Floats, float]:
    """The network's counts, and the variance of the noise in each."""
    counts = total([site.cut for site in sites if site.cut is not None], 0)
    return counts, math.fsum(site.cut_noise for site in sites)


def _sure_counts(sites: Sequence[SiteSums], deviations: float) -> Floats:
    """The network's counts, with 0 for each that noise could have made."""
    counts, variance = _pooled(sites)
    return np.where(counts >= least_sure(variance, deviations), counts, 0.0)
