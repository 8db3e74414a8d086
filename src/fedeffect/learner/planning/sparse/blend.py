"""What each round's totals count for in the averaged gradient, and in the coefficients.

The two differ, since a damped step follows the gradient only part of the way. So the coefficients hold more
of the early rounds' noise and sites, and none of the last round's. journal/noise-in-the-score.md has trials.
"""

import math
from dataclasses import dataclass

import numpy as np

from fedeffect.exact.maths import Floats, total

_LEAST_RESPONSE = 0.01  # of the way to a converged fit


@dataclass(frozen=True, eq=False)
class Blend:
    sites: tuple[dict[str, float], ...]
    """In each round's mean, the weight of each site's patients."""
    noises: Floats  # (rounds, 2, columns): variances, in the gradient and in its change
    in_gradient: Floats  # (rounds, 2)
    in_coefficients: Floats

    @classmethod
    def empty(cls, columns: int) -> "Blend":
        return cls((), np.zeros((0, 2, columns)), np.zeros((0, 2)), np.zeros((0, 2)))

    def given(
        self, sites: dict[str, float], noises: Floats, share: float, fraction: float, progress: float
    ) -> "Blend":
        """After a round that has this `share` of the average. The rest is as in `Move`."""
        followed = self.in_coefficients + progress * (self.in_gradient - self.in_coefficients)
        return Blend(
            (*self.sites, sites),
            np.concatenate([self.noises, noises[None]]),
            np.vstack([(1 - share) * self.in_gradient, [share, fraction - share]]),
            np.vstack([followed, [0.0, 0.0]]),
        )

    @property
    def _weights(self) -> Floats:
        """`in_coefficients`, unless no step has been checked and kept."""
        is_moved = total(self.in_coefficients[:, 0]) > _LEAST_RESPONSE
        return self.in_coefficients if is_moved else self.in_gradient

    @property
    def noise(self) -> Floats:
        """On the gradient's scale: the coefficients' covariance with the noise that they followed."""
        squares = np.square(self._weights).reshape(-1, 1)
        return total(squares * self.noises.reshape(len(squares), -1), 0) / total(self._weights[:, 0])

    def heard(self, rows: float) -> dict[str, float]:
        """What each site's patients count for, over what they would if no site missed a step."""
        weights = self._weights[:, 0] * rows / total(self._weights[:, 0])
        return {
            site: math.fsum(w * each.get(site, 0.0) for w, each in zip(weights, self.sites, strict=True))
            for site in sorted(set().union(*self.sites))
        }
