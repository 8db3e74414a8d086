"""Hashes and random draws whose values cannot change with a library's version."""

import hashlib
import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..exact.maths import Floats, cos, floats, log
from ..exact.message import canonical_json

Keys = NDArray[np.uint64]
Shape = int | tuple[int, ...]

GOLDEN = np.uint64(0x9E3779B97F4A7C15)


def hash64(*labels: object) -> int:
    """A 64-bit hash of JSON values."""
    return int.from_bytes(hashlib.sha256(canonical_json(labels)).digest()[:8], "little")


def mix(keys: Keys, salt: int = 0) -> Keys:
    """SplitMix64's finaliser of keys + salt: a bijection in which every bit depends on every other."""
    mixed = keys + np.uint64(salt % 2**64)
    mixed ^= mixed >> np.uint64(30)
    mixed *= np.uint64(0xBF58476D1CE4E5B9)
    mixed ^= mixed >> np.uint64(27)
    mixed *= np.uint64(0x94D049BB133111EB)
    mixed ^= mixed >> np.uint64(31)
    return mixed


class Stream:
    """The SplitMix64 sequence named by its labels, such as Stream(seed, "frequencies", stage)."""

    def __init__(self, *labels: object) -> None:
        self._salt = hash64(*labels)
        self._drawn = 0

    def bits(self, shape: Shape = ()) -> Keys:
        count = shape if isinstance(shape, int) else math.prod(shape)
        positions = np.arange(self._drawn, self._drawn + count, dtype=np.uint64)
        self._drawn += count
        return mix(positions * GOLDEN, self._salt).reshape(shape)

    def uniform(self, shape: Shape = ()) -> Floats:
        """Strictly between 0 and 1."""
        return ((self.bits(shape) >> np.uint64(12)).astype(np.float64) + 0.5) / 2**52

    def normal(self, shape: Shape = ()) -> Floats:
        return np.sqrt(-2 * log(self.uniform(shape))) * cos(2 * math.pi * self.uniform(shape))

    def choice(self, weights: ArrayLike, shape: Shape = ()) -> NDArray[np.intp]:
        """Indices drawn with replacement, in proportion to `weights`."""
        edges = np.add.accumulate(floats(weights))
        return np.asarray(np.searchsorted(edges, self.uniform(shape) * edges[-1]))
