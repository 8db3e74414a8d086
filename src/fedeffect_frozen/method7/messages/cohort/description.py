"""What one column looks like in a sample of patients, coarsely enough to leave the site.

Constants that name no source are judgements, with no recorded tuning.
"""

import math
from enum import IntEnum
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from ...exact.maths import Floats, floats, normal_cdf
from ...messages import layout

NORMAL_SCORES = np.arange(-14, 15) / 4  # where quantiles are taken: steps of a quarter, from -3.5 to 3.5
PROBABILITIES = normal_cdf(NORMAL_SCORES)
LONGEST_LEVEL = 200  # in characters
LARGEST = 1e101
"""A bound on any value, so that its square cannot overflow."""

Count = Annotated[int, Meta(ge=0, le=layout.MOST_ROWS)]
Level = Annotated[str, Meta(min_length=1, max_length=LONGEST_LEVEL)]
Value = Annotated[float, Meta(ge=-LARGEST, le=LARGEST)]


class Kind(IntEnum):
    BLANK = 0
    FLAG = 1
    NUMBER = 2
    TEXT = 3


class Description(Struct, frozen=True, omit_defaults=True, gc=False):
    """Counts are of the sampled patients, and rounded. A number has levels too, if it has few values."""

    kind: Kind
    patients: Count
    blanks: Count = 0
    levels: dict[Level, Count] = {}
    cuts: tuple[Value, ...] = ()
    """A number's quantiles, at PROBABILITIES. A small site repeats the few that it can give."""
    width: Annotated[float, Meta(ge=0, le=LARGEST)] = 0.0
    """A number's approximate standard deviation."""

    def __post_init__(self) -> None:
        if len(self.cuts) != len(PROBABILITIES) * (self.kind == Kind.NUMBER):
            raise ValueError("only a number has quantiles, and it has all of them")
        if list(self.cuts) != sorted(self.cuts):
            raise ValueError("its quantiles are out of order")

    @property
    def numeric(self) -> bool:
        return self.kind in (Kind.FLAG, Kind.NUMBER)

    @property
    def filled(self) -> int:
        return max(self.patients - self.blanks, sum(self.levels.values()), 1)

    @property
    def is_constant(self) -> bool:
        """Whether a number has one value only, among enough patients that a real measurement would vary."""
        return self.numeric and self.filled >= 100 and self.quantile(0) == self.quantile(-1)

    def share(self, level: str) -> float:
        """The level's share of the patients who have a value."""
        return self.levels.get(level, 0) / self.filled

    @property
    def quantiles(self) -> Floats:
        return np.array(self.cuts) if self.cuts else floats(1 - self.share("1") < PROBABILITIES)

    def quantile(self, place: int) -> float:
        return self.cuts[place] if self.cuts else float(self.quantiles[place])

    @property
    def centre(self) -> float:
        return self.cuts[len(self.cuts) // 2] if self.cuts else float(self.share("1") > 0.5)

    @property
    def spread(self) -> float:
        return self.width if self.cuts else math.sqrt(self.share("1") * (1 - self.share("1")))
