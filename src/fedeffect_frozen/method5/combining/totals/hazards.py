"""Hazard ratios and cumulative risks, from weighted events and exposure in a few intervals.

The sums are pooled before anything is estimated, so a site with no event counts like any other. Within an
interval each hazard is taken as constant. Variances are robust: the rate's own, over independent units, times
what the course of events over time does to them.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from ...combining.totals.batches import Noisy
from ...combining.totals.ratios import DIFFERENCE, TwoArms
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, bisect, exp, floats, log, total
from ...messages.score import sealed
from ...messages.score.plan import LATE
from ...support.caching import cached_property

_MOST_LEAVING = 0.99  # of those exposed, in one interval
_WIDEST_LOG_RATIO = 14.0
_SURE = 2.0  # standard deviations of the noise
_NONE_LEFT = 0.01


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

    @classmethod
    def of(cls, edges: Floats, rates: TwoArms, intervals: Noisy, scale: Floats) -> "Course":
        """`scale` is the share of the cumulative hazard that is expected by each edge."""
        noise = intervals.variances
        exposed = floats([_falling(arm) for arm in intervals.values[sealed.EXPOSED]])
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

    def with_late_weights(self, rates: Noisy, late: Noisy) -> "Course":
        """Weights for censoring spread out as time passes, which adds to the variance of late events."""
        left = self.exposed[:, self.edges.searchsorted(LATE) - 1] / self.exposed[:, 0]
        if_steady = np.maximum(rates.values[sealed.SQUARED_WEIGHTS] * left, np.sqrt(late.variances) + 1e-9)
        growth = np.maximum((late.values - _SURE * np.sqrt(late.variances)) / if_steady - 1, 0.0)
        times = (self.edges[:-1] + self.edges[1:]) / 2
        return replace(self, heaviness=1 + growth[:, None] * np.square(times / LATE))

    @property
    def time_at_risk(self) -> Floats:
        """In lengths of each interval."""
        leaving = np.maximum((self.events + self.competing) / self.exposed, 1e-6)
        return self.exposed * leaving / -log(1 - leaving)

    def hazard_ratio(self) -> LogRatio | None:
        """The root of the weighted Cox score. None unless each arm surely has an event."""
        return self._hazard_ratio

    @cached_property
    def _hazard_ratio(self) -> LogRatio | None:
        rates = self.rates
        if not self._has_events:
            return None
        both = total(self.events, 0)
        observed = total(self.events[1])
        log_ratio = float(
            bisect(lambda at: dot(both, self._share(at)) - observed, -_WIDEST_LOG_RATIO, _WIDEST_LOG_RATIO)
        )
        share = self._share(floats(log_ratio))
        information = float(dot(both, share * (1 - share)))
        variance = self.variance(np.stack([-share, 1 - share]))
        return LogRatio(log_ratio, math.sqrt(variance) / information, rates.degrees)

    def rate_ratio(self) -> LogRatio | None:
        """That of events over time at risk had nobody been censored, for as long as both arms were followed.

        Each arm's own time at risk would give a ratio with no effect at all, if the hazard changes.
        """
        end = self.followed_to() + 1
        is_within = floats(np.arange(len(self.edges) - 1) < end)
        risks = self.integral(is_within, 0.0)
        if not (end and self._has_events) or (risks.values <= np.sqrt(risks.noise) / 2).any():
            return None
        time = dot(self._event_free()[0] * self.time_at_risk / self.exposed, np.diff(self.edges) * is_within)
        on_time = (self.edges[end] - (self.edges[:-1] + self.edges[1:]) / 2) * is_within / time[:, None]
        error = self.integral(is_within / risks.values[:, None] + on_time, on_time).standard_error()
        control, treated = log(risks.values / time).tolist()
        return LogRatio(treated - control, error, self.rates.degrees)

    def trend(self, log_ratio: float) -> tuple[float, float]:
        """The z score of a log hazard ratio that changes steadily from the first events to the last, and
        about how far it changes."""
        both = total(self.events, 0)
        share = self._share(floats(log_ratio))
        information = both * share * (1 - share)
        rank = (np.add.accumulate(both) - both / 2) / total(both)
        rank = rank - dot(information, rank) / total(information)
        slopes = np.stack([-share, 1 - share]) * rank
        score = float(total(dot(slopes, self.events)))
        error = math.sqrt(max(self.variance(slopes, across_arms=False), 1e-300))
        return score / error, score / max(float(dot(information, rank * rank)), 1e-300)

    def risks(self, by: int) -> TwoArms:
        """Each arm's Aalen-Johansen risk of the event by the edge at this place."""
        return self.integral(floats(np.arange(len(self.edges) - 1) < by), 0.0)

    def time_lost(self, timing: Noisy, by_horizon: TwoArms, *, to_either: bool) -> TwoArms:
        """The share of the horizon that comes after the event, or after either kind of event."""
        left = 1 - (self.edges[:-1] + self.edges[1:]) / 2
        from_middles = self._steadied(left, left if to_either else 0.0, by_horizon)
        kinds = slice(0, 1 + to_either)
        slopes = self._event_free()[0] / self.exposed * np.diff(self.edges)
        ended = self.events + self.competing * to_either
        within = dot(slopes * slopes, ended) / 12 * self.weight_of_an_event  # as of a uniform law
        return replace(
            from_middles,
            values=from_middles.values - dot(slopes, total(timing.values[kinds], 0)),
            sampling=from_middles.sampling + np.diag(within),
            noise=from_middles.noise + dot(slopes * slopes, total(timing.variances[kinds], 0)),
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
        each."""
        before = self._event_free()[0]
        censored = np.maximum(1 - self.exposed / (self.exposed[:, :1] * before), 0.0)
        accrued = np.add.accumulate(censored * before * self.events / self.exposed + 1e-12, axis=1)
        return np.hstack([np.zeros((2, 1)), accrued / accrued[:, -1:]])

    def variance(self, slopes: Floats, *, across_arms: bool = True) -> float:
        """Of the sum, over arms and intervals, of these slopes times the events less those expected."""
        sampling, noise = self._covariance(slopes)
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
        return replace(found, values=values, noise=found.noise - gain * covariance)

    def integral(self, of_event: Floats, of_competing: Floats | float) -> TwoArms:
        """The mean of a function that is worth so much for each kind of ending in each interval."""
        leaving = (self.events + self.competing) / self.exposed
        before, after = self._event_free()
        gains = before * (of_event * self.events + of_competing * self.competing) / self.exposed
        values = total(gains)
        # Whoever leaves in an interval also forgoes what she could have gained later.
        forgone = (values[:, None] - np.add.accumulate(gains, axis=1)) / after
        shrinking = np.sqrt(1 - leaving)  # a share of those exposed is binomial
        sampling, noise = self._covariance(before * (of_event - forgone) / self.exposed * shrinking)
        squares = np.square(before * (of_competing - forgone) / self.exposed * shrinking)
        sampling = sampling + np.diag(dot(squares, self.competing) * self.weight_of_an_event)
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

    def _covariance(self, slopes: Floats) -> tuple[Floats, Floats]:
        """Each arm's sum of slopes times events: the arms' sampling covariance, and each one's noise."""
        rates = self.rates
        shares = (self.events + 1e-9) / total(self.events + 1e-9)[:, None]
        mean = dot(shares, slopes)
        squares = dot(shares * self.heaviness, slopes * slopes) / total(shares * self.heaviness)
        of_totals = rates.sampling * (rates.denominators[:, None] * rates.denominators)
        sampling = of_totals * (mean[:, None] * mean)
        sampling[np.diag_indices(2)] = np.diag(of_totals) * squares

        around = slopes - mean[:, None]
        by_exposure = slopes * self.events / self.exposed
        noise = rates.noise * np.square(rates.denominators * mean)
        noise = (
            noise
            + dot(around * around, self.event_doubt)
            + dot(by_exposure * by_exposure, self.exposed_noise)
        )
        return sampling, noise


def _shared_out(in_all: Floats, shape: Floats, seen: Floats, noise: Floats) -> tuple[Floats, Floats]:
    """Each arm's total, shared among the intervals as noisy counts and an expected shape say, with its doubt.

    The expected shape may be wrong by its own size, and by more where the counts show it to be.
    """
    guess = in_all[:, None] * shape / total(shape)[:, None]
    prior = np.maximum(guess * guess + noise / 4, np.square(seen - guess) - noise) + 1e-12
    trust = prior / (prior + noise)
    counts = guess + trust * (seen - guess)
    doubt = trust * noise
    room = doubt + 1e-12
    counts = counts + room * ((in_all - total(counts)) / total(room))[:, None]
    counts = np.maximum(counts, 0.0) + 1e-12
    return counts * (in_all / total(counts))[:, None], doubt


def _falling(values: Floats) -> list[float]:
    """The nearest sequence that never rises, by pooling adjacent violators."""
    pools: list[tuple[float, int]] = []
    for value in values.tolist():
        sum_so_far, count = value, 1
        while pools and pools[-1][0] / pools[-1][1] < sum_so_far / count:
            earlier, more = pools.pop()
            sum_so_far += earlier
            count += more
        pools.append((sum_so_far, count))
    return [pooled / count for pooled, count in pools for _ in range(count)]
