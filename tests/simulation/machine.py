"""A simulated machine: a disk that can be slow, full, rolled back or emptied, and a replica on it.

Only the seams are simulated. The replica and its SQLite store are the production code.
"""

import asyncio
import copy
import errno
import hashlib
import sqlite3
from contextlib import closing, suppress
from types import SimpleNamespace

from fedeffect.ledger import DiskFull, Unavailable
from fedeffect.ledger.doubts import Doubts
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.replica import Replica
from fedeffect.ledger.rows import SCHEMA, Queries
from fedeffect.ledger.store import Origin, Store
from tests.simulation.loop import now


def digest_of(content):
    return hashlib.sha256(content).hexdigest()


class Memory:
    """What outlasts a coordinator's process, but not a power cut."""

    seen = None

    def read(self):
        return self.seen

    def write(self, seen):
        self.seen = seen


class Machine:
    def __init__(self, world, name):
        self.world, self.name, self.run = world, name, None
        self.db = sqlite3.connect(":memory:")
        self.db.executescript(SCHEMA)
        self._blank = self.db.serialize(), {}
        (store := Store(self.db, self.db, "")).found()
        store.describe(Origin(("ours",)))
        self.files, self.unflushed = {}, set()
        self.images, self.set_aside = [self.image()], []
        self.rolled_back, self.rotted = False, set()
        self.disk_s, self.full, self.paused_until = 0.001, False, 0.0
        self.hung = False
        self.wanted, self.veterans, self.leaving = (), (), ()
        self.listed_in, self.memory = "", Memory()
        self.failing_syncs, self.doubted = set(), Folder()
        self.called_clean = set()
        """Files whose failed sync has been reported. As on Linux, another passes and writes nothing."""
        self.uncommitted = None
        """The store as its last commit would have left it, if that failed. The log may still have it."""

    def image(self):
        kept = {d: c for d, c in self.files.items() if self.has_file(d)}
        return self.db.serialize(), kept

    def load(self, image=None):
        """Puts back an earlier disk, or a blank one. The machine is down."""
        records, files = image or self._blank
        self.db.deserialize(records)
        self.files, self.unflushed, self.rolled_back = dict(files), set(), True
        self.called_clean, self.uncommitted, self.doubted.exists = set(), None, False
        self.doubted.clear()

    def vanish(self):
        """The data folder is deleted. A running replica still has its database open."""
        self.db = sqlite3.connect(":memory:")
        self.load()

    def has_file(self, digest):
        """Whether a sound copy would survive a power loss."""
        return (
            digest in self.files and digest not in self.unflushed and digest_of(self.files[digest]) == digest
        )

    def value(self, key):
        record = Queries(self.db).record(key)
        return record and record.value

    def origin(self):
        return Store(self.db, self.db, "").origin

    @property
    def damaged(self):
        self.rotted = {digest for digest in self.rotted if not self.has_file(digest)}
        return self.rolled_back or bool(self.rotted)

    def boot(self):
        if self.run is None:
            self.run = Run(self)

    def crash(self, power_loss=False):
        if self.run:
            self.run.stop()
        self.run, self.paused_until = None, 0.0
        if self.uncommitted and self.world.random.random() < 0.7:
            self.db.deserialize(self.uncommitted)
            self.world.tally["failed commits that came back"] += 1
        self.uncommitted = None
        if power_loss:
            self.called_clean, self.doubted, self.memory = set(), Folder(), Memory()
            for digest in sorted(self.unflushed):
                if (fate := self.world.random.random()) < 0.5:
                    self.files.pop(digest, None)
                elif fate < 0.8 and digest in self.files:
                    self.files[digest] = b"torn"
            self.unflushed.clear()


class Run:
    """One life of the replica's process. It is the replica's `Disk` and `Transport`."""

    def __init__(self, machine):
        self.machine, self.world, self.name = machine, machine.world, machine.name
        self.began, self.stopped, self._queue = now(), False, asyncio.Lock()
        mesh = self.mesh = Mesh(
            self.name, machine.wanted or list(self.world.machines), self, self.world.random, machine.veterans
        )
        self.files = Files(self)
        self.db = machine.db
        store = Store(machine.db, machine.db, mesh.token())
        store.network = "ours"
        self.ledger = Replica(mesh, store, self, self.files)
        self.ledger.want(mesh.wanted, leaving=machine.leaving, listed_in=machine.listed_in)
        mesh.tasks.spawn(self.ledger.start())
        self.world.on_boot(self)

    def stop(self):
        self.stopped = True
        self.mesh.tasks.cancel()

    def leave_epoch(self):
        """Forces a new epoch in which this replica is still trusted, as a proposal that failed does."""
        if part := self.ledger.membership._part:
            part.cancel()

    async def delay(self, seconds):
        await asyncio.sleep(seconds)
        while (pause := self.machine.paused_until - now()) > 1e-6:
            await asyncio.sleep(pause)
        if self.stopped:
            raise asyncio.CancelledError

    async def until_unhung(self):
        while self.machine.hung:
            await asyncio.sleep(0.1)

    async def disk_delay(self):
        await self.until_unhung()
        await self.delay(self.machine.disk_s * self.world.random.uniform(0.2, 1))

    async def __call__(self, work, *arguments):
        """As with a thread, the work goes on even if its caller gives up."""
        return await asyncio.shield(self.mesh.tasks.spawn(self._on_disk(work, arguments)))

    async def examine(self):
        await self.until_unhung()
        self.ledger.store.gone = self.db is not self.machine.db
        self.ledger.store.check_sound()

    async def set_aside(self):
        await self.disk_delay()
        self.files.check_room()
        self.machine.set_aside.append(self.machine.image())

    async def _on_disk(self, work, arguments):
        async with self._queue:
            writes = work.__name__ in ("seal", "stage", "install", "put")
            await (self.disk_delay() if writes else self.delay(0))
            is_full = self.machine.full and work.__name__ != "seal"  # the ballast leaves room for that
            if fails := writes and not is_full and "store" in self.machine.failing_syncs:
                self._write_in_vain(work, arguments)
            self.machine.db.execute(f"pragma query_only = {is_full or fails}")
            changes = self.db.total_changes
            try:
                result = work(*arguments)
                if self.db.total_changes != changes:
                    self.machine.uncommitted = None
                await self.examine()
            except Unavailable as error:
                if is_full and isinstance(error.__cause__, sqlite3.OperationalError):
                    raise DiskFull("full") from error  # `query_only` stands in for a disk with no room
                raise
            finally:
                self.machine.db.execute("pragma query_only = false")
            if work.__name__ == "install":
                self.machine.rolled_back = False
            self.world.on_event(self, work.__name__)
            await self.delay(0)
            return result

    def _write_in_vain(self, work, arguments):
        with closing(sqlite3.connect(":memory:")) as db, suppress(Unavailable):
            db.deserialize(self.db.serialize())
            twin = copy.copy(self.ledger.store)
            twin._db, twin._own, twin.rows = db, Queries(db), Queries(db)
            getattr(twin, work.__name__)(*arguments)
            if db.total_changes and self.db is self.machine.db:
                self.machine.uncommitted = db.serialize()

    async def call(self, peer, request):
        async def answer(run):
            if self.name not in run.mesh.known:
                raise Unavailable(f"{peer} does not count this among the coordinators")
            return await run.mesh.answer(request)

        return await self.world.network.call(self, peer, answer, type(request).__name__)

    async def copy_files(self, peer, digests):
        async def read(run):
            return {digest: await run.files.read(digest) for digest in digests}

        try:
            async with asyncio.timeout(3):
                found = await self.world.network.call(self, peer, read)
        except TimeoutError:
            raise Unavailable("the copy stalled") from None
        await asyncio.gather(
            *(self.mesh.tasks.spawn(self.files.put(c)) for c in found.values() if c is not None)
        )
        return [digest for digest, content in found.items() if content is None]


class Folder(set):
    """The names of some empty files."""

    exists = False

    def mkdir(self, exist_ok):
        self.exists = True

    def _touch(self, name):
        if not self.exists:
            raise FileNotFoundError
        self.add(name)

    def iterdir(self):
        return [self / name for name in self]

    def __truediv__(self, name):
        return SimpleNamespace(
            name=name, touch=lambda: self._touch(name), unlink=lambda **_: self.discard(name)
        )


class Files:
    def __init__(self, run):
        self._run, self._machine, self._doubts = run, run.machine, Doubts(run.machine.doubted)

    def check_room(self):
        if self._machine.full:
            raise DiskFull("full")

    async def examine(self):
        self.check_room()

    async def put(self, content):
        if not isinstance(content, bytes):
            content = b"".join([chunk async for chunk in content])
        await self._run.disk_delay()
        self.check_room()
        if not self._machine.has_file(digest := digest_of(content)):
            if self._machine.files.get(digest) != content:  # a sound file keeps its place
                self._machine.called_clean.discard(digest)
            self._machine.files[digest] = content
            self._machine.unflushed.add(digest)
        return digest

    async def secure(self, digests):
        unsound = await self.unsound(digests)
        if pending := self._machine.unflushed.intersection(digests).difference(unsound):
            await self._run.disk_delay()
            try:
                with self._doubts.syncing(pending, self._rewrite):
                    self._sync(pending)
            except OSError as error:
                raise Unavailable("a sync failed") from error
        return unsound

    def _rewrite(self, digest):
        self._machine.called_clean.discard(digest)
        return True

    def _sync(self, digests):
        machine = self._machine
        if (dirty := digests - machine.called_clean) and "files" in machine.failing_syncs:
            machine.called_clean |= dirty
            machine.world.tally["failed syncs of files"] += 1
            raise OSError(errno.EIO, "Input/output error")
        machine.unflushed -= dirty

    async def lacking(self, digests):
        await self._run.delay(0)
        return [digest for digest in dict.fromkeys(digests) if digest not in self._machine.files]

    async def read(self, digest):
        await self._run.delay(0)
        if digest_of(self._machine.files.get(digest, b"?")) != digest:
            self._machine.files.pop(digest, None)
        return self._machine.files.get(digest)

    async def read_small(self, digests):
        """An eighth of the files count as large."""
        return {digest: await self.read(digest) for digest in digests if digest < "e"}

    def has(self, digest):
        return digest in self._machine.files

    async def unsound(self, digests):
        return [digest for digest in digests if await self.read(digest) is None]

    def path(self, digest):
        return SimulatedPath(digest, self._machine.files[digest])

    async def shelf(self, shelf):
        return [digest for digest in self._machine.files if digest[0] == shelf]

    async def is_being_copied(self):
        return False

    async def remove(self, digests):
        await self._run.disk_delay()
        for digest in digests:
            self._machine.files.pop(digest, None)
            self._machine.rotted.discard(digest)


class SimulatedPath:
    def __init__(self, name, content):
        self.name, self.read_bytes = name, lambda: content
