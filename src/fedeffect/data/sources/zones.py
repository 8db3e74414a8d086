"""The time zones that stored dates state."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime, time
from typing import Any
from zoneinfo import ZoneInfo, available_timezones

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.sources import datetimes
from fedeffect.data.sources.cells import UNREADABLE, as_dates, is_string
from fedeffect.data.sources.texts import as_text

_OFFSET = r"(?P<sign>[-+])(?P<hours>\d\d):?(?P<minutes>\d\d)?$"
_MINUTE = 60_000_000
_FEWEST_DATES = 5  # that could not share an hour by chance


def offsets(cells: Any) -> Any:
    """The minutes by which each stored cell's clock is ahead of UTC. Null where it states no zone."""
    if pa.types.is_dictionary(cells.type):
        return offsets(cells.dictionary).take(cells.indices)
    if getattr(cells.type, "tz", None):
        in_utc = datetimes.from_typed(cells.view(pa.timestamp(cells.type.unit)))
        ahead = pc.subtract(datetimes.from_typed(cells), in_utc).cast(pa.int64())
        return pc.divide(ahead, _MINUTE).cast(pa.int16())
    if not is_string(cells.type) or not pc.match_substring(cells.cast(pa.string()), ":").true_count:
        return pa.nulls(len(cells), pa.int16())
    texts = as_text(cells)
    sign, *parts = pc.extract_regex(texts, _OFFSET).flatten()
    hours, minutes = (pc.utf8_lpad(part, 1, "0").cast(pa.int16()) for part in parts)
    ahead = pc.add(pc.multiply(hours, 60), minutes).cast(pa.int16())
    ahead = pc.if_else(pc.equal(sign, "-"), pc.negate(ahead), ahead).fill_null(0)
    return pc.if_else(pc.match_substring_regex(texts, datetimes.ZONED), ahead, None)


@dataclass
class ClockTally:
    """The clocks on which one column's dates have been written so far."""

    stated: set[int] = field(default_factory=set)
    has_times: bool = False
    """A column of midnights holds dates, whatever zone it states."""

    def add(self, dates: Any, stored: Any) -> None:
        self.has_times |= bool((dates.drop_null().view(pa.int64()).to_numpy() % (1440 * _MINUTE)).any())
        self.stated.update(pc.unique(offsets(stored).filter(dates.is_valid())).drop_null().to_pylist())


def on_several_clocks(clocks: Mapping[str, ClockTally]) -> list[str]:
    """The columns of instants, unless all are on one clock."""
    instants = {name: each.stated for name, each in clocks.items() if each.stated and each.has_times}
    return sorted(instants) if len(instants) > 1 and len(set[int]().union(*instants.values())) > 1 else []


def in_zone(dates: Any, stored: Any, zone: str) -> Any:
    """Those whose stored cells state a zone, on the clock of another."""
    ahead = pc.multiply(offsets(stored).cast(pa.int64()), _MINUTE).cast(datetimes.TIME)
    return pc.coalesce(datetimes.from_typed(pc.subtract(dates, ahead).view(pa.timestamp("us", zone))), dates)


def are_eastern_midnights(stored: Any) -> bool | None:
    """Whether they are the midnights of a zone to the east, saved in UTC. None if they may be.

    Spark saves Berlin's so, at 22:00 or 23:00 on the day before. Only summer time tells such midnights from
    dates that were all given one hour.
    """
    try:
        in_utc = as_dates(stored.filter(pc.equal(offsets(stored), 0)), None)
    except UNREADABLE:
        return False
    ticks = np.unique(in_utc.view(pa.int64()).to_numpy())
    ticks = ticks[(ticks > 0) & (ticks < 2**31 * 1_000_000)]  # which leaves out dates that stand for never
    minutes = np.unique(-ticks % (1440 * _MINUTE)) / _MINUTE
    if len(ticks) < _FEWEST_DATES or len(minutes) > 4 or not 0 < minutes[-1] <= 13 * 60:
        return False
    if minutes.tolist() == [12 * 60]:  # the usual way to keep a date in every zone
        return False
    moments = [datetime.fromtimestamp(tick // 1_000_000, UTC) for tick in ticks.tolist()]
    for zone in map(ZoneInfo, available_timezones()):
        if all(moment.astimezone(zone).time() == time() for moment in moments):
            return True if len(minutes) > 1 else None
    return False
