"""What the network's moments show of the proxies, and the allowance that this calls for."""

import math
from dataclasses import dataclass

import numpy as np

from fedeffect.exact.linalg import diagonal, dot
from fedeffect.exact.maths import Z_95, total
from fedeffect.messages.proximal.bridges import Bridges, fading, linear_bridges, squared_correlation
from fedeffect.messages.proximal.moments import MomentPlan, Moments

_SURE = 3.0  # standard errors


@dataclass(frozen=True)
class Findings:
    correlation: float
    strength: float
    imbalance: float
    """The most, in standard deviations, by which an outcome proxy surely differs after weighting."""
    allowance: float
    """For bias in the effect, in standard deviations of the outcome's residual."""

    @classmethod
    def of(cls, moments: Moments, plan: MomentPlan) -> "Findings":
        """The allowance is for two errors that no variance shows.

        What the bridge adds to plain adjustment is a ratio, so Fieller's interval reaches further than
        Wald's. Its pole is moved up to just under the least strength, since a study that barely passed was
        probably lucky. And where only plain adjustment corrects an imbalance, it may correct only half.
        """
        linear = plan.terms.sides(1)
        squared = squared_correlation(moments, linear)
        correlation = math.sqrt(dot(squared, moments.rows) / total(moments.rows))
        strengths = squared * moments.rows

        plain = Bridges.plain(moments, linear)
        left = plain.stepped(moments, linear, fading(linear)).unbalanced(moments)
        errors = np.sqrt(np.abs(diagonal(moments.gram)) * total(1 / moments.rows))
        imbalance = np.maximum(np.abs(left) - _SURE * errors, 0.0)[:, linear.regressors]
        unmended = dot(np.abs(plain.outcome[:, linear.regressors]), imbalance)

        added = np.abs(dot(linear_bridges(moments, linear).outcome - plain.outcome, moments.gap))
        held = np.maximum(strengths, linear.least_strength)
        fieller = Z_95 * Z_95 / (held - 0.9 * np.sqrt(linear.least_strength * held))
        allowance = dot(added * fieller + unmended, plan.rows[::-1] / total(plan.rows))
        return cls(correlation, float(strengths.min()), float(imbalance.max()), float(allowance))
