"""From a pilot round's totals to the limits on patients' contributions."""

import math

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.exact.maths import Floats, total
from fedeffect.messages.score.pilot import RUNGS
from fedeffect.messages.score.plan import Measure, ScorePlan, SumKind
from fedeffect.planning.score_plan import Counted, tidy

_FEW = 4.0
"""A limit is set where the patients count for so many. It then cuts fewer, and its noise is under a fifth of
the sampling error that they bring."""
_MARGIN, _OUTCOMES_MARGIN = 1.5, 2.5
"""Outcomes that need more than the least limit show that frequent patients differ, so to cut them biases."""
_WORTH_SENDING = 1.3
_SURE = 3.0  # standard deviations of the noise


def after_pilot(plan: ScorePlan, counted: Counted, *, is_whole: bool) -> ScorePlan:
    """The plan with its limits, or else with effects to centre another pilot round on.

    Unless the pilot round `is_whole`, the sites that missed it get room for all of a patient's rows.
    """
    assert plan.repeats
    measures = plan.measures()
    limits = [_limits(each, counted) for each in measures]
    repeats = replace(plan.repeats, most_rows=_most_rows(plan.headline, float(limits[0][SumKind.ROWS, 0])))
    if not repeats.effects:
        repeats = replace(repeats, effects=tidy([_effect(each, counted) for each in measures]))
        if is_whole and any(map(_is_large, measures, repeats.effects or (), limits)):
            return replace(plan, repeats=repeats)
    if not is_whole:
        limits = [its.clip(each.room_for_rows) for each, its in zip(measures, limits, strict=True)]
    bounds = tuple(tidy(each.ravel()) for each in limits)
    repeats = replace(repeats, sum_bounds=bounds)
    places = (at for at, each in enumerate(replace(plan, repeats=repeats).measures()) if _cancels(each))
    return replace(plan, repeats=replace(repeats, with_effects=tuple(places) or UNSET))


def _cancels(measure: Measure) -> bool:
    """Whether the arms' difference needs far less noise than the two arms would give it."""
    apart = math.sqrt(total(np.square(measure.sum_bounds[SumKind.MEANS])))
    return bool(apart > _WORTH_SENDING * measure.sum_bounds[SumKind.EFFECTS, 0])


def _limits(measure: Measure, counted: Counted) -> Floats:
    """As multiples of the least. A count falls at most as fast as the limit's fourth power rises."""
    counts = counted.sums(f"swings {measure.name}")
    sure = max(_SURE * math.sqrt(counted.variances(f"swings {measure.name}").max()), _FEW)
    is_reached = np.ones(counts.shape, bool)
    is_reached[..., 1:] = np.logical_and.accumulate(counts >= sure, axis=-1)[..., :-1]
    limits: Floats = (RUNGS * np.sqrt(np.sqrt(counts.clip(0.0) * is_reached / _FEW))).max(axis=-1)
    limits[SumKind.ROWS :] = limits[SumKind.ROWS :, :1]
    limits = limits.clip(1.0)
    limits[SumKind.ROWS] *= np.minimum(limits[SumKind.ROWS], _MARGIN)
    outcomes = [SumKind.MEANS, SumKind.EFFECTS]
    limits[outcomes] *= np.minimum(limits[outcomes], _OUTCOMES_MARGIN)
    return limits


def _most_rows(headline: Measure, limit: float) -> float:
    """The Census sees only what a dozen patients share, so counts may need more room than it gave."""
    needed = limit / _MARGIN
    rows = headline.least_sum_bounds[SumKind.ROWS, 0] * needed * (needed > 1)
    return tidy([max(headline.plan.most_rows, rows)])[0]


def _effect(measure: Measure, counted: Counted) -> float:
    """That in usual patients. A population has the headline's, unless its own surely differs."""
    usual = _effect(measure.plan.headline, counted) if measure.population else 0.0
    rows, effects = counted.sums(f"effect {measure.name}").tolist()
    of_rows, of_effects = counted.variances(f"effect {measure.name}").tolist()
    noise = math.sqrt(of_effects + usual * usual * of_rows)
    differs = rows > _SURE * math.sqrt(of_rows) and abs(effects - usual * rows) > _SURE * noise
    return float(effects / rows) if differs else usual


def _is_large(measure: Measure, effect: float, limits: Floats) -> bool:
    """Whether to centre on it changes much of a frequent patient's contribution."""
    most = limits * measure.least_sum_bounds
    return bool(abs(effect) * most[SumKind.ROWS, 0] > most[SumKind.EFFECTS, 0] / 2)
