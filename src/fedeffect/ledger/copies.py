"""Keeps this replica's copies of files: fetches those it needs, repairs damage, and drops the rest.

The sizes and times here are judgements, which trade prompt repair against load on the disk and the event
loop.
"""

import asyncio
from collections.abc import AsyncIterable, Callable, Collection, Iterable, Sequence
from contextlib import suppress

from fedeffect.ledger.errors import MissingFile, Unavailable
from fedeffect.ledger.mesh import CALL_S, Mesh
from fedeffect.ledger.record import RELEASE, Record
from fedeffect.ledger.rows import Queries, StoreDamaged
from fedeffect.ledger.seams import SHELVES, Files, Request
from fedeffect.ledger.tasks import SharedRun, log, pages
from fedeffect.ledger.term import Term

PAGE = 32
BATCH = 256
"""Files that are fetched as one piece of work."""
POLL_S, PATIENCE_S = 0.05, 0.25
"""A download from a replica whose heartbeats have stopped is given up after `PATIENCE_S`, which is sooner
than the transport would time out."""
RECENT_FILES = 1000
"""About this many of the latest records' files are checked and synced at each start."""
SURVEY_PAGE, SURVEY_FIRST_S = 2000, 0.2
"""Digests read in one query, and how long a start waits for the scan of all files."""
COLLECT_PAGE = 64
"""Files that are collected at once. Uploads wait meanwhile, and a busy network leaves 50,000 each time."""
RETRY_S = 2.0
SCRUB_PAUSE_S = 30.0
SCRUB_REST = 30
"""The scrubber rests this many times as long as it works."""


class Hold(Request[bool], frozen=True):
    """Keep these files durably, for a record that is about to be proposed. False means "ask again"."""

    nonce: str
    holder: str
    key: str
    digests: tuple[str, ...]


Denials = dict[str, set[str]]
"""For each file that could not be got, the replicas that said that they have no copy."""


class Copies:
    def __init__(self, mesh: Mesh, files: Files, rows: Queries, heard: Callable[[], Collection[str]]) -> None:
        self._mesh, self.files, self._rows, self._heard = mesh, files, rows, heard
        self.wanted: dict[str, None] = {}
        """Files that our records name, and that we may lack or may not have synced."""
        self.caught_up_with: set[str] = set()
        """Files that were secured for the next install. Nothing is collected before that."""
        self._maybe_unneeded: set[str] = set()
        self._first_survey: asyncio.Task[None] | None = None
        self._marked: set[str] = set()
        """Files that the last collection marked for deletion, and that nothing has named since."""
        self._holds: dict[Hold, asyncio.Task[None]] = {}
        self._downloads: dict[str, asyncio.Task[Denials]] = {}
        self._deleting = asyncio.Lock()
        self._replenish = SharedRun(mesh.tasks, self._fetch_wanted)

    # Getting files

    async def add(self, content: bytes | AsyncIterable[bytes]) -> str:
        self.files.check_room()
        digest = await self.files.put(content)
        self._maybe_unneeded.add(digest)
        await self.spare([digest])
        if not self.files.has(digest):
            raise Unavailable("the file was collected as it arrived; send it again")
        return digest

    async def download(self, digests: Collection[str], likely: Sequence[str] = ()) -> Denials:
        """Fetches the files that are not here, asking the `likely` replicas first. A denial counts only if it
        was given after this call began."""
        if earlier := self._downloads_of(digests):
            await asyncio.wait(earlier)
        lacking = await self.files.lacking(digests)
        for batch in pages([digest for digest in lacking if digest not in self._downloads], BATCH):
            self._downloads.update(
                dict.fromkeys(batch, self._mesh.tasks.spawn(self._download(batch, likely)))
            )
        denials: Denials = {}
        for task in self._downloads_of(lacking):
            denials |= await asyncio.shield(task)
        return {digest: denials[digest] for digest in lacking if digest in denials}

    def _downloads_of(self, digests: Iterable[str]) -> list["asyncio.Task[Denials]"]:
        return [*dict.fromkeys(self._downloads[digest] for digest in digests if digest in self._downloads)]

    async def _download(self, digests: Sequence[str], likely: Sequence[str]) -> Denials:
        """Asks one replica after another, and does not wait for one whose heartbeat is overdue."""
        mesh, clock = self._mesh, asyncio.get_running_loop().time
        missing: Denials = {digest: {mesh.name} for digest in digests}
        unasked = [name for name in dict.fromkeys((*likely, *self._heard())) if name != mesh.name]
        copies: dict[asyncio.Task[None], str] = {}
        asked_at: dict[str, float] = {}

        async def copy_from(name: str) -> None:
            denied = set(await mesh.transport.copy_files(name, asked := list(missing)))
            for digest in asked:
                if digest not in denied:
                    missing.pop(digest, None)
                elif digest in missing:
                    missing[digest].add(name)

        def is_awaited(name: str) -> bool:
            """A long download delays heartbeats itself, and would cost more to repeat."""
            return mesh.is_prompt(name, max(clock() - asked_at[name] - PATIENCE_S, 0))

        try:
            self.files.check_room()
            while missing and (unasked or copies):
                if unasked and not any(map(is_awaited, copies.values())):
                    unasked.remove(name := max(unasked, key=mesh.is_prompt))
                    copies[mesh.tasks.spawn(copy_from(name))], asked_at[name] = name, clock()
                await asyncio.wait(copies, timeout=POLL_S, return_when=asyncio.FIRST_COMPLETED)
                for copy, name in list(copies.items()):
                    if copy.done() or (name not in self._heard() and clock() - asked_at[name] > PATIENCE_S):
                        copy.cancel()
                        del copies[copy]
            return {digest: names for digest, names in missing.items() if not self.files.has(digest)}
        finally:
            for copy in copies:
                copy.cancel()
            self._maybe_unneeded.update(digests)
            for digest in digests:
                del self._downloads[digest]

    async def demand(self, digests: Collection[str], likely: Sequence[str] = ()) -> None:
        """Downloads files, or raises. A file is `MissingFile` only if a majority of voters lack it."""
        denials = await self.download(digests, likely)
        voters, majority = set(self._mesh.voters), self._mesh.majority
        if lost := [digest for digest, names in denials.items() if len(names & voters) >= majority]:
            raise MissingFile(lost)
        if denials:
            raise Unavailable(f"too few replicas answer to find the file {min(denials)}")

    async def ensure_sound(self, digests: Collection[str]) -> None:
        while digests := await self.files.unsound(digests):
            await self.demand(digests)

    async def secure(self, digests: Collection[str], likely: Sequence[str] = ()) -> Denials:
        """Makes these files durable on our disk, and returns those that could not be got."""
        denials: Denials = {}
        while unsound := await self.files.secure(digests):
            denials |= await self.download(unsound, likely)
            digests = [digest for digest in unsound if digest not in denials]
        return denials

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
        if denials := await self.secure(request.digests, [request.holder]):
            raise MissingFile(denials)

    async def spare(self, digests: Iterable[str] | None = None) -> None:
        """Takes files (or all of them) off the next collection, and waits out one that has begun."""
        self._marked.difference_update(self._marked.copy() if digests is None else digests)
        async with self._deleting:
            pass

    def note_install(self) -> None:
        """Whatever was held for an earlier epoch is now named by a record, or never will be."""
        self._holds.clear()
        self.caught_up_with.clear()

    def note_records(self, records: Iterable[Record]) -> None:
        secured = {
            (hold.key, hold.digests)
            for hold, task in self._holds.items()
            if task.done() and not task.cancelled() and not task.exception()
        }
        for record in records:
            self._marked.difference_update(record.needs())
            if (record.key, record.needs()) not in secured:
                self.wanted.update(dict.fromkeys(record.needs()))
            if record.key.startswith(RELEASE) and (freed := self._rows.record(record.key[1:])):
                self._maybe_unneeded.update(freed.working_files)
        self._holds = {h: task for h, task in self._holds.items() if self._rows.position_of(h.key) is None}
        if self.wanted:
            self._replenish.start()

    async def collect(self, term: Term, keep: Collection[str]) -> int:
        """Deletes the files that were marked last time, and marks those that are unneeded now.

        The majority read in between proves that the release which freed a file is durable.
        """
        if self._first_survey and not self._first_survey.done():
            await asyncio.wait([self._first_survey])
        async with self._deleting:
            due = self._marked.copy()
        await term.settle()
        if await self.files.is_being_copied():  # one that begins later cannot need those that are due
            return 0
        deleted = 0
        for page in pages(sorted(self._maybe_unneeded), COLLECT_PAGE):
            async with self._deleting:
                term.check()
                deleted += await self._collect(set(page), due, keep)
        return deleted

    async def _collect(self, page: set[str], due: set[str], keep: Collection[str]) -> int:
        pinned = set(filter(self._rows.pinned, page))
        held = {digest for hold in self._holds for digest in hold.digests}
        unneeded = {digest for digest in page - pinned - held if digest not in keep}
        victims = unneeded & due & self._marked
        self._maybe_unneeded -= pinned | victims
        self._marked -= page
        self._marked |= unneeded - victims
        present = sum(map(self.files.has, victims))  # a slow survey can name one that has since gone
        await self.files.remove(sorted(victims))
        return present

    # Background work

    async def _fetch_wanted(self) -> None:
        for batch in pages(list(self.wanted), BATCH):
            denials = await self.secure([digest for digest in batch if self._rows.pinned(digest)])
            for digest in set(batch) - denials.keys():
                self.wanted.pop(digest, None)

    async def replenish_forever(self) -> None:
        while True:
            await asyncio.sleep(RETRY_S)
            if self.wanted:
                with suppress(Unavailable):
                    await self._replenish()

    async def take_stock(self) -> None:
        """Notes which files the last run may have left unsynced or missing. A long scan goes on in the
        background."""
        with suppress(StoreDamaged):  # the replica will say so
            self.wanted.update(dict.fromkeys(self._rows.latest_pins(RECENT_FILES)))

        async def survey_all() -> None:
            for shelf in SHELVES:
                await self.survey(shelf)

        self._first_survey = self._mesh.tasks.spawn(survey_all())
        await asyncio.wait([self._first_survey], timeout=SURVEY_FIRST_S)

    async def survey(self, shelf: str) -> list[str]:
        """Compares a shelf with the records, and returns the needed files that are on it."""
        unnamed, needed, after = set(await self.files.shelf(shelf)), [], ""
        while pinned := self._rows.pins(shelf, after, SURVEY_PAGE):
            self.wanted.update((digest, None) for digest in pinned if digest not in unnamed)
            needed += [digest for digest in pinned if digest in unnamed]
            unnamed.difference_update(pinned)
            after = pinned[-1]
            await asyncio.sleep(0)
        self._maybe_unneeded.update(unnamed)
        return needed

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
