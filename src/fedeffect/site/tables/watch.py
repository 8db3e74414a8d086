"""Says when an idle site should run its query early, so that the codes it registers follow a reload."""

import math
import time
from collections.abc import Callable

from fedeffect.data.sources.source import Source

_LEAST_GAP_S, _IDLE_TIMES = 5.0, 100  # judgements


class Watch:
    """It keeps the server busy for a hundredth of the time at most.

    Each new version doubles the wait for the next, since many registrations would average their noise away.
    """

    def __init__(self) -> None:
        self._writes: object = None  # as of the last query
        self._polled: object = None
        self._due_at = self._changed_at = -math.inf
        self._gap_s = _LEAST_GAP_S

    def look(self, source: Source, finds_change: Callable[[], bool], usual_gap_s: float) -> None:
        from fedeffect.data.sources import postgres

        if (began := time.monotonic()) < self._due_at:
            return
        if began > self._changed_at + 2 * usual_gap_s:
            self._gap_s = _LEAST_GAP_S
        is_moving = False
        try:
            writes = postgres.writes(source)
            is_moving, self._polled = self._polled not in (None, writes), writes
            if is_moving:  # a reload may be under way
                return
            if writes != self._writes and finds_change():
                self._changed_at, self._gap_s = began, min(2 * self._gap_s, usual_gap_s)
            self._writes = writes
        finally:
            gap_s = _LEAST_GAP_S if is_moving else self._gap_s
            self._due_at = began + max(gap_s, _IDLE_TIMES * (time.monotonic() - began))
