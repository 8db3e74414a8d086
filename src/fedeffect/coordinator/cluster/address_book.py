"""Keeps this coordinator's list of coordinators in step with the ledger's, and takes an operator's changes.

    network/AUTHORITY/N   a record: the list's Nth revision
    record/voters/NAME    a file in the home: this coordinator has voted, whatever an old data folder says
    record/replaces       a file in the home: the keys of the machine that it replaces are yet to be refused

The list only says who should vote, and where they are. The ledger changes its voters one at a time.
"""

import asyncio
import logging
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from fedeffect import ledger
from fedeffect.coordinator.cluster.announcing import tell_the_absent
from fedeffect.coordinator.cluster.eras import MARKS, rank_of
from fedeffect.coordinator.cluster.home_record import (
    RETRY_S,
    SAVE_EVERY_S,
    ledger_folder,
    list_prefix,
    network_name,
    stored_list,
)
from fedeffect.coordinator.cluster.seats import Seats
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.state import records
from fedeffect.coordinator.waiting import now
from fedeffect.identity import pki
from fedeffect.identity.addresses import HomeError, Network
from fedeffect.identity.home import Home, read_key, write_file, write_toml
from fedeffect.ledger.epoch import majority
from fedeffect.ledger.membership import BEAT_S, SILENCE_S, Greet
from fedeffect.wire import network_api

log = logging.getLogger(__name__)

LINGER_S = 5.0
"""A newcomer that is called off may still get its vote, in an epoch that was already proposed. So it counts
as leaving for this long, which is a judgement."""
HEARTBEATS_S = 2 * (BEAT_S + SILENCE_S)
"""Long enough for a heartbeat that is on its way, and for the next."""

_LOCAL_FAULTS = OSError, HomeError, ledger.LedgerError


def _voters(home: Home) -> Path:
    return home.path / "record" / "voters"


def replacement_mark(home: Home) -> Path:
    return home.path / "record" / "replaces"


def _names(network: Network) -> set[str]:
    return {replica.name for replica in (*network.coordinators, *network.leaving)}


def _most_serve(names: Collection[str], status: ledger.ReplicaStatus) -> bool:
    staying = {*names} & {*status.replicas}
    return len(staying & {*status.serving}) >= majority(len(staying))


def _key(home: Home, network: Network) -> str:
    return f"{list_prefix(home)}{network.revision:06d}"


def _peer(network: Network, name: str) -> ledger.Peer:
    replica = network.coordinator(name)
    return ledger.Peer(
        name, replica.host, replica.peer_port, network.joined(name), network.signed_until(name)
    )


def check_certificate(home: Home) -> None:
    home.check_generation(home.credential())
    read_key(home.keys / "key.pem")  # the ledger would not say which file is damaged


def ledger_config(home: Home, settings: Settings) -> ledger.LedgerConfig:
    network = home.network()
    peers = (*network.coordinators, *network.leaving)
    return ledger.LedgerConfig(
        folder=ledger_folder(home),
        name=home.credential().identity.name,
        network=network_name(home),
        peers=tuple(_peer(network, replica.name) for replica in peers),
        leaving=tuple(replica.name for replica in network.leaving),
        listed_in=_key(home, network),
        veterans=tuple(path.name for path in _voters(home).glob("*")),
        credentials=ledger.Credentials(
            *(home.keys / name for name in ("certificate.pem", "key.pem", "coordinators.pem"))
        ),
        listen_host=settings.listen,
    )


class AddressBook:
    def __init__(self, home: Home, settings: Settings, node: ledger.LedgerNode) -> None:
        self._home, self._settings, self._ledger = home, settings, node
        self._prefix = list_prefix(home)
        self._noted = {*ledger_config(home, settings).veterans}
        self._turn = asyncio.Lock()
        self.network = home.network()
        self._named = {*self._noted, *_names(self.network)}
        self._adopted_at = now()
        self._recalled = 0
        """The revision up to which every list's names are in `_named`."""

    async def run(self) -> None:
        def tidings() -> network_api.Tidings:
            return network_api.Tidings(network=self.network, veterans=tuple(sorted(self._noted)))

        async with asyncio.TaskGroup() as group:
            group.create_task(tell_the_absent(self._home, tidings, self._ledger.status))
            await self._follow()

    async def shut_out_predecessor(self, seats: Seats) -> None:
        """It waits until sites have had time to fetch this machine's envelope key, or they would not seal."""
        held, mark = self._home.credential(), replacement_mark(self._home)
        name, until = held.identity.name, int(held.enrolled) - 1
        while mark.exists():
            is_seated = seats.key_pair and seats.key_pair.public.key in seats.committee.keys.values()
            await asyncio.sleep(LINGER_S)
            with suppress(ledger.Unavailable, *_LOCAL_FAULTS):
                network = await self.latest()
                if network.signed_until(name) >= until:
                    mark.unlink()
                    log.warning("the keys of the machine that this one replaces are now refused")
                elif is_seated:
                    await self.shut_out({name: until})

    async def shut_out(self, replaced: Mapping[str, int]) -> None:
        while True:
            network = await self.latest()
            revised = network.without_lost(replaced, await self._least_revision())
            if revised == network or await self._store(revised) == revised:
                return

    async def hear(self, tidings: network_api.Tidings) -> None:
        """The ledger learns whom to wait for before anything is written, since it may be about to start."""
        if tidings.network.revision < self.network.revision:
            return
        network = max(self.network, tidings.network, key=lambda each: each.revision)
        veterans, leaving = (
            _names(network) & {*tidings.veterans},
            [replica.name for replica in network.leaving],
        )
        self._ledger.want(network.by_name, veterans, leaving, _key(self._home, network))
        try:
            if tidings.network.revision > self.network.revision:
                await self._adopt(tidings.network)
            await self._note_voters(veterans)
        except _LOCAL_FAULTS as error:
            raise ledger.Unavailable(f"it cannot keep the list of coordinators: {error}") from error

    def has_removed(self, held: pki.Credential) -> bool:
        """Whether its holder was once a coordinator, as far as this home can tell, and is not."""
        if not self.network.is_current(held):
            return True
        if held.identity.name in self._ledger.mesh.known or held.identity.name not in self._named:
            return False
        return not self.network.precedes(held, self._home.network_saved_at())

    def lingering(self) -> set[str]:
        is_recent = now() < self._adopted_at + LINGER_S
        return {replica.name for replica in self.network.leaving if is_recent} - self._noted

    async def _follow(self) -> None:
        while True:
            try:
                with suppress(ledger.Unavailable):
                    await self.latest()
                    await self._note_voters(self._ledger.mesh.voters)
                await asyncio.sleep(SAVE_EVERY_S)
            except _LOCAL_FAULTS as error:
                log.error("cannot follow the list of coordinators", extra={"cause": str(error)})
                await asyncio.sleep(RETRY_S)

    async def try_latest(self) -> None:
        """As `latest`, but ignores a home that cannot be written, which `run` logs."""
        with suppress(*_LOCAL_FAULTS):
            await self.latest()

    async def latest(self) -> Network:
        voters = self._ledger.mesh.voters
        stored = stored_list(self._prefix, view := await self._ledger.view_of(self._prefix))
        if stored and stored.revision > self.network.revision:
            await self._adopt(stored)
        elif (stored.revision if stored else 0) < self.network.revision:  # a restored ledger has lost it
            await self._store(self.network)
        elif voters == self._ledger.mesh.voters:
            await self._retire(voters)
        if self._recalled != self.network.revision:
            for _, value in view.scan(self._prefix):
                self._named |= _names(msgspec.json.decode(value, type=Network))
            self._recalled = self.network.revision
        return stored if stored and stored.revision == self.network.revision else self.network

    async def change(self, change: network_api.Change) -> Network:
        if (network := await self.latest()).coordinators == change.coordinators:
            return network
        least = await self._least_revision()
        await self._hear_from([replica.name for replica in change.coordinators])
        try:
            revised = network.revised(
                change.coordinators, self._ledger.mesh.voters, change.signed_until, least
            )
            await self._check(network, revised)
            is_ours = change.revision == network.revision and await self._store(revised) == revised
        except (HomeError, ledger.LedgerError) as error:
            raise Denied(400, f"The coordinators stay as they are: {error}.") from error
        if not is_ours:
            raise Denied(409, "Somebody else has just changed the coordinators. Look at `fedeffect status`.")
        log.warning("coordinators changed", extra={"coordinators": [*revised.by_name]})
        return revised

    async def _least_revision(self) -> int:
        """The era's rank. Members may hold revisions that a restore has lost, and take only a higher one."""
        return rank_of(self._ledger.era, await self._ledger.view_of(MARKS))

    async def _hear_from(self, names: Collection[str]) -> None:
        """A new epoch answers reads before heartbeats say who serves in it, and each change begins one."""
        give_up = now() + HEARTBEATS_S
        while not _most_serve(names, self._ledger.status()) and now() < give_up:
            await asyncio.sleep(BEAT_S)

    async def _check(self, network: Network, revised: Network) -> None:
        status = self._ledger.status()
        for name, before in network.by_name.items():
            if revised.by_name.get(name, before) != before and await self._is_running(name):
                if name in status.replicas and len(status.replicas) < 3:
                    raise HomeError(f"nobody would serve while {name} moves; grow to three first")
                raise HomeError(f"{name} is still running at its old address; stop it first")
        if not _most_serve(revised.by_name, status):
            raise HomeError("most of those who would remain are not serving")
        if len(revised.coordinators) > 1 and status.name in revised.by_name:
            await asyncio.to_thread(self._ledger.check_port, _peer(revised, status.name))

    async def _is_running(self, name: str) -> bool:
        """Asks the coordinator afresh, since the operator's command may come a moment after it
        was stopped."""
        try:
            await self._ledger.mesh.ask(name, Greet(), SILENCE_S)
        except ledger.Unavailable:
            return False
        return True

    async def _store(self, network: Network) -> Network:
        value = await self._ledger.create(_key(self._home, network), records.encode(network))
        return msgspec.json.decode(value, type=Network)

    async def _adopt(self, later: Network) -> None:
        """Takes a later list. The home is written first, so that a restart knows every address in use."""
        async with self._turn:
            network = await asyncio.to_thread(self._home.learn, later)
            await self._ledger.redirect(ledger_config(self._home, self._settings))
            self.network, self._adopted_at = network, now()
            self._named |= _names(network)
        try:
            check_certificate(self._home)
        except HomeError as error:
            log.error("the other coordinators refuse this one", extra={"cause": str(error)})

    async def _retire(self, voters: Collection[str]) -> None:
        """Forgets those who lost their votes in an epoch that has served. A restore waits for the rest."""
        async with self._turn:
            if (
                leaving := tuple(r for r in self.network.leaving if r.name in {*voters, *self.lingering()})
            ) != self.network.leaving:
                with suppress(OSError):  # the next look tries again
                    network = self.network.left_with(leaving)
                    await asyncio.to_thread(write_toml, self._home.path / "network.toml", network)
                    await self._ledger.redirect(ledger_config(self._home, self._settings))
                    self.network = network

    async def _note_voters(self, voters: Collection[str]) -> None:
        def write(names: set[str]) -> None:
            (folder := _voters(self._home)).mkdir(parents=True, exist_ok=True)
            for name in names:
                if not (folder / name).exists():
                    write_file(folder / name, b"")

        if new := {*voters} - self._noted:
            await asyncio.to_thread(write, new)
            self._noted |= new
            self._named |= new
