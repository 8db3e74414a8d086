"""What a site can ask of a coordinator. `site` is always the name in the caller's certificate."""

import asyncio
import hashlib
import logging
import math
from collections.abc import AsyncIterable, AsyncIterator, Callable
from contextlib import ExitStack
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.cluster.decision_keeper import DecisionKeeper
from fedeffect.coordinator.cluster.presence import hold_among
from fedeffect.coordinator.cluster.restores import Restores
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.compute.interface import Compute
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.services import receipts
from fedeffect.coordinator.services.decisions import DecisionService
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.tasks import TaskBoard
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.records import Answer, Round, SiteMembership
from fedeffect.coordinator.waiting import Signals, now, on_tick
from fedeffect.exact.message import sha256
from fedeffect.ledger import Unavailable
from fedeffect.ledger.interface import MAX_VALUE_BYTES
from fedeffect.messages.cohort.concept_counts import ConceptCounts
from fedeffect.messages.cohort.pairs import Pairs
from fedeffect.messages.cohort.standing import ColumnProfile
from fedeffect.messages.protocol import BadSummary
from fedeffect.wire import api, site_api
from fedeffect.wire.committee import Parcel
from fedeffect.wire.stream import STREAMED_BYTES

log = logging.getLogger(__name__)

ACCEPTED, DUPLICATE = site_api.Receipt(outcome="accepted"), site_api.Receipt(outcome="duplicate")
CLOSED = site_api.Receipt(outcome="closed")
UPGRADE = "The coordinators run a later release. Upgrade fedeffect here, since studies wait for this site."
CHECKS_AT_ONCE = 4  # summaries in memory while they are checked; this and the next are judgements
IDLE_SYNC_S = 0.5
"""An idle poll may reuse a view that is this recent. If it needed none, a coordinator that has fallen behind
would keep its sites idle instead of sending them elsewhere (journal/coordinator-routing.md)."""


class Overtaken(Exception):
    """The site has sent a later poll on the same stream."""


class _Sender(NamedTuple):
    """An answer counts only if its lease and its certificate still do, by a fresh view of the ledger."""

    site: str
    lease: str | None
    require_standing: Callable[[], None]


class SiteService:
    def __init__(
        self, components: Components, compute: Compute, keeper: DecisionKeeper, restores: Restores
    ) -> None:
        self._components, self._ledger_cache, self._compute = components, components.ledger_cache, compute
        self._checks = asyncio.Semaphore(CHECKS_AT_ONCE)
        self._restores = restores
        self.work_changed = Signals()
        self.board = TaskBoard(components)
        self.decisions = DecisionService(components, keeper, restores, self.work_changed.wake)

    async def register(
        self, site: str, registration: site_api.Registration, lease: str | None = None
    ) -> site_api.Registered:
        if registration.policy:
            await self.decisions.keep_policy(site, registration.policy)
        columns = msgspec.Raw(msgspec.json.encode(registration.columns))
        try:
            profile = msgspec.convert(registration.profile, dict[str, ColumnProfile])
            if pairs := msgspec.convert(registration.pairs, Pairs | None):
                pairs.counts()
            concepts = msgspec.convert(registration.concepts, ConceptCounts | None)
        except (msgspec.ValidationError, ValueError) as error:
            raise Denied(400, f"The standing profile of {site} is not well formed: {error}") from None
        member = SiteMembership(
            rows=registration.rows,
            extract_date=registration.extract_date,
            columns=columns,
            pairs=msgspec.Raw(msgspec.json.encode(pairs)),
            profile={
                column.name: msgspec.Raw(msgspec.json.encode(profile.get(column.name)))
                for column in registration.columns
            },
            most_rows=registration.most_rows,
            table=registration.table,
            declared=registration.declared,
            guesses=registration.guesses,
            concepts=msgspec.Raw(msgspec.json.encode(concepts)),
            protocol=min(registration.protocol, api.PROTOCOL),
        )
        await self._ledger_cache.sync()
        roster = self._ledger_cache.roster
        member = replace(member, era=roster.era)
        if len(records.encode(member)) > MAX_VALUE_BYTES:
            raise Denied(413, f"{site} declares more than {MAX_VALUE_BYTES >> 10} KiB of columns and levels.")
        if site not in roster.sites and len(roster.sites) - len(roster.withdrawn) >= api.MAX_SITES:
            raise Denied(409, f"The network already has its limit of {api.MAX_SITES} sites.")
        if not await self.decisions.admit(site, registration.protocol, lease):
            return site_api.Registered(withdrawn=True, entry=roster.entry(site))
        await self.decisions.note_size(site, member.most_rows or member.rows)
        while member != roster.sites.get(site):  # another may win the race for the key
            key = roster.next_key(site)
            roster.apply(key, await self._components.ledger.create(key, records.encode(member)))
            log.info("registered", extra={"site": site})
        return site_api.Registered(entry=roster.entry(site))

    async def poll(
        self, site: str, poll: site_api.Poll, number: int = 0, overtaken: asyncio.Event | None = None
    ) -> site_api.Work:
        """The site's work, as soon as it is not what the poll has seen, or when its beat is due."""
        presence, began = self._components.presence, now()
        with presence.polled(site, poll, began, number):
            if poll.protocol < api.PROTOCOL:
                raise Denied(426, UPGRADE)
            work = await self._work(site, poll)
            if self._takes_away(work, poll) or now() - self._ledger_cache.synced_at > IDLE_SYNC_S:
                with presence.attending(site, now()):
                    await self._ledger_cache.sync()
                work = await self._work(site, poll)
            if work.cursor != poll.cursor:
                return work
            return await self.next_work(site, poll, work, overtaken, began)

    async def next_work(
        self,
        site: str,
        poll: site_api.Poll,
        known: site_api.Work,
        overtaken: asyncio.Event | None,
        began: float = math.inf,
    ) -> site_api.Work:
        """Waits for other work than `known`, or for the beat that `began`. A task's answer is no change.

        A change from just before this call is found by the site's next poll.
        """
        work, tasks, news = known, known.tasks, (known.registered, known.lease, known.tally)
        while (left_s := on_tick(began + (hold_s := self._hold_s(work)), hold_s) - now()) > 0.002:
            if not (overtaken and overtaken.is_set()):
                await self.work_changed.wait(min(left_s, hold_among(0) if tasks else api.MAX_HOLD_S), site)
            if overtaken and overtaken.is_set():
                raise Overtaken
            await self._components.site_throttle()
            tasks = tuple(task for task in tasks if not self._has_answered(site, task))
            work = await self._work(site, poll)
            if (work.tasks, work.registered, work.lease, work.tally) != (tasks, *news):
                break
        return work

    def _takes_away(self, work: site_api.Work, poll: site_api.Poll) -> bool:
        """Whether the site would drop something, which it must not do on the word of a stale coordinator."""
        if work.cursor == poll.cursor:
            return False
        lines = self._ledger_cache.lines
        is_ahead = any(
            each.study not in lines or each.round > lines[each.study].round for each in poll.activity
        )
        return is_ahead or not work.registered or any(study not in lines for study in work.finished)

    def _hold_s(self, work: site_api.Work) -> float:
        """The last few sites that rounds wait for are heard more often, to tell stragglers among them."""
        if all(task.late or task.need == "spare" for task in work.tasks):
            return self._components.presence.hold_s
        return min(hold_among(self.board.unanswered), self._components.presence.hold_s)

    def _has_answered(self, site: str, task: site_api.Task) -> bool:
        entry = self._components.answer_store.entries(RoundKey(task.study, task.round, task.request)).get(
            site
        )
        return entry is not None and entry.answer is not None

    async def received(self, site: str, enquiry: site_api.Enquiry) -> site_api.Received:
        with self._components.presence.attending(site, now()):
            if enquiry.policy:
                await self.decisions.keep_policy(site, enquiry.policy)
            if studies := enquiry.costs_of:
                ledger, answer_store = self._components.ledger, self._components.answer_store
                return await receipts.with_costs(ledger, self._ledger_cache, answer_store, site, studies)
            return await receipts.received_from(self._ledger_cache, site, enquiry.since)

    async def request(self, site: str, round: RoundKey) -> str:
        """The file that holds an open round's request."""
        if await self._open_round(site, round) is None:
            raise Denied(404, f"Round {round.number} of study {round.study} is not open to {site}.")
        return round.request

    async def summarise(
        self,
        site: str,
        round: RoundKey,
        content: AsyncIterable[bytes],
        pin: str | None,
        computed_s: float,
        extract: site_api.Extract | None = None,
        lease: str | None = None,
        parcel: Parcel | None = None,
        stopgap: str | None = None,
        require_standing: Callable[[], None] = lambda: None,
    ) -> site_api.Receipt:
        """Takes a summary. Its upload counts as the site's time, and the rest as this coordinator's."""

        async def arriving(limit: int) -> AsyncIterator[bytes]:
            async for chunk in _at_most(min(limit, api.MAX_SUMMARY_BYTES), content, site):
                yield chunk
            stack.enter_context(self._components.presence.attending(site, now()))

        with ExitStack() as stack:
            sender, active = _Sender(site, lease, require_standing), await self._open_round(site, round)
            if active is None or active.stage.round is None or site in active.answers:
                digest = hashlib.sha256()
                async for chunk in arriving(api.MAX_SUMMARY_BYTES):
                    digest.update(chunk)
                return await self._compare(sender, round, Answer(summary=digest.hexdigest()), parcel)
            if pin is not None and active.participants[site].pin not in (None, pin):
                await self._check_afresh(sender)
                raise Denied(409, f"{site} answered earlier rounds from another version of its table.")
            body, summary, rows = await self._inspected(active.stage.round, site, arriving, round.study)
            rows = rounds.before_matching(active.stage.round, active.participants[site], rows)
            answer = Answer(
                summary, None, rows, pin, extract, active.stage.round.sealed and not parcel, stopgap
            )
            return await self._settle(
                sender, active, AnswerEntry(round, site, answer, 0, computed_s, parcel), body
            )

    async def refuse(
        self,
        site: str,
        round: RoundKey,
        refusal: site_api.Refusal,
        pin: str | None,
        extract: site_api.Extract | None = None,
        lease: str | None = None,
        require_standing: Callable[[], None] = lambda: None,
    ) -> site_api.Receipt:
        sender, answer = (
            _Sender(site, lease, require_standing),
            Answer(None, refusal, refusal.cohort_rows, pin, extract),
        )
        with self._components.presence.attending(site, now()):
            if (active := await self._open_round(site, round)) is None or site in active.answers:
                return await self._compare(sender, round, answer)
            return await self._settle(sender, active, AnswerEntry(round, site, answer))

    async def _inspected(
        self, round: Round, site: str, arriving: Callable[[int], AsyncIterator[bytes]], study: str
    ) -> tuple[bytes, str, int | None]:
        """A summary, its hash and any size of its cohort. A large one goes to a file instead, as it comes."""
        try:
            if (limit := await self._compute.summary_bytes(round, site)) <= STREAMED_BYTES:
                body = b"".join([chunk async for chunk in arriving(limit)])
                return body, sha256(body), await self._compute.inspect(round, site, body)
            summary = await self._components.ledger.put_file(arriving(limit))
            async with self._checks:
                return b"", summary, await self._compute.inspect(round, site, summary)
        except BadSummary as error:
            log.warning("summary refused", extra={"site": site, "study": study, "cause": str(error)})
            raise Denied(400, f"The summary of {site} was refused: {error}") from error

    async def _work(self, site: str, poll: site_api.Poll) -> site_api.Work:
        ledger_cache = self._ledger_cache
        wanted = await self.board.tasks(site, poll)
        registered = site in ledger_cache.roster.sites and site not in ledger_cache.roster.withdrawn
        tally, era, fork = self._restores.tally(), self._components.ledger.era, self._components.ledger.fork
        tasks = wanted if registered and self._restores.may_serve() else ()
        finished = tuple(study for study in poll.pinned if receipts.is_finished(ledger_cache, site, study))
        entry, lease = ledger_cache.roster.entry(site), ledger_cache.roster.lease(site)
        said = msgspec.json.encode(
            (tasks, finished, registered, entry, lease, era, fork, tally and tally.revocations)
        )
        return site_api.Work(
            cursor=hashlib.sha256(said).hexdigest()[:16],
            tasks=tasks,
            finished=finished,
            revisable=tuple(study for study in finished if study in ledger_cache.late),
            registered=registered,
            lease=lease,
            vacant=self.decisions.is_vacant(site, poll.node),
            entry=entry,
            protocol=api.PROTOCOL,
            horizon=self.board.horizon(),
            covered=self._components.presence.covered(site, poll, now()),
            era=era,
            fork=fork,
            may_be_old=ledger_cache.may_be_old(),
            voters=self._components.ledger.mesh.voters,
            tally=tally,
        )

    async def _open_round(self, site: str, round: RoundKey) -> ActiveStudy | None:
        """The study, if this round is open to the site. One that is cached as open needs no fresh view, since
        an answer counts only once a stage records it."""
        active = self._ledger_cache.active.get(round.study)
        if active is None or active.key != round or not self._ledger_cache.is_current(active):
            await self._ledger_cache.sync()
            active = await self._ledger_cache.current(round.study)
        if active is None or active.key != round or site in self._ledger_cache.roster.withdrawn:
            return None
        return active if site in active.silent or site in active.answers else None

    async def _settle(
        self, sender: _Sender, active: ActiveStudy, entry: AnswerEntry, body: bytes = b""
    ) -> site_api.Receipt:
        answer = entry.answer
        assert answer is not None
        held = self._components.answer_store.entries(entry.round).get(entry.site)
        entry, is_new = replace(entry, revision=held.revision + 1 if held else 0), not (held and held.answer)
        if is_new and await self._add(sender, active, entry, body):
            return ACCEPTED
        return await self._compare(sender, entry.round, answer, entry.parcel)

    async def _add(self, sender: _Sender, active: ActiveStudy, entry: AnswerEntry, body: bytes = b"") -> bool:
        def is_wanted() -> bool:
            self._check(sender)
            return sender.site not in self._ledger_cache.roster.withdrawn

        assert active.stage.round is not None
        is_final, silent = active.stage.round.final, len(active.silent)
        return await self._components.segments.add(entry, body, is_final, silent, is_wanted)

    def _check(self, sender: _Sender) -> None:
        sender.require_standing()
        self.decisions.check_lease(sender.site, sender.lease)

    async def _check_afresh(self, sender: _Sender) -> None:
        await self._ledger_cache.sync()
        self._check(sender)

    async def _compare(
        self, sender: _Sender, round: RoundKey, answer: Answer, parcel: Parcel | None = None
    ) -> site_api.Receipt:
        """The receipt for an answer that is not wanted, because the round has one or is over."""
        await self._check_afresh(sender)
        active = await self._open_round(site := sender.site, round)
        if active is not None and site in active.silent:
            raise Unavailable("the stored answer was lost meanwhile; send it again")
        held = active.answers[site] if active else await self._counted_answer(site, round)
        if held is None:
            return CLOSED
        if not held.says_the_same(answer):
            log.warning(
                "conflicting answer refused",
                extra={"site": site, "study": round.study, "round": round.number},
            )
            raise Denied(
                409,
                f"{site} has already answered round {round.number} of study {round.study} with other bytes.",
            )
        if active and site not in active.counted:
            await self._secure_again(sender, active, parcel)
        return DUPLICATE

    async def _secure_again(self, sender: _Sender, active: ActiveStudy, parcel: Parcel | None) -> None:
        """The home that first took an answer to Score may not have lived to see it reach a majority."""
        assert active.key is not None and active.stage.round is not None
        entry = self._components.answer_store.entries(active.key).get(sender.site)
        if entry and active.stage.round.final:
            entry = replace(entry, parcel=entry.parcel or parcel)
            if not await self._add(sender, active, entry):
                raise Unavailable("the round has moved on meanwhile; send it again")

    async def _counted_answer(self, site: str, round: RoundKey) -> Answer | None:
        """The answer that the round counted: in the next stage's participant list, or the
        latest version's."""
        view = await self._ledger_cache.sync()
        opened = view.get(records.stage_key(round.study, round.number))
        planned = records.decode_stage(opened).working.round if opened else None
        if planned is None or (planned.number, planned.request) != (round.number, round.request):
            return None
        last, latest = records.last_stage(view, round.study) or view.lacks(round.study)
        is_last_round = planned.final and latest.round is not None and latest.round.number == round.number
        number = last if is_last_round else round.number + 1
        closed = view.get(records.stage_key(round.study, number))
        if not closed or number <= round.number:
            return None
        stage = latest if is_last_round else records.decode_stage(closed).working
        if stage.state in ("failed", "cancelled") or (stage.round and stage.round.number < round.number):
            return None
        if stage.state == "pending" and stage.round == planned:  # a fence, which has counted nothing
            return None
        counted = stage.answers if stage.answers and not planned.counts_cohorts else stage.participant_list
        participant = (await self._ledger_cache.participants(counted, round.study)).get(site)
        return participant.answer if participant else None


async def _at_most(limit: int, content: AsyncIterable[bytes], site: str) -> AsyncIterator[bytes]:
    size = 0
    async for chunk in content:
        size += len(chunk)
        if size > limit:
            log.warning("summary refused", extra={"site": site, "cause": "too large"})
            raise Denied(413, f"The summary of {site} was refused: this round allows {limit} bytes.")
        yield chunk
