"""The revocations that a coordinator has seen, kept in its machine's memory.

That outlasts the process, and no disk that goes back in time takes it along. A reboot empties it, and then
it vouches for nothing. journal/witnessed-restores.md has the reasons.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from msgspec import DecodeError, Struct, json

from fedeffect.identity.home import write_file

SHARED_MEMORY = Path("/dev/shm")


class Memory(Protocol):
    def read(self) -> frozenset[str] | None: ...

    def write(self, revoked: frozenset[str]) -> None: ...


class _Kept(Struct, array_like=True):
    revision: int
    revoked: frozenset[str]
    home: str | None = None
    """Releases up to 0.7.0 did not say whose it is."""


class MachineMemory:
    """`revision` gives that of the home's list of coordinators.

    Copies of a home share one file, so that none finds a memory which another has overtaken. Only the last
    to write it may use it, since the other could be a rehearsal.
    """

    def __init__(self, network: str, name: str, home: Path, revision: Callable[[], int]) -> None:
        self.path = SHARED_MEMORY / f"fedeffect-{os.getuid()}" / f"{network}.{name.encode().hex()[:200]}"
        self._revision, self._written = revision, b""
        self._home = home.resolve().as_uri()

    def read(self) -> frozenset[str] | None:
        """A home from before a change of coordinators lacks some who may have taken a revocation."""
        with suppress(OSError, DecodeError):
            self._check_private()
            kept = json.decode(self.path.read_bytes(), type=_Kept)
            if kept.revision <= self._revision() and kept.home in (None, self._home):
                return kept.revoked
            self.path.unlink()
        return None

    def write(self, revoked: frozenset[str]) -> None:
        """If that fails, the last one goes too, since it would now vouch for too little."""
        content = json.encode(_Kept(self._revision(), revoked, self._home), order="deterministic")
        if content == self._written:
            return
        with suppress(OSError):
            self.path.parent.mkdir(mode=0o700, exist_ok=True)
            self._check_private()
            try:
                write_file(self.path, content)
            except OSError:
                self.path.unlink(missing_ok=True)
                raise
            self._written = content

    def _check_private(self) -> None:
        """Any user could have made the folder first."""
        if (found := self.path.parent.lstat()).st_uid != os.getuid() or found.st_mode & 0o077:
            raise PermissionError
