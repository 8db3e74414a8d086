"""Keyed Gaussian noise.

A sum that one patient can move by `bound` (its sensitivity), sent with noise of deviation bound / m, is
m-Gaussian differentially private (Dong, Roth and Su, 2022). The squares of m add up over all that is sent, so
each part of a summary gets a share of mu squared. The draws are a function of the key alone, with the same
bits on every processor.
"""

import hashlib
import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from fedeffect.exact.maths import Floats, cos, floats, log
from fedeffect.exact.random import Shape
from fedeffect.messages.protocol import Limits
from fedeffect.study.model import Question

_BLOCK = 1 << 14  # draws at a time, so that the working arrays stay in the processor's cache


def for_study(limits: Limits, question: Question) -> Limits:
    """The limits with the further noise that a study asks for."""
    return replace(limits, mu=limits.mu / math.sqrt(question.noise_factor))


class Noise:
    """One summary's draws.

    It is off under a policy that allows sums over one patient, or whose mu is infinite.
    """

    def __init__(self, limits: Limits, *ingredients: bytes) -> None:
        """The ingredients must include the exact values, or two different sums could share one draw.

        Every limit is in the key, since one draw at two scales could be cancelled.
        """
        self.is_off = limits.min_cell == 1 or math.isinf(limits.mu)
        self._mu, self._draws = limits.mu, 0
        settings = repr((limits.secret, limits.min_cell, float(limits.rows_per_entry), float(limits.mu)))
        self._key = b"".join(hashlib.sha256(each).digest() for each in (settings.encode(), *ingredients))

    def normal(self, shape: Shape) -> Floats:
        """Standard normal draws."""
        count = shape if isinstance(shape, int) else math.prod(shape)
        words = self._words(2 * count).reshape(2, count)
        draws = np.empty(count)
        for start in range(0, count, _BLOCK):
            block = slice(start, start + _BLOCK)
            bits = words[:, block] >> np.uint64(12)
            radius, turn = (bits.astype(np.float64) + 0.5) / 2**52
            draws[block] = np.sqrt(-2 * log(radius)) * cos(2 * math.pi * turn)
        return draws.reshape(shape)

    def dice(self, faces: int, count: int) -> NDArray[np.int64]:
        """Whole numbers from 0 to `faces` - 1, each as likely."""
        return (self._words(count) % np.uint64(faces)).astype(np.int64)

    def _words(self, count: int) -> NDArray[np.uint64]:
        """They come from SHAKE-256, so knowing one reveals nothing of the others."""
        self._draws += 1
        stream = hashlib.shake_256(self._key + self._draws.to_bytes(8, "little")).digest(8 * count)
        return np.frombuffer(stream, "<u8")

    def deviation(self, share: float) -> float:
        """In patients, on a count that may cost this share of mu squared."""
        return 0.0 if self.is_off else 1 / (math.sqrt(share) * self._mu)

    def on_counts(self, counts: ArrayLike, share: float) -> NDArray[np.int64]:
        exact = floats(counts)
        return np.rint(exact + self.deviation(share) * self.normal(exact.shape)).astype(np.int64)
