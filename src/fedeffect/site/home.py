"""Where a site keeps its settings and its state."""

import secrets
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec.structs import replace

from fedeffect.data.sources.source import Source
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import Home, write_file, write_toml
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.policy import Policy, read_policy, write_policy
from fedeffect.site.declarations_file import with_declarations
from fedeffect.study.strict import read_settings
from fedeffect.support.caching import cached_property
from fedeffect.support.disk import sync_path

SAVING_S = 1.0  # by judgement, longer than an editor takes to save a file
_LEAST_SECRET_BYTES = 16  # fewer could be guessed


class SiteSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`site.toml`. Metrics are served on loopback, and only if a port is given.

    `up` and `run` set `local_network`. Their coordinators are on the site's machine, so it seals to any.
    """

    source: Source
    metrics_port: Annotated[int, msgspec.Meta(ge=1, le=65535)] | None = None
    local_network: bool = False


class RecordLost(Exception):
    """The release log or the database was damaged, removed or replaced under a running node."""


class SiteHome(Home):
    @cached_property
    def settings_file(self) -> Path:
        return self.path / "site.toml"

    @cached_property
    def policy_file(self) -> Path:
        return self.path / "policy.toml"

    @cached_property
    def secret_file(self) -> Path:
        return self.keys / "pin-secret"

    @cached_property
    def decisions_file(self) -> Path:
        """Outside `data` and `record`, so that losing those cannot put a hospital back in the network."""
        return self.path / "decisions.json"

    @cached_property
    def withdrawn_file(self) -> Path:
        """A withdrawal that is not in the log yet: an earlier release's, or one made on a full disk."""
        return self.path / "withdrawn"

    @cached_property
    def record_folder(self) -> Path:
        """Outside `data`, so that that folder is safe to empty."""
        return self.path / "record"

    @cached_property
    def log_file(self) -> Path:
        return self.record_folder / "release-log.jsonl"

    @cached_property
    def database_file(self) -> Path:
        return self.record_folder / "site.sqlite"

    @cached_property
    def dates_file(self) -> Path:
        return self.record_folder / "extract-dates.json"

    @cached_property
    def manifest_file(self) -> Path:
        return self.record_folder / "manifest.json"

    @cached_property
    def source_state_file(self) -> Path:
        """What has become of the source since the manifest's export."""
        return self.record_folder / "source-state.json"

    @cached_property
    def loading_lock_file(self) -> Path:
        return self.record_folder / "loading.lock"

    @property
    def registered_file(self) -> Path:
        return self.record_folder / "registered.json"

    @cached_property
    def pause_file(self) -> Path:
        return self.record_folder / "pause.json"

    @cached_property
    def snapshots_folder(self) -> Path:
        return self.data / "snapshots"

    @cached_property
    def stores_folder(self) -> Path:
        return self.data / "stores"

    @cached_property
    def work_folder(self) -> Path:
        return self.data / "work"

    @cached_property
    def pins_folder(self) -> Path:
        return self.data / "pins"

    @cached_property
    def in_hand_file(self) -> Path:
        return self.data / "in-hand.json"

    @cached_property
    def waits_to_seal_file(self) -> Path:
        """By this a running node tells `site held` of the studies that wait until it may seal."""
        return self.record_folder / "waits-to-seal"

    @cached_property
    def copies_gone_file(self) -> Path:
        """By this a running node tells `site withdraw` that it has deleted them."""
        return self.record_folder / "withdrawal-copies-gone"

    @cached_property
    def exchange_asked_file(self) -> Path:
        """By this a command asks a running node to reconcile the log. The node renames it as it begins."""
        return self.record_folder / "exchange-asked"

    @cached_property
    def exchange_begun_file(self) -> Path:
        return self.record_folder / "exchange-begun"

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
        source = with_declarations(self.settings().source, self.path)
        return replace(source, path=source.path and str(self.path.absolute() / source.path))

    def granted_coordinators(self) -> set[str]:
        """Releases up to 0.5.0 did not note them, so theirs are known only while the list is unchanged."""
        if not (network := self.network()).revision:
            return {*network.by_name}
        return {*self.granted_file.read_text("utf-8").splitlines()} if self.granted_file.exists() else set()

    def policy(self) -> Policy:
        return read_policy(self.policy_file)

    def policy_is_fresh(self) -> bool:
        """Whether the policy file has just changed. One being saved reads as empty, and so denies all."""
        return abs(time.time() - self.policy_file.stat().st_mtime) < SAVING_S

    def configure(self, source: Source, policy: Policy) -> None:
        write_toml(self.settings_file, SiteSettings(source))
        write_policy(self.policy_file, policy)

    def keyed(self, policy: Policy) -> Policy:
        """The policy by which noise and masks are drawn. A deployed site's always come from its own secret.

        Whoever runs a local network holds its tables, so there the same rows may give the same digest.
        """
        with suppress(HomeError):
            if policy.release.site_secret or self.settings().local_network:
                return policy
        return replace(policy, release=replace(policy.release, site_secret=True))

    def limits(self, policy: Policy, version: str, seating: str = "") -> Limits:
        """For one version of the table. With a secret, each seating of coordinators gets other seeds."""
        release = self.keyed(policy).release
        limits = release.limits(version, self.pin_secret())
        return replace(limits, seating=seating) if release.seal and release.site_secret else limits

    def pin_secret(self) -> bytes:
        """The site's own secret. It is kept with the keys, so that it outlives `data`."""
        if not (path := self.secret_file).exists():
            write_file(path, secrets.token_bytes(32))
        if len(secret := path.read_bytes()) < _LEAST_SECRET_BYTES or not any(secret):
            raise HomeError(f"{path} is damaged. Put back a sound copy, or delete it for a new secret")
        return secret
