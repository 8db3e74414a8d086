"""Decides which working sites a study stops waiting for.

Sites are compared by the seconds that each says it has computed, so a jammed link or a busy coordinator is
never held against one. What a site costs adds up over a study's rounds, and once the study has left it
behind, no later round waits for it, unless it has caught up by Score.

These are heuristics, and no promise rests on them. journal/answers-on-time.md has the constants.
"""

import logging
import math
from bisect import insort
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from statistics import median_low

from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.wire.api import SECONDS_STEP

log = logging.getLogger(__name__)

KEEPS_UP_TO = 1.5
"""A site sets the round's pace if it takes at most this multiple of another that does."""
LAGS_AT = 2.0
"""It lags beyond this multiple of the pace, whatever its size, as healthy machines differ twofold."""
BULK = 0.8
"""But a site with this share of the patients may take as long as its size explains."""
AILS_AT = 3.0
"""It ails at this multiple of the sites up to twice its size, as machines differ twofold. Until half have
answered, only the square counts."""
ONE_OFF_S = 15.0
"""In Profile a site may have one-off costs. It has the square there too, if that adds no more than this."""
BRIEF_S = 1.0
"""A busy machine can stretch any task to this, so one that is no longer is no sign that a site ails."""
LEAST_PATIENCE_S = 3.0
"""A site that the rule can spare may lag by what is left of the first half of `wait_s`, or by this."""
AGE_SHARE = 0.2
"""Or by this share of the study's age, up to half of `wait_s`. A few seconds matter little after minutes."""
AILING_S = 8.0
"""Any site may ail by at most this. One that another study has lately left behind starts with so much."""
STALLED_S = 30.0
"""A task that is queued or on its way is given up when neither its site nor its round moves for this long."""
HURRIED_AT, HURRIED_FOR_SIZE, HURRIED_S = 1.5, 2.5, 2.0
"""A plan that lacks a site anyway gives each other the lesser of these multiples, of what the largest should
need and of what its own size should. Over all of the plan's rounds it may pass that by these seconds."""
UNABLE = ("offline", "stuck", "held")


def line_through(points: list[tuple[int, float]]) -> tuple[float, float]:
    """Seconds against rows, through the medians of the smallest and the largest thirds (Tukey)."""
    points, third = sorted(points), math.ceil(len(points) / 3)
    (few, short_s), (many, long_s) = (
        map(median_low, zip(*each, strict=True)) for each in (points[:third], points[-third:])
    )
    if many < 2 * few:
        return median_low(seconds for _, seconds in points), 0.0
    a_row_s = min(max((long_s - short_s) / max(many - few, 1), 0.0), long_s / max(many, 1))
    return max(long_s - a_row_s * many, SECONDS_STEP / 2), a_row_s


class RoundPace:
    """The seconds that sites have spent on one round."""

    def __init__(self, task: str, step: str, rows: Mapping[str, int], now: float) -> None:
        """`rows` has every site that the round asks."""
        self.task, self.opened_at, self.moved_at = task, now, now
        self.seconds: dict[str, float] = {}
        self.heard: set[str] = set()
        self.elsewhere_s: dict[str, float] = {}
        """How long the round has stood still while each silent site computed another study's task."""
        self.queued_s: dict[str, float] = {}
        """How long it has waited behind other tasks, at each site that was lately slow."""
        self._line: tuple[float, float, int] | None = None
        self.step, self._rows = step, rows
        self._bulk_rows = BULK * sum(rows.values())
        self._answered: list[tuple[float, int]] = []
        self._keeping_up: list[tuple[float, int]] | None = None

    def summarised(self, site: str, computed_s: float, now: float) -> None:
        self.seconds[site] = computed_s
        self.heard.add(site)
        self.elsewhere_s.pop(site, None)
        insort(self._answered, (computed_s, self._rows[site]))
        self.moved_at = now
        self._keeping_up = self._line = None

    def overrun_s(self, site: str) -> float:
        """Its time beyond what a hurried plan gives it. Slow sites that have answered do not lengthen that,
        as they do the pace."""
        own_s = self.seconds.get(site, 0.0) + self.queued_s.get(site, 0.0)
        if own_s <= BRIEF_S or not self._is_half_done:
            return 0.0
        if self._line is None:
            points = [(rows, seconds + SECONDS_STEP) for seconds, rows in self._answered]
            self._line = *line_through(points), max(self._rows.values())
        fixed_s, a_row_s, most = self._line
        allowed_s = HURRIED_FOR_SIZE * (fixed_s + a_row_s * self._rows[site])
        return max(own_s - min(allowed_s, HURRIED_AT * (fixed_s + a_row_s * most)), 0.0)

    def is_bulk(self, site: str) -> bool:
        return self._rows[site] >= self._bulk_rows

    def lag_s(self, site: str) -> float:
        own_s = max(self.seconds.get(site, 0.0), self.elsewhere_s.get(site, 0.0))
        if own_s <= 2 * SECONDS_STEP:  # the usual case, which needs no look at the others
            return 0.0
        usual_s, _ = self._those_keeping_up()[-1]
        allowed_s = AILS_AT**2 * usual_s
        if self._is_half_done:  # the allowance for rounding is not doubled
            allowed_s = LAGS_AT * (usual_s - SECONDS_STEP) + SECONDS_STEP
        if self.is_bulk(site):
            allowed_s = max(allowed_s, self._usual_for_size_s(site))
        return own_s - usual_s if own_s > allowed_s else 0.0

    def ailing_s(self, site: str, *, is_known_slow: bool = False) -> float:
        own_s, usual_s = self.seconds.get(site, 0.0), self._usual_for_size_s(site)
        allowed_s = AILS_AT**2 * usual_s
        if self._is_half_done and is_known_slow:
            allowed_s = LAGS_AT * usual_s
        elif self._is_half_done:
            one_off_s = ONE_OFF_S if self.step == "profile" else 0.0
            allowed_s = max(AILS_AT * usual_s, min(allowed_s, usual_s + one_off_s))
        return own_s - usual_s if own_s > BRIEF_S and own_s >= allowed_s else 0.0

    def _usual_for_size_s(self, site: str) -> float:
        own_rows, others = self._rows[site], self._those_keeping_up()
        peers = [(seconds, rows) for seconds, rows in others if rows <= 2 * own_rows] or others
        return peers[-1][0] * max(own_rows / max(rows for _, rows in peers), 1)

    @property
    def _is_half_done(self) -> bool:
        return 2 * len(self._answered) >= len(self._rows)

    def _those_keeping_up(self) -> list[tuple[float, int]]:
        """Their seconds and rows, slowest last: the quicker half, and each that is close behind another."""
        if self._keeping_up is None:
            found: list[tuple[float, int]] = []
            for seconds, rows in self._answered:
                if 2 * len(found) >= len(self._rows) and seconds > KEEPS_UP_TO * found[-1][0]:
                    break
                found.append((seconds + SECONDS_STEP, max(rows, 1)))  # sites round down
            self._keeping_up = found
        return self._keeping_up or [(math.inf, 1)]


class Stragglers:
    """What each site has cost one study. `now` is this coordinator's own time."""

    def __init__(self, born: float, wait_s: float, pace: RoundPace) -> None:
        self.pace = pace
        self.left_behind: set[str] = set()
        self.hurried: set[str] = set()
        """Those that only haste left behind. That says too little of a site for it to be left out of
        Score, or of another study."""
        self.holding: set[str] = set()
        """Those that held a round for approval and have not answered since. Each round asks them anew."""
        self._afresh: set[str] = set()
        """In Score, those that answered the round before. Nothing earlier counts against them."""
        self._born = born
        self._half_wait_s = wait_s / 2
        self._lag_s: dict[str, float] = defaultdict(float)
        self._ailing_s: dict[str, float] = defaultdict(float)
        self._overrun_s: dict[str, float] = defaultdict(float)

    def next_round(self, pace: RoundPace) -> None:
        for site in filter(self.pace.lag_s, self.pace.seconds):
            self._lag_s[site] += self.pace.lag_s(site)
            self._ailing_s[site] += self.pace.ailing_s(site)
        for site in filter(self.pace.overrun_s, self.pace.seconds):
            self._overrun_s[site] += self.pace.overrun_s(site)
        if pace.step == "score" != self.pace.step:
            self._afresh = self.pace.heard
            for site in self._afresh:
                self._lag_s.pop(site, None)
                self._ailing_s.pop(site, None)
            self.left_behind -= self.hurried | self._afresh
        self.pace = pace

    def has_kept_up(self, site: str) -> bool:
        return not (site in self.left_behind or site in self._lag_s or self.pace.lag_s(site))

    def overdue(self, sites: Iterable[str], presence: Presence, now: float) -> list[str]:
        """The working ones, if a hurried plan has given every one of them its time."""
        found = []
        for site in sites:
            if site not in self.left_behind and self.is_working(site, presence, now):
                if self._overrun_s.get(site, 0.0) + self.pace.overrun_s(site) <= HURRIED_S:
                    return []
                found.append(site)
        return found

    def awaited(
        self, silent: Iterable[str], can_spare: Callable[[set[str]], bool], presence: Presence, now: float
    ) -> set[str]:
        """Some of these sites that are worth waiting for, if any is. One that keeps up settles that."""
        working, unable = set(), set()
        for site in silent:
            if site in self.left_behind or not self.is_working(site, presence, now):
                unable.add(site)
            elif self.has_kept_up(site):
                return {site}
            else:
                working.add(site)
        age_s = now - self._born
        patience_s = max(
            self._half_wait_s - age_s, min(AGE_SHARE * age_s, self._half_wait_s), LEAST_PATIENCE_S
        )
        lagging, ailing = set(), set()
        for site in working:
            used_s = AILING_S if presence.is_slow(site, now) and site not in self._afresh else 0.0
            if used_s + self._lag_s.get(site, 0.0) + self.pace.lag_s(site) >= patience_s:
                lagging.add(site)
            ailing_s = self._ailing_s.get(site, 0.0) + self.pace.ailing_s(site, is_known_slow=bool(used_s))
            if ailing_s and used_s + ailing_s >= min(patience_s, AILING_S):
                ailing.add(site)
        if (lagging or ailing) and not can_spare(unable | lagging | ailing):
            lagging.clear()
            if self.pace.step == "census":  # its work there is most of Score's, and its counts fix the plan
                ailing.clear()
        for site in sorted(lagging | ailing):
            self.leave(site)
            presence.found_slow(site, now)
        return working - self.left_behind

    def leave(self, site: str) -> None:
        self.left_behind.add(site)
        log.info("straggler", extra={"site": site, "task": self.pace.task, "lag_s": self.pace.lag_s(site)})

    def is_working(self, site: str, presence: Presence, now: float) -> bool:
        """Also takes the seconds in the site's last heartbeat."""
        pace = self.pace
        doing = presence.doing(site, pace.task, now)
        if doing == "held":
            self.holding.add(site)
        if doing in UNABLE:
            return False
        computing = presence.workload(site, pace.task).computing
        if pace.task in computing:
            pace.seconds[site] = computing[pace.task]
            return True
        seen_until = now - presence.lag_s
        pace.elsewhere_s[site] = min(max(computing.values(), default=0.0), seen_until - pace.moved_at)
        if presence.is_slow(site, now) or site in self.hurried:  # its queue is no excuse
            pace.seconds[site] = pace.elsewhere_s[site]
            if computing:
                pace.queued_s[site] = seen_until - pace.opened_at
        return seen_until - max(pace.moved_at, presence.last_moved(site)) < STALLED_S
