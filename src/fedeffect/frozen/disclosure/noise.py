"""Keyed Gaussian noise, and an account of the privacy that each release costs a patient.

A sum that one patient can move by `bound` (its sensitivity), sent with noise of deviation bound / m, is
m-Gaussian differentially private (Dong, Roth and Su, 2022). The squares of m add up over all that is sent, so
each part of a summary gets a share of mu squared. The draws are a function of the key alone, with the same
bits on every processor.
"""

import hashlib
import math
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from fedeffect.frozen.messages.protocol import Limits
from fedeffect.frozen.exact.maths import Floats, cos, exp, floats, log, total
from fedeffect.frozen.exact.random import Shape
from fedeffect.frozen.study.model import Question

SAMPLING_SHARE = 0.04
"""Every sum gets this share of its sampling variance as further noise. It widens an interval by 2%, and makes
a study of a large site cost its patients almost nothing. See journal/noise.md."""

_GRID_BITS = 6  # results are rounded to between a 32nd and a 64th of the noise's deviation


@dataclass(frozen=True)
class Share:
    """A part's share of mu squared."""

    size: float
    reads_outcome: bool = False


@dataclass(frozen=True)
class Noisy:
    values: Floats
    variance: Floats

    def towards(self, prior: ArrayLike, doubt: ArrayLike) -> "Noisy":
        """The posterior mean and its noise's variance, under a normal prior with deviation `doubt`."""
        believed = np.maximum(np.square(floats(doubt)), 1e-300)
        trust = believed / (believed + self.variance)
        return Noisy(trust * self.values + (1 - trust) * floats(prior), trust * trust * self.variance)


def for_study(limits: Limits, question: Question) -> Limits:
    """The limits with the further noise that a study asks for."""
    return replace(limits, mu=limits.mu / math.sqrt(question.noise_factor))


class Noise:
    """One summary's draws, and the mu squared spent on them.

    It is off under a policy that allows sums over one patient, or whose mu is infinite.
    """

    def __init__(self, limits: Limits, *ingredients: bytes) -> None:
        """The ingredients must include the exact values, or two different sums could share one draw.

        Every limit is in the key, since one draw at two scales could be cancelled.
        """
        self.is_off = limits.min_cell == 1 or math.isinf(limits.mu)
        self.spent = self.spent_on_outcome = 0.0
        self._mu, self._draws = limits.mu, 0
        settings = repr((limits.secret, limits.min_cell, float(limits.rows_per_entry), float(limits.mu)))
        self._key = b"".join(hashlib.sha256(each).digest() for each in (settings.encode(), *ingredients))

    def normal(self, shape: Shape) -> Floats:
        """Standard normal draws."""
        count = shape if isinstance(shape, int) else math.prod(shape)
        bits = self._words(2 * count).reshape(2, count) >> np.uint64(12)
        radius, turn = (bits.astype(np.float64) + 0.5) / 2**52
        return (np.sqrt(-2 * log(radius)) * cos(2 * math.pi * turn)).reshape(shape)

    def dice(self, faces: int, count: int) -> NDArray[np.int64]:
        """Whole numbers from 0 to `faces` - 1, each as likely."""
        return (self._words(count) % np.uint64(faces)).astype(np.int64)

    def _words(self, count: int) -> NDArray[np.uint64]:
        """They come from SHAKE-256, so knowing one reveals nothing of the others."""
        self._draws += 1
        stream = hashlib.shake_256(self._key + self._draws.to_bytes(8, "little")).digest(8 * count)
        return np.frombuffer(stream, "<u8")

    def allowed(self, share: Share) -> float:
        """The mu squared that a part may spend."""
        return math.inf if self.is_off else share.size * self._mu * self._mu

    def charge(self, share: Share, cost: float) -> None:
        self.spent += cost
        self.spent_on_outcome += cost * share.reads_outcome

    def variance(self, share: Share, bound: ArrayLike, sampling: ArrayLike = 0.0) -> Floats:
        """Of the noise on each entry of a part that one patient moves by at most `bound` in length."""
        return np.square(floats(bound)) / self.allowed(share) + SAMPLING_SHARE * floats(sampling) * (
            not self.is_off
        )

    def add(self, share: Share, values: ArrayLike, bound: ArrayLike, sampling: ArrayLike = 0.0) -> Noisy:
        """The values with noise. `bound` is their sensitivity, and `sampling` their sampling variance.

        Both must come from figures that have their noise already. The results lie on a coarse grid, since the
        last bits of a float could show what was added.
        """
        exact = floats(values)
        variance = np.broadcast_to(self.variance(share, bound, sampling), exact.shape)
        if self.is_off or not exact.size:
            return Noisy(exact, variance)
        deviation = np.sqrt(np.maximum(variance, 1e-200))
        costs = np.square(floats(bound) / deviation).ravel()
        self.charge(share, float(total(costs)) / len(costs))
        grid = np.ldexp(1.0, np.frexp(deviation)[1] - _GRID_BITS)
        return Noisy(np.rint((exact + deviation * self.normal(exact.shape)) / grid) * grid + 0.0, variance)

    def scale(self, share: Share, values: ArrayLike, bound: ArrayLike, least: float = 0.0) -> Floats:
        """Multiplicative noise, for positive values that one patient moves by a fraction `bound`.

        Its relative deviation is at least `least`. The part that hides a patient is capped at a half, since
        these values set other figures' noise, so the cost may exceed the share.
        """
        if self.is_off:
            return floats(values)
        cost = max(self.allowed(share), float(np.max(np.square(2 * floats(bound)))))
        widened = Share(cost / (self._mu * self._mu), share.reads_outcome)
        noisy = self.add(
            widened, log(np.maximum(floats(values), 1e-100)), bound, least * least / SAMPLING_SHARE
        )
        return exp(noisy.values - noisy.variance / 2)
