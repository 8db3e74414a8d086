"""Moves studies on. Every coordinator watches every study, and acts when it is its turn.

There is no lease and no leader. The first in a study's order acts at once, and each later one acts if
the stage is still due a little later and nobody says that they are working on it. So a coordinator
that is dead, paused or merely unable to write is passed over in the same way.

The constants are judgements, which trade a quick takeover against repeated work. No promise rests on them.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial

from fedeffect.coordinator.cluster.presence import task_name
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.scheduling import admission, rounds
from fedeffect.coordinator.scheduling.bounds import Bounder
from fedeffect.coordinator.scheduling.stages import Closing
from fedeffect.coordinator.scheduling.stragglers import UNABLE
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.ledger import DiskFull, MissingFile, Unavailable
from fedeffect.wire.api import PROTOCOL

log = logging.getLogger(__name__)

TICK_S = 0.2
LOOK_AT_A_SITE_S = 0.002
"""A round rests this long for each silent site between looks, or a thousand sites would take all our time."""
TURN_S = 1.0
"""How much longer each coordinator waits than the one before it in a study's order."""
OVERDUE_S = 30.0
"""After this long, the next in order does the work too, in case the first is stuck on a slow disk."""
LATE_GATHER_S = 5.0
"""A late answer waits this long for any others, so that they share one version."""
SIGHTING_S = 2.0
"""A returning site's answer may reach this coordinator so long before word that it is online."""
SECOND_PLAN_WAIT_S = 10.0
"""A round of a second plan is open for at least this long before it is given up for sites that have gone."""
CLOCK_DOUBT_S = 3600.0
"""A study is watched for this long before the calendar may close it, in case the calendar is wrong."""
BACKLOG = 3
"""A site that holds up this many studies has a queue of them, since it computes two at once."""

Action = Callable[[], Awaitable[None]]


def _is_resting(active: ActiveStudy, looked_at: float, time: float) -> bool:
    return time < looked_at + LOOK_AT_A_SITE_S * len(active.silent)


def _is_stranded(active: ActiveStudy) -> bool:
    """Whether a second plan waits in vain: no site that answered the first, and has yet to now, is able."""
    return (
        active.stage.first_plan is not None
        and active.seen + SECOND_PLAN_WAIT_S < active.weighed_at
        and not any(active.participants[site].first_score for site in active.able)
    )


class Driver:
    def __init__(self, components: Components, tell_sites: Callable[[ActiveStudy], None]) -> None:
        """`tell_sites` is called when a study's tasks have changed within a round."""
        self._components, self._tell_sites = components, tell_sites
        self._behind: set[str] = set()
        self._nudge = Signals()
        self._due_since: dict[tuple[str, int], float] = {}
        self._working: dict[str, tuple[int, asyncio.Task[None]]] = {}
        self._resting_until: dict[str, float] = {}
        self._bounder, self._health = Bounder(components, self.nudge), components.gossip.health_monitor
        components.gossip.busy = self._working

    def nudge(self) -> None:
        self._nudge.wake()

    async def run(self) -> None:
        components = self._components
        last_sound, alive = -math.inf, 1
        try:
            while True:
                await self._nudge.wait(TICK_S)
                components.gossip.ready = components.ledger_cache.loaded and bool(
                    components.ledger.status().serving
                )
                if not components.gossip.ready:
                    continue
                were_alive, alive = alive, len(components.gossip.alive())
                was_away = now() - last_sound > TURN_S
                if was_away and not await self._catch_up():
                    continue
                if was_away or alive < were_alive:
                    components.presence.was_deaf(last_sound, now())
                last_sound = now()
                self._survey()
        finally:
            self._bounder.drop(everything=True)
            for _, task in self._working.values():
                task.cancel()

    async def _catch_up(self) -> bool:
        """Learn of the rounds that opened meanwhile."""
        try:
            await self._components.ledger_cache.sync()
        except Unavailable:
            return False
        return True

    def _survey(self) -> None:
        components, time = self._components, now()
        for study, (number, task) in list(self._working.items()):
            if components.ledger_cache.lines[study].number != number:
                del self._working[study]
                task.cancel()
                self._health.got_through(study)
        self._bounder.drop()
        components.presence.take_account(components.gossip.name, components.presence.account(time), time)
        due: list[tuple[ActiveStudy, Action]] = []
        queued, running = [], []
        self._find_backlogs(time)
        for active in components.ledger_cache.active.values():
            action: Action | None = None
            if not components.ledger_cache.is_current(active):
                pass
            elif active.published and active.stage.format < PROTOCOL:
                action = partial(components.stages.end, active)  # no site answers its request any more
            elif active.stage.round is None or active.stage.format < PROTOCOL:
                queued += [active] * self._can_begin(active)
                continue
            elif active.published:
                action = self._after_publishing(active, time)
            elif not self._expects_more(active, time) and self._bounder.is_bounded(active):
                action = self._at_end_of_round(active, time)
                active.has_place &= action is not None
            if action is not None:
                due.append((active, action))
            if active.has_place:
                running.append(active.submitted.owner)
        queued.sort(key=lambda active: (not active.submitted.dry_run, active.submitted.place))
        line = ((active.id, active.submitted.owner) for active in queued)
        for study in admission.admit(line, running, components.settings.running_studies):
            active = components.ledger_cache.active[study]
            due.append((active, partial(components.stages.begin, active)))
        self._take_turns(due, time)
        self._health.keep_only({active.id for active, _ in due} | self._bounder.studies())
        components.answer_store.prune(components.ledger_cache.is_over, time)

    def _can_begin(self, active: ActiveStudy) -> bool:
        """Most of its sites must have standing profiles, or a few would set the units for all."""
        ledger_cache = self._components.ledger_cache
        unprofiled = len(active.participants.keys() & ledger_cache.roster.unprofiled)
        return active.submitted.dry_run or 2 * unprofiled < len(active.participants)

    def _expects_more(self, active: ActiveStudy, time: float) -> bool:
        if active.silent and _is_resting(active, active.expected_at, time):
            return True
        sites = active.silent - self._withdrawn(active) - self._outdated(active)
        if active.published or not active.stage.replanned:  # a second plan is for the very sites that lag
            sites -= self._behind
        expects = active.stragglers.expects_any(sites, self._components.presence, time)
        active.expected_at = time if expects else -math.inf
        return expects

    def _find_backlogs(self, time: float) -> None:
        """Updates each waiting study's `need`, and finds the sites with a backlog, which no round
        waits for."""
        presence, blocked = self._components.presence, Counter[str]()
        for active in self._components.ledger_cache.active.values():
            if active.has_place or active.published or active.stage.round is None:
                continue
            if not _is_resting(active, active.weighed_at, time):
                task, sites = (
                    task_name(active.id, active.stage.round.number),
                    active.silent - self._outdated(active),
                )
                active.able = frozenset(s for s in sites if presence.doing(s, task, time) not in UNABLE)
                active.weighed_at = time
                if active.weigh_need(active.able | self._withdrawn(active)):
                    self._tell_sites(active)
            blocked.update(active.able if active.need == "blocking" else ())
        self._behind = {site for site, studies in blocked.items() if studies >= BACKLOG}

    def _outdated(self, active: ActiveStudy) -> set[str]:
        return self._components.presence.outdated(active.silent, active.stage.format)

    def _withdrawn(self, active: ActiveStudy) -> frozenset[str]:
        return frozenset(active.silent & self._components.ledger_cache.roster.withdrawn)

    def _at_end_of_round(self, active: ActiveStudy, time: float) -> Action | None:
        basis = active.basis(self._components.ledger_cache.roster)
        verdict = rounds.CLOSE if active.submitted.dry_run else active.verdict(basis, time)
        if verdict.action == "wait":
            return partial(self._components.stages.end, active) if _is_stranded(active) else None
        stage, answers, presence = active.stage, active.answers_on(basis), self._components.presence
        may_replan = stage.round is not None and stage.round.final and not stage.replanned
        if may_replan and rounds.is_worth_replanning(active.participants, answers, stage.missed_planning):
            # Each site must answer again, so one that has gone would hold up a study that can publish.
            unseen = [
                s for s, answer in answers.items() if answer.summary and not presence.is_online(s, time)
            ]
            if not unseen:
                return partial(self._components.stages.replan, active, answers, verdict)
            if all(time - presence.last_moved(site) < SIGHTING_S for site in unseen):
                return None
        return self._advance(active, verdict.reason)

    def _after_publishing(self, active: ActiveStudy, time: float) -> Action | None:
        # Timing its late work keeps a slow site known as slow, so no round waits behind it.
        self._expects_more(active, time)
        roster = self._components.ledger_cache.roster
        if active.has_news and not self._bounder.is_bounded(active):
            return None
        if not active.has_news or active.basis(roster) == active.held_on:
            return partial(self._components.stages.end, active) if self._has_expired(active, time) else None
        if active.silent and time - active.seen < rounds.version_gap_s(
            len(active.participants), active.stage.version
        ):
            return None
        if time - active.first_late_answer < LATE_GATHER_S and active.silent - self._withdrawn(active):
            return None
        return self._advance(active)

    def _advance(self, active: ActiveStudy, failure: str | None = None) -> Action:
        """The answers are fixed here, so they are exactly those that the rule was checked against."""
        basis = active.basis(self._components.ledger_cache.roster)
        closing = Closing(
            basis, active.participants, active.answers_on(basis), self._outdated(active), failure
        )
        return partial(self._components.stages.advance, active, closing)

    def _has_expired(self, active: ActiveStudy, time: float) -> bool:
        age_s = time - active.born
        if time - active.seen > CLOCK_DOUBT_S:
            age_s = max(age_s, self._components.calendar() - active.submitted.time)
        return age_s > self._components.settings.late_days * 86_400

    def _take_turns(self, due: list[tuple[ActiveStudy, Action]], time: float) -> None:
        gossip = self._components.gossip
        self._due_since = {(v.id, v.number): self._due_since.get((v.id, v.number), time) for v, _ in due}
        self._resting_until = {study: until for study, until in self._resting_until.items() if until > time}
        for active, action in due:
            if active.id in self._working or active.id in self._resting_until:
                continue
            if active.published and self._is_revising():
                continue
            rank = gossip.rank(active.id)
            wait_s = max(rank, 1) * OVERDUE_S if gossip.busy_elsewhere(active.id) else rank * TURN_S
            if time - self._due_since[active.id, active.number] >= wait_s:
                self._working[active.id] = active.number, asyncio.create_task(self._act(active, action))

    def _is_revising(self) -> bool:
        """One late version at a time: a site that returns may bring news for hundreds of studies."""
        lines = self._components.ledger_cache.lines
        return any(lines[study].state == "published" for study in self._working)

    async def _act(self, active: ActiveStudy, action: Action) -> None:
        rest_s = TICK_S
        try:
            await action()
            await self._components.ledger_cache.sync()
            self._health.got_through(active.id)
            rest_s = 0.0
        except MissingFile as error:
            log.warning("files are missing", extra={"study": active.id, "files": len(error.digests)})
            if active.key is not None:
                self._components.answer_store.lose(active.key, error.digests)
            self._health.failed(active.id, str(error))
            rest_s = TURN_S
        except Unavailable as error:
            log.info("cannot write a stage yet", extra={"study": active.id, "cause": str(error)})
            self._health.failed(active.id, str(error))
            rest_s = 3 * TURN_S if isinstance(error, DiskFull) else TICK_S
        except Exception as error:
            log.exception("cannot drive a study", extra={"study": active.id})
            self._health.failed(active.id, repr(error))
            rest_s = 5 * TURN_S
        del self._working[active.id]
        if rest_s:
            self._resting_until[active.id] = now() + rest_s
        self.nudge()
