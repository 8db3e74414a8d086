"""Noise on the pooled gradient, so that the shared models, which every hospital receives, show no patient.

It is added once, by a coordinator: noise from each of many small sites would spoil the fit. It has the shape
of the gradient's own sampling error, so the fit allows for it by counting the rows as fewer.
"""

import math
from dataclasses import dataclass

from fedeffect.estimation.disclosure.noise import Noise
from fedeffect.estimation.disclosure.thinning import IN_SUMS
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats

_SHARE = 0.5
"""Of mu squared, for each model. See journal/shared-models-privacy.md."""
_MOST_CAUTION = 16.0
"""So that one site cannot blank the models for all."""


@dataclass(frozen=True)
class GradientNoise:
    """For one model. `caution` is 1 / mu squared at the most cautious site, and 0 if none wants noise."""

    key: str
    caution: float
    folds: int
    dispersion: float

    def relative_variance(self, terms: int, weight: float) -> float:
        """Over the gradient's sampling variance. `weight` is the curvature of the intercept.

        In whitened terms a usual patient's features have squared length `terms`, and they are in all folds
        but one. Thinning has added some variance already, which in a large network is all that is needed.
        """
        needed = min(self.caution, _MOST_CAUTION) * (self.folds - 1) * terms / _SHARE
        return max(needed / max(weight * self.dispersion, 1e-3) - (1 - IN_SUMS), 0.0)

    def draw(self, factor: Floats, relative_variance: float) -> Floats:
        """(folds, terms), given the curvature's Cholesky factor. One draw for all folds would cancel."""
        normal = Noise(Limits(secret=self.key)).normal((self.folds, len(factor)))
        return matmul(normal, factor.T.copy()) * math.sqrt(relative_variance)
