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
from fedeffect.ledger import Ledger, Unavailable, View
from fedeffect.wire.committee import Committee, EnvelopeKey

log = logging.getLogger(__name__)

LOOK_S = 0.5  # a judgement


class KeyPair(NamedTuple):
    private: bytes
    public: EnvelopeKey


def seated(committee: Committee, own: EnvelopeKey, voters: Sequence[str]) -> Committee:
    """The committee with this voter's key, and without those who no longer vote.

    Whoever stays keeps a seat, since another seat would show it more of a repeated study's seeds. A newcomer
    prefers its place among the voters, so that the order in which they start does not matter.
    """
    if own.name not in voters:
        return committee
    seats = {seat: each for seat, each in committee.seats.items() if each.name in voters}
    held = [seat for seat, each in seats.items() if each.name == own.name]
    free = (seat for seat in count() if seat not in seats)
    place = voters.index(own.name)
    seat = held[0] if held else next(free) if place in seats else place
    if not held or replace(seats[seat], signature=own.signature) != own:
        seats[seat] = own
    return Committee(dict(sorted(seats.items())))


class Seats:
    """A coordinator with no `key_pair` takes no seat, and gives no shares."""

    def __init__(self, ledger: Ledger, key_pair: KeyPair | None) -> None:
        self._ledger, self.key_pair = ledger, key_pair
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
        return seated(self._stored, self.key_pair.public, self._ledger.mesh.voters)

    def _read(self, view: View) -> None:
        for key, value in view.scan(records.COMMITTEES, limit=1, reverse=True):
            number = int(key.removeprefix(records.COMMITTEES))
            if number > self._number:
                self._number, self._stored = number, msgspec.json.decode(value, type=Committee)
        self.committee = replace(self._stored, era=self._ledger.era)
        self.digest = self.committee.digest if self.committee.seats else None
