"""Keeps this replica's copies of files: fetches those it needs, repairs damage, and drops the rest."""

import asyncio
from collections.abc import AsyncIterable, Callable, Collection, Iterable, Sequence
from contextlib import suppress

from fedeffect.ledger.interface import MissingFile, Unavailable
from fedeffect.ledger.mesh import CALL_S, Mesh
from fedeffect.ledger.record import RELEASE, Record
from fedeffect.ledger.rows import Rows
from fedeffect.ledger.seams import SHELVES, Files, Request
from fedeffect.ledger.tasks import Shared, for_each, log, pages
from fedeffect.ledger.term import Term

AT_ONCE = 8
PAGE = 32
"""Files checked in one trip to a thread. The trip costs more than hashing a summary does."""
MAX_OFFERS = 20_000
OFFERS_AT_ONCE = 64
"""They are mostly summaries, which the transport fetches together."""
GLANCE_S = 0.25
RETRY_S = 2.0
SCRUB_PAUSE_S = 30.0
SCRUB_REST = 30
"""The scrubber rests this many times as long as it works."""


class Offer(Request[None], frozen=True):
    """A hint that a record may soon name these files, so that copying them is not left until then."""

    holder: str
    digests: tuple[str, ...]


class Hold(Request[bool], frozen=True):
    """Keep these files durably, for a record that is about to be proposed. False means "ask again"."""

    nonce: str
    holder: str
    key: str
    digests: tuple[str, ...]


class Absent(MissingFile):
    def __init__(self, digest: str, denied_by: Collection[str]) -> None:
        super().__init__([digest])
        self.denied_by = denied_by


class Copies:
    def __init__(self, mesh: Mesh, files: Files, rows: Rows, heard: Callable[[], Collection[str]]) -> None:
        self._mesh, self.files, self._rows, self._heard = mesh, files, rows, heard
        self.wanted: dict[str, None] = {}
        """Files that our records name, and that we may lack."""
        self._offered: dict[str, str] = {}
        self._outbox: list[str] = []
        self._loose: set[str] = set()
        """Files here that may be unneeded."""
        self._doomed: set[str] = set()
        """Files that were unneeded at the last collection, and that nothing has named since."""
        self._holds: dict[Hold, asyncio.Task[None]] = {}
        self._downloads: dict[str, asyncio.Task[None]] = {}
        self._deleting = asyncio.Lock()
        self._advertise = Shared(mesh.tasks, self._send_offers)
        self._replenish = Shared(mesh.tasks, self._fetch_outstanding)
        mesh.serve(Offer, self._note_offer)

    # Getting files

    async def add(self, content: bytes | AsyncIterable[bytes]) -> str:
        self.files.check_room()
        digest = await self.files.put(content)
        self._loose.add(digest)
        await self.spare([digest])
        if not self.files.has(digest):
            raise Unavailable("the file was collected as it arrived; send it again")
        self._outbox.append(digest)
        self._advertise.start()
        return digest

    async def _send_offers(self) -> None:
        offer, self._outbox = Offer(self._mesh.name, tuple(self._outbox)), []
        for name in self._heard():
            self._mesh.tasks.spawn(self._mesh.ask(name, offer))
        await asyncio.sleep(0.02)

    async def _note_offer(self, offer: Offer) -> None:
        if len(self._offered) < MAX_OFFERS:
            self._offered.update(dict.fromkeys(offer.digests, offer.holder))
            self._replenish.start()

    async def download(self, digest: str, likely: Sequence[str] = ()) -> None:
        """Raises `Absent`, which names the replicas that said, after this call began, they have no copy."""
        if earlier := self._downloads.get(digest):
            with suppress(Absent):
                return await asyncio.shield(earlier)
        if digest not in self._downloads:
            self._downloads[digest] = self._mesh.tasks.spawn(self._download(digest, likely))
        return await asyncio.shield(self._downloads[digest])

    async def _download(self, digest: str, likely: Sequence[str]) -> None:
        denied_by = [self._mesh.name]
        try:
            if self.files.has(digest):  # it arrived while this waited its turn
                return None
            self.files.check_room()
            offered = [self._offered[digest]] if digest in self._offered else []
            for name in dict.fromkeys((*likely, *offered, *self._heard())):
                with suppress(Unavailable):
                    if name in denied_by:
                        continue
                    if await self._copy_from(name, digest):
                        return self._loose.add(digest)
                    denied_by.append(name)
            raise Absent(digest, denied_by)
        finally:
            del self._downloads[digest]

    async def _copy_from(self, name: str, digest: str) -> bool:
        """Gives up on a peer once it falls silent, which is sooner than the transport would."""
        copy = self._mesh.tasks.spawn(self._mesh.transport.copy_file(name, digest))
        while not (await asyncio.wait([copy], timeout=GLANCE_S))[0]:
            if name not in self._heard():
                copy.cancel()
                raise Unavailable(f"{name} has fallen silent")
        return copy.result()

    async def demand(self, digest: str, likely: Sequence[str] = ()) -> None:
        """Downloads a file. Only a majority can say that no record names it."""
        try:
            await self.download(digest, likely)
        except Absent as absent:
            if len(absent.denied_by) >= self._mesh.majority:
                raise
            raise Unavailable(f"too few replicas answer to find the file {digest}") from None

    async def ensure_sound(self, digests: Sequence[str], likely: Sequence[str] = ()) -> None:
        unsound: list[str] = []

        async def check(page: Sequence[str]) -> None:
            unsound.extend(await self.files.unsound(page))

        await for_each(pages(digests, PAGE), check, AT_ONCE // 2)
        await for_each(unsound, lambda digest: self.demand(digest, likely), AT_ONCE)

    # Holding files for a record

    async def hold(self, term: Term, request: Hold) -> bool:
        if request not in self._holds:
            self._holds[request] = self._mesh.tasks.spawn(self._secure(request))
        task = self._holds[request]
        await asyncio.wait([task], timeout=CALL_S / 2)
        term.check()
        if task.done() and (error := task.exception()):
            self._holds.pop(request, None)
            raise Unavailable(str(error)) if isinstance(error, MissingFile) else error
        return task.done()

    async def _secure(self, request: Hold) -> None:
        await self.spare(request.digests)
        await self.ensure_sound(request.digests, [request.holder])
        await self.files.flush()

    async def spare(self, digests: Iterable[str] | None = None) -> None:
        """Takes files (or all of them) off the next collection, and waits out one that has begun."""
        self._doomed.difference_update(self._doomed.copy() if digests is None else digests)
        async with self._deleting:
            pass

    def note_install(self) -> None:
        """Whatever was held for an earlier epoch is now named by a record, or never will be."""
        self._holds.clear()

    def note_records(self, records: Iterable[Record]) -> None:
        for record in records:
            self._doomed.difference_update(record.needs())
            self.wanted.update(dict.fromkeys(record.needs()))
            if record.key.startswith(RELEASE) and (freed := self._rows.record(record.key[1:])):
                self._loose.update(freed.working_files)
        self._holds = {h: task for h, task in self._holds.items() if self._rows.position_of(h.key) is None}
        if self.wanted:
            self._replenish.start()

    async def collect(self, term: Term, keep: Collection[str]) -> int:
        """The read in between proves that the release which doomed a file is durable."""
        async with self._deleting:
            due = self._doomed.copy()
        await term.settle()
        async with self._deleting:
            term.check()
            kept = {*keep, *(digest for hold in self._holds for digest in hold.digests)}
            victims = sorted((due & self._doomed) - kept)
            self._loose = {digest for digest in self._loose if not self._rows.pinned(digest)}
            self._loose.difference_update(victims)
            self._doomed = self._loose - kept
            await self.files.remove(victims)
        return len(victims)

    # Background work

    async def _fetch_outstanding(self) -> None:
        async def fetch(digest: str) -> None:
            if digest in self._offered or self._rows.pinned(digest):
                try:
                    await self.download(digest)
                except Absent:
                    return
            self.wanted.pop(digest, None)

        offered, named = list(self._offered), list(self.wanted)
        try:
            lacking = await self.files.lacking([*named, *offered])
            for digest in set(named).difference(lacking):
                self.wanted.pop(digest, None)
            await for_each(lacking, fetch, AT_ONCE // 2 if named else OFFERS_AT_ONCE)
        finally:
            for digest in offered:
                del self._offered[digest]

    async def replenish_forever(self) -> None:
        while True:
            await asyncio.sleep(RETRY_S)
            if self.wanted:
                with suppress(Unavailable):
                    await self._replenish()

    async def survey(self, shelf: str) -> list[str]:
        """Compares a shelf with the records, and returns the needed files that are on it."""
        present = set(await self.files.shelf(shelf))
        pinned = self._rows.pins(shelf)
        self.wanted.update((digest, None) for digest in pinned if digest not in present)
        self._loose.update(present.difference(pinned))
        return [digest for digest in pinned if digest in present]

    async def scrub_forever(self) -> None:
        """Finds damage that no reader has met, before a second copy can fail too."""
        clock = asyncio.get_running_loop().time
        while True:
            for shelf in SHELVES:
                with suppress(Unavailable):
                    for digests in pages(await self.survey(shelf), PAGE):
                        began = clock()
                        for digest in await self.files.unsound(digests):
                            log.warning("the file %s is damaged; fetching another copy", digest)
                            self.wanted[digest] = None
                        await asyncio.sleep(min(SCRUB_PAUSE_S, SCRUB_REST * (clock() - began)))
            await asyncio.sleep(SCRUB_PAUSE_S)
