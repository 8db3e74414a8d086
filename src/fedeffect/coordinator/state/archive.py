"""Lists of studies that can never change again, so that a start reads one record for hundreds of them.

`archive/N` holds their entries. It repeats what their own records say, and is in the ledger only so that a
restore takes it back in time with them.
"""

from collections.abc import Iterable

import msgspec

from fedeffect.ledger import Ledger, View
from fedeffect.wire.api import State

ARCHIVE = "archive/"
STUDIES_A_RECORD = 500  # a judgement; journal/coordinator-speed.md times a start with it


class ArchiveEntry(msgspec.Struct, gc=False, array_like=True):
    """What it takes to list a study, and to know whether a round of it is over."""

    id: str
    place: int
    owner: str
    state: State = "pending"
    number: int = -1
    round: int = 0
    closed: bool = False

    def turn(self) -> tuple[int, str]:
        """Its order among all studies. Two that were submitted together may share a place."""
        return self.place, self.id


_decode = msgspec.msgpack.Decoder(list[ArchiveEntry]).decode


class Archive:
    def __init__(self) -> None:
        self.ids: set[str] = set()
        self._records = 0

    def read(self, view: View) -> list[ArchiveEntry]:
        """The entries of the records that have not been read yet."""
        lines = []
        while (value := view.get(self._next_key())) is not None:
            lines += self._take(value)
        return lines

    async def extend(self, ledger: Ledger, done: Iterable[ArchiveEntry]) -> None:
        """Archives finished studies. If another coordinator wins a key, the rest go into the next record."""
        lines = list(done)
        while len(lines := [line for line in lines if line.id not in self.ids]) >= STUDIES_A_RECORD:
            self._take(
                await ledger.create(self._next_key(), msgspec.msgpack.encode(lines[:STUDIES_A_RECORD]))
            )

    def _next_key(self) -> str:
        return f"{ARCHIVE}{self._records:06d}"

    def _take(self, value: bytes) -> list[ArchiveEntry]:
        lines = _decode(value)
        self.ids.update(line.id for line in lines)
        self._records += 1
        return lines
