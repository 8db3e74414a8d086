"""Where a site keeps its settings and its state."""

import secrets
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from fedeffect.data.sources.source import Source
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import Home, write_file, write_toml
from fedeffect.site.access.policy import Policy, read_policy, write_policy
from fedeffect.study.strict import read_settings
from fedeffect.support.disk import sync_path
from fedeffect.wire.api import MAX_LEAVINGS

_SAVING_S = 1.0  # by judgement, longer than an editor takes to save a file
_WITHDRAWN = "withdrawn"
_LEAST_SECRET_BYTES = 16  # fewer could be guessed


class SiteSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`site.toml`. Metrics are served on loopback, and only if a port is given."""

    source: Source
    metrics_port: Annotated[int, msgspec.Meta(ge=1, le=65535)] | None = None


class RecordLost(Exception):
    """The release log or the database was damaged, removed or replaced under a running node."""


class SiteHome(Home):
    @property
    def settings_file(self) -> Path:
        return self.path / "site.toml"

    @property
    def policy_file(self) -> Path:
        return self.path / "policy.toml"

    @property
    def secret_file(self) -> Path:
        return self.keys / "pin-secret"

    @property
    def withdrawn_file(self) -> Path:
        """Outside `data`, so that losing that folder cannot put a hospital back in the network."""
        return self.path / _WITHDRAWN

    @property
    def rejoin_file(self) -> Path:
        """A random name for the hospital's last choice to rejoin. The network honours each only once."""
        return self.path / "rejoined"

    @property
    def record_folder(self) -> Path:
        """Outside `data`, so that that folder is safe to empty."""
        return self.path / "record"

    @property
    def log_file(self) -> Path:
        return self.record_folder / "release-log.jsonl"

    @property
    def database_file(self) -> Path:
        return self.record_folder / "site.sqlite"

    @property
    def dates_file(self) -> Path:
        return self.record_folder / "extract-dates.json"

    @property
    def snapshots_folder(self) -> Path:
        return self.data / "snapshots"

    @property
    def work_folder(self) -> Path:
        return self.data / "work"

    @property
    def pins_folder(self) -> Path:
        return self.data / "pins"

    @property
    def in_hand_file(self) -> Path:
        return self.data / "in-hand.json"

    @property
    def copies_gone_file(self) -> Path:
        """This and `network_told_file` are how a running node answers `site withdraw`."""
        return self.record_folder / "withdrawal-copies-gone"

    @property
    def network_told_file(self) -> Path:
        return self.record_folder / "withdrawal-network-told"

    def make_data_folder(self) -> None:
        """One that was there first is closed to other accounts too, if it is this account's."""
        self.data.mkdir(mode=0o700, exist_ok=True)
        with suppress(PermissionError):
            self.data.chmod(0o700)

    def make_folders(self) -> None:
        self.make_data_folder()
        if not self.record_folder.exists():
            self.record_folder.mkdir(mode=0o700, exist_ok=True)
            sync_path(self.path)

    def settings(self) -> SiteSettings:
        return read_settings(self.settings_file, SiteSettings, HomeError)

    def source(self) -> Source:
        """A relative path starts from the home, wherever the node was started."""
        source = self.settings().source
        return msgspec.structs.replace(source, path=source.path and str(self.path.absolute() / source.path))

    def policy(self) -> Policy:
        return read_policy(self.policy_file)

    def policy_is_fresh(self) -> bool:
        """Whether the policy file has just changed. One being saved reads as empty, and so denies all."""
        return abs(time.time() - self.policy_file.stat().st_mtime) < _SAVING_S

    def configure(self, source: Source, policy: Policy) -> None:
        write_toml(self.settings_file, SiteSettings(source))
        write_policy(self.policy_file, policy)

    def withdraw(self, left_at: int | None = None) -> None:
        """`left_at` is given for a withdrawal that was made elsewhere, which this machine only follows."""
        for answer in (self.copies_gone_file, self.network_told_file):
            answer.unlink(missing_ok=True)
        note = f"This site has withdrawn. `fedeffect site rejoin` undoes that.\n{self.last_rejoin() or ''}"
        stamps = self._stamp() if left_at is None else left_at, *_leavings(self.withdrawn_file)
        write_file(self.withdrawn_file, "\n".join(map(str, (note, *stamps))).encode())

    def withdrawal(self) -> tuple[str | None, int]:
        """The rejoining that it ended, as `last_rejoin` may already be the next, and its stamp."""
        return _word(self.withdrawn_file, 1)

    def rejoin(self) -> None:
        lines = secrets.token_hex(16), self._stamp(), *_leavings(self.withdrawn_file, self.rejoin_file)
        write_file(self.rejoin_file, "\n".join(map(str, lines)).encode())
        self.withdrawn_file.unlink(missing_ok=True)

    def rejoining(self) -> tuple[str | None, int]:
        """The name and the stamp of the last."""
        return _word(self.rejoin_file, 0)

    def ended_withdrawals(self) -> list[int]:
        """The stamps of those that this machine's rejoinings have ended, the latest first."""
        return sorted(_leavings(self._ended_file, self.rejoin_file), reverse=True)

    def note_ended(self, left_at: int) -> None:
        """For one that was made on another machine. It has its own file, so as never to undo a `rejoin`."""
        note = "Withdrawals that were made elsewhere, and have ended.\n"
        stamps = left_at, *_leavings(self._ended_file)
        write_file(self._ended_file, "\n".join(map(str, (note, *stamps))).encode())

    @property
    def _ended_file(self) -> Path:
        return self.path / "rejoined.seen"

    def last_rejoin(self) -> str | None:
        return self.rejoining()[0]

    def _stamp(self) -> int:
        return max(time.time_ns() // 1000, self.withdrawal()[1] + 1, self.rejoining()[1] + 1)

    def pin_secret(self) -> bytes:
        """The secret for `release.site_secret`. It is kept with the keys, so that it outlives `data`."""
        if not (path := self.secret_file).exists():
            write_file(path, secrets.token_bytes(32))
        if len(secret := path.read_bytes()) < _LEAST_SECRET_BYTES or not any(secret):
            raise HomeError(f"{path} is damaged. Put back a sound copy, or delete it for a new secret")
        return secret


def _word(path: Path, skipped_lines: int) -> tuple[str | None, int]:
    name, stamp, *_ = *_lines(path)[skipped_lines:], "", ""
    return name[:32] or None, int(stamp) if stamp.isdecimal() else 0


def _leavings(*paths: Path) -> list[int]:
    """The stamps of withdrawals, which both files list from their third line."""
    stamps = (int(line) for path in paths for line in _lines(path)[2:] if line.isdecimal())
    return [*dict.fromkeys(filter(None, stamps))][:MAX_LEAVINGS]


def _lines(path: Path) -> list[str]:
    try:
        return path.read_text(errors="replace").splitlines()
    except FileNotFoundError:
        return []
    except PermissionError:
        if path.name != _WITHDRAWN:
            raise
        return []  # 0.3.0 left it root's after `sudo`, and it counts by being there
