"""Timelines, which tell one history of a ledger from another.

Epoch numbers order the stores of one history only. So an epoch that rests on disks alone, with no trusted
majority, forks a new timeline: those disks may have been put back to any past.
"""

import math
from functools import lru_cache
from typing import NamedTuple

Timeline = tuple[str, ...]
"""The network's name, then each fork on the way to this timeline."""

FIRST_ERA = "first"


class Fork(NamedTuple):
    name: str
    """That of the epoch which began the timeline."""
    after: float
    """The last epoch of the timeline before. The forks of 0.3.0 do not say, so any may have come first."""
    restored: bool
    """It needed backups to make up a majority, so an operator has accepted that later records may be gone."""

    def __str__(self) -> str:
        return f"{self.name}-{self.after}" + "-restored" * self.restored

    @classmethod
    def parse(cls, text: str) -> "Fork":
        name, *rest = text.split("-")
        return cls(name, int(rest[0]) if rest else math.inf, "restored" in rest)


def name_of(nonce: str) -> str:
    """An epoch's name in a timeline."""
    return nonce[:12]


@lru_cache(maxsize=4)
def era_of(timeline: Timeline) -> str:
    """The name of the last fork that began from a backup."""
    restores = [fork.name for fork in map(Fork.parse, timeline[1:]) if fork.restored]
    return restores[-1] if restores else FIRST_ERA


def loss_prefixes(era: str) -> tuple[str, str]:
    """A key under the first says that this history lacks an acknowledged record. The same under the second
    takes that back."""
    return f"marks/{era}/lost/", f"marks/{era}/found/"


@lru_cache(maxsize=4)
def last_fork(timeline: Timeline) -> str:
    return Fork.parse(timeline[-1]).name if timeline[1:] else FIRST_ERA


def leads_to(earlier: Timeline, later: Timeline) -> bool:
    return later[: len(earlier)] == earlier


def fork_from(earlier: Timeline, later: Timeline) -> Fork | None:
    """The first fork on the way from one timeline to a later one."""
    rest = later[max(len(earlier), 1) :]
    return Fork.parse(rest[0]) if rest and leads_to(earlier, later) else None
