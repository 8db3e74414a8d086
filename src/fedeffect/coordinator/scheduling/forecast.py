"""How far a pending study has come, how long it has to go, and what holds it up. No I/O.

A study is taken to go as the most similar recent ones did, faster or slower as it has so far. Sites that are
slow or away then count as its coverage rule has them. It decides nothing. journal/showing-the-wait.md has
the trials of the constants.
"""

import heapq
import math
from bisect import bisect_left
from collections import deque
from statistics import median
from typing import NamedTuple

from fedeffect.coordinator.cluster.presence import Presence
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.site_loads import SiteLoads
from fedeffect.coordinator.scheduling.stragglers import UNABLE
from fedeffect.coordinator.state.active_study import ActiveStudy, Timing
from fedeffect.wire.api import PROTOCOL
from fedeffect.wire.study_api import Hold

_REMEMBERED, _SIMILAR = 100, 5  # studies
_SHAPE = Timing(profile_s=1.0, planning_s=4.0, score_s=2.0, planning_rounds=12)
"""In proportion, for a coordinator that has yet to see such a study."""
_OVERRUN = 0.3
"""Whatever has taken longer than expected is given this share of its time again."""
_LEAST_SHARE = 0.1  # of the largest site's time, that a small one takes
_FRESH_S = 0.25


class Outlook(NamedTuple):
    done: float = 0.0
    left_s: float | None = None
    hold: Hold | None = None
    held_by: tuple[str, ...] = ()


_NONE = -math.inf, Outlook()


class Forecaster:
    def __init__(self) -> None:
        self.loads = SiteLoads()
        self._recent: deque[tuple[object, float, Timing]] = deque(maxlen=_REMEMBERED)
        self._outlooks: dict[str, tuple[float, Outlook]] = {}

    def moved(self, study: str, after: ActiveStudy | None, *, has_published: bool, now: float) -> None:
        """`after` is None once the study has no more rounds to close."""
        before, (_, outlook) = self.loads.running.pop(study, None), self._outlooks.pop(study, _NONE)
        if after and after.stage.round and not after.is_late:
            self.loads.running[study] = after
            self._outlooks[study] = -math.inf, outlook
        if before:
            self.loads.closed(before)
            if has_published and before.is_timed_whole:
                self._recent.append((_kind(before), _size(before), before.timing(now)))

    def outlook(self, active: ActiveStudy, presence: Presence, now: float) -> Outlook:
        """For a study with an open round. Hundreds of readers may ask at once."""
        made_at, outlook = self._outlooks.get(active.id, _NONE)
        if now >= made_at + _FRESH_S:
            fresh = self._outlook(active, presence, now)
            outlook = fresh._replace(done=max(fresh.done, outlook.done))
            self._outlooks[active.id] = now, outlook
        return outlook

    def _outlook(self, active: ActiveStudy, presence: Presence, now: float) -> Outlook:
        assert active.stage.round is not None
        usual, spent = self._usual(active), active.timing(now)
        done, ahead_s, score_s = _place(active, usual, now)
        if active.wants_place:
            return Outlook(done, hold="queue")
        is_known = usual is not None or (active.is_timed_whole and spent.planning_rounds > 2)
        if active.submitted.dry_run:
            return Outlook(done, max(ahead_s, _OVERRUN * spent.profile_s) if usual else None)
        if active.stage.round.final:
            ahead_s = max(score_s - spent.score_s, _OVERRUN * spent.score_s) * (not active.is_blocked)
        ends = self._ends(active, score_s, presence, now)
        times = sorted({0.0, *ends.values()})

        def is_met_at(time: float) -> bool:
            late = [site for site in ends if ends[site] > time]
            return not late or rounds.can_spare(active.rule, active.participants, active.answers, late)

        met_s = times[bisect_left(times, True, key=is_met_at)]
        left_s = max(ahead_s, met_s, min(active.deadline - now, times[-1]))
        if left_s == ahead_s:
            return Outlook(done, left_s if is_known else None)
        held_by = tuple(sorted(site for site in ends if ends[site] >= left_s))
        if left_s == math.inf:
            return Outlook(done, None, "absent_sites", held_by)
        if held_by and left_s == active.deadline - now:
            return Outlook(done, left_s, "wait_s", held_by)
        return Outlook(done, left_s if is_known else None, "slow_sites", held_by)

    def _usual(self, active: ActiveStudy) -> Timing | None:
        kind, size = _kind(active), _size(active)
        alike = ((abs(its - size), timing) for each, its, timing in reversed(self._recent) if each == kind)
        nearest = [timing for _, timing in heapq.nsmallest(_SIMILAR, alike, key=lambda each: round(each[0]))]
        return Timing(*map(median, zip(*nearest, strict=True))) if nearest else None

    def _ends(self, active: ActiveStudy, score_s: float, presence: Presence, now: float) -> dict[str, float]:
        """For each site that has fallen behind, the seconds until it has answered Score."""
        assert active.stage.round is not None
        is_final, task = active.stage.round.final, active.stragglers.pace.task
        behind = {*active.stage.missed_planning, *active.stragglers.left_behind}
        behind = active.silent if active.is_blocked else behind & active.silent if is_final else behind
        largest = max(each.rows for each in active.participants.values()) or 1
        ends = dict.fromkeys(presence.outdated(behind, PROTOCOL), math.inf)
        for site in behind - ends.keys():
            if site in active.stragglers.holding or presence.doing(site, task, now) in UNABLE:
                ends[site] = math.inf
                continue
            share = max(active.participants[site].rows / largest, _LEAST_SHARE)
            own_s = score_s * share * max(self.loads.pace(site) or 1.0, 1.0)
            if is_final and (computed_s := presence.workload(site, task).computing.get(task)) is not None:
                ends[site] = max(own_s - computed_s, _OVERRUN * computed_s)
            else:
                ends[site] = own_s * (1 + max(self.loads.backlogs[site] - 1, 0) / 2)
        return ends


def _place(active: ActiveStudy, usual: Timing | None, now: float) -> tuple[float, float, float]:
    """The share of its work that is done, the seconds that the rest will take, and those of Score alone.

    A round is done as far as its patients have answered, or as its usual time has passed.
    """
    round, spent = active.stage.round, active.timing(now)
    assert round is not None
    profile_s, planning_s, score_s, planning_rounds = usual or _SHAPE
    if active.submitted.dry_run:
        planning_s = score_s = 0.0
    all_s, each_s = profile_s + planning_s + score_s, planning_s / max(planning_rounds, 1)
    round_s = score_s if round.final else profile_s if round.step == "profile" else each_s
    rows = [sum(active.participants[site].rows for site in each) for each in (active.answers, active.silent)]
    part = rows[0] / max(sum(rows), 1)
    if usual and round_s:
        part = max(part, min((now - active.seen) / round_s, 1 - _OVERRUN / 3))
    behind_s = expected_s = profile_s * part
    if round.final:
        behind_s, expected_s = all_s - score_s * (1 - part), profile_s + each_s * spent.planning_rounds
    elif round.step != "profile":
        done = spent.planning_rounds - 1 + part
        to_come = 1 - part + (round.step != "census") * max(planning_rounds - spent.planning_rounds, 1)
        behind_s, expected_s = profile_s + planning_s * done / (done + to_come), profile_s + each_s * done
    prior_s, measured_s = all_s / 2 if usual else 1e-3, spent.profile_s + spent.planning_s
    speed = (measured_s + prior_s) / (expected_s + prior_s) if active.is_timed_whole else 1.0
    return behind_s / max(all_s, 1e-3), (all_s - behind_s) * speed, score_s * speed


def _kind(active: ActiveStudy) -> object:
    outcomes = len(active.study.secondary_outcomes or ()) + len(active.study.negative_controls or ())
    return active.submitted.dry_run, active.study.is_omop, outcomes.bit_length() // 2


def _size(active: ActiveStudy) -> float:
    """The doublings of its largest site's rows."""
    return math.log2(1 + max(each.rows for each in active.participants.values()))
