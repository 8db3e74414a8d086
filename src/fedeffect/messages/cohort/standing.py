"""A site's standing profile: each column of its whole table, whatever the study. It is registered once.

The descriptions tell the planner how the network codes a column. The tallies bound an absent site's cohort.
"""

from collections.abc import Mapping
from itertools import pairwise
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from fedeffect.messages.cohort.description import Count, Description, Level, Value


class Tally(Struct, frozen=True, omit_defaults=True):
    """Counts of one column over the whole table, rounded down to multiples of `step` and given in steps.

    Each count but `rows` was first raised by noise, from 0 up to `noise` rows.
    """

    step: Annotated[int, Meta(ge=1, le=1 << 20)]
    rows: Count
    blank: Count = 0
    cuts: tuple[Value, ...] = ()
    running: tuple[Count, ...] = ()
    """For each cut in turn: the rows below it, and the rows up to and at it."""
    levels: dict[Level, Count] = {}
    rarer: Count = 0
    """An upper bound on the count of any level that is not named."""
    temporal: Literal["date", "time"] | None = None
    noise: Count = 0

    def least(self, steps: int) -> int:
        return max(steps * self.step - self.noise, 0)

    def likely(self) -> "Tally":
        """The tally with the noise's mean subtracted, for a caller who wants estimates and not bounds."""

        def less(steps: int) -> int:
            return max(steps - -(-self.noise // (2 * self.step)), 0)

        levels = {level: less(steps) for level, steps in self.levels.items()}
        running = tuple(map(less, self.running))
        return replace(self, blank=less(self.blank), running=running, levels=levels, noise=0)

    def __post_init__(self) -> None:
        if len(self.running) != 2 * len(self.cuts) or list(self.running) != sorted(self.running):
            raise ValueError("a tally has two rising counts for each cut")
        if any(low >= high for low, high in pairwise(self.cuts)):
            raise ValueError("a tally's cuts must rise")


class ColumnProfile(Struct, frozen=True):
    description: Description
    tally: Tally


StandingProfile = Mapping[str, ColumnProfile]
"""By column. Nothing is known of a column that is missing."""
