"""The messages about the network itself: its columns, sites, coordinators and revocations."""

from collections.abc import Collection
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.roles import Role
from fedeffect.wire.api import Count, Name, Sentence, Wire


class OfferedColumn(Wire, frozen=True):
    """A column in the network: its kinds (more than one is a fault), and who lacks it."""

    name: str
    kinds: tuple[str, ...]
    sites: int
    missing_at: tuple[str, ...]
    levels: tuple[str, ...] = ()


class Catalogue(Wire, frozen=True):
    columns: tuple[OfferedColumn, ...]


class Concept(Wire, frozen=True):
    """About so many `patients` have this OMOP concept or a descendant, at `sites` where it is common."""

    id: int
    name: str
    domain: str
    patients: int
    sites: int


class Concepts(Wire, frozen=True):
    concepts: tuple[Concept, ...]


HISTORY_STEPS, HISTORY_STEP_S = 30, 120


class History(Wire, frozen=True):
    """A site's last hour, or as much as this coordinator has seen, in steps of two minutes with the latest
    last. Each step has its pace, its largest backlog, and whether it was offline at any time."""

    pace: tuple[float | None, ...] = ()
    backlog: tuple[int, ...] = ()
    offline: tuple[bool, ...] = ()


class SiteHealth(Wire, frozen=True):
    """A site's state. `silent_s` and `protocol` are null if no running coordinator has heard from it.

    A `stuck` site is heard, but cannot do some or all of its work, for the `reason` given. `expires` is the
    Unix time at which its certificate ends, once that is overdue for renewal.

    `pace` is its computing time of late, over that of the other sites for so many patients: 1 is usual, and 3
    is three times as slow. `backlog` counts the pending studies that await its answer to a round. It is
    `delaying` so many of them, of which `delays` has the ids of the oldest `MAX_DELAYS`.
    """

    site: str
    state: Literal["online", "stuck", "offline", "withdrawn", "revoked", "expired"]
    rows: int
    extract_date: str | None
    silent_s: float | None
    computing: int = 0
    queued: int = 0
    held: int = 0
    protocol: int | None = None
    reason: str | None = None
    expires: int | None = None
    pace: float | None = None
    backlog: int = 0
    delaying: int = 0
    delays: tuple[str, ...] = ()
    history: History = History()


class Sites(Wire, frozen=True):
    sites: tuple[SiteHealth, ...]


class Revocation(Wire, frozen=True):
    """Certificates to refuse from now on: by serial number in hexadecimal, or as ROLE/NAME/GENERATION.

    A member's certificates are of generation 0 until it is first revoked, then 1, and so on. The stored
    form ends in /ISSUER, which names the present authority, so that it says nothing of a later one's.
    """

    serials: Annotated[tuple[Name, ...], Meta(max_length=1000)] = ()
    members: Annotated[tuple[Name, ...], Meta(max_length=1000)] = ()
    reason: Sentence = ""

    @classmethod
    def of(cls, marks: Collection[str], reason: str = "") -> "Revocation":
        return cls(
            serials=tuple(sorted(mark for mark in marks if "/" not in mark)),
            members=tuple(sorted(mark for mark in marks if "/" in mark)),
            reason=reason,
        )


class Confirmation(Wire, frozen=True):
    """Everything that the authority has `revoked`, for the restored network of this `era`.

    The operator who sends it may be among them, so it needs the `signature` of the members' root.
    It is refused if sites had heard of more revocations, unless it `accepts_loss`.
    For each coordinator that was `replaced`, it gives the Unix time by which the lost machine had enrolled.
    Unless the network can show that it lists every site, it adds any of the enrolled `sites` that it lacks.
    """

    era: Name
    revoked: tuple[Name, ...]
    replaced: dict[Name, Count] = msgspec.field(default_factory=dict)
    sites: tuple[Name, ...] = ()
    accepts_loss: bool = False
    signature: bytes = b""

    @property
    def signed(self) -> bytes:
        return b"fedeffect confirmation\0" + msgspec.msgpack.encode(
            (self.era, self.revoked, sorted(self.replaced.items()), self.sites, self.accepts_loss)
        )


class Revoked(Wire, frozen=True):
    """All the certificates that are refused, as in `Revocation`."""

    serials: tuple[str, ...]
    members: tuple[str, ...] = ()


class Renewed(Wire, frozen=True):
    """By the serial number of each first certificate, the Unix time at which its latest renewal expires.

    A renewal from before the Unix time `restored_at` may be missing, until its holder calls.
    """

    expires: dict[str, float]
    restored_at: float = 0.0


class Change(Wire, frozen=True):
    """All the coordinators that the network should have, in place of those of this revision.

    `signed_until` is a Unix time by which every certificate so far had been signed. If it is given, an older
    copy of the authority can still enrol a name that this adds again.
    """

    revision: int
    coordinators: tuple[Replica, ...]
    signed_until: Count = 0


class Tidings(Wire, frozen=True):
    """One coordinator's list of the coordinators, and those that it knows to have voted."""

    network: Network
    veterans: tuple[str, ...]


class Export(Wire, frozen=True):
    """One line of a study's export log."""

    role: Role
    name: str
    version: int
    time: float


class Exports(Wire, frozen=True):
    exports: tuple[Export, ...]


class Health(Wire, frozen=True):
    """A coordinator's health. Only one that has just reached a majority sends it; any other answers 503.

    `sick` names each coordinator that the network cannot count on, with the reason. Those who are
    `joining` have no vote yet, and those who are `leaving` still have one. `warnings` are for an operator.
    """

    coordinator: str
    release: str
    replicas: int
    reachable: tuple[str, ...]
    sites_online: int
    pending_studies: int
    sick: dict[str, str] = msgspec.field(default_factory=dict)
    joining: tuple[str, ...] = ()
    leaving: tuple[str, ...] = ()
    warnings: tuple[str, ...] = ()
    era: str = ""
