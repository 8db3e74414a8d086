"""The main outcome over time: its curves, the time that it takes away, and its crude rates."""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np
from msgspec.structs import astuple

from fedeffect.combining.estimate.figure import one_sided
from fedeffect.combining.estimate.intervals import multiplied
from fedeffect.combining.estimate.types import ArmRate, Arms, AtRisk, Interval, Rates, Survival, SurvivalPoint
from fedeffect.combining.totals.counts import least_shown
from fedeffect.combining.totals.hazards import Course, LogRatio
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.ratios import CONTROL, DIFFERENCE, TREATED, TwoArms
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast, unbiased
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, floats, log, total
from fedeffect.exact.monotone import rising_to_last
from fedeffect.messages.score.plan import CURVE_EDGES, CURVE_POINTS
from fedeffect.messages.score.sealed import BY_TIME

_DEGREES = 1e6
_SURE = 2.0  # standard deviations of the noise


def survival(network: Network, headline: Interval) -> Survival | None:
    follow_up = network.request.question.follow_up
    if follow_up is None:
        return None
    origin = follow_up.landmark or 0.0
    period = follow_up.horizon - origin

    state = network.of_figure
    edges = network.plan.headline.edges
    earlier = [network.heeding_gaps(partial(_risks, by=edges.index(share))) for share in CURVE_EDGES[:-1]]

    def risks(arm: int) -> list[Interval | None]:
        return _rising([state(figure, partial(Contrast.arm, arm=arm)) for figure in [*earlier, _headline]])

    times = [*(origin + period * point / CURVE_POINTS for point in range(1, CURVE_POINTS)), follow_up.horizon]
    differences = [*(state(figure, Contrast.difference) for figure in earlier), headline]
    curve = map(SurvivalPoint, times, risks(TREATED), risks(CONTROL), differences, _at_risk(network.everyone))
    # A lacking covariate may confound the competing event alone.
    gone_by = network.weighing_gaps(partial(_time_lost, to_either=_has_deaths(network)))
    gone = state(network.heeding_gaps(gone_by), Contrast.difference)
    lost = state(network.heeding_gaps(partial(_time_lost, to_either=False)), Contrast.difference)
    return Survival(gone and multiplied(gone, -period), tuple(curve), lost and multiplied(lost, period))


def _has_deaths(network: Network) -> bool:
    """False if every site says that its tables have none."""
    return any(network.summaries[site].arrays.get("omop_has_deaths", [1])[0] for site in network.sites)


def _at_risk(reading: Reading) -> list[AtRisk]:
    """At each of the curve's times. The counts are made to add up to the arms' rows, which have less
    noise."""
    last_seen = reading.totals.part("last seen")
    assert last_seen is not None
    counts = last_seen.values + (reading.rows - total(last_seen.values, 0)) / len(last_seen.values)
    left = reading.rows - np.maximum.accumulate(np.add.accumulate(counts[:-1]).clip(0.0))
    passed = np.arange(1, len(counts))
    noise = last_seen.variances.max() * passed * (len(counts) - passed) / len(counts)
    found = []
    for by_arm, variance in zip(left.tolist(), noise.tolist(), strict=True):
        control, treated = (
            round(each) if each >= least_shown(variance, last_seen.min_cell) else None for each in by_arm
        )
        found.append(AtRisk(treated, control))
    return found


def _rising(risks: list[Interval | None]) -> list[Interval | None]:
    """A cumulative risk never falls, so neither do the ends of its intervals."""
    estimates, lows, highs = floats([astuple(risk) for risk in risks if risk is not None]).T
    fitted = (
        rising_to_last(each, np.square(highs - lows) / 16).tolist() for each in (estimates, lows, highs)
    )
    rising = map(Interval, *fitted)
    return [None if risk is None else next(rising) for risk in risks]


def _headline(reading: Reading) -> Contrast | None:
    return reading.headline


def _risks(reading: Reading, by: int) -> Contrast | None:
    course = reading.course(reading.totals.plan.headline)
    headline = reading.while_followed(reading.totals.plan.headline)
    if course is None or headline is None or (reading.stops_short and by > course.followed_to()):
        return None

    arms_in = partial(Reading.risks_by, by=by)
    worth = floats([np.less_equal(CURVE_EDGES, course.edges[by]), np.zeros(CURVE_POINTS)])
    return _with_allowances(reading, headline, arms_in, worth, _missed(reading, course)[:, by])


def _time_lost(reading: Reading, *, to_either: bool) -> Contrast | None:
    course = reading.course(reading.totals.plan.headline)
    if course is None or reading.headline is None or reading.stops_short:
        return None
    arms_in = partial(_lost_in_each_arm, to_either=to_either)
    left = 1 - (np.arange(CURVE_POINTS) + 0.5) / CURVE_POINTS
    worth = floats([left, left * to_either])
    return _with_allowances(reading, reading.headline, arms_in, worth, _missed_time(reading, course))


def _lost_in_each_arm(reading: Reading, *, to_either: bool) -> TwoArms | None:
    course = reading.course(reading.totals.plan.headline)
    timing = reading.totals.part("timing 0.0")
    if course is None or timing is None or reading.headline is None:
        return None
    risks = reading.headline.arms
    by_horizon = replace(risks, values=risks.values - _missed(reading, course)[:, -1])
    arms = course.time_lost(reading.totals.of_endings(timing), by_horizon, to_either=to_either)
    return replace(arms, values=arms.values + _missed_time(reading, course))


def _missed_time(reading: Reading, course: Course) -> Floats:
    by_edge = _missed(reading, course)
    return total((by_edge[:, :-1] + by_edge[:, 1:]) / 2 * np.diff(course.edges))


def _missed(reading: Reading, course: Course) -> Floats:
    """(arms, edges): the risk that the weighted curves lack, since some hospitals stop short."""
    in_all = reading.curve_shortfall * course.risks(len(course.edges) - 1).values * (not reading.stops_short)
    return in_all[:, None] * course.accrued_unseen()


def _with_allowances(
    reading: Reading,
    headline: Contrast,
    arms_in: Callable[[Reading], TwoArms | None],
    worth: Floats,
    missed: Floats,
) -> Contrast | None:
    """A figure of the weighted curves has the part of the headline's bias that has accrued by then, or more
    where that can be measured. `worth` is what each kind of ending adds to it, in each interval."""
    if (arms := arms_in(reading)) is None:
        return None
    accrued = min(float(np.max(arms.values / np.maximum(headline.arms.values, 1e-12))), 1.0)
    either_way = reading.trimmed * abs(float(arms.values[1] - arms.values[0])) + float(np.abs(missed).max())
    further = reading.beyond_headline(reading.moved_by_subgroups(arms_in), accrued)
    by_imbalance = one_sided(-_imbalance(reading, headline, worth))
    further += np.maximum(by_imbalance - accrued * one_sided(-headline.arms.imbalance), 0.0)
    below, above = (accrued * floats(headline.allowances) + either_way + further).tolist()
    return Contrast(arms, (below, above), correction=headline.correction * accrued)


def _imbalance(reading: Reading, headline: Contrast, worth: Floats) -> float:
    """What matching or strata leave in such a figure, unless noise could explain it."""
    if (part := reading.totals.part(BY_TIME)) is None:
        return 0.0
    slopes = (worth[..., None] * DIFFERENCE / headline.arms.denominators).ravel()
    found = float(dot(slopes, part.values.ravel()))
    return found * (abs(found) > _SURE * math.sqrt(dot(slopes * slopes, part.variances.ravel())))


def rates(network: Network, arms: Arms) -> Rates | None:
    """Each arm's crude rate and their ratio. Intervals take the events as Poisson, and add the noise."""
    follow_up = network.request.question.follow_up
    events = network.everyone.totals.part("events 0.0")
    periods = network.everyone.totals.part("time at risk")
    if follow_up is None or events is None or periods is None:
        return None
    period = follow_up.horizon - (follow_up.landmark or 0.0)
    logs: dict[int, LogRatio] = {}
    by_arm = {}
    for arm, shown in ((TREATED, arms.treated.events), (CONTROL, arms.control.events)):
        time = max(float(periods.values[arm]), 0.0)
        if shown is not None and time > max(2 * math.sqrt(periods.variances[arm]), 1e-6):
            variance = (shown + events.variances[arm]) / (shown * shown) + periods.variances[arm] / (
                time * time
            )
            logs[arm] = LogRatio(float(log(shown / (time * period))), math.sqrt(variance), _DEGREES)
        by_arm[arm] = ArmRate(
            time * period, shown, unbiased(logs[arm]).exponentiated() if arm in logs else None
        )
    ratio = None
    if len(logs) == 2:
        error = math.sqrt(math.fsum(each.standard_error * each.standard_error for each in logs.values()))
        ratio = unbiased(
            LogRatio(logs[TREATED].estimate - logs[CONTROL].estimate, error, _DEGREES)
        ).exponentiated()
    return Rates(by_arm[TREATED], by_arm[CONTROL], ratio)
