"""The site's one SQLite file. Every change is on disk when its transaction ends."""

import sqlite3
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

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
_ADDED = """CREATE TABLE IF NOT EXISTS spending (
    key TEXT PRIMARY KEY, analyst TEXT NOT NULL, at REAL NOT NULL, question TEXT NOT NULL,
    spent REAL NOT NULL)"""
"""Missing from a file that release 0.1.0 or 0.2.0 made. Those hold other tables, which nothing reads."""


class Database:
    """Safe to share between threads, and to open from a command while the node runs."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.RLock()
        self._connection = sqlite3.connect(path, timeout=30, check_same_thread=False)
        self._connection.executescript(
            "PRAGMA page_size = 8192; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            "PRAGMA foreign_keys = ON; PRAGMA journal_size_limit = 16000000;"
        )
        found = self.value("PRAGMA user_version")
        if found == 0:
            self._connection.executescript(_SCHEMA)
        elif found != FORMAT:
            raise sqlite3.DatabaseError(f"{path} has format {found}, but this release reads format {FORMAT}")
        self._connection.execute(_ADDED)

    def rows(self, query: str, *arguments: object) -> list[Any]:
        with self._lock:
            return self._connection.execute(query, arguments).fetchall()

    def value(self, query: str, *arguments: object) -> Any:
        """The first column of the first row, or None."""
        return next((row[0] for row in self.rows(query, *arguments)), None)

    def change(self, statement: str, *arguments: object) -> int:
        """One statement in its own transaction. Gives the number of rows changed."""
        with self.transaction() as connection:
            return connection.execute(statement, arguments).rowcount

    @contextmanager
    def transaction(self) -> Iterator[sqlite3.Connection]:
        with self._lock, self._connection:
            yield self._connection

    def close(self) -> None:
        with self._lock:
            self._connection.close()
