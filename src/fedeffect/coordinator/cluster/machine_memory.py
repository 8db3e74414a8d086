"""The revocations that a coordinator has seen, kept in its machine's memory.

That outlasts the process, and no disk that goes back in time takes it along. A reboot empties it, and then
it vouches for nothing. journal/witnessed-restores.md has the reasons.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from msgspec import DecodeError, json

from fedeffect.identity.home import write_file

SHARED_MEMORY = Path("/dev/shm")


class Memory(Protocol):
    def read(self) -> frozenset[str] | None: ...

    def write(self, revoked: frozenset[str]) -> None: ...


class MachineMemory:
    """`revision` gives that of the home's list of coordinators."""

    def __init__(self, network: str, name: str, revision: Callable[[], int]) -> None:
        self.path = SHARED_MEMORY / f"fedeffect-{os.getuid()}" / f"{network}.{name.encode().hex()[:200]}"
        self._revision, self._written = revision, b""

    def read(self) -> frozenset[str] | None:
        """A home from before a change of coordinators lacks some who may have taken a revocation."""
        with suppress(OSError, DecodeError):
            self._check_private()
            revision, revoked = json.decode(self.path.read_bytes(), type=tuple[int, frozenset[str]])
            if revision <= self._revision():
                return revoked
            self.path.unlink()
        return None

    def write(self, revoked: frozenset[str]) -> None:
        """If that fails, the last one goes too, since it would now vouch for too little."""
        if (content := json.encode((self._revision(), revoked), order="deterministic")) == self._written:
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
