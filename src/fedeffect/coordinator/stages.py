"""Works out a study's next stage, and writes it.

Two coordinators may do this at once, from different answers. Both stages are valid, and the ledger
keeps one.
"""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Collection, Mapping
from contextlib import asynccontextmanager
from contextvars import ContextVar

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator import records, rounds
from fedeffect.coordinator.compute import Compute, ComputeError, Plan
from fedeffect.coordinator.live import Live
from fedeffect.coordinator.records import Answer, Roll, Round, Seats, Stage
from fedeffect.coordinator.roster import Roster
from fedeffect.coordinator.waiting import now
from fedeffect.coordinator.wider import wider_stage
from fedeffect.estimation.wider_plan import WIDER_SCORE
from fedeffect.exact.message import sha256
from fedeffect.ledger import Ledger
from fedeffect.study.model import StudyError
from fedeffect.wire.api import PROTOCOL, SiteCount

log = logging.getLogger(__name__)

MAX_ROUNDS = 100

_closing: ContextVar[tuple[float, int, int]] = ContextVar("closing")
"""For the log: when this task began to close a round, how many sites had answered, and how many had not."""


class Stages:
    def __init__(self, ledger: Ledger, compute: Compute, roster: Roster) -> None:
        self._ledger, self._compute, self._roster = ledger, compute, roster

    async def begin(self, live: Live) -> None:
        """Open the first round, of a queued study or of one that an earlier release left unfinished."""
        async with self._failing(live):
            question = live.study.question()
            plan = await self._compute.first(question, self._roster.registered, live.submitted.dry_run)
            await self._open(live, live.submitted.roll, plan)

    async def advance(self, live: Live, answers: Mapping[str, Answer], outdated: Collection[str]) -> None:
        """Close the open round with exactly these answers."""
        seats = rounds.close(live.seats, answers, self._roster.extract_dates())
        round = live.stage.round
        assert round is not None
        _closing.set((now(), len(answers), len(live.silent - answers.keys())))
        async with self._failing(live):
            if live.submitted.dry_run:
                await self._count(live, seats, outdated)
            elif round.final:
                await self._publish(live, round, seats, outdated)
            elif round.number >= MAX_ROUNDS:
                raise ComputeError(f"the planner asked for more than {MAX_ROUNDS} rounds")
            else:
                files, missed = (
                    rounds.summaries(seats),
                    {*live.stage.missed_planning, *rounds.missed(round, seats)},
                )
                wider = await wider_stage(self._ledger, live) if round.step == "profile" else None
                if wider and wider.round:
                    files[WIDER_SCORE] = wider.round.request
                    missed.update(wider.missed_planning)
                plan = self._compute.next(await self._renewed(live, round), files)
                await self._open(live, *await asyncio.gather(self._put_roll(seats), plan), missed)

    async def _renewed(self, live: Live, round: Round) -> Round:
        """A site registers a new table before it answers Profile, so the plan goes by the rows studied."""
        if round.step != "profile":
            return round
        memo = (await self._compute.first(live.study.question(), self._roster.registered)).memo
        return (
            round
            if round.memo.startswith(sha256(memo))
            else replace(round, memo=await self._ledger.put_file(memo))
        )

    @asynccontextmanager
    async def _failing(self, live: Live) -> AsyncIterator[None]:
        """Ends the study on an error that every coordinator would meet."""
        try:
            yield
        except ComputeError as error:
            await self.end(live, f"The summaries could not be combined: {error}")
        except StudyError as error:
            await self.end(live, str(error))

    async def end(self, live: Live, reason: str | None = None) -> None:
        """Fail a pending study, or close a published one, whose versions all stand."""
        await self.write(
            live.id, live.number, live.stage.ended("published" if live.published else "failed", reason)
        )

    async def write(
        self, study: str, after: int, stage: Stage, summaries: Mapping[str, str] | None = None
    ) -> bool:
        """Try for the stage after number `after`, and say whether this one won."""
        files, working_files = [stage.roll], []
        if stage.round is not None and stage.state == "pending":
            working_files = [stage.round.request, stage.round.memo]
        if stage.result is not None:
            files.append(stage.result)
        if stage.round is not None and summaries is not None:
            files += [stage.round.request, *summaries.values()]
        value = records.encode(stage)
        won = (
            await self._ledger.create(records.stage_key(study, after + 1), value, files, working_files)
            == value
        )
        if won:
            step = stage.round.step if stage.round and stage.state == "pending" else None
            facts: dict[str, object] = {
                "state": stage.state,
                "step": step,
                "version": stage.version,
                "reason": stage.reason,
            }
            if closing := _closing.get(None):
                began, answers, silent = closing
                facts |= {"closing_s": round(now() - began, 3), "answers": answers, "silent": silent}
            log.info("stage", extra={"study": study, "number": after + 1, **facts})
        return won

    async def _open(self, live: Live, roll: str, plan: Plan, missed: Collection[str] = ()) -> None:
        request, memo = await asyncio.gather(*map(self._ledger.put_file, (plan.request, plan.memo)))
        round = Round(live.number + 1, plan.step, request, memo, plan.asked, plan.final)
        stage = Stage(
            format=PROTOCOL,
            state="pending",
            roll=roll,
            age_s=_age_s(live),
            round=round,
            missed_planning=tuple(sorted(missed)),
        )
        await self.write(live.id, live.number, stage)

    async def _publish(self, live: Live, round: Round, seats: Seats, outdated: Collection[str]) -> None:
        summaries = rounds.summaries(seats)
        estimate = await self._compute.combine(round, summaries, rounds.bystanders(seats, outdated))
        if not await self._meets_rule(live, round, seats, estimate):
            return
        complete = all(seat.answer is not None for seat in seats.values())
        stage = await self._published(live, seats, estimate, closed=complete)
        await self.write(live.id, live.number, replace(stage, version=live.stage.version + 1), summaries)

    async def _meets_rule(self, live: Live, round: Round, seats: Seats, estimate: bytes) -> bool:
        """Sites that the combiner set aside count against the rule. If it is then unmet, wait or end."""
        answers = {site: seat.answer for site, seat in seats.items() if seat.answer is not None}
        if not (unused := rounds.set_aside(answers, estimate)):
            return True
        verdict = rounds.decide(live.rule, round, seats, answers | unused, math.inf)
        if verdict.action == "wait" and not live.published:
            live.wait_for_more()
        elif verdict.action != "close":
            await self.end(live, None if live.published else verdict.reason)
        return verdict.action == "close"

    async def _count(self, live: Live, seats: Seats, outdated: Collection[str]) -> None:
        sites, totals = await self._compute.count(live.study.question(), rounds.summaries(seats))
        counts = [SiteCount(site=site, status="included", **figures) for site, figures in sites.items()]
        for other in rounds.bystanders(seats, outdated):
            reason = "It did not answer." if other.reason == rounds.ABSENT else other.reason
            counts.append(SiteCount(site=other.site, status=other.status, reason=reason))
        content = msgspec.json.encode(
            records.Counted(tuple(sorted(counts, key=lambda count: count.site)), totals)
        )
        await self.write(live.id, live.number, await self._published(live, seats, content, closed=True))

    async def _published(self, live: Live, seats: Seats, content: bytes, *, closed: bool) -> Stage:
        roll, result = await asyncio.gather(self._put_roll(seats), self._ledger.put_file(content))
        return replace(
            live.stage, state="published", roll=roll, age_s=_age_s(live), result=result, closed=closed
        )

    async def _put_roll(self, seats: Seats) -> str:
        return await self._ledger.put_file(records.encode(Roll(seats=seats)))


def _age_s(live: Live) -> float:
    return round(now() - live.born, 3)
