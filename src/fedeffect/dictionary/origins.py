"""What a site knows of how a column was stored, which its values no longer show."""

from collections.abc import Mapping
from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from fedeffect.dictionary.usual_codes import NAMEABLE_CODES
from fedeffect.exact.maths import Floats
from fedeffect.study.computing import as_written
from fedeffect.study.table import Table, to_precision

ClockDoubt = Literal["UTC", "unstated", "midnights"]
"""Instants are in UTC, and the hospital's zone is unknown. Or times state no zone, and may be in UTC. Or
midnights in UTC may be dates or instants."""


class Origin(Struct, frozen=True, omit_defaults=True):
    scale: float = 1.0
    """The factor by which the hospital's numbers were converted."""
    clock: ClockDoubt | None = None
    shift: int = 0
    """The minutes that the other reading of its times would add, if that is known."""
    minute: int | None = None
    """Of the day, if only the times that are read as that one are in doubt."""

    def scaled(self, written: ArrayLike) -> Floats:
        """What the table holds where the hospital wrote these numbers."""
        return to_precision(as_written(np.asarray(written, np.float64)) * self.scale).astype(np.float64)

    def unscaled(self, values: Floats) -> Floats:
        """As the hospital wrote them: the usual codes exactly, and other numbers nearly."""
        if self.scale in (0, 1):
            return values
        written = values / self.scale
        codes = to_precision(NAMEABLE_CODES)
        held = self.scaled(codes)
        for at in np.flatnonzero(np.isin(held, values)):
            written[values == held[at]] = codes[at]
        return written


def origin_of(stored: Table, column: str) -> Origin:
    """Only a table that was read from a source has `origins`."""
    origins: Mapping[str, Origin] = getattr(stored, "origins", {})
    return origins.get(column, Origin())


def question_of_clock(doubt: ClockDoubt, column: str) -> tuple[str, str]:
    """What was found in the column, and how the hospital can settle it."""
    if doubt == "UTC":
        return (
            "has times in UTC, which may not be the hospital's clock",
            "If they were converted to UTC, give the source the hospital's `time_zone`. If they are local "
            f'times that were only labelled so, set `{column}` to "as written" under [times].',
        )
    setting = f"Under [times] in the source's settings, set `{column}` to"
    if doubt == "unstated":
        return "states no time zone, so its times may be local or in UTC", (
            f'{setting} "as written" if they are local. If they are in UTC, set it to "instants", or to '
            '"dates and instants" if its midnights are plain dates.'
        )
    return "has many midnights in UTC, which may be plain dates or true times", (
        f'{setting} "dates and instants" if they are dates, or else to "instants".'
    )
