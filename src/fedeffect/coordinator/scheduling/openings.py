"""Opens a round's sealed sums with the other coordinators, and gives them shares for theirs.

`disclosure.sealing` has the rules. This is their I/O: the ledger's batches, and the calls.
"""

import asyncio
import dataclasses
import logging
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Literal, NamedTuple, NoReturn

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.cluster.seats import Seats
from fedeffect.coordinator.compute.interface import Compute, SealedSites
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.answer_store import AnswerEntry, AnswerStore, RoundKey
from fedeffect.coordinator.state.records import Participants, Round
from fedeffect.coordinator.state.roster import Roster
from fedeffect.coordinator.waiting import now
from fedeffect.disclosure.sealing.batches import Batch, alike, partition, repeats
from fedeffect.disclosure.sealing.envelopes import Addressee, Scope
from fedeffect.disclosure.sealing.merging import Merging
from fedeffect.disclosure.sealing.opening import Opening
from fedeffect.disclosure.sealing.shares import Refused, Shares, Wanted
from fedeffect.disclosure.sealing.totals import OpenedBatch, packed, unpacked
from fedeffect.exact.message import Message
from fedeffect.ledger import Ledger, MissingFile, Request, Unavailable
from fedeffect.ledger.tasks import pages
from fedeffect.messages.sections import joined
from fedeffect.messages.sums import Vector
from fedeffect.study.model import StudyError
from fedeffect.wire.committee import Committee, Parcel, circumstances
from fedeffect.wire.site_api import Refusal

log = logging.getLogger(__name__)

# These are judgements. No promise rests on them.
SHARES_S = 60.0
SILENT_S = 0.5
"""A holder whose heartbeat is so overdue at two looks is not waited for. One may follow our own stall."""
HEARSAY_S = 5.0
"""How long a driver waits to hear of answers that another has used, before it does without them."""
PAGE_NUMBERS = 1 << 21
"""The numbers that are opened at once. A reply has a share of each, and must fit in a message."""
MOST_RESENDS, PROBES_AT_ONCE = 16, 16
PARCELS_AT_ONCE, PARCELS_S = 500, 4.0

KEYS_LOST = "The coordinators can no longer open the sealed sums that this needs. Submit the study again."

Parcels = Mapping[str, Parcel]
Choice = Callable[[Sequence[Batch]], list[Batch]]
"""Gives the batches to open, from those that the ledger has fixed."""

Aim = Literal["completes", "reserves", "adds"]
"""A study that has every site in every round must have one digest, whatever was opened on the way. So an
opening that `completes` a round ignores earlier batches, and one that may yet be followed by that `reserves`
the usual noise for it. Once a site has missed a round, an opening only `adds` to the earlier batches. But a
round that `follows_suppressed` also reserves and completes, since it may have no total until its last site
has answered."""


class Opened(NamedTuple):
    file: str | None = None
    """It opens the round's answers, if any is sealed."""
    short: frozenset[str] = frozenset()
    """The sites whose totals are under the floor."""
    kin: frozenset[str] = frozenset()
    """The sites that could share a total with those, if they all sealed."""
    is_suppressed: bool = False
    """It has sealed totals, and none has opened."""


class KeysLost(StudyError):
    """A published version's batch is to be opened afresh, and its envelopes cannot be."""


class AskShares(Request[Shares], frozen=True):
    bulky = True
    wanted: Wanted


class AskParcels(Request[dict[str, Parcel]], frozen=True):
    """For envelopes that a coordinator has shelved, or was not sent."""

    bulky = True
    round: RoundKey
    sites: Sequence[str]


class Opener:
    def __init__(
        self, ledger: Ledger, compute: Compute, answer_store: AnswerStore, seats: Seats, roster: Roster
    ) -> None:
        self._ledger, self._compute, self._answer_store, self._seats = ledger, compute, answer_store, seats
        self._roster = roster
        ledger.mesh.serve(AskShares, self._give)
        ledger.mesh.serve(AskParcels, self._held_parcels)

    async def open(self, active: ActiveStudy, round: Round, participants: Participants) -> Opened:
        """Raises `Unavailable` if the opening must wait."""
        summaries = rounds.summaries(participants)
        if not (round.sealed and summaries):
            return Opened()
        sections = [each for each in await self._compute.sealed_sites(round, summaries) if each.labels]
        if not sections:
            return Opened()
        if round.counts_cohorts:
            await self._replace_stopgaps(active)
        is_last = all(participants[site].answer for site in rounds.asked(round, participants))
        is_whole = is_last and not (round.follows_suppressed and active.stopgaps())
        aim: Aim = "completes" if is_whole else "reserves"
        if active.stage.missed_planning and not round.follows_suppressed:
            aim = "adds"
        published = await self._published(active)

        async def of_section(sealed: SealedSites) -> tuple[Message, Opened]:
            try:
                return await self._open(active, round, sealed, participants, published, aim, is_last)
            except KeysLost:  # so each published batch must stay as it is
                homes = {site: at for at, batch in enumerate(published) for site in batch.sites}
                apart = {site: (group, homes.get(site)) for site, group in sealed.groups.items()}
                sealed, then = dataclasses.replace(sealed, groups=apart), "adds" if is_last else aim
                return await self._open(active, round, sealed, participants, published, then, is_last)

        openings = {}
        results = await asyncio.gather(*map(of_section, sections), return_exceptions=True)
        for sealed, result in zip(sections, results, strict=True):
            if isinstance(result, BaseException):
                raise result
            openings[sealed.section], last = result  # which matters only for Score and for a Census
        return last._replace(file=await self._ledger.put_file(joined(openings).encode()))

    async def set_aside_impossible(
        self, active: ActiveStudy, round: Round, participants: Participants
    ) -> bool:
        """Probes the sealing sites that no version has counted, and says whether any has impossible sums."""
        summaries, found = rounds.summaries(participants), []
        for sealed in await self._compute.sealed_sites(round, summaries):
            alone = [Batch.of([label]) for site, label in sealed.labels.items() if site not in active.counted]
            for page in pages(alone, PROBES_AT_ONCE):
                shares = await self._shares(
                    active, self._scope(active, round, sealed), page, sealed, probes=True
                )
                probes = packed(OpenedBatch(batch.sites, 0, share) for batch, share in shares.items())
                file = await self._ledger.put_file(joined({sealed.section: probes}).encode())
                found += await self._compute.impossible_sites(round, summaries, file)
        for site in dict.fromkeys(found):
            self._void(active, site, rounds.BAD_SUMS)
        return bool(found)

    def _scope(self, active: ActiveStudy, round: Round, sealed: SealedSites) -> Scope:
        number = 0 if round.final else round.number
        return Scope(active.id, round.request, self._ledger.era, number, sealed.section)

    async def _replace_stopgaps(self, active: ActiveStudy) -> None:
        """Asks again the sites that could not seal, and now may. Without them, the total of a small site that
        has sealed could be under the floor (journal/waiting-to-seal.md)."""
        if not any(answer.stopgap for answer in active.answers.values()):
            return
        await self._seats.latest()
        outdated = self.outdated_stopgaps(active)
        for entry in outdated:
            self._answer_store.settle(AnswerEntry(entry.round, entry.site, None, entry.revision + 1))
        if outdated:
            raise Unavailable("sites that may now seal have been asked again")

    def outdated_stopgaps(self, active: ActiveStudy) -> list[AnswerEntry]:
        assert active.key is not None
        return [
            entry
            for site, entry in self._answer_store.entries(active.key).items()
            if site not in active.counted and self._is_outdated_stopgap(entry)
        ]

    def _is_outdated_stopgap(self, entry: AnswerEntry) -> bool:
        if entry.answer is None or entry.revision >= 2 * MOST_RESENDS:
            return False
        present = circumstances(self._seats.digest, self._roster.lease(entry.site).log)
        return entry.answer.stopgap not in (None, present)

    async def _open(
        self,
        active: ActiveStudy,
        round: Round,
        sealed: SealedSites,
        participants: Participants,
        published: Sequence[OpenedBatch],
        aim: Aim,
        is_last: bool,
    ) -> tuple[Message, Opened]:
        """The last version's batches are kept before any others, and need no key again."""
        scope = self._scope(active, round, sealed)
        known = {(batch.sites, batch.repeat): batch for batch in published}
        merging = Merging(sealed.counting, sealed.labels, aim != "reserves", is_last)

        async def opened_as(choose: Choice) -> list[OpenedBatch]:
            batches = await self._fix(active, scope, participants, choose)
            unopened = [batch for batch, repeat in batches.items() if (batch.sites, repeat) not in known]
            for batch, share in (await self._shares(active, scope, unopened, sealed)).items():
                known[batch.sites, batches[batch]] = OpenedBatch(batch.sites, batches[batch], share)
            return [known[batch.sites, repeat] for batch, repeat in batches.items()]

        def each_site_once(fixed: Sequence[Batch]) -> list[Batch]:
            places = {} if aim == "completes" else repeats(fixed)
            kept = sorted(places, key=lambda batch: (batch.sites, places[batch]) not in known)
            return partition(kept, sealed.labels, sealed.groups, merging.claims, sealed.raised)

        def merger_of(parts: Sequence[OpenedBatch], fixed: Sequence[Batch]) -> list[Batch]:
            return [merging.merger(parts)] if merging.is_worth_trying(parts, fixed) else []

        opened = await opened_as(each_site_once)
        for labels in alike(sealed.labels, sealed.groups, sealed.raised) if round.final else ():
            sites = {label.site for label in labels}
            for parts in merging.choices([batch for batch in opened if sites.issuperset(batch.sites)]):
                merged = await opened_as(partial(merger_of, parts))
                if merged and merging.loses_nothing(merged[0], parts):
                    opened = [batch for batch in opened if batch not in parts] + merged
                    break
        short = frozenset(site for batch in opened if merging.is_short(batch) for site in batch.sites)
        groups = {sealed.groups[site] for site in short}
        kin = frozenset(site for site, group in sealed.groups.items() if group in groups)
        return packed(opened), Opened(None, short, kin, not any(map(merging.shows, opened)))

    async def _fix(
        self, active: ActiveStudy, scope: Scope, participants: Participants, choose: Choice
    ) -> dict[Batch, int]:
        """The chosen batches, each with its repeat, once they are all in the ledger."""
        while True:
            fixed, number = await self._fixed(scope)
            batches = choose(fixed)
            new = [batch for batch in batches if batch not in fixed]
            missing = {site for batch in fixed for site in batch.sites if participants[site].answer is None}
            if new and missing - self._asked_again(active):
                _await_hearsay(active)  # a batch that is broken up costs more noise
            value = msgspec.json.encode(new)
            if not new or await self._ledger.create(_batches_key(scope, number), value) == value:
                repeated = repeats([*fixed, *new])
                return {batch: repeated[batch] for batch in batches}

    async def _shares(
        self,
        active: ActiveStudy,
        scope: Scope,
        batches: Sequence[Batch],
        sealed: SealedSites,
        probes: bool = False,
    ) -> dict[Batch, Vector]:
        parcels, shares = self._parcels(active), dict[Batch, Vector]()
        lacking = [site for batch in batches for site in batch.sites if site not in parcels]
        parcels = {**await self.recall(active, lacking), **parcels}
        for page in pages(batches, max(PAGE_NUMBERS // sum(sealed.words), 1)):
            shares |= await self._gather(active, scope, page, sealed, parcels, probes)
        return shares

    async def _give(self, ask: AskShares) -> Shares:
        scope, key_pair = ask.wanted.scope, self._seats.key_pair
        if key_pair is None or scope.era != self._ledger.era:
            raise Unavailable("it has no key for these envelopes")
        (fixed, _), _ = await asyncio.gather(self._fixed(scope), self._check_consent(ask.wanted))
        try:
            return await self._compute.shares(
                ask.wanted, fixed, Addressee(key_pair.private, key_pair.earlier)
            )
        except (Refused, MissingFile) as error:
            log.warning("shares refused", extra={"study": scope.study, "cause": str(error)})
            raise Unavailable(str(error)) from error

    async def _check_consent(self, wanted: Wanted) -> None:
        """A holder does not take the asker's word that the study is open, and its sites are still in it."""
        study = wanted.scope.study
        latest = records.last_stage(await self._ledger.view_of(f"{records.STAGES}{study}/"), study)
        if latest and latest[1].closed:
            raise Unavailable("the study has closed")
        gone = self._roster.withdrawn.union(self._roster.rejecting(study))
        if not gone.isdisjoint(member.label.site for member in wanted.members):
            raise Unavailable("one of these sites has left the study")

    async def _fixed(self, scope: Scope) -> tuple[list[Batch], int]:
        """The scope's batches, and the number of the record that would add to them.

        Records after a gap do not count, or a batch could be slipped in ahead of them for less noise.
        """
        view = await self._ledger.view_of(_batches_prefix(scope))
        fixed: list[Batch] = []
        number = 0
        while (value := view.get(_batches_key(scope, number))) is not None:
            fixed += msgspec.json.decode(value, type=list[Batch])
            number += 1
        return fixed, number

    def _asked_again(self, active: ActiveStudy) -> set[str]:
        assert active.key is not None
        return {
            site for site, entry in self._answer_store.entries(active.key).items() if entry.answer is None
        }

    async def _published(self, active: ActiveStudy) -> list[OpenedBatch]:
        opening = active.stage.opening
        return unpacked(Message.decode(await self._ledger.read_file(opening))) if opening else []

    def _parcels(self, active: ActiveStudy) -> Parcels:
        assert active.key is not None
        entries = self._answer_store.entries(active.key).values()
        return {entry.site: entry.parcel for entry in entries if entry.parcel}

    async def recall(self, active: ActiveStudy, sites: Sequence[str]) -> Parcels:
        """These sites' envelopes, from whichever coordinators have them."""
        assert active.key is not None
        mesh, found = self._ledger.mesh, dict[str, Parcel]()
        for holder in sorted(
            mesh.voters, key=lambda name: (name != mesh.name, not mesh.is_prompt(name, SILENT_S))
        ):
            with suppress(Unavailable):
                for page in pages([site for site in sites if site not in found], PARCELS_AT_ONCE):
                    found |= await mesh.ask(holder, AskParcels(active.key, page), PARCELS_S)
        return found

    async def _held_parcels(self, ask: AskParcels) -> dict[str, Parcel]:
        entries = await self._answer_store.log.shelved(ask.round)
        entries += self._answer_store.entries(ask.round).values()
        entries.sort(key=lambda entry: entry.revision)
        parcels = {entry.site: entry.parcel for entry in entries if entry.parcel}
        return {site: parcels[site] for site in ask.sites if site in parcels}

    async def _gather(
        self,
        active: ActiveStudy,
        scope: Scope,
        batches: Sequence[Batch],
        sealed: SealedSites,
        parcels: Parcels,
        probes: bool,
    ) -> dict[Batch, Vector]:
        committee = self._seats.committee
        envelopes = {site: parcel.for_committee(committee) for site, parcel in parcels.items()}
        holders = {each.name: each.key for each in committee.seats.values()}
        opening = Opening(scope, batches, sealed.labels, envelopes, holders, sealed.words, probes)
        try:
            while opening.wanted():
                await self._ask(opening)
        except Refused as error:
            log.error("coordinators disagree", extra={"study": active.id, "cause": str(error)})
            raise Unavailable(str(error)) from error
        if opening.state == "open":
            return opening.shares()
        is_current = await self._seats.latest() == committee
        if is_current and opening.state == "short" and len(opening.answered) >= self._ledger.mesh.majority:
            sites = [site for batch in batches for site in batch.sites]
            self._mend(active, sites, opening, parcels, committee)
        raise Unavailable("too few coordinators gave their shares of the sealed sums")

    async def _ask(self, opening: Opening) -> None:
        """Makes the calls of the opening's present state, until it has moved on."""
        mesh, state = self._ledger.mesh, opening.state
        calls = {
            mesh.tasks.spawn(self._shares_of(holder, wanted)): (holder, wanted)
            for holder, wanted in opening.wanted().items()
        }
        overdue: set[str] = set()
        try:
            while opening.state == state:
                await asyncio.wait(calls, timeout=SILENT_S / 2, return_when=asyncio.FIRST_COMPLETED)
                were_overdue = overdue
                overdue = {holder for holder, _ in calls.values() if not mesh.is_prompt(holder, SILENT_S)}
                for call, (holder, wanted) in list(calls.items()):
                    if call.done() or holder in overdue & were_overdue:
                        opening.hear(holder, wanted, call.result() if call.done() else None)
                        call.cancel()
                        del calls[call]
        finally:
            for call in calls:
                call.cancel()

    async def _shares_of(self, holder: str, wanted: Wanted) -> Shares | None:
        if holder not in self._ledger.mesh.voters:
            return None
        try:
            return await self._ledger.mesh.ask(holder, AskShares(wanted), SHARES_S)
        except Unavailable:
            return None

    def _mend(
        self,
        active: ActiveStudy,
        sites: Collection[str],
        opening: Opening,
        parcels: Parcels,
        committee: Committee,
    ) -> None:
        """A majority could not open these sites' sums. Asks again those that sealed to other keys, which send
        the same summary in new envelopes, and sets aside any whose envelopes are bad.

        A version's answers cannot be asked for again, so those wait for any coordinator that has their key.
        """
        stale = {site for site in sites if site not in parcels or parcels[site].committee != committee.digest}
        faulty = stale | opening.broken
        unheard = {each.key for each in committee.seats.values() if each.name not in opening.answered}
        usable = unheard.intersection(
            *(parcels[site].for_committee(committee) if site in parcels else () for site in sites)
        )
        if faulty and faulty <= active.counted and not usable:
            _give_up(active)
        for site in sorted(faulty):
            self._void(active, site, rounds.BAD_ENVELOPES, may_resend=site in stale)

    def _void(self, active: ActiveStudy, site: str, refusal: Refusal, *, may_resend: bool = False) -> None:
        """Asks for an answer again, or puts the refusal in its place. What a version has counted stays."""
        assert active.key is not None
        if (answer := active.answers.get(site)) is None or site in active.counted:
            return
        entries = self._answer_store.entries(active.key)
        revision = entries[site].revision + 1 if site in entries else 1
        is_asked = may_resend and revision <= 2 * MOST_RESENDS
        refused = None if is_asked else replace(answer, summary=None, refusal=refusal)
        log.warning(
            "summary cannot be used", extra={"study": active.id, "site": site, "cause": refusal.reason}
        )
        self._answer_store.settle(AnswerEntry(active.key, site, refused, revision))


def _batches_prefix(scope: Scope) -> str:
    return f"{records.BATCHES}{scope.study}/{scope.request}/{scope.round}{'+' * scope.section}/"


def _batches_key(scope: Scope, number: int) -> str:
    return f"{_batches_prefix(scope)}{number:06d}"


def _await_hearsay(active: ActiveStudy) -> None:
    active.doubted_at = min(active.doubted_at, now())
    if now() < active.doubted_at + HEARSAY_S:
        raise Unavailable("it has yet to hear of answers that another coordinator has used")


def _give_up(active: ActiveStudy) -> NoReturn:
    """For answers that a version has counted, and cannot ask for again."""
    _await_hearsay(active)
    raise KeysLost(KEYS_LOST)
