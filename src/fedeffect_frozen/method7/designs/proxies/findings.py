"""What moments show of the proxies, and the bias that weak or unbalanced ones may leave."""

import math
from dataclasses import dataclass

import numpy as np

from ...designs.proxies import bridges
from ...designs.proxies.moments import MomentPlan, Moments
from ...exact.linalg import diagonal, dot
from ...exact.maths import Z_95, total

_SURE = 3.0  # standard errors


@dataclass(frozen=True)
class Findings:
    correlation: float
    strength: float
    imbalance: float
    """The most, in standard deviations, by which an outcome proxy surely differs after weighting."""
    further: float
    """How far above the effect an unbiased one may lie, in standard deviations of the outcome's residual."""

    @classmethod
    def of(cls, moments: Moments, plan: MomentPlan) -> "Findings":
        """`further` is for two errors that no variance shows.

        What the bridge adds to plain adjustment is a ratio, so Fieller's interval reaches further than
        Wald's. Its pole is moved up to just under the least strength, since a study that barely passed was
        probably lucky. And where only plain adjustment corrects an imbalance, it may correct only half.
        """
        linear = plan.terms.sides(1)
        strength = bridges.for_the_effect(bridges.strengths(moments, linear), plan)

        plain = bridges.Bridges.plain(moments, linear)
        left = plain.stepped(moments, linear, bridges.fading(linear)).unbalanced(moments)
        errors = np.sqrt(np.abs(diagonal(moments.gram)) * total(1 / moments.rows))
        imbalance = (left - left.clip(-_SURE * errors, _SURE * errors))[:, linear.regressors]
        unmended = dot(plain.outcome[:, linear.regressors], imbalance)

        added = dot(bridges.solve(moments, plan.terms).outcome - plain.outcome, moments.gap)
        held = max(strength, linear.least_strength)
        fieller = Z_95 * Z_95 / (held - 0.9 * math.sqrt(linear.least_strength * held))
        control, treated = ((added * fieller + unmended) * plan.other_shares).tolist()
        return cls(
            bridges.correlation(moments, linear), strength, float(np.abs(imbalance).max()), treated - control
        )
