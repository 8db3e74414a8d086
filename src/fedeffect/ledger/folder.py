"""A replica's data folder: creating it, opening it, backing it up and restoring it."""

import fcntl
import os
import secrets
import shutil
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from fedeffect.disk import sync_path
from fedeffect.ledger.files import digest_of, make_shelves, path_of
from fedeffect.ledger.inspection import EVERY_S, Inspector, inspect, is_damage, sum_records
from fedeffect.ledger.interface import DiskFull, LedgerError
from fedeffect.ledger.record import BUCKETS
from fedeffect.ledger.rows import FORMAT, FROM_FORMAT_1, SCHEMA, StoreDamaged
from fedeffect.ledger.seams import SHELVES
from fedeffect.ledger.store import Origin, Store, save_sums
from fedeffect.ledger.tasks import log

RECORDS, FILES, SUSPECT = "records.db", "files", "suspect"
INSPECTED_FIRST = 50_000
"""A store of up to this many records is inspected before it serves, and a larger one while it serves. By the
rate in journal/coordinator-scale.md, that takes about a third of a second."""


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    """Locks the data folder, since two runs on one disk would count as two witnesses."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise LedgerError(f"another coordinator is running on {folder}") from None
        yield
    finally:
        os.close(descriptor)


@contextmanager
def _store(folder: Path, *, to_serve: bool = False) -> Iterator[Store]:
    """Opens the store. With `to_serve`, a large one is inspected in the background, unless it is suspect."""
    with ExitStack() as stack:
        writer, reader = (
            stack.enter_context(closing(sqlite3.connect(folder / RECORDS, check_same_thread=False)))
            for _ in range(2)
        )
        writer.executescript(
            "pragma journal_mode = wal; pragma synchronous = full; pragma cache_size = -16384;"
            "pragma journal_size_limit = 67108864"
        )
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
        later = to_serve and store.rows.position() > INSPECTED_FIRST and not (folder / SUSPECT).exists()
        if not later:
            inspect(reader)
            (folder / SUSPECT).unlink(missing_ok=True)
        if to_serve:
            stack.enter_context(closing(Inspector(folder / RECORDS, store.rows, 0 if later else EVERY_S)))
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
            store = stack.enter_context(_store(folder, to_serve=True))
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
            store = stack.enter_context(_store(folder, to_serve=True))
        if not (replicated or store.installed):
            raise LedgerError(f"{folder} holds no ledger; put the data folder back, or restore a backup")
        yield store


def initialise(folder: Path) -> None:
    """Makes the store of a new network's replica. Call it once, when the network is created.

    The mark that it leaves is inside the data folder, so a folder that is emptied cannot start afresh.
    A machine that replaces a dead one needs no such mark: it starts blank, and copies from the others.
    """
    with locked(folder), _store(folder) as store:
        if store.sealed:
            raise LedgerError(f"{folder} already holds a ledger")
        store.found()


def back_up(folder: Path, destination: Path, accept: Callable[[Origin], None] | None = None) -> int:
    """Copies a replica, running or not, to a new folder. Checks every hash, and counts the files.

    The copy is marked as one, however it is put back. `accept` may refuse it, by raising.
    """
    if not (folder / RECORDS).exists():
        raise LedgerError(f"{folder} holds no ledger")
    if destination.exists() and any(destination.iterdir()):
        raise LedgerError(f"{destination} is not empty; move its contents away first")
    destination.absolute().parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=destination.absolute().parent) as scratch:
        (draft := Path(scratch) / "ledger").mkdir(mode=0o700)
        try:
            with closing(sqlite3.connect(folder / RECORDS)) as source:
                source.execute("vacuum into ?", [str(draft / RECORDS)])
            sync_path(draft / RECORDS)
            with _store(draft) as store:
                if not store.installed:
                    raise LedgerError(f"{folder} has not caught up yet; use another coordinator's")
                if accept:
                    accept(store.origin)
                store.describe(replace(store.origin, restored=True))
                count = _copy_files(store, folder / FILES, draft / FILES)
            with closing(sqlite3.connect(draft / RECORDS)) as copy:  # so that read-only media can hold it
                copy.execute("pragma journal_mode = delete")
        except StoreDamaged as error:
            raise LedgerError(f"the records in {folder} are damaged; use another copy") from error
        except (sqlite3.DatabaseError, OSError, DiskFull) as error:
            raise LedgerError(f"{folder} cannot be copied to {destination}: {error}") from error
        sync_path(draft)
        draft.rename(destination)
    sync_path(destination.absolute().parent)
    return count


def _copy_files(store: Store, source: Path, destination: Path) -> int:
    make_shelves(destination)
    count = 0
    for shelf in SHELVES:
        for digest in store.rows.pins(shelf):
            original, copy = path_of(source, digest), path_of(destination, digest)
            if not original.exists() or digest_of(shutil.copyfile(original, copy)) != digest:
                raise LedgerError(f"{original} is missing or damaged; try again, or use another copy")
            sync_path(copy)
            count += 1
        sync_path(destination / shelf)
    return count


def restore(backup: Path, folder: Path, accept: Callable[[Origin], None] | None = None) -> int:
    """Fills a stopped replica's empty data folder. It counts only if most of the replicas' own are gone."""
    with locked(folder):
        return back_up(backup, folder, accept)
