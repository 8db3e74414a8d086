"""A message that stops all of a hospital's machines, for when this one has no room to record a restriction.

A site sends nothing that it has not logged. So this is logged while there is room, and kept in the home for
later runs, which may start on a full disk.
"""

from collections.abc import Callable
from contextlib import suppress

import msgspec

from fedeffect.identity.home import write_file
from fedeffect.site.access.policy import Policy
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from fedeffect.wire.decisions import Exchange


class _Kept(msgspec.Struct, frozen=True):
    place: str
    entry: str
    """The id of the entry that stops the machines."""
    body: bytes
    """The message, as it is in the release log."""
    policy: Policy
    """The policy in force when the network last had this machine's whole log."""


class Pause:
    def __init__(self, home: SiteHome, store: DecisionStore) -> None:
        self._file, self._store = home.pause_file, store
        self._kept: _Kept | None = None
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            kept = msgspec.json.decode(self._file.read_bytes(), type=_Kept)
            self._kept = kept if kept.place == store.place() else None

    def was_sent(self, local_log: LocalLog) -> bool:
        return self._kept is not None and self._kept.entry in local_log.log.entries

    def prepare(self, agreed: LocalLog, log: Callable[[Exchange], bytes]) -> None:
        """`agreed` is a local log that the network has whole. `log` enters a message in the release log."""
        if not agreed.in_force:
            return
        kept, policy = self._kept, msgspec.msgpack.decode(agreed.in_force[1], type=Policy)
        if kept is None or self.was_sent(agreed):
            entry = self._store.mistake()
            kept = _Kept(self._store.place(), entry.id, log(Exchange(entries=(entry,))), policy)
        if (kept := msgspec.structs.replace(kept, policy=policy)) != self._kept:
            write_file(self._file, msgspec.json.encode(kept))
            self._kept = kept

    def owed(self) -> bytes | None:
        """The message, if `policy.toml` may have a restriction that the network lacks."""
        return self._kept.body if self._kept and self._store.is_stricter_than(self._kept.policy) else None
