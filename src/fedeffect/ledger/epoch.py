"""The rules of epochs, as pure functions. docs/replication.md gives the argument for them.

Each run of a replica draws a random ticket, and an epoch lists its members' tickets. So a replica that
restarts is outside every earlier epoch, and nothing that it promised before, and may have forgotten, counts.

Epoch numbers order the stores of one history only. So an epoch that rests on disks alone, with no trusted
majority, begins a new timeline: those disks may have been put back to any past.

Each epoch names its voters. They differ from the last epoch's by one at most, so the majorities of the two
always overlap. A member that is no voter is a learner: it catches up, and counts for nothing.
"""

from collections.abc import Collection, Mapping

from msgspec import Struct
from msgspec.structs import replace

Timeline = tuple[str, ...]
"""The network's name, then a random name for each new timeline on the way to this one."""


class Epoch(Struct, frozen=True):
    number: int
    nonce: str
    members: dict[str, str]
    """Each member's name and ticket."""
    sources: tuple[str, ...] = ()
    """The members whose sealed stores together hold the epoch's first records. Empty until it is agreed."""
    timeline: Timeline = ()
    voters: tuple[str, ...] = ()
    """The replicas that vote, whether or not they are members. A proposal leaves it empty unless it changes
    them."""

    @property
    def majority(self) -> int:
        return majority(len(self.voters))

    @property
    def voting(self) -> list[str]:
        return [name for name in self.members if name in self.voters]


class Standing(Struct, frozen=True):
    """The state of a replica's store, from which a new epoch's sources are chosen."""

    ticket: str
    sealed: int
    """It refuses every epoch below this number."""
    installed: int
    """The last epoch whose first records it holds. Zero on a blank disk."""
    trusted: bool
    """It has installed an epoch in this run, so its disk is not old."""
    timeline: Timeline
    restored: bool
    """It came from a backup, and has installed no epoch since."""
    voters: tuple[str, ...]
    """Those of the installed epoch. A store that names none takes them from its settings."""


class Heartbeat(Struct, frozen=True):
    """What a replica tells the others, several times a second. Liveness depends on it, but not safety."""

    standing: Standing
    epoch: Epoch | None
    """The agreed epoch that it is taking part in."""
    able: bool
    """It has installed `epoch`, or is making progress towards that."""
    alive: bool
    """It hears a majority who are `able` in `epoch`."""
    busy: bool
    """It is proposing an epoch, or sealing one."""
    hears: tuple[str, ...]
    position: int
    wanted: tuple[str, ...]
    """The replicas that it has been told should vote."""

    def caught_up_in(self, epoch: Epoch) -> bool:
        return self.able and self.epoch == epoch and self.standing.installed == epoch.number


def majority(replicas: int) -> int:
    return replicas // 2 + 1


def sources(witnesses: Mapping[str, Standing], veterans: Collection[str]) -> tuple[str, ...]:
    """As `sources_among`, for witnesses that may disagree on who votes.

    The latest stores among the voters that those stores name will do. So will a store that is ahead of all
    those voters, such as that of a voter being removed: its epoch has had no majority, so it holds all
    earlier records.

    `veterans` are known to have voted. Without them, an old disk from a time of one voter would serve alone.
    """
    latest = {
        voters: sources_among({name: w for name, w in witnesses.items() if name in voters}, len(voters))
        for voters in sorted({witness.voters for witness in witnesses.values()})
    }
    found = []
    for names in filter(None, latest.values()):
        store = witnesses[names[0]]
        if not (own := latest[store.voters]) or any(witnesses[name].voters != store.voters for name in names):
            continue
        theirs, trusted = witnesses[own[0]], _is_vouched_for(names[0], witnesses)
        is_ahead = store.installed > theirs.installed and leads_to(theirs.timeline, store.timeline)
        if (names == own or is_ahead) and (trusted or all(name in witnesses for name in veterans)):
            found.append((trusted, len({*store.voters} & {*veterans}), store.installed, names))
    return max(found)[-1] if found else ()


def _is_vouched_for(source: str, witnesses: Mapping[str, Standing]) -> bool:
    voters = witnesses[source].voters
    present = [witness for name, witness in witnesses.items() if name in voters]
    return witnesses[source].trusted and has_trusted_majority(present, len(voters))


def sources_among(witnesses: Mapping[str, Standing], replicas: int) -> tuple[str, ...]:
    """The stores that together hold every acknowledged record, or none if these witnesses cannot tell.

    Only the latest count: an earlier one may hold a value that lost its key since.
    """
    stores = _credible(witnesses, replicas)
    latest = max(((store.installed, store.timeline) for store in stores.values()), default=None)
    return tuple(name for name, store in stores.items() if (store.installed, store.timeline) == latest)


def _credible(witnesses: Mapping[str, Standing], replicas: int) -> dict[str, Standing]:
    """The witnesses whose stores may serve as sources.

    A replica cannot tell that its own disk is old, or from another history. So either a majority must be
    trusted, or all must be present, of which at most a minority is assumed to be damaged.
    """
    if has_trusted_majority(witnesses.values(), replicas):
        return {name: witness for name, witness in witnesses.items() if witness.trusted}
    if len(witnesses) < replicas:
        return {}
    written = {name: witness for name, witness in witnesses.items() if witness.installed}
    own = {name: store for name, store in written.items() if not store.restored}
    if len(own) >= majority(replicas):
        return _on_the_agreed_timeline(own, replicas)
    agreed = _on_the_agreed_timeline(written, replicas)
    # Backups may add to what has survived, but never overrule it.
    return {n: s for n, s in agreed.items() if all(leads_to(o.timeline, s.timeline) for o in own.values())}


def _on_the_agreed_timeline(stores: Mapping[str, Standing], replicas: int) -> dict[str, Standing]:
    """The stores on the latest timeline that a majority are on, or on an ancestor of."""
    lines = [store.timeline for store in stores.values()]
    backed = {line for line in lines if sum(leads_to(other, line) for other in lines) >= majority(replicas)}
    last = {line for line in backed if not any(leads_to(line, other) for other in backed - {line})}
    return {name: store for name, store in stores.items() if store.timeline in last}


def has_trusted_majority(witnesses: Collection[Standing], replicas: int) -> bool:
    return sum(witness.trusted for witness in witnesses) >= majority(replicas)


def leads_to(earlier: Timeline, later: Timeline) -> bool:
    return later[: len(earlier)] == earlier


def agree(proposal: Epoch, witnesses: Mapping[str, Standing], veterans: Collection[str]) -> Epoch:
    names = sources(witnesses, veterans)
    timeline, voters = witnesses[names[0]].timeline, witnesses[names[0]].voters
    if not _is_vouched_for(names[0], witnesses):
        timeline += (proposal.nonce[:12],)
    return replace(proposal, sources=names, timeline=timeline, voters=proposal.voters or voters)


def next_voters(epoch: Epoch, heartbeats: Mapping[str, Heartbeat]) -> tuple[str, ...]:
    """One step towards the voters that all who are working want, or nothing if no step is due.

    Newcomers come first, and only once all of them have caught up. Of those who leave, the absent go first.
    """
    ready = {name for name, heartbeat in heartbeats.items() if heartbeat.caught_up_in(epoch)}
    voters, wishes = set(epoch.voters), {heartbeats[name].wanted for name in ready if name in epoch.voters}
    if len(wishes) != 1 or (wanted := set(min(wishes))) == voters or not wanted - voters <= ready:
        return ()
    following = voters ^ {min(wanted - voters or voters - wanted, key=lambda name: (name in ready, name))}
    has_majorities = all(len(each & ready) >= majority(len(each)) for each in (voters, following))
    return tuple(sorted(following)) if has_majorities else ()


def is_foreign(standing: Standing, epoch: Epoch) -> bool:
    """Whether the store is another network's. It may be the only copy, so it must not be overwritten."""
    return standing.installed > 0 and not standing.restored and standing.timeline[:1] != epoch.timeline[:1]


def next_number(sealed: int, rank: int, replicas: int) -> int:
    """The number for a proposal. No two replicas share one, so the higher of two rivals can still win."""
    return (sealed // replicas + 1) * replicas + rank


def may_join(epoch: Epoch, name: str, standing: Standing) -> bool:
    return epoch.members.get(name) == standing.ticket and standing.sealed < epoch.number


def outsiders(epoch: Epoch, heartbeats: Mapping[str, Heartbeat]) -> list[str]:
    """The replicas that only a new epoch can admit."""
    return [
        n
        for n, heartbeat in heartbeats.items()
        if heartbeat.epoch != epoch and not may_join(epoch, n, heartbeat.standing)
    ]


def would_drop_a_member(epoch: Epoch, heartbeats: Mapping[str, Heartbeat]) -> bool:
    """Whether some member that the others hear is missing from `heartbeats`, and so from our proposal."""
    heard = {
        name for heartbeat in heartbeats.values() if heartbeat.epoch == epoch for name in heartbeat.hears
    }
    return any(name in heard and name not in heartbeats for name in epoch.members)
