# Runs at commit a52c61a.
"""Release 0.2.0's four rules for telling a straggler from a healthy site. `installed` puts them back.

One timeout cannot serve sites that differ 400-fold in size, and the first to answer are those with the
fastest machines. So a site is measured against the middle one of the sites nearest to it in size, once
that one has answered. The time that it spends on other studies, or waiting for a coordinator, is not held
against it. Nor is a jam that no coordinator can see: sites fall ill one by one, so when many are late at
once the cause is something that they share, and the round waits for as long as answers keep coming.
These are heuristics about waiting: no promise rests on them.
"""

import heapq
import logging
import math
import statistics
from collections import defaultdict, deque
from collections.abc import Collection, Mapping
from unittest import mock

from fedeffect.caching import cached_property
from fedeffect.coordinator.cluster.presence import KEPT_FOR_S, Presence
from fedeffect.coordinator.state import active_study

log = logging.getLogger(__name__)

SLOWER_THAN_PEERS = 3.0
KNOWN_SLOW_SLOWER = 1.5
"""A site that was just found slow gets this much, queue included: enough to show that it has recovered."""
PEERS = (5, 20)
"""A site is compared with an eighth of those asked, within these bounds."""
GRACE_S = (2.0, 15.0)
"""Every online site gets a quarter of the study's `wait_s` in each round, within these bounds."""
KNOWN_SLOW_GRACE_S = 1.0
REPORT_LAG_S = 0.5
"""A site may have been computing for this long while it was still thought to be busy with another study."""
SITES_A_SECOND = 500
STALLED_S = 120.0
"""A site that has finished nothing at all for this long is not working through its queue."""
CROWD = 5
"""This many newly late sites are a jam, until a grace period passes with fewer than this many answers."""
STANDSTILL_SHARE, STANDSTILL_GRACES = 1 / 6, 4
"""If this share of those asked is late, as when one coordinator's link stalls, the lull may be this long."""


class Pace:
    """How one round is going. Times are this coordinator's own, and are passed in."""

    def __init__(self, task: str, rows: Mapping[str, int], wait_s: float, now: float, **_) -> None:
        """`rows` has every site that the round asks."""
        self._task, self._rows, self._opened = task, rows, now
        self._grace_s = min(max(wait_s / 4, GRACE_S[0]), GRACE_S[1])
        self._started: dict[str, float] = {}
        self._took_s: dict[str, float] = {}
        self._largest: list[tuple[int, str]] = []
        self._at_work: set[str] = set()
        self._usual: dict[str, tuple[float, float]] = {}
        self._looked: dict[str, float] = {}
        self._kept_s: defaultdict[str, float] = defaultdict(float)
        self._named: set[str] = set()
        self._arrivals = deque([now], maxlen=CROWD)
        self._jammed_at: float | None = None

    def summarised(self, site: str, computed_s: float, presence: Presence, now: float) -> None:
        self._took_s[site] = now - max(self._started.get(site, self._opened) - REPORT_LAG_S, self._opened)
        self._arrivals.append(now)
        heapq.heappush(self._largest, (self._rows[site], site))
        if len(self._largest) > PEERS[0]:
            heapq.heappop(self._largest)

    def expects_any(self, silent: Collection[str], presence: Presence, now: float) -> bool:
        """Whether any of these sites is worth waiting for. Call it often: it also keeps their timers."""
        doing = {site: presence.doing(site, self._task, now) for site in silent}
        self._started.update((site, now) for site in silent if doing[site] not in ("computing", "sending"))
        online = [site for site in silent if doing[site] in ("computing", "sending", "queued")]
        self._at_work = {site for site in online if not presence.overdue_s(site, now - 30)}
        judged = [site for site in online if not self._is_excused(site, presence, now)]
        if self._is_jammed(judged, now):
            self._at_work |= self._named.intersection(online)
            while self._named:
                presence._overdue.pop(self._named.pop(), None)
            if self._at_work:
                return True
        expected = [self._expects(site, doing[site] == "queued", presence, now) for site in judged]
        return any(expected) or len(judged) < len(online)

    def _is_excused(self, site: str, presence: Presence, now: float) -> bool:
        """Its timer stops while a coordinator keeps it waiting, though not for ever."""
        if now - presence._kept.get(site, -math.inf) >= KEPT_FOR_S or self._kept_s[site] >= STALLED_S:
            self._looked.pop(site, None)
            return False
        waited_s, self._looked[site] = now - self._looked.get(site, now), now
        self._kept_s[site] += waited_s
        self._started[site] = min(self._started.get(site, self._opened) + waited_s, now)
        return True

    def _is_jammed(self, sites: Collection[str], now: float) -> bool:
        """Sites that were known to be slow before this round are no sign of it."""
        suspects = (site for site in sites if site in self._at_work or site in self._named)
        late = sum(self._is_late(site, self._grace_s, now) for site in suspects)
        if self._jammed_at is None:
            if late < CROWD:
                return False
            self._jammed_at = now
        graces = STANDSTILL_GRACES if late >= max(CROWD, STANDSTILL_SHARE * len(self._rows)) else 1
        return now - max(self._jammed_at, self._arrivals[0]) < graces * self._grace_s

    def _is_late(self, site: str, grace_s: float, now: float) -> bool:
        taken_s = now - self._started.get(site, self._opened)
        return taken_s >= grace_s and taken_s >= SLOWER_THAN_PEERS * self._usual_s(site, now)

    def _expects(self, site: str, queued: bool, presence: Presence, now: float) -> bool:
        known_slow, open_s = site not in self._at_work, now - self._opened
        if self._is_late(site, KNOWN_SLOW_GRACE_S if known_slow else self._grace_s, now):
            if not presence.overdue_s(site, now - 30):
                taken_s = now - self._started.get(site, self._opened)
                log.info("straggler", extra={"site": site, "task": self._task, "seconds": round(taken_s, 1)})
                self._named.add(site)
            presence.found_overdue(site, 1, now)
            return False
        if known_slow:
            return open_s < max(KNOWN_SLOW_GRACE_S, KNOWN_SLOW_SLOWER * self._usual_s(site, now))
        return not queued or now - max(self._opened, presence._answered.get(site, -math.inf)) < STALLED_S

    def _usual_s(self, site: str, now: float) -> float:
        """Remembered for a moment, since a round may ask this of a thousand sites at every tick."""
        usual_s, until = self._usual.get(site, (math.inf, now))
        if now >= until:
            usual_s = self._peers_s(site)
            self._usual[site] = usual_s, now + len(self._rows) / SITES_A_SECOND
        return usual_s

    def _peers_s(self, site: str) -> float:
        """Infinite until some site has answered. If most of its peers hang too, the others set a limit."""
        if not self._largest:
            return math.inf
        largest_s = statistics.median(self._scaled_s(other, site) for _, other in self._largest)
        peers = (peer for peer in self._peers[site] if peer in self._took_s or peer in self._at_work)
        times = [self._scaled_s(peer, site) for peer in peers] or [largest_s]
        return min(statistics.median_low(times), SLOWER_THAN_PEERS * largest_s)

    def _scaled_s(self, peer: str, site: str) -> float:
        """Time grows at most in proportion to rows."""
        return self._took_s.get(peer, math.inf) * max(1.0, self._rows[site] / max(self._rows[peer], 1))

    @cached_property
    def _peers(self) -> dict[str, list[str]]:
        ranked = sorted(self._rows, key=lambda site: (self._rows[site], site))
        count, peers = min(max(len(ranked) // 8, PEERS[0]), PEERS[1]), {}
        for rank, site in enumerate(ranked):
            first = max(min(rank - count // 2, len(ranked) - count - 1), 0)
            peers[site] = ranked[first:rank] + ranked[rank + 1 : first + count + 1]
        return peers


def installed():
    return mock.patch.object(active_study, "StragglerDetector", Pace)
