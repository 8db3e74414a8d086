"""What some rows add to the parts of one measure."""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.rows import Ending, FollowUp, Places
from fedeffect.exact.fused import fused, look_up
from fedeffect.exact.maths import Floats, exp, floats, log, total
from fedeffect.exact.row_sums import ONE, Whole, exposures, masked_sums, rounded, summed
from fedeffect.learner.interface import in_own_arm
from fedeffect.messages.score import sealed
from fedeffect.messages.score.pilot import effect_limits
from fedeffect.messages.score.plan import (
    CLIP_FACTOR,
    CURVE_EDGES,
    FINE_EDGES,
    LATE,
    LEAST_NOISE,
    Heaviest,
    Measure,
    OutcomePlan,
    ScorePlan,
    SumKind,
)
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.scoring.totals.clock import Clock
from fedeffect.scoring.totals.contributions import Contributions
from fedeffect.scoring.totals.hazards import cells_of
from fedeffect.scoring.totals.intervals import intervals_of
from fedeffect.scoring.totals.ratios import ratio_sums
from fedeffect.scoring.totals.steps import Steps
from fedeffect.scoring.totals.weighted import Named, WeightedRows
from fedeffect.study.conditions import Mask

_EDGES = floats(FINE_EDGES)
WIDTHS = np.diff(_EDGES)
_PASSED = _EDGES[1:-1].searchsorted(np.arange(1025) / 1024)
"""The inner edges before each of these times. No two edges lie between one and the next."""
LEAST_RECORDED = 0.05
"""The floor on a row's chance of having its outcome recorded, as a share of the network's."""


@dataclass(frozen=True)
class Modelled:
    """An outcome with a model. Arm a's doubly robust score is members x means[a] + weight x residual."""

    means: Floats  # (2, rows)
    residual: Floats
    recorded: Floats
    """The inverse of a row's chance of having the outcome recorded, or 0 if it has not."""
    tilt: tuple[Places, Floats] | None = None
    """For survival: the rows with an event, and (3, those rows) terms of `sealed.SLOPE` and the next two."""
    uncarried: Floats | None = None
    """For survival, (4, arms): the site's factors for `sealed.MEMBERS` and the three that follow it."""
    unbounded: "Modelled | None" = None
    """The same before its means were held within the outcome's reach, if weights for blanks magnify them."""

    def take(self, rows: Places | slice) -> "Modelled":
        means = self.means[:, rows] if isinstance(rows, slice) else self.means.take(rows, axis=1)
        unbounded = self.unbounded and self.unbounded.take(rows)
        return Modelled(means, self.residual[rows], self.recorded[rows], unbounded=unbounded)

    def for_means(self, measure: Measure) -> "Modelled":
        """With as much of the `unbounded` means as the noise on that measure's sums has room for."""
        what = measure.outcome_plan
        room = (
            float(measure.if_even.score_noise.min()) / measure.plan.rows_each / 2 if self.unbounded else 0.0
        )
        if not self.unbounded or room <= max(what.reach, LEAST_NOISE):
            return self
        return replace(self.unbounded, means=self.unbounded.means.clip(what.mean - room, what.mean + room))


def untimed_outcome(
    what: OutcomePlan, treated: Mask, values: Floats, known: Mask, means: Floats, chances: Floats | None
) -> Modelled:
    """`means` and `chances` are in either arm. Without the latter, no row stands for a blank."""
    if what.kind == "continuous":  # no mean lies beyond the bounds, however a model extrapolates
        means = np.clip(means, -what.reach, what.reach)
    residual = values - in_own_arm(treated, means)
    return Modelled(means, residual * known, recording_weights(what, treated, known, chances))


def recording_weights(what: OutcomePlan, treated: Mask, known: Mask, chances: Floats | None) -> Floats:
    """`Modelled.recorded`."""
    if chances is None:
        return floats(known)
    return floats(known / np.maximum(in_own_arm(treated, chances), LEAST_RECORDED * what.recorded))


def modelled_means(measure: Measure, rows: WeightedRows, outcome: Modelled) -> Named:
    members, outcome = rows.members, outcome.for_means(measure)
    weights = rows.weights * outcome.recorded
    if measure.has_sum_bounds:
        members, weights, sums = _within_bounds(measure, rows, outcome, weights)
    else:
        if rows.has_repeats:  # the noise allows for so many rows only if their predictions are near the mean
            away = (
                rows.members
                * np.abs(outcome.means - measure.outcome_plan.mean).max(axis=0)
                / measure.outcome_plan.reach
            )
            room = rows.room(away, np.full(2, measure.most_predicted))
            share = np.minimum(rows.share_within(measure.most_members), room)
            members = members * share
            weights *= share
        sizes = weights * np.maximum(np.abs(outcome.residual), measure.unexplained)
        weights = rows.held(weights, sizes, measure.score_bound)
        sums = {}
    described = rows.held(weights, weights, CLIP_FACTOR * measure.rows_noise)
    own = np.zeros(len(members)), weights * outcome.residual, described
    return sums | ratio_sums("means", measure, rows, own, (members, outcome.means))


def _within_bounds(
    measure: Measure, rows: WeightedRows, outcome: Modelled, weights: Floats
) -> tuple[Floats, Floats, Named]:
    """The members and weights that may count in the arms' sums, and the sums of the arms' difference."""
    contributions = Contributions(measure, rows)
    share = contributions.kept(SumKind.ROWS, rows.members[None])
    members = rows.members * share
    sizes = np.maximum(np.abs(outcome.residual), measure.unexplained)
    weights = np.minimum(weights, rows.of_own_arm(measure.if_even.score_bound) / sizes) * share
    scores = members * (outcome.means - measure.outcome_plan.mean) + rows.arms * (weights * outcome.residual)
    effects = scores[1] - scores[0]

    centred = (effects - members * measure.usual_effect)[None]
    if measure.is_headline and any(measure.plan.features):
        contributions.kept(SumKind.PULL, centred)
    kept = contributions.kept(SumKind.EFFECTS, centred)
    sums: Named = {}
    if measure.has_effects:
        as_one_arm = replace(rows, treated=np.ones_like(rows.treated))
        sums = ratio_sums("effects", measure, as_one_arm, (members * kept, effects * kept, members * kept))
    if measure.plan.is_pilot:
        most = rounded(effect_limits(measure))[:, None]
        sums["effect"] = summed(
            rows.by_patient(
                rounded(floats([members, effects]) * rows.share_within(measure.if_even.most_members))
            ).clip(-most, most)
        )
    kept = contributions.kept(SumKind.MEANS, scores)
    if not measure.has_hazards:  # whose sums measure the weights
        contributions.kept_in_own_arm(SumKind.WEIGHTS, rows.evened(measure.heaviest).weights)
    return members * kept, weights * kept, sums | contributions.sums


@fused
def last_interval(lived: Floats) -> Places:
    """The fine interval in which each row's follow-up ended."""
    time = np.where(lived > 1 / ONE, np.minimum(lived - 1 / ONE, 1.0), 0.0)
    passed = look_up(_PASSED, (time * 1024).astype(np.intp))
    return passed + (look_up(_EDGES[1:], passed) < time)


def hazard_sums(measure: Measure, rows: WeightedRows, follow_up: FollowUp) -> Named:
    """Weighted events and time at risk: in all for their variance, and by interval for their course."""
    sums, (time_at_risk, events, endings) = _hazard_sums(measure, rows, follow_up)
    if not measure.has_sum_bounds:
        return sums
    contributions = Contributions(measure, rows)
    terms = {
        SumKind.WEIGHTS: rows.weights,
        SumKind.RATES: events - measure.usual_rate * time_at_risk,
        SumKind.ENDINGS: endings,
    }
    kept = floats([contributions.kept_in_own_arm(*each) for each in terms.items()]).min(axis=0)
    if kept.min(initial=1.0) < 1:
        sums, _ = _hazard_sums(measure, replace(rows, weights=rows.weights * kept), follow_up)
    return sums | contributions.sums


def _hazard_sums(
    measure: Measure, rows: WeightedRows, follow_up: FollowUp
) -> tuple[Named, tuple[Floats, ...]]:
    """The sums, and each row's weighted time at risk, event, and event of either kind."""
    retention = rows.retention
    assert retention is not None
    clock = retention.uncensored.clock
    intervals = intervals_of(retention.uncensored, measure.edges)
    edges = floats(measure.edges)
    spans = np.diff(intervals.at_edges)
    slopes = (np.diff(measure.scale) / spans)[intervals.holding] * clock.spans
    elapsed = clock.elapsed(follow_up.lived)
    factors = retention.table, retention.columns, retention.most
    steps = Steps.of(measure)
    exposure, time_at_risk = exposures(
        rows.treated, rows.weights, elapsed, factors, clock.at_edges, slopes, steps.weighted
    )

    ended = np.flatnonzero(follow_up.ending <= np.uint8(Ending.COMPETING))
    endings = follow_up.ending[ended]
    lived = follow_up.lived[ended]
    arms = rows.treated[ended].astype(np.intp)
    fine = last_interval(lived)
    last = intervals.holding[fine]
    retained = retention.table[fine, retention.columns[ended]]
    hers = arms, cells_of(lived, lived >= 0) - 1
    final, onward = (
        rows.weights[ended] * np.minimum(retained * further[hers], retention.most[ended])
        for further in (intervals.of_ending, intervals.onward)
    )
    unspent = np.clip(1 - (elapsed[ended] - intervals.at_edges[last]) / spans[last], 0.0, 1.0)
    late = np.clip((lived - edges[last]) / np.diff(edges)[last], 0.0, 1.0) - 0.5
    cells = last + len(spans) * (arms + 2 * endings)
    by_cell = [
        np.bincount(cells, rounded(each, steps.weighted[arms]), 4 * len(spans))
        for each in (final, onward * unspent, final * late)
    ]

    events, either = np.zeros((2, len(time_at_risk)))
    either[ended] = final
    events[ended] = final * (endings == np.uint8(Ending.EVENT))
    sums = ratio_sums("rates", measure, rows, (time_at_risk, events, rows.weights)) | {
        "exposure": exposure.ravel(),
        "endings": np.array(by_cell, np.int64).ravel(),
        "events": crude_sum(measure.plan, rows, follow_up.ending == np.uint8(Ending.EVENT)),
    }
    if measure.has_shared_endings:
        sums |= ratio_sums("leaving", measure, rows, (time_at_risk, either, rows.weights))
    if measure.has_late_weights:
        further = retention.table[_EDGES.searchsorted(LATE) - 1].take(retention.columns)
        weights = rows.weights * np.minimum(further, retention.most)
        sums["late"] = _arms_sums(rows, weights * weights * (follow_up.lived > LATE), steps.of_kind("late"))
    return sums, (time_at_risk, events, either)


def _arms_sums(rows: WeightedRows, values: Floats, steps: Floats) -> Whole:
    """Each arm's sum, in its own steps."""
    return masked_sums(rows.arms, values * rows.of_own_arm(steps / ONE))


def hazard_parts(measure: Measure, clock: Clock, sums: Named) -> dict[str, Floats]:
    """The interval part and the timing part, from a site's `hazard_sums`."""
    steps = Steps.of(measure).weighted[:, None]
    ended, unspent, late = sums[f"endings {measure.name}"].reshape(3, 2, 2, -1) / steps
    ends = _EDGES.searchsorted(measure.edges)
    spent = np.split(
        sums[f"exposure {measure.name}"].reshape(2, -1) / steps * clock.spans, ends[1:-1], axis=1
    )
    exposed = np.column_stack([total(each) for each in spent]) / np.diff(clock.at_edges[ends])
    return {
        f"intervals {measure.name}": floats([*ended, exposed + unspent[0] + unspent[1]]),
        f"timing {measure.name}": late,
        f"competing {measure.name}": total(ended[Ending.COMPETING]),
    }


def tilt_sums(measure: Measure, rows: WeightedRows, outcome: Modelled) -> Named:
    """How far a risk rests on the plan's course of the hazard, and how far off that is."""
    assert outcome.tilt is not None and outcome.uncarried is not None
    places, tilt = outcome.tilt
    struck = rows.take(places)
    slopes = tilt[sealed.SLOPE] / sealed.SLOPE_UNIT * struck.weights * outcome.recorded[places]
    most = CLIP_FACTOR * measure.lateness_noise
    lateness = (struck.held(each, np.abs(each), 2 * most) for each in tilt[sealed.SCORE :] * struck.inside)
    members = rows.held(rows.members, rows.members, CLIP_FACTOR * sealed.uncarried_noise(measure))
    steps = Steps.of(measure).scored
    return {
        "uncarried": _uncarried(members, outcome.means, (outcome.uncarried * steps)[..., None]).ravel(),
        "unseen": _arms_sums(
            struck, struck.held(slopes, np.abs(slopes), sealed.DETAIL * measure.score_bound), steps
        ),
        "lateness": np.concatenate([masked_sums(struck.arms, each) for each in lateness]),
    }


@fused
def _uncarried(members: Floats, risks: Floats, factors: Floats) -> Whole:
    terms = factors * members
    terms[sealed.OWN_RISK :] *= risks
    return summed(np.rint(terms))


def imbalance_sums(measure: Measure, rows: WeightedRows, outcome: Modelled) -> Whole:
    """The part "imbalance". Where weights are limited, the outcome's model makes up the rest."""
    gaps = _gaps(measure, rows)
    steps = Steps.of(measure).scored[:, None]
    terms = floats([gaps, gaps * (outcome.means - measure.outcome_plan.mean)])
    terms = rows.by_patient(rounded(terms, steps))
    furthest = rounded(CLIP_FACTOR * sealed.imbalance_noise(measure)[..., None], steps)
    return summed(terms.clip(-furthest, furthest).reshape(4, -1))


def imbalance_by_time(headline: Measure, rows: WeightedRows, endings: Floats) -> Whole:
    """The part `sealed.BY_TIME`, from `Prospects.endings`. The usual ones are taken off, as they cancel."""
    shares = floats(headline.plan.time_scale)[_EDGES.searchsorted([0.0, *CURVE_EDGES])]
    usual = -np.diff(exp(shares * log(max(1 - headline.outcome_plan.mean, 1e-6))))
    centred = endings - floats([usual, 0 * usual])[..., None, None]
    steps = Steps.of(headline).scored[:, None]
    terms = rows.by_patient(rounded(_gaps(headline, rows) * centred, steps)).reshape(2 * len(usual), 2, -1)
    furthest = CLIP_FACTOR * sealed.by_time_noise(headline)[:, None] * steps
    kept = furthest / np.maximum(np.sqrt(total(terms * terms, 0)), furthest)
    return summed(np.trunc(terms * kept)).ravel()


def _gaps(measure: Measure, rows: WeightedRows) -> Floats:
    """(arms, rows): how far each row's weight in an arm exceeds its part in the population."""
    most = tuple(measure.if_even.score_bound.tolist())
    share = np.minimum(rows.affordable(Heaviest(most, most)), 1.0)
    return floats((rows.arms * rows.weights - rows.members) * share)


def evidence_sums(measure: Measure, rows: WeightedRows, evidence: Floats) -> Whole:
    """From (kinds, rows): each row's part in how far a refinement of the models moved the effect."""
    steps = Steps.of(measure).evidence
    furthest = float(rounded(CLIP_FACTOR * measure.evidence_noise, steps))
    return _summed_within(rows.by_patient(_rounded_inside(evidence, rows.inside, steps)), furthest)


@fused
def _rounded_inside(values: Floats, inside: Mask, steps: float) -> Floats:
    return rounded(values * inside, steps)


@fused
def _summed_within(whole_values: Floats, furthest: float) -> Whole:
    return summed(whole_values.clip(-furthest, furthest))


def counted(plan: ScorePlan, rows: WeightedRows, values: Floats | Mask | None = None) -> Floats:
    """Each row's value, or 1, lowered so that no patient counts for more than a count's noise can hide."""
    inside = floats(rows.inside if values is None else values * rows.inside)
    return rows.held(inside, inside, np.full(2, CLIP_FACTOR * COUNT_NOISE * plan.rows_hidden))


def crude_sum(plan: ScorePlan, rows: WeightedRows, values: Floats | Mask) -> Whole:
    """Each arm's unweighted sum."""
    if values.dtype == bool and not rows.has_repeats:
        return rows.patients(np.logical_and(values, rows.inside))
    return masked_sums(rows.arms, counted(plan, rows, values))
