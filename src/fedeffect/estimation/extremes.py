"""Blurs a continuous outcome that is so far out that the sums over it would give it away.

Any sum that keeps such a value in full shows it, so sharing it among other patients does not help, and
clipping it biases the estimate. Its distance from the median is multiplied instead by a factor between
1/2 and 3/2 whose mean is 1. Every sum is then unbiased, and the variance, which is taken from the blurred
values, includes the noise.

The factor is a hash of the patient and the value. So it is the same in every study, and cannot be averaged
away; and nobody can work it out without the value.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.protocol import Limits
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Keys, hash64, mix

_SALT = hash64("extremes")


@dataclass(frozen=True)
class Fence:
    """Values within `reach` of the median are left as they are."""

    median: float = 0.0
    reach: float = np.inf

    @classmethod
    def of(cls, ordered: Floats, limits: Limits) -> "Fence":
        """From one value a patient, sorted. Inside the fence, 11 patients together outweigh any one.

        The reach is 11 times the 11th largest distance from the median. Where few patients are off the
        median at all, it is 11 times their middle distance: over 7 standard deviations of a normal law.
        """
        median = float(ordered[len(ordered) // 2]) if len(ordered) else 0.0
        distances = np.sort(np.abs(ordered[ordered != median] - median))[::-1]
        if limits.min_cell == 1 or not len(distances):
            return cls()
        rank = min(limits.min_cell - 1, len(distances) // 2)
        return cls(median, max(limits.min_cell, 11) * float(distances[rank]))

    def blur(self, values: Floats, keys: Keys) -> Floats:
        beyond = np.flatnonzero(np.abs(values - self.median) > self.reach)
        if not len(beyond):
            return values
        bits = mix(mix(keys[beyond], _SALT) ^ values[beyond].view(np.uint64))
        factors = 0.5 + (bits >> np.uint64(12)).astype(np.float64) / 2**52
        blurred = values.copy()
        blurred[beyond] = self.median + (values[beyond] - self.median) * factors
        return blurred
