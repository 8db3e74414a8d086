"""The site's one SQLite file. A `durable` change is on disk when its transaction ends."""

import fcntl
import os
import re
import sqlite3
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from fedeffect.site import checksums
from fedeffect.site.home import RecordLost
from fedeffect.support.sqlite import keeps_log

FORMAT = 1

_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS pins (study TEXT PRIMARY KEY, version TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS approvals (
    study TEXT, question TEXT, analyst TEXT, title TEXT, since TEXT, decision TEXT,
    PRIMARY KEY (study, question));

CREATE TABLE IF NOT EXISTS bodies (sha256 TEXT UNIQUE, bytes INTEGER NOT NULL, body BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS answers (
    key TEXT PRIMARY KEY, sha256 TEXT NOT NULL REFERENCES bodies (sha256) ON DELETE CASCADE);
CREATE INDEX IF NOT EXISTS answers_by_body ON answers (sha256);
CREATE INDEX IF NOT EXISTS bodies_by_size ON bodies (bytes);
PRAGMA user_version = {FORMAT};
COMMIT;
"""
_ADDED = """
CREATE TABLE IF NOT EXISTS checksums (name TEXT PRIMARY KEY, sum INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS caught_up (one INTEGER PRIMARY KEY, study TEXT, log_bytes INTEGER, log_line TEXT);
CREATE TABLE IF NOT EXISTS spending (
    key TEXT PRIMARY KEY, analyst TEXT NOT NULL, at REAL NOT NULL, question TEXT NOT NULL,
    spent REAL NOT NULL);
CREATE TABLE IF NOT EXISTS admissions (
    fitting TEXT, version TEXT, on_outcomes INTEGER NOT NULL, on_the_rest INTEGER NOT NULL,
    study TEXT NOT NULL, analyst TEXT NOT NULL, at REAL NOT NULL, expected TEXT,
    PRIMARY KEY (fitting, version));
CREATE TABLE IF NOT EXISTS over_budget (study TEXT, question TEXT, PRIMARY KEY (study, question));
CREATE TABLE IF NOT EXISTS shown (study TEXT, question TEXT, PRIMARY KEY (study, question));
CREATE TABLE IF NOT EXISTS series (
    id TEXT PRIMARY KEY, analyst TEXT NOT NULL, file TEXT NOT NULL, shown_over INTEGER, is_approved INTEGER);
CREATE TABLE IF NOT EXISTS in_series (series TEXT, digest TEXT, PRIMARY KEY (series, digest));
CREATE TABLE IF NOT EXISTS held_in (study TEXT PRIMARY KEY, question TEXT, series TEXT, digest TEXT);
CREATE TABLE IF NOT EXISTS pinned_for (
    study TEXT PRIMARY KEY REFERENCES pins ON DELETE CASCADE, submitted REAL);
CREATE TABLE IF NOT EXISTS accounted (study TEXT PRIMARY KEY);
CREATE TABLE IF NOT EXISTS accounted_until AS
    SELECT CASE WHEN EXISTS (SELECT 1 FROM bodies) THEN NULL ELSE 0 END AS at;
CREATE TABLE IF NOT EXISTS log_head (one INTEGER PRIMARY KEY, log_bytes INTEGER, log_line TEXT)"""
"""Tables that a file made by an earlier release may lack. Such a file has others, which nothing reads."""
_CHECKED = sorted({*re.findall(r"TABLE IF NOT EXISTS (\w+)", _SCHEMA + _ADDED)} - {"checksums", "bodies"})
"""The tables that are checked whenever the file is opened. `bodies` is large, and has its own hashes."""

_PATIENCE_S, _RETRY_S = 30.0, 0.002  # while another process writes; judgements
_CORRUPT = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


class DatabaseDamaged(RecordLost, ValueError):
    pass


def set_aside(path: Path) -> None:
    """Keep a damaged database for the hospital to salvage, and make room for a new one."""
    stamp = datetime.now(UTC).strftime("%Y%m%dT%H%M%S%f")
    for file in sorted(path.parent.glob(f"{path.name}*"), reverse=True):
        file.rename(file.with_name(f"damaged-{stamp}-{file.name}"))


def _lock_in_time(descriptor: int) -> None:
    deadline = time.monotonic() + _PATIENCE_S
    while time.monotonic() < deadline:
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        time.sleep(_RETRY_S)
    raise sqlite3.OperationalError("database is locked")


class Database:
    """Safe to share between threads, and to open from a command while the node runs."""

    def __init__(self, path: Path, *, beside_node: bool = False) -> None:
        """A node may be of a release that keeps no checksums, so none is begun beside one."""
        self._path, self._lock = Path(path), threading.RLock()
        self._has_turn = False
        self._connection = sqlite3.connect(path, timeout=_PATIENCE_S, check_same_thread=False)
        with ExitStack() as on_failure:
            on_failure.callback(self.close)
            self._prepare(path, beside_node)
            on_failure.pop_all()

    def _prepare(self, path: Path, beside_node: bool) -> None:
        with self.transaction() as connection:
            connection.executescript(
                "PRAGMA page_size = 8192; PRAGMA journal_mode = WAL; PRAGMA recursive_triggers = ON;"
                "PRAGMA foreign_keys = ON; PRAGMA journal_size_limit = 16000000;"
            )
            if not keeps_log(connection):
                raise sqlite3.DatabaseError(
                    f"SQLite cannot keep a write-ahead log for {path}; use a local disk"
                )
            found = self.value("PRAGMA user_version")
            if found == 0:
                connection.executescript(_SCHEMA)
            elif found != FORMAT:
                raise sqlite3.DatabaseError(
                    f"{path} has format {found}, but this release reads format {FORMAT}"
                )
            connection.executescript(_ADDED)
            connection.execute("BEGIN")
            if not all(checksums.watch(connection, table, may_begin=not beside_node) for table in _CHECKED):
                raise self._damaged()

    def rows(self, query: str, *arguments: object) -> list[Any]:
        with self._in_use():
            return self._connection.execute(query, arguments).fetchall()

    def value(self, query: str, *arguments: object) -> Any:
        """The first column of the first row, or None."""
        return next((row[0] for row in self.rows(query, *arguments)), None)

    def change(self, statement: str, *arguments: object, durable: bool = True) -> int:
        """One statement in its own transaction. Gives the number of rows changed."""
        with self.transaction(durable=durable) as connection:
            return connection.execute(statement, arguments).rowcount

    @contextmanager
    def transaction(self, *, durable: bool = True) -> Iterator[sqlite3.Connection]:
        """A power cut may undo one that is not `durable`, but only as a whole."""
        with self._in_use(), self._turn_to_write(), self._connection:
            self._connection.execute(f"PRAGMA synchronous = {'FULL' if durable else 'NORMAL'}")
            yield self._connection

    def close(self) -> None:
        with self._lock:
            self._connection.close()

    @contextmanager
    def _turn_to_write(self) -> Iterator[None]:
        """Lets one connection at a time commit, and run the checkpoint that may follow.

        SQLite's own lock ends before the checkpoint, and before 3.51.3 a write beside a checkpoint can be
        lost. The folder is locked, since closing a descriptor of the file would drop SQLite's locks on it.
        """
        if self._has_turn:
            yield
            return
        folder = os.open(self._path.parent, os.O_RDONLY)
        try:
            _lock_in_time(folder)
            self._has_turn = True
            yield
        finally:
            self._has_turn = False
            os.close(folder)

    @contextmanager
    def _in_use(self) -> Iterator[None]:
        try:
            with self._lock:
                yield
        except sqlite3.DatabaseError as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in _CORRUPT:
                raise self._damaged() from error
            raise

    def _damaged(self) -> DatabaseDamaged:
        return DatabaseDamaged(f"{self._path} is damaged. The node sets it aside.")
