"""What a stored date or time means, in any table and from any source.

A cell that states no zone is as written. One that states a zone is an instant, and is read on the hospital's
clock, unless it begins a day in a zone in which its column keeps dates. It is then that date.
So a cell's value follows from the cell and its column's `Reading`, which `zone_evidence` finds.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.data.sources import datetimes
from fedeffect.data.sources.cells import is_string
from fedeffect.data.sources.source import TimesHeld
from fedeffect.data.sources.texts import as_text
from fedeffect.data.sources.zone_rules import DAY, MINUTE, Ticks, ahead, begin_days

MINUTES = pa.int16()  # the type of offsets
_OFFSET = r"(?P<sign>[-+])(?P<hours>\d\d):?(?P<minutes>\d\d)?(?::\d\d)?$"
_LONG_AGO, _NEVER, *_DAYS_ZERO = np.array(["1900-01-03", "2098-12-31", "1960", "1970"], "M8[us]").astype(int)


class Reading(NamedTuple):
    """How one column is read."""

    zone: str | None = None
    """The hospital's. With none, an instant stays on the clock on which it is written."""
    declared: TimesHeld | None = None
    is_from_server: bool = False
    """A database stores no zone, so the one that its cells state is only the server's."""
    date_zones: tuple[str, ...] = ()
    """Those whose midnights are dates."""
    presumed: str | None = None
    """The one among them that must be the hospital's, if nothing else tells. Its dates keep their offsets."""


class Moments(NamedTuple):
    """Arrow's arrays of what a clock shows, and of its `offsets`."""

    shown: Any
    offsets: Any


def offsets(cells: Any) -> Any:
    """The minutes by which each stored cell's clock is ahead of UTC. Null where it states no zone."""
    if pa.types.is_dictionary(cells.type):
        return offsets(cells.dictionary).take(cells.indices)
    if getattr(cells.type, "tz", None):
        in_utc = datetimes.from_typed(cells.view(pa.timestamp(cells.type.unit)))
        ahead = pc.subtract(datetimes.from_typed(cells), in_utc).cast(pa.int64())
        return pc.divide(ahead, MINUTE).cast(MINUTES)
    if not is_string(cells.type) or not pc.match_substring(cells.cast(pa.string()), ":").true_count:
        return pa.nulls(len(cells), MINUTES)
    texts = as_text(cells)
    sign, *parts = pc.extract_regex(texts, _OFFSET).flatten()
    hours, minutes = (pc.utf8_lpad(part, 1, "0").cast(MINUTES) for part in parts)
    ahead = pc.add(pc.multiply(hours, 60), minutes).cast(MINUTES)
    ahead = pc.if_else(pc.equal(sign, "-"), pc.negate(ahead), ahead).fill_null(0)
    return pc.if_else(pc.match_substring_regex(texts, datetimes.ZONED), ahead, None)


def read(written: Moments, reading: Reading, blanks: Sequence[Any] = ()) -> Moments:
    """The cells on the hospital's clock. A date has no offset. One among `blanks` is blank on any clock."""
    if reading.declared == "as written":
        written = Moments(written.shown, pa.nulls(len(written.shown), MINUTES))
    elif reading.declared:
        written = Moments(written.shown, written.offsets.fill_null(0))
    if written.offsets.null_count == len(written.offsets) and not len(blanks):
        return written
    given, instants, is_zoned = ticks(written.shown), in_utc(written), is_filled(written.offsets)
    is_real = is_ordinary(instants)
    shown = instants + ahead(reading.zone, instants) if reading.zone else given
    shown = np.where(is_zoned & (is_real | (shown % DAY == 0)), shown, given)
    has_offset = is_zoned & is_real & is_filled(written.shown)
    shown = np.where(~is_real & (instants % DAY == 0), instants, shown)
    for zone in reading.date_zones:
        is_date = is_zoned & begin_days(zone, instants)
        shown = np.where(is_date, (instants + ahead(zone, instants)) // DAY * DAY, shown)
        has_offset &= ~is_date | (zone == reading.presumed)
    is_blank = ~is_filled(written.shown)
    if len(blanks):
        is_blank |= np.isin(instants, ticks(blanks))
        for each in (shown, np.where(is_real, shown, given), np.where(is_real, shown, instants)):
            is_blank |= np.isin(each, ticks(blanks)) | np.isin(each // DAY * DAY, ticks(blanks))
        is_blank |= np.isin(given, ticks(blanks))
    minutes = ((shown - instants) // MINUTE).astype(np.int16)
    return Moments(
        pa.array(shown, datetimes.DATE, mask=is_blank), pa.array(minutes, mask=is_blank | ~has_offset)
    )


def in_utc(moments: Moments) -> Ticks:
    """An offset of local mean time, as Paris had in 1900, has lost its seconds. So these do too."""
    minutes = ticks(moments.offsets)
    instants = ticks(moments.shown) - MINUTE * minutes
    sign = np.sign(minutes)
    return np.where(minutes % 15, sign * (sign * instants // MINUTE * MINUTE), instants)


def is_ordinary(instants: Ticks) -> NDArray[np.bool_]:
    """Others stand for unknown or never, and are on no hospital's clock."""
    return np.asarray((instants > _LONG_AGO) & (instants < _NEVER) & ~np.isin(instants, _DAYS_ZERO))


def ticks(cells: Any) -> Ticks:
    """Zero for a blank."""
    return np.asarray(cells.cast(pa.int64()).fill_null(0))


def is_filled(cells: Any) -> NDArray[np.bool_]:
    return np.asarray(cells.is_valid())
