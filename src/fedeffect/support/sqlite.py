"""What the site's and the ledger's SQLite files both rely on."""

import sqlite3

_NO_ROOM = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_IOERR_SHMSIZE)
"""SQLite reports a used-up quota, or a limit on a file's size, as a failed write."""


def lacks_room(error: BaseException) -> bool:
    return getattr(error, "sqlite_errorcode", None) in _NO_ROOM


def keeps_log(connection: sqlite3.Connection) -> bool:
    """Whether write-ahead logging took effect. Where it cannot, SQLite keeps its old mode in silence."""
    (mode,) = connection.execute("pragma journal_mode").fetchone()
    return mode in ("wal", "memory")  # a database in memory needs none
