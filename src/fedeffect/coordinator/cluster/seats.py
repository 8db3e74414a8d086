"""Keeps this coordinator's envelope key in the ledger's committee, and no former coordinator's."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.identity.home import Home, write_file
from fedeffect.ledger import Ledger, Unavailable, View
from fedeffect.wire.api import Count
from fedeffect.wire.committee import Committee, EnvelopeKey

log = logging.getLogger(__name__)

LOOK_S = 0.5  # a judgement


class KeyPair(NamedTuple):
    private: bytes
    public: EnvelopeKey
    earlier: bytes = b""
    """The private key that this one replaced."""


def seated(
    committee: Committee, own: EnvelopeKey, voters: Sequence[str], former: int | None = None
) -> Committee:
    """The committee with this voter's key, and without those who no longer vote.

    Whoever stays keeps a seat, since another seat would show it more of a repeated study's seeds. A newcomer
    prefers its place among the voters, so that the order in which they start does not matter. One that a
    restore has unseated prefers its `former` seat, which is the one that the hospitals accepted.
    """
    if own.name not in voters:
        return committee
    seats = {seat: each for seat, each in committee.seats.items() if each.name in voters}
    held = [seat for seat, each in seats.items() if each.name == own.name]
    free = (seat for seat in count() if seat not in seats)
    place = voters.index(own.name) if former is None else former
    seat = held[0] if held else next(free) if place in seats else place
    if not held or replace(seats[seat], signature=own.signature) != own:
        seats[seat] = own
    return Committee(dict(sorted(seats.items())))


class KeptSeat:
    """This coordinator's last seat, in its home. If that is lost, hospitals may have to accept it again."""

    def __init__(self, home: Home) -> None:
        self._path = home.path / "record" / "seat"
        self.seat: int | None = None
        with suppress(OSError, msgspec.DecodeError):
            self.seat = msgspec.json.decode(self._path.read_bytes(), type=Count)

    async def keep(self, seat: int) -> None:
        if seat != self.seat:
            with suppress(OSError):
                await asyncio.to_thread(write_file, self._path, msgspec.json.encode(seat))
                self.seat = seat


class Seats:
    """A coordinator with no `key_pair` takes no seat, and gives no shares."""

    def __init__(self, ledger: Ledger, key_pair: KeyPair | None, kept: KeptSeat | None = None) -> None:
        self._ledger, self.key_pair, self._kept = ledger, key_pair, kept
        self._number, self._stored = 0, Committee()
        self.committee = Committee()
        """As of the last look."""
        self.digest: str | None = None
        """The committee's, unless it is empty."""

    async def run(self, ledger_cache: LedgerCache) -> None:
        while self.key_pair:
            if ledger_cache.loaded:
                self._read(ledger_cache.view)
                if self._wanted() != self._stored:
                    await self.take()
                for seat, name in self._stored.names.items():
                    if self._kept and name == self.key_pair.public.name:
                        await self._kept.keep(seat)
            await asyncio.sleep(LOOK_S)

    async def take(self) -> None:
        """Returns once this coordinator's seat is as it should be, or the ledger is unavailable."""
        with suppress(Unavailable):
            await self.latest()
            while (wanted := self._wanted()) != self._stored:
                await self._ledger.create(
                    records.committee_key(self._number + 1), msgspec.json.encode(wanted)
                )
                log.info("committee", extra={"seats": (await self.latest()).names})

    async def latest(self) -> Committee:
        self._read(await self._ledger.view_of(records.COMMITTEES))
        return self.committee

    def _wanted(self) -> Committee:
        if self.key_pair is None:
            return self._stored
        former = self._kept.seat if self._kept else None
        return seated(self._stored, self.key_pair.public, self._ledger.mesh.voters, former)

    def _read(self, view: View) -> None:
        for key, value in view.scan(records.COMMITTEES, limit=1, reverse=True):
            number = int(key.removeprefix(records.COMMITTEES))
            if number > self._number:
                self._number, self._stored = number, msgspec.json.decode(value, type=Committee)
        self.committee = replace(self._stored, era=self._ledger.era)
        self.digest = self.committee.digest if self.committee.seats else None
