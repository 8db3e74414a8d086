"""A ledger of one replica, whose store decides alone."""

import asyncio
import hashlib
import os
import sqlite3
from collections.abc import AsyncIterable, AsyncIterator, Collection
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from fedeffect.ledger.config import LedgerConfig
from fedeffect.ledger.interface import Ledger, LedgerError, MissingFile, Status, View

_RANGE = "from record where key >= ? and key < ? and seq <= ?"


@dataclass(frozen=True)
class _View:
    db: sqlite3.Connection
    position: int

    def _range(self, prefix: str) -> list[object]:
        return [prefix, prefix + "\U0010ffff", self.position]

    def get(self, key: str) -> bytes | None:
        row = self.db.execute("select value from record where key=? and seq<=?", [key, self.position])
        return next((value for (value,) in row), None)

    def scan(
        self, prefix: str, *, after: str | None = None, limit: int | None = None, reverse: bool = False
    ) -> list[tuple[str, bytes]]:
        beyond, order = ("<", "desc") if reverse else (">", "asc")
        query = f"select key, value {_RANGE} and (? is null or key {beyond} ?) order by key {order} limit ?"
        return self.db.execute(query, [*self._range(prefix), after, after, limit or -1]).fetchall()

    def keys(self, prefix: str) -> list[str]:
        return [k for (k,) in self.db.execute(f"select key {_RANGE} order by key", self._range(prefix))]

    def count(self, prefix: str) -> int:
        return self.db.execute(f"select count(*) {_RANGE}", self._range(prefix)).fetchone()[0]

    def added_since(self, position: int) -> list[str]:
        query = "select key from record where seq > ? and seq <= ?"
        return [key for (key,) in self.db.execute(query, [position, self.position])]


class _Embedded:
    def __init__(self, config: LedgerConfig) -> None:
        self.name, self.files = config.name, config.folder / "files"
        self.db = sqlite3.connect(config.folder / "records.db")
        self.added = asyncio.Event()

    async def create(
        self, key: str, value: bytes, files: Collection[str] = (), working_files: Collection[str] = ()
    ) -> bytes:
        if missing := [d for d in (*files, *working_files) if not (self.files / d).exists()]:
            raise MissingFile(missing)
        with self.db:
            self.db.execute("insert or ignore into record(key, value) values(?, ?)", [key, value])
        self.added.set()
        return self.db.execute("select value from record where key=?", [key]).fetchone()[0]

    async def view(self) -> View:
        return _View(self.db, self.db.execute("select coalesce(max(seq), 0) from record").fetchone()[0])

    async def view_after(self, position: int) -> View:
        while (view := await self.view()).position <= position:
            self.added.clear()
            await self.added.wait()
        return view

    async def get(self, key: str) -> bytes | None:
        return (await self.view()).get(key)

    async def scan(self, prefix: str) -> list[tuple[str, bytes]]:
        return (await self.view()).scan(prefix)

    async def put_file(self, content: bytes | AsyncIterable[bytes]) -> str:
        data = content if isinstance(content, bytes) else b"".join([chunk async for chunk in content])
        digest = hashlib.sha256(data).hexdigest()
        with (partial := self.files / "partial").open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        partial.replace(self.files / digest)
        return digest

    async def read_file(self, digest: str) -> bytes:
        return (await self.file_path(digest)).read_bytes()

    async def file_path(self, digest: str) -> Path:
        if not (path := self.files / digest).exists():
            raise MissingFile([digest])
        return path

    async def release(self, key: str) -> None:
        """Nothing is dropped."""

    async def collect(self, keep: Collection[str] = ()) -> int:
        return 0

    def status(self) -> Status:
        return Status(self.name, (self.name,), (self.name,), 1, None)


def initialise(folder: Path) -> None:
    """Makes the empty store of a new network's replica. Call it once, when the network is created."""
    (folder / "files").mkdir(parents=True)
    sqlite3.connect(folder / "records.db").executescript(
        "pragma journal_mode=wal; create table record(seq integer primary key, key text unique, value blob)"
    )


@asynccontextmanager
async def open_ledger(config: LedgerConfig) -> AsyncIterator[Ledger]:
    """Runs this replica until the block ends."""
    if len(config.peers) > 1 or not (config.folder / "records.db").exists():
        raise LedgerError(f"{config.folder} holds no ledger of one replica")
    ledger = _Embedded(config)
    try:
        yield ledger
    finally:
        ledger.db.close()
