"""What a hospital's operator can do to its site, whether or not the node is running."""

import asyncio
import os
import re
import sqlite3
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from fedeffect.data.sources.source import TableError
from fedeffect.identity.addresses import HomeError
from fedeffect.site.access.approvals import Approvals, HeldStudy
from fedeffect.site.access.coordinators import Coordinators
from fedeffect.site.access.policy import Policy
from fedeffect.site.access.series_approvals import HeldSeries
from fedeffect.site.check import check_table
from fedeffect.site.copies import drop_copies
from fedeffect.site.database import Database, DatabaseDamaged, set_aside
from fedeffect.site.decisions.machine import Machine
from fedeffect.site.decisions.membership import node_name, reconcile
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.findings import Finding
from fedeffect.site.home import SiteHome
from fedeffect.site.loading.loader import Loader
from fedeffect.site.loading.manifest import Manifest
from fedeffect.site.release.gate import Gate
from fedeffect.site.release.link import AlreadyRunning, open_gate
from fedeffect.site.release.log_tail import LogTail
from fedeffect.site.release.outbox import Outbox
from fedeffect.site.release.release_log import LogBroken, LogEntry, read_log
from fedeffect.site.tasks.pins import Pins
from fedeffect.site.troubles import trouble_of
from fedeffect.study.model import Question
from fedeffect.support.disk import NO_ROOM
from fedeffect.wire.committee import Committee
from fedeffect.wire.decisions import Exchange, place_of
from fedeffect.wire.dial import Dialler, Rejected, Unreachable

__all__ = [
    "Finding",
    "HeldSeries",
    "HeldStudy",
    "LogBroken",
    "LogEntry",
    "Manifest",
    "NodeSilent",
    "NotFound",
    "accept_coordinators",
    "accept_policy",
    "approve",
    "check_table",
    "held_series",
    "held_studies",
    "in_words",
    "is_unheard_of",
    "note_shown",
    "policy_in_force",
    "refresh",
    "reject",
    "rejoin",
    "release_log",
    "released_bytes",
    "resume",
    "stands_by",
    "tell_policy",
    "waiting",
    "waiting_to_seal",
    "withdraw",
]


_TELLING_S, _ASKING_S, _DELETING_S, _LOOK_S = 4.0, 10.0, 60.0, 0.1
"""How long a command waits for a running node to do each, and how often it looks; all judgements."""
_STUDY_ID = re.compile(r"[\w.-]{1,64}")


class NodeSilent(Exception):
    """A node is running, but did not act on a withdrawal."""


class NotFound(ValueError):
    """The site has no such study or message."""


def refresh(home: Path, rows: Mapping[str, int] | None = None) -> Manifest:
    """Loads the source, which the hospital thereby says is whole. A running node then follows.

    `rows` is what the export should hold: the count of each OMOP table by its name, or a flat table's by "".
    """
    site = _site(home)
    if site.data.exists() and site.data.stat().st_uid != os.geteuid():
        raise HomeError(f"Run this as the owner of {site.data}, or the site could not use what is loaded.")
    decisions = DecisionStore(site)
    if decisions.is_withdrawn():
        raise HomeError("This site has withdrawn, so it keeps no copy of its source.")
    loader = Loader(site, decisions.coming_policy)
    try:
        manifest = loader.refresh(rows)
    except (OSError, TableError) as error:
        if trouble_of(error) != "disk_full":
            raise
        raise HomeError(
            f"There is no room in {site.data} for a copy of the source. Nothing was loaded."
        ) from None
    finally:
        if decisions.is_withdrawn():
            drop_copies(site)
    with suppress(HomeError, DatabaseDamaged):  # a site need not have been enrolled yet
        if not _is_running(site):  # or the node deletes the earlier copies
            with _database(home) as database:
                loader.prune(Pins(database, loader, site.pins_folder).versions())
    return manifest


def release_log(home: Path) -> list[LogEntry]:
    """Everything that has left the site, oldest first. Raises `LogBroken` if the log was edited or cut."""
    entries = list(read_log(log_file := _site(home).log_file))
    with suppress(DatabaseDamaged), _database(home) as database:
        LogTail(database).check(log_file)
    return entries


def released_bytes(home: Path, sha256: str) -> bytes:
    """The exact bytes of the message that a log entry names."""
    with _database(home) as database:
        body = Outbox(database).body(sha256)
    if body is None:
        raise NotFound(f"No message with the hash {sha256!r} is kept. The oldest are dropped to fit disk_mb.")
    return body


def waiting(home: Path) -> tuple[list[HeldStudy], list[HeldSeries]]:
    """What is held. A series can be approved or rejected as a whole, by its id."""
    with _approvals(home) as approvals:
        return approvals.listed(), approvals.series.listed()


def note_shown(home: Path, studies: Iterable[HeldStudy], series: Iterable[HeldSeries] = ()) -> None:
    """The hospital has now been shown these, and can approve them as they were shown."""
    with _approvals(home) as approvals:
        approvals.note_shown(studies)
        approvals.series.note_shown(series)


def held_studies(home: Path) -> list[HeldStudy]:
    """For a program that decides for the hospital. They count as shown."""
    with _approvals(home) as approvals:
        return approvals.held()


def held_series(home: Path) -> list[HeldSeries]:
    """The same, for series."""
    with _approvals(home) as approvals:
        return approvals.series.held()


def waiting_to_seal(home: Path) -> list[str]:
    """The studies that the running node can answer only sealed, while it may not seal."""
    site = _site(home)
    with suppress(FileNotFoundError):
        return site.waits_to_seal_file.read_text().split() if _is_running(site) else []
    return []


def in_words(home: Path, questions: Sequence[Question]) -> list[list[str]]:
    """Sentences that say what each study of OMOP tables asks, with its concepts' names."""
    from fedeffect.site.omop import wording  # which loads DuckDB

    return wording.in_words(_site(home), questions)


def approve(home: Path, study: str) -> None:
    """An approval is of what one machine has shown, so it counts only on the machine that answers."""
    site = _site(home)
    if not _is_running(site):
        _is_in_step(site)
    if _another_answers(site):
        raise NotFound(
            f"Another of this hospital's machines answers now, so {study!r} was not approved. "
            "Run `fedeffect site held` and `approve` there."
        )
    with _approvals(home) as approvals:
        if not approvals.is_rejected(study) and (
            approvals.decide(study, "approved") or approvals.series.approve(study)
        ):
            return
        if study in approvals.waiting():
            raise NotFound(
                f"The study {study!r} has not been shown, or now asks another question, or passes the "
                "budget. Read it with `fedeffect site held`."
            )
        raise NotFound(f"No study {study!r} is waiting for approval at this site.")


def reject(home: Path, study: str) -> bool:
    """Stops any study, on every machine of the hospital. Returns whether the network has been told."""
    site = _site(home)
    if not _STUDY_ID.fullmatch(study):
        raise NotFound(f"{study!r} is not the id of a study.")
    DecisionStore(site).reject(study)
    with _approvals(home) as approvals:
        approvals.decide(study, "rejected")
        approvals.series.release(study)
    return _is_in_step(site)


def is_unheard_of(home: Path, study: str) -> bool:
    """Whether this machine has neither held nor answered the study."""
    with _approvals(home) as approvals:
        was_held = approvals.was_held(study) or approvals.series.is_known(study)
    return not (was_held or any(e.study == study for e in release_log(home)))


def stands_by(home: Path) -> bool:
    return _another_answers(_site(home))


def accept_coordinators(home: Path, committee: Committee, names: Collection[str]) -> bool:
    """Returns whether the network has been told."""
    site = _site(home)
    return _decide_in_step(site, lambda: Coordinators(site).accept(committee, names))


def policy_in_force(home: Path) -> Policy:
    """As far as this machine knows the log."""
    return DecisionStore(_site(home)).coming_policy()


def tell_policy(home: Path) -> bool:
    """Returns whether the network has this machine's file. One whose node has never run stays silent."""
    if not (site := _site(home)).decisions_file.exists():
        return False
    with suppress(OSError, sqlite3.OperationalError):  # as on a full disk
        if not _is_running(site):
            DecisionStore(site).enter_policy()
        return _is_in_step(site)
    return False


def accept_policy(home: Path) -> bool:
    """Lifts every restriction that this machine's file lacks. Returns whether the network has been told."""
    site = _site(home)
    return _decide_in_step(site, DecisionStore(site).accept_policy)


def resume(home: Path) -> bool:
    """Stops waiting for another machine's policy to be mended. Returns whether the network has been told."""
    site = _site(home)
    site.policy()  # a mistake here must be mended instead
    return _decide_in_step(site, DecisionStore(site).end_mistakes)


def withdraw(home: Path) -> bool:
    """Stop answering, delete the copies of the table, and tell the network. What was released stays released.

    Returns False if the network has not been told yet, and a running node goes on trying. Raises
    `Unreachable` if no node is running and no coordinator answers; the site is withdrawn all the same.
    """
    site = _site(home)
    store = DecisionStore(site)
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
    """Ends every withdrawal, removal and doubt that stands. Returns whether the network has been told."""
    site = _site(home)
    DecisionStore(site).enter_policy()  # an edit that no node has seen must bind whichever machine answers
    return _decide_in_step(site, DecisionStore(site).rejoin)


def _decide_in_step(site: SiteHome, decide: Callable[[], None]) -> bool:
    """Asks the network first, since an entry ends only what its machine knows. Returns whether it is told."""
    is_current = _is_in_step(site)
    decide()
    return is_current and _is_in_step(site)


def _is_in_step(site: SiteHome) -> bool:
    """Reconciles the log with the network's, and says whether that worked."""
    with suppress(Unreachable, Rejected, LogBroken):
        return _exchange(site, _ASKING_S)
    return False


def _is_running(site: SiteHome) -> bool:
    try:
        with suppress(DatabaseDamaged, LogBroken), open_gate(site, briefly=True):
            pass
    except AlreadyRunning:
        return True
    return False


def _another_answers(site: SiteHome) -> bool:
    local_log = DecisionStore(site).read()
    return (
        local_log.stands_by
        if _is_running(site)
        else local_log.answering not in ("", place_of(node_name(site)))
    )


def _exchange(site: SiteHome, patience_s: float, first: Callable[[], None] = lambda: None) -> bool:
    """Reconciles the log with the network's, or has a running node do so. Returns False if that did not.

    `first` is done only if no node is running.
    """

    async def without_a_node(gate: Gate) -> None:
        async def send(exchange: Exchange) -> Any:
            envelope = gate.release(exchange, Policy())
            return await dialler.call(envelope.route, envelope.body)

        async with Dialler(site) as dialler:
            await reconcile(DecisionStore(site), Machine("", place_of(node_name(site))), send)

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


def _site(path: Path) -> SiteHome:
    home = SiteHome(path)
    if not home.policy_file.exists():
        raise HomeError(f"{path} is not the home of a site: it has no policy.toml")
    return home


@contextmanager
def _approvals(path: Path) -> Iterator[Approvals]:
    with _database(path) as database:
        yield Approvals(database, DecisionStore(SiteHome(path)).rejected)


@contextmanager
def _database(path: Path) -> Iterator[Database]:
    home = _site(path)
    home.make_folders()
    try:
        with closing(Database(home.database_file, beside_node=True)) as database:
            yield database
    except sqlite3.OperationalError as error:
        raise HomeError(f"Cannot use {home.database_file}: {error}. Is its disk full?") from None
