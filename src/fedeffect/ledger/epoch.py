"""The rules of epochs, as pure functions. docs/replication.md gives the argument for them.

Each run of a replica draws a random ticket, and an epoch lists its members' tickets. So a replica that
restarts is outside every earlier epoch, and nothing that it promised before, and may have forgotten, counts.

Each epoch names its voters. They differ from the last epoch's by one at most, so the majorities of the two
always overlap. A member that is no voter is a learner: it catches up, and counts for nothing.
"""

from collections.abc import Collection, Mapping

from msgspec import Struct
from msgspec.structs import replace

from fedeffect.ledger.timeline import Fork, Timeline, fork_from, leads_to, name_of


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


class Farewell(Struct, frozen=True):
    """The last `state` of a store whose replica has stopped in order, as its `keepers` hold it in memory.

    With that replica they are a bare majority, so one of them seals every epoch that is agreed later, and
    learns if another run of the replica has taken part since. journal/farewells.md has the argument.
    """

    name: str
    ticket: str
    state: bytes
    keepers: tuple[str, ...]
    voters: tuple[str, ...]
    heir: str = ""
    """The ticket of the next run, once the keeper has sealed an epoch with it."""

    def after(self, proposal: Epoch) -> "Farewell | None":
        """What a keeper still knows once it has sealed the proposal."""
        if proposal.voters not in ((), self.voters):
            return None
        if (ticket := proposal.members.get(self.name, self.ticket)) in (self.ticket, self.heir):
            return self
        return None if self.heir else replace(self, heir=ticket)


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
    seals: tuple[str, ...] | None = None
    """The names of the epochs that it has sealed since it installed one, or None if it cannot say."""
    native: bool = False
    """Its ledger was begun under the present authority. One that was not may still be this network's."""
    listed: bool = False
    """It holds this network's list of replicas, so it has served under the present authority."""
    found_as: bytes = b""
    """The state of the store when this run opened it."""
    farewells: tuple[Farewell, ...] = ()

    @property
    def claim(self) -> tuple[bool, bool]:
        """Of two networks' stores, the one with the greater is this network's."""
        return self.native, self.listed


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
    hung: bool = False
    """Its disk has not answered for a while."""
    progress: str = ""
    """How far it has got with catching up."""

    def caught_up_in(self, epoch: Epoch) -> bool:
        return self.able and self.epoch == epoch and self.standing.installed == epoch.number


def majority(replicas: int) -> int:
    return replicas // 2 + 1


def _with_heirs(witnesses: Mapping[str, Standing]) -> dict[str, Standing]:
    """Trusts the first run after an orderly stop, if all the keepers say that it found the store as left."""

    def is_heir(name: str, run: Standing) -> bool:
        said = {
            keeper: (each.ticket, each.keepers)
            for keeper, witness in witnesses.items()
            for each in witness.farewells
            if (each.name, each.state) == (name, run.found_as) and each.heir in ("", run.ticket)
        }
        return any(all(said.get(keeper) == word for keeper in word[1]) for word in said.values())

    return {
        name: replace(run, trusted=True) if is_heir(name, run) else run for name, run in witnesses.items()
    }


def sources(
    witnesses: Mapping[str, Standing],
    veterans: Collection[str],
    heard: Mapping[str, Standing] | None = None,
    wanted: Collection[str] = (),
) -> tuple[str, ...]:
    """As `sources_among`, for witnesses that may disagree on who votes.

    The latest stores among the voters that those stores name will do. So will a store that is ahead of all
    those voters, such as that of a voter being removed: its epoch has had no majority, so it holds all
    earlier records.

    A store of few voters can vouch for itself, however old or foreign it is. So no replica that is `heard`
    may be its rival, and with no trusted majority all the `needed` and the `veterans` must witness.
    """
    witnesses = _with_heirs(witnesses)
    latest = {
        voters: _verdict(voters, witnesses)
        for voters in sorted({witness.voters for witness in witnesses.values()})
    }
    found, known = [], {**(heard or {}), **witnesses}
    for names in filter(None, latest.values()):
        store = witnesses[names[0]]
        if not (own := latest[store.voters]) or any(witnesses[name].voters != store.voters for name in names):
            continue
        theirs, trusted = witnesses[own[0]], _is_vouched_for(names[0], witnesses)
        is_ahead = store.installed > theirs.installed and leads_to(theirs.timeline, store.timeline)
        is_witnessed = trusted or witnesses.keys() >= {*veterans, *needed(store, wanted)}
        if (names == own or is_ahead) and is_witnessed and not rivals(store, known, wanted):
            claim = max(each.claim for each in witnesses.values() if each.timeline[:1] == store.timeline[:1])
            found.append((trusted, claim, len({*store.voters} & {*veterans}), store.installed, names))
    return max(found)[-1] if found else ()


def needed(store: Standing, wanted: Collection[str]) -> set[str]:
    """Those who must witness for a store that has no trusted majority.

    With one voter more than an even number, one old disk more is tolerated. That voter may have its vote by
    now, in an epoch that only it and the old disks installed.
    """
    return {*store.voters, *(() if len(store.voters) % 2 else wanted)}


def _verdict(voters: Collection[str], standings: Mapping[str, Standing]) -> tuple[str, ...]:
    return sources_among({name: each for name, each in standings.items() if name in voters}, len(voters))


def _is_vouched_for(source: str, witnesses: Mapping[str, Standing]) -> bool:
    voters = witnesses[source].voters
    present = {name: witness for name, witness in witnesses.items() if name in voters}
    return witnesses[source].trusted and bool(_trusted_majority(present, len(voters)))


def rivals(store: Standing, standings: Mapping[str, Standing], wanted: Collection[str]) -> list[str]:
    """The replicas with other voters whose history may be the network's, in place of this store's.

    A replica gives way to a store that descends from its own, or if its own voters have chosen another.
    Another network's gives way to a greater `claim`. Failing that, more disks must lead to the store than
    could lead to its own, with all its absent voters.
    """

    def backers(of: Standing) -> int:
        return sum(_precedes(name, each, of) for name, each in standings.items())

    def is_rival(name: str, other: Standing) -> bool:
        if other.voters == store.voters or other.restored or not other.installed:
            return False
        if store.claim > other.claim and other.timeline[:1] != store.timeline[:1]:
            return False
        if _precedes(name, other, store) or (store.trusted and other.timeline == store.timeline):
            return False
        if (chosen := _verdict(other.voters, standings)) and name not in chosen:
            return False
        return backers(store) <= backers(other) + len({*other.voters} & {*wanted} - standings.keys())

    return [name for name, other in standings.items() if is_rival(name, other)]


def _precedes(name: str, earlier: Standing, later: Standing) -> bool:
    """Whether the later store's history passes through the named replica's.

    A backup has no say on who votes, so it counts only with other backups.
    """
    if earlier.restored or later.restored:
        return earlier.restored == later.restored and earlier.voters == later.voters
    if not earlier.installed or (fork := fork_from(earlier.timeline, later.timeline)) is None:
        return earlier.timeline == later.timeline and 0 < earlier.installed <= later.installed
    had_a_say = earlier.installed == fork.after and name in earlier.voters
    return _backs(earlier, later.timeline) if had_a_say else earlier.installed <= fork.after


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
    if trusted := _trusted_majority(witnesses, replicas):
        return trusted
    if len(witnesses) < replicas:
        return {}
    written = {name: witness for name, witness in witnesses.items() if witness.installed}
    own = {name: store for name, store in written.items() if not store.restored}
    if len(own) >= majority(replicas):
        return _on_the_agreed_timeline(own, replicas)
    agreed = _on_the_agreed_timeline(written, replicas)
    # Backups may add to what has survived, but never overrule it.
    return {n: s for n, s in agreed.items() if all(leads_to(o.timeline, s.timeline) for o in own.values())}


def _trusted_majority(witnesses: Mapping[str, Standing], replicas: int) -> dict[str, Standing]:
    """Trust counts within one history: a wrong disk that has served alone is trusted too."""
    return _on_the_agreed_timeline({n: each for n, each in witnesses.items() if each.trusted}, replicas)


def _on_the_agreed_timeline(stores: Mapping[str, Standing], replicas: int) -> dict[str, Standing]:
    """The stores on the latest timeline that a majority are on, or may have been on the way to.

    It wins only if a majority had a part in its fork. Otherwise either it was forked elsewhere, from a copy,
    or most disks are old. Nothing here tells which, so neither side is chosen.
    """
    needed, lines = majority(replicas), {store.timeline for store in stores.values()}
    backed = {line for line in lines if sum(_may_back(each, line) for each in stores.values()) >= needed}
    last = {line for line in backed if not any(leads_to(line, other) for other in backed - {line})}
    sealed = {line for line in last if sum(_backs(each, line) for each in stores.values()) >= needed}
    return {name: store for name, store in stores.items() if store.timeline in sealed}


def _backs(store: Standing, line: Timeline) -> bool:
    """Whether the store is on the timeline, or sealed the epoch that led there from its own."""
    if (fork := fork_from(store.timeline, line)) is None:
        return leads_to(store.timeline, line)
    return store.installed <= fork.after if store.seals is None else fork.name in store.seals


def _may_back(store: Standing, line: Timeline) -> bool:
    """As `_backs`, or it may be an old disk, from before the fork."""
    fork = fork_from(store.timeline, line)
    return _backs(store, line) or (fork is not None and not store.trusted and store.installed <= fork.after)


def agree(proposal: Epoch, witnesses: Mapping[str, Standing], names: tuple[str, ...]) -> Epoch:
    """The epoch whose first records come from these of the witnesses."""
    store = witnesses[names[0]]
    timeline = store.timeline
    if not _is_vouched_for(names[0], _with_heirs(witnesses)):
        own = [
            each
            for n, each in witnesses.items()
            if n in store.voters and each.installed and not each.restored
        ]
        restored = len(own) < majority(len(store.voters))
        timeline += (str(Fork(name_of(proposal.nonce), store.installed, restored)),)
    return replace(proposal, sources=names, timeline=timeline, voters=proposal.voters or store.voters)


def overrules(epoch: Epoch, name: str, standings: Mapping[str, Standing], wanted: Collection[str]) -> bool:
    """Whether the epoch would replace a member's store without the say of the voters that the store names."""
    agreed = Standing("", epoch.number, epoch.number, False, epoch.timeline, False, epoch.voters)
    return name in rivals(agreed, standings, wanted)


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
        name
        for name, heartbeat in heartbeats.items()
        if heartbeat.epoch != epoch and not may_join(epoch, name, heartbeat.standing)
    ]


def would_drop_a_member(epoch: Epoch, heartbeats: Mapping[str, Heartbeat]) -> bool:
    """Whether some member that the others hear is missing from `heartbeats`, and so from our proposal."""
    heard = {
        name for heartbeat in heartbeats.values() if heartbeat.epoch == epoch for name in heartbeat.hears
    }
    return any(name in heard and name not in heartbeats for name in epoch.members)
