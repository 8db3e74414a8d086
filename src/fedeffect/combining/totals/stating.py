"""From each arm's figure to the intervals that a result gives."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedeffect.combining.estimate.intervals import UPPER_95, around, with_bias, within
from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.totals.hazards import LogRatio
from fedeffect.combining.totals.ratios import DIFFERENCE, TwoArms
from fedeffect.exact.maths import Floats, exp, log, logit, t_quantile
from fedeffect.messages.cohort.encoding import Outcome

_WIDEST_LOG_RATIO = 14.0  # a ratio that is known only to within a factor of a million says nothing

AS_IT_IS = Outcome()


@dataclass(frozen=True)
class Contrast:
    """Two arms, with the most bias that their difference is taken to have, in standardised units."""

    arms: TwoArms
    allowance: float = 0.0
    scaling: Outcome = AS_IT_IS
    is_risk: bool = True

    @property
    def estimate(self) -> float:
        return float(self.arms.values[1] - self.arms.values[0])

    @property
    def standard_error(self) -> float:
        return self.arms.standard_error()

    def difference(self, quantile: float = UPPER_95) -> Interval:
        scale = self.scaling.scale
        found = around(
            self.estimate * scale, self._reach(self.standard_error, self.allowance, quantile) * scale
        )
        return within(found, -1.0, 1.0) if self.is_risk else found

    def arm(self, arm: int) -> Interval:
        error = self.arms.standard_error(np.eye(2)[arm])
        value = self.scaling.centre + self.scaling.scale * self.arms.values[arm]
        found = around(value, self.scaling.scale * self._reach(error, self.allowance))
        return within(found, 0.0, 1.0) if self.is_risk else found

    def log_risk_ratio(self) -> LogRatio | None:
        return self._linked(log, lambda risks: 1 / risks)

    def risk_ratio(self, quantile: float = UPPER_95) -> Interval | None:
        return self.ratio(self.log_risk_ratio(), quantile)

    def odds_ratio(self) -> Interval | None:
        return self.ratio(self._linked(logit, lambda risks: 1 / (risks * (1 - risks))))

    def ratio(self, found: LogRatio | None, quantile: float = UPPER_95) -> Interval | None:
        """Any ratio between these arms. Its allowance is as many of its standard errors as the
        difference's."""
        if found is None:
            return None
        room = float(self.arms.values.min())
        if self.allowance and self.allowance >= room:
            return None
        allowance = self.allowance / self.standard_error * found.standard_error
        if self.allowance:  # what the delta method misses of a large one
            allowance -= float(log(1 - self.allowance / room)) + self.allowance / room
        return exponentiated(found, allowance, quantile)

    def _reach(self, error: float, allowance: float, quantile: float = UPPER_95) -> float:
        return float(with_bias(t_quantile(quantile, self.arms.degrees), error, allowance))

    def _linked(self, link: Callable[[Floats], Floats], slope: Callable[[Floats], Floats]) -> LogRatio | None:
        """None unless both risks are surely above 0, and are below 1."""
        risks = self.arms.values
        if not self.is_risk or (risks <= np.sqrt(self.arms.noise) / 2).any() or risks.max() >= 1:
            return None
        control, treated = link(risks).tolist()
        return LogRatio(
            treated - control, self.arms.standard_error(slope(risks) * DIFFERENCE), self.arms.degrees
        )


def exponentiated(found: LogRatio, allowance: float = 0.0, quantile: float = UPPER_95) -> Interval | None:
    reach = float(with_bias(t_quantile(quantile, found.degrees), found.standard_error, allowance))
    if reach > _WIDEST_LOG_RATIO:
        return None
    return Interval(*exp([found.estimate, found.estimate - reach, found.estimate + reach]).tolist())


def for_all_of(count: int) -> float:
    """Sidak's quantile, at which so many intervals all hold at once, however they are correlated."""
    return (1 + float(exp(log(0.95) / max(count, 1)))) / 2
