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

from fedeffect.coordinator.cluster.presence import FORGOTTEN_S, Presence

log = logging.getLogger(__name__)

SLOWER_THAN_PEERS = 3.0
"""Machines differ twofold. The first to answer are the fastest, so this is squared until half have."""
PEERS = 5
GRACE_S = (2.0, 8.0)
"""A straggler has spent a tenth of the study's `wait_s` on overdue tasks, within these bounds."""
SCORE_MEMORY_S = 30.0
"""A site that is missing from Score is missing from the estimate, so older evidence does not count there."""
STALLED_S = 30.0
"""A task that is queued or on its way is given up when neither its site nor its round moves for this long."""
UNABLE = ("offline", "stuck", "held")


class StragglerDetector:
    """How one round is going. Times are this coordinator's own, and are passed in."""

    def __init__(self, task: str, rows: Mapping[str, int], wait_s: float, now: float, *, final: bool) -> None:
        """`rows` has every site that the round asks."""
        self._task, self._rows, self._opened, self._moved = task, rows, now, now
        self._grace_s = min(max(wait_s / 10, GRACE_S[0]), GRACE_S[1])
        self._memory_s = SCORE_MEMORY_S if final else FORGOTTEN_S
        self._counted_s: dict[str, float] = {}
        self._prompt: list[str] = []
        self._queued_until: dict[str, float] = {}
        self._computing_since: dict[str, float] = {}
        self._answered: list[tuple[int, float]] = []
        """Each answer's rows and seconds, by size."""

    def summarised(self, site: str, now: float) -> None:
        began = max(self._queued_until.get(site, -math.inf), self._opened)
        if now - began < self._allowed_s(site, SLOWER_THAN_PEERS):
            self._prompt.append(site)
        insort(self._answered, (self._rows[site], now - began))
        self._moved = now

    def expects_any(self, silent: Collection[str], presence: Presence, now: float) -> bool:
        """Whether any of these sites is worth waiting for. Call it often: it also keeps their timers."""
        if presence.away[0] < self._opened <= presence.away[1]:
            self._grace_s = STALLED_S  # it missed the opening, so the answers seem to have taken no time
        while self._prompt:
            presence.found_prompt(self._prompt.pop())
        expected = [self._expects(site, presence, now) for site in silent]
        return any(expected)

    def _expects(self, site: str, presence: Presence, now: float) -> bool:
        doing = presence.doing(site, self._task, now)
        if doing == "computing" and self._task in presence.workload(site).computing:
            heard = now - (presence.silent_s(site, now) or 0.0)
            taken_s = heard - presence.lag_s - self._computing_since.setdefault(site, heard)
            half_have_answered = 2 * len(self._answered) >= len(self._rows)
            if taken_s >= self._allowed_s(site, SLOWER_THAN_PEERS ** (1 if half_have_answered else 2)):
                self._count_overdue(site, taken_s, presence, now)
            return not self._is_straggler(site, presence, now)
        self._computing_since.pop(site, None)
        if doing in (*UNABLE, "queued"):
            self._queued_until[site] = now - presence.hold_s  # it may have begun since its last heartbeat
        is_moving = now - presence.lag_s - max(self._moved, presence.last_moved(site)) < STALLED_S
        return doing not in UNABLE and is_moving and not self._is_straggler(site, presence, now)

    def _count_overdue(self, site: str, taken_s: float, presence: Presence, now: float) -> None:
        was_straggler, counted_s = self._is_straggler(site, presence, now), self._counted_s.get(site, 0.0)
        self._counted_s[site] = max(taken_s, counted_s)
        presence.found_overdue(site, self._counted_s[site] - counted_s, now)
        if not was_straggler and self._is_straggler(site, presence, now):
            log.info("straggler", extra={"site": site, "task": self._task, "seconds": round(taken_s)})

    def _is_straggler(self, site: str, presence: Presence, now: float) -> bool:
        return presence.overdue_s(site, now - self._memory_s) >= self._grace_s

    def _allowed_s(self, site: str, factor: float) -> float:
        """Infinite until some site has answered. Time grows at most in proportion to rows."""
        rows, answered = self._rows[site], self._answered
        first = max(min(bisect(answered, (rows,)) - PEERS // 2, len(answered) - PEERS), 0)
        times = [took_s * max(rows / max(size, 1), 1) for size, took_s in answered[first : first + PEERS]]
        return factor * statistics.median(times) if times else math.inf
