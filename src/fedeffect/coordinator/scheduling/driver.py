"""Makes the scheduler's moves. Every coordinator watches every study, and acts when it is its turn.

There is no lease and no leader. The first in a study's order acts at once, and each later one acts if
the stage is still due a little later and nobody says that they are working on it. So a coordinator
that is dead, paused or merely unable to write is passed over in the same way.

The constants are judgements, which trade a quick takeover against repeated work. No promise rests on them.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.compute.interface import for_analyst
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.bounds import Bounder
from fedeffect.coordinator.scheduling.scheduler import TICK_S, Move, Scheduler
from fedeffect.coordinator.scheduling.stages import Closing
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.late_study import LateStudy
from fedeffect.coordinator.state.ledger_cache import OpenStudy
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.ledger import DiskFull, MissingFile, Unavailable
from fedeffect.wire.decisions import UNCONFIRMED

log = logging.getLogger(__name__)

TURN_S = 1.0
"""How much longer each coordinator waits than the one before it in a study's order."""
OVERDUE_S = 30.0
"""After this long, the next in order does the work too, in case the first is stuck on a slow disk."""
NOTE_AGES_EVERY_S = 1.0

Action = Callable[[], Awaitable[None]]


class Driver:
    def __init__(self, components: Components, tell_sites: Callable[[ActiveStudy], None]) -> None:
        self._components, self._ledger_cache = components, components.ledger_cache
        self._scheduler = Scheduler(
            components.ledger_cache,
            components.presence,
            components.settings,
            now(),
            answers_to=components.answer_store.entries,
            may_now_seal=components.stages.opener.outdated_stopgaps,
            tell_sites=tell_sites,
            voters=lambda: len(components.ledger.mesh.voters),
        )
        self._nudge = Signals()
        self._due_since: dict[str, tuple[int, float]] = {}
        self._working: dict[str, tuple[int, asyncio.Task[None]]] = {}
        self._resting_until: dict[str, float] = {}
        self._bounder, self._health = Bounder(components, self.nudge), components.gossip.health_monitor
        components.gossip.busy = self._working

    def nudge(self, study: str) -> None:
        self._scheduler.nudge(study, now())
        self._nudge.wake()

    def moved(self, study: str, before: OpenStudy | None, after: OpenStudy | None) -> None:
        line, active = self._ledger_cache.lines.get(study), after if isinstance(after, ActiveStudy) else None
        has_published = line is not None and line.state == "published"
        self._components.forecaster.moved(study, active, has_published=has_published, now=now())
        self._scheduler.moved(study, before, after, now())
        self._nudge.wake()

    async def note_ages(self) -> None:
        components = self._components
        while True:
            await asyncio.sleep(NOTE_AGES_EVERY_S)
            with suppress(Unavailable):
                for study, age_s in (
                    [*self._scheduler.ages_to_note(now())] if self._ledger_cache.loaded else ()
                ):
                    if components.gossip.rank(study) == 0:
                        await components.ledger.create(records.age_key(study, age_s), b"")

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
        components.forecaster.loads.sample(self._ledger_cache.roster.sites, components.presence, time)
        self._resting_until = {study: until for study, until in self._resting_until.items() if until > time}
        for study, move in self._scheduler.look(time, components.calendar()):
            if move and move.kind != "bound":
                self._take_turn(study, self._action(study, move), time)
                continue
            self._due_since.pop(study, None)
            if move:
                self._bounder.begin(self._ledger_cache.active[study])
        self._health.keep_only(self._due_since.keys() | self._bounder.studies())

    def _action(self, study: str, move: Move) -> Action:
        if late := self._ledger_cache.late.get(study):
            return partial(self._move_late, late, move)
        active, stages = self._ledger_cache.active[study], self._components.stages
        if move.kind == "close":
            return self._advance(active, move.reason)
        return (
            partial(stages.begin, active)
            if move.kind == "begin"
            else partial(stages.end, active, move.reason)
        )

    async def _move_late(self, late: LateStudy, move: Move) -> None:
        circumstances = self._scheduler.circumstances(late)
        active = await self._ledger_cache.current(late.id)
        if active is None or active.key != late.key or self._ledger_cache.late.get(late.id) is not late:
            return  # it has moved on meanwhile
        if move.kind == "end":
            await self._components.stages.end(active)
        elif active.has_news:
            await self._bounder.bound(active)
            active.doubted_at = late.doubted_at
            try:
                await self._advance(active)()
            finally:
                late.doubted_at = active.doubted_at
            if active.held_on:
                late.held_on = circumstances

    def _excuses(self, active: ActiveStudy) -> dict[str, str]:
        presence, task = self._components.presence, active.stragglers.pace.task
        doing = {site: presence.workload(site, task).doing(task) for site in active.silent}
        doing |= dict.fromkeys(active.stragglers.holding, "held")
        reasons = {"held": rounds.HELD} | ({"stuck": rounds.STUCK} if active.submitted.dry_run else {})
        excuses = {site: reasons[each] for site, each in doing.items() if each in reasons}
        return excuses | dict.fromkeys(presence.outdated(active.silent, active.stage.format), rounds.OUTDATED)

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
            self._working[study] = line.number, asyncio.create_task(self._act(study, line.owner, action))

    def _is_revising(self) -> bool:
        """One late version at a time: a site that returns may bring news for hundreds of studies."""
        lines = self._ledger_cache.lines
        return any(lines[study].state == "published" for study in self._working)

    async def _act(self, study: str, owner: str, action: Action) -> None:
        for_analyst.set(owner)
        rest_s = TICK_S
        try:
            await action()
            await self._ledger_cache.sync()
            self._health.got_through(study)
            rest_s = 0.0
        except MissingFile as error:
            log.warning("files are missing", extra={"study": study, "files": len(error.digests)})
            held = self._ledger_cache.active.get(study) or self._ledger_cache.late.get(study)
            is_asked = held and held.key and self._components.answer_store.lose(held.key, error.digests)
            self._health.failed(study, str(error))
            rest_s = TICK_S if is_asked else TURN_S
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
