"""Each site's pace and backlog over the last hour, as this coordinator has seen them. No I/O.

They are for operators and forecasts, and decide nothing. The constants are judgements.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass

from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.coordinator.scheduling.stragglers import BRIEF_S, line_through
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.wire.api import SECONDS_STEP
from fedeffect.wire.network_api import HISTORY_STEP_S, HISTORY_STEPS, History

SAMPLE_EVERY_S = 2.0
DELAYED_S = 5.0
"""A round that has been open for less is not delayed by anyone."""
_FRESH_STEPS = 5  # for which a pace stands


@dataclass
class _Step:
    """One site's figures in the present step of the history."""

    computed_s: float = 0.0
    usual_s: float = 0.0
    backlog: int = 0
    was_offline: bool = False


class SiteLoads:
    def __init__(self) -> None:
        self.running: dict[str, ActiveStudy] = {}
        """The pending studies that have an open round."""
        self.backlogs = Counter[str]()
        """Those whose round each site has not answered."""
        self._steps: dict[str, _Step] = defaultdict(_Step)
        self._past: dict[str, History] = {}
        self._step_ends = self._next_sample = -math.inf

    def history(self, site: str) -> History:
        """Sites round their times, so a second is added to both sides of a pace."""
        past, step = self._past.get(site, History()), self._steps.get(site, _Step())
        pace = round((step.computed_s + BRIEF_S) / (step.usual_s + BRIEF_S), 1) if step.usual_s else None
        return History(
            pace=(*past.pace[1 - HISTORY_STEPS :], pace),
            backlog=(*past.backlog[1 - HISTORY_STEPS :], step.backlog),
            offline=(*past.offline[1 - HISTORY_STEPS :], step.was_offline),
        )

    def pace(self, site: str) -> float | None:
        return next(filter(None, reversed(self.history(site).pace[-_FRESH_STEPS:])), None)

    def sample(self, sites: Collection[str], presence: Presence, now: float) -> None:
        if now < self._next_sample:
            return
        if now >= self._step_ends:
            self._past = {site: self.history(site) for site in sites if site in self._steps}
            self._steps.clear()
            self._step_ends = HISTORY_STEP_S + (
                self._step_ends if now < self._step_ends + HISTORY_STEP_S else now
            )
        self._next_sample, self.backlogs = now + SAMPLE_EVERY_S, Counter()
        for active in self.running.values():
            self.backlogs.update(active.silent)
        for site in sites:
            step = self._steps[site]
            step.backlog = max(step.backlog, self.backlogs[site])
            step.was_offline |= presence.doing(site, "", now) == "offline"

    def closed(self, active: ActiveStudy) -> None:
        """Only Profile and Score last long enough to be timed. A site that was still computing counts if it
        was already slow."""
        if not (active.stage.round and active.stage.round.counts_cohorts):
            return
        seconds = {site: told + SECONDS_STEP / 2 for site, told in active.stragglers.pace.seconds.items()}
        told = ((site, answer.cohort_rows) for site, answer in active.answers.items() if answer.summary)
        rows = {site: each.rows for site, each in active.participants.items()}
        rows |= {site: count for site, count in told if count}
        if not (timed := [(rows[site], each) for site, each in seconds.items() if site not in active.silent]):
            return
        fixed_s, a_row_s = line_through(timed)
        for site, computed_s in seconds.items():
            usual_s = fixed_s + a_row_s * rows[site]
            if site not in active.silent or computed_s > usual_s:
                self._steps[site].computed_s += computed_s
                self._steps[site].usual_s += usual_s

    def delayed(self, now: float) -> dict[str, list[str]]:
        """The studies that each site holds up, oldest first: most others have answered, or they only wait."""
        found = defaultdict(list)
        for active in sorted(self.running.values(), key=lambda active: active.born):
            is_last = active.is_blocked or len(active.silent) <= len(active.answers)
            if is_last and not active.wants_place and now - active.seen >= DELAYED_S:
                for site in active.silent:
                    found[site].append(active.id)
        return found
