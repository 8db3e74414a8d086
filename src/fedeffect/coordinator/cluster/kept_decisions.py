"""A coordinator's own copy of the hospitals' decisions, which no restore of its ledger undoes.

    record/decisions/HASH.json   some entries, each with its site
    record/decisions/vouches     the ledger that this home has followed, and which file `original` then was
    record/decisions/original    an empty file, which no copy of the home can pass for

A home vouches for its copy only if it is the very one that has followed the ledger. A new machine does not,
and nor does one that was put back from a backup of its files.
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
from fedeffect.support.disk import sync_path

log = logging.getLogger(__name__)


class HomeDecisions:
    def __init__(self, home: Home) -> None:
        self._record = home.path / "record"
        self._folder = self._record / "decisions"
        self._note, self._original = self._folder / "vouches", self._folder / "original"
        self._earlier = self._record / "withdrawals.json"
        self._served_earlier = {path.name for path in self._record.glob("networks/*")}
        """With no note, only an earlier release can have served these."""

    def read(self) -> list[SiteDecision]:
        found: list[SiteDecision] = []
        for path in (*sorted(self._folder.glob("*.json")), self._earlier):
            try:
                found += self._entries_in(path)
            except FileNotFoundError:
                pass
            except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
                log.error("cannot read the home's decisions", extra={"file": str(path), "cause": str(error)})
                with suppress(OSError):
                    self.stop_vouching()
                    path.replace(path.with_suffix(".damaged"))
        return found

    def _entries_in(self, path: Path) -> list[SiteDecision]:
        if path == self._earlier:
            return earlier_decisions.in_home(path.read_bytes())
        if not sha256(content := path.read_bytes()).startswith(path.stem):
            raise msgspec.DecodeError("it does not have the hash that names it")
        return msgspec.json.decode(content, type=list[SiteDecision])

    def vouches(self, network: str) -> bool:
        if not self._note.exists():
            return network in self._served_earlier
        with suppress(OSError):
            return self._note.read_bytes() == self._identity(network)
        return False

    async def keep(self, entries: Sequence[SiteDecision], network: str | None) -> None:
        await asyncio.to_thread(self._keep, entries, network)

    def _keep(self, entries: Sequence[SiteDecision], network: str | None) -> None:
        if entries:
            self._make_folder()
            content = msgspec.json.encode(entries)
            write_file(self._folder / f"{sha256(content)[:24]}.json", content)
        if network is None:
            self.stop_vouching()
        elif not (self._note.exists() and self.vouches(network)):
            self._make_folder()
            write_file(self._original, b"")
            write_file(self._note, self._identity(network))

    def stop_vouching(self) -> None:
        if not self._note.exists() or self._note.stat().st_size:
            self._make_folder()
            write_file(self._note, b"")

    def before_restore(self) -> None:
        """Releases before 0.4.0, the first with eras, kept no withdrawals in the home."""
        if not (self._note.exists() or (self._record / "eras").exists()):
            self.stop_vouching()

    def forget(self) -> None:
        """For a home that founds a new network, which nobody has left."""
        self._earlier.unlink(missing_ok=True)
        shutil.rmtree(self._folder, ignore_errors=True)

    def _identity(self, network: str) -> bytes:
        found = self._original.stat()
        return f"{network} {found.st_ino} {found.st_ctime_ns}".encode()

    def _make_folder(self) -> None:
        if not self._folder.exists():
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            for parent in self._folder.parents[:2]:
                sync_path(parent)
