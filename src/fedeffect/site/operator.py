"""What a hospital's operator can do to its site, whether or not the node is running."""

import asyncio
import shutil
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from msgspec.structs import replace

from fedeffect.identity.addresses import HomeError
from fedeffect.site.access.approvals import Approvals, Decision, HeldStudy
from fedeffect.site.check import Finding, check_table
from fedeffect.site.database import Database
from fedeffect.site.events import Events
from fedeffect.site.home import SiteHome
from fedeffect.site.release.gate import Withdrawal
from fedeffect.site.release.link import AlreadyRunning, Link, open_gate
from fedeffect.site.release.outbox import Outbox
from fedeffect.site.release.release_log import LogBroken, LogEntry, read_log
from fedeffect.wire.dial import Dialler

__all__ = [
    "Finding",
    "HeldStudy",
    "LogBroken",
    "LogEntry",
    "NotFound",
    "approve",
    "check_table",
    "held_studies",
    "reject",
    "rejoin",
    "release_log",
    "released_bytes",
    "withdraw",
]


class NotFound(ValueError):
    """The site has no such study or message."""


def release_log(home: Path) -> list[LogEntry]:
    """Everything that has left the site, oldest first. Raises `LogBroken` if the log was edited."""
    return list(read_log(_site(home).log_file))


def released_bytes(home: Path, sha256: str) -> bytes:
    """The exact bytes of the message that a log entry names."""
    with _database(home) as database:
        body = Outbox(database).body(sha256)
    if body is None:
        raise NotFound(f"No message with the hash {sha256!r} is kept. The oldest are dropped to fit disk_mb.")
    return body


def held_studies(home: Path) -> list[HeldStudy]:
    with _database(home) as database:
        studies, approval = Approvals(database).held(), _site(home).policy().approval
    return [replace(study, over_budget=not approval.holds(study.analyst)) for study in studies]


def approve(home: Path, study: str) -> None:
    _decide(home, study, "approved")


def reject(home: Path, study: str) -> None:
    _decide(home, study, "rejected")


def withdraw(home: Path) -> None:
    """Stop answering at once, and tell the network. What was already released stays where it is.

    Raises `Unreachable` if no node is running and no coordinator answers; the site is withdrawn all the same.
    """
    site = _site(home)
    site.withdraw()

    async def tell_network() -> None:
        with open_gate(site) as (gate, _):
            for folder in filter(Path.is_dir, site.data.iterdir()):  # the copies of the table
                shutil.rmtree(folder)
            async with Dialler(site) as dialler:
                name = site.credential().identity.name
                await Link(name, dialler, Events()).send(gate.release(Withdrawal(), site.policy()))

    try:
        asyncio.run(tell_network())
    except AlreadyRunning:
        return  # the node sees the file, and tells the network itself


def rejoin(home: Path) -> None:
    _site(home).rejoin()


def _decide(home: Path, study: str, decision: Decision) -> None:
    with _database(home) as database:
        if not Approvals(database).decide(study, decision):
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
    with closing(Database(home.database_file)) as database:
        yield database
