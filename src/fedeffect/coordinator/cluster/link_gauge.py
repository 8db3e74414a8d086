"""How long a coordinator's link keeps its sites waiting. A ping is too small to show a narrow link.

The gap between an answer and the site's next poll, less the time that the site says it kept the answer,
is the time that the link took over both.
The constants are judgements; journal/narrow-links.md measures the rule.
"""

from collections.abc import Container
from statistics import median_low

SPELL_S, FEWEST_SITES = 0.5, 5
"""Each reading takes this long and this many sites at least. A few sites might each have a bad link."""
REMEMBERED_S = 300.0
"""A link looks sound once its sites have left, so its worst reading counts for this long."""
FRESH_S = 10.0  # for which a reading excuses sites' silence


class LinkGauge:
    def __init__(self, elsewhere: Container[str] = ()) -> None:
        """`elsewhere` has the sites that have left for another coordinator."""
        self._elsewhere = elsewhere
        self._gaps: dict[str, tuple[float, float]] = {}
        """When each site was last timed, and its longest gap in that spell."""
        self._last_s = self._last_at = self._worst_s = self._worst_at = 0.0
        self._unread_since: float | None = None
        """When the latest gap began, until a reading has counted it."""

    def note(self, site: str, gap_s: float, now: float) -> None:
        at, earlier_s = self._gaps.get(site, (now, 0.0))
        self._gaps[site] = now, max(gap_s, earlier_s) if at > self._last_at else gap_s
        self._unread_since = now - gap_s
        self._read(now)

    def _read(self, now: float) -> None:
        """A reading is the median over sites. One that has just left still counts, with its last gap, but
        cannot hide a delay that began later. It waits for no further gap, since all sites may have left."""
        if (since := self._unread_since) is None or now - self._last_at < SPELL_S:
            return
        self._unread_since = None
        self._gaps = {name: gap for name, gap in self._gaps.items() if now - gap[0] < 2 * FRESH_S}
        if len(self._gaps) < FEWEST_SITES:
            return
        everyone = [gap_s for _, gap_s in self._gaps.values()]
        staying = [s for name, (at, s) in self._gaps.items() if name not in self._elsewhere or at > since]
        self._last_s = max(median_low(each) for each in (everyone, staying) if len(each) >= FEWEST_SITES)
        self._last_at = now
        if self._last_s >= self.worst_s(now):
            self._worst_s, self._worst_at = self._last_s, now

    def delay_s(self, now: float) -> float:
        """That of the last site in the link's queue, which waits twice as long as the middle one."""
        self._read(now)
        return 2 * self._last_s if now - self._last_at < FRESH_S else 0.0

    def worst_s(self, now: float) -> float:
        self._read(now)
        return self._worst_s if now - self._worst_at < REMEMBERED_S else 0.0
