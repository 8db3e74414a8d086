"""Makes it loud when the ledger has gone back in time without a restore, as it does if most disks are old.

No coordinator can tell that by itself, but members have seen how far the ledger had got. So each answer has a
mark that sums up the `history` so far, and members send their last mark back.

    marks/ERA/secret   seals the marks, so that a member can neither read one nor make one up
    marks/ERA/notice   goes with each mark, for a ledger that has gone back to before the secret was made
    marks/ERA/lost/HASH     a mark that showed a loss, so nobody serves while the ledger lacks its records
    marks/ERA/found/HASH    it has them now. Until then, no disk with other records gives way to this ledger
    marks/ERA/RANK/notice   that of an era that has gone, which the next restore must outrank

A restore begins a new era, in which the marks of earlier ones mean nothing.
"""

import asyncio
import logging
import secrets
from base64 import urlsafe_b64decode, urlsafe_b64encode
from contextlib import suppress

from cachetools import LRUCache
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from msgspec import msgpack

from fedeffect.coordinator.cluster.eras import MARKS, Eras, era_in, original_of
from fedeffect.coordinator.cluster.history import History, Mark
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.exact.message import sha256
from fedeffect.ledger import DiskFull, Ledger, Unavailable, View
from fedeffect.ledger.timeline import FIRST_ERA, loss_prefixes

log = logging.getLogger(__name__)

CHECKED_MARKS = 4096  # by judgement; members that call together hold the same few
LOST = (
    "the ledger has lost records that it had acknowledged, so most coordinators' disks must be old; "
    "put the latest ones back, or restore a backup. A later disk that was started before the loss showed "
    "is now a backup, named `set-aside-*` in its data folder"
)


class Marks:
    def __init__(self, ledger: Ledger, ledger_cache: LedgerCache, eras: Eras, list_prefix: str) -> None:
        self._ledger, self._ledger_cache, self._eras = ledger, ledger_cache, eras
        self._list_prefix = list_prefix
        self._mark: Mark | None = None
        self._history, self._loading = History("", list_prefix), asyncio.Lock()
        self._prefix, self._notice = "", b""
        self._loss_prefixes = loss_prefixes(ledger.era)
        self._cipher: AESSIV | None = None
        self._checked: LRUCache[tuple[str, str], bool] = LRUCache(CHECKED_MARKS)
        self._position, self._latest = 0, ""
        self._lost: set[Mark] = set()
        self._found: set[str] = set()
        """The keys that are still to be written, of losses that have been made good."""

    async def check(self, text: str | None) -> None:
        """Raises `Unavailable` if this mark, or any other, has shown a loss."""
        try:
            cipher = await self._current_cipher()
        except DiskFull:  # no mark of this era has been given yet, and reads need no room
            return
        await self._note_start()
        if text and (case := (self._ledger.fork, text)) not in self._checked:
            sealed, _, notice = text.partition(".")
            if (mark := _unsealed(cipher, sealed)) is None:
                await self._judge_era(notice.encode(errors="replace"))
            elif not self._history.has(mark, self._ledger_cache.view):
                await self._judge(mark)
            self._checked[case] = True
        self.latest()
        for key in sorted(self._found):
            with suppress(DiskFull):
                await self._ledger.create(key, b"")

    def latest(self) -> str:
        """The mark for an answer, if this era has one. Raises `Unavailable` once a loss is known."""
        if self._cipher and (view := self._ledger_cache.view).position > self._position:
            lost, found = self._loss_prefixes
            reported = {key: msgpack.decode(value, type=Mark) for key, value in view.scan(lost)}
            # An old disk may have missed a record, and have reported that as it caught up with the others.
            marks = *self._lost, *reported.values()
            self._lost = {mark for mark in marks if not self._history.has(mark, view)}
            made_good = {key.replace(lost, found) for key, mark in reported.items() if mark not in self._lost}
            self._found = {key for key in made_good if view.get(key) is None}
            self._history.read(view)
            is_noted = not self._history.missing_start(self._ledger.fork)
            if is_noted and (mark := self._history.mark()) and mark != self._mark:
                content = msgpack.encode(mark._replace(voters=len(self._ledger.mesh.voters)))
                sealed = urlsafe_b64encode(self._cipher.encrypt(content, None))
                self._mark, self._latest = mark, (sealed + b"." + self._notice).decode()
            self._position = view.position
        if self._lost:
            raise Unavailable(LOST)
        return self._latest

    async def _current_cipher(self) -> AESSIV:
        if self._cipher is None or self._prefix != f"marks/{self._ledger.era}/":
            view = await self._ledger_cache.sync()
            key = (prefix := f"marks/{(era := self._ledger.era)}/") + "secret"
            secret = view.get(key) or await self._ledger.create(key, secrets.token_bytes(32))
            if (notice := view.get(prefix + "notice")) is None:
                if era != FIRST_ERA and view.get(records.RESTORED + era) is None:
                    raise Unavailable("the restore is not over")  # a notice would say that it was
                earlier = (value for key, value in view.scan(MARKS) if key.endswith("/notice"))
                notice = self._eras.announce(era, len(self._ledger.mesh.voters), earlier)
                notice = await self._ledger.create(prefix + "notice", notice)
                await self._ledger_cache.sync()
            await self._eras.note(notice, self._ledger.status().network)
            async with self._loading:
                if self._cipher is None or self._prefix != prefix:
                    await (history := History(prefix, self._list_prefix)).load(view)
                    self._prefix, self._cipher, self._history = prefix, AESSIV(secret), history
                    self._notice, self._mark, self._latest = self._eras.repeat(notice), None, ""
                    self._position, self._lost, self._loss_prefixes = 0, set(), loss_prefixes(era)
        return self._cipher

    async def _note_start(self) -> None:
        """This comes before any call is served, and so before any write that could hide a loss."""
        if not self._history.missing_start(fork := self._ledger.fork):
            return
        view = await self._ledger_cache.sync()
        self._history.read(view)
        if fork == self._ledger.fork and (record := self._history.missing_start(fork)):
            with suppress(DiskFull):  # members then keep the marks that they have
                await self._ledger.create(*record)
                await self._ledger_cache.sync()

    async def _judge(self, mark: Mark) -> None:
        if self._history.has(mark, view := await self._ledger_cache.sync()):
            return
        for key in filter(None, (mark.key, mark.start, mark.decision)):
            if view.get(key) is None and key in view.added_since(0):
                view.lacks(key)  # only this store's index has lost it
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
            await self._stop(Mark(f"marks/{era.name}/notice", original, era.voters))

    async def _stop(self, mark: Mark) -> None:
        if mark.voters < self._ledger.mesh.majority:
            log.error("a member was served by an old disk alone; look for `set-aside-*` in the data folders")
            return
        log.error(LOST, extra={"record": mark.key})
        self._lost.add(mark)
        self._position = 0  # so that `latest` looks for it in the present view
        await self._ledger.create(self._loss_prefixes[0] + sha256(value := msgpack.encode(mark)), value)


async def is_in_copy(text: str, view: View, era: str, list_prefix: str) -> bool:
    """Whether a copy of the ledger has all that the mark stands for."""
    secret = view.get((prefix := f"{MARKS}{era}/") + "secret")
    if secret is None or (mark := _unsealed(AESSIV(secret), text.partition(".")[0])) is None:
        return False
    await (history := History(prefix, list_prefix)).load(view)
    return history.has(mark, view)


def _unsealed(cipher: AESSIV, text: str) -> Mark | None:
    with suppress(InvalidTag, ValueError):
        return msgpack.decode(cipher.decrypt(urlsafe_b64decode(text), None), type=Mark)
    return None
