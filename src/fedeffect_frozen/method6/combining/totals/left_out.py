"""A further outcome's level in the whole population, where the weights stand for a somewhat different one.

They leave out patients for whom one arm cannot stand, and balancing moves a large arm towards a small one.
journal/left-out-patients.md has the trials.
"""

from dataclasses import dataclass, replace

import numpy as np

from ...combining.totals.batches import Noisy
from ...combining.totals.ratios import TwoArms
from ...exact.linalg import dot
from ...exact.maths import Floats, floats, total
from ...messages.score.plan import Measure

_SURE = 3.0  # standard deviations of the noise


@dataclass(frozen=True)
class LeftOut:
    """Its arrays run (control, treated)."""

    measure: Measure
    part: Noisy
    kept: Floats
    """Each arm's weight."""
    means: Floats
    """Its weighted outcomes, or the events that were seen, over that weight."""

    @property
    def weights(self) -> Floats:
        """Those of the patients for whom only this arm could stand."""
        seen = self.part.values[:2]
        return np.where(seen > _SURE * np.sqrt(self.part.variances[:2]), seen, 0.0)

    @property
    def share(self) -> float:
        """Of the population."""
        return float(total(self.weights) / self._everyone)

    def restored(self, arms: TwoArms) -> TwoArms:
        """Everyone's figures. Risks keep their ratio, and other means their difference."""
        # The effect in those who are left out may be from none to twice the others'.
        unseen = self.weights[::-1] / self._everyone * (arms.values[1] - arms.values[0])
        arms = replace(arms, sampling=arms.sampling + np.diag(unseen * unseen / 3))

        what = self.measure.what
        centring = np.append(what.mean - self.means, 1.0)
        excess = dot(centring, self.part.values)
        noise = dot(centring * centring, self.part.variances)
        if excess * excess <= _SURE * _SURE * noise:
            return arms
        variance = noise + dot(self.weights, self.measure.usual_weight) * what.spread * what.spread
        slopes = np.ones(2) / self._everyone
        if self.measure.is_risk:
            theirs = self.weights if self.weights.any() else floats(self.measure.whom.rows)
            level = dot(theirs, np.maximum(self.means, _SURE * np.sqrt(arms.noise))) / total(theirs)
            slopes *= np.clip(arms.values, 0.0, 1.0) / level
        sampling = arms.sampling + slopes[:, None] * slopes * variance
        return replace(arms, values=arms.values + slopes * excess, sampling=sampling)

    @property
    def _everyone(self) -> float:
        return float(total(self.kept / 2 + self.weights))
