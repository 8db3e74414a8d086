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
from collections.abc import Callable
from functools import partial

from fedeffect.coordinator.cluster.presence import task_name
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.scheduling import admission, rounds
from fedeffect.coordinator.scheduling.agenda import Agenda
from fedeffect.coordinator.scheduling.bounds import Bounder
from fedeffect.coordinator.scheduling.revisions import Action, Revisions
from fedeffect.coordinator.scheduling.stages import Closing
from fedeffect.coordinator.scheduling.stragglers import LEAST_PATIENCE_S, UNABLE
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.late_study import LateStudy
from fedeffect.coordinator.state.ledger_cache import OpenStudy
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.ledger import DiskFull, MissingFile, Unavailable
from fedeffect.wire.decisions import UNCONFIRMED

log = logging.getLogger(__name__)

TICK_S = 0.2
LOOK_AT_A_SITE_S = 0.002
"""A study's need rests this long for each silent site, or a thousand sites would take all our time."""
IDLE_LOOKS_A_TICK = 20
"""Studies that only wait are looked at in turn, at this rate, and whenever an answer comes."""
TURN_S = 1.0
"""How much longer each coordinator waits than the one before it in a study's order."""
OVERDUE_S = 30.0
"""After this long, the next in order does the work too, in case the first is stuck on a slow disk."""
BACKLOG = 3
"""A site that holds up this many studies has a queue of them, since it computes two at once."""


def _given_a_place(active: ActiveStudy, opens_a_round: Action) -> Action | None:
    active.wants_place = not active.has_place
    return None if active.wants_place else opens_a_round


class Driver:
    def __init__(self, components: Components, tell_sites: Callable[[ActiveStudy], None]) -> None:
        """`tell_sites` is called when a study's tasks have changed within a round."""
        self._components, self._tell_sites = components, tell_sites
        self._ledger_cache = components.ledger_cache
        self._nudge, self._agenda = Signals(), Agenda()
        self._idle: set[str] = set()
        self._admitted: set[str] = set()
        """The queued studies that may begin."""
        self._must_admit = True
        self._unprofiled = 0
        self._blocked_by: dict[str, frozenset[str]] = {}
        self._backlogs = Counter[str]()
        self._due_since: dict[str, tuple[int, float]] = {}
        self._working: dict[str, tuple[int, asyncio.Task[None]]] = {}
        self._resting_until: dict[str, float] = {}
        self._bounder, self._health = Bounder(components, self.nudge), components.gossip.health_monitor
        self._revisions = Revisions(components, self._bounder, self._advance)
        components.gossip.busy = self._working

    def nudge(self, study: str) -> None:
        self._agenda.add(study, now())
        self._nudge.wake()

    def moved(self, study: str, before: OpenStudy | None, after: OpenStudy | None) -> None:
        if not all(isinstance(each, ActiveStudy) and not each.is_queued for each in (before, after)):
            self._must_admit = True
        self._note_blockers(study, frozenset())
        self.nudge(study)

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
            await self._ledger_cache.sync()
        except Unavailable:
            return False
        return True

    def _survey(self) -> None:
        components, time = self._components, now()
        for study, (number, task) in list(self._working.items()):
            if study not in self._ledger_cache.lines or self._ledger_cache.lines[study].number != number:
                del self._working[study]
                asyncio.get_running_loop().call_later(TICK_S, task.cancel)  # if it won, it has that to log
                self._health.got_through(study)
        self._bounder.drop()
        components.presence.take_account(components.gossip.name, components.presence.account(time), time)
        self._resting_until = {study: until for study, until in self._resting_until.items() if until > time}
        if self._must_admit or self._unprofiled != len(self._ledger_cache.roster.unprofiled):
            self._admit(time)
        for study in self._agenda.take(time):
            self._idle.discard(study)
            action = None
            if late := self._ledger_cache.late.get(study):
                action = self._look_at_late(late, time)
            elif active := self._ledger_cache.active.get(study):
                action = self._look_at(active, time)
            if action is None:
                self._due_since.pop(study, None)
            else:
                self._take_turn(study, action, time)
        self._health.keep_only(self._due_since.keys() | self._bounder.studies())

    def _admit(self, time: float) -> None:
        """Runs only when a study has joined or left the queue, or given up its place."""
        queued, running = [], []
        for active in self._ledger_cache.active.values():
            if active.wants_place:
                queued.append(active)
            elif not (active.is_queued and self._ledger_cache.is_current(active)):
                running += [active.submitted.owner] * active.has_place
            elif self._can_begin(active):
                queued.append(active)
        queued.sort(key=lambda active: (not active.submitted.dry_run, active.submitted.place))
        line = ((active.id, active.submitted.owner) for active in queued)
        sites = len(self._ledger_cache.roster.sites)
        places = self._components.settings.running_studies or admission.places_among(sites)
        self._admitted = set(admission.admit(line, running, places))
        self._must_admit = False
        self._unprofiled = len(self._ledger_cache.roster.unprofiled)
        for study in self._admitted:
            active = self._ledger_cache.active[study]
            active.has_requeued |= active.wants_place
            active.has_place, active.wants_place = True, False
            self._agenda.add(study, time)

    def _look_at(self, active: ActiveStudy, time: float) -> Action | None:
        """What is due, if anything. A study that is not put on the agenda again is nudged when it moves."""
        stages = self._components.stages
        if not self._ledger_cache.is_current(active) or (
            active.is_queued and active.id not in self._admitted
        ):
            return None
        action: Action | None = None
        active.is_blocked = False
        if active.is_queued:
            action = partial(stages.begin, active)
        elif active.published:
            action = partial(stages.end, active)  # by an earlier release, whose requests no site answers
        elif active.revises and time > self._revisions.expires_at(active, active.submitted.time, time):
            action = partial(stages.end, active, rounds.NOT_REVISED)
        else:
            wanted_place, active.wants_place = active.wants_place, False
            if not self._expects_more(active, time) and self._bounder.is_bounded(active):
                action = self._at_end_of_round(active, time)
                active.is_blocked = action is None and not active.wants_place
            if active.is_blocked and active.has_place:
                active.has_place = False
                self._must_admit = True
            if not (active.has_place or active.revises):
                self._weigh_need(active, time)
            self._must_admit |= active.wants_place and not wanted_place
        if active.is_blocked or active.wants_place:
            self._look_in_turn(active.id, time)
            self._agenda.add(active.id, active.deadline if time < active.deadline else math.inf)
        else:
            self._agenda.add(active.id, time + TICK_S / 2)
        return action

    def _look_at_late(self, late: LateStudy, time: float) -> Action | None:
        due_at, action = self._revisions.next_action(late, time)
        if due_at > time:
            self._agenda.add(late.id, due_at)
            return None
        self._look_in_turn(late.id, time)
        return action

    def _look_in_turn(self, study: str, time: float) -> None:
        self._idle.add(study)
        self._agenda.add(study, time + TICK_S * max(len(self._idle) / IDLE_LOOKS_A_TICK, 0.5))

    def _can_begin(self, active: ActiveStudy) -> bool:
        """Most of its sites must have standing profiles, or a few would set the units for all."""
        ledger_cache = self._ledger_cache
        unprofiled = len(active.participants.keys() & ledger_cache.roster.unprofiled)
        return active.submitted.dry_run or 2 * unprofiled < len(active.participants)

    def _expects_more(self, active: ActiveStudy, time: float) -> bool:
        assert active.stage.round is not None
        owed = active.silent.intersection(active.stage.planned_for)
        may_go_on = not active.revises and time >= active.deadline and active.can_spare(owed)
        if not may_go_on and any(self._is_able(active, site, time) for site in owed):
            return True
        silent = sorted(active.silent, reverse=True)  # the last to be told is likely to answer last
        sites = (site for site in silent if self._may_answer(active, site))
        active.awaited = active.stragglers.awaited(sites, active.can_spare, self._components.presence, time)
        if (
            active.stage.round.final
            and time < min(active.met_at, active.deadline)
            and active.can_spare(active.silent)
        ):
            active.met_at = time
        patience_s = LEAST_PATIENCE_S + self._components.presence.lag_s
        if any(map(active.stragglers.pace.is_bulk, active.awaited)):
            return True
        return bool(active.awaited) and time < max(active.deadline, active.met_at + patience_s)

    def _is_able(self, active: ActiveStudy, site: str, time: float) -> bool:
        doing = self._components.presence.doing(site, active.stragglers.pace.task, time)
        return doing not in UNABLE and self._may_answer(active, site)

    def _may_answer(self, active: ActiveStudy, site: str) -> bool:
        """A new plan waits behind a backlog, since it is for the very sites that have one.

        So does a dry run, which no site can add to later. And so does a study that has got a place back,
        or the whole backlog would pass through that place one round at a time.
        """
        if site in self._ledger_cache.roster.withdrawn:
            return False
        is_behind = self._backlogs[site] >= BACKLOG and not (
            active.stage.plans > 1 or active.submitted.dry_run or (active.has_requeued and active.has_place)
        )
        return not (is_behind or self._components.presence.outdated([site], active.stage.format))

    def _weigh_need(self, active: ActiveStudy, time: float) -> None:
        """Updates a waiting study's `need`, and the sites with a backlog, which no round waits for."""
        assert active.stage.round is not None
        if time < active.weighed_at + LOOK_AT_A_SITE_S * len(active.silent):
            return
        presence, task = self._components.presence, task_name(active.id, active.stage.round.number)
        sites = active.silent - self._outdated(active)
        active.able = frozenset(site for site in sites if presence.doing(site, task, time) not in UNABLE)
        active.weighed_at = time
        if active.weigh_need(active.able | self._withdrawn(active)):
            self._tell_sites(active)
        self._note_blockers(active.id, active.able if active.need == "blocking" else frozenset())

    def _note_blockers(self, study: str, sites: frozenset[str]) -> None:
        self._backlogs.subtract(self._blocked_by.pop(study, ()))
        self._backlogs.update(sites)
        if sites:
            self._blocked_by[study] = sites

    def _outdated(self, active: ActiveStudy) -> set[str]:
        return self._components.presence.outdated(active.silent, active.stage.format)

    def _excuses(self, active: ActiveStudy) -> dict[str, str]:
        presence, task = self._components.presence, active.stragglers.pace.task
        holding = {site for site in active.silent if task in presence.workload(site, task).held}
        holding |= active.stragglers.holding
        return dict.fromkeys(holding, rounds.HELD) | dict.fromkeys(self._outdated(active), rounds.OUTDATED)

    def _withdrawn(self, active: ActiveStudy) -> frozenset[str]:
        return frozenset(active.silent & self._ledger_cache.roster.withdrawn)

    def _at_end_of_round(self, active: ActiveStudy, time: float) -> Action | None:
        basis = active.basis(self._ledger_cache.roster)
        if basis.unconfirmed:
            return None
        if active.held_on and self._components.stages.opener.outdated_stopgaps(active):
            active.held_on = None
        verdict = rounds.CLOSE if active.submitted.dry_run else active.verdict(basis, time)
        if verdict.action == "wait" or self._is_deserted(active, time):
            return None
        advance = self._advance(active, verdict.reason)
        is_last = (
            verdict.reason or active.submitted.dry_run or (active.stage.round and active.stage.round.final)
        )
        return advance if is_last else _given_a_place(active, advance)

    def _is_deserted(self, active: ActiveStudy, time: float) -> bool:
        """Whether a round that asks only some sites has no answer, and too few others are online."""
        round, presence = active.stage.round, self._components.presence
        if active.answers or not (round and round.asked and active.silent - self._withdrawn(active)):
            return False
        away = {site for site in active.participants if not presence.is_online(site, time)}
        return not rounds.can_spare(active.rule, active.participants, {}, away | active.silent)

    def _advance(self, active: ActiveStudy, failure: str | None = None) -> Action:
        """The answers are fixed here, so they are exactly those that the rule was checked against."""
        basis = active.basis(self._ledger_cache.roster)
        closing = Closing(
            basis, active.participants, active.answers_on(basis), self._excuses(active), failure
        )

        async def advance() -> None:
            if active.stage.round and active.stage.round.final and self._ledger_cache.may_be_old():
                raise Unavailable(UNCONFIRMED)  # later disks may hold another version of this number
            await self._components.stages.advance(active, closing)

        return advance

    def _take_turn(self, study: str, action: Action, time: float) -> None:
        gossip, line = self._components.gossip, self._ledger_cache.lines[study]
        if self._due_since.get(study, (None,))[0] != line.number:
            self._due_since[study] = line.number, time
        if study in self._working or study in self._resting_until:
            return
        if line.state == "published" and self._is_revising():
            return
        rank = gossip.rank(study)
        wait_s = max(rank, 1) * OVERDUE_S if gossip.busy_elsewhere(study) else rank * TURN_S
        if time - self._due_since[study][1] >= wait_s:
            self._working[study] = line.number, asyncio.create_task(self._act(study, action))

    def _is_revising(self) -> bool:
        """One late version at a time: a site that returns may bring news for hundreds of studies."""
        lines = self._ledger_cache.lines
        return any(lines[study].state == "published" for study in self._working)

    async def _act(self, study: str, action: Action) -> None:
        rest_s = TICK_S
        try:
            await action()
            await self._ledger_cache.sync()
            self._health.got_through(study)
            rest_s = 0.0
        except MissingFile as error:
            log.warning("files are missing", extra={"study": study, "files": len(error.digests)})
            held = self._ledger_cache.active.get(study) or self._ledger_cache.late.get(study)
            if held and held.key:
                self._components.answer_store.lose(held.key, error.digests)
            self._health.failed(study, str(error))
            rest_s = TURN_S
        except Unavailable as error:
            log.info("cannot write a stage yet", extra={"study": study, "cause": str(error)})
            self._health.failed(study, str(error))
            rest_s = 3 * TURN_S if isinstance(error, DiskFull) else TICK_S
        except Exception as error:
            log.exception("cannot drive a study", extra={"study": study})
            self._health.failed(study, repr(error))
            rest_s = 5 * TURN_S
        if asyncio.current_task() not in self._working.get(study, ()):
            return
        del self._working[study]
        if rest_s:
            self._resting_until[study] = now() + rest_s
        self.nudge(study)
