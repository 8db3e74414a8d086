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

from fedeffect.coordinator.compute.interface import Compute, ComputeError, EncodedStep
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.shared_models import wider_stage
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.records import Answer, ParticipantList, Participants, Round, Stage
from fedeffect.coordinator.state.roster import Roster
from fedeffect.coordinator.waiting import now
from fedeffect.estimation.planning.fit_cohort import WIDER_SCORE
from fedeffect.exact.message import sha256
from fedeffect.ledger import Ledger
from fedeffect.study.model import StudyError
from fedeffect.wire.api import PROTOCOL, SiteCount

log = logging.getLogger(__name__)

MAX_ROUNDS = 100  # stops a planner that never ends; far more than any study needs

_closing: ContextVar[tuple[float, int, int]] = ContextVar("closing")
"""For the log: when this task began to close a round, how many sites had answered, and how many had not."""


class Stages:
    def __init__(self, ledger: Ledger, compute: Compute, roster: Roster) -> None:
        self._ledger, self._compute, self._roster = ledger, compute, roster

    async def begin(self, active: ActiveStudy) -> None:
        """Open the first round, of a queued study or of one that an earlier release left unfinished."""
        async with self._failing(active):
            question = active.study.question()
            plan = await self._compute.first(question, self._roster.registered, active.submitted.dry_run)
            await self._open(active, active.submitted.participant_list, plan)

    async def advance(
        self, active: ActiveStudy, answers: Mapping[str, Answer], outdated: Collection[str]
    ) -> None:
        """Close the open round with exactly these answers."""
        participants = rounds.close(active.participants, answers)
        round = active.stage.round
        assert round is not None
        _closing.set((now(), len(answers), len(active.silent - answers.keys())))
        async with self._failing(active):
            if active.submitted.dry_run:
                await self._count(active, participants, outdated)
            elif round.final:
                await self._publish(active, round, participants, outdated)
            elif round.number >= MAX_ROUNDS:
                raise ComputeError(f"the planner asked for more than {MAX_ROUNDS} rounds")
            else:
                files, missed = (
                    rounds.summaries(participants),
                    {*active.stage.missed_planning, *rounds.missed(round, participants)},
                )
                wider = await wider_stage(self._ledger, active) if round.step == "profile" else None
                if wider and wider.round:
                    files[WIDER_SCORE] = wider.round.request
                    missed.update(wider.missed_planning)
                plan = self._compute.next(await self._renewed(active, round), files)
                await self._open(
                    active, *await asyncio.gather(self._put_participant_list(participants), plan), missed
                )

    async def _renewed(self, active: ActiveStudy, round: Round) -> Round:
        """The Profile round with a fresh memo. A site registers a new table before it answers, so the plan
        then goes by the rows that are studied."""
        if round.step != "profile":
            return round
        memo = (await self._compute.first(active.study.question(), self._roster.registered)).memo
        return (
            round
            if round.memo.startswith(sha256(memo))
            else replace(round, memo=await self._ledger.put_file(memo))
        )

    @asynccontextmanager
    async def _failing(self, active: ActiveStudy) -> AsyncIterator[None]:
        """Ends the study on an error that every coordinator would meet."""
        try:
            yield
        except ComputeError as error:
            await self.end(active, f"The summaries could not be combined: {error}")
        except StudyError as error:
            await self.end(active, str(error))

    async def end(self, active: ActiveStudy, reason: str | None = None) -> None:
        """Fail a pending study, or close a published one, whose versions all stand."""
        await self.write(
            active.id,
            active.number,
            active.stage.ended("published" if active.published else "failed", reason),
        )

    async def write(
        self, study: str, after: int, stage: Stage, summaries: Mapping[str, str] | None = None
    ) -> bool:
        """Try for the stage after number `after`, and say whether this one won."""
        files, working_files = [stage.participant_list], []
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

    async def _open(
        self, active: ActiveStudy, participant_list: str, plan: EncodedStep, missed: Collection[str] = ()
    ) -> None:
        request, memo = await asyncio.gather(*map(self._ledger.put_file, (plan.request, plan.memo)))
        round = Round(active.number + 1, plan.step, request, memo, plan.asked, plan.final)
        stage = Stage(
            format=PROTOCOL,
            state="pending",
            participant_list=participant_list,
            age_s=_age_s(active),
            round=round,
            missed_planning=tuple(sorted(missed)),
        )
        await self.write(active.id, active.number, stage)

    async def _publish(
        self, active: ActiveStudy, round: Round, participants: Participants, outdated: Collection[str]
    ) -> None:
        summaries = rounds.summaries(participants)
        estimate = await self._compute.combine(
            round, summaries, rounds.non_contributors(participants, outdated)
        )
        if not await self._meets_rule(active, round, participants, estimate):
            return
        complete = all(participant.answer is not None for participant in participants.values())
        stage = await self._published(active, participants, estimate, closed=complete)
        await self.write(
            active.id, active.number, replace(stage, version=active.stage.version + 1), summaries
        )

    async def _meets_rule(
        self, active: ActiveStudy, round: Round, participants: Participants, estimate: bytes
    ) -> bool:
        """Sites that the combiner set aside count against the rule. If it is then unmet, wait or end."""
        answers = {
            site: participant.answer
            for site, participant in participants.items()
            if participant.answer is not None
        }
        if not (unused := rounds.set_aside(answers, estimate)):
            return True
        verdict = rounds.decide(active.rule, round, participants, answers | unused, math.inf)
        if verdict.action == "wait" and not active.published:
            active.wait_for_more()
        elif verdict.action != "close":
            await self.end(active, None if active.published else verdict.reason)
        return verdict.action == "close"

    async def _count(
        self, active: ActiveStudy, participants: Participants, outdated: Collection[str]
    ) -> None:
        sites, totals = await self._compute.count(active.study.question(), rounds.summaries(participants))
        counts = [SiteCount(site=site, status="included", **figures) for site, figures in sites.items()]
        for other in rounds.non_contributors(participants, outdated):
            reason = "It did not answer." if other.reason == rounds.ABSENT else other.reason
            counts.append(SiteCount(site=other.site, status=other.status, reason=reason))
        content = msgspec.json.encode(
            records.Counted(tuple(sorted(counts, key=lambda count: count.site)), totals)
        )
        await self.write(
            active.id, active.number, await self._published(active, participants, content, closed=True)
        )

    async def _published(
        self, active: ActiveStudy, participants: Participants, content: bytes, *, closed: bool
    ) -> Stage:
        participant_list, result = await asyncio.gather(
            self._put_participant_list(participants), self._ledger.put_file(content)
        )
        return replace(
            active.stage,
            state="published",
            participant_list=participant_list,
            age_s=_age_s(active),
            result=result,
            closed=closed,
        )

    async def _put_participant_list(self, participants: Participants) -> str:
        return await self._ledger.put_file(records.encode(ParticipantList(participants=participants)))


def _age_s(active: ActiveStudy) -> float:
    return round(now() - active.born, 3)
