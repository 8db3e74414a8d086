"""Noise on the pooled gradient, so that the shared models, which every hospital receives, show no patient.

It is added once, by a coordinator: noise from each of many small sites would spoil the fit. It has the shape
of the gradient's own sampling error, so the fit allows for it by counting the rows as fewer.
"""

import math
from dataclasses import dataclass

from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.thinning import IN_SUMS
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats
from fedeffect.messages.protocol import Limits

_SHARE = 0.5
"""Of mu squared, for each model. A judgement; journal/shared-models-privacy.md measures what it hides."""
_MOST_CAUTION = 16.0
"""So that one site's tiny mu cannot drown the models in noise for all. It is a judgement, and means a mu
of 1/4."""


@dataclass(frozen=True)
class GradientNoise:
    """For one model. `caution` is 1 / mu squared at the most cautious site, and 0 if none wants noise."""

    key: str
    caution: float
    folds: int
    dispersion: float

    def relative_variance(self, terms: int, weight: float) -> float:
        """The noise's variance over the gradient's sampling variance. `weight` is the intercept's curvature.

        Once whitened, a usual patient's features have squared length `terms`, and the patient is in the fit
        of every fold but one. Thinning has added some variance already, which in a large network is enough.
        """
        needed = min(self.caution, _MOST_CAUTION) * (self.folds - 1) * terms / _SHARE
        return max(needed / max(weight * self.dispersion, 1e-3) - (1 - IN_SUMS), 0.0)

    def draw(self, factor: Floats, relative_variance: float) -> Floats:
        """(folds, terms), given the curvature's Cholesky factor.

        Each fold has its own draw, since a shared one would cancel in the difference of two folds.
        """
        normal = Noise(Limits(secret=self.key)).normal((self.folds, len(factor)))
        return matmul(normal, factor.T.copy()) * math.sqrt(relative_variance)
