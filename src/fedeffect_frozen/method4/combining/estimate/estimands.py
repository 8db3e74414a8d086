"""Other ways to state the effect: by arm, as ratios, for other populations, and over time."""

import math
from collections.abc import Callable
from functools import partial

import numpy as np

from ...combining.estimate.contributors import Contributors, Pick
from ...combining.estimate.intervals import (
    arm_interval,
    around,
    reach,
    spanning,
    stretched,
    within,
)
from ...combining.estimate.types import (
    Arm,
    Arms,
    Estimands,
    Interval,
    NumberNeeded,
    Survival,
    SurvivalPoint,
)
from ...combining.sums.types import SiteSums
from ...combining.transfer.evidence import Flags
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, exp, log, logit, t_quantile, total
from ...messages.methods import POSSIBLE_FIGURES
from ...messages.protocol import SMALLEST_CELL
from ...messages.score.moments import Effect

CONTROL, TREATED = 0, 1
_WIDEST_LOG_RATIO = 14.0  # a ratio that is known only to within a factor of a million says nothing
_SURE = 2.0
"""A count must exceed `SMALLEST_CELL` by this many standard deviations of its noise, by judgement."""


def everyone(site: SiteSums) -> Effect:
    return site.everyone


def arms(network: Contributors) -> Arms:
    def describe(arm: int) -> Arm:
        rows = sum(site.arm_rows[arm] for site in network.sums)
        counts = [site.events[arm] for site in network.sums if site.events is not None]
        noise = sum(site.checks.event_noise for site in network.sums)
        events = shown_events(sum(counts), rows, noise) if len(counts) == len(network.sums) else None
        return Arm(arm_outcome(network, everyone, arm), rows, events)

    return Arms(treated=describe(TREATED), control=describe(CONTROL))


def least_shown(noise: float) -> float:
    """The smallest count that a result gives, where the noise in it has this variance."""
    return SMALLEST_CELL + _SURE * math.sqrt(noise)


def shown_events(events: int, rows: int, noise: float) -> int | None:
    return events if min(events, rows - events) >= least_shown(noise) else None


def estimands(network: Contributors, headline: Interval) -> Estimands:
    def difference(pick: Pick) -> Interval | None:
        found = network.state(pick)
        return None if found is None else network.possible(found)

    risk = network.is_risk
    return Estimands(
        risk_ratio=risk_ratio(network, everyone) if risk else None,
        odds_ratio=network.state(everyone, partial(_odds_ratio, method=network.request.method))
        if risk
        else None,
        number_needed_to_treat=_number_needed(headline) if risk else None,
        treated=difference(lambda site: site.treated),
        overlap=difference(lambda site: site.overlap),
        equal_hospitals=network.possible(_equal_hospitals(network)),
    )


def survival(network: Contributors) -> Survival | None:
    if (plan := network.request.question.follow_up) is None:
        return None

    def point(index: int, time: float) -> SurvivalPoint:
        def pick(site: SiteSums) -> Effect | None:
            return None if site.curve is None else site.curve[index]

        by_arm = arm_outcome(network, pick, TREATED), arm_outcome(network, pick, CONTROL)
        return SurvivalPoint(float(time), *by_arm, network.limited(network.state(pick)))

    curve = tuple(point(index, time) for index, time in enumerate(network.request.times))
    period = plan.horizon - (plan.landmark or 0.0)
    free = network.limited(network.state(lambda site: site.restricted_mean), period)
    lost = network.limited(network.state(lambda site: site.time_lost), period)
    return Survival(restricted_mean=free, curve=curve, time_lost=lost)


def log_risk_ratio(effect: Effect) -> tuple[float, float] | None:
    """The log risk ratio and its standard error, or None unless both risks are strictly between 0 and 1."""
    return _linked(effect, log, lambda risk: 1 / risk)


def arm_outcome(network: Contributors, pick: Pick, arm: int) -> Interval | None:
    found = network.state(pick, partial(arm_interval, arm=arm))
    return within(found, 0.0, 1.0, network.request.method) if found is not None and network.is_risk else found


def _linked(
    effect: Effect, link: Callable[[Floats], Floats], slope: Callable[[Floats], Floats]
) -> tuple[float, float] | None:
    """The arms' difference on a link's scale, and its standard error by the delta method."""
    risks = effect.arms
    if not (risks.min() > 1e-12 and risks.max() < 1 - 1e-12):
        return None
    gradient = slope(risks) * np.array([-1.0, 1.0])
    variance = dot(gradient, matvec(effect.arm_covariance, gradient))
    own_noise = np.diag(effect.noise) - effect.noise[0, 1]
    floor = dot(gradient * gradient, effect.expected + effect.one_event + own_noise) / (
        effect.weight * effect.weight
    )
    return float(link(risks)[TREATED] - link(risks)[CONTROL]), math.sqrt(max(variance, floor))


def _ratio(effect: Effect, linked: tuple[float, float] | None, room: float, method: int) -> Interval | None:
    """`room` is how far a risk can move before the ratio is 0 or infinite."""
    if linked is None:
        return None
    half = linked[1] * reach(effect) / effect.standard_error
    if POSSIBLE_FIGURES.applies(method):
        if (used := effect.allowance / room) >= 1 or half > _WIDEST_LOG_RATIO:
            return None
        half -= float(log(1 - used)) + used  # what the delta method misses of a large allowance
    found = around(linked[0], half)
    return Interval(*exp([found.estimate, found.low, found.high]).tolist())


def risk_ratio(network: Contributors, pick: Pick) -> Interval | None:
    method = network.request.method
    return network.state(
        pick, lambda effect: _ratio(effect, log_risk_ratio(effect), effect.arms.min(), method)
    )


def _odds_ratio(effect: Effect, method: int) -> Interval | None:
    linked = _linked(effect, logit, lambda risk: 1 / (risk * (1 - risk)))
    return _ratio(effect, linked, min(effect.arms.min(), 1 - effect.arms.max()), method)


def _number_needed(effect: Interval) -> NumberNeeded | None:
    if abs(effect.estimate) < 1e-12:
        return None
    more = effect.estimate > 0
    near, far = (effect.low, effect.high) if more else (-effect.high, -effect.low)
    return NumberNeeded(
        "more" if more else "fewer", 1 / abs(effect.estimate), 1 / far, 1 / near if near > 1e-12 else None
    )


def _equal_hospitals(network: Contributors) -> Interval:
    """The plain mean of these hospitals' own effects; a discordant one's is replaced as in the consensus."""
    effects, borrowing = [site.everyone for site in network.sums], network.borrowing
    own, variance, degrees = np.array([(e.estimate, e.variance, e.degrees_of_freedom) for e in effects]).T
    allowance = total(np.abs(total([e.bias / e.weight for e in effects], 0)))
    satterthwaite = total(variance) * total(variance) / total(variance * variance / degrees)
    quantile, count = t_quantile(0.975, satterthwaite), len(effects)
    face_value = around(total(own) / count, (quantile * np.sqrt(total(variance)) + allowance) / count)

    def replacing(out: Flags) -> Interval:
        moved = dot(out, np.sqrt(borrowing.implied_variance + borrowing.spread * borrowing.spread))
        margin = quantile * (np.sqrt(dot(~out, variance)) + moved) + allowance
        found = around(total(np.where(out, borrowing.implied, own)) / count, margin / count)
        return stretched(found, total(network.beyond_modifiers, 0) / count)

    found = spanning(replacing(network.discordant), face_value)
    return spanning(found, replacing(network.discordant | network.doubted))
