"""How far a store has got, noted in a file beside it.

SQLite takes damage to its write-ahead log for a torn write, and silently drops every commit from there on.
The store is then sound in itself, and only this note shows that it has gone back. The note follows each
commit, so it is never ahead of a sound store.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

Progress = tuple[int, ...]

_NOTE = struct.Struct(">3Q")


def _encode(progress: Progress) -> bytes:
    return (content := _NOTE.pack(*progress)) + zlib.crc32(content).to_bytes(4)


def read(path: Path) -> Progress:
    """A note that is missing or damaged says nothing against the store."""
    with suppress(OSError, struct.error):
        content = path.read_bytes()
        if _encode(progress := _NOTE.unpack_from(content)) == content:
            return progress
    return ()


class Writer:
    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
        self._noted: Progress = ()
        self._synced: Progress = ()

    def note(self, progress: Progress) -> None:
        if progress != self._noted:
            with suppress(OSError):
                os.pwrite(self._descriptor, _encode(progress), 0)
                self._noted = progress

    def sync(self) -> None:
        if self._synced != (noted := self._noted):
            with suppress(OSError):
                os.fsync(self._descriptor)
                self._synced = noted

    def close(self) -> None:
        os.close(self._descriptor)
