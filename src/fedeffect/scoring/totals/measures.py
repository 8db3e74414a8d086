"""What some rows add to the parts of one measure."""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.rows import Ending, FollowUp
from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import FINE_EDGES, FURTHEST, Measure
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.scoring.totals.ratios import ratio_sums
from fedeffect.scoring.totals.weighted import ONE, Named, WeightedRows, Whole, rounded, summed
from fedeffect.study.conditions import Mask


@dataclass(frozen=True)
class Modelled:
    """An outcome with a model. Arm a's doubly robust score is members x means[a] + weight x residual."""

    means: Floats  # (2, rows)
    residual: Floats
    recorded: Floats
    """The inverse of a row's chance of having the outcome recorded, or 0 if it has not."""


def modelled_means(measure: Measure, rows: WeightedRows, outcome: Modelled) -> Whole:
    share = rows.share_within(measure.most_rows)
    members = rows.members * share
    recorded = replace(rows, weights=rows.weights * share * outcome.recorded, retention=None)
    weights = recorded.limited(measure.furthest, outcome.residual).weights
    scores = members * outcome.means + rows.arms * (weights * outcome.residual)
    return ratio_sums(rows, np.stack([members, members]), scores, weights)


def weighted_means(rows: WeightedRows, values: Floats) -> Whole:
    weights = rows.arms * rows.weights
    return ratio_sums(rows, weights, weights * values, rows.weights)


def hazard_sums(measure: Measure, rows: WeightedRows, follow_up: FollowUp) -> Named:
    """Weighted events and time at risk: in all for their variance, and by interval for their course."""
    weights = rows.weights
    edges = measure.edges
    ends = np.searchsorted(FINE_EDGES, edges)
    scale = floats(measure.plan.time_scale)[ends] if measure.outcome == 0 else edges
    last = np.maximum(np.searchsorted(edges, follow_up.lived - 1 / ONE) - 1, 0)
    had_event = follow_up.ending == Ending.EVENT
    had_competing = follow_up.ending == Ending.COMPETING

    events = np.zeros(len(weights))
    time_at_risk = np.zeros(len(weights))
    intervals = np.empty((3, 2, len(edges) - 1), np.int64)
    timing = np.zeros((2, 2, len(edges) - 1), np.int64)
    for at in range(len(edges) - 1):
        middle = (ends[at] + ends[at + 1]) // 2
        current = weights if rows.retention is None else weights * rows.retention[middle]
        lived = np.clip((follow_up.lived - edges[at]) / (edges[at + 1] - edges[at]), 0.0, 1.0)
        struck = had_event & (last == at)
        removed = had_competing & (last == at)
        events += current * struck
        time_at_risk += current * lived * (scale[at + 1] - scale[at])
        in_arms = rows.arms * current
        intervals[sealed.EVENTS, :, at] = summed(rounded(in_arms[:, struck]))
        intervals[sealed.COMPETING, :, at] = summed(rounded(in_arms[:, removed]))
        intervals[sealed.EXPOSED, :, at] = summed(rounded(in_arms * np.where(struck | removed, 1.0, lived)))
        if measure.is_headline:
            for kind, ended in ((sealed.EVENTS, struck), (sealed.COMPETING, removed)):
                timing[kind, :, at] = summed(rounded(in_arms[:, ended] * (lived[ended] - 0.5)))
    return {
        "timing": timing.ravel(),
        "rates": ratio_sums(rows, rows.arms * time_at_risk, rows.arms * events, weights),
        "intervals": intervals.ravel(),
    }


def crude_sum(measure: Measure, rows: WeightedRows, values: Floats | Mask) -> Whole:
    """Each arm's unweighted sum, in which no patient counts for more than the noise can hide."""
    furthest = np.full(2, FURTHEST * COUNT_NOISE * measure.plan.rows_each)
    counted = floats(values) * rows.inside
    return summed(rounded(rows.arms * (counted * np.minimum(rows.room(counted, furthest), 1.0))))
