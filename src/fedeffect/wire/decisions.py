"""A hospital's log of decisions, as its machines, the ledger and the coordinators' homes all hold it.

A log only grows, and each entry names those that it ends. So two copies are reconciled by taking their union,
and no clock or rule has to say which is later. journal/decision-log.md has the reasons.
"""

from collections.abc import Collection, Iterable
from hashlib import sha256
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from fedeffect.wire.api import Count, Name, Wire

# These bound one call, within `MAX_JSON_BYTES`.
MAX_ENTRIES = 20_000
PAGE_BYTES = 256 << 10

GAP_S = 5.0
"""The longest silence that a site's watch outlasts. It is a judgement: journal/witnessed-restores.md."""

NOT_LEASED = 412
"""The status with which a registration or an answer is refused, if its lease is not the ledger's."""

Kind = Literal[
    "withdrawal",
    "rejoining",
    "policy",
    "seating",
    "removal",
    "return",
    "doubt",
    "machine",
    "era",
    "size",
]
NOTES: tuple[Kind, ...] = "machine", "era", "size"
"""A hospital makes the first four. A `seating` holds the coordinators that it seals its sums to. A `policy`
with no key, named `rejection/STUDY`, rejects that study for good. One named `mistake/...` says that a machine
cannot read its policy. A `removal` is an operator's. A `return` only ends other entries: a mistake, once it
is mended; a removal, as the site registers; or what was ended under an earlier authority.
A `doubt` says that entries may have been lost. It stands until a rejoining, or, if a restore raised it, until
the `return` by which the coordinators say that none was.
The `NOTES` are the coordinators' own, and are kept beside the log: where it has been, and a bound on the rows
that the site has registered.
A machine cannot read a log with a kind that it does not know, so a new one would lock out older standbys."""

RESTORE = "restore/"
"""The name of a doubt that the coordinators raised begins with this."""
MAY_BE_BACK = "/back"
"""It ends with this if the site was out in the backup, and the restore may have lost its return."""

UNWITNESSED = (
    "the restore may have lost a revocation or a site; unless the coordinators' machines stayed on and a "
    "site kept watch, the operator must run `fedeffect network confirm`"
)

UNCONFIRMED = (
    "the coordinators have started from disks that may be old; unless a site has kept watch since they "
    "stopped, or most sites ran throughout, they wait for a call from every site, or for an operator's "
    "`fedeffect status`"
)

_REJECTION = "rejection/"
REJECTED = "The hospital reviewed this study and declined it."
SITS_OUT = (
    "The site sat out to protect a patient. The cohorts or subgroups of recent studies differ there by so "
    "few patients that this one would single somebody out."
)


class Decision(Wire, frozen=True, omit_defaults=True):
    """One entry. It stands until another `ends` its `name`.

    `number` is one more than any that its maker knew, or 0 if it was carried over from an earlier release.
    A policy's `content` is encrypted, and `key` names the secret, of which each machine may have its own.
    The `signature` is of the `id`. A hospital's machines let only a signed entry end one of its decisions.
    """

    kind: Kind
    name: Name
    number: Count = 0
    ends: tuple[Name, ...] = ()
    key: Annotated[str, Meta(max_length=64)] = ""
    content: Annotated[bytes, Meta(max_length=PAGE_BYTES)] = b""
    certificate: Annotated[bytes, Meta(max_length=4096)] = b""
    signature: Annotated[bytes, Meta(max_length=256)] = b""

    @property
    def id(self) -> str:
        said = self.kind, self.name, self.number, self.ends, self.key, self.content
        return sha256(msgspec.msgpack.encode(said)).hexdigest()[:24]

    @property
    def is_rejection(self) -> bool:
        return self.name.startswith(_REJECTION)

    @property
    def is_coordinators(self) -> bool:
        return self.kind == "removal" or (self.kind == "doubt" and self.name.startswith(RESTORE))


class Log:
    """The entries by their ids, and what follows from them.

    The `unproved` ones end only what the coordinators made.
    """

    def __init__(self, entries: Iterable[Decision] = (), unproved: Collection[str] = ()) -> None:
        self.entries = {entry.id: entry for entry in sorted(entries, key=lambda each: (each.number, each.id))}
        self.digest = sha256("".join(self.entries).encode()).hexdigest()[:24] if self.entries else ""
        self.next_number = 1 + max((entry.number for entry in self.entries.values()), default=0)
        ended = {name for entry in self.entries.values() for name in entry.ends}
        proved = {name for id, entry in self.entries.items() if id not in unproved for name in entry.ends}
        self._standing = [
            entry
            for entry in self.entries.values()
            if entry.name not in (ended if entry.is_coordinators else proved)
        ]
        self.rejected = {e.name.removeprefix(_REJECTION) for e in self._standing if e.is_rejection}

    def standing(self, *kinds: Kind) -> list[Decision]:
        return [entry for entry in self._standing if entry.kind in kinds]

    def page_without(self, ids: Collection[str]) -> tuple[Decision, ...]:
        """The latest first, so that part of a log never revives an entry that the whole has ended."""
        page, size = [], 0
        for id, entry in reversed(self.entries.items()):
            if id not in ids and size < PAGE_BYTES:
                page.append(entry)
                size += len(msgspec.json.encode(entry))
        return tuple(page)


def names(entries: Iterable[Decision]) -> tuple[str, ...]:
    return tuple(sorted({entry.name for entry in entries}))


def rejection(study: str) -> Decision:
    """Every machine that rejects the study makes the same entry."""
    return Decision(kind="policy", name=_REJECTION + study)


def stamped_withdrawal(stamp: int) -> Decision:
    """One that release 0.4.0 made. Whoever carries it into the log makes the same entry."""
    return Decision(kind="withdrawal", name=f"withdrawal/{stamp}")


def numbered_policy(key: str, number: int, content: bytes) -> Decision:
    """Likewise, a policy that release 0.4.0 sealed."""
    return Decision(kind="policy", name=f"policy/{key}/{number}", key=key, content=content)


class SealedPolicy(Wire, frozen=True):
    """A policy as release 0.4.0 seals it. A hospital may tighten one before it has upgraded."""

    number: Count
    content: Annotated[bytes, Meta(max_length=PAGE_BYTES)]
    key: Annotated[str, Meta(max_length=64)] = ""


class Lease(Wire, frozen=True):
    """The one `node` that may answer for a site, for as long as the site's `log` has this digest.

    `turn` counts the times that a node has taken over.
    """

    log: str = ""
    node: str = ""
    turn: int = 0

    def __str__(self) -> str:
        return f"{self.log}/{self.node}"


class Tally(Wire, frozen=True):
    """How many `decisions` of all hospitals, `revocations` and `sites` the network had in an `era`.

    A node keeps the last one in its memory alone, which no restore of a disk can put back. So it can tell a
    restored network whether the coordinators' homes went back in time too. `names` is a digest of the sites',
    and `out` of those that have withdrawn or been removed. A node of an earlier release repeats neither, and
    perhaps not their number.
    """

    era: Annotated[str, Meta(pattern=r"^[^/]{1,64}$")]
    decisions: Count
    revocations: Count
    sites: Count | msgspec.UnsetType = msgspec.UNSET
    names: Annotated[str, Meta(max_length=64)] = ""
    out: Annotated[str, Meta(max_length=64)] = ""


def place_of(node: str) -> str:
    """What all runs of a node on one machine have in common."""
    return node.partition(".")[0]


class Size(Wire, frozen=True):
    """A table has from `rows` to `most_rows`, as its registration said."""

    rows: Count
    most_rows: Count | None


class Exchange(Wire, frozen=True):
    """A machine's side of reconciling the log: the ids that it `holds`, and `entries` that may be news.

    A `node` also asks for the lease. Its name is PLACE.RUN: if it is `starting`, it takes over at once from
    an earlier run in the same place. A command gives only the `place`. `tally` is the last that it heard.
    `watched` has the `era` or `fork` of an answer, if that was new to the node, and until then it had either
    had news or been turned away by the coordinators, with no silence of over 5 s.
    It `has_run_on` if this run has had news from coordinators whose disks were known to be current, and
    `running_since` is then the era in which it first had the network's whole log.
    A node repeats the size that it last `registered`, which a restore may have lost.
    """

    holds: Annotated[tuple[Name, ...], Meta(max_length=MAX_ENTRIES)] = ()
    entries: tuple[Decision, ...] = ()
    node: Annotated[str, Meta(max_length=64)] = ""
    starting: bool = False
    place: Annotated[str, Meta(pattern=r"^\w{0,64}$")] = ""
    tally: Tally | None = None
    watched: Annotated[tuple[Name, ...], Meta(max_length=2)] = ()
    has_run_on: bool = False
    running_since: Annotated[str, Meta(max_length=64)] = ""
    registered: Size | None = None


class Exchanged(Wire, frozen=True):
    """The network's side, once a majority of coordinators have the entries in their ledgers and homes.

    Exchange again until the `lease` has the digest of the machine's own log. `era` names the last restore,
    after which a turn's number may be used again. There is no `tally` while revocations may be missing.
    `fork` names the last time that the coordinators started from their disks alone.
    While those `may_be_old`, an answer begins no watch. The `voters` are the coordinators that have votes.
    """

    holds: tuple[str, ...] = ()
    entries: tuple[Decision, ...] = ()
    lease: Lease = Lease()
    era: str = ""
    fork: str = ""
    may_be_old: bool = False
    voters: tuple[str, ...] = ()
    tally: Tally | None = None
