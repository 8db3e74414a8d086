"""What coordinators tell each other outside the ledger: answers, sightings of sites, and who is busy.

Each one long-polls every other, and passes on all that it has heard. So a site needs to reach only
one coordinator, and two coordinators that cannot talk still learn through a third.
"""

import asyncio
import hashlib
from collections.abc import Callable, Collection
from typing import Protocol

import msgspec

from fedeffect.coordinator.board import Board, Entry, RoundKey
from fedeffect.coordinator.presence import Presence, Sightings
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.ledger import Ledger, MissingFile, Unavailable

BEAT_S = 0.25
GONE_S = 1.0
GATHER_S = 0.004
"""News waits this long for company, so that a thousand answers do not make a thousand messages."""


class Ask(msgspec.Struct, frozen=True):
    """`run` and `position` are from the last news. They mean nothing to a later run of that coordinator."""

    run: str = ""
    position: int = 0
    sightings: bool = True


class News(msgspec.Struct, frozen=True):
    run: str
    position: int
    ready: bool
    busy: tuple[str, ...]
    entries: list[Entry]
    sightings: Sightings


class Peers(Protocol):
    """Calls `Gossip.news` and `Gossip.claim` on another coordinator. Both raise `Unavailable`."""

    async def news(self, peer: str, ask: Ask) -> News: ...

    async def claim(self, peer: str, entry: Entry) -> bool: ...


class Gossip:
    def __init__(self, run: str, ledger: Ledger, peers: Peers, board: Board, presence: Presence) -> None:
        self._run, self._ledger, self._peers = run, ledger, peers
        self._board, self._presence = board, presence
        status = ledger.status()
        self.name = status.name
        self.others = [name for name in status.replicas if name != status.name]
        self.ready = False
        self.busy: Collection[str] = ()
        self.changed = Signals()
        self._heard: dict[str, tuple[float, tuple[str, ...]]] = {}
        self._claims: set[asyncio.Task[bool]] = set()

    def alive(self) -> list[str]:
        """This coordinator, and the others that have just said that they are ready."""
        return [self.name, *(peer for peer, (at, _) in self._heard.items() if now() - at < GONE_S)]

    def rank(self, study: str) -> int:
        """This coordinator's turn to drive a study, by rendezvous hashing: a death moves only its share."""
        order = sorted(self.alive(), key=lambda name: hashlib.sha256(f"{study}/{name}".encode()).digest())
        return order.index(self.name)

    def busy_elsewhere(self, study: str) -> bool:
        return any(study in busy for at, busy in self._heard.values() if now() - at < GONE_S)

    async def news(self, ask: Ask) -> News:
        if ask.run == self._run and ask.position == self._board.position:
            await self.changed.wait(BEAT_S)
        await asyncio.sleep(GATHER_S)
        entries = self._board.since(ask.position if ask.run == self._run else 0)
        sightings = self._presence.sightings(now()) if ask.sightings else {}
        return News(self._run, self._board.position, self.ready, tuple(self.busy), entries, sightings)

    async def listen(self, peer: str, is_over: Callable[[RoundKey], bool]) -> None:
        run, position, sighted_at = "", 0, now() - BEAT_S
        while True:
            asked_at = now()
            ask = Ask(run, position, sightings=asked_at - sighted_at >= BEAT_S)
            try:
                news = await self._peers.news(peer, ask)
            except Unavailable:
                self._heard.pop(peer, None)
                await asyncio.sleep(BEAT_S)
                continue
            run, position = news.run, news.position
            if news.ready:
                self._heard[peer] = now(), news.busy
            else:
                self._heard.pop(peer, None)
            if ask.sightings:
                sighted_at = asked_at
                self._presence.merge(news.sightings, asked_at)
            for entry in news.entries:
                if not is_over(entry.round):
                    self._board.settle(entry)

    async def claim(self, entry: Entry) -> bool:
        """Agree to another coordinator's claim, once its summary is on this disk too."""
        if entry.answer is not None and entry.answer.summary is not None:
            try:
                await self._ledger.file_path(entry.answer.summary)
            except MissingFile as error:
                raise Unavailable(str(error)) from error
        return self._board.claim(entry, now())

    async def agree(self, entry: Entry) -> bool:
        """Whether a majority lets this answer have its key. The slower ones are left to finish."""
        if not self._board.claim(entry, now()):
            return False
        needed = (len(self.others) + 1) // 2
        calls = [asyncio.create_task(self._claim_at(peer, entry)) for peer in self.others]
        for call in calls:
            self._claims.add(call)
            call.add_done_callback(self._claims.discard)
        while sum(call.done() and call.result() for call in calls) < needed:
            if not (pending := [call for call in calls if not call.done()]):
                return False
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        return True

    async def _claim_at(self, peer: str, entry: Entry) -> bool:
        try:
            return await self._peers.claim(peer, entry)
        except Unavailable:
            return False
