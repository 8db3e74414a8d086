"""The shared random Fourier features that a study asks for with `features`, beside the searched terms.

They are a cosine and a sine at each of many seeded frequencies, which are Gaussian under a metric.

Constants that name no source are judgements, with no recorded tuning.
"""

import math
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from ...caching import cached_property
from ...exact.features import WEIGHT_UNIT, Shape
from ...exact.linalg import matmul
from ...exact.maths import Floats, exp, total
from ...exact.random import Stream
from ...exact.rows import Shorts
from ...messages.nuisance.problem import CODE_UNIT
from ...messages.nuisance.terms import Atom, Term

_SCATTER = 0.4
"""A frequency's log length is moved at random by up to this, which gives the kernel heavier tails than a
Gaussian's."""
_WIDTHS = (256, 32_000)  # the shortest and longest wavelength, in codes, which must fit in 16 bits


class FrequencyLaw(msgspec.Struct, frozen=True):
    """A frequency is `root` times a standard normal vector, in radians for a standard deviation of `inputs`.

    Where sites are too small to send a sum for each of the `count` features, several share a coefficient, and
    there are only `free` coefficients. In the rounds that fit them, `turn` counts the finished rounds.
    """

    inputs: tuple[int, ...]
    root: tuple[tuple[float, ...], ...]
    count: int
    free: int
    seed: int
    turn: int = 0


@dataclass(frozen=True)
class FourierFeatures:
    """The features, with a change to the guiding models' coefficients, which travels in 16 bits.

    The change is `whole` x `units`, of shape (folds, models, pooled terms + free).
    """

    law: FrequencyLaw
    whole: Shorts
    units: Floats

    @classmethod
    def of(cls, law: FrequencyLaw, change: Floats) -> "FourierFeatures":
        units = np.maximum(np.abs(change).max(axis=-1, keepdims=True), 1e-30) / 32767
        return cls(law, np.rint(change / units).astype(np.int16), units)

    @cached_property
    def _directions(self) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Each frequency's weights and wavelength, as the kernels take them."""
        law, pairs = self.law, (self.law.count + 1) // 2
        stream = Stream(law.seed, "frequencies")
        drawn = matmul(stream.normal((pairs, len(law.inputs))), np.array(law.root).T)
        drawn = np.where(drawn[:, :1] < 0, -drawn, drawn)  # so that a lone input is a plain column
        lengths = np.sqrt(total(drawn * drawn)) + 1e-12
        weights = np.rint(WEIGHT_UNIT * drawn / lengths[:, None]).astype(np.int64)
        lengths *= exp(_SCATTER * (2 * stream.uniform(pairs) - 1))
        return weights, 4 * np.rint(np.clip(2 * math.pi * CODE_UNIT / lengths, *_WIDTHS) / 4).astype(np.int64)

    @property
    def frequencies(self) -> Floats:
        weights, widths = self._directions
        return weights * (2 * math.pi * CODE_UNIT / WEIGHT_UNIT) / widths[:, None]

    @cached_property
    def terms(self) -> list[Term]:
        """A cosine and then a sine for each frequency."""
        found: list[Term] = []
        for weights, width in zip(*(part.tolist() for part in self._directions), strict=True):
            source = tuple(zip(self.law.inputs, weights, strict=True))
            found += [(Atom(source, Shape.SINUSOID, start, width),) for start in (-width // 4, 0)]
        return found[: self.law.count]
