"""One replica of the ledger. All its I/O goes through the interfaces in `seams`, so it can be simulated.

The times and limits here are judgements, which trade riding out a short fault against failing over soon.
"""

import asyncio
from collections.abc import AsyncIterable, Awaitable, Callable, Collection
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import TypeVar

from fedeffect.ledger import epoch as rules
from fedeffect.ledger.catch_up import BucketHashes, CatchUp, Index
from fedeffect.ledger.copies import Copies, Hold
from fedeffect.ledger.epoch import Epoch, Heartbeat
from fedeffect.ledger.errors import DiskFull, Unavailable
from fedeffect.ledger.interface import ReplicaStatus, View
from fedeffect.ledger.membership import BEAT_S, Membership
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.paxos import PaxosRequest, Vote
from fedeffect.ledger.record import RELEASE, Record, check_digest, check_record
from fedeffect.ledger.rows import StoreView
from fedeffect.ledger.seams import Disk, Files
from fedeffect.ledger.shortages import despite_shortages
from fedeffect.ledger.store import Store
from fedeffect.ledger.tasks import log
from fedeffect.ledger.term import Fetch, Put, Tail, Term
from fedeffect.ledger.timeline import era_of, last_fork

T = TypeVar("T")

GRACE_S = 1.0
"""Callers wait through a change of epoch. Once service has stopped for this long, they are refused."""
LARGE_BYTES = 1 << 17
"""A judgement. Larger records are written one at a time, since many at once jam a slow link."""
PATIENCE_S = 4.0
"""The longest that one call is retried."""
RETRY_S = 0.02
EXAMINE_S, HUNG_S = 1.0, 3.0
"""How often the disk is examined, and how long that may take."""
REPORT_S = 10.0
DECISIONS_AT_ONCE = 8
"""With no limit, a thousand at once would all be late (journal/coordinator-speed.md)."""
DIFFERENT = "hold different histories; move away those that are wrong, and start their coordinators again"
HUNG = "its disk does not answer"
FOREIGN = "this data folder is another network's; move it away, and start the coordinator again"


class Replica:
    """Implements `Ledger`, whose docstrings say what each method promises."""

    def __init__(self, mesh: Mesh, store: Store, disk: Disk, files: Files) -> None:
        self.mesh, self.store, self._disk = mesh, store, disk
        self.want(mesh.wanted)
        self.membership = Membership(mesh, store, disk, self._serve)
        self.copies = Copies(mesh, files, store.rows, lambda: list(self.membership.heard))
        self._clock = asyncio.get_running_loop().time
        self._deciding = asyncio.Semaphore(DECISIONS_AT_ONCE)
        self._sending_large = asyncio.Lock()
        self._disk_fault: str | None = None
        self._catch_up_fault: str | None = None
        self._rivals: list[str] = []
        self._shown = 0
        self.has_retracted = False
        self._term: Term | None = None
        self._served_at = self._report_at = -float("inf")
        self._news = asyncio.Event()
        mesh.serve(BucketHashes, lambda ask: disk(store.first_sums, ask.nonce))
        mesh.serve(Index, lambda ask: disk(store.first_index, ask.nonce, ask.buckets))
        mesh.serve(Fetch, self._fetch)
        mesh.serve(Tail, self._tail)
        mesh.serve(PaxosRequest, self._vote)
        mesh.serve(Put, lambda ask: self._current(ask.nonce).accept(ask.records))
        mesh.serve(Hold, lambda ask: self.copies.hold(self._current(ask.nonce), ask))

    async def start(self) -> None:
        await self.copies.take_stock()
        self.membership.start()
        for work in (
            self._follow,
            self._examine_disk,
            self.copies.replenish_forever,
            self.copies.scrub_forever,
        ):
            self.mesh.tasks.spawn(despite_shortages(work))

    def want(
        self,
        wanted: Collection[str],
        veterans: Collection[str] = (),
        leaving: Collection[str] = (),
        listed_in: str = "",
    ) -> None:
        """Takes a new list, as `LedgerConfig` has it. A backup is restored among those who have voted."""
        mesh, store = self.mesh, self.store
        self._listed_in = listed_in
        self._look_for_list()
        is_informed = store.trusted or store.listed
        mesh.leaving = tuple(name for name in leaving if not is_informed or name in store.origin.voters)
        mesh.change(wanted=wanted, veterans=veterans)
        store.presumed = tuple(
            mesh.veterans if store.origin.restored else sorted({*mesh.wanted, *mesh.leaving})
        )
        if not store.trusted:
            mesh.change(voters=store.standing().voters)

    def _look_for_list(self) -> None:
        self.store.listed = self.store.rows.position_of(self._listed_in) is not None

    # Epochs

    async def _serve(self, epoch: Epoch) -> None:
        if rules.is_foreign(self.store.standing(), epoch):
            log.error(FOREIGN)
            self.membership.able = False
            await asyncio.Future()
        while rules.overrules(epoch, self.mesh.name, self.membership.standings(), self.mesh.wanted):
            self.membership.able = False
            await asyncio.sleep(BEAT_S)
        while not await self._catch_up(epoch):
            await asyncio.sleep(RETRY_S if self.membership.able else BEAT_S)
        self.copies.note_install()
        self._look_for_list()
        self.mesh.leaving = ()
        self.mesh.change(voters=epoch.voters, veterans=epoch.voters)
        self._look_for_rivals()
        if self.mesh.name not in epoch.voters:
            log.info("caught up in epoch %d, without a vote", epoch.number)
            await asyncio.Future()
        self._term = term = Term(epoch, self.mesh, self.store, self._disk, self._note_stored)
        self._news.set()
        log.info("caught up in epoch %d", epoch.number)
        try:
            await asyncio.Future()
        finally:
            term.end()

    async def _catch_up(self, epoch: Epoch) -> bool:
        """One attempt, given up as soon as a donor falls silent or a better one appears."""
        membership = self.membership

        def caught_up() -> list[str]:
            return [name for name, heartbeat in membership.heard.items() if heartbeat.caught_up_in(epoch)]

        def note_progress() -> None:
            if membership.epoch is epoch:
                membership.able = True

        self.store.check_sealed(epoch.nonce)
        donors = [self.mesh.random.choice(caught_up())] if caught_up() else epoch.sources
        work = CatchUp(epoch, donors, self.mesh, self.store, self._disk, self.copies)
        attempt = self.mesh.tasks.spawn(work.run(note_progress, [*membership.heard]))
        try:
            while not (await asyncio.wait([attempt], timeout=BEAT_S))[0]:
                if work.progress and self._clock() > self._report_at:
                    log.info("catching up: %s", work.progress)
                    self._report_at = self._clock() + REPORT_S
                membership.progress = work.progress
                if work.installing:
                    continue
                if not {*donors} <= {self.mesh.name, *membership.heard}:
                    raise Unavailable("a donor has fallen silent")
                if donors is epoch.sources and caught_up():
                    return False
            attempt.result()
        except Unavailable as error:
            log.debug("catching up in epoch %d: %s", epoch.number, error)
            membership.able, self._catch_up_fault = False, str(error)
            return False
        finally:
            attempt.cancel()
            membership.progress = ""
            if work.first_dropped <= self._shown:
                self.has_retracted = True
                self._news.set()
        self._catch_up_fault = None
        note_progress()
        return True

    def _current(self, nonce: str | None = None) -> Term:
        if self._term is None or nonce not in (None, self._term.nonce):
            raise Unavailable(f"{self.mesh.name} is not serving in this epoch")
        self._term.check()
        return self._term

    async def _fetch(self, request: Fetch) -> list[Record]:
        records = self.store.rows.some_records(request.keys)
        self.store.check_sealed(request.nonce)
        return records

    async def _tail(self, request: Tail) -> list[tuple[int, str]]:
        return self._current(request.nonce).tail(request.after)

    async def _vote(self, request: PaxosRequest) -> Vote:
        return self._current(request.nonce).paxos.vote(request)

    def _note_stored(self, records: list[Record]) -> None:
        if records:
            self._news.set()
            self.copies.note_records(records)

    def _look_for_rivals(self) -> None:
        """A wrong disk may have begun to serve before it heard of the others. Then it stops."""
        own = self.store.standing()
        self._rivals = rules.rivals(own, self.membership.standings(), self.mesh.wanted) if own.trusted else []

    async def _follow(self) -> None:
        """Fetches the records that a majority stored without us, so that no replica stays behind."""
        while True:
            self._look_for_rivals()
            if self._serving():
                self._served_at = self._clock()
                assert self._term is not None
                for name, heartbeat in self._allies(self._term.epoch).items():
                    if heartbeat.position > self._term.cursors[name]:
                        self._term.pull_soon(name)
            await asyncio.sleep(BEAT_S)

    async def _examine_disk(self) -> None:
        async def examine() -> None:
            await self._disk.examine()
            await self.copies.files.examine()

        while True:
            examination = self.mesh.tasks.spawn(examine())
            for _ in range(round(HUNG_S / EXAMINE_S)):  # in steps, so that a pause of the machine counts once
                await asyncio.wait([examination], timeout=EXAMINE_S)
            if not examination.done():
                log.error(HUNG)
                self._disk_fault, self.membership.hung = HUNG, True
            try:
                await examination
                self._disk_fault = None
            except Unavailable as error:
                if str(error) != self._disk_fault:
                    log.error("%s", error)
                self._disk_fault = str(error)
            self.membership.hung = False
            await asyncio.sleep(EXAMINE_S)

    def _allies(self, epoch: Epoch) -> dict[str, Heartbeat]:
        heard = self.membership.heard.items()
        return {
            name: heartbeat
            for name, heartbeat in heard
            if name in epoch.voters and heartbeat.caught_up_in(epoch)
        }

    def _serving(self) -> tuple[str, ...]:
        epoch = self.membership.epoch
        if epoch is None or self._term is None or self._term.epoch is not epoch or not self.store.sound:
            return ()
        allies = self._allies(epoch)
        can_step_aside = (
            self.membership.hung and sum(not ally.hung for ally in allies.values()) >= epoch.majority
        )
        if self._rivals or can_step_aside:
            return ()
        return tuple(sorted([self.mesh.name, *allies])) if len(allies) + 1 >= epoch.majority else ()

    @property
    def era(self) -> str:
        return era_of(self.store.origin.timeline)

    @property
    def fork(self) -> str:
        return last_fork(self.store.origin.timeline)

    def status(self) -> ReplicaStatus:
        serving = self._serving()
        write_s = min(self._term.writes_s) if self._term else 0.0
        reason = None if serving else self._trouble()
        fault = self._disk_fault
        network = "".join(self.store.origin.timeline[:1])
        behind = {name: each.progress for name, each in self.membership.heard.items() if each.progress}
        name, voters, installed = self.mesh.name, self.mesh.voters, self.store.installed
        return ReplicaStatus(name, voters, serving, installed, reason, write_s, network, fault, behind)

    def _trouble(self) -> str:
        mesh, standings, awaited = self.mesh, self.membership.standings(), self.membership.awaited()
        own = standings[mesh.name]
        silent = ", ".join(
            sorted({*mesh.voters, *awaited, *rules.needed(own, mesh.wanted)} - standings.keys())
        )
        try:
            self.store.check_sound()
        except Unavailable as error:
            return str(error)
        if self.membership.epoch and rules.is_foreign(own, self.membership.epoch):
            return FOREIGN
        if self.membership.hung:
            return HUNG
        if self.membership.held:
            return "it is starting"
        if self._rivals:
            return f"its data folder and that of {', '.join(self._rivals)} {DIFFERENT}"
        if mesh.name not in mesh.wanted:
            return "it has been taken out of the network; stop it"
        if mesh.name not in mesh.voters and not self.membership.progress:
            return "it has caught up, and will vote once every new coordinator has"
        if len(standings.keys() & {*mesh.voters}) < mesh.majority:
            return f"no majority of coordinators answers; waiting for {silent}"
        if self.membership.alive() or rules.sources(standings, awaited, wanted=mesh.wanted):
            cause = f", which has failed so far: {self._catch_up_fault}" if self._catch_up_fault else ""
            progress = f"; {self.membership.progress}" if self.membership.progress else ""
            return f"catching up with the other coordinators{progress or cause}"
        if silent:
            return f"a majority has restarted, and a restarted disk may be old; waiting for {silent}"
        if sum(standing.installed > 0 for standing in standings.values()) >= mesh.majority:
            return f"the coordinators' data folders {DIFFERENT}"
        return "most coordinators' data folders are empty; put them back, or restore a backup"

    async def ready(self) -> None:
        while not self._serving():
            await asyncio.sleep(RETRY_S)

    async def _patiently(self, attempt: Callable[[Term], Awaitable[T]]) -> T:
        deadline = self._clock() + PATIENCE_S
        while True:
            if self._rivals or (not self._serving() and self._clock() - self._served_at > GRACE_S):
                raise Unavailable(self._trouble())
            try:
                return await attempt(self._current())
            except DiskFull:
                raise
            except Unavailable:
                if self._clock() > deadline:
                    raise
            await asyncio.sleep(RETRY_S)

    # Records

    async def create(
        self, key: str, value: bytes, files: Collection[str] = (), working_files: Collection[str] = ()
    ) -> bytes:
        record = check_record(Record(key, value, (*sorted(set(files)),), (*sorted(set(working_files)),)))
        async with self._sending_large if record.size() > LARGE_BYTES else nullcontext():
            return (await self._patiently(partial(self._create, record))).value

    async def _create(self, proposal: Record, term: Term) -> Record:
        if self.has_retracted:
            raise Unavailable(
                "it is starting afresh, as this write may rest on records that it has set aside"
            )
        record = term.held(proposal.key)
        if record is None:
            if not proposal.key.startswith(RELEASE):  # a release is how space comes back
                self.copies.files.check_room()
            if proposal.needs():
                await self._spread(proposal, term)
            async with self._deciding:
                record = await term.paxos.decide(proposal)
        await term.put([record])
        return record

    async def _spread(self, record: Record, term: Term) -> None:
        """Files reach a majority before the record is even proposed, so no reader ever waits for them."""
        request = Hold(term.nonce, self.mesh.name, record.key, record.needs())
        await self.copies.demand(request.digests)

        async def hold(name: str) -> None:
            while not await self.mesh.ask(name, request) and not term.held(record.key):
                pass

        await term.quorum(hold)

    async def release(self, key: str) -> None:
        if await self.get(key) is None:
            raise KeyError(key)
        await self._patiently(partial(self._create, Record(RELEASE + key, b"")))

    async def view(self) -> View:
        return await self.view_of("")

    async def view_of(self, *prefixes: str) -> View:
        return self._show(await self._patiently(lambda term: term.settle_only(prefixes)))

    def _show(self, position: int) -> View:
        self._shown = max(self._shown, position)
        return StoreView(self.store.rows, position)

    async def view_after(self, position: int) -> View:
        while True:
            while self.store.rows.position() <= position and not self.has_retracted:
                self._news.clear()
                await self._news.wait()
            if (
                settled := await self._patiently(lambda term: term.settle())
            ) > position or self.has_retracted:
                return self._show(settled)

    async def get(self, key: str) -> bytes | None:
        return (await self.view()).get(key)

    async def scan(self, prefix: str) -> list[tuple[str, bytes]]:
        return (await self.view()).scan(prefix)

    # Files

    async def put_file(self, content: bytes | AsyncIterable[bytes]) -> str:
        return await self.copies.add(content)

    async def read_file(self, digest: str) -> bytes:
        while (content := await self.copies.files.read(check_digest(digest))) is None:
            await self.copies.demand([digest])
        return content

    async def small_files(self, digests: Collection[str]) -> dict[str, bytes]:
        found = await self.copies.files.read_small([*map(check_digest, digests)])
        return {digest: content for digest, content in found.items() if content is not None}

    async def file_path(self, digest: str) -> Path:
        return (await self.file_paths([digest]))[digest]

    async def file_paths(self, digests: Collection[str], *, checked: bool = True) -> dict[str, Path]:
        await (self.copies.ensure_sound if checked else self.copies.demand)([*map(check_digest, digests)])
        return {digest: self.copies.files.path(digest) for digest in digests}

    async def fetch_files(self, digests: Collection[str], holder: str) -> Collection[str]:
        return await self.copies.download([*map(check_digest, digests)], [holder])

    async def copy_files(self, digests: Collection[str], holder: str) -> Collection[str]:
        return await self.copies.secure([*map(check_digest, digests)], [holder])

    async def collect(self, keep: Collection[str] = ()) -> int:
        return await self._patiently(lambda term: self.copies.collect(term, keep))
