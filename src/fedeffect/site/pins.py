"""Ties each study to one version of the site's table, from its first answer to its last.

The tie is stored twice. The site's database remembers the version. The coordinators remember a token, an
HMAC of the study and the version, and echo it with each later task; it tells them nothing, but a site
that has lost its data folder can still tell whether its table is the one that it answered from.
"""

import hmac

from fedeffect.site.database import Database
from fedeffect.site.tables.snapshots import Snapshot, Snapshots
from fedeffect.wire.api import Task


class PinLost(Exception):
    """The version of the table that a study began on is gone."""


class Pins:
    def __init__(self, database: Database, snapshots: Snapshots, secret: bytes) -> None:
        self._database, self._snapshots, self._secret = database, snapshots, secret

    def snapshot(self, task: Task) -> Snapshot:
        stored = self._database.value("SELECT version FROM pins WHERE study = ?", task.study)
        versions = [stored] if task.pin is None else [stored, *self.versions()]
        for version in filter(None, versions):
            if task.pin in (None, self.token(task.study, version)) and (
                found := self._snapshots.open(version)
            ):
                break
        else:
            found = self._snapshots.current()
            expected = task.pin or (stored and self.token(task.study, stored))
            if expected and expected != self.token(task.study, found.version):
                found = found.in_first_layout
                if expected != self.token(task.study, found.version):
                    raise PinLost
        if found.version != stored:
            self._database.change("INSERT OR REPLACE INTO pins VALUES (?, ?)", task.study, found.version)
        return found

    def token(self, study: str, version: str) -> str:
        return hmac.digest(self._secret, f"{version} {study}".encode(), "sha256")[:16].hex()

    def studies(self) -> list[str]:
        return [study for (study,) in self._database.rows("SELECT study FROM pins ORDER BY rowid")]

    def versions(self) -> list[str]:
        return [version for (version,) in self._database.rows("SELECT DISTINCT version FROM pins")]

    def drop(self, study: str) -> None:
        self._database.change("DELETE FROM pins WHERE study = ?", study)
