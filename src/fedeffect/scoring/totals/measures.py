"""What some rows add to the parts of one measure."""

from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from fedeffect.cohort.rows import Ending, FollowUp, Places
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import FINE_EDGES, FURTHEST, Measure
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.scoring.totals.ratios import ratio_sums
from fedeffect.scoring.totals.weighted import ONE, Named, WeightedRows, Whole, rounded, summed
from fedeffect.study.conditions import Mask

WIDTHS = np.diff(floats(FINE_EDGES))


@dataclass(frozen=True)
class Modelled:
    """An outcome with a model. Arm a's doubly robust score is members x means[a] + weight x residual."""

    means: Floats  # (2, rows)
    residual: Floats
    recorded: Floats
    """The inverse of a row's chance of having the outcome recorded, or 0 if it has not."""


def modelled_means(measure: Measure, rows: WeightedRows, outcome: Modelled) -> Whole:
    share = rows.share_within(measure.most_rows)
    if not rows.first.all():  # the noise allows for so many rows only if their predictions are near the mean
        away = rows.members * np.abs(outcome.means - measure.what.mean).max(axis=0) / measure.what.reach
        share = np.minimum(share, rows.room(away, np.full(2, measure.most_rows / 2)))
    members = rows.members * share
    recorded = replace(rows, weights=rows.weights * share * outcome.recorded, retention=None)
    weights = recorded.limited(measure.furthest, outcome.residual).weights
    scores = members * outcome.means + rows.arms * (weights * outcome.residual)
    described = replace(recorded, weights=weights).limited(FURTHEST * measure.rows_noise).weights
    return ratio_sums(rows, np.stack([members, members]), scores, described)


def weighted_means(rows: WeightedRows, values: Floats) -> Whole:
    weights = rows.arms * rows.weights
    return ratio_sums(rows, weights, weights * values, rows.weights)


def last_interval(lived: Floats) -> Places:
    """The fine interval in which each row's follow-up ended."""
    return np.maximum(np.searchsorted(FINE_EDGES, lived - 1 / ONE) - 1, 0)


def hazard_sums(measure: Measure, rows: WeightedRows, follow_up: FollowUp) -> Named:
    """Weighted events and time at risk: in all for their variance, and by interval for their course.

    A weight changes from one fine interval to the next, even where the measure's own intervals are coarse.
    """
    edges = measure.edges
    lengths = np.diff(edges)
    ends = np.searchsorted(FINE_EDGES, edges)
    scale = floats(measure.plan.time_scale)[ends] if measure.outcome == 0 else edges
    weights = rows.weights * (np.ones((len(WIDTHS), 1)) if rows.retention is None else rows.retention)
    spans = rows.clock.spans[:, None]

    def by_interval(fine: Floats) -> Floats:
        return floats(
            [total(fine[start:stop], 0) / total(spans[start:stop], 0) for start, stop in pairwise(ends)]
        )

    times = rows.clock.shares(follow_up.lived) * spans
    exposed = by_interval(weights * times)
    time_at_risk = total(exposed * np.diff(scale)[:, None], 0)

    events = np.zeros(len(time_at_risk))
    intervals = np.empty((3, 2 * len(lengths)), np.int64)
    timing = np.empty((2, 2 * len(lengths)), np.int64)
    for kind, ending in ((sealed.EVENTS, Ending.EVENT), (sealed.COMPETING, Ending.COMPETING)):
        ended = np.flatnonzero(follow_up.ending == ending)
        last = last_interval(follow_up.lived[ended])
        final = weights[last, ended]
        places = np.searchsorted(ends, last, side="right") - 1
        lived = np.clip((follow_up.lived[ended] - edges[places]) / lengths[places], 0.0, 1.0)
        exposed[places, ended] += final * (1 - by_interval(times[:, ended])[places, np.arange(len(ended))])
        cells = places + len(lengths) * rows.treated[ended]
        intervals[kind] = np.bincount(cells, rounded(final), 2 * len(lengths))
        timing[kind] = np.bincount(cells, rounded(final * (lived - 0.5)), 2 * len(lengths))
        if ending == Ending.EVENT:
            events[ended] = final
    whole = rounded(exposed).astype(np.int64)
    intervals[sealed.EXPOSED] = (rows.arms.astype(np.int64) @ whole.T).ravel()
    return {
        "timing": timing.ravel(),
        "rates": ratio_sums(rows, rows.arms * time_at_risk, rows.arms * events, rows.weights),
        "intervals": intervals.ravel(),
    }


def crude_sum(measure: Measure, rows: WeightedRows, values: Floats | Mask) -> Whole:
    """Each arm's unweighted sum, in which no patient counts for more than the noise can hide."""
    furthest = np.full(2, FURTHEST * COUNT_NOISE * measure.plan.rows_each)
    counted = floats(values) * rows.inside
    return summed(rounded(rows.arms * (counted * np.minimum(rows.room(counted, furthest), 1.0))))
