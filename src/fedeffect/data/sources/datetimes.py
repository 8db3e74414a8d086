"""Reads dates and times of day, from typed cells or from text.

A date comes out as a timestamp with no zone, and a time of day as the duration since midnight.
"""

import re
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.data.sources import zone_rules

DATE, TIME = pa.timestamp("us"), pa.duration("us")
FIRST_DATE, LAST_DATE = "0001-01-01", "9999-12-31"
"""These stand for `-infinity` and `infinity`, and for any date beyond them, so such dates compare rightly."""

_TICKS = {"s": 1, "ms": 10**3, "us": 10**6}  # in a second
_MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
_MONTH = rf"(?:{'|'.join(_MONTHS)})[a-z]*\.?"
_CLOCK = r"\d\d?:\d\d(?::\d\d(?:\.\d+)?)?(?: ?[ap]m)?"
_ZONE = r" ?(?:z|utc|gmt|[-+]\d\d(?::?\d\d(?::\d\d)?)?)"
ZONED = rf"({_CLOCK})({_ZONE})$"
_DAYS = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?",
    r"\d\d?[-/.]\d\d?[-/.]\d{4}",
    r"\d\d?/\d\d?/\d\d",
    rf"\d\d?[- ]?{_MONTH}[- ]?\d\d(?:\d\d)?",
    rf"{_MONTH} \d\d?,? \d{{4}}",
)
LOOKS_LIKE = rf"^(?:(?:{'|'.join(_DAYS)})(?:(?:,? |t|:){_CLOCK}(?:{_ZONE})?)?|{_CLOCK})$"
"""Folded text that is meant as a date or a time, whether or not it can be read as one."""

_SLASHED = r"^(\d\d?)[-/.](\d\d?)[-/.](\d{4})"
_ORDERS = {"dmy": r"\3-\2-\1", "mdy": r"\3-\1-\2"}
_YEAR_FIRST = (
    (r"^(\d{4})[-/.](\d\d?)[-/.](\d\d?)", r"\1-\2-\3"),
    (r"^(\d\d?)\.(\d\d?)\.(\d{4})", _ORDERS["dmy"]),
    (rf"^({_MONTH}) (\d\d?),? (\d{{4}})", r"\2\1\3"),
    *((rf"^(\d\d?)[- ]?{name}[a-z]*\.?[- ]?(\d{{4}})", rf"\2-{n}-\1") for n, name in enumerate(_MONTHS, 1)),
    (r"^(\d{4}-\d\d?-\d\d?)(?:,? |t|:)", r"\1 "),
    (r"([- ])(\d)\b", r"\10\2"),
    (r"(\.\d{6})\d+", r"\1"),
    (r" 12(:.*\d) ?([ap]m)$", r" 00\1\2"),
)
_OFFSET = re.compile(r"([-+])(\d\d):?(\d\d)")


def is_moment(kind: Any) -> bool:
    return bool(pa.types.is_timestamp(kind) or pa.types.is_date(kind) or pa.types.is_time(kind))


def from_typed(cells: Any) -> Any:
    """A timestamp is read on its own zone's clock, as a CSV file would have it."""
    cells = cells.combine_chunks() if isinstance(cells, pa.ChunkedArray) else cells
    if pa.types.is_time(cells.type):
        return cells.cast(pa.time64("us"), safe=False).view(TIME)
    cells = within_time(cells)
    if zone := getattr(cells.type, "tz", None):
        if offset := _OFFSET.fullmatch(zone):  # older releases of Arrow look for a zone of that name
            seconds = int(offset[1] + "60") * (60 * int(offset[2]) + int(offset[3]))
            cells = pc.add(cells.view(pa.timestamp(cells.type.unit)), pa.scalar(seconds, pa.duration("s")))
        else:
            return _on_clock(cells.view(pa.timestamp(cells.type.unit)).cast(DATE, safe=False), zone)
    return cells.cast(DATE, safe=False)


def _on_clock(instants: Any, zone: str) -> Any:
    try:
        ahead = zone_rules.ahead(zone, instants.view(pa.int64()).fill_null(0).to_numpy())
    except (KeyError, ValueError):
        raise pa.ArrowInvalid(f"No time zone is called {zone}") from None
    return pc.add(instants, pa.array(ahead, TIME))


def raw(numbers: Any) -> NDArray[Any]:
    """The bits of one array of Arrow's, as whole numbers. A blank has any value."""
    width = numbers.type.byte_width
    return np.frombuffer(numbers.buffers()[1], f"i{width}", len(numbers), numbers.offset * width)


def within_time(cells: Any) -> Any:
    unit = getattr(cells.type, "unit", "ms")
    if unit not in _TICKS:  # nanoseconds cannot reach so far
        return cells
    is_days = cells.type == pa.date32()
    day = 1 if is_days else 86_400 * _TICKS[unit]
    ticks = cells.view(pa.int32() if is_days else pa.int64())
    first, last = (day * int(np.datetime64(date).astype(int)) for date in (FIRST_DATE, LAST_DATE))
    chunks = ticks.chunks if isinstance(ticks, pa.ChunkedArray) else [ticks]
    if all(first <= each.min() and each.max() <= last for each in map(raw, filter(len, chunks))):
        return cells
    ticks = pc.if_else(pc.less(ticks, first), pa.scalar(first, ticks.type), ticks)
    return pc.if_else(pc.less(ticks, last + day), ticks, pa.scalar(last, ticks.type)).view(cells.type)


def with_ends_of_time(texts: Any) -> Any:
    for word, date in (("-infinity", FIRST_DATE), ("infinity", LAST_DATE)):
        texts = pc.if_else(pc.equal(texts, word), date, texts)
    return texts


def as_days(dates: Any) -> Any:
    """Whole days from 1970."""
    return pc.floor_temporal(dates, unit="day").cast(pa.date32()).view(pa.int32())


def from_text(texts: Any, order: str | None) -> Any:
    """Raises ArrowInvalid unless all are dates, or all times. Each must match LOOKS_LIKE, or be null."""
    if pc.all(pc.match_substring_regex(texts, f"^{_CLOCK}$")).as_py():
        return from_text(pc.binary_join_element_wise("1970-01-01", texts, " "), order).view(TIME)
    if (moments := _as_iso(texts)) is not None:
        return moments
    texts = pc.replace_substring_regex(texts, ZONED, r"\1")
    if (moments := _as_iso(texts)) is not None:
        return moments
    for pattern, replacement in (*([(_SLASHED, _ORDERS[order])] if order else []), *_YEAR_FIRST):
        texts = pc.replace_substring_regex(texts, pattern, replacement)
    moments = pc.utf8_rtrim(texts, " apm").cast(DATE)
    afternoon = pc.and_(pc.ends_with(texts, "pm"), pc.less(pc.hour(moments), 12))
    return pc.if_else(afternoon, pc.add(moments, pa.scalar(12 * 3600, pa.duration("s"))), moments)


def _as_iso(texts: Any) -> Any:
    with suppress(pa.ArrowInvalid):
        texts[:8].cast(DATE)  # a failed cast is slow, so fail early
        return texts.cast(DATE)
    return None


def dates_among(texts: Iterable[str], order: str | None) -> Any:
    """The folded texts that are dates. With no `order`, one such as 31/12/9999 is read either way."""
    dates = []
    for text in texts:
        if re.match(LOOKS_LIKE, text) and not re.fullmatch(_CLOCK, text):
            for each in [order] if order else _ORDERS:
                with suppress(pa.ArrowInvalid):
                    dates.append(from_text(pa.array([text]), each))
    return pa.concat_arrays([pa.array([], DATE), *dates])


def as_text(cells: Any) -> Any:
    """Timestamps as text, for a column under `text` or `codes`. Many tools store a date as its midnight, so
    that time is dropped."""
    written = from_typed(cells).cast(pa.string())
    return pc.replace_substring_regex(written, r"( 00:00:00(\.0+)?|\.0+)$", "")
