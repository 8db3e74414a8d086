"""The rules of epochs, as pure functions. docs/replication.md gives the argument for them.

Each run of a replica draws a random ticket, and an epoch lists its members' tickets. So a replica that
restarts is outside every earlier epoch, and nothing that it promised before, and may have forgotten, counts.
"""

from collections.abc import Collection, Mapping

from msgspec import Struct


class Epoch(Struct, frozen=True):
    number: int
    nonce: str
    members: dict[str, str]
    """Each member's name and ticket."""
    sources: tuple[str, ...] = ()
    """The members whose sealed stores together hold the epoch's first records. Empty until it is agreed."""


class Standing(Struct, frozen=True):
    """What a replica's store can vouch for."""

    ticket: str
    sealed: int
    """It refuses every epoch below this number."""
    installed: int
    """The last epoch whose first records it holds. Zero on a blank disk."""
    trusted: bool
    """It has installed an epoch in this run, so its disk is not old."""


class Card(Struct, frozen=True):
    """What a replica tells the others, several times a second. Only progress rests on it."""

    standing: Standing
    epoch: Epoch | None
    """The agreed epoch that it is taking part in."""
    able: bool
    """It has installed `epoch`, or is making headway towards that."""
    alive: bool
    """It hears a majority who are `able` in `epoch`."""
    busy: bool
    """It is proposing an epoch, or sealing one."""
    hears: tuple[str, ...]
    position: int

    def caught_up_in(self, epoch: Epoch) -> bool:
        return self.able and self.epoch == epoch and self.standing.installed == epoch.number


def majority(replicas: int) -> int:
    return replicas // 2 + 1


def enough(witnesses: Collection[Standing], replicas: int) -> bool:
    """Whether every majority of the replicas includes one of these witnesses whose disk is sound.

    A replica cannot tell that its own disk is old. So either a majority has proved itself in this run,
    or all are present and at most a minority is damaged. Too many blank disks disprove the second.
    """
    if sum(witness.trusted for witness in witnesses) >= majority(replicas):
        return True
    return len(witnesses) == replicas and sum(w.installed > 0 for w in witnesses) >= majority(replicas)


def sources_among(witnesses: Mapping[str, Standing]) -> tuple[str, ...]:
    """Only the latest stores count: an earlier one may hold a value that lost its key since."""
    latest = max(witness.installed for witness in witnesses.values())
    return tuple(name for name, witness in witnesses.items() if witness.installed == latest)


def next_number(sealed: int, rank: int, replicas: int) -> int:
    """Each replica has its own numbers, so of two rival proposals the higher can still win everyone."""
    return (sealed // replicas + 1) * replicas + rank


def may_join(epoch: Epoch, name: str, standing: Standing) -> bool:
    return epoch.members.get(name) == standing.ticket and standing.sealed < epoch.number


def outsiders(epoch: Epoch, cards: Mapping[str, Card]) -> list[str]:
    """The replicas that only a new epoch can admit."""
    return [n for n, card in cards.items() if card.epoch != epoch and not may_join(epoch, n, card.standing)]


def would_drop_a_member(epoch: Epoch, cards: Mapping[str, Card]) -> bool:
    """Whether some member that the others hear is missing from `cards`, and so from our proposal."""
    heard = {name for card in cards.values() if card.epoch == epoch for name in card.hears}
    return any(name in heard and name not in cards for name in epoch.members)
