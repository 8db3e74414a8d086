"""A replica's data folder: creating it and opening it."""

import fcntl
import os
import secrets
import sqlite3
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from fedeffect.ledger import reached
from fedeffect.ledger.errors import LedgerError
from fedeffect.ledger.inspection import Inspector, inspect, is_damage, sum_records
from fedeffect.ledger.record import BUCKETS
from fedeffect.ledger.rows import FORMAT, FROM_FORMAT_1, SCHEMA, StoreDamaged
from fedeffect.ledger.store import Store, save_sums
from fedeffect.ledger.tasks import log
from fedeffect.support.disk import sync_path
from fedeffect.support.sqlite import keeps_log

RECORDS, FILES, REACHED = "records.db", "files", "records.db-reached"


def may_be_open(folder: Path) -> bool:
    """False only if its replica has stopped in good order."""
    return (folder / f"{RECORDS}-wal").exists()


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    """Locks the data folder, since two runs on one disk would count as two witnesses."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LedgerError(f"another coordinator or backup is running on {folder}") from None
        yield
    finally:
        os.close(descriptor)


@contextmanager
def inspected_store(folder: Path, *, to_serve: bool = False) -> Iterator[Store]:
    """Opens the store, and inspects it. With `to_serve`, that is repeated now and then."""
    with ExitStack() as stack:
        writer, reader = (
            stack.enter_context(closing(sqlite3.connect(folder / RECORDS, check_same_thread=False)))
            for _ in range(2)
        )
        writer.executescript(
            "pragma journal_mode = wal; pragma synchronous = full; pragma cache_size = -16384;"
            "pragma journal_size_limit = 67108864"
        )
        if to_serve and not keeps_log(writer):
            raise LedgerError(f"SQLite cannot keep its write-ahead log in {folder}; use a local disk")
        reader.execute("pragma cache_size = -16384")
        if writer.execute("select count(*) from sqlite_master").fetchone() == (0,):
            writer.executescript(SCHEMA)
        if writer.execute("pragma user_version").fetchone() == (1,):
            _upgrade(writer)
        if (version := writer.execute("pragma user_version").fetchone()[0]) != FORMAT:
            raise LedgerError(f"{folder} has format {version}, and this version reads format {FORMAT}")
        for synced in (folder, folder.absolute().parent):
            sync_path(synced)
        store = Store(writer, reader, secrets.token_hex(12))
        inspect(reader)
        if store.progress() < reached.read(folder / REACHED):
            raise StoreDamaged
        if to_serve:
            stack.enter_context(closing(Inspector(folder / RECORDS, store.rows)))
        yield store


def _upgrade(db: sqlite3.Connection) -> None:
    with db:
        db.execute("begin")
        for statement in (*FROM_FORMAT_1, f"pragma user_version = {FORMAT}"):
            db.execute(statement)
        save_sums(db, sum_records(db), [0] * BUCKETS)


@contextmanager
def open_store(folder: Path, *, replicated: bool) -> Iterator[Store]:
    """A damaged store is put aside, and its replica carries on as one with an empty disk."""
    with ExitStack() as stack:
        try:
            store = stack.enter_context(inspected_store(folder, to_serve=True))
        except (StoreDamaged, sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if not is_damage(error):
                raise LedgerError(f"the records in {folder} cannot be opened: {error}") from error
            if not replicated:
                raise LedgerError(f"the records in {folder} are damaged; restore a backup") from error
            aside = folder / f"damaged-{secrets.token_hex(4)}"
            log.error("the records in %s are damaged; moving them to %s", folder, aside)
            aside.mkdir()
            for path in sorted(folder.glob(f"{RECORDS}*")):  # the log, moved first, would roll it back
                path.rename(aside / path.name)
            store = stack.enter_context(inspected_store(folder, to_serve=True))
        if not (replicated or store.installed):
            raise LedgerError(f"{folder} holds no ledger; put the data folder back, or restore a backup")
        yield store


def initialise(folder: Path) -> None:
    """Makes the store of a new network's replica. Call it once, when the network is created.

    The mark that it leaves is inside the data folder, so a folder that is emptied cannot start afresh.
    A machine that replaces a dead one needs no such mark: it starts blank, and copies from the others.
    """
    with locked(folder), inspected_store(folder) as store:
        if store.sealed:
            raise LedgerError(f"{folder} already holds a ledger")
        store.found()
