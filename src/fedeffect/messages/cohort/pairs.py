"""The part of a standing profile that says how columns vary together: a count for each pair of indicators.

A count travels as one byte: its ratio to what independent columns would give, in steps of 6%. Noise is added
first, and the count is rounded up to a multiple of the smallest cell, so that a few patients look like none.
"""

import math
import zlib
from dataclasses import dataclass
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct

from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.description import Count
from fedeffect.study.conditions import Mask
from fedeffect.study.table import Labels, Values

MOST_INDICATORS = 384
"""A judgement: more bound cohorts more closely, but time and size grow with their square. The costs at this
number are in journal/cohort-bounds.md."""
RATIOS = np.r_[np.cumprod(np.full(255, 1.06)) / 2048, np.inf]


class Indicator(Struct, frozen=True, array_like=True):
    """The rows at one level, or in one tail of a number. It is always the rarer side, and holds no blank."""

    column: str
    test: Literal["=", "<", ">="]
    value: float | str
    steps: Count

    def among(self, values: Values) -> Mask:
        if isinstance(values, Labels):
            return np.equal(values.codes, values.levels.index(str(self.value)))
        return values < float(self.value) if self.test == "<" else values >= float(self.value)


class Pairs(Struct, frozen=True):
    """A site's pair counts, in multiples of `step` as in a tally.

    `codes` is their compressed lower triangle.
    """

    step: Annotated[int, Meta(ge=1, le=1 << 20)]
    steps: Count
    indicators: Annotated[tuple[Indicator, ...], Meta(max_length=MOST_INDICATORS)]
    codes: bytes
    noise: Count = 0

    def counts(self) -> "Counts":
        """The decompressed counts. Raises ValueError if they are not well formed."""
        size = len(self.indicators) * (len(self.indicators) - 1) // 2
        try:
            codes = zlib.decompressobj().decompress(self.codes, size + 1)
        except zlib.error:
            codes = None
        if codes is None or len(codes) != size:
            raise ValueError("its pairs do not match its indicators")
        return Counts(self, codes)


@dataclass(frozen=True)
class Counts:
    pairs: Pairs
    codes: bytes

    def rows(self, first: int | None, second: int | None) -> tuple[float, float]:
        """The least and the most rows in two indicators of different columns. None is the whole table."""
        pairs = self.pairs
        if first is None or second is None:
            place = second if first is None else first
            steps = pairs.steps if place is None else pairs.indicators[place].steps
            return steps * pairs.step - pairs.noise * (place is not None), (steps + 1) * pairs.step - 1
        high, low = max(first, second), min(first, second)
        code = self.codes[high * (high - 1) // 2 + low]
        expected = expected_steps(pairs.indicators[high].steps, pairs.indicators[low].steps, pairs.steps)
        least = math.floor(expected * RATIOS[code - 1]) if code else 0
        return max(least * pairs.step - pairs.noise, 0), float(
            np.floor(expected * RATIOS[code])
        ) * pairs.step - 1


def expected_steps(first: Floats | int, second: Floats | int, steps: int) -> Floats:
    return np.multiply(first + 1.0, second + 1.0) / (steps + 1.0)
