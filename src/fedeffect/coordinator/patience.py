"""Tells a straggler from a healthy site that has more to do.

One timeout cannot serve sites that differ 400-fold in size. So a site is measured against the largest
sites that have answered the same round, scaled up by its rows, and the time that it spends on other
studies is not held against it. These are heuristics about waiting: no promise rests on them.
"""

import heapq
import statistics
from collections.abc import Collection

from fedeffect.coordinator.presence import Presence
from fedeffect.coordinator.records import Seats

SLOWER_THAN_PEERS = 3.0
YARDSTICKS = 5
GRACE_S = (2.0, 15.0)
"""Every online site gets a quarter of the study's `wait_s` in each round, within these bounds."""
KNOWN_SLOW_GRACE_S = 1.0
REPORT_LAG_S = 0.5
"""A site may have been computing for this long while it was still thought to be busy with another study."""
STALLED_S = 120.0
"""A site that has finished nothing at all for this long is not working through its queue."""


class Pace:
    """How one round is going. Times are this coordinator's own, and are passed in."""

    def __init__(self, task: str, seats: Seats, wait_s: float, now: float) -> None:
        self._task, self._seats, self._opened = task, seats, now
        self._grace_s = min(max(wait_s / 4, GRACE_S[0]), GRACE_S[1])
        self._started: dict[str, float] = {}
        self._yardsticks: list[tuple[int, float]] = []

    def summarised(self, site: str, now: float) -> None:
        took_s = now - max(self._started.get(site, self._opened) - REPORT_LAG_S, self._opened)
        heapq.heappush(self._yardsticks, (max(self._seats[site].rows, 1), took_s))
        if len(self._yardsticks) > YARDSTICKS:
            heapq.heappop(self._yardsticks)

    def expects_any(self, silent: Collection[str], presence: Presence, now: float) -> bool:
        """Whether any of these sites is worth waiting for. Call it often: it also keeps their timers."""
        return any([self._expects(site, presence, now) for site in silent])  # noqa: C419

    def _expects(self, site: str, presence: Presence, now: float) -> bool:
        doing = presence.doing(site, self._task, now)
        if doing != "computing":
            self._started[site] = now
        if doing in ("offline", "held"):
            return False
        known_slow = presence.is_slow(site, now)
        if doing == "queued":
            if known_slow:
                return now - self._opened < KNOWN_SLOW_GRACE_S
            return now - max(self._opened, presence.last_answer(site)) < STALLED_S
        taken_s = now - self._started.get(site, self._opened)
        if taken_s < (KNOWN_SLOW_GRACE_S if known_slow else self._grace_s):
            return True
        if not self._yardsticks or taken_s < SLOWER_THAN_PEERS * self._usual_s(self._seats[site].rows):
            return True
        presence.found_slow(site, now)
        return False

    def _usual_s(self, rows: int) -> float:
        return statistics.median(took_s * max(1.0, rows / size) for size, took_s in self._yardsticks)
