"""The time zones that stored dates state."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, time
from functools import cache
from typing import Any, Literal
from zoneinfo import ZoneInfo, available_timezones

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.data.sources import datetimes
from fedeffect.data.sources.cells import UNREADABLE, as_dates, is_string
from fedeffect.data.sources.texts import as_text
from fedeffect.support.caching import cached_property

MINUTES = pa.int16()  # the type of offsets
_OFFSET = r"(?P<sign>[-+])(?P<hours>\d\d):?(?P<minutes>\d\d)?$"
_MINUTE = 60_000_000
_DAY = 1440 * _MINUTE
_FEWEST_DATES = 5  # that could not share an hour by chance
_MOST_HOURS = 4  # in UTC, at which one zone's midnights have fallen
_MOST_STRAY = 0.1  # of a column of dates, that have a time of day; a judgement

Shift = Literal["east", "zone", "strays", "unknown"]
"""Why a column's dates are not those written.

They are eastern midnights, or instants for a stated zone, or plain dates with a few such instants among them.
"""


def offsets(cells: Any) -> Any:
    """The minutes by which each stored cell's clock is ahead of UTC. Null where it states no zone."""
    if pa.types.is_dictionary(cells.type):
        return offsets(cells.dictionary).take(cells.indices)
    if getattr(cells.type, "tz", None):
        in_utc = datetimes.from_typed(cells.view(pa.timestamp(cells.type.unit)))
        ahead = pc.subtract(datetimes.from_typed(cells), in_utc).cast(pa.int64())
        return pc.divide(ahead, _MINUTE).cast(MINUTES)
    if not is_string(cells.type) or not pc.match_substring(cells.cast(pa.string()), ":").true_count:
        return pa.nulls(len(cells), MINUTES)
    texts = as_text(cells)
    sign, *parts = pc.extract_regex(texts, _OFFSET).flatten()
    hours, minutes = (pc.utf8_lpad(part, 1, "0").cast(MINUTES) for part in parts)
    ahead = pc.add(pc.multiply(hours, 60), minutes).cast(MINUTES)
    ahead = pc.if_else(pc.equal(sign, "-"), pc.negate(ahead), ahead).fill_null(0)
    return pc.if_else(pc.match_substring_regex(texts, datetimes.ZONED), ahead, None)


@dataclass
class Stamps:
    """The cells that state a zone, in one part of a column of dates."""

    in_utc: NDArray[np.int64] = field(default_factory=lambda: np.zeros(0, np.int64))  # each instant once
    has_times: bool = False
    cells: int = 0  # that are no filler
    timed: int = 0  # of those
    is_settled: bool = False
    """Whether further cells could tell nothing more."""

    def add(self, stored: Any, repeats: Any = None) -> None:
        """With `repeats`, each cell stands for so many."""
        stored = stored.dictionary_decode() if pa.types.is_dictionary(stored.type) else stored
        if repeats is None and is_string(stored.type):
            stored, repeats = pc.value_counts(stored.cast(pa.string())).flatten()
        ahead = offsets(stored)
        if ahead.null_count == len(ahead):
            if is_string(stored.type):
                self.is_settled = pc.match_substring_regex(as_text(stored), r"20\d\d").true_count > 1
            else:
                self.is_settled = not getattr(stored.type, "tz", None)
            return
        try:
            ticks = as_dates(stored.filter(ahead.is_valid()), None).view(pa.int64()).to_numpy()
        except UNREADABLE:  # which its reader will explain
            return
        self.has_times |= bool((ticks % _DAY).any())
        is_ordinary = (ticks > 0) & (ticks < 2**31 * 1_000_000)  # and does not stand for never
        counts = is_ordinary * (1 if repeats is None else repeats.filter(ahead.is_valid()).to_numpy())
        self.cells += int(counts.sum())
        self.timed += int(counts[ticks % _DAY > 0].sum())
        self.in_utc = np.union1d(self.in_utc, ticks[is_ordinary & (ahead.drop_null().to_numpy() == 0)])
        hours, firsts = np.unique(self.in_utc % _DAY, return_index=True)
        if len(hours) > _MOST_HOURS:
            self.in_utc, self.is_settled = self.in_utc[firsts[: _MOST_HOURS + 1]], True

    @cached_property
    def are_eastern(self) -> bool | None:
        return _are_eastern_midnights(self.in_utc)


@dataclass
class ClockTally:
    """The clocks on which one column's dates have been written so far."""

    stated: set[int] = field(default_factory=set)
    stamps: Stamps = field(default_factory=Stamps)
    has_times: bool = False
    """A column of midnights holds dates, whatever zone it states."""
    is_apart: bool = False
    """Whether these eastern midnights have left the clock of other columns, and so must stay instants."""

    def add(self, dates: Any, stored: Any) -> None:
        self.has_times |= bool((dates.drop_null().view(pa.int64()).to_numpy() % _DAY).any())
        self.stated.update(pc.unique(offsets(stored).filter(dates.is_valid())).drop_null().to_pylist())
        if self.stated and not self.stamps.is_settled:
            self.stamps.add(stored.filter(dates.is_valid()))


def on_several_clocks(clocks: Mapping[str, ClockTally]) -> list[str]:
    """The columns of instants, unless all are on one clock."""
    instants = {name: each.stated for name, each in clocks.items() if each.stated and each.has_times}
    if apart := {name for name, each in clocks.items() if each.is_apart}:
        return sorted(apart.union(instants))
    return sorted(instants) if len(instants) > 1 and len(set[int]().union(*instants.values())) > 1 else []


def shifts_in_table(clocks: Mapping[str, ClockTally], has_zone: bool) -> tuple[dict[str, Shift], bool]:
    """For the columns of a flat table that must move, with whether other instants stay as they are."""
    found = {
        name: shifts([each.stamps], has_zone)[0] for name, each in clocks.items() if each.stamps.has_times
    }
    moved: dict[str, Shift] = {name: shift for name, shift in found.items() if shift and shift != "unknown"}
    return moved, moved != found


def shifted(dates: Any, stored: Any, zone: str | None, shift: Shift) -> Any:
    """The stored cells as they would be on that zone's clock. With none, they are eastern midnights."""
    if zone is None:
        return pc.floor_temporal(pc.add(dates, datetimes.FURTHEST_EAST), unit="day")
    unzoned = pc.assume_timezone(dates, zone, ambiguous="earliest", nonexistent="latest")
    moved = pc.coalesce(in_utc(dates, stored).view(unzoned.type), unzoned)
    if shift == "strays":
        return pc.if_else(pc.equal(dates, pc.floor_temporal(dates, unit="day")), unzoned, moved)
    return moved


def eastern_offsets(dates: Any, stored: Any) -> Any:
    """The `offsets` of the clock on which these are midnights."""
    ahead = pc.subtract(shifted(dates, stored, None, "east"), in_utc(dates, stored))
    return pc.divide(ahead.cast(pa.int64()), _MINUTE).cast(MINUTES)


def in_utc(dates: Any, stored: Any) -> Any:
    """Null where the stored cell states no zone."""
    return pc.subtract(dates, pc.multiply(offsets(stored).cast(pa.int64()), _MINUTE).cast(datetimes.TIME))


def shifts(parts: Sequence[Stamps], has_zone: bool) -> list[Shift | None]:
    """For each part of a column. One that cannot tell by itself, as a day's file cannot, goes by the rest.

    Midnights on their own clock are dates, whatever the hospital's zone.
    """
    if has_zone:
        of_column = _for_zone(parts)
        return [of_column if _tells_little(part) else _for_zone([part]) for part in parts]
    of_the_rest: bool | None = False
    if doubtful := [part.in_utc for part in parts if part.are_eastern is None]:
        ticks = np.unique(np.concatenate(doubtful))
        of_the_rest = _are_eastern_midnights(ticks)
        of_all = _are_eastern_midnights(np.unique(np.concatenate([part.in_utc for part in parts])))
        if of_the_rest is None and (of_all or len(ticks) < _FEWEST_DATES):
            of_the_rest = of_all
    verdicts = (of_the_rest if part.are_eastern is None else part.are_eastern for part in parts)
    return ["unknown" if each is None else "east" if each else None for each in verdicts]


def _tells_little(part: Stamps) -> bool:
    return not part.has_times and len(part.in_utc) < _FEWEST_DATES


def _for_zone(parts: Sequence[Stamps]) -> Shift | None:
    if not any(part.has_times for part in parts):
        return None
    are_few = sum(part.timed for part in parts) < _MOST_STRAY * sum(part.cells for part in parts)
    return "strays" if are_few else "zone"


def _are_eastern_midnights(ticks: NDArray[np.int64]) -> bool | None:
    """Whether they are the midnights of a zone to the east, saved in UTC. None if they may be.

    Spark saves Berlin's so, at 22:00 or 23:00 on the day before. Only summer time tells such midnights from
    dates that were all given one hour.
    """
    minutes = np.unique(-ticks % _DAY) / _MINUTE
    if not 0 < len(minutes) <= _MOST_HOURS or not 0 < minutes[-1] <= 13 * 60:
        return False
    if minutes.tolist() == [12 * 60]:  # the usual way to keep a date in every zone
        return False
    moments = [datetime.fromtimestamp(tick // 1_000_000, UTC) for tick in ticks.tolist()]
    if not any(all(moment.astimezone(zone).time() == time() for moment in moments) for zone in _zones()):
        return False
    return True if len(minutes) > 1 and len(ticks) >= _FEWEST_DATES else None


@cache
def _zones() -> list[ZoneInfo]:
    return [*map(ZoneInfo, available_timezones())]
