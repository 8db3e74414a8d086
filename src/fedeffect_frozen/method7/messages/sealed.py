"""The arrays by which a summary carries a vector of sums, sealed or under its site's own protection.

Both forms have one shape, which the layout fixes. Neither depends on who the coordinators are.
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ..exact.maths import Floats, floats
from ..exact.message import Message
from ..messages.layout import MOST_ROWS, Shapes, check_range, require
from ..messages.score.outcome_sums import sparing
from ..messages.sums import COUNT_NOISE, Layout, Vector

SEED_BYTES = 16

FLOOR_MARGIN = 10
"""A noisy count must pass `min_cell` by this, so that a group under `min_cell` opens once in 8,000 times."""
MOST_NOISE = 2**16
"""As a multiple of a layout's. It is far above what a policy and a study can ask for together."""

_ROOM_FOR_REPEATS = 64  # a batch's deviation may grow by this much, which is a dozen repeats

_VECTOR = "sealed"
_NARROW = "sealed_narrow"
_PROTECTION = "sealed_protection"
_NONCE = "sealed_nonce"
_COMMITMENT = "sealed_commitment"

Words = tuple[NDArray[np.int64], NDArray[np.int32]]
"""A vector as it is added up: its wide entries, and its narrow ones."""


class Protection(Struct, frozen=True, array_like=True):
    """What a site asks of any total that holds its sums."""

    min_cell: int
    noise_scale: float
    """A multiple of the layout's noise."""
    spared: float = 1.0
    """The share of that which the sums of outcomes have, in Score."""

    def suited(self, layout: Layout) -> Layout:
        """The layout, all of whose noise is multiplied by `noise_scale`."""
        return sparing(layout, self.spared) if self.spared != 1 else layout

    @property
    def floor(self) -> float:
        return self.min_cell + FLOOR_MARGIN * self.noise_scale

    def floors(self, layout: Layout) -> Floats:
        """For each of a sealed total's counts. One with more noise needs a wider margin."""
        return self.min_cell + FLOOR_MARGIN * self.noise_scale * (floats(layout.count_noise) / COUNT_NOISE)


def shapes(layout: Layout) -> Shapes:
    return {
        _VECTOR: ("int64", layout.words[:1]),
        _NARROW: ("int32", (layout.packing.words,)),
        _PROTECTION: ("float64", (3,)),
        _NONCE: ("uint8", (SEED_BYTES,)),
        _COMMITMENT: ("uint8", (SEED_BYTES,)),
    }


def is_sealed(summary: Message) -> bool:
    return _NONCE in summary.arrays and bool(summary.arrays[_NONCE].any())


def words_in(layout: Layout, summary: Message) -> Words:
    return summary.arrays[_VECTOR], layout.packing.unpacked(summary.arrays[_NARROW])


def added(sizes: tuple[int, int], vectors: Iterable[Words]) -> Words:
    """Modulo each kind's width."""
    wide = np.zeros(sizes[0], np.int64)
    narrow = np.zeros(sizes[1], np.int32)
    for its_wide, its_narrow in vectors:
        wide += its_wide
        narrow += its_narrow
    return wide, narrow


def joined(layout: Layout, words: Words) -> Vector:
    wide, narrow = words
    vector = np.empty(layout.size, np.int64)
    vector[~layout.is_narrow] = wide
    vector[layout.is_narrow] = narrow
    return vector


def reduced(layout: Layout, words: Words) -> Vector:
    """With only the bits that each entry is sent in. Shares keep all, to add up alike in any grouping."""
    wide, narrow = words
    return joined(layout, (wide, layout.packing.signed(narrow)))


def vector_of(layout: Layout, summary: Message) -> Vector:
    return reduced(layout, words_in(layout, summary))


def check_protection(summary: Message, name: str = _PROTECTION) -> None:
    check_range(summary, name, (1, 0, 1 / MOST_NOISE), (MOST_ROWS, MOST_NOISE, 1))


def protection_in(summary: Message, name: str = _PROTECTION) -> Protection:
    min_cell, *scales = summary.arrays[name].tolist()
    return Protection(int(min_cell), *scales)


def check(layout: Layout, summary: Message) -> None:
    """A masked vector may hold anything. Its range is checked in the total."""
    check_protection(summary)
    most = layout.room_for_noise / _ROOM_FOR_REPEATS
    require(protection_in(summary).noise_scale < most, "it asks for more noise than its sums can hold")
    if not is_sealed(summary):
        require(is_possible(layout, vector_of(layout, summary), sites=1), "its sums are out of range")


def is_possible(layout: Layout, total: Vector, sites: int) -> bool:
    """Whether so many sites' vectors, with noise, could add up to this."""
    largest = layout.largest * np.where(layout.is_narrow, 1.0, sites + 1.0)
    return bool((np.abs(total / largest) < 1).all())
