"""Tells a straggler from a healthy site that has more to do.

One timeout cannot serve sites that differ 400-fold in size. So a site is compared with the answered sites
nearest to it in size, by the seconds that each says it has computed the task. Time in its queue, on a jammed
link or in a coordinator's hands is therefore never held against it.

These are heuristics about waiting, and no promise rests on them. The constants come from
journal/harsh-week.md and journal/reported-seconds.md.
"""

import logging
import math
import statistics
from bisect import bisect, insort
from collections.abc import Collection, Mapping

from fedeffect.coordinator.cluster.presence import FORGOTTEN_S, Presence
from fedeffect.wire.api import SECONDS_STEP

log = logging.getLogger(__name__)

SLOWER_THAN_PEERS = 3.0
"""A task is overdue at this multiple of its peers' time, since machines differ twofold. It is squared until
half have answered, since the first are the fastest, and in Profile, where a site may have one-off costs that
its peers lack, such as starting its child process."""
PEERS = 5  # the answered sites, nearest in size, whose median time is the usual one
BRIEF_S = 1.0
"""A busy machine can stretch any task to this, so a task's first second is never held against a site."""
GRACE_S = (2.0, 8.0)
"""A straggler has lost a tenth of the study's `wait_s` on overdue tasks, within these bounds."""
SCORE_MEMORY_S = 30.0
"""A site that is missing from Score is missing from the estimate, so older evidence does not count there."""
STALLED_S = 30.0
"""A task that is queued or on its way is given up when neither its site nor its round moves for this long."""
UNABLE = ("offline", "stuck", "held")


class StragglerDetector:
    """How one round is going. `now` is this coordinator's own time."""

    def __init__(self, task: str, rows: Mapping[str, int], wait_s: float, now: float, *, step: str) -> None:
        """`rows` has every site that the round asks."""
        self._task, self._rows, self._moved = task, rows, now
        self._grace_s = min(max(wait_s / 10, GRACE_S[0]), GRACE_S[1])
        self._memory_s = SCORE_MEMORY_S if step == "score" else FORGOTTEN_S
        self._is_profile = step == "profile"
        self._counted_s: dict[str, float] = {}
        self._answered: list[tuple[int, float]] = []
        """Each answer's rows and seconds, by size. The seconds have a step added, as sites round down."""

    def summarised(self, site: str, computed_s: float, presence: Presence, now: float) -> None:
        if computed_s < SLOWER_THAN_PEERS * self._usual_s(site):
            presence.found_prompt(site)
        else:
            self._judge(site, computed_s, presence, now)
        insort(self._answered, (self._rows[site], computed_s + SECONDS_STEP))
        self._moved = now

    def expects_any(self, silent: Collection[str], presence: Presence, now: float) -> bool:
        """Whether any of these sites is worth waiting for. Each is judged, for other rounds' sake."""
        expected = [self._expects(site, presence, now) for site in silent]
        return any(expected)

    def _expects(self, site: str, presence: Presence, now: float) -> bool:
        if presence.doing(site, self._task, now) in UNABLE:
            return False
        if (computed_s := presence.workload(site, self._task).computing.get(self._task)) is not None:
            self._judge(site, computed_s, presence, now)
        elif now - presence.lag_s - max(self._moved, presence.last_moved(site)) >= STALLED_S:
            return False
        return not self._is_straggler(site, presence, now)

    def _judge(self, site: str, computed_s: float, presence: Presence, now: float) -> None:
        """An overdue task counts for the seconds by which it is longer than its peers'."""
        usual_s = self._usual_s(site)
        is_fair = 2 * len(self._answered) >= len(self._rows) and not self._is_profile
        lost_s = computed_s - max(usual_s, BRIEF_S)
        if lost_s <= 0 or computed_s < usual_s * SLOWER_THAN_PEERS ** (1 if is_fair else 2):
            return
        was_straggler, counted_s = self._is_straggler(site, presence, now), self._counted_s.get(site, 0.0)
        self._counted_s[site] = max(lost_s, counted_s)
        presence.found_overdue(site, self._counted_s[site] - counted_s, now)
        if not was_straggler and self._is_straggler(site, presence, now):
            facts = {"seconds": computed_s, "peers_seconds": round(usual_s, 2)}
            log.info("straggler", extra={"site": site, "task": self._task, **facts})

    def _is_straggler(self, site: str, presence: Presence, now: float) -> bool:
        return presence.overdue_s(site, now - self._memory_s) >= self._grace_s

    def _usual_s(self, site: str) -> float:
        """The peers' median time, scaled up by rows for a larger site. Infinite until a site has answered."""
        rows, answered = self._rows[site], self._answered
        first = max(min(bisect(answered, (rows,)) - PEERS // 2, len(answered) - PEERS), 0)
        times = [took_s * max(rows / max(size, 1), 1) for size, took_s in answered[first : first + PEERS]]
        return statistics.median(times) if times else math.inf
