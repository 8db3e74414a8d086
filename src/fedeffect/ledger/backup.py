"""Whole copies of a data folder: a backup, its restore, and a store that is set aside."""

import os
import shutil
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from fedeffect.ledger import reached
from fedeffect.ledger.errors import LedgerError, Unavailable
from fedeffect.ledger.files import digest_of, kept_whole, make_shelves, path_of
from fedeffect.ledger.folder import FILES, REACHED, RECORDS, inspected_store, locked, may_be_open
from fedeffect.ledger.interface import View
from fedeffect.ledger.record import fingerprint_of
from fedeffect.ledger.rows import StoreDamaged, StoreView
from fedeffect.ledger.seams import SHELVES
from fedeffect.ledger.store import Origin, Store
from fedeffect.ledger.tasks import log
from fedeffect.support.disk import sync_path

FETCHED_WITHIN_S = 10.0
"""A running replica may have a record a moment before its files, so a backup waits this long for one."""

Accept = Callable[[Origin, View], Origin]
"""Gives the origin that a copy is to have, or refuses it by raising."""


def back_up(folder: Path, destination: Path, accept: Accept | None = None, since: Path | None = None) -> int:
    """Copies a replica, running or not, to a new folder. Checks every hash, and counts the files.

    The copy is marked as one, however it is put back. It shares each sound file of the backup `since` by a
    hard link, so either can be deleted, and the other is still whole.
    """
    if not (folder / RECORDS).exists():
        raise LedgerError(f"{folder} holds no ledger")
    if os.path.ismount(destination.resolve()):  # a copy takes its name once it is whole, which a disk cannot
        raise LedgerError(f"{destination} is the top of a disk; use a folder inside it")
    if destination.exists() and any(destination.iterdir()):
        raise LedgerError(f"{destination} is not empty; move its contents away first")
    if since is not None:
        _check_earlier(since, folder, destination)
    patience_s = FETCHED_WITHIN_S if may_be_open(folder) else 0
    with kept_whole(folder / FILES):
        return _copy(folder, destination, partial(_checked_copy, patience_s=patience_s, since=since), accept)


def restore(backup: Path, folder: Path, accept: Accept | None = None) -> int:
    """Fills a stopped replica's empty data folder. It counts only if most of the replicas' own are gone."""
    with locked(folder):
        return back_up(backup, folder, accept)


def set_aside(folder: Path, installed: int, origin: Origin) -> None:
    """Keeps a running replica's store as a backup inside its folder, once for each epoch of each timeline."""
    history = fingerprint_of(msgpack.encode((origin.timeline, origin.restored))).hex()[:8]
    if (aside := folder / f"set-aside-{history}-{installed}").exists():
        return
    try:
        _copy(folder, aside, _link)
    except LedgerError as error:
        raise Unavailable(f"its records must be set aside first, and {error}") from error
    log.error("the network's history lacks some of these records; they are kept as a backup in %s", aside)


def _copy(
    folder: Path, destination: Path, copy_file: Callable[[Path, Path], None], accept: Accept | None = None
) -> int:
    least = reached.read(folder / REACHED)
    try:
        with _draft_of(destination.resolve()) as draft:
            with closing(sqlite3.connect(folder / RECORDS)) as source:
                source.execute("vacuum into ?", [str(draft / RECORDS)])
            sync_path(draft / RECORDS)
            with inspected_store(draft) as store:
                if store.progress() < least:
                    raise StoreDamaged
                if not store.installed:
                    raise LedgerError(f"{folder} has not caught up yet; use another coordinator's")
                view = StoreView(store.rows, store.rows.position())
                store.describe(replace(accept(store.origin, view) if accept else store.origin, restored=True))
                count = _copy_files(store, folder / FILES, draft / FILES, copy_file)
            with closing(sqlite3.connect(draft / RECORDS)) as copy:  # so that read-only media can hold it
                copy.execute("pragma journal_mode = delete")
    except StoreDamaged as error:
        raise LedgerError(f"the records in {folder} are damaged; use another copy") from error
    except (sqlite3.DatabaseError, OSError, Unavailable) as error:
        raise LedgerError(f"{folder} cannot be copied to {destination}: {error}") from error
    return count


@contextmanager
def _draft_of(destination: Path) -> Iterator[Path]:
    """A folder that takes the destination's name once it is whole. The next try clears what a kill left."""
    with locked(scratch := destination.with_name(f".{destination.name}.unfinished")):
        try:
            shutil.rmtree(draft := scratch / "ledger", ignore_errors=True)
            draft.mkdir(mode=0o700)
            yield draft
            sync_path(draft)
            draft.rename(destination)
        finally:
            shutil.rmtree(scratch, ignore_errors=True)
    sync_path(destination.parent)


def _copy_files(
    store: Store, source: Path, destination: Path, copy_file: Callable[[Path, Path], None]
) -> int:
    make_shelves(destination)
    count = 0
    for shelf in SHELVES:
        for digest in store.rows.pins(shelf):
            copy_file(path_of(source, digest), path_of(destination, digest))
            count += 1
        sync_path(destination / shelf)
    return count


def _check_earlier(since: Path, folder: Path, destination: Path) -> None:
    if not (since / RECORDS).exists() or since.resolve() == folder.resolve():
        raise LedgerError(f"{since} is not a backup")
    beside = next(parent for parent in destination.resolve().parents if parent.exists())
    if since.stat().st_dev != beside.stat().st_dev:
        raise LedgerError(f"{since} and {destination} are on different disks, so they cannot share files")


def _checked_copy(original: Path, copy: Path, patience_s: float, since: Path | None) -> None:
    earlier = since and path_of(since / FILES, original.name)
    if earlier and digest_of(earlier) == original.name:
        os.link(earlier, copy)
        return
    give_up = time.monotonic() + patience_s
    while not original.exists() and time.monotonic() < give_up:
        time.sleep(0.1)
    if not original.exists() or digest_of(shutil.copyfile(original, copy)) != original.name:
        raise LedgerError(f"{original} is missing or damaged; try again, or use another copy")
    sync_path(copy)


def _link(original: Path, copy: Path) -> None:
    """No file is ever changed in place, so a link keeps it and takes no room."""
    with suppress(FileNotFoundError):
        os.link(original, copy)
