"""Makes it loud when the ledger has gone back in time without a restore, as it does if most disks are old.

No coordinator can tell that by itself, but members have seen how far the ledger had got. So each answer has a
mark that names the latest record, and members send their last mark back.

    marks/ERA/secret   seals the marks, so that a member can neither read one nor make one up
    marks/ERA/lost     a mark named a record that has gone, so nobody serves

A restore begins a new era, in which the earlier marks mean nothing.
"""

import logging
import secrets
from base64 import urlsafe_b64decode, urlsafe_b64encode
from contextlib import suppress
from typing import NamedTuple

from cachetools import LRUCache
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import msgpack

from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.ledger import DiskFull, Ledger, Unavailable, View
from fedeffect.ledger.record import fingerprint_of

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

    def is_in(self, view: View) -> bool:
        return (value := view.get(self.key)) is not None and fingerprint_of(value) == self.fingerprint


class Marks:
    def __init__(self, ledger: Ledger, ledger_cache: LedgerCache) -> None:
        self._ledger, self._ledger_cache = ledger, ledger_cache
        self._prefix = ""
        self._cipher: AESSIV | None = None
        self._checked: LRUCache[str, bool] = LRUCache(CHECKED_MARKS)
        self._position, self._latest, self._is_lost = 0, "", False

    async def check(self, text: str | None) -> None:
        """Raises `Unavailable` if this mark, or any other, has shown a loss."""
        try:
            cipher = await self._current_cipher()
        except DiskFull:  # no mark of this era has been given yet, and reads need no room
            return
        if text and text not in self._checked:
            if (mark := _unsealed(cipher, text)) and not mark.is_in(self._ledger_cache.view):
                await self._judge(mark)
            self._checked[text] = True
        self.latest()

    def latest(self) -> str:
        """The mark for an answer, if there is one yet. Raises `Unavailable` once a loss is known."""
        if self._cipher and (view := self._ledger_cache.view).position > self._position:
            self._is_lost |= view.get(self._prefix + "lost") is not None
            if key := view.last_key():
                mark = _Mark(key, fingerprint_of(view.get(key) or b""), len(self._ledger.mesh.voters))
                self._latest = urlsafe_b64encode(self._cipher.encrypt(msgpack.encode(mark), None)).decode()
            self._position = view.position
        if self._is_lost:
            raise Unavailable(LOST)
        return self._latest

    async def _current_cipher(self) -> AESSIV:
        if self._cipher is None or self._prefix != f"marks/{self._ledger.era}/":
            view = await self._ledger_cache.sync()
            key = (prefix := f"marks/{self._ledger.era}/") + "secret"
            secret = view.get(key) or await self._ledger.create(key, secrets.token_bytes(32))
            if self._cipher is None or self._prefix != prefix:
                self._prefix, self._cipher, self._position, self._is_lost = prefix, AESSIV(secret), 0, False
        return self._cipher

    async def _judge(self, mark: _Mark) -> None:
        if mark.is_in(view := await self._ledger_cache.sync()):
            return
        if view.get(mark.key) is None and mark.key in view.added_since(0):
            view.lacks(mark.key)  # only this store's index has lost it
        if mark.voters < self._ledger.mesh.majority:
            log.error("a member was served by an old disk alone; look for `set-aside-*` in the data folders")
            return
        log.error(LOST, extra={"record": mark.key})
        self._is_lost = True
        await self._ledger.create(self._prefix + "lost", mark.key.encode())


def _unsealed(cipher: AESSIV, text: str) -> _Mark | None:
    with suppress(InvalidTag, ValueError):
        return msgpack.decode(cipher.decrypt(urlsafe_b64decode(text), None), type=_Mark)
    return None
