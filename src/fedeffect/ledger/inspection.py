"""Checks a whole store for damage: at each start, and now and then while it runs."""

import sqlite3
import threading
from pathlib import Path

from fedeffect.ledger.record import BUCKETS, bucket_of
from fedeffect.ledger.rows import Damaged, Rows
from fedeffect.ledger.tasks import log

PAGE = 200
REST_S, EVERY_S = 0.002, 6 * 3600.0
"""A rest after each page leaves the interpreter to the event loop most of the time."""
_PASSING = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_INTERRUPT,
)


def is_damage(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF not in _PASSING


def sum_records(db: sqlite3.Connection, stop: threading.Event | None = None) -> list[int]:
    """For each bucket, the exclusive or of its fingerprints. Checks every record against its own."""
    sums, rows = [0] * BUCKETS, Rows(db)
    cursor = db.execute("select key, bucket, fingerprint, body from record")
    while (page := cursor.fetchmany(PAGE)) and not (stop and stop.wait(REST_S)):
        for key, bucket, fingerprint, body in page:
            if rows.decode(fingerprint, body).key != key or bucket != bucket_of(key):
                raise Damaged
            sums[bucket] ^= int.from_bytes(fingerprint)
    return sums


def stored_sums(db: sqlite3.Connection) -> list[int]:
    sums = [0] * BUCKETS
    try:
        for bucket, total in db.execute("select bucket, total from bucket"):
            sums[bucket] = int.from_bytes(total)
    except (IndexError, TypeError) as error:
        raise Damaged from error
    return sums


def inspect(db: sqlite3.Connection, stop: threading.Event | None = None) -> None:
    """Raises `Damaged`. `quick_check` would miss an index that hides a record from readers."""
    db.execute("begin")
    try:
        differs = sum_records(db, stop) != stored_sums(db)
        if stop and stop.is_set():
            return
        if differs or db.execute("pragma integrity_check(1)").fetchall() != [("ok",)]:
            raise Damaged
    finally:
        db.rollback()


class Inspector:
    """Inspects a running store in a thread. Damage stops its replica."""

    def __init__(self, records: Path, rows: Rows, first_s: float) -> None:
        self._rows, self._stop = rows, threading.Event()
        self._db = sqlite3.connect(records, check_same_thread=False)
        self._thread = threading.Thread(target=self._run, args=[first_s], name="ledger-inspector")
        self._thread.start()

    def close(self) -> None:
        self._stop.set()
        self._db.interrupt()
        self._thread.join()
        self._db.close()

    def _run(self, wait_s: float) -> None:
        while not self._stop.wait(wait_s):
            wait_s = EVERY_S
            try:
                inspect(self._db, self._stop)
            except (Damaged, sqlite3.DatabaseError, UnicodeDecodeError) as error:
                if is_damage(error):
                    log.error("the records are damaged")
                    self._rows.damaged = True
                    return
