"""Drafts how to read a column of times that the hospital has not declared. `zone_guesses` lists each choice.

Midnights are dates where they far outnumber any other time of day, and instants where chance explains them.
Between the two lies doubt, so a few rows more can raise a question, but cannot change an answer.
The numbers here are judgements. journal/what-a-stored-time-means.md has their reasons.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedeffect.data.sources import datetimes, zones
from fedeffect.data.sources.zone_rules import DAY, HOUR, MINUTE, Ticks, ahead, begin_days, with_midnight_at
from fedeffect.data.sources.zones import Moments, Reading
from fedeffect.dictionary.origins import ClockDoubt

_Marks = NDArray[np.bool_]
_STANDS_OUT = 10  # times as many cells as any other time of day has
_FEWEST_DAYS = 5  # that could not share an hour by chance
_STRAY, _REFUTING = 0.005, 0.03  # shares of a column's cells
_TIMES_A_DAY = 288  # at which a time that is rounded to five minutes may fall
_OFFSETS, _NO_OFFSET = 1 << 14, -(1 << 13)  # a tally's key packs a minute with its offset


class Doubt(NamedTuple):
    kind: ClockDoubt
    redated: float = 0.0
    """The share of the cells that would likely be on another day by the other reading."""
    shift: int = 0
    minute: int | None = None
    """These two are as in `Origin`."""


class Finding(NamedTuple):
    reading: Reading
    doubt: Doubt | None = None


class Tally:
    """Counts a column's cells. Those on a quarter of an hour are kept exactly, and the rest to the hour."""

    def __init__(self, settings: Reading, parts: Iterable["Tally"] = ()) -> None:
        self.settings = settings
        self.has_unzoned = self.has_unzoned_times = False
        self._counted: list[tuple[Ticks, Ticks]] = [each for part in parts for each in part._counted]

    def add(self, written: Moments, repeats: Ticks | None = None) -> None:
        """With `repeats`, each cell stands for so many."""
        is_zoned = zones.is_filled(written.offsets)
        instants = zones.in_utc(written) if is_zoned.any() else zones.ticks(written.shown)
        kept = zones.is_filled(written.shown) & zones.is_ordinary(instants)
        unzoned = instants[kept & ~is_zoned]
        self.has_unzoned |= bool(len(unzoned))
        self.has_unzoned_times |= bool((unzoned % DAY).any())
        kept &= is_zoned | bool(self.settings.zone or self.settings.declared)
        if not kept.any():
            return
        instants, offsets = instants[kept], np.where(is_zoned, zones.ticks(written.offsets), _NO_OFFSET)[kept]
        roughly = instants // HOUR * 60 + np.where(instants % DAY < DAY - MINUTE, 1, 59)
        keys = np.where(_is_round(instants), instants // MINUTE, roughly) * _OFFSETS + offsets - _NO_OFFSET
        self._counted.append(_summed([(keys, np.ones_like(keys) if repeats is None else repeats[kept])]))
        if sum(len(each) for each, _ in self._counted) > 4 * len(self._counted[0][0]):
            self._counted = [_summed(self._counted)]

    @property
    def is_empty(self) -> bool:
        return not self._counted

    def cells(self) -> tuple[Moments, Ticks]:
        """Each different one, and how many it stands for."""
        keys, counts = _summed(self._counted)
        minutes, offsets = keys // _OFFSETS, keys % _OFFSETS + _NO_OFFSET
        is_unzoned = offsets == _NO_OFFSET
        shown = pa.array(MINUTE * (minutes + offsets * ~is_unzoned), datetimes.DATE)
        return Moments(shown, pa.array(offsets.astype(np.int16), mask=is_unzoned)), counts

    def spans_days(self) -> bool:
        """Enough of them to tell anything."""
        return len(np.unique(zones.in_utc(self.cells()[0]) // DAY)) >= _FEWEST_DAYS

    def differs(self, one: Reading, other: Reading) -> bool:
        cells = self.cells()[0]
        return bool(zones.read(cells, one).shown != zones.read(cells, other).shown)


def weigh(tally: Tally, elsewhere: Callable[[], Iterable[str]] = tuple) -> Finding:
    """`elsewhere` gives the zones in which the source's other columns are known to keep dates."""
    reading, doubt = tally.settings, None
    if reading.declared == "as written":
        return Finding(reading)
    column = _Column(tally)
    if reading.declared == "dates and instants":
        reading = reading._replace(date_zones=(reading.zone or "UTC", "UTC"))
    elif not reading.declared and column.is_zoned.any():
        reading, doubt = column.with_dates(elsewhere)
    doubt = doubt or column.doubt_of_clock(reading)
    if not doubt and tally.has_unzoned_times and not (reading.zone or reading.declared):
        doubt = Doubt("unstated")
    return Finding(reading, doubt)


def on_several_clocks(tallies: Mapping[str, Tally], readings: Mapping[str, Reading]) -> list[str]:
    """The columns whose offsets must be kept, since a difference between two of them needs them."""
    offsets, has_times = {}, False
    for name, tally in tallies.items():
        read = zones.read(tally.cells()[0], readings[name])
        if stated := set(read.offsets.drop_null().unique().to_pylist()):
            offsets[name] = stated
            has_times |= bool((zones.ticks(read.shown) % DAY).any())
    are_several = len(offsets) > 1 and len(set[int]().union(*offsets.values())) > 1
    return sorted(offsets) if are_several and has_times else []


class _Column:
    def __init__(self, tally: Tally) -> None:
        self._settings = tally.settings
        self._cells, self._counts = tally.cells()
        self._instants = zones.in_utc(self._cells)
        read = zones.read(self._cells, self._settings)
        self._local, self.is_zoned = zones.ticks(read.shown), zones.is_filled(read.offsets)
        self._is_round = self.is_zoned & _is_round(self._instants)
        offsets = zones.ticks(self._cells.offsets)
        self._says_utc = self.is_zoned & (offsets == 0)
        is_local = self._settings.zone or (np.abs(offsets) == 60).any()  # as London's winters are
        self._has_no_clock = self._says_utc & (not is_local)

    def with_dates(self, elsewhere: Callable[[], Iterable[str]]) -> Finding:
        reading, rest = self._settings, self.is_zoned
        if zone := self._zone_of_dates(elsewhere):
            presumed = zone if self._has_no_clock.any() else None
            reading = reading._replace(date_zones=(zone,), presumed=presumed)
            rest = rest & ~self._midnights(zone)
        midnights = rest & self._midnights("UTC")
        rest = rest & ~midnights
        if self._is_chance(midnights, rest):
            return Finding(reading)
        as_dates = reading._replace(date_zones=(*reading.date_zones, "UTC"))
        shifts = self._local - self._instants
        if not (moved := midnights & (shifts != 0)).any():
            return Finding(as_dates)
        shift = self._commonest(shifts, moved) // MINUTE
        redated = self._share(midnights & (shifts < 0))
        stands_out, wanders = self._stands_out(midnights, rest), self._wanders(self._local, midnights)
        is_saved_in_utc = reading.is_from_server or self._most(self._says_utc, moved)
        # Only summer time tells them from a usual hour, such as 09:00 in Tokyo.
        if stands_out and wanders:
            return Finding(as_dates)
        if is_saved_in_utc and self._count(midnights) >= _STANDS_OUT * self._count(rest):
            redated = 0.0  # a column that is meant to hold days then does
        if is_saved_in_utc or wanders:
            return Finding(as_dates, Doubt("midnights", redated, shift, 0))
        return Finding(reading, Doubt("midnights", redated, -shift, shift % 1440) if stands_out else None)

    def doubt_of_clock(self, reading: Reading) -> Doubt | None:
        time = self._instants % DAY
        is_timed = zones.ticks(zones.read(self._cells, reading).shown) % DAY > 0
        is_timed &= time < DAY - MINUTE  # the end of a day is a date too
        if reading.zone and (unzoned := is_timed & ~self.is_zoned).any():
            shifts = ahead(reading.zone, self._instants)
            if (moved := unzoned & (shifts != 0)).any():
                redated = self._share(moved & ((time + shifts) // DAY != 0))
                return Doubt("unstated", redated, self._commonest(shifts, moved) // MINUTE)
        if not (is_timed := is_timed & self._has_no_clock).any():
            return None
        is_redated = (time >= 21 * HOUR) | (time < 5 * HOUR)  # mornings in the east, and evenings in the west
        if (zone := self._likeliest_zone()) and self._fits(zone, _REFUTING):
            # Noon is the usual way to keep a date in every zone.
            is_redated = np.where(
                self._midnights(zone), (time >= 11 * HOUR) & (time != 12 * HOUR), is_redated
            )
        return Doubt("UTC", self._share(is_timed & is_redated))

    def _zone_of_dates(self, elsewhere: Callable[[], Iterable[str]]) -> str | None:
        """Besides UTC. Only summer time tells a far zone's midnights from dates that were given one hour."""
        if not (zone := self._likeliest_zone()):
            return None
        midnights = self._midnights(zone)
        apart = midnights & (self._instants % DAY > 0)
        if any(self._most(each % DAY == 0, apart) for each in (self._local, zones.ticks(self._cells.shown))):
            return zone
        if not self._fits(zone, _STRAY):
            return None
        if self._wanders(self._instants, midnights) and self._wanders(self._local, midnights):
            return zone
        known = elsewhere() if self._has_no_clock.any() else ()
        return next((each for each in known if self._midnights(each)[midnights].all()), None)

    def _likeliest_zone(self) -> str | None:
        """The one with the most midnights, besides UTC, if they stand out."""
        rest = self.is_zoned & (self._instants % DAY > 0)
        by_time = self._by_time(self._instants, rest)
        if not by_time[-1] or by_time[-1] < _STANDS_OUT * by_time[-6] / 5:  # no zone has had more offsets
            return None
        places = np.cumsum(self._counts * (rest & self._is_round))
        spread = self._instants[np.searchsorted(places, np.linspace(0.1, 0.9, 5) * places[-1])]
        named = [*filter(None, [self._settings.zone]), *with_midnight_at(spread)]
        instants, counts = self._instants[self._is_round], self._counts[self._is_round]
        zone = max(named, key=lambda each: counts[begin_days(each, instants)].sum(), default="UTC")
        midnights = self._midnights(zone)
        return zone if (rest & midnights).any() and self._stands_out(midnights, rest & ~midnights) else None

    def _midnights(self, zone: str) -> _Marks:
        return self.is_zoned & begin_days(zone, self._instants)

    def _fits(self, zone: str, share: float) -> bool:
        """One zone's fixed hour is another's midnight, but for weeks in which only one has summer time."""
        return self._near_misses(zone, self.is_zoned) <= max(share * self._count(self._midnights(zone)), 1)

    def _near_misses(self, zone: str, among: _Marks) -> int:
        """The cells that are an hour before its midnights, or an hour after."""
        return max(self._count(among & begin_days(zone, self._instants + gap)) for gap in (-HOUR, HOUR))

    def _stands_out(self, midnights: _Marks, rest: _Marks) -> bool:
        usual = max(self._by_time(self._instants, rest)[-1], self._count(rest) / _TIMES_A_DAY, rest.any())
        return bool(self._count(midnights) >= _STANDS_OUT * usual)

    def _is_chance(self, midnights: _Marks, rest: _Marks) -> bool:
        """Whether midnight in UTC is about as common as an hour beside it, or as two other times of day."""
        rounds = self._by_time(self._local, rest)[-2]
        usual = max(self._near_misses("UTC", rest), rounds, self._count(rest) / _TIMES_A_DAY)
        return bool(self._count(midnights) <= min(2 * usual + 4 * usual**0.5, 3 * self._count(rest)))

    def _wanders(self, clock: Ticks, marked: _Marks) -> bool:
        """Whether they fall at several times of day on that clock."""
        is_fixed = self._by_time(clock, marked)[-1] >= (1 - _STRAY) * self._count(marked)
        return not is_fixed and int(marked.sum()) >= _FEWEST_DAYS

    def _by_time(self, clock: Ticks, marked: _Marks) -> NDArray[np.intp]:
        """The cells at each round time of day, from the fewest to the most."""
        marked = marked & self._is_round
        return np.sort(np.bincount(clock[marked] % DAY // MINUTE, self._counts[marked], 1440))

    def _commonest(self, values: Ticks, marked: _Marks) -> int:
        distinct, counts = _summed([(values[marked], self._counts[marked])])
        return int(distinct[counts.argmax()])

    def _most(self, marked: _Marks, among: _Marks) -> bool:
        return 2 * self._count(marked & among) > self._count(among)

    def _count(self, marked: _Marks) -> int:
        return int(self._counts[marked].sum())

    def _share(self, marked: _Marks) -> float:
        return self._count(marked) / int(self._counts.sum())


def _is_round(instants: Ticks) -> _Marks:
    return np.asarray(instants % (15 * MINUTE) == 0)


def _summed(counted: Iterable[tuple[Ticks, Ticks]]) -> tuple[Ticks, Ticks]:
    keys, counts = np.concatenate([np.zeros((2, 0), np.int64), *counted], axis=1)
    distinct, places = np.unique(keys, return_inverse=True)
    return distinct, np.bincount(places, counts).astype(np.int64)
