"""How much unmeasured confounding the estimate could stand, and how much the negative controls show.

The bounds are those of Chernozhukov, Cinelli, Newey, Sharma and Syrgkanis: a confounder that explains a
share r of both the outcome's residual variance sigma^2 and the weights' second moment nu^2 can bias the
effect by at most sigma nu r / sqrt(1 - r).
"""

import math
from typing import NamedTuple

import numpy as np

from fedeffect.combining.estimate.figure import Figure, by_chance
from fedeffect.combining.estimate.types import Bound, Interval, Range, Sensitivity
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Z_95, Floats, bisect, exp, t_quantile, total

STRENGTHS = (0.01, 0.03, 0.05, 0.1)  # the shares r at which bounds are shown, by judgement
FEWEST_CONTROLS = 5  # by judgement, fewer negative controls cannot show how their effects vary
_NEGLIGIBLE = 1e-60


class Moments(NamedTuple):
    """The effect, sigma^2 and nu^2, whose errors are taken to be independent."""

    means: Floats
    variances: Floats


def of_moments(
    moments: Moments,
    headline: Interval,
    risk_ratio: Interval | None,
    calibrated: Interval | None,
    *,
    is_risk: bool,
) -> Sensitivity:
    if moments.means[1:].min() < _NEGLIGIBLE:
        return Sensitivity(None, None, (), *_e_values(risk_ratio), calibrated)
    if not is_risk:  # VanderWeele and Ding's conversion of a standardised difference
        ends = np.array([headline.estimate, headline.low, headline.high])
        risk_ratio = Interval(*exp(np.clip(0.91 * ends / math.sqrt(moments.means[1]), -50, 50)).tolist())
    bounds = tuple(_bound(moments, headline, strength) for strength in STRENGTHS)
    return Sensitivity(*_robustness(moments, headline), bounds, *_e_values(risk_ratio), calibrated)


def _bound(moments: Moments, headline: Interval, strength: float) -> Bound:
    """The bounds at one strength.

    Their interval allows for the error of sigma and nu, by the delta method.
    """
    _, sigma2, nu2 = moments.means.tolist()
    bias = math.sqrt(sigma2 * nu2) * strength / math.sqrt(1 - strength)
    gradients = np.array([[1.0, side * bias / (2 * sigma2), side * bias / (2 * nu2)] for side in (-1, 0, 1)])
    below, plain, above = np.sqrt(dot(gradients * gradients, moments.variances)).tolist()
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


def systematic_error(effects: Floats, errors: Floats) -> Figure:
    """The controls' mean effect, with the error of predicting one more.

    Their variance is Paule and Mandel's: the one at which their scatter is just what would be expected.
    """
    count = len(effects)

    def fit(variance: Floats) -> tuple[Floats, Floats, Floats]:
        weights = 1 / (errors * errors + variance)
        mean = dot(weights, effects) / total(weights)
        return mean, 1 / total(weights), dot(weights, (effects - mean) * (effects - mean))

    variance = bisect(lambda v: count - 1 - fit(v)[2], 0.0, dot(effects, effects))
    mean, mean_variance, _ = fit(variance)
    return by_chance(float(mean), math.sqrt(variance + mean_variance), float(t_quantile(0.975, count - 1)))
