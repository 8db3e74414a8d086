"""Ties each study to one version of the site's table, from its first answer to its last.

The site's database remembers the version, and so does a file beside the snapshots, in case the database is
lost and the snapshot is not. The coordinators remember a token, and
echo it with each later task. The token needs nothing but the rows, so any machine that has the same table
can carry on with the study, and one that has another table can tell.
"""

import hmac
from collections.abc import Container
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Protocol

import msgspec

from fedeffect.data.omop.stored import StoredCohort
from fedeffect.exact.message import sha256
from fedeffect.identity.home import write_file
from fedeffect.site.access.budget import Aside
from fedeffect.site.access.policy import secret_key
from fedeffect.site.database import Database
from fedeffect.site.omop.cohorts import DesignCohorts
from fedeffect.site.tables.snapshots import Snapshot
from fedeffect.site.tables.versions import LAYOUT
from fedeffect.wire.site_api import Extract, Task

_OWN_PIN = (
    "SELECT version FROM pins LEFT JOIN pinned_for USING (study) "
    "WHERE study = ? AND (submitted IS NULL OR submitted = ?)"
)
"""An id follows from its owner and key, so after a restore a second study may have it."""

Pinned = Snapshot | StoredCohort


class Versions(Protocol):
    """The versions of a table, or of one design's cohort."""

    def versions(self) -> list[str]: ...

    def open(self, version: str) -> Pinned | None: ...

    def current(self, aside: Aside) -> Pinned: ...


class PinLost(Exception):
    """The version of the table that a study began on is gone."""


def token(study: str, key: str) -> str:
    """A study's pin. With `release.site_secret`, no guess at the table can be tested on it.

    Without, a standby that was never given the secret can tell that it has the same table.
    """
    return hmac.digest(key.encode(), f"pin {study}".encode(), "sha256")[:16].hex()


def extract_of(snapshot: Pinned, site_secret: bytes) -> Extract:
    """How a snapshot is named in its registration and its answers. Only the site can compute that name."""
    table = hmac.digest(site_secret, f"table {snapshot.version}".encode(), "sha256")[:16].hex()
    return Extract(table=table, date=snapshot.extract_date.isoformat())


class Pins:
    def __init__(self, database: Database, snapshots: Versions, folder: Path) -> None:
        self._database, self._snapshots, self._folder = database, snapshots, folder
        known = set(self.studies())
        for file in folder.glob("[!.]*"):
            with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
                study, version = msgspec.json.decode(file.read_bytes(), type=tuple[str, str])
                if study not in known:
                    database.change("INSERT INTO pins VALUES (?, ?)", study, version)

    def snapshot(
        self,
        task: Task,
        site_secret: bytes = b"",
        aside: Aside = nullcontext,
        cohorts: DesignCohorts | None = None,
    ) -> Pinned:
        """A study of OMOP tables is pinned to one of its `cohorts`."""
        tables: Versions = cohorts or self._snapshots
        stored = self._database.value(_OWN_PIN, task.study, task.submitted)
        found = _echoed(tables, task, site_secret, aside) if task.pin else _begun(tables, stored, aside)
        if found.version != stored:
            with self._database.transaction() as connection:
                connection.execute("INSERT OR REPLACE INTO pins VALUES (?, ?)", (task.study, found.version))
                connection.execute("REPLACE INTO pinned_for VALUES (?, ?)", (task.study, task.submitted))
            self._folder.mkdir(exist_ok=True)
            write_file(self._file(task.study), msgspec.json.encode([task.study, found.version]))
        return found

    def studies(self) -> list[str]:
        return [study for (study,) in self._database.rows("SELECT study FROM pins ORDER BY rowid")]

    def versions(self, but_for: Container[str] = ()) -> list[str]:
        """Those of all other studies, the last pinned first."""
        pins = self._database.rows("SELECT study, version FROM pins ORDER BY rowid DESC")
        return [*dict.fromkeys(version for study, version in pins if study not in but_for)]

    def drop(self, study: str) -> None:
        self._database.change("DELETE FROM pins WHERE study = ?", study, durable=False)
        self._file(study).unlink(missing_ok=True)

    def _file(self, study: str) -> Path:
        """A study's id comes from outside the hospital, so it is never used as a path."""
        return self._folder / sha256(study.encode())[:24]


def _echoed(tables: Versions, task: Task, site_secret: bytes, aside: Aside) -> Pinned:
    def is_pinned(version: str) -> bool:
        """With `release.site_secret` or without, since the policy may have changed."""
        return any(token(task.study, key) == task.pin for key in (version, secret_key(version, site_secret)))

    for version in filter(is_pinned, tables.versions()):
        if isinstance(tables, DesignCohorts):
            tables.check_allowed(version)
        if found := tables.open(version):
            return found
    found = tables.current(aside)
    if not is_pinned(found.version):
        raise PinLost
    return found


def _begun(tables: Versions, stored: str | None, aside: Aside) -> Pinned:
    """The snapshot for a task with no pin. No answer has counted yet, so any of this layout will do."""
    if stored and isinstance(tables, DesignCohorts):
        tables.check_allowed(stored)
    found = tables.open(stored) if stored else None
    if found is None or (isinstance(found, Snapshot) and found.manifest.layout != LAYOUT):
        return tables.current(aside)
    return found
