"""A site's own level of a further outcome in either arm, on top of the network's regression.

An arm's level is drawn towards its site's, so that a few patients do not predict themselves.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.rows import FollowUp
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, expit, floats, log, logit, total
from fedeffect.messages.score.plan import Measure
from fedeffect.scoring.totals.measures import WIDTHS
from fedeffect.scoring.totals.prospects import Prospects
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
            np.where(treated, predictors[1], predictors[0])[known],
            values[known],
            treated[known] * 1,
        )

        def errors(level: float) -> tuple[Floats, Floats]:
            """Each arm's residuals and information."""
            means = expit(own + level) if measure.is_risk else own + level
            variances = means * (1 - means) if measure.is_risk else np.ones(len(means))
            return floats(np.bincount(arms, values - means, 2)), floats(np.bincount(arms, variances, 2))

        usual = min(max(measure.what.mean, 1e-6), 1 - 1e-6)
        mean = (total(values) + _SITE_PRIOR) / (len(values) + _SITE_PRIOR / usual)
        level = float(
            logit(np.minimum(mean, 1 - 1e-6)) if measure.is_risk else total(values) / max(len(values), 1)
        )
        level -= float(total(own)) / max(len(own), 1)
        for _ in range(_STEPS):
            residuals, information = errors(level)
            step = float(np.clip(total(residuals) / (total(information) + _SITE_PRIOR), -1.0, 1.0))
            level += step
            if abs(step) < 0.1:
                break
        of_arms = (residuals - step * information) / (information + _ARM_PRIOR)
        return cls(measure.is_risk, level + (of_arms.clip(-1.0, 1.0) if measure.is_risk else of_arms))

    def means(self, predictors: Floats) -> Floats:
        predictors = predictors + self.levels[:, None]
        return expit(predictors) if self.is_risk else predictors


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
        ratios = exp(np.where(treated, predictors[1], predictors[0]))
        centre = float(log((dot(ratios, followed.lived) + 1e-9) / (total(followed.lived) + 1e-9)))
        uncensored = measure.uncensored
        usual = measure.what.rate * dot(uncensored, WIDTHS) / dot(uncensored, np.diff(measure.patient_scale))
        guess = cls(measure, centre, floats([usual, np.ones(2)]))

        seen, expected = np.empty((2, 2, 2))
        for arm, prospects in enumerate(guess.prospects(predictors, competing)):
            rows = np.flatnonzero(treated == bool(arm))
            own, lived = prospects.take(rows), followed.lived[rows]
            seen[:, arm] = np.bincount(followed.ending[rows], minlength=2)[:2]
            expected[:, arm] = total([own.expected(lived), own.competing * lived])
        of_site = ((total(seen) + _SITE_PRIOR) / (total(expected) + _SITE_PRIOR))[:, None]
        of_arms = (seen + _ARM_PRIOR) / (of_site * expected + _ARM_PRIOR)
        return replace(guess, levels=guess.levels * of_site * of_arms)

    def prospects(self, predictors: Floats, competing: Floats) -> tuple[Prospects, ...]:
        """In each arm."""
        ratios = exp((predictors - self.centre).clip(-_MOST_LOG_RATIO, _MOST_LOG_RATIO))
        events, others = self.levels
        scale, knots = self.measure.patient_scale, self.measure.knots
        return tuple(
            Prospects(ratios[arm] * events[arm], competing[arm] * others[arm], scale[arm], knots)
            for arm in (0, 1)
        )
