"""The means of a subgroup that the covariates do not decide.

The weights know nothing of it, so an arm's may add up to more or less than its size. Scaled to that size,
they balance the covariates within it. Each arm's weighted residuals are scaled with them.
"""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.combining.totals.batches import Noisy
from fedeffect.combining.totals.ratios import TwoArms
from fedeffect.exact.maths import Floats
from fedeffect.messages.score.sealed import DENOMINATORS, NUMERATORS, SQUARED_WEIGHTS


@dataclass(frozen=True)
class Normalising:
    factors: Floats  # on each arm's weights
    moves: Floats  # of each arm's mean

    @classmethod
    def of(cls, means: Noisy, sizes: Noisy) -> "Normalising":
        """An excess of weight counts for less as far as noise and chance could explain it."""
        size = np.maximum(means.values[DENOMINATORS], 1.0)
        weights, predicted = sizes.values
        excess, noise = weights - size, sizes.variances[0] + means.variances[DENOMINATORS]
        by_chance = np.maximum(means.values[SQUARED_WEIGHTS] - size, 1.0)
        excess *= excess * excess / (excess * excess + noise + by_chance)
        factors = size / np.maximum(size + excess, np.minimum(np.sqrt(noise) + 1, size))
        return cls(factors, (factors - 1) * (means.values[NUMERATORS] - predicted) / size)

    @classmethod
    def of_the_rest(cls, everyone: list[Noisy], inside: list[Noisy]) -> "Normalising":
        means, sizes = (
            replace(whole, values=whole.values - some.values, variances=whole.variances + some.variances)
            for whole, some in zip(everyone, inside, strict=True)
        )
        return cls.of(means, sizes)

    @property
    def squares(self) -> Floats:
        """The factors on the arms' covariance."""
        return self.factors[:, None] * self.factors

    def applied(self, arms: TwoArms) -> TwoArms:
        sampling, noise = arms.sampling * self.squares, arms.noise * np.diag(self.squares)
        return replace(arms, values=arms.values + self.moves, sampling=sampling, noise=noise)
