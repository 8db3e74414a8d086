"""Moves studies on. Every coordinator watches every study, and acts when it is its turn.

There is no lease and no leader. The first in a study's order acts at once, and each later one acts if
the stage is still due a little later and nobody says that they are working on it. So a coordinator
that is dead, paused or merely unable to write is passed over in the same way.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial

from fedeffect.coordinator import admission, rounds
from fedeffect.coordinator.live import Live
from fedeffect.coordinator.parts import Parts
from fedeffect.coordinator.presence import task_name
from fedeffect.coordinator.stragglers import UNABLE
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.coordinator.wider import awaits_models
from fedeffect.ledger import DiskFull, MissingFile, Unavailable
from fedeffect.wire.api import PROTOCOL

log = logging.getLogger(__name__)

TICK_S = 0.2
LOOK_AT_A_SITE_S = 0.002
"""A round rests this long for each silent site between looks, or a thousand sites would take all our time."""
TURN_S = 1.0
OVERDUE_S = 30.0
"""After this long, the next in order does the work too, in case the first is stuck on a slow disk."""
LATE_GATHER_S = 5.0
"""A late answer waits this long for others that are on their way, so that they share one version."""
CLOCK_DOUBT_S = 3600.0
"""A study is watched for this long before the calendar may close it, in case the calendar is wrong."""
BACKLOG = 3
"""A site that holds up this many studies has a queue of them, since it computes two at once."""

Action = Callable[[], Awaitable[None]]


def _is_resting(live: Live, looked_at: float, time: float) -> bool:
    return time < looked_at + LOOK_AT_A_SITE_S * len(live.silent)


class Driver:
    def __init__(self, parts: Parts, tell_sites: Callable[[Live], None]) -> None:
        """`tell_sites` is called when a study's tasks have changed within a round."""
        self._parts, self._tell_sites = parts, tell_sites
        self._behind: set[str] = set()
        self._nudge = Signals()
        self._due_since: dict[tuple[str, int], float] = {}
        self._working: dict[str, tuple[int, asyncio.Task[None]]] = {}
        self._resting_until: dict[str, float] = {}
        parts.gossip.busy = self._working

    def nudge(self) -> None:
        self._nudge.wake()

    async def run(self) -> None:
        parts = self._parts
        last_sound, alive = -math.inf, 1
        try:
            while True:
                await self._nudge.wait(TICK_S)
                parts.gossip.ready = parts.mirror.loaded and bool(parts.ledger.status().serving)
                if not parts.gossip.ready:
                    continue
                were_alive, alive = alive, len(parts.gossip.alive())
                was_away = now() - last_sound > TURN_S
                if was_away and not await self._catch_up(last_sound):
                    continue
                if was_away or alive < were_alive:
                    parts.presence.was_deaf(last_sound, now())
                last_sound = now()
                self._survey()
        finally:
            for _, task in self._working.values():
                task.cancel()

    async def _catch_up(self, away_since: float) -> bool:
        """Learn of the rounds that opened meanwhile. Their answers will seem to have taken no time at all."""
        try:
            await self._parts.mirror.sync()
        except Unavailable:
            return False
        self._parts.presence.away = away_since, now() + TICK_S
        return True

    def _survey(self) -> None:
        parts, time = self._parts, now()
        for study, (number, task) in list(self._working.items()):
            if parts.mirror.lines[study].number != number:
                del self._working[study]
                task.cancel()
        parts.presence.take_account(parts.gossip.name, parts.presence.account(time), time)
        due: list[tuple[Live, Action]] = []
        queued, running = [], []
        self._find_backlogs(time)
        for live in parts.mirror.live.values():
            action: Action | None = None
            if not parts.mirror.is_current(live):
                pass
            elif live.published and live.stage.format < PROTOCOL:
                action = partial(parts.stages.end, live)  # no site answers its request any more
            elif live.stage.round is None or live.stage.format < PROTOCOL:
                queued += [live] * (not awaits_models(live, parts.mirror.live))
                continue
            elif live.published:
                action = self._after_publishing(live, time)
            elif not self._expects_more(live, time) and live.bound_unknown(parts.mirror.roster.bounded):
                action = self._at_end_of_round(live, time)
                live.has_place &= action is not None
            if action is not None:
                due.append((live, action))
            if live.has_place:
                running.append(live.submitted.owner)
        queued.sort(key=lambda live: (not live.submitted.dry_run, live.submitted.place))
        line = ((live.id, live.submitted.owner) for live in queued)
        for study in admission.admit(line, running, parts.settings.running_studies):
            live = parts.mirror.live[study]
            due.append((live, partial(parts.stages.begin, live)))
        self._take_turns(due, time)
        parts.board.prune(parts.mirror.is_over, time)

    def _expects_more(self, live: Live, time: float) -> bool:
        if live.silent and _is_resting(live, live.expected_at, time):
            return True
        sites = live.silent - self._withdrawn(live) - self._outdated(live) - self._behind
        expects = live.stragglers.expects_any(sites, self._parts.presence, time)
        live.expected_at = time if expects else -math.inf
        return expects

    def _find_backlogs(self, time: float) -> None:
        """Tell sites which of the waiting studies they hold up. No round waits behind a queue of those."""
        presence, blocked = self._parts.presence, Counter[str]()
        for live in self._parts.mirror.live.values():
            if live.has_place or live.published or live.stage.round is None:
                continue
            if not _is_resting(live, live.weighed_at, time):
                task, sites = task_name(live.id, live.stage.round.number), live.silent - self._outdated(live)
                live.able = frozenset(s for s in sites if presence.doing(s, task, time) not in UNABLE)
                live.weighed_at = time
                if live.weigh_need(live.able | self._withdrawn(live)):
                    self._tell_sites(live)
            blocked.update(live.able if live.need == "blocking" else ())
        self._behind = {site for site, studies in blocked.items() if studies >= BACKLOG}

    def _outdated(self, live: Live) -> set[str]:
        return self._parts.presence.outdated(live.silent, live.stage.format)

    def _withdrawn(self, live: Live) -> frozenset[str]:
        return frozenset(live.silent & self._parts.mirror.roster.withdrawn)

    def _at_end_of_round(self, live: Live, time: float) -> Action | None:
        verdict = rounds.CLOSE if live.submitted.dry_run else live.verdict(self._withdrawn(live), time)
        if verdict.action == "fail":
            return partial(self._parts.stages.end, live, verdict.reason)
        return self._advance(live) if verdict.action == "close" else None

    def _after_publishing(self, live: Live, time: float) -> Action | None:
        # Timing its late work keeps a slow site known as slow, so no round waits behind it.
        expects_more = self._expects_more(live, time)
        if not live.has_news:
            return partial(self._parts.stages.end, live) if self._has_expired(live, time) else None
        if live.silent and time - live.seen < rounds.version_gap_s(len(live.seats), live.stage.version):
            return None
        if time - live.first_late_answer < LATE_GATHER_S and expects_more:
            return None
        return self._advance(live)

    def _advance(self, live: Live) -> Action:
        """The answers are fixed here, so they are exactly those that the rule was checked against."""
        answers = live.answers_with(self._withdrawn(live))
        return partial(self._parts.stages.advance, live, answers, self._outdated(live))

    def _has_expired(self, live: Live, time: float) -> bool:
        age_s = time - live.born
        if time - live.seen > CLOCK_DOUBT_S:
            age_s = max(age_s, self._parts.calendar() - live.submitted.time)
        return age_s > self._parts.settings.late_days * 86_400

    def _take_turns(self, due: list[tuple[Live, Action]], time: float) -> None:
        gossip = self._parts.gossip
        self._due_since = {(v.id, v.number): self._due_since.get((v.id, v.number), time) for v, _ in due}
        self._resting_until = {study: until for study, until in self._resting_until.items() if until > time}
        for live, action in due:
            if live.id in self._working or live.id in self._resting_until:
                continue
            if live.published and self._is_revising():
                continue
            rank = gossip.rank(live.id)
            wait_s = max(rank, 1) * OVERDUE_S if gossip.busy_elsewhere(live.id) else rank * TURN_S
            if time - self._due_since[live.id, live.number] >= wait_s:
                self._working[live.id] = live.number, asyncio.create_task(self._act(live, action))

    def _is_revising(self) -> bool:
        """One late version at a time: a site that returns may bring news for hundreds of studies."""
        lines = self._parts.mirror.lines
        return any(lines[study].state == "published" for study in self._working)

    async def _act(self, live: Live, action: Action) -> None:
        rest_s = TICK_S
        try:
            await action()
            await self._parts.mirror.sync()
            rest_s = 0.0
        except MissingFile as error:
            log.warning("files are missing", extra={"study": live.id, "files": len(error.digests)})
            if live.key is not None:
                self._parts.board.lose(live.key, error.digests)
            rest_s = TURN_S
        except Unavailable as error:
            log.info("cannot write a stage yet", extra={"study": live.id, "cause": str(error)})
            rest_s = 3 * TURN_S if isinstance(error, DiskFull) else TICK_S
        except Exception:
            log.exception("cannot drive a study", extra={"study": live.id})
            rest_s = 5 * TURN_S
        del self._working[live.id]
        if rest_s:
            self._resting_until[live.id] = now() + rest_s
        self.nudge()
