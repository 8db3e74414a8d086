"""The disk under a store: its one thread, whether the store is still there, and room for when it is full."""

import asyncio
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from fedeffect.ledger import reached
from fedeffect.ledger.backup import set_aside
from fedeffect.ledger.errors import DiskFull
from fedeffect.ledger.folder import REACHED, RECORDS
from fedeffect.ledger.store import Store
from fedeffect.support.threads import Threads

T = TypeVar("T")

BALLAST_BYTES, SLICE_BYTES = 8 << 20, 512 << 10
"""The reserved space, and how much of it is freed at a time. Both are judgements."""
ROOM_FOR_BALLAST_BYTES = 3 * BALLAST_BYTES


class Volume:
    """Implements `Disk`.

    A full disk must still seal an epoch, or no other replica could restart. So a file of ballast holds some
    room, which is given up a slice at a time: half for records, and the rest for seals alone.
    """

    def __init__(self, folder: Path, store: Store) -> None:
        self._store, self._ballast = store, folder / "ballast"
        self._inodes = {path: path.stat().st_ino for path in (folder / RECORDS, folder / f"{RECORDS}-wal")}
        self._thread = Threads(1, "ledger-store")
        self._copier = Threads(1, "ledger-aside")
        self._noter = Threads(1, "ledger-reached")
        self._folder, self._reached = folder, reached.Writer(folder / REACHED)

    def close(self) -> None:
        for thread in (self._thread, self._copier, self._noter):
            thread.shutdown()
        self._reached.close()

    async def __call__(self, work: Callable[..., T], /, *arguments: Any) -> T:
        return await asyncio.wrap_future(self._thread.submit(self._run, work, arguments))

    async def examine(self) -> None:
        await self(self._maintain)
        await asyncio.wrap_future(self._noter.submit(self._reached.sync))

    async def set_aside(self) -> None:
        """On a thread of its own, since seals must not wait for a large copy."""
        await asyncio.wrap_future(
            self._copier.submit(set_aside, self._folder, self._store.installed, self._store.origin)
        )

    def _run(self, work: Callable[..., T], arguments: tuple[Any, ...]) -> T:
        """Runs the work, then checks that the store is in place: SQLite would commit to a deleted file."""
        while True:
            try:
                result = work(*arguments)
                break
            except DiskFull:
                if not self._give_room(keep_bytes=0 if work == self._store.seal else BALLAST_BYTES // 2):
                    raise
        self._store.gone = not self._is_in_place()
        self._store.check_sound()
        self._reached.note(self._store.progress())
        return result

    def _is_in_place(self) -> bool:
        try:
            return all(path.stat().st_ino == inode for path, inode in self._inodes.items())
        except OSError:
            return False

    def _give_room(self, keep_bytes: int) -> bool:
        with suppress(OSError):
            if (size := self._ballast.stat().st_size) > keep_bytes:
                os.truncate(self._ballast, max(size - SLICE_BYTES, 0))
                return True
        return False

    def _maintain(self) -> None:
        with suppress(OSError), self._ballast.open("ab") as file:
            if file.tell() < BALLAST_BYTES and shutil.disk_usage(self._ballast).free > ROOM_FOR_BALLAST_BYTES:
                file.write(os.urandom(BALLAST_BYTES - file.tell()))  # zeros take no room if compressed
