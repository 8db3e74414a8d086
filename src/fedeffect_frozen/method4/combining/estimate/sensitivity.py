"""How much unmeasured confounding the estimate could stand, and how much the negative controls show.

The bounds are those of Chernozhukov, Cinelli, Newey, Sharma and Syrgkanis: a confounder that explains a
share r of both the outcome's residual variance sigma^2 and the weights' second moment nu^2 can bias the
effect by at most sigma nu r / sqrt(1 - r).
"""

import math
from functools import reduce
from operator import add

import numpy as np

from ...combining.estimate.contributors import Contributors, Pick
from ...combining.estimate.estimands import CONTROL, TREATED, everyone, log_risk_ratio
from ...combining.estimate.intervals import around
from ...combining.estimate.omissions import holds_much
from ...combining.estimate.types import Bound, Interval, Range, Sensitivity
from ...exact.linalg import dot, matvec
from ...exact.maths import Z_95, Floats, bisect, exp, t_quantile, total
from ...messages.methods import CALIBRATED_RISKS, CARRIED_LACK, OMISSIONS
from ...messages.score.moments import Effect, Moments

STRENGTHS = (0.01, 0.03, 0.05, 0.1)  # the shares r at which bounds are shown, by judgement
FEWEST_CONTROLS = 5  # by judgement, fewer negative controls cannot show how their effects vary
_NEGLIGIBLE = 1e-60


def negative_controls(network: Contributors) -> dict[str, Interval | None]:
    names = network.request.question.negative_controls
    return {name: network.limited(network.state(_control(name))) for name in names}


def sensitivity(
    network: Contributors, headline: Interval, risk_ratio: Interval | None, calibrated: Interval | None
) -> Sensitivity:
    if network.request.question.proxies:  # these figures start from adjustment for the covariates alone
        return Sensitivity(None, None, (), None, None, None)
    parts = [site.sensitivity for site in network.agreeing if site.sensitivity is not None]
    moments = reduce(add, parts) if parts else None
    if moments is None or moments.weight < 1 or moments.means[1:].min() < _NEGLIGIBLE:
        return Sensitivity(None, None, (), *_e_values(risk_ratio), calibrated)
    if not network.is_risk:  # VanderWeele and Ding's conversion of a standardised difference
        ends = np.array([headline.estimate, headline.low, headline.high])
        risk_ratio = Interval(*exp(np.clip(0.91 * ends / math.sqrt(moments.means[1]), -50, 50)).tolist())
    bounds = tuple(_bound(moments, headline, strength) for strength in STRENGTHS)
    return Sensitivity(*_robustness(moments, headline), bounds, *_e_values(risk_ratio), calibrated)


def _bound(moments: Moments, headline: Interval, strength: float) -> Bound:
    """The bounds at one strength.

    Their interval allows for the error of sigma and nu, by the delta method.
    """
    _, sigma2, nu2 = moments.means.tolist()
    covariance = moments.covariance
    bias = math.sqrt(sigma2 * nu2) * strength / math.sqrt(1 - strength)
    gradients = np.array([[1.0, side * bias / (2 * sigma2), side * bias / (2 * nu2)] for side in (-1, 0, 1)])
    below, plain, above = np.sqrt(np.maximum(dot(gradients, matvec(covariance, gradients)), 0.0)).tolist()
    effect = Range(headline.estimate - bias, headline.estimate + bias)
    low, high = headline.low - bias - Z_95 * (below - plain), headline.high + bias + Z_95 * (above - plain)
    return Bound(strength, effect, Range(low, high))


def _robustness(moments: Moments, headline: Interval) -> tuple[float, float]:
    """The strengths at which the estimate's bound, and its interval, reach zero."""
    square = headline.estimate * headline.estimate / float(moments.means[1] * moments.means[2])
    point = 2 * math.sqrt(square) / (math.sqrt(square + 4) + math.sqrt(square))
    if headline.low <= 0 <= headline.high:
        return point, 0.0

    def overshoot(strength: Floats) -> Floats:
        found = _bound(moments, headline, float(strength)).interval
        return np.array(-found.low if headline.estimate > 0 else found.high)

    return point, float(bisect(overshoot, 0.0, min(point, 1 - 1e-9), 40))


def _e_values(ratio: Interval | None) -> tuple[float | None, float | None]:
    """The E-values of the estimate and of its interval.

    Each is the least risk ratio, with both treatment and outcome, by which a confounder could explain it
    away.
    """
    if ratio is None:
        return None, None

    def e_value(risk_ratio: float) -> float:
        away = max(risk_ratio, 1 / risk_ratio)
        return away + math.sqrt(away) * math.sqrt(away - 1)

    return e_value(ratio.estimate), e_value(min(max(ratio.low, 1.0), ratio.high))


def _control(name: str) -> Pick:
    return lambda site: site.controls[name]


def calibrate(network: Contributors, headline: Interval) -> Interval | None:
    """The headline, if its bias is one more draw from the distribution of the negative controls' effects.

    Outcomes of different frequencies are compared as log risk ratios; other outcomes in score SDs.
    """
    if network.request.question.proxies:
        return None
    parts = [network.part(_control(name)) for name in network.request.question.negative_controls]
    if OMISSIONS.applies(network.request.method):
        # A control shows the bias of the sites that record it, which need not be that of the others.
        parts = [part for part in parts if not holds_much(network, network.named(~part.released))]
    readings = [network.readings(part) for part in parts]
    controls, main = [found[0] for found in readings if found], network.readings(network.part(everyone))[0]
    if len(controls) < FEWEST_CONTROLS:
        return None
    # The allowance for a lacking covariate, in standard errors. It does not average out over the controls.
    allowed = [each.allowance / each.standard_error for each in controls]
    common = float(total(allowed)) / len(allowed) * CARRIED_LACK.applies(network.request.method)
    ratios = [found for found in map(log_risk_ratio, controls) if found is not None]
    own = log_risk_ratio(main) if network.is_risk else None
    if own is not None and len(ratios) >= FEWEST_CONTROLS:
        bias, doubt = _systematic_error(*np.array(ratios).T, common=common)
        sampling = own[1] * (headline.high - headline.low) / (2 * main.standard_error)
        found = around(own[0] - bias, math.sqrt(sampling * sampling + doubt * doubt))
        ratio = exp(np.clip([found.estimate, found.low, found.high], -50, 50))
        untreated = main.arms[CONTROL] * np.ones(3)
        if CALIBRATED_RISKS.applies(network.request.method):
            # Confounding hides only what the treated would have had without treatment.
            untreated += _untreated_risk_of_treated(network, main) * (exp(own[0]) / ratio - 1)
        ends = untreated * (ratio - 1)
        return network.possible(Interval(*(ends + headline.estimate - main.estimate).tolist()))
    standardised = np.array([(e.estimate / _score_sd(e), e.standard_error / _score_sd(e)) for e in controls])
    bias, doubt = (_score_sd(main) * value for value in _systematic_error(*standardised.T, common=common))
    sampling = (headline.high - headline.low) / 2
    return network.possible(around(headline.estimate - bias, math.sqrt(sampling * sampling + doubt * doubt)))


def _untreated_risk_of_treated(network: Contributors, main: Effect) -> float:
    """The treated patients' part of the control arm's risk."""
    treated = next(iter(network.readings(network.part(lambda site: site.treated))), main)
    share = sum(site.arm_rows[TREATED] for site in network.agreeing) / sum(s.rows for s in network.agreeing)
    return float(np.clip(share * treated.arms[CONTROL], 0.0, main.arms[CONTROL]))


def _score_sd(effect: Effect) -> float:
    return effect.standard_error * math.sqrt(effect.rows)


def _systematic_error(effects: Floats, errors: Floats, *, common: float) -> tuple[float, float]:
    """The controls' mean effect, and half the width of a 95% prediction interval for one more.

    Their variance is Paule and Mandel's: the one at which their scatter is just what would be expected.
    They may all be off by `common` times their errors.
    """
    count = len(effects)

    def fit(variance: Floats) -> tuple[Floats, Floats, Floats]:
        weights = 1 / (errors * errors + variance)
        mean = dot(weights, effects) / total(weights)
        return mean, 1 / total(weights), dot(weights, (effects - mean) * (effects - mean))

    variance = bisect(lambda v: count - 1 - fit(v)[2], 0.0, dot(effects, effects))
    mean, mean_variance, _ = fit(variance)
    reach = t_quantile(0.975, count - 1) * np.sqrt(variance + mean_variance)
    return float(mean), float(reach + common * total(errors) / count)
