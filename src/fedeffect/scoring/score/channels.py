"""The ways in which a covariate confounds, each as a pair of predictions that it moves together.

Leaving it out biases the estimate, to first order, by the sum over channels of the covariance of the pair,
given the other covariates. Each arm is a channel: the covariate moves who is seen in that arm, and their
outcome. With proxies there is one more, since a covariate that moves them distorts the bridge.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.exact.maths import Floats, exp, total
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.proximal.measures import Measures
from fedeffect.scoring.score.scores import Means, in_own_arm

_LEAST_CHANCE = 1e-5
_LEAST_CORRELATION = 0.02  # of the two sides' proxies: a floor by judgement, since the bridge divides by it


@dataclass(frozen=True)
class Bridge:
    """A sketch of the proximal estimate, with each side's measures summed into one: Z and W.

    That estimate is the plain one less `slope` times the arms' gap in W. The slope is Cov(Z, Y) / Cov(Z, W).
    """

    sides: tuple[dict[str, float], ...]  # each measure's weight in Z, and in W
    slope: float
    leverage: float  # the arms' gap in W, over Cov(Z, W)

    @classmethod
    def of(cls, measures: Measures, predictor: Predictor, rows: ModelRows) -> "Bridge":
        means, count = predictor.predict(rows).means, len(rows.lots)
        residuals = {
            model.name: (label - in_own_arm(means[model.name], rows.treated))
            * known
            / max(known.mean(), 0.05)
            for model, label, known in zip(predictor.models, rows.labels, rows.known, strict=True)
            if model.by_arm
        }

        def covariance(first: Floats, second: Floats) -> float:
            return float(total(first * second)) / count

        outcome = residuals["outcome"]
        sides = tuple(
            {m.model: covariance(residuals[m.model], outcome) for m in measures.all if m.outcome_side == side}
            for side in (False, True)
        )
        z, w = (_weighted(side, residuals) for side in sides)
        least = _LEAST_CORRELATION * np.sqrt(covariance(z, z) * covariance(w, w)) + 1e-300
        shared = float(np.copysign(max(abs(covariance(z, w)), least), covariance(z, w)))
        control, treated = total(_weighted(sides[1], means)) / count
        return cls(sides, covariance(z, outcome) / shared, float(treated - control) / shared)


def levels(means: Means, bridge: Bridge | None, *, in_time: bool) -> Floats:
    """(2, channels, rows): what selects, and the outcome. `changes` compares two of these.

    With `in_time`, the outcome is the share of follow-up that is lost to the event or the competing one.
    """
    seen, outcome = np.stack([1 - means["treatment"], means["treatment"]]), means["outcome"]
    if "lived" in means:  # as if the hazards were constant
        lived = np.maximum(means["lived"], _LEAST_CHANCE)
        ending = np.maximum(outcome + means.get("competing", 0.0), _LEAST_CHANCE)
        seen = seen * exp(-0.5 * means["censored"] / lived)
        ended = 1 - exp(-ending / lived)
        outcome = 1 - ended * lived / ending if in_time else outcome / ending * ended
    seen = np.maximum(seen * means.get("observed", 1.0), _LEAST_CHANCE)
    if bridge is None:
        return np.array([seen, outcome])
    z, w = (_weighted(side, means) for side in bridge.sides)
    outcome = outcome - bridge.slope * w
    further = [-bridge.leverage * total(z, 0) / 2, total(outcome, 0) / 2]
    return np.array([np.vstack(pair) for pair in zip((seen, outcome), further, strict=True)])


def of_control(means: Means, index: int) -> Floats:
    """The same for a negative control, which has one model for both arms."""
    seen = np.maximum([1 - means["treatment"], means["treatment"]], _LEAST_CHANCE)
    return np.array([seen, [means[f"control {index}"]] * 2])


def changes(before: Floats, after: Floats) -> Floats:
    """u and v for each channel. An arm's u is the relative change in its chance, which is bounded."""
    found = before - after
    found[..., 0, :2, :] *= np.array([[-2.0], [2.0]]) / (before + after)[..., 0, :2, :]
    return found


def _weighted(weights: dict[str, float], values: Means) -> Floats:
    return total([weight * values[name] for name, weight in weights.items()], 0)
