# Runs at commit a52c61a.
"""Stragglers told by when their heartbeats and answers arrive, and not by the seconds that they report."""

import math
from bisect import insort
from collections.abc import Collection
from unittest import mock

from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.coordinator.scheduling.stragglers import (
    SLOWER_THAN_PEERS,
    STALLED_S,
    UNABLE,
    StragglerDetector,
    log,
)
from fedeffect.coordinator.state import active_study


class HeartbeatTiming(StragglerDetector):
    def __init__(self, task, rows, wait_s, now, *, step):
        super().__init__(task, rows, wait_s, now, step=step)
        self._opened, self._prompt, self._queued_until, self._computing_since = now, [], {}, {}

    def summarised(self, site: str, computed_s: float, presence: Presence, now: float) -> None:
        began = max(self._queued_until.get(site, -math.inf), self._opened)
        if now - began < SLOWER_THAN_PEERS * self._usual_s(site):
            self._prompt.append(site)
        insort(self._answered, (self._rows[site], now - began))
        self._moved = now

    def expects_any(self, silent: Collection[str], presence: Presence, now: float) -> bool:
        """Whether any of these sites is worth waiting for. Call it often: it also keeps their timers."""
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
            if taken_s >= SLOWER_THAN_PEERS ** (1 if half_have_answered else 2) * self._usual_s(site):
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


def installed():
    return mock.patch.object(active_study, "StragglerDetector", HeartbeatTiming)
