"""A coordinator's own copy of the hospitals' decisions, which no restore of its ledger undoes.

    record/decisions/HASH.json   some entries, each with its site

The home may itself be old, or lack a damaged file. Nothing here says that the copy is whole.
"""

import asyncio
import logging
import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from fedeffect.coordinator.state import earlier_decisions
from fedeffect.coordinator.state.records import SiteDecision
from fedeffect.exact.message import sha256
from fedeffect.identity.home import Home, write_file
from fedeffect.ledger import View
from fedeffect.support.disk import sync_path

log = logging.getLogger(__name__)


class HomeDecisions:
    def __init__(self, home: Home) -> None:
        self._record = home.path / "record"
        self._folder = self._record / "decisions"
        self._earlier = self._record / "withdrawals.json"

    def read(self, view: View) -> list[SiteDecision]:
        found: list[SiteDecision] = []
        for path in (*sorted(self._folder.glob("*.json")), self._earlier):
            try:
                found += self._entries_in(path, view)
            except FileNotFoundError:
                pass
            except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
                log.error("cannot read the home's decisions", extra={"file": str(path), "cause": str(error)})
                with suppress(OSError):
                    path.replace(path.with_suffix(".damaged"))
        return found

    def _entries_in(self, path: Path, view: View) -> list[SiteDecision]:
        if path == self._earlier:
            return earlier_decisions.in_home(path.read_bytes(), view)
        if not sha256(content := path.read_bytes()).startswith(path.stem):
            raise msgspec.DecodeError("it does not have the hash that names it")
        return msgspec.json.decode(content, type=list[SiteDecision])

    async def keep(self, entries: Sequence[SiteDecision]) -> None:
        await asyncio.to_thread(self._keep, entries)

    def _keep(self, entries: Sequence[SiteDecision]) -> None:
        self._make_folder()
        content = msgspec.json.encode(entries)
        write_file(self._folder / f"{sha256(content)[:24]}.json", content)

    def forget(self) -> None:
        """For a home that founds a new network, which nobody has left."""
        self._earlier.unlink(missing_ok=True)
        shutil.rmtree(self._folder, ignore_errors=True)

    def _make_folder(self) -> None:
        if not self._folder.exists():
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            for parent in self._folder.parents[:2]:
                sync_path(parent)
