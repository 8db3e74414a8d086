"""Hazard ratios and cumulative risks, from weighted events and exposure in a few intervals.

The sums are pooled before anything is estimated, so a site with no event counts like any other. The sites'
weights make an interval's events over its exposure a risk, whatever the hazard's shape. Variances are robust:
the rate's own, over independent units, times what the course of events over time does to them.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.combining.totals.batches import Noisy
from fedeffect.combining.totals.ratios import DIFFERENCE, TwoArms
from fedeffect.exact.linalg import dot, matvec, solve
from fedeffect.exact.maths import Floats, bisect, exp, floats, log, total
from fedeffect.exact.monotone import falling, never_negative
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import FINE_EDGES, LATE
from fedeffect.support.caching import cached_property

_MOST_LEAVING = 0.999  # of those exposed, in one interval
_WIDEST_LOG_RATIO = 14.0
_SURE = 2.0  # standard deviations of the noise
_BEYOND_NOISE = 3.0
_MOST_BY_VARIANCE = 3.0
_NONE_LEFT = 0.01
_LEAST_UNCENSORED = 0.2  # those who remain stand for at most five times as many; a judgement
_ALIKE = 0.8  # the correlation of an expected shape's errors in neighbouring intervals


@dataclass(frozen=True)
class LogRatio:
    estimate: float
    standard_error: float
    degrees: float


@dataclass(frozen=True)
class Course:
    """Weighted sums, (arms, intervals), with the noise smoothed out."""

    edges: Floats
    rates: TwoArms
    events: Floats
    event_doubt: Floats
    """The variance that the noise leaves in each interval's events, before they are made to add up."""
    competing: Floats
    competing_noise: Floats
    exposed: Floats
    exposed_noise: Floats
    heaviness: Floats | float = 1.0
    """What an event weighs in each interval, over what it does at the start."""
    shared_competing: Floats | float = 0.0
    """The covariance of the arms' log competing hazards, from rows that share a cluster or a patient."""
    restores_lost: bool = False  # as the plan's

    @classmethod
    def of(cls, edges: Floats, rates: TwoArms, intervals: Noisy, scale: Floats) -> "Course":
        """`scale` is the share of the cumulative hazard that is expected by each edge."""
        noise = intervals.variances
        exposed = floats([falling(arm) for arm in intervals.values[sealed.EXPOSED]])
        exposed = np.maximum(exposed, np.sqrt(noise[sealed.EXPOSED]) + 1e-9)
        expected = exposed * np.maximum(np.diff(scale), np.diff(edges) / 10)
        in_all = np.maximum(rates.values * rates.denominators, 0.0)
        events, doubt = _shared_out(in_all, expected, intervals.values[sealed.EVENTS], noise[sealed.EVENTS])
        seen = intervals.values[sealed.COMPETING]
        competing, _ = _shared_out(
            np.maximum(total(seen), 0.0), exposed * np.diff(edges), seen, noise[sealed.COMPETING]
        )
        exposed = np.maximum(exposed, (events + competing) / _MOST_LEAVING)
        course = cls(
            edges, rates, events, doubt, competing, noise[sealed.COMPETING], exposed, noise[sealed.EXPOSED]
        )
        spread = np.sqrt(course._misfit(scale))
        return replace(course, rates=replace(rates, sampling=rates.sampling / (spread[:, None] * spread)))

    def with_late_weights(self, rates: Noisy, late: Noisy, uncensored: Floats) -> "Course":
        """Weights for censoring spread out as time passes, which adds to the variance of late events."""
        at = int(self.edges.searchsorted(LATE)) - 1
        by_then = uncensored[:, np.searchsorted(FINE_EDGES, LATE) - 1] / self.mean_of(uncensored, at)
        left = by_then * self.exposed[:, at] / self.exposed[:, 0]
        if_steady = np.maximum(rates.values[sealed.SQUARED_WEIGHTS] * left, np.sqrt(late.variances) + 1e-9)
        growth = np.maximum((late.values - _SURE * np.sqrt(late.variances)) / if_steady - 1, 0.0)
        times = (self.edges[:-1] + self.edges[1:]) / 2
        return replace(self, heaviness=1 + growth[:, None] * np.square(times / LATE))

    def mean_of(self, by_fine_interval: Floats, at: int) -> Floats:
        """Over the interval at this place."""
        lengths = np.diff(np.clip(FINE_EDGES, self.edges[at], self.edges[at + 1]))
        return dot(by_fine_interval, lengths) / total(lengths)

    @cached_property
    def time_at_risk(self) -> Floats:
        """In lengths of each interval."""
        return self.exposed * self._leaving / -log(1 - self._leaving)

    def hazard_ratio(self) -> LogRatio | None:
        """The root of the weighted Cox score. None unless each arm surely has an event."""
        return self._hazard_ratio

    @cached_property
    def _hazard_ratio(self) -> LogRatio | None:
        rates = self.rates
        if not self._has_events:
            return None
        worth = self._worth * self._restored
        both = total(self.events, 0) * worth
        observed = dot(self.events[1], worth)
        log_ratio = float(
            bisect(lambda at: dot(both, self._share(at)) - observed, -_WIDEST_LOG_RATIO, _WIDEST_LOG_RATIO)
        )
        share = self._share(floats(log_ratio))
        information = float(dot(both, share * (1 - share)))
        if information <= 0:
            return None
        variance = self.variance(np.stack([-share, 1 - share]) * worth * np.sqrt(self._grouping))
        return LogRatio(log_ratio, math.sqrt(variance) / information, rates.degrees)

    @property
    def _leaving(self) -> Floats:
        return np.maximum((self.events + self.competing) / self.exposed, 1e-6)

    @property
    def _worth(self) -> Floats:
        """Each interval's weight in the score. One that all of an arm leaves says nothing of its hazard."""
        least = _kept(floats(_MOST_LEAVING))
        return np.maximum(_kept(self._leaving.max(axis=0)) - least - 1e-9, 0.0) / (1 - least)

    @property
    def _restored(self) -> Floats | float:
        """The inverse of the share that censoring has left of both arms, in each interval."""
        if not self.restores_lost:
            return 1.0
        uncensored = total(self.exposed, 0) / total(self.exposed[:, :1] * self._event_free()[0], 0)
        return 1 / np.clip(uncensored, _LEAST_UNCENSORED, 1.0)

    @property
    def _grouping(self) -> Floats:
        """The variance of each log hazard, over what it would be with exact times."""
        return 1 + (1 / _kept(self._leaving) - 1) * self.events / (self._leaving * self.exposed)

    def rate_ratio(self) -> LogRatio | None:
        """That of events over time at risk had nobody been censored, for as long as both arms were followed.

        Each arm's own time at risk would give a ratio with no effect at all, if the hazard changes.
        """
        end = self.followed_to() + 1
        is_within = floats(np.arange(len(self.edges) - 1) < end)
        risks = self.integral(is_within, 0.0)
        if not (end and self._has_events) or (risks.values <= np.sqrt(risks.noise) / 2).any():
            return None
        lengths = self._lived_lengths() * is_within
        time = dot(self._event_free()[0] * self.time_at_risk / self.exposed, lengths)
        on_time = (total(lengths)[:, None] - np.add.accumulate(lengths, axis=1) + lengths / 2) / time[:, None]
        error = self.integral(is_within / risks.values[:, None] + on_time, on_time).standard_error()
        control, treated = log(risks.values / time).tolist()
        return LogRatio(treated - control, error, self.rates.degrees)

    def _lived_lengths(self) -> Floats:
        """(arms, intervals): how long each lasts, until its arm has nobody left.

        The count of those who leave cannot show how soon they all did, so they keep their earlier hazard.
        """
        before, after = self._event_free()
        lengths = np.tile(np.diff(self.edges), (2, 1))
        accrued = -log(1 - self._leaving)
        noise = np.sqrt(self.exposed_noise + self.event_doubt + self.competing_noise)
        is_emptied = self.exposed * (_MOST_LEAVING - self._leaving) <= _BEYOND_NOISE * noise + 1e-6
        # Chance must not give only one of two such arms the rest of a long interval.
        is_emptied |= (is_emptied | (after < _NONE_LEFT)).any(axis=0) & (self._leaving > 0.5)
        for at in range(1, len(self.edges) - 1):
            as_before = lengths[:, at - 1] * np.maximum(accrued[:, at], 1.0) / accrued[:, at - 1]
            lengths[:, at] = np.minimum(lengths[:, at], np.where(is_emptied[:, at], as_before, 1.0))
        return lengths * ~(is_emptied & (before < _NONE_LEFT))

    def trend(self, log_ratio: float) -> tuple[float, float]:
        """The z score of a log hazard ratio that changes steadily from the first events to the last, and
        about how far it changes."""
        both = total(self.events, 0)
        share = self._share(floats(log_ratio))
        information = both * share * (1 - share) * self._worth
        rank = (np.add.accumulate(both) - both / 2) / total(both)
        rank = rank - dot(information, rank) / total(information)
        slopes = np.stack([-share, 1 - share]) * rank * self._worth
        score = float(total(dot(slopes, self.events)))
        error = math.sqrt(max(self.variance(slopes * np.sqrt(self._grouping), across_arms=False), 1e-300))
        return score / error, score / max(float(dot(information, rank * rank)), 1e-300)

    def risks(self, by: int) -> TwoArms:
        """Each arm's Aalen-Johansen risk of the event by the edge at this place."""
        return self.integral(floats(np.arange(len(self.edges) - 1) < by), 0.0)

    def curve(self, by_horizon: TwoArms, shares: Floats) -> list[TwoArms]:
        """The risks at each edge, moved so as to end at a better estimate of the last.

        `shares` is (arms, edges): how much of the gap between the two had arisen by each.
        """
        last = len(self.edges) - 1
        end = self.risks(last)
        points = []
        for by, share in enumerate(shares.T):
            is_before = floats(np.arange(last) < by)
            found = self.integral(is_before, 0.0)
            rest = self.integral(is_before - share[:, None], 0.0)
            squares = share[:, None] * share
            crossed = np.diag(found.sampling - rest.sampling - squares * end.sampling)
            points.append(
                replace(
                    found,
                    values=found.values + share * (by_horizon.values - end.values),
                    sampling=rest.sampling + squares * by_horizon.sampling + np.diag(crossed.clip(0.0)),
                    noise=rest.noise + np.diag(squares) * by_horizon.noise,
                )
            )
        return points

    def time_lost(self, timing: Noisy, by_horizon: TwoArms, *, to_either: bool) -> TwoArms:
        """The share of the horizon that comes after the event, or after either kind of event."""
        left = 1 - (self.edges[:-1] + self.edges[1:]) / 2
        is_shown = bool(self.competing.any())
        from_middles = self._steadied(left, left * (to_either and is_shown), by_horizon)
        kinds = slice(0, 1 + to_either)
        slopes = self._event_free()[0] / self.exposed * np.diff(self.edges)
        ended = floats([self.events, self.competing])[kinds]
        within = dot(slopes * slopes, total(ended, 0)) / 12 * self.weight_of_an_event  # as of a uniform law
        late = total(
            np.clip(timing.values[kinds], -ended / 2, ended / 2), 0
        )  # no event is outside its interval
        hidden = np.square(left / np.diff(self.edges)) * self.competing_noise * (to_either and not is_shown)
        return replace(
            from_middles,
            values=from_middles.values - dot(slopes, late),
            sampling=from_middles.sampling + np.diag(within),
            noise=from_middles.noise + dot(slopes * slopes, total(timing.variances[kinds], 0) + hidden),
        )

    def followed_to(self) -> int:
        """The place of the last edge beyond which each arm surely still has patients at risk, or had none
        left to lose."""
        is_known = (self._is_followed | (self._event_free()[0] < _NONE_LEFT)).all(axis=0)
        return int(np.argmin(np.append(is_known, False))) - 1

    def unseen(self, doubt: float = 0.0) -> Floats:
        """The share of each arm that had no event by the time when its follow-up ran out.

        It takes so many standard deviations of the noise off those who were exposed.
        """
        exposed = np.where(self._is_followed, self.exposed - doubt * np.sqrt(self.exposed_noise), np.inf)
        staying = np.maximum(1 - (self.events + self.competing) / exposed, 0.0)
        return np.multiply.accumulate(staying, axis=1)[:, -1]

    def accrued_unseen(self) -> Floats:
        """(arms, edges): of the risk that comes after patients are censored, the share that is due by
        each. Weights make up for the first who are censored, so that share of them counts squared."""
        before = self._event_free()[0]
        censored = np.maximum(1 - self.exposed / (self.exposed[:, :1] * before), 0.0)
        return _shares_by_edge(censored * censored * before * self.events / self.exposed)

    def accrued_gap(self, by_horizon: TwoArms) -> Floats:
        """(arms, edges): the share of the last risk's gap from a better estimate that is due by each.

        The curve's own noise goes where it arose. The rest arises with the events, and most where few
        patients stand for many. A point that is far more precise than that estimate owns little of it.
        """
        last = len(self.edges) - 1
        end = self.risks(last)
        by_events = _shares_by_edge(
            np.square(self._event_free()[0] / self.exposed) * self.events * self.heaviness
        )
        rest = by_horizon.noise + np.abs(np.diag(end.sampling - by_horizon.sampling))
        later = (self.integral(floats(np.arange(last) >= by), 0.0).noise for by in range(last + 1))
        shared = np.column_stack(
            [(self.risks(by).noise + end.noise - each) / 2 for by, each in enumerate(later)]
        )
        shares = (shared + rest[:, None] * by_events) / (end.noise + rest)[:, None]
        variances = floats([np.diag(self.risks(by).covariance) for by in range(last + 1)]).T
        most = _MOST_BY_VARIANCE * variances / np.diag(by_horizon.covariance)[:, None]
        return np.clip(shares, 0.0, np.minimum(most, 1.0))

    def variance(self, slopes: Floats, *, across_arms: bool = True) -> float:
        """Of the sum, over arms and intervals, of these slopes times the events less those expected."""
        sampling, noise = self._sampling(slopes), self._noise(slopes)
        if not across_arms:
            sampling = np.diag(np.diag(sampling))
        return float(dot(np.abs(DIFFERENCE), matvec(sampling + np.diag(noise), np.abs(DIFFERENCE))))

    @property
    def _has_events(self) -> bool:
        return bool((self.rates.values > np.sqrt(self.rates.noise) / 2).all())

    @property
    def _is_followed(self) -> NDArray[np.bool_]:
        return self.exposed > _SURE * np.sqrt(self.exposed_noise) + 1e-6

    def _misfit(self, scale: Floats) -> Floats:
        """By how much each arm's squared residuals are too large, since sites took its hazard to follow
        `scale`."""
        rate = np.maximum(self.rates.values, 0.0)[:, None]
        expected = rate * np.diff(scale) * self.time_at_risk
        accrued = rate * (scale[:-1] + scale[1:]) / 2
        excess = 2 * dot(accrued, expected - self.events) / np.maximum(total(self.events), 1e-9)
        return np.clip(1 + excess, 0.5, 2.0)

    def _share(self, log_ratio: Floats) -> Floats:
        """The treated arm's expected share of each interval's events."""
        control, treated = self.time_at_risk
        raised = treated * exp(log_ratio)
        return raised / (control + raised)

    def _event_free(self) -> tuple[Floats, Floats]:
        """The share with neither kind of event, at each interval's start and at its end."""
        after = np.multiply.accumulate(1 - (self.events + self.competing) / self.exposed, axis=1)
        return np.hstack([np.ones((2, 1)), after[:, :-1]]), after

    def _steadied(self, of_event: Floats, of_competing: Floats | float, by_horizon: TwoArms) -> TwoArms:
        """An integral, less the part of its noise that shows in the gap between the curve's end and a better
        estimate of that."""
        found = self.integral(of_event, of_competing)
        end = self.integral(np.ones_like(of_event), 0.0)
        covariance = (self.integral(of_event + 1, of_competing).noise - found.noise - end.noise) / 2
        by_chance = np.maximum(np.diag(end.sampling - by_horizon.sampling), 0.0)
        gain = covariance / (end.noise + by_horizon.noise + by_chance)
        values = found.values + gain * (np.clip(by_horizon.values, 0.0, 1.0) - end.values)
        return replace(found, values=values, noise=np.maximum(found.noise - gain * covariance, 0.0))

    def integral(self, of_event: Floats, of_competing: Floats | float) -> TwoArms:
        """The mean of a function that is worth so much for each kind of ending in each interval."""
        leaving = (self.events + self.competing) / self.exposed
        before, after = self._event_free()
        gains = before * (of_event * self.events + of_competing * self.competing) / self.exposed
        values = total(gains)
        # Whoever leaves in an interval also forgoes what she could have gained later.
        forgone = (values[:, None] - np.add.accumulate(gains, axis=1)) / after
        slopes = before * (of_event - forgone) / self.exposed
        squares = np.square(before * (of_competing - forgone) / self.exposed)
        sampling = self._sampling(slopes * np.sqrt(1 - leaving))  # a share of those exposed is binomial
        sampling += np.diag(dot(squares * (1 - leaving), self.competing) * self.weight_of_an_event)
        # However sure a patient is to leave, it is chance that decides by which kind of event.
        apart = before * (of_event - of_competing) / self.exposed
        sampling += self._sampling(apart * np.sqrt(self.competing / self.exposed))
        by_hazard = self.competing * (1 - self._leaving) * self.exposed / self.time_at_risk
        moves = dot(before * (of_competing - forgone) / self.exposed, by_hazard)
        sampling += moves[:, None] * moves * self.shared_competing
        noise = self._noise(slopes)
        noise = noise + dot(squares, np.square(self.competing / self.exposed) * self.exposed_noise)
        noise = noise + dot(squares, self.competing_noise)
        return replace(
            self.rates, values=values, denominators=self.exposed[:, 0], sampling=sampling, noise=noise
        )

    @property
    def weight_of_an_event(self) -> Floats:
        """What an arm's variance gains for each unit of weighted events."""
        rates = self.rates
        events = np.maximum(rates.values, np.sqrt(rates.noise))
        return np.diag(rates.sampling) * rates.denominators / events

    @cached_property
    def _shares(self) -> Floats:
        return (self.events + 1e-9) / total(self.events + 1e-9)[:, None]

    def _sampling(self, slopes: Floats) -> Floats:
        """The covariance of the arms' sums of slopes times events."""
        rates, shares = self.rates, self._shares
        mean = dot(shares, slopes)
        squares = dot(shares * self.heaviness, slopes * slopes) / total(shares * self.heaviness)
        of_totals = rates.sampling * (rates.denominators[:, None] * rates.denominators)
        sampling = of_totals * (mean[:, None] * mean)
        sampling[np.diag_indices(2)] = np.diag(of_totals) * squares
        return sampling

    def _noise(self, slopes: Floats) -> Floats:
        """The variance that noise adds to each of those sums.

        An error in the total of the events goes to the intervals whose counts are in most doubt.
        """
        mean = dot(self.event_doubt + 1e-12 * self._shares, slopes) / (total(self.event_doubt) + 1e-12)
        around = slopes - mean[:, None]
        by_exposure = slopes * self.events / self.exposed
        return (
            self.rates.noise * np.square(self.rates.denominators * mean)
            + dot(around * around, self.event_doubt)
            + dot(by_exposure * by_exposure, self.exposed_noise)
        )


RatioOf = Callable[[Course], LogRatio | None]


def with_counted_competing(intervals: Noisy, counted: Noisy, lengths: Floats) -> Noisy:
    """An interval part whose competing events add up to these, or to none if noise explains them."""
    is_shown = (counted.values > _BEYOND_NOISE * np.sqrt(counted.variances)).any()
    values, variances = intervals.values.copy(), intervals.variances.copy()
    shape = np.maximum(values[sealed.EXPOSED], 1e-9) * lengths
    shared, doubt = _shared_out(
        np.maximum(counted.values, 0.0), shape, values[sealed.COMPETING], variances[sealed.COMPETING]
    )
    values[sealed.COMPETING] = shared * is_shown
    variances[sealed.COMPETING] = doubt
    return replace(intervals, values=values, variances=variances)


def shared_competing(events: TwoArms, either: TwoArms) -> Floats:
    """`Course.shared_competing`, from the rates of the event and of either kind of event.

    It is what the latter's covariance has beyond that of as many events of the first kind.
    """
    own, both = (np.maximum(each.values, np.sqrt(np.diag(each.covariance))) for each in (events, either))
    excess = either.sampling - events.sampling - np.diag(np.diag(events.sampling) * (both / own - 1))
    deviations = np.sqrt(np.maximum(np.diag(excess), 0.0))
    most = deviations[:, None] * deviations
    competing = np.maximum(both - own, np.sqrt(np.diag(either.covariance)))
    by_chance = 2 / either.arm_degrees * np.square(np.diag(either.covariance))
    scales = np.sqrt(np.maximum(1 - by_chance / (np.square(np.diag(most)) + 1e-300), 0.0)) / competing
    return floats(np.clip(excess, -most, most) * scales[:, None] * scales)


def _shares_by_edge(steps: Floats) -> Floats:
    accrued = np.add.accumulate(steps + 1e-300, axis=1)
    return np.hstack([np.zeros((2, 1)), accrued / accrued[:, -1:]])


def _kept(leaving: Floats) -> Floats:
    """The share of the information on a hazard that is in the count of those who leave, with no times."""
    return np.square(log(1 - leaving) / leaving) * (1 - leaving)


def _shared_out(in_all: Floats, shape: Floats, seen: Floats, noise: Floats) -> tuple[Floats, Floats]:
    """Each arm's total, shared among the intervals as noisy counts and an expected shape say, with its doubt.

    The expected shape may be wrong by its own size, and by more where the counts show it to be.
    """
    guess = in_all[:, None] * shape / total(shape)[:, None]
    prior = np.maximum(guess * guess + noise / 4, np.square(seen - guess) - noise) + 1e-12
    doubt = prior / (prior + noise) * noise
    counts = floats([_posterior(*arm) for arm in zip(guess, prior, seen, noise, strict=True)])
    counts = floats([never_negative(arm) for arm in counts]) + 1e-12
    return counts * (in_all / total(counts))[:, None], doubt


def _posterior(guess: Floats, prior: Floats, seen: Floats, noise: Floats) -> Floats:
    """One arm's counts, which add up to the guess's. Its errors are alike in neighbouring intervals."""
    places = np.arange(len(guess))
    powers = np.multiply.accumulate(np.append(1.0, np.full(len(guess), _ALIKE)))
    covariance = guess[:, None] * guess * powers[np.abs(places[:, None] - places)]
    covariance[places, places] = prior
    spread = covariance + np.diag(noise)
    surprise, of_total = solve(spread, np.column_stack([seen - guess, total(covariance)])).T
    counts = seen - noise * surprise
    room = noise * of_total + 1e-12
    return counts + room * (total(guess) - total(counts)) / total(room)
