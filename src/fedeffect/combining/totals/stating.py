"""From each arm's figure to the intervals that a result gives."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.combining.estimate.figure import Figure, by_chance, one_sided
from fedeffect.combining.estimate.intervals import UPPER_95, within
from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.totals.hazards import LogRatio
from fedeffect.combining.totals.ratios import DIFFERENCE, TwoArms
from fedeffect.exact.maths import Floats, exp, floats, log, logit, t_quantile
from fedeffect.messages.cohort.encoding import Outcome
from fedeffect.support.caching import cached_property

AS_IT_IS = Outcome()
UNBIASED = (0.0, 0.0)


@dataclass(frozen=True)
class Contrast:
    """Two arms, in standardised units."""

    arms: TwoArms
    allowances: tuple[float, float] = UNBIASED
    """How far below their difference, and how far above it, an unbiased estimate may lie."""
    scaling: Outcome = AS_IT_IS
    is_risk: bool = True
    correction: float = 0.0
    """Where that one most likely lies. Every stated estimate moves by this, and no interval does."""

    @property
    def estimate(self) -> float:
        return float(self.arms.values[1] - self.arms.values[0])

    @cached_property
    def standard_error(self) -> float:
        return self.arms.standard_error()

    @property
    def allowance(self) -> float:
        return max(self.allowances)

    @property
    def unmeasured(self) -> Floats:
        """The allowances without the imbalance. That is measured, so it moves both ends of an interval."""
        return np.maximum(self.allowances - one_sided(-self.arms.imbalance), 0.0)

    def figure(self, quantile: float = UPPER_95) -> Figure:
        """The difference, in the outcome's units.

        Each end takes the arms' errors from the ends of their own intervals that lead to it (MOVER).
        """
        control, treated = self._errors_at_ends(quantile)
        control = control[::-1]
        covariance = self.arms.covariance
        correlation = covariance[0, 1] / math.sqrt(covariance[0, 0] * covariance[1, 1])
        errors = np.sqrt(control * control + treated * treated - 2 * correlation * control * treated)
        critical = float(t_quantile(quantile, self.arms.degrees))
        found = Figure(self.estimate, errors, critical, self.unmeasured, np.full(2, -self.arms.imbalance))
        return found.corrected(self.correction).times(self.scaling.scale)

    def difference(self, quantile: float = UPPER_95) -> Interval:
        found = self.figure(quantile).interval()
        return within(found, -1.0, 1.0) if self.is_risk else found

    def arm(self, arm: int) -> Interval:
        """Either arm may hold all of the bias."""
        errors = self._errors_at_ends(UPPER_95)[arm]
        allowances = floats(self.allowances if arm else self.allowances[::-1])
        # The models or the noise may take a risk past its bound, which is no evidence that it is near that.
        values = np.clip(self.arms.values, 0.0, 1.0) if self.is_risk else self.arms.values
        value = float(values[arm]) + self.scaling.centre / self.scaling.scale
        figure = Figure(value, errors, float(t_quantile(UPPER_95, self.arms.arm_degrees[arm])), allowances)
        found = figure.corrected(self.correction * DIFFERENCE[arm] / 2).times(self.scaling.scale).interval()
        return within(found, 0.0, 1.0) if self.is_risk else found

    def log_risk_ratio(self) -> LogRatio | None:
        return self._linked(log, lambda risks: 1 / risks)

    def risk_ratio(self, quantile: float = UPPER_95) -> Interval | None:
        return exponentiated(self.log_ratio(self.log_risk_ratio(), quantile))

    def odds_ratio(self) -> Interval | None:
        if self.arms.values.max() >= 1:
            return None
        return exponentiated(self.log_ratio(self._linked(logit, lambda risks: 1 / (risks * (1 - risks)))))

    def log_ratio(self, found: LogRatio | None, quantile: float = UPPER_95) -> Figure | None:
        """Any ratio between these arms, with allowances of as many standard errors as the difference has.

        It is None if they could take an arm's risk to nothing.
        """
        if found is None:
            return None
        used = floats(self.allowances) / np.maximum(self.arms.values[::-1], 1e-300)
        if used.max() >= 1:
            return None
        slope = self.slope(found)
        beyond = -log(1 - used) - used  # what the delta method misses of a large allowance
        figure = replace(
            unbiased(found, quantile),
            allowances=self.unmeasured * slope + beyond,
            centres=np.full(2, -self.arms.imbalance * slope),
        )
        return figure.corrected(self.correction * slope)

    def slope(self, found: LogRatio) -> float:
        """About how far that moves with the difference."""
        return found.standard_error / self.standard_error

    def corrected(self, correction: float, further: Floats) -> "Contrast":
        """With further allowances below and above, which reach at least as far as the correction."""
        below, above = (self.allowances + np.maximum(further, one_sided(correction))).tolist()
        return replace(self, allowances=(below, above), correction=self.correction + correction)

    def _errors_at_ends(self, quantile: float) -> Floats:
        """(arms, low and high): the standard error that an arm would have, were the truth at that end.

        A risk's variance follows p (1 - p), so few events by chance look too precise. These give Wilson's
        score interval, with the noise added.
        """
        variances = np.diag(self.arms.covariance)[:, None]
        if not self.is_risk:
            return np.sqrt(variances) * np.ones(2)
        risks = np.clip(self.arms.values, 0.0, 1.0)[:, None]
        least = np.sqrt(self.arms.noise)[:, None]
        slopes = np.diag(self.arms.sampling)[:, None] / np.maximum(risks * (1 - risks), least)
        critical = t_quantile(quantile, self.arms.degrees)
        lean = critical * slopes * (0.5 - risks)
        shrinking = 1 + critical * critical * slopes
        return (np.sqrt(lean * lean + shrinking * variances) + lean * floats([-1.0, 1.0])) / shrinking

    def _linked(self, link: Callable[[Floats], Floats], slope: Callable[[Floats], Floats]) -> LogRatio | None:
        """None unless both risks are surely above 0."""
        risks = np.minimum(self.arms.values, 1.0)
        if not self.is_risk or (risks <= np.sqrt(self.arms.noise) / 2).any():
            return None
        control, treated = link(risks).tolist()
        error = self.arms.standard_error(slope(risks) * DIFFERENCE)
        return LogRatio(treated - control, error, self.arms.degrees)


def unbiased(found: LogRatio, quantile: float = UPPER_95) -> Figure:
    return by_chance(found.estimate, found.standard_error, float(t_quantile(quantile, found.degrees)))


def exponentiated(log_ratio: Figure | None) -> Interval | None:
    return log_ratio.exponentiated() if log_ratio else None


def for_all_of(count: int) -> float:
    """Sidak's quantile, at which so many intervals all hold at once, however they are correlated."""
    return (1 + float(exp(log(0.95) / max(count, 1)))) / 2
