"""What a hospital's operator can do to its site, whether or not the node is running."""

import asyncio
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from fedeffect.identity.addresses import HomeError
from fedeffect.site.access.approvals import Approvals, Decision, HeldStudy
from fedeffect.site.access.policy import Policy
from fedeffect.site.check import check_table
from fedeffect.site.copies import drop_copies
from fedeffect.site.database import Database, DatabaseDamaged, set_aside
from fedeffect.site.decisions.machine import Machine
from fedeffect.site.decisions.membership import reconcile
from fedeffect.site.decisions.store import BookStore
from fedeffect.site.findings import Finding
from fedeffect.site.home import SiteHome
from fedeffect.site.release.gate import Gate
from fedeffect.site.release.link import AlreadyRunning, open_gate
from fedeffect.site.release.outbox import Outbox
from fedeffect.site.release.release_log import LogBroken, LogEntry, read_log
from fedeffect.site.release.witness import Witness
from fedeffect.study.model import Question
from fedeffect.support.disk import NO_ROOM
from fedeffect.wire.decisions import Exchange
from fedeffect.wire.dial import Dialler, Rejected, Unreachable

__all__ = [
    "Finding",
    "HeldStudy",
    "LogBroken",
    "LogEntry",
    "NodeSilent",
    "NotFound",
    "approve",
    "check_table",
    "held_studies",
    "in_words",
    "reject",
    "rejoin",
    "release_log",
    "released_bytes",
    "withdraw",
]


_TELLING_S, _ASKING_S, _DELETING_S, _LOOK_S = 4.0, 10.0, 60.0, 0.1
"""How long a command waits for a running node to do each, and how often it looks; all judgements."""


class NodeSilent(Exception):
    """A node is running, but did not act on a withdrawal."""


class NotFound(ValueError):
    """The site has no such study or message."""


def release_log(home: Path) -> list[LogEntry]:
    """Everything that has left the site, oldest first. Raises `LogBroken` if the log was edited or cut."""
    entries = list(read_log(log_file := _site(home).log_file))
    with suppress(DatabaseDamaged), _database(home) as database:
        Witness(database).check(log_file)
    return entries


def released_bytes(home: Path, sha256: str) -> bytes:
    """The exact bytes of the message that a log entry names."""
    with _database(home) as database:
        body = Outbox(database).body(sha256)
    if body is None:
        raise NotFound(f"No message with the hash {sha256!r} is kept. The oldest are dropped to fit disk_mb.")
    return body


def held_studies(home: Path) -> list[HeldStudy]:
    with _database(home) as database:
        return Approvals(database).held()


def in_words(home: Path, question: Question) -> list[str]:
    """Sentences that say what a study of OMOP tables asks, with its concepts' names."""
    from fedeffect.site.omop import wording  # which loads DuckDB

    return wording.in_words(_site(home), question)


def approve(home: Path, study: str) -> None:
    _decide(home, study, "approved")


def reject(home: Path, study: str) -> None:
    _decide(home, study, "rejected")


def withdraw(home: Path) -> bool:
    """Stop answering, delete the copies of the table, and tell the network. What was released stays released.

    Returns False if the network has not been told yet, and a running node goes on trying. Raises
    `Unreachable` if no node is running and no coordinator answers; the site is withdrawn all the same.
    """
    site = _site(home)
    store = BookStore(site)
    site.copies_gone_file.unlink(missing_ok=True)
    try:
        store.withdraw()
    except OSError as error:
        if error.errno not in NO_ROOM:
            raise
        with suppress(OSError):
            site.withdrawn_file.touch()  # an empty file takes no block, and stops the node copying again
        drop_copies(site)
        store.withdraw()

    def drop() -> None:
        drop_copies(site)
        site.copies_gone_file.touch()

    began = time.monotonic()
    try:
        is_told = _exchange(site, _TELLING_S, first=drop)
        while not site.copies_gone_file.exists():
            if time.monotonic() - began > _DELETING_S:
                raise NodeSilent(
                    "The site is withdrawn, but its node does not respond, and may be copying the table. "
                    "Stop it, and run this command again."
                )
            is_told |= _exchange(site, _TELLING_S, first=drop)
    except (LogBroken, NodeSilent):  # nothing can be sent without a log
        drop_copies(site)
        raise
    return is_told


def rejoin(home: Path) -> bool:
    """Ends every withdrawal, removal and doubt that stands. Returns whether the network has been told.

    It asks the network first, since a rejoining ends only what its machine knows.
    """
    site = _site(home)

    def exchange() -> bool:
        with suppress(Unreachable, Rejected, LogBroken):
            return _exchange(site, _ASKING_S)
        return False

    is_current = exchange()
    BookStore(site).rejoin()
    return is_current and exchange()


def _exchange(site: SiteHome, patience_s: float, first: Callable[[], None] = lambda: None) -> bool:
    """Reconciles the log with the network's, or has a running node do so. Returns False if that did not.

    `first` is done only if no node is running.
    """

    async def without_a_node(gate: Gate) -> None:
        async def send(exchange: Exchange) -> Any:
            envelope = gate.release(exchange, Policy())
            return await dialler.call(envelope.route, envelope.body)

        async with Dialler(site) as dialler:
            await reconcile(BookStore(site), Machine(node=""), send)

    give_up_at, has_asked = time.monotonic() + patience_s, False
    while time.monotonic() < give_up_at:
        try:
            with open_gate(site, briefly=True) as (gate, _):
                first()
                asyncio.run(without_a_node(gate))
            return True
        except DatabaseDamaged:
            set_aside(site.database_file)
            continue
        except AlreadyRunning:
            pass
        if not has_asked:
            site.exchange_asked_file.touch()
            has_asked = True
        time.sleep(_LOOK_S)
        if not (site.exchange_asked_file.exists() or site.exchange_begun_file.exists()):
            return True
    return False


def _decide(home: Path, study: str, decision: Decision) -> None:
    with _database(home) as database:
        approvals = Approvals(database)
        if approvals.decide(study, decision):
            return
        if study in approvals.waiting():
            raise NotFound(
                f"The study {study!r} now asks another question, or passes the budget. "
                "Read it with `fedeffect site held`."
            )
        raise NotFound(f"No study {study!r} is waiting for approval at this site.")


def _site(path: Path) -> SiteHome:
    home = SiteHome(path)
    if not home.policy_file.exists():
        raise HomeError(f"{path} is not the home of a site: it has no policy.toml")
    return home


@contextmanager
def _database(path: Path) -> Iterator[Database]:
    home = _site(path)
    home.make_folders()
    try:
        with closing(Database(home.database_file)) as database:
            yield database
    except sqlite3.OperationalError as error:
        raise HomeError(f"Cannot use {home.database_file}: {error}. Is its disk full?") from None
