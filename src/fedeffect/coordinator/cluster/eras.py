"""Signed notices of eras, which a coordinator can check even if its disk is from before the era began.

An era lasts from one restore to the next. A restore abandons every era so far, so it must outrank them. Its
rank is the time, or more if the ledger or the home knows of a higher one.

    record/eras/RANK   a file in the home: it has served an era of this rank
"""

import asyncio
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import NamedTuple

from msgspec import DecodeError, msgpack

from fedeffect.identity import pki
from fedeffect.identity.home import Home, write_file
from fedeffect.ledger.timeline import FIRST_ERA

_PURPOSE = b"fedeffect era\0"


class Era(NamedTuple):
    name: str
    rank: int
    voters: int


class _Notice(NamedTuple):
    era: Era
    certificate: bytes
    signature: bytes


def _decoded(notice: bytes) -> _Notice:
    return msgpack.decode(urlsafe_b64decode(notice), type=_Notice)


def era_in(notice: bytes) -> Era:
    """For a notice from the ledger, which needs no check."""
    return _decoded(notice).era


class Eras:
    def __init__(
        self, home: Home, has_removed: Callable[[pki.Credential], bool], calendar: Callable[[], float]
    ) -> None:
        self._served, self._has_removed, self._calendar = home.path / "record" / "eras", has_removed, calendar
        self._key = pki.key_from_pem((home.keys / "key.pem").read_bytes())
        self._certificate = pki.to_der((home.keys / "certificate.pem").read_text())
        self._root = (home.keys / "coordinators.pem").read_text()

    def announce(self, name: str, voters: int, earlier: Iterable[bytes]) -> bytes:
        """The notice of an era that has just begun, after those of the `earlier` notices."""
        ranks = [era_in(notice).rank for notice in earlier]
        ranks += [int(path.name) for path in self._served.glob("*") if path.name.isdecimal()]
        rank = 0 if name == FIRST_ERA else max(int(self._calendar()), max(ranks, default=0) + 1)
        signature = pki.signature(_PURPOSE + msgpack.encode(era := Era(name, rank, voters)), self._key)
        return urlsafe_b64encode(msgpack.encode(_Notice(era, self._certificate, signature)))

    def checked(self, notice: bytes) -> Era | None:
        """None unless one of this network's coordinators has signed it."""
        with suppress(DecodeError, ValueError):
            era, certificate, signature = _decoded(notice)
            signer = pki.signer(_PURPOSE + msgpack.encode(era), signature, certificate, self._root)
            if signer and not self._has_removed(signer):
                return era
        return None

    async def note(self, era: Era) -> None:
        """A home that cannot store it leaves the next era's rank to the calendar."""

        def write() -> None:
            self._served.mkdir(parents=True, exist_ok=True)
            write_file(self._served / str(era.rank), b"")

        with suppress(OSError):
            if era.rank and not (self._served / str(era.rank)).exists():
                await asyncio.to_thread(write)
