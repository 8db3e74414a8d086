"""A network's coordinators and their addresses: what `network.toml` holds, and what members are told."""

from collections.abc import Collection, Mapping, Sequence
from itertools import combinations
from typing import TYPE_CHECKING

import msgspec

if TYPE_CHECKING:  # so that reading the API's messages loads no cryptography
    from fedeffect.identity.pki import Credential

LOOPBACK = "127.0.0.1"


class HomeError(ValueError):
    """A home's file is missing or wrong."""


class Replica(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A coordinator. Everybody dials `port`; `peer_port` carries the ledger, between coordinators."""

    name: str
    host: str
    port: int = 7443
    peer_port: int = 7444
    arbiter_port: int | msgspec.UnsetType = msgspec.UNSET
    """Lists from 0.6.0 and before have it. It is dropped as they are read."""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "arbiter_port", msgspec.UNSET)

    @property
    def url(self) -> str:
        return (
            f"https://[{self.host}]:{self.port}" if ":" in self.host else f"https://{self.host}:{self.port}"
        )

    @property
    def sockets(self) -> set[tuple[str, int]]:
        return {(self.host, self.port), (self.host, self.peer_port)}


class Network(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A network's name and its coordinators.

    `revision` counts the changes to `coordinators`, and `since` gives the revision that set each address.
    Under NAME/joined it gives the one that last added that name: sites of 0.3.0 refuse any other field.
    Every certificate that existed then had been signed by the time under NAME/signed, and every one that
    existed at this revision by that under /signed. The lists of 0.3.0 have none of these three.
    Those who are `leaving` may have to vote a little longer, so the other coordinators keep their addresses.
    """

    name: str
    coordinators: tuple[Replica, ...]
    revision: int = 0
    since: dict[str, int] = {}
    leaving: tuple[Replica, ...] = ()

    def __post_init__(self) -> None:
        names = [replica.name for replica in self.coordinators]
        if not names or len(set(names)) != len(names):
            raise HomeError("a network needs at least one coordinator, each with its own name")

    @property
    def by_name(self) -> dict[str, Replica]:
        return {replica.name: replica for replica in self.coordinators}

    @property
    def is_local(self) -> bool:
        """Whether it is on one machine, where `up` changes ports with no new revision."""
        return all(replica.host == LOOPBACK for replica in self.coordinators)

    def coordinator(self, name: str) -> Replica:
        for replica in (*self.coordinators, *self.leaving):
            if replica.name == name:
                return replica
        raise HomeError(f"the network {self.name!r} has no coordinator named {name!r}")

    def joined(self, name: str) -> int:
        """The least generation that the coordinator's certificate may have. An earlier one is that of a
        removed coordinator of the same name."""
        return self.since.get(f"{name}/joined", 0)

    def signed_until(self, name: str = "") -> int:
        return self.since.get(f"{name}/signed", 0)

    def is_current(self, held: "Credential") -> bool:
        """False for the certificate of a removed coordinator whose name has been added again."""
        return held.is_later(self.joined(held.identity.name), self.signed_until(held.identity.name))

    def precedes(self, held: "Credential", saved_at: float) -> bool:
        """Whether an unlisted coordinator has joined since this list, and so is not one that it removed.

        0.3.0 gave no generations and dated no list. For those, the time at which it was saved must do.
        A date is otherwise no evidence, since an old copy of the authority may renew a removed coordinator.
        """
        if held.generation > self.revision or not self.revision:
            return True
        return not (held.generation or self.signed_until()) and held.enrolled >= saved_at

    def admits(self, held: "Credential", saved_at: float) -> bool:
        return self.is_current(held) if held.identity.name in self.by_name else self.precedes(held, saved_at)

    def revised(
        self, coordinators: Sequence[Replica], voters: Collection[str], signed_until: int = 0, least: int = 0
    ) -> "Network":
        """Its revision is the next, or the `least` if that is higher."""
        for one, other in combinations(coordinators, 2):
            if one.sockets & other.sockets:
                raise HomeError(f"{one.name} and {other.name} would share a port on {one.host}")
        revision, names = max(self.revision + 1, least), {replica.name for replica in coordinators}
        since = {
            r.name: self.since.get(r.name, 0) if r in self.coordinators else revision for r in coordinators
        }
        before = (*self.coordinators, *(r for r in self.leaving if r.name in voters))
        leaving = tuple(r for r in before if r.name not in names)  # a newcomer may be getting its vote
        staying = {*self.by_name, *voters}
        for replica in (*coordinators, *leaving):
            if joined := self.joined(replica.name) if replica.name in staying else revision:
                since[f"{replica.name}/joined"] = joined
            if signed := self.signed_until(replica.name) if replica.name in staying else signed_until:
                since[f"{replica.name}/signed"] = signed
        if signed_until:
            since["/signed"] = signed_until
        return Network(self.name, tuple(coordinators), revision, since, leaving)

    def replaced(self, name: str, signed_until: int, least: int = 0) -> "Network":
        """The same list, which refuses the name's certificates that were enrolled by that time."""
        revision = max(self.revision + 1, least)
        since = {
            "/signed": signed_until,
            **self.since,
            f"{name}/joined": revision,
            f"{name}/signed": signed_until,
        }
        return msgspec.structs.replace(self, revision=revision, since=since)

    def without_lost(self, replaced: Mapping[str, int], least: int = 0) -> "Network":
        """The same list, with each of these replacements that it lacks."""
        network = self
        for name, until in sorted(replaced.items()):
            if name in network.by_name and network.signed_until(name) < until:
                network = network.replaced(name, until, least)
        return network

    def left_with(self, leaving: tuple[Replica, ...]) -> "Network":
        """The same list, once all but these have left."""
        names = {replica.name for replica in (*self.coordinators, *leaving)}
        since = {key: at for key, at in self.since.items() if key.partition("/")[0] in {"", *names}}
        return msgspec.structs.replace(self, since=since, leaving=leaving)

    def updated(self, later: "Network") -> "Network":
        """Takes in a later revision. An unchanged address keeps its local form, which may be a proxy's."""
        own = {
            name: replica
            for name, replica in self.by_name.items()
            if self.since.get(name, 0) == later.since.get(name, 0)
        }
        return msgspec.structs.replace(
            later, coordinators=tuple(own.get(r.name, r) for r in later.coordinators)
        )
