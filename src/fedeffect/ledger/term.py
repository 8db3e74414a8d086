"""A replica's work within one installed epoch: majority writes, and learning what is durable.

The sizes and times here are judgements, with no recorded tuning.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from functools import lru_cache, partial
from typing import Any, TypeVar

from fedeffect.ledger.epoch import Epoch
from fedeffect.ledger.errors import DiskFull, Unavailable
from fedeffect.ledger.mesh import CALL_S, Mesh
from fedeffect.ledger.paxos import Paxos
from fedeffect.ledger.record import Record
from fedeffect.ledger.seams import Disk, Request
from fedeffect.ledger.store import Store
from fedeffect.ledger.tasks import SharedRun

T = TypeVar("T")

TAIL_PAGE = 1000
INSIST_S, GONE_S = 0.03, 1.0
"""The wait before asking a member again, and how overdue a heartbeat must be for its member to count as down.
"""
SURVEYS_AT_ONCE = 4
"""Majority reads in flight. With several, a read seldom waits for an earlier one's round trip, and a thousand
reads still share a few."""


class Put(Request[None], frozen=True):
    """Asks a member to store these decided records durably."""

    nonce: str
    records: tuple[Record, ...]


class Tail(Request[list[tuple[int, str]]], frozen=True):
    """Asks for the positions and keys of the records that a member stored after a position, in this epoch."""

    instant = True
    nonce: str
    after: int


class Fetch(Request[list[Record]], frozen=True):
    """Asks for the records of as many of these keys, in order, as fit in one reply."""

    bulky = True
    nonce: str
    keys: tuple[str, ...]


async def fetch(mesh: Mesh, holder: str, nonce: str, keys: Sequence[str]) -> AsyncIterator[list[Record]]:
    while keys:
        records = await mesh.ask(holder, Fetch(nonce, tuple(keys[:TAIL_PAGE])))
        keys = keys[len(records) :]
        yield records


class Term:
    def __init__(
        self, epoch: Epoch, mesh: Mesh, store: Store, disk: Disk, stored: Callable[[list[Record]], None]
    ) -> None:
        self.epoch, self.nonce, self.mesh, self.store = epoch, epoch.nonce, mesh, store
        self.members, self.paxos = epoch.voting, Paxos(self)
        self._disk, self._stored = disk, stored
        self._waiting: dict[asyncio.Future[Any], None] = {}
        self._unwritten: list[Record] = []
        self.writes_s = deque([0.0], maxlen=3)
        self._commit = SharedRun(mesh.tasks, self._write)
        self._pulls = {name: SharedRun(mesh.tasks, partial(self._pull, name)) for name in self.members}
        self.cursors = dict.fromkeys(self.members, 0)
        """We hold all that each member stored up to this position of its own."""
        self._holders: defaultdict[str, set[str]] = defaultdict(lambda: {mesh.name})
        self._settled = store.base
        self.settle = SharedRun(mesh.tasks, self._settle)
        """Gives a position up to which our records are all durable, and include all acknowledged ones."""
        self._is_within = lru_cache(TAIL_PAGE)(lambda key, end: 0 < (store.rows.position_of(key) or 0) <= end)
        """Hundreds of callers may share a survey, and each asks this of its keys."""
        self._survey = SharedRun(mesh.tasks, self._unsettled, SURVEYS_AT_ONCE)

    def check(self) -> None:
        self.store.check_installed(self.nonce)

    def held(self, key: str) -> Record | None:
        """Our copy of the value that this epoch gives the key, if we have one."""
        record = self.store.rows.record(key)
        self.check()
        return record

    async def quorum(self, call: Callable[[str], Coroutine[Any, Any, T]]) -> list[T]:
        """Replies from a majority of the epoch's voters.

        A member that refuses may only be a moment behind, so it is asked again. Waiting on the others
        instead would let one silent member hold everything up. One that is long gone is asked only if
        the rest are slow, since failed calls leave garbage, and collecting that holds up every reader.
        """
        clock = asyncio.get_running_loop().time
        deadline = clock() + CALL_S

        async def insist(name: str) -> T:
            if not self.mesh.is_prompt(name, GONE_S):
                await asyncio.sleep(INSIST_S)
                if outcome.done():
                    raise Unavailable(f"{name} was not needed")
            while True:
                try:
                    return await call(name)
                except DiskFull:
                    raise
                except Unavailable:
                    await asyncio.sleep(INSIST_S)
                    if outcome.done() or clock() > deadline:
                        raise

        self.check()
        outcome = self.mesh.gather(self.members, insist, lambda got: len(got) >= self.epoch.majority)
        self._waiting[outcome] = None
        try:
            return list((await outcome).values())
        finally:
            del self._waiting[outcome]

    def end(self) -> None:
        """Sends callers on to the next epoch, rather than leave them waiting for this one's stragglers."""
        for outcome in self._waiting:
            if not outcome.done():
                outcome.set_exception(Unavailable("the epoch has changed"))

    async def put(self, records: Sequence[Record]) -> None:
        """Makes decided records durable: on a majority's disks, within this epoch."""
        request = Put(self.nonce, tuple(records))
        await self.quorum(lambda name: self.mesh.ask(name, request))

    async def accept(self, records: Sequence[Record]) -> None:
        """Concurrent calls share one fsync, so a slow disk's queue stays short."""
        self._unwritten += records
        await self._commit()

    async def _write(self) -> None:
        records, self._unwritten = self._unwritten, []
        clock = asyncio.get_running_loop().time
        began = clock()
        if new := await self._disk(self.store.put, self.nonce, records):
            self.writes_s.append(clock() - began)
        self.paxos.forget(new)
        self._stored(new)

    def tail(self, after: int) -> list[tuple[int, str]]:
        entries = self.store.rows.after(max(after, self.store.base), TAIL_PAGE)
        self.check()
        return entries

    async def _pull(self, name: str) -> None:
        """Copies whatever the member has stored and we have not."""
        if name == self.mesh.name:
            return self.check()
        rows = self.store.rows
        while entries := await self.mesh.ask(name, Tail(self.nonce, self.cursors[name])):
            lacking = [key for _, key in entries if rows.position_of(key) is None]
            async for records in fetch(self.mesh, name, self.nonce, lacking):
                await self.accept(records)
            for _, key in entries:
                if (rows.position_of(key) or 0) > self._settled:
                    self._holders[key].add(name)
            self.cursors[name] = entries[-1][0]
            if len(entries) < TAIL_PAGE:
                break
        return None

    def pull_soon(self, name: str) -> None:
        self._pulls[name].start()

    async def _settle(self) -> int:
        """Copies a majority's new records, and writes back any that may not be on a majority yet.

        Every majority has a holder of each acknowledged record. And a record must be on a majority before a
        reader sees it, or a later reader might not.
        """
        await self.quorum(lambda name: self._pulls[name]())
        fresh = self.store.rows.after(self._settled)
        self.check()
        await self._write_back([key for _, key in fresh if len(self._holders[key]) < self.epoch.majority])
        for position, key in fresh:
            self._settled = position
            del self._holders[key]
        return self._settled

    async def settle_only(self, prefixes: tuple[str, ...]) -> int:
        """As `settle`, for the keys with these prefixes. It waits for a disk only if one of those is new.

        A record that was acknowledged or shown is on one of any majority. So either we have settled it, or
        the survey lists it. Then any run of `settle` that takes it in will do, even one that began earlier.
        """
        if (keys := await self._survey()) is None:
            return await self.settle()
        keys = [key for key in keys if key.startswith(prefixes)]
        if keys and (running := self.settle.latest) and not running.done():
            await asyncio.shield(running)
        return await self.settle() if self._unsettled_among(keys) else self._settled

    def _unsettled_among(self, keys: Sequence[str]) -> list[str]:
        unsettled = [key for key in keys if not self._is_within(key, self._settled)]
        self.check()
        return unsettled

    async def _unsettled(self) -> list[str] | None:
        """The keys beyond our settled position, here or on a majority, unless they are too many."""
        tails = await self.quorum(self._tail_of)
        ours = [key for _, key in self.store.rows.after(self._settled)]
        theirs = self._unsettled_among([key for tail in tails for _, key in tail])
        return ours + theirs if max(map(len, tails)) < TAIL_PAGE else None

    async def _tail_of(self, name: str) -> list[tuple[int, str]]:
        if name == self.mesh.name:
            return []
        return await self.mesh.ask(name, Tail(self.nonce, self.cursors[name]))

    async def _write_back(self, keys: Sequence[str]) -> None:
        async for records in fetch(self.mesh, self.mesh.name, self.nonce, keys):
            await self.put(records)
