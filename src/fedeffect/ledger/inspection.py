"""Checks a whole store for damage: at each start, and now and then while it runs."""

import os
import sqlite3
import subprocess
import sys
import threading
from contextlib import closing
from pathlib import Path

from fedeffect.ledger.record import BUCKETS, bucket_of
from fedeffect.ledger.rows import Queries, StoreDamaged
from fedeffect.ledger.tasks import log

EVERY_S, RETRY_S = 6 * 3600.0, 600.0
"""The time between inspections, and after one that could not run. Both are judgements."""
FOUND_DAMAGE = 3  # the inspecting process's exit code
NICENESS = 10
_TRANSIENT = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_READONLY,
)


def is_damage(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF not in _TRANSIENT


def sum_records(db: sqlite3.Connection) -> list[int]:
    """For each bucket, the exclusive or of its fingerprints. Checks every record against its own."""
    sums, rows = [0] * BUCKETS, Queries(db)
    for key, bucket, fingerprint, body in db.execute("select key, bucket, fingerprint, body from record"):
        if rows.decode(fingerprint, body).key != key or bucket != bucket_of(key):
            raise StoreDamaged
        sums[bucket] ^= int.from_bytes(fingerprint)
    return sums


def stored_sums(db: sqlite3.Connection) -> list[int]:
    sums = [0] * BUCKETS
    try:
        for bucket, total in db.execute("select bucket, total from bucket"):
            sums[bucket] = int.from_bytes(total)
    except (IndexError, TypeError) as error:
        raise StoreDamaged from error
    return sums


def inspect(db: sqlite3.Connection) -> None:
    """Raises `StoreDamaged`. `quick_check` would miss an index that hides a record from readers."""
    db.execute("begin")
    try:
        if sum_records(db) != stored_sums(db) or db.execute("pragma integrity_check(1)").fetchall() != [
            ("ok",)
        ]:
            raise StoreDamaged
    finally:
        db.rollback()


def main() -> None:
    os.nice(NICENESS)
    try:
        with closing(sqlite3.connect(f"{Path(sys.argv[1]).absolute().as_uri()}?mode=ro", uri=True)) as db:
            inspect(db)
    except (StoreDamaged, sqlite3.DatabaseError, UnicodeDecodeError) as error:
        sys.exit(FOUND_DAMAGE if is_damage(error) else 1)


class Inspector:
    """Inspects a running store, and stops its replica if it is damaged.

    It uses another process, since a thread would take the GIL from the event loop at every row.
    """

    def __init__(
        self,
        records: Path,
        rows: Queries,
    ) -> None:
        self._records, self._rows, self._stop = records, rows, threading.Event()
        self._thread = threading.Thread(target=self._run, name="ledger-inspector")
        self._thread.start()

    def close(self) -> None:
        self._stop.set()
        self._thread.join()

    def _run(self) -> None:
        wait_s = EVERY_S
        while not self._stop.wait(wait_s):
            try:
                outcome = self._inspect()
            except OSError:
                outcome = 1
            if outcome == FOUND_DAMAGE:
                log.error("the records are damaged")
                self._rows.damaged = True
                return
            wait_s = RETRY_S if outcome else EVERY_S

    def _inspect(self) -> int:
        command = [sys.executable, "-P", "-c", f"from {__name__} import main; main()", str(self._records)]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            while process.poll() is None:
                if self._stop.wait(0.1):
                    process.kill()
        return process.returncode
