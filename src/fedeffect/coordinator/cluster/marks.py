"""Makes it loud when the ledger has gone back in time without a restore, as it does if most disks are old.

No coordinator can tell that by itself, but members have seen how far the ledger had got. So each answer has a
mark that names the latest record whose loss would matter, and members send their last mark back.

    marks/ERA/secret   seals the marks, so that a member can neither read one nor make one up
    marks/ERA/notice   goes with each mark, for a ledger that has gone back to before the secret was made
    marks/ERA/lost/HASH     a mark whose record has gone, so nobody serves while the ledger lacks that
    marks/ERA/RANK/notice   that of an era that has gone, which the next restore must outrank

A restore begins a new era, in which the marks of earlier ones mean nothing.
"""

import logging
import secrets
from base64 import urlsafe_b64decode, urlsafe_b64encode
from contextlib import suppress
from typing import NamedTuple

from cachetools import LRUCache
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import json, msgpack

from fedeffect.coordinator.cluster.eras import MARKS, Eras, era_in, original_of
from fedeffect.coordinator.services.series import SERIES
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.exact.message import sha256
from fedeffect.ledger import DiskFull, Ledger, Unavailable, View
from fedeffect.ledger.record import fingerprint_of
from fedeffect.wire.network_api import Revocation

log = logging.getLogger(__name__)

CHECKED_MARKS = 4096  # by judgement; members that call together hold the same few
LOST = (
    "the ledger has lost records that it had acknowledged, so most coordinators' disks must be old; "
    "put the latest ones back, or accept the loss by restoring a backup"
)


class _Mark(NamedTuple):
    key: str
    fingerprint: bytes
    voters: int
    listed: str = ""
    """The key of the latest list of coordinators. Homes write a lost list again, so any as late will do."""

    def is_in(self, view: View) -> bool:
        if self.listed and _last_key(view, self.listed.rpartition("/")[0] + "/") < self.listed:
            return False
        return (value := view.get(self.key)) is not None and fingerprint_of(value) == self.fingerprint


class Marks:
    def __init__(self, ledger: Ledger, ledger_cache: LedgerCache, eras: Eras, list_prefix: str) -> None:
        self._ledger, self._ledger_cache, self._eras = ledger, ledger_cache, eras
        self._list_prefix = list_prefix
        self._mark: _Mark | None = None
        self._prefix, self._notice = "", b""
        self._cipher: AESSIV | None = None
        self._checked: LRUCache[str, bool] = LRUCache(CHECKED_MARKS)
        self._position, self._latest = 0, ""
        self._lost: set[_Mark] = set()

    async def check(self, text: str | None) -> None:
        """Raises `Unavailable` if this mark, or any other, has shown a loss."""
        try:
            cipher = await self._current_cipher()
        except DiskFull:  # no mark of this era has been given yet, and reads need no room
            return
        if text and text not in self._checked:
            sealed, _, notice = text.partition(".")
            if (mark := _unsealed(cipher, sealed)) is None:
                await self._judge_era(notice.encode(errors="replace"))
            elif not mark.is_in(self._ledger_cache.view):
                await self._judge(mark)
            self._checked[text] = True
        self.latest()

    def latest(self) -> str:
        """The mark for an answer, if this era has one. Raises `Unavailable` once a loss is known."""
        if self._cipher and (view := self._ledger_cache.view).position > self._position:
            reported = (msgpack.decode(value, type=_Mark) for _, value in view.scan(self._prefix + "lost/"))
            # An old disk may have missed a record, and have reported that as it caught up with the others.
            self._lost = {mark for mark in (*self._lost, *reported) if not mark.is_in(view)}
            mark = self._mark
            for key, value in view.newest_since(self._position):
                if key == self._prefix + "notice":
                    break
                if _matters(key, value):
                    mark = _Mark(key, fingerprint_of(value), len(self._ledger.mesh.voters))
                    break
            if mark and (mark := mark._replace(listed=_last_key(view, self._list_prefix))) != self._mark:
                sealed = urlsafe_b64encode(self._cipher.encrypt(msgpack.encode(mark), None))
                self._mark, self._latest = mark, (sealed + b"." + self._notice).decode()
            self._position = view.position
        if self._lost:
            raise Unavailable(LOST)
        return self._latest

    async def _current_cipher(self) -> AESSIV:
        if self._cipher is None or self._prefix != f"marks/{self._ledger.era}/":
            view = await self._ledger_cache.sync()
            key = (prefix := f"marks/{self._ledger.era}/") + "secret"
            secret = view.get(key) or await self._ledger.create(key, secrets.token_bytes(32))
            if (notice := view.get(prefix + "notice")) is None:
                earlier = (value for key, value in view.scan(MARKS) if key.endswith("/notice"))
                notice = self._eras.announce(self._ledger.era, len(self._ledger.mesh.voters), earlier)
                notice = await self._ledger.create(prefix + "notice", notice)
                await self._ledger_cache.sync()
            await self._eras.note(notice, self._ledger.status().network)
            if self._cipher is None or self._prefix != prefix:
                self._prefix, self._cipher, self._position, self._lost = prefix, AESSIV(secret), 0, set()
                self._notice, self._mark, self._latest = self._eras.repeat(notice), None, ""
        return self._cipher

    async def _judge(self, mark: _Mark) -> None:
        if mark.is_in(view := await self._ledger_cache.sync()):
            return
        if view.get(mark.key) is None and mark.key in view.added_since(0):
            view.lacks(mark.key)  # only this store's index has lost it
        await self._stop(mark)

    async def _judge_era(self, notice: bytes) -> None:
        """A mark of another secret is harmless only if a restore has since ended its era."""
        if (era := self._eras.checked(notice, self._ledger.status().network)) is None:
            return
        await self._ledger_cache.sync()  # the others may have been restored while this one ran on
        await self._current_cipher()
        own, original = era_in(self._notice), original_of(notice)
        if original != original_of(self._notice) and (era.rank > own.rank or era.name == own.name):
            await self._ledger.create(f"{self._prefix}{era.rank}/notice", notice)
            await self._stop(_Mark(f"marks/{era.name}/notice", original, era.voters))

    async def _stop(self, mark: _Mark) -> None:
        if mark.voters < self._ledger.mesh.majority:
            log.error("a member was served by an old disk alone; look for `set-aside-*` in the data folders")
            return
        log.error(LOST, extra={"record": mark.key})
        self._lost.add(mark)
        self._position = 0  # so that `latest` looks for it in the present view
        await self._ledger.create(f"{self._prefix}lost/{sha256(value := msgpack.encode(mark))}", value)


def _last_key(view: View, prefix: str) -> str:
    return max(view.keys(prefix), default="")


def _matters(key: str, value: bytes) -> bool:
    """Old disks write the other records by themselves, and the latest disks may yet take their place."""
    if key.startswith(records.STAGES):
        return records.decode_stage(value).state != "pending"
    if key.startswith(records.REVOKED):
        return json.decode(value, type=Revocation).reason != records.RESTATED
    return key.startswith((records.STUDIES, SERIES, records.SITES, records.DECISIONS, records.EXPORTS))


def _unsealed(cipher: AESSIV, text: str) -> _Mark | None:
    with suppress(InvalidTag, ValueError):
        return msgpack.decode(cipher.decrypt(urlsafe_b64decode(text), None), type=_Mark)
    return None
