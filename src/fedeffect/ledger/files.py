"""Content-addressed files in a folder."""

import asyncio
import errno
import hashlib
import os
import secrets
import shutil
from collections.abc import AsyncIterable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryFile
from threading import Lock
from typing import BinaryIO, TypeVar

from cachetools import LRUCache

from fedeffect.disk import sync_path
from fedeffect.ledger.interface import DiskFull, Unavailable
from fedeffect.ledger.record import DIGEST
from fedeffect.ledger.seams import SHELVES

T = TypeVar("T")

RESERVE_BYTES = 8 << 20
WRITE_BYTES = 1 << 20
SMALL_BYTES, FRESH_BYTES = 128 << 10, 32 << 20
"""A small upload stays in memory for a while, since the other replicas are about to ask for it."""
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


def path_of(folder: Path, digest: str) -> Path:
    return folder / digest[0] / digest


def digest_of(path: Path) -> str | None:
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    except FileNotFoundError:
        return None


def _sound_content(path: Path) -> bytes | None:
    content = path.read_bytes()
    return content if hashlib.sha256(content).hexdigest() == path.name else None


def make_shelves(folder: Path) -> None:
    for shelf in SHELVES:
        (folder / shelf).mkdir(parents=True, exist_ok=True)
    sync_path(folder)


class _Draft:
    """A file on its way in. It gets its name only once all its content is on the disk."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / secrets.token_hex(12)
        self._file: BinaryIO | None = None
        self._hash = hashlib.sha256()

    def write(self, content: bytes | bytearray) -> None:
        self._file = self._file or self.path.open("wb")
        self._hash.update(content)
        self._file.write(content)
        self._file.flush()

    def finish(self, content: bytes | bytearray) -> str:
        self.write(content)
        assert self._file is not None
        os.fsync(self._file.fileno())
        self._file.close()
        return self._hash.hexdigest()

    def discard(self) -> None:
        self.path.unlink(missing_ok=True)
        if self._file:
            self._file.close()


class FileFolder:
    """Implements `Files`. Its own threads keep a slow disk away from the event loop and from other work."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._drafts = folder, folder / "incoming"
        shutil.rmtree(self._drafts, ignore_errors=True)
        self._drafts.mkdir(parents=True)
        make_shelves(folder)
        self._threads = ThreadPoolExecutor(8, "ledger-files")
        self._readers = ThreadPoolExecutor(4, "ledger-reads")  # or a read would queue behind eight syncs
        self._unsynced = set(SHELVES)  # an earlier run may have died between a rename and its sync
        self._naming, self._flushing = Lock(), Lock()
        self._fresh: LRUCache[str, bytes] = LRUCache(FRESH_BYTES, lambda content: len(content) + 256)

    def close(self) -> None:
        self._threads.shutdown()
        self._readers.shutdown()

    async def _run(self, work: Callable[..., T], *arguments: object, reads: bool = False) -> T:
        threads = self._readers if reads else self._threads
        try:
            return await asyncio.get_running_loop().run_in_executor(threads, work, *arguments)
        except OSError as error:
            kind = DiskFull if error.errno in _NO_ROOM else Unavailable
            raise kind(f"a coordinator's disk failed: {error.strerror}") from error

    def path(self, digest: str) -> Path:
        return path_of(self._folder, digest)

    def check_room(self) -> None:
        try:
            free_bytes = shutil.disk_usage(self._folder).free
        except OSError as error:
            raise Unavailable(f"a coordinator's disk failed: {error.strerror}") from error
        if free_bytes < RESERVE_BYTES:
            raise DiskFull("a coordinator's disk is full")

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

    async def put(self, content: bytes | AsyncIterable[bytes]) -> str:
        draft = _Draft(self._drafts)
        try:
            if isinstance(content, bytes):
                return await self._run(self._shelve, draft, content)
            buffer, size = bytearray(), 0
            async for chunk in content:
                buffer += chunk
                size += len(chunk)
                if len(buffer) >= WRITE_BYTES:
                    await self._run(draft.write, buffer)
                    buffer = bytearray()
            digest = await self._run(self._shelve, draft, buffer)
            if size <= SMALL_BYTES:
                self._fresh[digest] = bytes(buffer)
            return digest
        except BaseException:
            self._threads.submit(draft.discard)
            raise

    def _shelve(self, draft: _Draft, rest: bytes | bytearray) -> str:
        digest = draft.finish(rest)
        with self._naming:
            draft.path.replace(self.path(digest))
            self._unsynced.add(digest[0])
        return digest

    async def flush(self) -> None:
        await self._run(self._flush)

    def _flush(self) -> None:
        """One sync a shelf serves every file that arrived since the last."""
        with self._flushing:
            with self._naming:
                shelves, self._unsynced = self._unsynced, set()
            try:
                for shelf in shelves:
                    sync_path(self._folder / shelf)
            except OSError:
                with self._naming:
                    self._unsynced |= shelves
                raise

    async def lacking(self, digests: Collection[str]) -> list[str]:
        if not digests:
            return []
        return await self._run(lambda: [d for d in dict.fromkeys(digests) if not self.has(d)])

    def has(self, digest: str) -> bool:
        return self.path(digest).exists()

    async def unsound(self, digests: Collection[str]) -> list[str]:
        def sound(digest: str) -> bool | None:
            return self._check(digest, lambda path: digest_of(path) == digest or None)

        return await self._run(lambda: [digest for digest in digests if not sound(digest)])

    async def read(self, digest: str) -> bytes | None:
        return await self._run(self._check, digest, _sound_content, reads=True)

    async def read_small(self, digests: Collection[str]) -> dict[str, bytes | None]:
        """As `read`, in at most one trip to a thread. Larger files are left out."""

        def is_small(digest: str) -> bool:
            try:
                return self.path(digest).stat().st_size <= SMALL_BYTES
            except FileNotFoundError:
                return True

        def from_disk() -> dict[str, bytes | None]:
            return {d: self._check(d, _sound_content) for d in others if is_small(d)}

        found: dict[str, bytes | None] = {d: self._fresh[d] for d in digests if d in self._fresh}
        others = [digest for digest in digests if digest not in found]
        return found | await self._run(from_disk, reads=True) if others else found

    def _check(self, digest: str, examine: Callable[[Path], T | None]) -> T | None:
        """Deletes a file that fails, unless a sound copy took its place while we looked."""
        path = self.path(digest)
        try:
            inode = path.stat().st_ino
            if (result := examine(path)) is None:
                with self._naming:
                    if path.stat().st_ino == inode:
                        path.unlink()
        except FileNotFoundError:
            return None
        return result

    async def shelf(self, shelf: str) -> list[str]:
        names = await self._run(os.listdir, self._folder / shelf)
        return [name for name in names if DIGEST.fullmatch(name)]

    async def remove(self, digests: Collection[str]) -> None:
        def unlink() -> None:
            for digest in digests:
                self.path(digest).unlink(missing_ok=True)

        for digest in digests:
            self._fresh.pop(digest, None)
        await self._run(unlink)
