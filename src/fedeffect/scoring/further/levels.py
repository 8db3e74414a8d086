"""A site's own level of a further outcome in either arm, on top of the network's regression.

An arm's level is drawn towards its site's, so that a few patients do not predict themselves.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Ending, FollowUp, Places
from fedeffect.exact.fused import fused
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, expit, floats, log, logit, total
from fedeffect.learner.interface import in_own_arm
from fedeffect.messages.score.plan import Measure
from fedeffect.scoring.totals.measures import WIDTHS
from fedeffect.scoring.totals.prospects import Prospects, on_scale
from fedeffect.study.conditions import Mask

_SITE_PRIOR, _ARM_PRIOR = 1.0, 5.0
"""The events that a site's level is drawn towards the network's by, and an arm's towards its site's."""
_MOST_LOG_RATIO = 5.0  # of a patient's hazard, over her site's
_STEPS = 3


@dataclass(frozen=True)
class MeanModel:
    """Of a binary or continuous outcome. Predictors are (arms, rows)."""

    is_risk: bool
    levels: Floats

    @classmethod
    def fit(
        cls, measure: Measure, predictors: Floats, treated: Mask, values: Floats, known: Mask
    ) -> "MeanModel":
        own, values, arms = (
            in_own_arm(treated, predictors)[known],
            values[known],
            treated[known] * 1,
        )

        usual = min(max(measure.outcome_plan.mean, 1e-6), 1 - 1e-6)
        mean = (total(values) + _SITE_PRIOR) / (len(values) + _SITE_PRIOR / usual)
        level = float(
            logit(np.minimum(mean, 1 - 1e-6)) if measure.is_risk else total(values) / max(len(values), 1)
        )
        level -= float(total(own)) / max(len(own), 1)
        for _ in range(_STEPS):
            residuals, information = _errors(own, values, arms, level, measure.is_risk)
            step = float(np.clip(total(residuals) / (total(information) + _SITE_PRIOR), -1.0, 1.0))
            level += step
            if abs(step) < 0.1:
                break
        of_arms = (residuals - step * information) / (information + _ARM_PRIOR)
        return cls(measure.is_risk, level + (of_arms.clip(-1.0, 1.0) if measure.is_risk else of_arms))

    def means(self, predictors: Floats) -> Floats:
        return _means(predictors, self.levels[:, None], self.is_risk)


@fused
def _means(predictors: Floats, levels: Floats | float, is_risk: bool) -> Floats:
    return expit(predictors + levels) if is_risk else predictors + levels


@fused
def _errors(own: Floats, values: Floats, arms: Places, level: float, is_risk: bool) -> tuple[Any, Any]:
    """Each arm's residuals and information."""
    means = _means(own, level, is_risk)
    variances = means * (1 - means) if is_risk else np.ones_like(means)
    return np.bincount(arms, values - means, 2), np.bincount(arms, variances, 2)


@dataclass(frozen=True)
class HazardModel:
    """Of a timed outcome. Predictors, and the main outcome's competing hazards, are (arms, rows)."""

    measure: Measure
    centre: float  # of the predictors
    levels: Floats
    """(event and competing event, arms). The latter is a multiple of the main outcome's competing hazard."""

    @classmethod
    def fit(
        cls, measure: Measure, predictors: Floats, competing: Floats, treated: Mask, followed: FollowUp
    ) -> "HazardModel":
        own = in_own_arm(treated, predictors)
        ratios = exp(own)
        centre = float(log((dot(ratios, followed.lived) + 1e-9) / (total(followed.lived) + 1e-9)))
        uncensored = measure.uncensored
        usual = (
            measure.outcome_plan.rate
            * dot(uncensored, WIDTHS)
            / dot(uncensored, np.diff(measure.patient_scale))
        )

        lived, scaled = followed.lived, on_scale(treated, followed.lived, measure.patient_scale)
        by_row, seen = _expected(
            treated, followed.ending, own, competing, scaled, lived, centre, usual[:, None]
        )
        expected = np.column_stack(
            [total(by_row.take(np.flatnonzero(arm), axis=1)) for arm in (~treated, treated)]
        )
        of_site = ((total(seen) + _SITE_PRIOR) / (total(expected) + _SITE_PRIOR))[:, None]
        of_arms = (seen + _ARM_PRIOR) / (of_site * expected + _ARM_PRIOR)
        return cls(measure, centre, floats([usual, np.ones(2)]) * of_site * of_arms)

    def prospects(self, predictors: Floats, competing: Floats) -> Prospects:
        hazards = _hazards(predictors, competing, self.centre, self.levels[..., None])
        return Prospects(*hazards, self.measure.patient_scale, self.measure.knots)


def _ratios(predictors: Floats, centre: float) -> Floats:
    return exp((predictors - centre).clip(-_MOST_LOG_RATIO, _MOST_LOG_RATIO))


@fused
def _hazards(predictors: Floats, competing: Floats, centre: float, levels: Floats) -> tuple[Floats, Floats]:
    return _ratios(predictors, centre) * levels[0], competing * levels[1]


@fused
def _expected(
    treated: Mask,
    ending: NDArray[np.uint8],
    predictor: Floats,
    competing: Floats,
    scaled: Floats,
    lived: Floats,
    centre: float,
    usual: Floats,
) -> tuple[Floats, Any]:
    """The events and the competing ones: those that are expected of each row, and those seen in each arm."""
    endings = np.stack([ending == np.uint8(each) for each in (Ending.EVENT, Ending.COMPETING)])
    seen = (endings[:, None] & np.stack([~treated, treated])).sum(axis=-1)
    events = _ratios(predictor, centre) * in_own_arm(treated, usual) * scaled
    return np.stack([events, in_own_arm(treated, competing) * lived]), seen
