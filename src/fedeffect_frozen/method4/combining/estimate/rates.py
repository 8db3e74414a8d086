"""Person-time and crude rates of a survival outcome, in the time column's units."""

import math

from ...combining.estimate.contributors import Contributors
from ...combining.estimate.estimands import CONTROL, TREATED
from ...combining.estimate.types import ArmRate, Arms, Interval, Rates
from ...exact.maths import exp, normal_quantile, total


def rates(network: Contributors, arms: Arms) -> Rates | None:
    """Each arm's rate and their ratio. Intervals take the events as Poisson, and add the privacy noise."""
    plan, sent = (
        network.request.question.follow_up,
        [s.at_risk for s in network.sums if s.at_risk is not None],
    )
    if plan is None or not sent:
        return None
    period = plan.horizon - (plan.landmark or 0.0)
    periods, period_noise, further = total(sent, 0).tolist()
    event_noise = math.fsum(site.checks.event_noise for site in network.sums)

    def of_arm(arm: int, first_events: int | None) -> tuple[ArmRate, float]:
        """The arm's rate, and the variance of its logarithm."""
        time = max(periods[arm], 0.0)
        events = None if first_events is None else first_events + int(further[arm])
        if events is None or time <= max(2 * math.sqrt(period_noise[arm]), 1e-6):
            return ArmRate(time * period, events, None), 0.0
        variance = (events + event_noise) / (events * events) + period_noise[arm] / (time * time)
        return ArmRate(time * period, events, _on_log_scale(events / (time * period), variance)), variance

    treated, of_treated = of_arm(TREATED, arms.treated.events)
    control, of_control = of_arm(CONTROL, arms.control.events)
    if treated.rate is None or control.rate is None:
        return Rates(treated, control, None)
    ratio = treated.rate.estimate / control.rate.estimate
    return Rates(treated, control, _on_log_scale(ratio, of_treated + of_control))


def _on_log_scale(value: float, variance: float) -> Interval:
    factor = float(exp(normal_quantile(0.975) * math.sqrt(variance)))
    return Interval(value, value / factor, value * factor)
