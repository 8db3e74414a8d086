"""Signed notices of eras, which a coordinator can check even if its disk is from before the era began.

An era lasts from one restore to the next. A restore abandons every era so far, so it must outrank them. Its
rank is the time, or more if the ledger or the home knows of a higher one.

An era outlasts the key that announced it. So each coordinator signs the notice afresh, and needs no
signature for an era that its home has served.

    record/eras/RANK.HASH   a file in the home: it has served this era
"""

import asyncio
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import DecodeError, msgpack

from fedeffect.exact.message import sha256
from fedeffect.identity import pki
from fedeffect.identity.home import Home, read_certificate, read_key, write_file
from fedeffect.ledger import View
from fedeffect.ledger.record import fingerprint_of
from fedeffect.ledger.timeline import FIRST_ERA

MARKS = "marks/"
_PURPOSE = b"fedeffect era\0"


class Era(NamedTuple):
    name: str
    rank: int
    voters: int


class _Notice(NamedTuple):
    era: Era
    certificate: bytes
    signature: bytes
    original: bytes = b""
    """The fingerprint of the ledger's notice, if this one repeats it."""


def _decoded(notice: bytes) -> _Notice:
    return msgpack.decode(urlsafe_b64decode(notice), type=_Notice)


def era_in(notice: bytes) -> Era:
    """For a notice from the ledger, which needs no check."""
    return _decoded(notice).era


def rank_of(era: str, view: View) -> int:
    notice = view.get(f"{MARKS}{era}/notice")
    return era_in(notice).rank if notice else 0


def original_of(notice: bytes) -> bytes:
    """The fingerprint of the ledger's notice. It tells apart eras of one name."""
    return _decoded(notice).original or fingerprint_of(notice)


def _signed_part(era: Era, original: bytes) -> bytes:
    return _PURPOSE + msgpack.encode(era) + original


class Eras:
    def __init__(
        self, home: Home, has_removed: Callable[[pki.Credential], bool], calendar: Callable[[], float]
    ) -> None:
        self._served, self._has_removed, self._calendar = home.path / "record" / "eras", has_removed, calendar
        self._key = read_key(home.keys / "key.pem")
        self._certificate = pki.to_der(read_certificate(home.keys / "certificate.pem"))
        self._root = read_certificate(home.keys / "coordinators.pem")

    def announce(self, name: str, voters: int, earlier: Iterable[bytes]) -> bytes:
        """The notice of an era that has just begun, after those of the `earlier` notices."""
        ranks = [era_in(notice).rank for notice in earlier]
        ranks += [int(path.stem) for path in self._served.glob("*") if path.stem.isdecimal()]
        rank = 0 if name == FIRST_ERA else max(int(self._calendar()), max(ranks, default=0) + 1)
        return self._signed(Era(name, rank, voters), b"")

    def repeat(self, notice: bytes) -> bytes:
        """The ledger's notice, under this coordinator's present key."""
        if _decoded(notice).certificate == self._certificate:
            return notice
        return self._signed(era_in(notice), original_of(notice))

    def _signed(self, era: Era, original: bytes) -> bytes:
        signature = pki.signature(_signed_part(era, original), self._key)
        return urlsafe_b64encode(msgpack.encode(_Notice(era, self._certificate, signature, original)))

    def checked(self, notice: bytes, network: str = "") -> Era | None:
        """None unless a present coordinator has signed it, or this home has served it in this `network`."""
        with suppress(DecodeError, ValueError):
            era, certificate, signature, original = _decoded(notice)
            signer = pki.signer(_signed_part(era, original), signature, certificate, self._root)
            if (signer and not self._has_removed(signer)) or self._has_served(notice, network):
                return era
        return None

    async def note(self, notice: bytes, network: str) -> None:
        """A home that cannot store it leaves the next era's rank to the calendar."""

        def write() -> None:
            self._served.mkdir(parents=True, exist_ok=True)
            write_file(self._file(notice, network), b"")

        with suppress(OSError):
            if not self._has_served(notice, network):
                await asyncio.to_thread(write)

    def _has_served(self, notice: bytes, network: str) -> bool:
        with suppress(OSError):
            return self._file(notice, network).exists()
        return False

    def _file(self, notice: bytes, network: str) -> Path:
        digest = sha256(msgpack.encode((network, era := era_in(notice), original_of(notice))))
        return self._served / f"{era.rank}.{digest[:32]}"
