"""Sums that add up over sites: their layout, which the request alone fixes, and their totals.

A site packs its sums into one vector of whole numbers, so a total has the same bits in any order. The vector
begins with counts of patients. Those open first, and decide which parts cover enough patients to open too.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..exact.maths import Floats, floats
from ..exact.packing import Packing
from ..support.caching import cached_property

Vector = NDArray[np.int64]

LARGEST = 2**49
"""No site's entry reaches this, so the total of 8,192 sites and its noise fit in 63 bits."""

NARROW = 32
"""The most bits of an entry that is not wide."""

ARMS = (0, 1)
"""The places of the control and the treated patients among the counts."""

COUNT_UNIT = 2.0**-8
COUNT_NOISE = 3.0
"""In patients. journal/summary-format.md gives the reason."""

_LEAST_STEPS = 1.8
"""The noise on a sealed total, however little a policy asks for: each of ten seeds adds half a step."""
_NOISE_HELD = 64.0
"""In deviations. Under a policy that asks for over ten times the noise, an entry that it drowns may wrap."""


@dataclass(frozen=True, eq=False)
class Part:
    """An array of sums. `unit` and `noise` are in the sums' own units, and broadcast to `shape`."""

    name: str
    shape: tuple[int, ...]
    unit: ArrayLike
    """One step of the whole numbers. It should be a power of two, and far below the noise."""
    noise: ArrayLike
    """The standard deviation that hides one patient, under the default policy."""
    needs: tuple[int, ...] = ARMS
    """The counts that must all reach the floor, or else the part stays closed."""
    family: str = ""
    common: ArrayLike = 0.0
    """The deviation of that part of `noise` which is one draw for the same entry of all the family's parts.

    It is for sums that a patient moves alike, whose mean would otherwise have next to no noise.
    """
    arms: ArrayLike = 0
    """Without a family, each entry has its arm's draw, as the counts do."""
    bits: ArrayLike | None = None
    """In which each entry is sent and added, if it is narrow. One is spare, so that a faulty total shows."""
    wraps: bool = False
    """Whether a total may pass its bits, and lose the highest. None is spare, so its reader must vet it."""

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def is_narrow(self) -> bool:
        return self.bits is not None

    @property
    def largest(self) -> Floats:
        """The steps that no site's entry reaches, nor any total's if it is narrow."""
        if self.bits is None or self.wraps:
            return floats(LARGEST)
        return np.ldexp(1.0, np.asarray(self.bits) - 2)

    def within(self, most: ArrayLike) -> "Part":
        """The part in just the bits that hold totals of this size and their noise."""
        room = (floats(most) + _NOISE_HELD * floats(self.noise)) / floats(self.unit)
        return replace(self, bits=np.minimum(np.frexp(room)[1] + 2 - self.wraps, NARROW).astype(np.uint8))


@dataclass(frozen=True, eq=False)
class Layout:
    """`counts` is how many groups of patients are counted, beginning with the `ARMS`."""

    parts: tuple[Part, ...]
    counts: int = len(ARMS)
    count_noise: ArrayLike = COUNT_NOISE
    count_common: ArrayLike = 0.0
    """As `Part.common`. The counts run (control, treated), and each arm has one draw."""

    @cached_property
    def places(self) -> dict[str, slice]:
        places = {}
        start = self.counts
        for part in self.parts:
            places[part.name] = slice(start, start + part.size)
            start += part.size
        return places

    @cached_property
    def size(self) -> int:
        return self.counts + sum(part.size for part in self.parts)

    @cached_property
    def words(self) -> tuple[int, int]:
        """How many of the entries are wide, and how many narrow."""
        narrow = sum(part.size for part in self.parts if part.is_narrow)
        return self.size - narrow, narrow

    @property
    def units(self) -> Floats:
        return self._by_entry(COUNT_UNIT, {part.name: part.unit for part in self.parts})

    @cached_property
    def is_narrow(self) -> NDArray[np.bool_]:
        """For each entry."""
        return np.repeat(
            [False, *(part.is_narrow for part in self.parts)],
            [self.counts, *(part.size for part in self.parts)],
        )

    @cached_property
    def packing(self) -> Packing:
        """Of the narrow entries."""
        widths = [np.full(part.shape, part.bits, np.uint8).ravel() for part in self.parts if part.is_narrow]
        return Packing(np.concatenate([np.zeros(0, np.uint8), *widths]))

    @property
    def largest(self) -> Floats:
        return self._by_entry(LARGEST, {part.name: part.largest for part in self.parts})

    @property
    def noise_steps(self) -> Floats:
        """The standard deviation of each entry's noise, in that entry's units."""
        return self._by_entry(floats(self.count_noise) / COUNT_UNIT, self._steps)

    @cached_property
    def room_for_noise(self) -> float:
        """How many times its noise's deviation every entry can hold."""
        return 1 / float((self.noise_steps / self.largest).max())

    @cached_property
    def _steps(self) -> dict[str, Floats]:
        """Not broadcast, since a layout outlives its round, and a wide study's has millions of entries."""
        return {part.name: floats(part.noise) / floats(part.unit) for part in self.parts}

    def patients(self, vector: Vector) -> Floats:
        return floats(vector[: self.counts]) * COUNT_UNIT

    def opened(self, patients: Floats, floor: ArrayLike) -> tuple[Part, ...]:
        """The parts that these noisy counts let open."""
        enough = set(np.flatnonzero(patients >= floats(floor)).tolist())
        return tuple(part for part in self.parts if enough.issuperset(part.needs))

    def open_entries(self, counts: Vector, floor: ArrayLike) -> NDArray[np.bool_]:
        """Which entries of a noisy vector that begins with these counts may be shown."""
        is_open = np.arange(self.size) < self.counts
        for part in self.opened(self.patients(counts), floor):
            is_open[self.places[part.name]] = True
        return is_open

    def read(self, vector: Vector, sites: tuple[str, ...], floor: ArrayLike, noise_scale: float) -> "Total":
        """The total that a noisy vector stands for. The entries of closed parts are not read."""
        patients = self.patients(vector)
        values = vector * self.units
        deviations = self._by_entry(0.0, {part.name: part.noise for part in self.parts})
        least = _LEAST_STEPS * self.units * (deviations * noise_scale > 0)
        squares = np.square(np.maximum(deviations * noise_scale, least))
        sums = {}
        variances = {}
        for part in self.opened(patients, floor):
            sums[part.name] = values[self.places[part.name]].reshape(part.shape)
            variances[part.name] = squares[self.places[part.name]].reshape(part.shape)
        return Total(sites, patients, sums, variances)

    def _by_entry(self, counts: ArrayLike, arrays: Mapping[str, ArrayLike]) -> Floats:
        entries = np.empty(self.size)
        entries[: self.counts] = floats(counts)
        for part in self.parts:
            entries[self.places[part.name]].reshape(part.shape)[...] = floats(arrays[part.name])
        return entries


@dataclass(frozen=True)
class Total:
    """The noisy sums of one site, or of one sealed batch of sites. A part that stayed closed is absent."""

    sites: tuple[str, ...]
    patients: Floats
    sums: Mapping[str, Floats]
    variances: Mapping[str, Floats]
    """Of the noise on each entry of `sums`."""
    min_cell: int = 0
    """The highest that its sites ask for."""
    section: int = 0
    """Of its round."""
