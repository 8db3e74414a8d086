"""What coordinators tell each other outside the ledger: who has answered, who is online, and who is busy.

Each one long-polls every other, and passes on all that it has heard. So a site needs to reach only
one coordinator, and two coordinators that cannot talk still learn through a third.

The times and sizes here are judgements, which trade fresh news against the number of messages.
"""

import asyncio
import hashlib
from collections.abc import Callable, Collection

import msgspec

from fedeffect.coordinator.cluster.health import HealthMonitor, HealthReport
from fedeffect.coordinator.cluster.presence import Account, HangUp, Presence, Sightings
from fedeffect.coordinator.state.answer_store import AnswerEntry, AnswerStore, RoundKey
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.ledger import Ledger, Request, Unavailable

BEAT_S = 0.25
"""The longest that a peer's long poll is held."""
GONE_S = 1.0
"""A peer that has sent no news for this long counts as down."""
NEWS_S = 4.0  # the timeout of a long poll
NEWS_BYTES = 512 << 10
"""Of answers in one reply. A restarted peer is sent them all, and the ledger shares the connection."""
GATHER_S, SITES_A_GATHERING_SECOND = (0.01, 0.1), 10_000
"""News is batched for a second for every so many sites, within these bounds. No round waits for it."""


class News(msgspec.Struct, frozen=True, omit_defaults=True):
    run: str
    position: int
    ready: bool
    busy: tuple[str, ...]
    alive: frozenset[str]
    entries: list[AnswerEntry]
    sightings: Sightings
    report: HealthReport
    account: Account | None
    sighted: int
    held_s: float
    """How long the poll was held. Without it a sighting could seem older than the one before, and be lost."""
    hang_ups: list[HangUp] = []


class Ask(Request[News], frozen=True):
    """A long poll for news. `run` and the positions are the last news's; a restarted peer ignores them."""

    run: str = ""
    position: int = 0
    sightings: bool = True
    sighted: int = 0
    relayed: bool = True
    """Whether it wants the sightings that others made, since it does not hear them all."""


class Gossip:
    def __init__(
        self,
        run: str,
        ledger: Ledger,
        answer_store: AnswerStore,
        presence: Presence,
        health_monitor: HealthMonitor,
    ) -> None:
        self.health_monitor = health_monitor
        self._run, self._mesh = run, ledger.mesh
        self._answer_store, self._presence = answer_store, presence
        self.name = self._mesh.name
        self.ready = False
        self.busy: Collection[str] = ()
        self.changed = Signals()
        self._heard: dict[str, tuple[float, tuple[str, ...]]] = {}
        self._alive_to: dict[str, frozenset[str]] = {}
        self._mesh.serve(Ask, self.news)

    @property
    def others(self) -> list[str]:
        return [name for name in self._mesh.voters if name != self.name]

    async def run(self, is_over: Callable[[RoundKey], bool]) -> None:
        async def keep_in_touch(peer: str) -> None:
            try:
                await self.listen(peer, is_over)
            finally:
                self._heard.pop(peer, None)

        await self._mesh.with_each(lambda: self.others, keep_in_touch)

    def alive(self) -> list[str]:
        """This coordinator, and the others that have just said that they are ready."""
        return [self.name, *(peer for peer, (at, _) in self._heard.items() if now() - at < GONE_S)]

    def is_split(self) -> bool:
        """Whether coordinators differ on who is alive, and so perhaps on who drives a study."""
        alive = self.alive()
        return any(self._alive_to[peer] != {*alive} for peer in alive[1:])

    def lagging(self) -> set[str]:
        return self.health_monitor.lagging(self.alive())

    def order(self, study: str) -> list[str]:
        """The turns to drive a study, by rendezvous hashing: a death moves only its share."""
        order = sorted(self.alive(), key=lambda name: hashlib.sha256(f"{study}/{name}".encode()).digest())
        lagging = self.lagging()
        return sorted(order, key=lambda name: name in lagging or self.health_monitor.is_jammed(name))

    def rank(self, study: str) -> int:
        return self.order(study).index(self.name)

    def busy_elsewhere(self, study: str) -> bool:
        doing = {peer for peer, (at, busy) in self._heard.items() if study in busy and now() - at < GONE_S}
        return bool(doing and doing - self.health_monitor.failing_at(study))

    async def news(self, ask: Ask) -> News:
        began = now()
        if ask.run == self._run and ask.position == self._answer_store.position:
            await self.changed.wait(BEAT_S)
        presence = self._presence
        await asyncio.sleep(min(max(presence.size() / SITES_A_GATHERING_SECOND, GATHER_S[0]), GATHER_S[1]))
        position, sighted = (ask.position, ask.sighted) if ask.run == self._run else (0, 0)
        position, entries = self._answer_store.since(position, NEWS_BYTES)
        return News(
            self._run,
            position,
            self.ready,
            tuple(self.busy),
            frozenset(self.alive()),
            entries,
            presence.sightings(sighted, now(), relayed=ask.relayed) if ask.sightings else {},
            self.health_monitor.report(),
            presence.account(now()) if ask.sightings else None,
            presence.position if ask.sightings else sighted,
            now() - began,
            [*presence.hang_ups(now())],
        )

    async def listen(self, peer: str, is_over: Callable[[RoundKey], bool]) -> None:
        run, position, sighted, sighted_at = "", 0, 0, now() - BEAT_S
        while True:
            asked_at = now()
            hears_all = len(self.alive()) > len(self.others)
            ask = Ask(run, position, asked_at - sighted_at >= BEAT_S, sighted, relayed=not hears_all)
            try:
                news = await self._mesh.ask(peer, ask, NEWS_S)
            except Unavailable as error:
                self.health_monitor.miss(peer, str(error))
                self._heard.pop(peer, None)
                await asyncio.sleep(BEAT_S)
                continue
            run, position, sighted = news.run, news.position, news.sighted
            self.health_monitor.hear(peer, news.report)
            self._presence.take_hang_ups(news.hang_ups)
            if news.ready:
                self._heard[peer], self._alive_to[peer] = (now(), news.busy), news.alive
                if news.account:
                    self._presence.take_account(peer, news.account, now())
            else:
                self._heard.pop(peer, None)
            if ask.sightings:
                sighted_at = asked_at
                self._presence.merge(news.sightings, asked_at + news.held_s)
            for entry in news.entries:
                if not is_over(entry.round):
                    self._answer_store.settle(entry)
