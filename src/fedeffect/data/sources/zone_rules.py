"""How far a named time zone is ahead of UTC. Arrow's own answer has no summer time after 2037."""

from bisect import bisect_left
from datetime import UTC, datetime, timedelta
from functools import cache
from zoneinfo import ZoneInfo, available_timezones

import numpy as np
from numpy.typing import NDArray

Ticks = NDArray[np.int64]
"""Microseconds, from 1970 where they are moments."""
SECOND = 1_000_000
MINUTE, HOUR, DAY = 60 * SECOND, 3600 * SECOND, 86_400 * SECOND

_WEEK_S = 7 * 86_400
_SPAN_S = 52 * _WEEK_S
_FIRST_S, _LAST_S = np.array(["0003", "9997"], "datetime64[s]").astype(int).tolist()
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def ahead(zone: str, instants: Ticks) -> Ticks:
    if zone == "UTC" or not len(instants):
        return np.zeros_like(instants)
    seconds = np.clip(instants // SECOND, _FIRST_S, _LAST_S)
    spans = seconds // _SPAN_S
    met = spans.min() + np.flatnonzero(np.bincount(spans - spans.min()))
    starts, offsets = np.array([each for span in met.tolist() for each in _changes(zone, span)]).T
    return np.asarray(SECOND * offsets[np.searchsorted(starts, seconds, "right") - 1])


def begin_days(zone: str, instants: Ticks) -> NDArray[np.bool_]:
    """A day begins at 01:00 where summer time skips its midnight."""
    day, just_before = ((each + ahead(zone, each)) // DAY for each in (instants, instants - 1))
    return np.asarray(day > just_before)


def with_midnight_at(instants: Ticks) -> list[str]:
    """The zones in which any of these few instants is a midnight."""
    seconds = set((instants // SECOND).tolist())
    return [zone for zone in _names() if any((each + _offset(zone, each)) % 86_400 == 0 for each in seconds)]


@cache
def _names() -> list[str]:
    """Of zones with one clock, a hospital is likelier to know the first."""
    names = sorted(available_timezones() - {"localtime"})
    return sorted(
        names, key=lambda name: not name.startswith(("Europe/", "America/", "Australia/", "Pacific/"))
    )


@cache
def _changes(zone: str, span: int) -> list[tuple[int, int]]:
    """Each offset within that span, after the second from which it holds."""
    found = [(span * _SPAN_S, _offset(zone, span * _SPAN_S))]

    def has_changed(second: int) -> bool:
        return _offset(zone, second) != found[-1][1]

    for week in range(span * _SPAN_S, (span + 1) * _SPAN_S, _WEEK_S):
        if has_changed(week + _WEEK_S):
            start = week + bisect_left(range(week, week + _WEEK_S), True, key=has_changed)
            found.append((start, _offset(zone, start)))
    return found


def _offset(zone: str, second: int) -> int:
    offset = (_EPOCH + timedelta(seconds=second)).astimezone(ZoneInfo(zone)).utcoffset()
    return int(offset.total_seconds()) if offset else 0
