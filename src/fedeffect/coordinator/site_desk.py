"""What a site can ask of a coordinator. `site` is always the name in the caller's certificate."""

import asyncio
import hashlib
import logging
from collections import Counter
from collections.abc import AsyncIterable, AsyncIterator, Callable
from contextlib import ExitStack

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator import receipts, records
from fedeffect.coordinator.board import Entry, RoundKey
from fedeffect.coordinator.compute import Compute
from fedeffect.coordinator.denied import Denied
from fedeffect.coordinator.live import Live
from fedeffect.coordinator.parts import Parts
from fedeffect.coordinator.presence import hold_among
from fedeffect.coordinator.records import Answer, Membership
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.estimation.cohort.pairs import Pairs
from fedeffect.estimation.cohort.standing import ColumnProfile
from fedeffect.estimation.protocol import BadSummary
from fedeffect.ledger import Unavailable
from fedeffect.ledger.interface import MAX_VALUE_BYTES
from fedeffect.wire import api

log = logging.getLogger(__name__)

ACCEPTED, DUPLICATE = api.Receipt(outcome="accepted"), api.Receipt(outcome="duplicate")
CLOSED = api.Receipt(outcome="closed")
CHECKS_AT_ONCE = 4
IDLE_SYNC_S = 0.5
"""An idle poll shares any view this recent. With none, a coordinator that has fallen behind would keep
its sites idle instead of sending them elsewhere."""


class SiteDesk:
    def __init__(self, parts: Parts, compute: Compute) -> None:
        self._parts, self._mirror, self._compute = parts, parts.mirror, compute
        self._checks = asyncio.Semaphore(CHECKS_AT_ONCE)
        self.work_changed = Signals()

    async def register(self, site: str, registration: api.Registration) -> api.Registered:
        columns = msgspec.Raw(msgspec.json.encode(registration.columns))
        try:
            profile = msgspec.convert(registration.profile, dict[str, ColumnProfile])
            if pairs := msgspec.convert(registration.pairs, Pairs | None):
                pairs.counts()
        except (msgspec.ValidationError, ValueError) as error:
            raise Denied(400, f"The standing profile of {site} is not well formed: {error}") from None
        member = Membership(
            rows=registration.rows,
            extract_date=registration.extract_date,
            columns=columns,
            pairs=msgspec.Raw(msgspec.json.encode(pairs)),
            profile={
                column.name: msgspec.Raw(msgspec.json.encode(profile.get(column.name)))
                for column in registration.columns
            },
            rejoin=registration.rejoin,
        )
        if len(records.encode(member)) > MAX_VALUE_BYTES:
            raise Denied(413, f"{site} declares more than {MAX_VALUE_BYTES >> 10} KiB of columns and levels.")
        await self._mirror.sync()
        roster = self._mirror.roster
        if site not in roster.sites and len(roster.sites) - len(roster.withdrawn) >= api.MAX_SITES:
            raise Denied(409, f"The network already has its limit of {api.MAX_SITES} sites.")
        await self._record(
            site, lambda: roster.sites[site] if roster.keeps_out(site, member.rejoin) else member
        )
        return api.Registered(withdrawn=site in roster.withdrawn)

    async def withdraw(self, site: str, *, by_operator: bool = False) -> None:
        await self._mirror.sync()
        if site not in (roster := self._mirror.roster).sites:
            raise Denied(404, f"No site named {site!r} has registered.")

        def withdrawn() -> Membership:
            is_operators = by_operator and not roster.keeps_out(site, None)
            return replace(roster.sites[site], withdrawn=True, by_operator=is_operators)

        await self._record(site, withdrawn)
        self.work_changed.wake(site)

    async def poll(self, site: str, poll: api.Poll) -> api.Work:
        """Held until there is news. That its own answer was taken is no news to a site."""
        with self._parts.presence.polled(site, poll, now()):
            return await self._news(site, poll)

    async def _news(self, site: str, poll: api.Poll) -> api.Work:
        presence, began = self._parts.presence, now()
        await presence.hold_if_busy(site)
        await self._parts.sites_turn()
        work = self._work(site, poll)
        if _takes_away(work, poll) or now() - self._mirror.synced_at > IDLE_SYNC_S:
            with presence.attending(site, now()):
                await presence.in_step()
                await self._mirror.sync()
            work = self._work(site, poll)
        known = work if work.cursor == poll.cursor else None
        while (
            known
            and (work.tasks, work.registered) == (known.tasks, known.registered)
            and (left_s := began + self._hold_s(work) - now()) > 0.002
        ):
            await self.work_changed.wait(min(left_s, hold_among(0)) if work.tasks else left_s, site)
            await self._parts.sites_turn()
            known = replace(known, tasks=tuple(t for t in known.tasks if not self._has_answered(site, t)))
            work = self._work(site, poll)
        return work

    def _hold_s(self, work: api.Work) -> float:
        """The last few sites that rounds wait for are heard more often, to tell stragglers among them."""
        if all(task.late or task.need == "spare" for task in work.tasks):
            return self._parts.presence.hold_s
        pending = (self._mirror.live.get(study) for study in self._mirror.pending)
        return min(hold_among(sum(len(live.silent) for live in pending if live)), self._parts.presence.hold_s)

    def _has_answered(self, site: str, task: api.Task) -> bool:
        live = self._mirror.live.get(task.study)
        return (
            live is not None and live.key == (task.study, task.round, task.request) and site in live.answers
        )

    async def received(self, site: str, enquiry: api.Enquiry) -> api.Received:
        with self._parts.presence.attending(site, now()):
            return await receipts.received_from(self._mirror, site, enquiry.since)

    async def request(self, site: str, round: RoundKey) -> str:
        """The file that holds an open round's request."""
        if await self._open_round(site, round) is None:
            raise Denied(404, f"Round {round.number} of study {round.study} is not open to {site}.")
        return round.request

    async def summarise(
        self, site: str, round: RoundKey, content: AsyncIterable[bytes], pin: str | None
    ) -> api.Receipt:
        """The time that its bytes take to arrive is the site's. The rest is this coordinator's."""

        async def arriving() -> AsyncIterator[bytes]:
            async for chunk in content:
                yield chunk
            stack.enter_context(self._parts.presence.attending(site, now()))

        with ExitStack() as stack:
            return await self._take(site, round, arriving(), pin)

    async def refuse(self, site: str, round: RoundKey, refusal: api.Refusal, pin: str | None) -> api.Receipt:
        answer = Answer(None, refusal, refusal.cohort_rows, pin)
        with self._parts.presence.attending(site, now()):
            if await self._open_round(site, round) is None:
                return await self._compare(site, round, answer)
            return await self._settle(site, round, answer)

    async def _take(
        self, site: str, round: RoundKey, content: AsyncIterable[bytes], pin: str | None
    ) -> api.Receipt:
        live = await self._open_round(site, round)
        if live is None or live.stage.round is None or site in live.answers:
            digest = hashlib.sha256()
            async for chunk in _at_most(api.MAX_SUMMARY_BYTES, content, site):
                digest.update(chunk)
            return await self._compare(site, round, Answer(summary=digest.hexdigest()))
        if pin is not None and live.seats[site].pin not in (None, pin):
            raise Denied(409, f"{site} answered earlier rounds from another version of its table.")
        limit = min(await self._compute.summary_bytes(live.stage.round, site), api.MAX_SUMMARY_BYTES)
        summary = await self._parts.ledger.put_file(_at_most(limit, content, site))
        try:
            async with self._checks:
                cohort_rows = await self._compute.inspect(live.stage.round, site, summary)
        except BadSummary as error:
            log.warning("summary refused", extra={"site": site, "study": round.study, "cause": str(error)})
            raise Denied(400, f"The summary of {site} was refused: {error}") from error
        return await self._settle(site, round, Answer(summary, None, cohort_rows, pin))

    async def _record(self, site: str, wanted: Callable[[], Membership]) -> None:
        """What is `wanted` is decided again whenever another record wins the race."""
        roster = self._mirror.roster
        while (member := wanted()) != roster.sites.get(site):
            key = roster.next_key(site)
            roster.apply(key, await self._parts.ledger.create(key, records.encode(member)))
            log.info("withdrawn" if member.withdrawn else "registered", extra={"site": site})

    def _work(self, site: str, poll: api.Poll) -> api.Work:
        mirror = self._mirror
        registered = site in mirror.roster.sites and site not in mirror.roster.withdrawn
        wanted = [live for live in mirror.live.values() if site in live.silent] if registered else []
        wanted = [live for live in wanted if live.stage.format == poll.protocol]
        tasks = tuple(live.task(site) for live in _listed(wanted, poll))
        finished = tuple(study for study in poll.pinned if receipts.is_finished(mirror, site, study))
        cursor = hashlib.sha256(msgspec.json.encode((tasks, finished, registered))).hexdigest()[:16]
        return api.Work(
            cursor=cursor,
            tasks=tasks,
            finished=finished,
            registered=registered,
            protocol=api.PROTOCOL,
            horizon=receipts.horizon(mirror, site),
        )

    async def _open_round(self, site: str, round: RoundKey) -> Live | None:
        """A round that this coordinator knows to be open needs no fresh view: answers are only soft."""
        live = self._mirror.live.get(round.study)
        if live is None or live.key != round or not self._mirror.is_current(live):
            await self._mirror.sync()
            live = await self._mirror.current(round.study)
        if live is None or live.key != round or site in self._mirror.roster.withdrawn:
            return None
        return live if site in live.silent or site in live.answers else None

    async def _settle(self, site: str, round: RoundKey, answer: Answer) -> api.Receipt:
        board = self._parts.board
        if await self._is_wanted(site, round):
            held = board.entries(round).get(site)
            entry = Entry(round, site, answer, held.revision + 1 if held else 0)
            agreed = await self._parts.gossip.agree(entry)
            if await self._is_wanted(site, round):
                if not agreed:
                    raise Unavailable("a majority of coordinators has not taken this answer yet")
                board.settle(entry)
                return ACCEPTED
        return await self._compare(site, round, answer)

    async def _is_wanted(self, site: str, round: RoundKey) -> bool:
        live = await self._open_round(site, round)
        return live is not None and site in live.silent

    async def _compare(self, site: str, round: RoundKey, answer: Answer) -> api.Receipt:
        """The receipt for an answer that is not wanted, because the round has one or is over."""
        live = await self._open_round(site, round)
        if live is not None and site in live.silent:
            raise Unavailable("the stored answer was lost meanwhile; send it again")
        held = live.answers[site] if live else await self._counted_answer(site, round)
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
        return DUPLICATE

    async def _counted_answer(self, site: str, round: RoundKey) -> Answer | None:
        """From the roll that closed the round: the next stage's, or the latest version's."""
        view = await self._mirror.sync()
        opened = view.get(records.stage_key(round.study, round.number))
        planned = records.decode_stage(opened).round if opened else None
        if planned is None or (planned.number, planned.request) != (round.number, round.request):
            return None
        number = self._mirror.lines[round.study].number if planned.final else round.number + 1
        closed = view.get(records.stage_key(round.study, number))
        stage = records.decode_stage(closed) if closed and number > round.number else None
        if stage is None or stage.state in ("failed", "cancelled"):
            return None
        seat = (await self._mirror.seats(stage.roll)).get(site)
        return seat.answer if seat else None


def _takes_away(work: api.Work, poll: api.Poll) -> bool:
    """Whether the site would drop something, which it must not do on the word of a stale coordinator."""
    listed = {(task.study, task.round) for task in work.tasks}
    is_stopped = any((each.study, each.round) not in listed for each in poll.activity)
    return work.cursor != poll.cursor and (is_stopped or bool(work.finished) or not work.registered)


def _listed(wanted: list[Live], poll: api.Poll) -> list[Live]:
    """Oldest first. If there are too many, analysts take turns, and those held for approval count apart."""
    wanted.sort(key=lambda live: (live.published, live.submitted.place))
    if len(wanted) <= api.MAX_TASKS:
        return wanted
    held = {activity.study for activity in poll.activity if activity.state == "held"}
    taken: Counter[tuple[str, bool]] = Counter()
    turns: dict[str, tuple[bool, int]] = {}
    for live in wanted:
        taken[queue := (live.submitted.owner, live.id in held)] += 1
        turns[live.id] = live.published, taken[queue]
    in_turn = sorted(turns, key=turns.__getitem__)
    chosen = {*[study for study in in_turn if study in held][: api.MAX_HELD_TASKS]}
    chosen.update([study for study in in_turn if study not in held][: api.MAX_TASKS])
    return [live for live in wanted if live.id in chosen]


async def _at_most(limit: int, content: AsyncIterable[bytes], site: str) -> AsyncIterator[bytes]:
    size = 0
    async for chunk in content:
        size += len(chunk)
        if size > limit:
            log.warning("summary refused", extra={"site": site, "cause": "too large"})
            raise Denied(413, f"The summary of {site} was refused: this round allows {limit} bytes.")
        yield chunk
