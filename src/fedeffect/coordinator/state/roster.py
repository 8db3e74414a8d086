"""The network's members as the ledger has them: each site's registration and log, and revocations."""

import asyncio
import threading
from collections.abc import Callable, Collection, Iterator, Mapping, Set
from contextlib import suppress
from functools import cache, partial
from typing import NamedTuple

import msgspec
from cachetools import LRUCache
from msgspec.structs import replace

from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.records import (
    Participant,
    ParticipantList,
    Participants,
    SiteDecision,
    SiteMembership,
)
from fedeffect.coordinator.waiting import now
from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.identity.revocations import marks_of
from fedeffect.ledger import Ledger
from fedeffect.messages.cohort.description import Description
from fedeffect.messages.cohort.pairs import Pairs
from fedeffect.messages.cohort.standing import ColumnProfile
from fedeffect.messages.protocol import SMALLEST_CELL
from fedeffect.planning.cohort.agreed_conventions import trusted_columns
from fedeffect.planning.cohort.bound import most_rows
from fedeffect.planning.cohort.declarations import Hospitals
from fedeffect.planning.cohort.registered import RegisteredSite, RegisteredSites
from fedeffect.study.check import Catalog, Offer
from fedeffect.study.model import Question, StudyError
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.roles import selection_of
from fedeffect.study.table import fold
from fedeffect.support.caching import cached_property
from fedeffect.wire.api import PROTOCOL
from fedeffect.wire.decisions import MAY_BE_BACK, Decision, Lease, Log
from fedeffect.wire.network_api import Catalogue, OfferedColumn, Revocation
from fedeffect.wire.site_api import Column, Entry

_QUIET_S, _REST_S, _MOST_READY = 3.0, 0.05, 100
"""For `keep_ready`: the lull in registrations that it waits for, its rest after each column, and the most
columns. These and the next are judgements."""
_BOUNDS_KEPT = 128  # for each site
_NO_DECISIONS = Log()
_GROUPS_KEPT = 8  # studies' different sets of sites


class OfferedColumns:
    """What the current members offer. Sites that declare the same columns are handled as one."""

    def __init__(self, members: dict[str, SiteMembership]) -> None:
        declared: dict[bytes, list[str]] = {}
        for site, member in members.items():
            declared.setdefault(bytes(member.columns), []).append(site)
        self._sites = sorted(members)
        self._declared = declared

    def declarations(self) -> Iterator[tuple[list[Column], list[str]]]:
        """Each distinct list of columns, with the sites that declare it."""
        for declaration, sites in self._declared.items():
            yield msgspec.json.decode(declaration, type=list[Column]), sites

    @cached_property
    def _offers(self) -> dict[str, dict[Offer, list[str]]]:
        offers: dict[str, dict[Offer, list[str]]] = {}
        for columns, sites in self.declarations():
            for column in columns:
                offer = Offer(column.kind, column.levels, column.complete)
                offers.setdefault(fold(column.name), {}).setdefault(offer, []).extend(sites)
        return offers

    @property
    def catalog(self) -> Catalog:
        return self._offers

    def offered_to(self, question: Question) -> Catalog:
        """The columns that are offered by the sites that the question includes."""
        if question.sites is msgspec.UNSET:
            return self._offers
        kept = {
            column: [offer for offer, sites in offers.items() if any(map(question.includes, sites))]
            for column, offers in self._offers.items()
        }
        return {column: offers for column, offers in kept.items() if offers}

    @cached_property
    def catalogue(self) -> Catalogue:
        columns = []
        for name, offers in sorted(self._offers.items()):
            holders = {site for sites in offers.values() for site in sites}
            columns.append(
                OfferedColumn(
                    name=name,
                    kinds=tuple(sorted({offer.kind for offer in offers} - {"blank"})) or ("blank",),
                    sites=len(holders),
                    missing_at=tuple(site for site in self._sites if site not in holders),
                    levels=tuple(sorted({level for offer in offers for level in offer.levels})),
                )
            )
        return Catalogue(columns=tuple(columns))


class Chosen(NamedTuple):
    """A question's sites. Each counts at its table's size, until it tells its cohort's or is bounded."""

    participants: Participants
    participant_list: bytes


class _Described(msgspec.Struct):
    description: Description


def standing_of(member: SiteMembership) -> RegisteredSite:
    """A column is decoded when a study first needs it. Only its description is kept."""

    def profile(column: str) -> ColumnProfile | None:
        raw = member.profile.get(column)
        return None if raw is None else msgspec.json.decode(raw, type=ColumnProfile | None)

    @cache
    def description(column: str) -> Description | None:
        found = msgspec.json.decode(member.profile.get(column, b"null"), type=_Described | None)
        return found.description if found else None

    columns = None if _lacks_profile(member) else member.profile.keys()
    return RegisteredSite(member.rows, columns, description, profile, member.concept_counts)


def _lacks_profile(member: SiteMembership) -> bool:
    """Whether it was registered by a release that sent no standing profile."""
    return not member.profile and bytes(member.columns) != b"[]"


def _most_table_rows(member: SiteMembership) -> int:
    """Releases up to 0.3.0 registered only a count that was rounded down."""
    return member.rows + SMALLEST_CELL - 1 if member.most_rows is None else member.most_rows


def as_noted(rows: int) -> int:
    """Rounded up to two figures, so that a growing table seldom needs another note of its size."""
    step: int = 10 ** max(len(str(rows)) - 2, 0)
    return -(-rows // step) * step


def _bounded_by_concepts(
    design: Design, members: Mapping[str, SiteMembership], wholes: Participants
) -> Participants:
    bounded = dict(wholes)
    for site, member in members.items():
        counts, whole = member.concept_counts(), wholes[site]
        bounded[site] = replace(whole, rows=counts.most_rows(design, whole.rows)) if counts else whole
    return bounded


class Roster:
    PREFIXES = records.REVOKED, records.SITES, records.DECISIONS, records.TURNS

    def __init__(self) -> None:
        self.position = 0
        """It has taken in all the ledger's records up to there."""
        self.sites: dict[str, SiteMembership] = {}
        self.logs: dict[str, Log] = {}
        self.decisions: list[SiteDecision] = []
        """The entries of all logs, in the order that they came."""
        self._decided: set[tuple[str, str]] = set()
        self.machines: dict[str, set[str]] = {}
        """The places from which each site has ever exchanged its log."""
        self.eras: dict[str, int] = {}
        """Those that a restore began, each with a higher number than any before it."""
        self.era = ""
        """The latest of them."""
        self.most_rows: dict[str, int] = {}
        """For each site that has registered, a bound on its rows that outlasts a restore."""
        self.turn_seen_at: dict[str, float] = {}
        self.withdrawn: set[str] = set()
        """The sites that have registered, and have a withdrawal or a removal that stands."""
        self.unconfirmed: set[str] = set()
        """The sites with a doubt that stands, whose hospitals may have withdrawn."""
        self.may_be_back: set[str] = set()
        """The withdrawn ones whose return a restore may have lost. Studies list them, but ask nothing."""
        self._rejecting: dict[str, set[str]] = {}  # by study
        self.unprofiled: set[str] = set()
        """The members that have not registered since a release that sent no standing profile."""
        self.revoked: set[str] = set()
        self.on_revocation: list[Callable[[], None]] = []
        self._numbers: dict[str, int] = {}
        self._entries: dict[str, Entry] = {}
        self._turns: dict[str, tuple[int, str]] = {}
        self._columns: OfferedColumns | None = None
        self._standing: dict[str, RegisteredSite] = {}
        self._registered: LRUCache[frozenset[str], RegisteredSites] = LRUCache(_GROUPS_KEPT)
        self._chosen: LRUCache[object, Chosen] = LRUCache(_GROUPS_KEPT)
        self._hospitals: LRUCache[object, Hospitals] = LRUCache(_GROUPS_KEPT)
        self._tables: dict[tuple[str, str | None], str] = {}
        self._bounds: dict[str, LRUCache[str, int]] = {}
        self._bounds_lock = threading.Lock()

    def apply(self, key: str, value: bytes) -> None:
        """Take in a record. They may come in any order, and more than once."""
        if key.startswith(records.REVOKED):
            revocation = msgspec.json.decode(value, type=Revocation)
            self.revoked |= marks_of(revocation.serials + revocation.members)
            for tell in self.on_revocation:
                tell()
            return
        _, site, number = key.split("/")
        if key.startswith(records.DECISIONS):
            self._take_decision(site, msgspec.json.decode(value, type=Decision))
        elif key.startswith(records.TURNS):
            if int(number) > self.lease(site).turn:
                self._turns[site] = int(number), value.decode()
                self.turn_seen_at[site] = now()
        else:
            self._take_registration(key, value)

    def _take_decision(self, site: str, entry: Decision) -> None:
        if self.has(site, entry):
            return
        self._decided.add((site, entry.id))
        self.decisions.append(SiteDecision(site, entry))
        if entry.kind == "machine":
            self.machines.setdefault(site, set()).add(entry.name)
        elif entry.kind == "era":
            self.eras[entry.name] = max(entry.number, self.eras.get(entry.name, 0))
            self.era = max(self.eras, key=lambda era: (self.eras[era], era))
            for each in self.sites:
                self._judge_registration(each)
        elif entry.kind == "size":
            self.most_rows[site] = max(entry.number, self.most_rows.get(site, 0))
            if site in self.sites:
                self._judge_registration(site)
        else:
            self._extend_log(site, entry)

    def _extend_log(self, site: str, entry: Decision) -> None:
        log = self.logs[site] = Log((*self.log(site).entries.values(), entry))
        (self.unconfirmed.add if log.standing("doubt") else self.unconfirmed.discard)(site)
        for study in log.rejected:
            self._rejecting.setdefault(study, set()).add(site)
        was = site in self.withdrawn, site in self.may_be_back
        if site in self.sites and (self._is_out(site), bool(self.doubts_of_return(site))) != was:
            self._note_change(site)

    def _take_registration(self, key: str, value: bytes) -> None:
        _, site, number = key.split("/")
        member = msgspec.json.decode(value, type=SiteMembership)
        self._tables[site, member.table] = max(key, self._tables.get((site, member.table), key))
        if int(number) > self._numbers.get(site, 0):
            self._numbers[site] = int(number)
            self.sites[site] = member
            self._entries[site] = Entry(number=int(number), digest=sha256(value)[:16], rows=member.rows)
            self._judge_registration(site)
            self._standing[site] = standing_of(member)
            self._bounds[site] = LRUCache(_BOUNDS_KEPT)
            self._note_change(site)

    def _judge_registration(self, site: str) -> None:
        """A restore may have lost a later one, so until the site registers again its largest size counts."""
        member, most_rows = self.sites[site], self.sites[site].most_rows
        if member.era != self.era and self.most_rows.get(site, 0) > as_noted(_most_table_rows(member)):
            most_rows = self.most_rows[site]
        is_stale = member.era != self.era or member.protocol < PROTOCOL
        self._entries[site] = replace(self._entries[site], most_rows=most_rows, is_stale=is_stale)
        self._chosen.clear()

    def _note_change(self, site: str) -> None:
        is_out = self._is_out(site)
        (self.withdrawn.add if is_out else self.withdrawn.discard)(site)
        (self.may_be_back.add if self.doubts_of_return(site) else self.may_be_back.discard)(site)
        is_unprofiled = _lacks_profile(self.sites[site]) and not is_out
        (self.unprofiled.add if is_unprofiled else self.unprofiled.discard)(site)
        self._columns = None
        self._registered.clear()
        self._hospitals.clear()
        self._chosen.clear()

    def _is_out(self, site: str) -> bool:
        return bool(self.log(site).standing("withdrawal", "removal"))

    def doubts_of_return(self, site: str) -> list[str]:
        doubts = self.log(site).standing("doubt") if self._is_out(site) else ()
        return [each.name for each in doubts if each.name.endswith(MAY_BE_BACK)]

    def has(self, site: str, entry: Decision) -> bool:
        return (site, entry.id) in self._decided

    def rejecting(self, study: str) -> Set[str]:
        return self._rejecting.get(study, frozenset())

    def log(self, site: str) -> Log:
        return self.logs.get(site, _NO_DECISIONS)

    def lease(self, site: str) -> Lease:
        turn, node = self._turns.get(site, (0, ""))
        return Lease(log=self.log(site).digest, node=node, turn=turn)

    def entry(self, site: str) -> Entry:
        return self._entries.get(site, Entry())

    def next_key(self, site: str) -> str:
        return records.site_key(site, self._numbers.get(site, 0) + 1)

    def members(self) -> dict[str, SiteMembership]:
        return {site: member for site, member in self.sites.items() if site not in self.withdrawn}

    def chosen_by(self, question: Question) -> Chosen:
        if (key := question.sites) not in self._chosen:
            members = filter(question.includes, [*self.members(), *sorted(self.may_be_back)])
            participants = {site: self.uncounted(site, Participant(0)) for site in members}
            self._chosen[key] = Chosen(
                participants, records.encode(ParticipantList(participants=participants))
            )
        return self._chosen[key]

    def hospitals(
        self, sites: Collection[str], earlier: Mapping[str, SiteMembership], *, is_omop: bool
    ) -> Hospitals:
        """Those with this kind of source. One that withdraws keeps its vote, so the others' units stand."""
        key = frozenset(sites), is_omop, frozenset((site, each.table) for site, each in earlier.items())
        if key not in self._hospitals:
            members = {site: earlier.get(site) or self.sites[site] for site in sites}
            members = {site: each for site, each in members.items() if each.is_omop == is_omop}
            declared = {site: each.declared for site, each in members.items() if each.declared}
            guesses = {site: each.guesses for site, each in members.items()}
            self._hospitals[key] = Hospitals(self.profiles_of(members, earlier), declared, guesses)
        return self._hospitals[key]

    def uncounted(
        self, site: str, participant: Participant, pinned: SiteMembership | None = None
    ) -> Participant:
        """The participant at the size of the earlier table that it is `pinned` to, or else of its latest."""
        member = pinned or self.sites[site]
        rows = max(_most_table_rows(member), 0 if pinned else self.entry(site).most_rows or 0)
        date = participant.extract_date if participant.pin else member.extract_date
        return replace(participant, rows=rows, table_rows=rows, extract_date=date)

    def bounding(
        self,
        question: Question,
        sites: Collection[str],
        participants: Participants,
        earlier: Mapping[str, SiteMembership],
        dictionary: Dictionary = NOTHING_DECLARED,
    ) -> Callable[[], Participants]:
        """Work for any thread. It gives each site an upper bound on the cohort in its latest table, or in
        the `earlier` one that it is pinned to. A stale registration may describe other rows than the site
        will read, so it bounds nothing.

        Cohorts and absences recur, so the bounds are kept. A new one usually takes a millisecond.
        """
        registered = self.among(participants)
        wholes = {site: self.uncounted(site, participants[site], earlier.get(site)) for site in sites}
        sites = [
            site
            for site in sites
            if (earlier[site].protocol == PROTOCOL if site in earlier else not self.entry(site).is_stale)
        ]
        if question.is_omop:
            members = {site: earlier.get(site) or self.sites[site] for site in sites}
            return partial(_bounded_by_concepts, design_of(question), members, wholes)
        latest = {site: (self._standing[site], self.sites[site].pairs, self._bounds[site]) for site in sites}
        for site in earlier.keys() & latest.keys():
            latest[site] = standing_of(earlier[site]), earlier[site].pairs, LRUCache(1)

        def work() -> Participants:
            selection, bounded = selection_of(question), dict(wholes)
            trusted = trusted_columns(selection, registered.declaring(dictionary))
            for site, (standing, stored_pairs, known) in latest.items():
                key = sha256(canonical_json([selection, columns := trusted(site, standing)]))
                with self._bounds_lock:
                    rows = known.get(key)
                if rows is None:
                    pairs = partial(msgspec.json.decode, stored_pairs, type=Pairs | None)
                    rows = most_rows(selection, standing.profiles(columns), wholes[site].rows, pairs)
                    with self._bounds_lock:
                        known[key] = rows
                bounded[site] = replace(wholes[site], rows=rows)
            return bounded

        return work

    def among(self, sites: Collection[str]) -> RegisteredSites:
        """The latest registrations of these sites, but for those that have withdrawn."""
        if (members := frozenset(sites) - self.withdrawn) not in self._registered:
            self._registered[members] = RegisteredSites({site: self._standing[site] for site in members})
        return self._registered[members]

    def profiles_of(self, sites: Collection[str], earlier: Mapping[str, SiteMembership]) -> RegisteredSites:
        """Each site's `earlier` registration, or else its latest."""
        if earlier.keys().isdisjoint(sites) and self.withdrawn.isdisjoint(sites):
            return self.among(sites)
        return RegisteredSites(
            {site: standing_of(earlier[site]) if site in earlier else self._standing[site] for site in sites}
        )

    async def superseded(self, participants: Participants, ledger: Ledger) -> dict[str, SiteMembership]:
        """For each participant that is pinned to an earlier table, that table's registration."""
        keys = {
            site: self._tables[site, each.table]
            for site, each in participants.items()
            if each.table not in (None, self.sites[site].table) and (site, each.table) in self._tables
        }
        if not keys:
            return {}
        view = await ledger.view_of(records.SITES)
        return {s: msgspec.json.decode(view.get(key) or b"", type=SiteMembership) for s, key in keys.items()}

    async def keep_ready(self) -> None:
        """Once registrations pause, work out what studies will ask. At 1,000 sites that takes seconds."""
        seen = ready = None
        while True:
            await asyncio.sleep(_QUIET_S)
            if (registered := self.among(self.sites)) is seen and registered is not ready:
                for column in [*self.columns.catalog][:_MOST_READY]:
                    if registered is self.among(self.sites):
                        with suppress(StudyError):
                            registered.agreed(column)
                        await asyncio.sleep(_REST_S)
                ready = registered
            seen = registered

    @property
    def columns(self) -> OfferedColumns:
        if self._columns is None:
            self._columns = OfferedColumns(self.members())
        return self._columns
