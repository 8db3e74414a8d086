"""What a coordinator keeps beside its data folder, so that no restore undoes it.

record/networks/NAME   each ledger that this home has served
record/firsts/HASH     the first study of each, which tells its backups from before ledgers had names
record/revoked/        every revocation that it has seen
record/decisions/      see `kept_decisions`
"""

import asyncio
import hashlib
import logging
import math
from collections.abc import Set
from pathlib import Path

from msgspec import json
from msgspec.structs import replace

from fedeffect import ledger
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.ledger_cache import FIRST
from fedeffect.coordinator.waiting import now
from fedeffect.exact.message import sha256
from fedeffect.identity import pki
from fedeffect.identity.addresses import Network
from fedeffect.identity.home import Home, read_certificate, write_file
from fedeffect.identity.revocations import marks_of
from fedeffect.ledger.tasks import pages
from fedeffect.wire import network_api
from fedeffect.wire.network_api import Revocation

log = logging.getLogger(__name__)

SAVE_EVERY_S, RETRY_S = 0.5, 5.0  # judgements
RESTATING_S, _LOOK_S = 2.0, 0.02  # judgements
SERIALS_A_RECORD = 1000  # the most that an `network_api.Revocation` holds


def ledger_folder(home: Home) -> Path:
    return home.data / "ledger"


def network_name(home: Home) -> str:
    """A hash of the authority's root, since staging and production often share every other name."""
    root = pki.to_der(read_certificate(home.keys / "coordinators.pem"))
    return hashlib.sha256(root).hexdigest()[:16]


def found(home: Home) -> None:
    ledger.initialise(ledger_folder(home))
    _networks(home).mkdir(parents=True, exist_ok=True)


def has_served(home: Home) -> bool:
    """Whether this home has served the network of its present authority."""
    return (home.keys / "coordinators.pem").exists() and (_networks(home) / network_name(home)).exists()


def list_prefix(home: Home) -> str:
    return f"{records.NETWORKS}{network_name(home)}/"


def stored_list(prefix: str, view: ledger.View) -> Network | None:
    """The latest list of the coordinators, if they have ever changed."""
    last = view.scan(prefix, limit=1, reverse=True)
    return json.decode(last[0][1], type=Network) if last else None


def restore(backup: Path, home: Home, *, adopt: bool) -> int:
    """Refuses another network's backup, unless it seeds a new network with another number of coordinators.

    One that is adopted takes this network's name, so that it never passes for its parent's later history.
    """
    replicas, served, own = len(home.network().coordinators), _networks(home), network_name(home)

    def accept(origin: ledger.Origin, view: ledger.View) -> ledger.Origin:
        name = origin.timeline[0] if origin.timeline else own
        if not (origin.timeline or adopt or _is_ours(home, view)):
            raise ledger.LedgerError(
                f"{backup} does not name its network, and has no study that this machine knows, so "
                "it may be a backup of another network. If you know that it is this one's, add --adopt"
            )
        if name != own and (adopt or not (served / name).exists()):
            if not adopt and (served.exists() or origin.replicas == replicas):
                raise ledger.LedgerError(
                    f"{backup} is a backup of another network. To repair one coordinator, start it with an "
                    "empty data folder. If this network only has a new authority, add --adopt"
                )
            origin = replace(origin, timeline=(own, *origin.timeline))
        if later := stored_list(list_prefix(home), view):
            home.learn(later)  # the grant may come from an old copy of the authority
        home.learn(home.network().without_lost(home.replaced()))
        return origin

    return ledger.restore(backup, ledger_folder(home), accept)


def _is_ours(home: Home, view: ledger.View) -> bool:
    """A study's record holds the moment of its submission, so no two networks share one.

    A machine that has never served knows of none, and so cannot tell.
    """
    firsts, studies = {path.name for path in _firsts(home).glob("*")}, view.keys(records.STUDIES)
    return any(sha256(view.get(key) or b"") in firsts for key in studies) if studies else has_served(home)


def _firsts(home: Home) -> Path:
    return home.path / "record" / "firsts"


def _networks(home: Home) -> Path:
    return home.path / "record" / "networks"


async def revoke_again(store: ledger.Ledger, marks: Set[str]) -> None:
    """Tells the other coordinators of revocations that the ledger has lost."""
    listed = (json.decode(value, type=Revocation) for _, value in await store.scan(records.REVOKED))
    lost = sorted({*marks}.difference(*(marks_of(each.serials + each.members) for each in listed)))
    for serials in pages(lost, SERIALS_A_RECORD):
        value = records.encode(Revocation.of(serials, records.RESTATED))
        await store.create(records.REVOKED + sha256(value), value)
        log.warning("revoked again", extra={"serials": serials})


class HomeRecord:
    """Keeps the home's revocations in step with the ledger's. They apply at once."""

    def __init__(self, home: Home, components: Components) -> None:
        self._home, self._ledger, self._ledger_cache = home, components.ledger, components.ledger_cache
        self._components, self._saved = components, home.revoked()
        self.restated, self._restated_at, self._is_whole = asyncio.Event(), math.inf, False
        self._ledger_cache.roster.revoked.update(self._saved)

    async def run(self) -> None:
        await self._ledger.ready()
        while True:
            try:
                await revoke_again(self._ledger, self._saved)
                self._restated_at = min(self._restated_at, now())
                self.restated.set()
                await self._ledger_cache.sync()
                break
            except ledger.Unavailable:
                if self._ledger.has_retracted:
                    raise ledger.HistoryChanged from None
                await asyncio.sleep(SAVE_EVERY_S)
        await self._note_network(first := self._first_study())
        while True:
            if first is None and (first := self._first_study()):
                await self._note_network(first)
            await asyncio.sleep(SAVE_EVERY_S if await self._save() else RETRY_S)

    async def all_restated(self) -> None:
        """Holds the first calls of a run until the homes' revocations and decisions are in the ledger.

        After a restore, only a peer's home may know of one. It needs a majority, and waits a little for all.
        """
        give_up_at = now() + RESTATING_S
        while not self._is_whole:
            await self._ledger_cache.sync()
            ready, is_late = {*self._components.gossip.alive()}, now() > self._restated_at + RESTATING_S
            is_enough = is_late or ready >= {*self._ledger.status().serving}
            if self._components.gossip.ready and len(ready) >= self._ledger.mesh.majority and is_enough:
                await self._ledger_cache.sync()
                self._is_whole = True
            elif now() > give_up_at:
                raise ledger.Unavailable("this coordinator is starting")
            else:
                await asyncio.sleep(_LOOK_S)

    async def save(self) -> None:
        await self._ledger_cache.sync()
        if not await self._save():
            raise ledger.Unavailable(
                "the revocation is in force, but a restore would lose it, since this coordinator cannot "
                "write to its home; free room there, and give the command again"
            )

    async def take(self, word: network_api.Confirmation) -> None:
        """Takes the authority's own list of revocations."""
        root = pki.to_der(read_certificate(self._home.keys / "members.pem"))
        if word.era != self._ledger.era or not pki.is_signed_by(word.signed, word.signature, root):
            raise Denied(403, "The network's authority has not signed this confirmation for this restore.")
        await revoke_again(self._ledger, {*word.revoked})
        await self.save()

    def _first_study(self) -> bytes | None:
        order = self._ledger_cache.beyond(FIRST, 1)
        return self._ledger_cache.view.get(records.STUDIES + order[0].id) if order else None

    async def _note_network(self, first: bytes | None) -> None:
        def write(path: Path) -> None:
            if not path.exists():
                path.parent.mkdir(parents=True, exist_ok=True)
                write_file(path, b"")

        try:
            await asyncio.to_thread(write, _networks(self._home) / self._ledger.status().network)
            if first is not None:
                await asyncio.to_thread(write, _firsts(self._home) / sha256(first))
        except OSError as error:
            log.error("cannot note the network in the home", extra={"cause": str(error)})

    async def _save(self) -> bool:
        try:
            if new := self._ledger_cache.roster.revoked - self._saved:
                await asyncio.to_thread(self._home.keep_revoked, new)
                self._saved |= new
        except OSError as error:
            log.error("cannot keep revocations in the home", extra={"cause": str(error)})
            return False
        return True
