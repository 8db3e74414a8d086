"""Tells a straggler from a healthy site that has more to do.

One timeout cannot serve sites that differ 400-fold in size. So a site is timed against the answered sites
nearest to it in size, and only while its own heartbeats say that it is computing this task. Time in its
queue, on a jammed link or in a coordinator's hands is therefore never held against it.

These are heuristics about waiting, and no promise rests on them. The constants come from
journal/harsh-week.md.
"""

import logging
import math
import statistics
from bisect import bisect, insort
from collections.abc import Collection, Mapping

from fedeffect.coordinator.presence import Presence

log = logging.getLogger(__name__)

SLOWER_THAN_PEERS = 3.0
"""Machines differ twofold. The first to answer are the fastest, so this is squared until half have."""
PEERS = 5
GRACE_S = (2.0, 8.0)
"""Nobody is a straggler before a tenth of the study's `wait_s`, within these bounds."""
STALLED_S = 30.0
"""A task that is queued or on its way is given up when neither its site nor its round moves for this long."""
UNABLE = ("offline", "stuck", "held")


class StragglerDetector:
    """How one round is going. Times are this coordinator's own, and are passed in."""

    def __init__(self, task: str, rows: Mapping[str, int], wait_s: float, now: float) -> None:
        """`rows` has every site that the round asks."""
        self._task, self._rows, self._opened, self._moved = task, rows, now, now
        self._grace_s = min(max(wait_s / 10, GRACE_S[0]), GRACE_S[1])
        self._queued_until: dict[str, float] = {}
        self._computing_since: dict[str, float] = {}
        self._answered: list[tuple[int, float]] = []
        """Each answer's rows and seconds, by size."""

    def summarised(self, site: str, now: float) -> None:
        began = max(self._queued_until.get(site, -math.inf), self._opened)
        insort(self._answered, (self._rows[site], now - began))
        self._moved = now

    def expects_any(self, silent: Collection[str], presence: Presence, now: float) -> bool:
        """Whether any of these sites is worth waiting for. Call it often: it also keeps their timers."""
        if presence.away[0] < self._opened <= presence.away[1]:
            self._grace_s = STALLED_S  # it missed the opening, so the answers seem to have taken no time
        expected = [self._expects(site, presence, now) for site in silent]
        return any(expected)

    def _expects(self, site: str, presence: Presence, now: float) -> bool:
        doing = presence.doing(site, self._task, now)
        if doing == "computing" and self._task in presence.workload(site).computing:
            heard = now - (presence.silent_s(site, now) or 0.0)
            taken_s = heard - presence.lag_s - self._computing_since.setdefault(site, heard)
            if taken_s >= self._grace_s and taken_s >= self._allowed_s(site):
                if not presence.is_slow(site, now):
                    log.info("straggler", extra={"site": site, "task": self._task, "seconds": round(taken_s)})
                presence.found_slow(site, now)
            return not presence.is_slow(site, now)
        self._computing_since.pop(site, None)
        if doing in (*UNABLE, "queued"):
            self._queued_until[site] = now - presence.hold_s  # it may have begun since its last heartbeat
        is_moving = now - presence.lag_s - max(self._moved, presence.last_moved(site)) < STALLED_S
        return doing not in UNABLE and is_moving and not presence.is_slow(site, now)

    def _allowed_s(self, site: str) -> float:
        """Infinite until some site has answered. Time grows at most in proportion to rows."""
        rows, answered = self._rows[site], self._answered
        first = max(min(bisect(answered, (rows,)) - PEERS // 2, len(answered) - PEERS), 0)
        times = [took_s * max(rows / max(size, 1), 1) for size, took_s in answered[first : first + PEERS]]
        factor = SLOWER_THAN_PEERS if 2 * len(answered) >= len(self._rows) else SLOWER_THAN_PEERS**2
        return factor * statistics.median(times) if times else math.inf
