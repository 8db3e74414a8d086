"""Content-addressed files in a folder.

The sizes here are judgements, which trade memory against hand-offs to the file threads.
"""

# Making a Path costs as much as the system call, and each summary needs several.
# ruff: noqa: PTH108, PTH104, PTH105, PTH110, PTH116, PTH123, PTH202, PTH208

import asyncio
import fcntl
import hashlib
import os
import shutil
import time
from collections.abc import AsyncIterable, Callable, Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from io import FileIO
from itertools import count
from pathlib import Path
from tempfile import TemporaryFile
from threading import Lock
from typing import TypeVar

from cachetools import LRUCache

from fedeffect.ledger.doubts import Doubts
from fedeffect.ledger.errors import DiskFull, Unavailable
from fedeffect.ledger.record import DIGEST
from fedeffect.ledger.seams import SHELVES
from fedeffect.ledger.tasks import SharedRun, Tasks, for_each, log, pages
from fedeffect.support.disk import NO_ROOM, UNREADABLE, locked, sync_path
from fedeffect.support.threads import Threads

S = TypeVar("S")
T = TypeVar("T")

THREADS, PAGE = 8, 32
"""The file threads, and the files in one hand-off to a thread."""
RESERVE_BYTES, ROOM_HOLDS_S = 8 << 20, 0.02
"""New files are refused with less free space than this. A passed check is cached for this long."""
WRITE_BYTES, READ_BYTES = 1 << 20, 4 << 20
SMALL_BYTES, FRESH_BYTES = 256 << 10, 8 << 20
"""A small upload stays in memory for a while, since the other replicas are about to ask for it."""


def path_of(folder: Path, digest: str) -> Path:
    return folder / digest[0] / digest


def digest_of(path: Path) -> str | None:
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    except FileNotFoundError:
        return None


def make_shelves(folder: Path) -> None:
    for shelf in SHELVES:
        (folder / shelf).mkdir(parents=True, exist_ok=True)
    sync_path(folder)


class _Draft:
    """A file being written. It is renamed to its digest only once it is whole."""

    def __init__(self, path: str) -> None:
        self.path, self.hash = path, hashlib.sha256()

    def add(self, content: bytes | bytearray) -> None:
        self.hash.update(content)
        self.write(content)

    def write(self, content: bytes | bytearray) -> None:
        """Appends with the fewest system calls, since the thread must win the GIL back after each."""
        descriptor, rest = (
            os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666),
            memoryview(content),
        )
        try:
            while rest:
                rest = rest[os.write(descriptor, rest) :]
        finally:
            os.close(descriptor)

    def discard(self) -> None:
        with suppress(OSError):
            os.unlink(self.path)


@contextmanager
def kept_whole(folder: Path) -> Iterator[None]:
    """No replica collects the folder's files until the block ends, or this process does."""
    with _locking(folder, fcntl.LOCK_SH):
        yield


@contextmanager
def _locking(folder: Path, kind: int) -> Iterator[bool]:
    """Gives whether another's lock is in the way. A folder that cannot be locked has none."""
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(folder, kind))
            is_held = False
        except OSError as error:
            is_held = isinstance(error, BlockingIOError)
        yield is_held


class FileFolder:
    """Implements `Files`. Its own threads keep a slow disk away from the event loop and from other work.

    Most files are segments that no record will ever name, so none is synced until it is to be `secure`.
    Small ones are written in batches, since a hand-off to a thread costs more than their bytes do.
    """

    def __init__(self, folder: Path) -> None:
        self._folder, self._drafts = folder, folder / "incoming"
        shutil.rmtree(self._drafts, ignore_errors=True)
        self._drafts.mkdir(parents=True)
        make_shelves(folder)
        self._threads = Threads(THREADS, "ledger-files")
        self._readers = Threads(4, "ledger-reads")  # or a read would queue behind the syncs
        self._naming, self._numbers = Lock(), count()
        self._fresh: LRUCache[str, bytes] = LRUCache(FRESH_BYTES, lambda content: len(content) + 256)
        self._unwritten: dict[str, bytes] = {}
        self._tasks = Tasks()
        self._write_batch = SharedRun(self._tasks, self._write_unwritten)
        self._room_until = 0.0
        self._doubts = Doubts(folder / "doubted")
        self._unreadable: set[str] = set()
        """They count as absent, but stay until a copy replaces them: the error may pass, on every disk."""

    def close(self) -> None:
        self._tasks.cancel()
        self._threads.shutdown()
        self._readers.shutdown()

    async def _run(self, work: Callable[..., T], *arguments: object, reads: bool = False) -> T:
        threads = self._readers if reads else self._threads
        try:
            return await asyncio.get_running_loop().run_in_executor(threads, work, *arguments)
        except OSError as error:
            self._room_until = 0.0
            kind = DiskFull if error.errno in NO_ROOM else Unavailable
            raise kind(f"a coordinator's disk failed: {error.strerror}") from error

    async def _run_pages(self, work: Callable[[Sequence[S]], list[str]], items: Sequence[S]) -> list[str]:
        """Shares the items among half of the threads, and joins their results."""
        results: list[str] = []

        async def run(page: Sequence[S]) -> None:
            results.extend(await self._run(work, page))

        await for_each(pages(items, PAGE), run, THREADS // 2)
        return results

    def path(self, digest: str) -> Path:
        return Path(self._place(digest))

    def _place(self, digest: str) -> str:
        return f"{self._folder}/{digest[0]}/{digest}"

    def check_room(self) -> None:
        if (now := time.monotonic()) < self._room_until:
            return
        try:
            free_bytes = shutil.disk_usage(self._folder).free
        except OSError as error:
            raise Unavailable(f"a coordinator's disk failed: {error.strerror}") from error
        if free_bytes < RESERVE_BYTES:
            raise DiskFull("a coordinator's disk is full")
        self._room_until = now + ROOM_HOLDS_S

    async def examine(self) -> None:
        await self._run(self._try_a_write)
        self.check_room()

    def _try_a_write(self) -> None:
        """Folders that were deleted from under us are made again, and the scrubber refills them."""
        for folder in (self._folder, self._drafts, *(self._folder / shelf for shelf in SHELVES)):
            if not folder.is_dir():
                folder.mkdir()
                sync_path(folder.parent)
        with TemporaryFile(dir=self._drafts) as probe:
            probe.write(bytes(4096))

    # Writing

    async def put(self, content: bytes | AsyncIterable[bytes]) -> str:
        if isinstance(content, bytes) and len(content) <= SMALL_BYTES:
            return await self._put_small(content)
        draft, buffer, size = self._draft(), bytearray(), 0
        try:
            if isinstance(content, bytes):
                return await self._run(self._finish, draft, content)
            async for chunk in content:
                buffer += chunk
                size += len(chunk)
                if len(buffer) >= WRITE_BYTES:
                    await self._run(draft.add, buffer)
                    buffer = bytearray()
            if size > SMALL_BYTES:
                return await self._run(self._finish, draft, buffer)
        except BaseException:
            self._threads.submit(draft.discard)
            raise
        return await self._put_small(bytes(buffer))

    async def _put_small(self, content: bytes) -> str:
        self._unwritten[digest := hashlib.sha256(content).hexdigest()] = content
        await self._write_batch()
        self._fresh[digest] = content
        return digest

    async def _write_unwritten(self) -> None:
        def write(page: Sequence[str]) -> list[str]:
            return [self._shelve(self._draft(), batch[d], d) for d in page]

        batch, self._unwritten = self._unwritten, {}
        await self._run_pages(write, list(batch))

    def _draft(self) -> _Draft:
        return _Draft(f"{self._drafts}/{next(self._numbers)}")

    def _finish(self, draft: _Draft, rest: bytes | bytearray) -> str:
        draft.hash.update(rest)
        return self._shelve(draft, rest, draft.hash.hexdigest())

    def _shelve(self, draft: _Draft, rest: bytes | bytearray, digest: str) -> str:
        """Finishes the draft and names it. A sound file of that name is kept instead, as it may be synced."""
        try:
            draft.write(rest)
            while not self._name(draft, digest):
                if self._is_sound(digest):
                    draft.discard()
                    break
                if digest in self._unreadable:
                    self._replace(draft, digest)
                    break
        except OSError:
            draft.discard()
            raise
        return digest

    def _name(self, draft: _Draft, digest: str) -> bool:
        with self._naming:
            if is_free := not os.path.exists(self._place(digest)):
                os.rename(draft.path, self._place(digest))
        return is_free

    def _replace(self, draft: _Draft, digest: str) -> None:
        """The file in its place may have been durable, so the draft is synced first."""
        sync_path(Path(draft.path))
        with self._naming:
            os.replace(draft.path, self._place(digest))
        self._unreadable.discard(digest)
        sync_path(self.path(digest).parent)

    def _rewrite(self, digest: str) -> bool:
        if (content := self._read(digest)) is not None:
            draft = self._draft()
            try:
                draft.write(content)
                self._replace(draft, digest)
            finally:
                draft.discard()
        return digest not in self._unreadable

    async def secure(self, digests: Collection[str]) -> list[str]:
        def sync_files(page: Sequence[str]) -> list[str]:
            with self._doubts.syncing(page, self._rewrite) as doubted:
                return [*doubted, *self._unsound([d for d in page if d not in doubted], sync=True)]

        def sync_shelves(shelves: Sequence[str]) -> list[str]:
            for shelf in shelves:
                with self._doubts.syncing([d for d in sound if d[0] == shelf], self._rewrite):
                    sync_path(self._folder / shelf)
            return []

        unsound = await self._run_pages(sync_files, list(digests))
        sound = {*digests} - {*unsound}
        await self._run_pages(sync_shelves, sorted({digest[0] for digest in sound}))
        self._evicted(list(digests))
        return unsound

    async def is_being_copied(self) -> bool:
        def is_held() -> bool:
            with _locking(self._folder, fcntl.LOCK_EX | fcntl.LOCK_NB) as held:
                return held

        return await self._run(is_held)

    async def remove(self, digests: Collection[str]) -> None:
        def unlink() -> None:
            for digest in digests:
                self.path(digest).unlink(missing_ok=True)

        self._evicted(list(digests))
        await self._run(unlink)

    # Reading

    def has(self, digest: str) -> bool:
        return digest in self._fresh or (
            digest not in self._unreadable and os.path.exists(self._place(digest))
        )

    def _is_there(self, digest: str) -> bool:
        return self._is_sound(digest) if digest in self._unreadable else os.path.exists(self._place(digest))

    async def lacking(self, digests: Collection[str]) -> list[str]:
        unknown = [d for d in dict.fromkeys(digests) if d not in self._fresh]
        if not unknown:
            return []
        return await self._run(lambda: [d for d in unknown if not self._is_there(d)], reads=True)

    async def unsound(self, digests: Collection[str]) -> list[str]:
        return self._evicted(await self._run_pages(self._unsound, list(digests)))

    def _unsound(self, page: Sequence[str], *, sync: bool = False) -> list[str]:
        return [digest for digest in page if not self._is_sound(digest, sync=sync)]

    def _evicted(self, digests: list[str]) -> list[str]:
        """Drops these files from the memory cache, so that later reads see the disk."""
        for digest in digests:
            self._fresh.pop(digest, None)
        return digests

    async def read(self, digest: str) -> bytes | None:
        if (content := self._fresh.get(digest)) is not None:
            return content
        return await self._run(self._read, digest, reads=True)

    async def read_small(self, digests: Collection[str]) -> dict[str, bytes | None]:
        """As `read`, in at most one hand-off to a thread. Larger files are left out."""

        def is_small(digest: str) -> bool:
            with self._reading(digest):
                return os.path.getsize(self._place(digest)) <= SMALL_BYTES
            return True

        def from_disk() -> dict[str, bytes | None]:
            return {digest: self._read(digest) for digest in others if is_small(digest)}

        found = {digest: self._fresh.get(digest) for digest in digests}
        if not (others := [digest for digest, content in found.items() if content is None]):
            return found
        kept = {digest: content for digest, content in found.items() if content is not None}
        return kept | await self._run(from_disk, reads=True)

    @contextmanager
    def _reading(self, digest: str) -> Iterator[None]:
        """Ends the block quietly if the file is absent or unreadable."""
        try:
            yield
        except FileNotFoundError:
            pass
        except OSError as error:
            if error.errno not in UNREADABLE:
                raise
            if digest not in self._unreadable:
                log.warning("the file %s cannot be read: %s", digest, error.strerror)
            self._unreadable.add(digest)

    def _read(self, digest: str) -> bytes | None:
        with self._reading(digest), open(self._place(digest), "rb", buffering=0) as file:
            content = file.readall()
            if self._matches(digest, hashlib.sha256(content).hexdigest(), file):
                return content
        return None

    def _is_sound(self, digest: str, *, sync: bool = False) -> bool:
        with ExitStack() as stack:
            is_sound = False
            with self._reading(digest):
                file = stack.enter_context(open(self._place(digest), "rb", buffering=0))
                total = hashlib.sha256()
                while chunk := file.read(READ_BYTES):
                    total.update(chunk)
                is_sound = self._matches(digest, total.hexdigest(), file)
            if is_sound and sync:
                os.fsync(file.fileno())
            return is_sound

    def _matches(self, digest: str, found: str, file: FileIO) -> bool:
        """Whether the hash is right. If not, deletes the file, unless a sound copy has just replaced it."""
        self._unreadable.discard(digest)
        if found != digest:
            with self._naming:
                if os.path.samestat(os.stat(self._place(digest)), os.fstat(file.fileno())):
                    os.unlink(self._place(digest))
        return found == digest

    async def shelf(self, shelf: str) -> list[str]:
        return await self._run(lambda: [*filter(DIGEST.fullmatch, os.listdir(self._folder / shelf))])
