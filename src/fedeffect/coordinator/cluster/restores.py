"""What a restored network may rely on. No disk can prove that it is current, so the evidence is from memory.

Each restore puts a doubt in every site's log, and the network serves nobody. A site that has run throughout
is a *witness*: its tally says how much the network had. Any witness can show a loss, but only the memory of
the machines that could have made a record can prove that there was none. So the network serves if each
coordinator's machine has given back the revocations, a site kept watch, and no witness had heard of more
revocations or of other sites. A hospital's doubt ends if each of its machines has run throughout, and
no witness had heard of more decisions.
Whatever is not settled so waits for a person. journal/witnessed-restores.md has the reasons.

    restored/ERA                    what the backup and the homes held between them
    restored/ERA/shown/SITE/PLACE   the era since which that machine has run; the network has all its log
    restored/ERA/shown/SITE/        some other machine of that site has called
    restored/ERA/tally/HASH         what some site had heard before the restore
    restored/ERA/witness/SITE       that site has a tally from before, though the homes had forgotten it
    restored/ERA/enrolled/HASH      the sites that the authority has enrolled
    restored/ERA/accepted/COUNT     an operator goes on, though of so many sites some cannot be named
    restored/ERA/remembered/NAME    the ledger has every revocation that this coordinator's machine remembers
    restored/ERA/heard              enough sites have called to go by their tallies
    restored/ERA/confirmed/COUNT    the authority has given its revocations, knowing of tallies up to so many
"""

import asyncio
from collections.abc import Collection, Iterator
from typing import NamedTuple

import msgspec

from fedeffect.coordinator.cluster.decision_keeper import DecisionKeeper
from fedeffect.coordinator.cluster.eras import MARKS
from fedeffect.coordinator.cluster.home_record import revoke_again
from fedeffect.coordinator.cluster.machine_memory import Memory
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.records import SiteDecision
from fedeffect.coordinator.waiting import now
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.ledger import Unavailable
from fedeffect.ledger.tasks import SharedRun
from fedeffect.ledger.timeline import FIRST_ERA
from fedeffect.wire.decisions import MAY_BE_BACK, RESTORE, UNWITNESSED, Decision, Exchange, Size, Tally, names

# All are judgements.
LOOK_S, RETRY_S = 0.5, 0.1
HEARING_S = 10.0
"""How long a restored network waits for the last sites to call, as one may have heard more than the rest."""

EVERY_SITE = "."
"""No site's name. Its log has each doubt, with its time, for the sites that the ledger did not know then."""
STILL_MISSING = (
    "A revocation is still missing: the sites had heard of more than this authority knows. Use a later copy "
    "of it. If there is none, add --accept-loss, check `network members` at once, and revoke again."
)
SITE_MISSING = (
    "A site is still missing: the sites had heard of more than this authority has enrolled. Use a later copy "
    "of it. If there is none, add --accept-loss. Studies then go on without that hospital until it calls."
)
_AGAIN = "/again"

_ANY_ROWS = 10**9


def undescribed(size: Size) -> records.SiteMembership:
    """Stands in for a registration that a restore has lost."""
    return records.SiteMembership(
        rows=size.rows, most_rows=size.most_rows, extract_date=None, columns=msgspec.Raw(b"[]")
    )


def _digest_of(sites: Collection[str]) -> str:
    return sha256(canonical_json(sorted(sites)))[:16]


def _ending(era: str) -> Decision:
    return Decision(kind="return", name=f"return/{era}", ends=(RESTORE + era,))


def _loss(era: str) -> Decision:
    """It ends nothing. It keeps the verdict on a restore, as a later one may lose the evidence."""
    return Decision(kind="return", name=f"lost/{era}")


class _Restored(msgspec.Struct, frozen=True):
    eras: tuple[str, ...]
    """The earlier ones, oldest first."""
    decisions: int
    may_be_whole: bool
    """False if most homes are new, or a member's mark had shown that they were old."""
    forgotten: tuple[str, ...] = ()
    """The sites that the homes knew, and the backup did not."""
    coordinators: tuple[str, ...] = ()
    sites: tuple[str, ...] | None = None
    """All that had exchanged their logs. Releases up to 0.7.0 did not keep them."""
    out: tuple[str, ...] = ()
    """Those that had withdrawn or been removed."""

    def is_behind(self, tally: Tally) -> bool:
        return tally.decisions > self.decisions if tally.era == self.eras[-1] else tally.era not in self.eras


class _Evidence(NamedTuple):
    as_of: object = None
    tallies: tuple[Tally, ...] = ()
    is_whole: bool = False
    """The revocations and the list of sites are, by all that it has heard so far."""
    is_final: bool = False
    revocations: int = 0
    """The most that any witness had heard of."""
    lists_every_site: bool = False
    sites: int = 0
    """The most that any witness had heard of."""
    lacks_sites: bool = False
    """Not even the authority knows so many, and no operator has accepted that."""


class Restores:
    def __init__(self, components: Components, keeper: DecisionKeeper, memory: Memory) -> None:
        self._memory, self._seen = memory, memory.read()
        self._components, self._keeper, self._ledger = components, keeper, components.ledger
        self._ledger_cache, self._roster = components.ledger_cache, components.ledger_cache.roster
        self._roster.revoked.update(self._seen or ())
        self._era, self._settled_at = "", 0.0
        self._restored: _Restored | None = None
        self._read = _Evidence()
        self._digests_as_of: object = None
        self._digests = "", ""
        self._reviewed: object = None
        self._review = SharedRun(self._ledger.mesh.tasks, self._review_doubts)
        self.has_settled = asyncio.Event()

    async def run(self) -> None:
        while True:
            try:
                if self._era != self._ledger.era:
                    await self._settle()
                self._remember()
                await self._list_enrolled()
                await self._doubt_departures()
                await self._review()
                await self._keeper.save()
                await asyncio.sleep(LOOK_S)
            except Unavailable:
                await asyncio.sleep(LOOK_S if self.has_settled.is_set() else RETRY_S)

    def require_settled(self) -> None:
        if self._era != self._ledger.era:
            raise Unavailable("this coordinator is gathering the hospitals' decisions")

    def require_revocations(self) -> None:
        """Raises unless the revocations are known to be whole."""
        if self._ledger.era != FIRST_ERA and not self.may_serve():
            raise Unavailable(UNWITNESSED)

    def may_serve(self) -> bool:
        return self.tally() is not None and (self._restored is None or self._evidence().is_final)

    def tally(self) -> Tally | None:
        """None while revocations may be missing, so that the sites keep the tallies that would show it."""
        self.require_settled()
        revocations, sites = len(self._roster.revoked), len(self._roster.machines)
        if self._digests_as_of != (case := (len(self._roster.decisions), len(self._roster.withdrawn))):
            self._digests_as_of = case
            self._digests = _digest_of(self._roster.machines), _digest_of(self._roster.withdrawn)
        tally = Tally(
            era=self._era,
            decisions=self._keeper.saved,
            revocations=revocations,
            sites=sites,
            names=self._digests[0],
            out=self._digests[1],
        )
        return tally if self._restored is None or self._evidence().is_whole else None

    def doubts_since(self, enrolled_at: float) -> list[Decision]:
        """A site that the restored ledger did not know may have joined, and withdrawn, since a backup."""
        doubts = self._roster.log(EVERY_SITE).standing("doubt")
        return [doubt for doubt in doubts if enrolled_at <= float(doubt.content)]

    def had_joined(self, site: str, exchange: Exchange) -> bool:
        """Whether a site with no registration took part before the restore, by its own word or the homes'."""
        if exchange.registered or (exchange.tally and exchange.tally.era != self._era):
            return True
        return bool(exchange.node and self._restored and site in self._restored.forgotten)

    def bound_on(self, site: str) -> Size:
        """The size of a site whose registration is lost."""
        return Size(rows=0, most_rows=self._roster.most_rows.get(site, _ANY_ROWS))

    async def hear(self, site: str, exchange: Exchange) -> None:
        """Notes what an exchange shows, once its entries are in the ledger."""
        news, tally = {}, exchange.tally
        if self._restored and tally and tally.era != self._era:
            if site not in (self._restored.sites or ()):
                news[self._key(f"witness/{site}")] = b""
            news[self._key(f"tally/{sha256(records.encode(tally))[:16]}")] = records.encode(tally)
        if self._restored and exchange.place and self._roster.log(site).entries.keys() >= {*exchange.holds}:
            has_run_through = exchange.running_since not in ("", self._era)
            news[self._key(f"shown/{site}/{exchange.place * has_run_through}")] = (
                exchange.running_since.encode()
            )
        for name in sorted({self._era, self._ledger.fork}.intersection(exchange.watched)):
            news[records.WATCHED + name] = b""
        if exchange.has_run_on and self._ledger_cache.may_be_old():
            news[f"{records.RAN_ON}{self._ledger.fork}/{site}"] = b""
        for key, value in news.items():
            if self._ledger_cache.view.get(key) is None:
                await self._write(key, value)
        if site in self._roster.may_be_back and self._roster.log(site).entries.keys() >= {*exchange.holds}:
            await self.settle_departure(site)
        if self._restored and (exchange.watched or site in self._roster.unconfirmed):
            await self._review()

    async def confirm(self, enrolled: Collection[str] = (), *, accepts_loss: bool = False) -> None:
        """The ledger has every revocation that the authority knows, and it has `enrolled` these sites."""
        self.require_settled()
        heard = self._evidence().revocations
        if heard > len(self._roster.revoked) and not accepts_loss:
            raise Denied(409, STILL_MISSING)
        if self._restored:
            await self._write(self._key(f"enrolled/{_digest_of(enrolled)}"), canonical_json(sorted(enrolled)))
            if self._evidence().lacks_sites:
                if not accepts_loss:
                    raise Denied(409, SITE_MISSING)
                await self._write(self._key(f"accepted/{self._evidence().sites}"))
        await self._list_enrolled()
        await self._doubt_departures(is_confirming=True)
        await self._write(self._key(f"confirmed/{heard}"))

    async def settle_departure(self, site: str) -> None:
        """The hospital has shown its log, or the operator has said that it is out."""
        doubts = {*self._roster.doubts_of_return(site)}
        if self._restored and site in self._restored.out:  # a witness may yet raise one
            doubts.add(RESTORE + self._era + MAY_BE_BACK)
        await self._keeper.enter(
            site, (Decision(kind="return", name=f"return/{name}", ends=(name,)) for name in sorted(doubts))
        )

    async def remember(self) -> None:
        """A revocation's receipt waits for this."""
        await self._ledger_cache.sync()
        self._remember()

    def _remember(self) -> None:
        """Disks that may be old add to a memory, but begin none."""
        if self._seen is not None or (self.may_serve() and not self._ledger_cache.may_be_old()):
            self._seen = frozenset(self._roster.revoked)
            self._memory.write(self._seen)

    async def _settle(self) -> None:
        era = await self._keeper.restate()
        value = self._ledger_cache.view.get(records.RESTORED + era)
        if value is None and era != FIRST_ERA:
            has_served = self._ledger_cache.view.get(f"{MARKS}{era}/notice") is not None
            value = await (self._write(records.RESTORED + era) if has_served else self._begin(era))
        if era not in (FIRST_ERA, *self._roster.eras):
            number = max(self._roster.eras.values(), default=0) + 1
            await self._keeper.enter(EVERY_SITE, [Decision(kind="era", name=era, number=number)])
        # The record is empty if an earlier release settled this restore.
        self._restored = msgspec.json.decode(value, type=_Restored) if value else None
        if self._seen is not None:
            await revoke_again(self._ledger, self._seen)
            if self._restored:
                await self._write(f"{records.RESTORED}{era}/remembered/{self._ledger.mesh.name}")
        self._era, self._settled_at = era, now()
        self.has_settled.set()

    async def _begin(self, era: str) -> bytes:
        are_homes_kept, roster = await self._keeper.recall(era), self._roster
        eras = tuple(sorted({FIRST_ERA, *roster.eras} - {era}, key=lambda e: (roster.eras.get(e, 0), e)))
        went_back = self._ledger_cache.view.count(f"{MARKS}{eras[-1]}/lost/")
        decisions = sum(entry.name not in (era, RESTORE + era) for _, entry in roster.decisions)
        await self._doubt(RESTORE + era, {EVERY_SITE, *roster.sites, *roster.logs, *roster.turn_seen_at})
        forgotten = tuple(sorted(roster.machines.keys() - roster.sites.keys()))
        await self._list(forgotten)
        restored = _Restored(
            eras,
            decisions,
            are_homes_kept and not went_back,
            forgotten,
            self._ledger.mesh.voters,
            tuple(sorted(roster.machines)),
            tuple(sorted(roster.withdrawn)),
        )
        return await self._write(records.RESTORED + era, msgspec.json.encode(restored))

    async def _list(self, sites: Collection[str]) -> None:
        """Lists those that the ledger has forgotten, so that no study leaves one out in silence."""
        for site in sorted({*sites} - self._roster.sites.keys()):
            await self._write(self._roster.next_key(site), records.encode(undescribed(self.bound_on(site))))

    async def _list_enrolled(self) -> None:
        """Unless the witnesses show that none is missing. One that calls late may overturn that."""
        if self._restored and not self._evidence().lists_every_site:
            await self._list(self._enrolled())

    async def _doubt_departures(self, *, is_confirming: bool = False) -> None:
        """If a witness knew of decisions that are lost, and of others being out, any may have returned.

        So they may if the homes have lost their own record, and no witness has called.
        """
        if (restored := self._restored) and restored.out:
            tallies = self._evidence().tallies
            is_unknown = is_confirming and not (tallies or restored.may_be_whole)
            later = filter(restored.is_behind, tallies)
            if is_unknown or any(each.out != _digest_of(restored.out) for each in later):
                shown = self._key("shown/")
                unheard = {
                    site for site in restored.out if not self._ledger_cache.view.count(f"{shown}{site}/")
                }
                await self._doubt(RESTORE + self._era + MAY_BE_BACK, unheard)

    def _enrolled(self) -> set[str]:
        lists = (value for _, value in self._ledger_cache.view.scan(self._key("enrolled/")))
        return {site for each in lists for site in msgspec.json.decode(each, type=list[str])}

    async def _doubt(self, name: str, sites: set[str]) -> None:
        doubt = Decision(kind="doubt", name=name, content=b"%d" % self._components.calendar())
        spared = (
            site for site in sorted(sites) if name not in names(self._roster.log(site).entries.values())
        )
        await self._keeper.enter_all(SiteDecision(site, doubt) for site in spared)

    def _evidence(self) -> _Evidence:
        view, revocations = self._ledger_cache.view, len(self._roster.revoked)
        if self._read.as_of != (case := (self._era, view.position, revocations)):
            tallies = [msgspec.json.decode(value, type=Tally) for _, value in view.scan(self._key("tally/"))]
            heard = max((each.revocations for each in tallies), default=0)
            confirmed = [*map(int, self._listed("confirmed/"))]
            sites = max((each.sites or 0 for each in tallies), default=0)
            lists_every_site = self._is_watched() and self._knows_the_sites_of(tallies, sites)
            lacks_sites = not lists_every_site and self._cannot_name(sites)
            coordinators = self._restored.coordinators if self._restored else ()
            is_proved = lists_every_site and all(self._has(f"remembered/{name}") for name in coordinators)
            is_whole = (
                bool(confirmed or is_proved) and heard <= max([revocations, *confirmed]) and not lacks_sites
            )
            is_final = bool(confirmed) or self._has("heard")
            self._read = _Evidence(
                case, tuple(tallies), is_whole, is_final, heard, lists_every_site, sites, lacks_sites
            )
        return self._read

    def _knows_the_sites_of(self, tallies: Collection[Tally], most: int) -> bool:
        """Whether the sites from before the restore are, by name, the most that any witness had heard of."""
        if self._restored is None or self._restored.sites is None:  # an earlier release's verdict stands
            return most <= len(self._roster.machines)
        named = {each.names for each in tallies if each.sites == most and each.names}
        are_counted = all(each.sites is not msgspec.UNSET for each in tallies)
        return are_counted and named == {_digest_of({*self._restored.sites, *self._listed("witness/")})}

    def _cannot_name(self, sites: int) -> bool:
        if self._restored is None or self._restored.sites is None:
            return False
        named = {*self._restored.sites, *self._listed("witness/"), *self._roster.sites, *self._enrolled()}
        return sites > max([len(named), *map(int, self._listed("accepted/"))])

    def _listed(self, folder: str) -> list[str]:
        return [key.rpartition("/")[2] for key in self._ledger_cache.view.keys(self._key(folder))]

    async def _review_doubts(self) -> None:
        """Ends the doubts that the evidence answers, or raises them again if a late witness knew more."""
        if self._restored is None or not self._is_watched():
            return
        is_heard = self._has("heard") or await self._end_hearing()
        if self._reviewed == (case := (self._era, self._ledger_cache.view.count(self._key("")))):
            return
        roster = self._roster
        if self._restored.may_be_whole and not any(map(self._restored.is_behind, self._evidence().tallies)):
            for era, before in (*self._cut_short(), (self._era, ())) if is_heard else ():
                doubted = (site for site in sorted(roster.unconfirmed) if self._is_in_doubt(site, era))
                cleared = [site for site in doubted if self._has_shown_all(site, before)]
                await self._keeper.enter_all(SiteDecision(site, _ending(era)) for site in cleared)
        else:
            await self._keeper.enter(EVERY_SITE, [_loss(self._era)])
            cleared = [site for site, held in roster.logs.items() if _ending(self._era).id in held.entries]
            await self._doubt(RESTORE + self._era + _AGAIN, {*cleared})
        self._reviewed = case

    def _cut_short(self) -> Iterator[tuple[str, tuple[str, ...]]]:
        """The earlier restores that have shown no loss, each with the eras before it.

        A hospital may have had no time to call in one.
        """
        view, tallies = self._ledger_cache.view, self._evidence().tallies
        for era in self._roster.eras:
            value, is_watched = view.get(records.RESTORED + era), view.get(records.WATCHED + era) is not None
            if era != self._era and value and is_watched:
                restored = msgspec.json.decode(value, type=_Restored)
                is_behind = any(restored.is_behind(each) for each in tallies if each.era in restored.eras)
                if restored.may_be_whole and not (
                    is_behind or _loss(era).id in self._roster.log(EVERY_SITE).entries
                ):
                    yield era, restored.eras

    def _is_in_doubt(self, site: str, era: str) -> bool:
        return RESTORE + era in names(self._roster.log(site).standing("doubt"))

    async def _end_hearing(self) -> bool:
        prefix, members = self._key("shown/"), self._roster.members().keys()
        called = {key.removeprefix(prefix).partition("/")[0] for key in self._ledger_cache.view.keys(prefix)}
        spared = len(members) / 2 if now() > self._settled_at + HEARING_S else 0
        if len(members - called) > spared:
            return False
        await self._write(self._key("heard"))
        return True

    def _is_watched(self) -> bool:
        return self._ledger_cache.view.get(records.WATCHED + self._era) is not None

    def _has_shown_all(self, site: str, eras: Collection[str]) -> bool:
        """Whether each of its machines has run throughout: since one of the `eras`, if any are given."""
        places, view = self._roster.machines.get(site, ()), self._ledger_cache.view
        since = [view.get(self._key(f"shown/{site}/{place}")) or b"" for place in places]
        return bool(since) and all(era.decode() in eras if eras else era for era in since)

    def _key(self, name: str) -> str:
        return f"{records.RESTORED}{self._era}/{name}"

    def _has(self, name: str) -> bool:
        return self._ledger_cache.view.get(self._key(name)) is not None

    async def _write(self, key: str, value: bytes = b"") -> bytes:
        stored = await self._ledger.create(key, value)
        await self._ledger_cache.sync()
        return stored
