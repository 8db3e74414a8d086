"""Works out a study's next stage, and writes it.

Two coordinators may do this at once, from different answers. Both stages are valid, and the ledger
keeps one.
"""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Collection, Mapping, Sequence
from contextlib import asynccontextmanager
from contextvars import ContextVar
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedeffect.coordinator.compute.interface import (
    Compute,
    ComputeError,
    EncodedStep,
    SpoiledTotal,
    WorkersKeepDying,
)
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.scheduling.openings import Opener
from fedeffect.coordinator.scheduling.readings import Reader, Readings
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy, Basis
from fedeffect.coordinator.state.answer_store import AnswerStore, slices_of
from fedeffect.coordinator.state.packs import Packed, Slice, index, located, pack, whole_packs
from fedeffect.coordinator.state.records import (
    Answer,
    Participant,
    ParticipantList,
    Participants,
    Round,
    Stage,
)
from fedeffect.coordinator.state.roster import Roster
from fedeffect.coordinator.waiting import now
from fedeffect.exact.message import sha256
from fedeffect.ledger import Ledger, Request, Unavailable
from fedeffect.study.model import StudyError
from fedeffect.study.roles import subgroup_families
from fedeffect.wire.api import PROTOCOL
from fedeffect.wire.study_api import SiteCount

log = logging.getLogger(__name__)

MAX_ROUNDS = 100  # stops a planner that never ends; far more than one set of models needs
MOST_PLANS = 3
"""For one version, if a site keeps declining a round. From then on each plan waits in every round for the
sites that the version needs, so only a new fault can call for another."""

_closing: ContextVar[tuple[float, int, int]] = ContextVar("closing")
"""For the log: when this task began to close a round, how many sites had answered, and how many had not."""


class Closing(NamedTuple):
    """All that an open round is to be closed with. `failure` says why its rule cannot be met, if so."""

    basis: Basis
    participants: Participants
    answers: Mapping[str, Answer]
    excuses: Mapping[str, str]
    """Why sites are silent, where that is known."""
    failure: str | None
    misfit: "Misfit | None" = None
    """Its sites have been taken out of `answers`."""


class Misfit(NamedTuple):
    """The late sites that a plan does not suit, and what it has wrong."""

    sites: Collection[str]
    faults: Sequence[str]


class Pack(Request[Packed], frozen=True):
    """Tells a peer that a stage is about to name the packs of these summaries."""

    bulky = True
    summaries: Sequence[str]
    slices: dict[str, Slice]


class Stages:
    def __init__(
        self, ledger: Ledger, compute: Compute, opener: Opener, roster: Roster, answers: AnswerStore
    ) -> None:
        self._ledger, self._compute, self._roster = ledger, compute, roster
        self.opener, self._answer_store = opener, answers
        self.reader = Reader(ledger, compute, roster)
        ledger.mesh.serve(Pack, lambda ask: pack(ledger, ask.summaries, ask.slices))

    async def begin(self, active: ActiveStudy) -> None:
        """Open a plan's first round. A study that an earlier release left unfinished starts afresh."""
        listed = (active.stage if active.stage.format == PROTOCOL else active.submitted).participant_list
        async with self._failing(active):
            content = await self._ledger.read_file(listed)
            participants = msgspec.json.decode(content, type=ParticipantList).participants
            readings = await self.reader.readings(active, participants)
            plan = await self._first(active, participants.keys() - self._roster.withdrawn, readings)
            await self._open(active, listed, plan)

    async def _replace_plan(
        self, active: ActiveStudy, round: Round, participants: Participants, closing: Closing, misfit: Misfit
    ) -> None:
        """The other sites' answers stand, if they can make a version now. The new plan is then the next's."""
        answers = {site: each for site, each in closing.answers.items() if site not in misfit.sites}
        others = participants | {site: replace(participants[site], answer=None) for site in misfit.sites}
        owed = {*misfit.sites}.intersection(active.stage.planned_for)
        is_owed = active.revises and owed and not active.goes_on_without({*misfit.sites})
        absent = participants.keys() - answers.keys()
        if active.published or is_owed or not rounds.can_spare(active.rule, others, answers, absent):
            await self._plan_again(active, participants, misfit)
        elif now() >= active.deadline:
            excuses = {**closing.excuses, **dict.fromkeys(misfit.sites, rounds.UNSUITED)}
            without = closing._replace(answers=answers, excuses=excuses, misfit=misfit)
            await self._publish(active, round, others, without)
        elif active.stage.plans < MOST_PLANS:
            await self._plan_again(active, participants, misfit)
        else:
            active.hold(closing.basis, None, active.deadline)

    async def _plan_again(self, active: ActiveStudy, participants: Participants, misfit: Misfit) -> None:
        """Queue the study for a new plan. There is no way back to the one that is given up.

        Once a study has published, a site that no longer has its table answers from the one that it has.
        """
        unwilling = {*misfit.sites}.intersection(active.stage.declined_planning)
        if unwilling and active.stage.plans == MOST_PLANS:
            await self.end(active, rounds.never_suited(unwilling, misfit.faults))
            return
        plans = min(active.stage.plans + 1, MOST_PLANS)
        log.info("plan discarded", extra={"study": active.id, "misfits": misfit.faults})
        version = active.stage if active.published else active.revises
        awaited = {*misfit.sites, *(() if active.published else active.stage.planned_for)}
        if version or plans == MOST_PLANS:
            awaited.update(rounds.summaries(participants))
        participants = rounds.to_plan_again(participants, misfit.sites)
        if version:
            participants = {site: replace(each, pin=None, table=None) for site, each in participants.items()}
        stage = Stage(
            format=PROTOCOL,
            state="pending",
            participant_list=await self._put_uncounted(participants),
            age_s=_age_s(active),
            unsealed=active.stage.unsealed,
            plans=plans,
            planned_for=tuple(sorted(awaited)),
            planned_after=active.number,
        )
        if version:
            stage = replace(version, revision=stage, planned_after=active.number, reason=rounds.REVISING)
        await self.write(active.id, active.number, stage)

    async def advance(self, active: ActiveStudy, closing: Closing) -> None:
        """Close the open round with exactly these answers."""
        if closing.basis.unconfirmed:
            active.hold(closing.basis, None)
            return
        participants = rounds.close(closing.participants, closing.answers)
        round, silent = active.stage.round, active.silent - closing.answers.keys()
        assert round is not None
        _closing.set((now(), len(closing.answers), len(silent)))
        await self._locate(active)
        async with self._failing(active), self._tracing(active, round, participants):
            if not round.final and round.number - active.stage.planned_after >= (
                most := _most_rounds(active)
            ):
                raise ComputeError(f"the planner asked for more than {most} rounds")
            if round.step == "profile":
                if not (renewed := await self._renewed(active, round, participants, closing)):
                    return
                round, participants = renewed
            if round.final and (misfit := await self._misfit_of_answers(active, participants)):
                await self._replace_plan(active, round, participants, closing, misfit)
            elif closing.failure and (
                untold := rounds.understated(active.rule, round, closing.participants, closing.answers)
            ):
                await self._plan_again(active, participants, Misfit(untold, ["size"]))
            elif closing.failure:
                await self._fall_short(active, closing, closing.failure, silent & self._roster.unprofiled)
            elif active.submitted.dry_run:
                await self._count(active, round, participants, closing)
            elif round.final:
                await self._publish(active, round, participants, closing)
            else:
                files, missed = rounds.summaries(participants), rounds.missed(round, participants)
                if round.asked is None:  # the planner learns who missed a round from who was asked
                    round = replace(round, asked=tuple(sorted({*files, *missed})))
                share_of = partial(rounds.share_of, participants=participants)
                together = max(active.stage.missed_together, tuple(sorted(missed)), key=share_of)
                declined = {*active.stage.declined_planning, *rounds.unwilling(participants, missed)}
                missed.update(active.stage.missed_planning)
                unsealed = rounds.unsealed(active.stage.unsealed, participants)
                participants = rounds.with_unfit(round, participants)
                opened = await self.opener.open(active, round, participants)
                plan = self._compute.next(round, files, opened.file)
                try:
                    (listed, answers), planned = await asyncio.gather(
                        self._put_answers(round, closing, participants), plan
                    )
                except StudyError as error:  # a silent site may have what these lack
                    reason = rounds.with_causes(str(error), closing.answers)
                    await self._fall_short(active, closing, reason, silent)
                    return
                stage = await self._opening(active, listed, planned, missed, opened.is_suppressed)
                stage = replace(stage, unsealed=unsealed, answers=answers, missed_together=together)
                stage = replace(stage, declined_planning=tuple(sorted(declined)))
                await self.write(active.id, active.number, active.holding(stage))

    async def _misfit_of_answers(self, active: ActiveStudy, participants: Participants) -> Misfit | None:
        """What a closed Score round shows of its plan before anything is combined."""
        found = {
            "declarations": (await self.reader.readings(active, participants)).misread(participants),
            "values": rounds.refused_for_the_plan(active.stage, participants),
        }
        faults = [fault for fault, sites in found.items() if sites]
        return Misfit(set().union(*found.values()), faults) if faults else None

    async def _put_answers(
        self, round: Round, closing: Closing, closed: Participants
    ) -> tuple[str, str | None]:
        """A stage's `participant_list` and `answers`. Most rounds leave the first, which is large, as it
        was."""
        if round.counts_cohorts:
            return await self._put_participant_list(closed), None
        listed = {
            site: replace(each, answer=closing.participants[site].answer) for site, each in closed.items()
        }
        answers = {site: Participant(0, answer=answer.in_brief()) for site, answer in closing.answers.items()}
        return await asyncio.gather(self._put_participant_list(listed), self._put_participant_list(answers))

    async def _first(
        self, active: ActiveStudy, sites: Collection[str], readings: Readings, unheard: Collection[str] = ()
    ) -> EncodedStep:
        """The Profile round, planned from the registration of the table that each site will score."""
        registered = self._roster.profiles_of(sites, readings.earlier).declaring(readings.dictionary)
        question = active.study.question()
        return await self._compute.first(
            question, registered.without_word_from(unheard), active.submitted.dry_run, active.submitted.owner
        )

    async def _renewed(
        self, active: ActiveStudy, round: Round, participants: Participants, closing: Closing
    ) -> tuple[Round, Participants] | None:
        """The Profile round with a fresh memo and marks, since a site registers its table before it answers.

        If that changes what the round should have asked, its answers are void. It is opened again, and the
        result is None. So it is while the hospitals disagree on a unit.
        """
        readings = await self.reader.readings(active, participants)
        if readings.dispute:
            silent = () if active.submitted.dry_run else active.silent - closing.answers.keys()
            await self._fall_short(active, closing, readings.dispute, silent)
            return None
        sites = participants.keys() - self._roster.withdrawn
        plan = await self._first(active, sites, readings, rounds.missed(round, participants))
        if not round.request.startswith(sha256(plan.request)):
            await self._open(active, await self._put_uncounted(participants), plan)
            return None
        if not round.memo.startswith(sha256(plan.memo)):
            round = replace(round, memo=await self._ledger.put_file(plan.memo))
        return round, readings.marked(participants, sites)

    async def _fall_short(
        self, active: ActiveStudy, closing: Closing, reason: str | None, awaited: Collection[str]
    ) -> None:
        """These answers give no estimate. End the study, unless an `awaited` site may yet change that."""
        if closing.misfit:
            answers = active.answers_on(closing.basis)
            await self._plan_again(active, rounds.close(closing.participants, answers), closing.misfit)
        elif awaited:
            active.hold(closing.basis, reason)
        else:
            await self.end(active, reason)

    @asynccontextmanager
    async def _tracing(
        self, active: ActiveStudy, round: Round, participants: Participants
    ) -> AsyncIterator[None]:
        """An impossible total is an error only if it cannot be traced to a site."""
        try:
            yield
        except SpoiledTotal as error:
            if await self.opener.set_aside_impossible(active, round, participants):
                raise Unavailable("a faulty site has been set aside") from error
            raise

    @asynccontextmanager
    async def _failing(self, active: ActiveStudy) -> AsyncIterator[None]:
        """Ends the study on an error that every coordinator would meet."""
        try:
            yield
        except ComputeError as error:
            if active.published and isinstance(error, WorkersKeepDying):
                raise Unavailable(str(error)) from error
            await self.end(active, f"The summaries could not be combined: {error}")
        except StudyError as error:
            await self.end(active, str(error))

    async def end(self, active: ActiveStudy, reason: str | None = None) -> None:
        """Fail a pending study, or close a published one, whose versions all stand."""
        await self.write(
            active.id,
            active.number,
            (active.revises or active.stage).ended("published" if active.is_late else "failed", reason),
        )

    async def fence(self, study: str, after: int, stage: Stage) -> None:
        """Repeats the stage as the next. A version that is being written is then published, or never will be.

        The stage that opened the round already keeps its request.
        """
        files = [stage.participant_list, *filter(None, [stage.result, stage.opening])]
        await self._ledger.create(records.stage_key(study, after + 1), records.encode(stage), files)

    async def write(
        self, study: str, after: int, stage: Stage, summaries: Collection[str] | None = None
    ) -> bool:
        """Try for the stage after number `after`, and say whether this one won.

        A version keeps the files of its `summaries` for good.
        """
        files, working_files = [stage.participant_list], []
        if stage.round is not None and stage.state == "pending":
            working_files = [stage.round.request, stage.round.memo, *filter(None, [stage.answers])]
        elif stage.round is not None and summaries is not None:
            files += [stage.round.request, *summaries]
        if revision := stage.revision:
            files += filter(None, [revision.participant_list, revision.answers])
            working_files = [revision.round.request, revision.round.memo] if revision.round else []
        elif stage.state != "pending":
            working_files = await self._unpacked_lists(study)
        files += filter(None, [stage.result, stage.opening])
        value = records.encode(stage)
        won = (
            await self._ledger.create(records.stage_key(study, after + 1), value, files, working_files)
            == value
        )
        if won:
            working = stage.working
            step = working.round.step if working.round and working.state == "pending" else None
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

    async def _unpacked_lists(self, study: str) -> list[str]:
        """The first stage after the rounds holds their lists of answers, so a full disk can release those."""
        stages = records.stages_of(await self._ledger.view_of(f"{records.STAGES}{study}/"), study)
        is_first = all(stage.state == "pending" for stage in stages)
        return records.lists_of(stages) if is_first else []

    async def _open(self, active: ActiveStudy, participant_list: str, plan: EncodedStep) -> None:
        stage = await self._opening(active, participant_list, plan)
        await self.write(active.id, active.number, active.holding(stage))

    async def _opening(
        self,
        active: ActiveStudy,
        participant_list: str,
        plan: EncodedStep,
        missed: Collection[str] = (),
        is_suppressed: bool = False,
    ) -> Stage:
        request, memo = await asyncio.gather(*map(self._ledger.put_file, (plan.request, plan.memo)))
        round = Round(active.number + 1, plan.step, request, memo, plan.asked, plan.final, plan.sealed)
        return Stage(
            format=PROTOCOL,
            state="pending",
            participant_list=participant_list,
            age_s=_age_s(active),
            round=replace(
                round, follows_suppressed=is_suppressed and plan.final, profile_weight=plan.profile_weight
            ),
            missed_planning=tuple(sorted(missed)),
            unsealed=active.stage.unsealed,
            plans=active.stage.plans,
            planned_for=active.stage.planned_for,
            planned_after=active.stage.planned_after,
        )

    async def _publish(
        self, active: ActiveStudy, round: Round, participants: Participants, closing: Closing
    ) -> None:
        """Every version must meet the rule, with the sites that the combiner sets aside counted against it.

        A study that falls short waits for any site whose answer could still save it.
        """
        summaries, silent = rounds.summaries(participants), participants.keys() - closing.answers.keys()
        others = rounds.non_contributors(participants, closing.excuses)
        packing = self._ledger.mesh.tasks.spawn(self._packed(active.stage, summaries.values()))
        opening, short, kin, _ = await self.opener.open(active, round, participants)
        unsealed = active.stopgaps() & kin & summaries.keys()
        to_seal = rounds.waiting_to_seal(short, unsealed) if unsealed else None
        if unsealed and now() < active.deadline:
            active.hold(closing.basis, to_seal, active.deadline)
            return
        try:
            estimate = await self._compute.combine(round, summaries, others, opening)
        except StudyError as error:
            await self._fall_short(active, closing, to_seal or str(error), {*silent, *unsealed})
            return
        aside = rounds.set_aside(closing.answers, estimate)
        verdict = rounds.decide(active.rule, round, participants, {**closing.answers, **aside}, math.inf)
        if verdict.action != "close":
            judged = {site: answer for site, answer in aside.items() if site not in short}
            if active.published or rounds.may_recover(active.rule, participants, closing.answers, judged):
                await self._fall_short(active, closing, to_seal or verdict.reason, {*silent, *unsealed})
            else:
                await self._fall_short(active, closing, verdict.reason, ())
            return
        late = sorted(summaries.keys() & {*active.stage.missed_planning})
        misfits = await self._compute.misfits(round, summaries, opening, estimate, late) if late else []
        if rounds.rested_on_most(
            active.stage, {site: participants[site] for site in summaries.keys() - aside}
        ):
            misfits = [each for each in misfits if each != "size"]
        if misfits:
            await self._replace_plan(active, round, participants, closing, Misfit(late, misfits))
            return
        stage, packed = (
            await self._published(active, participants, estimate, closed=not silent),
            await packing,
        )
        if not await self._still_holds(active, closing):
            return
        readings = await self.reader.readings(active, participants)  # the register is now known to be current
        if not readings.misread(participants):
            version = (active.revises or active.stage).version + 1
            guesses = await self.reader.guesses(active, readings)
            stage = replace(stage, version=version, opening=opening, packs=packed.packs, guesses=guesses)
            await self.write(active.id, active.number, stage, [*packed.packs, *packed.loose])

    async def _locate(self, active: ActiveStudy) -> None:
        """Tells this task's work where the round's summaries are: in segments, or in a version's packs."""
        assert active.key is not None
        entries = self._answer_store.entries(active.key)
        news = (entry for site, entry in entries.items() if site not in active.counted)
        located.set({**slices_of(news), **await index(self._ledger, active.stage.packs)})

    async def _packed(self, stage: Stage, summaries: Collection[str]) -> Packed:
        """The files that the next version keeps. Most segments are among them as they are."""
        mesh, slices = self._ledger.mesh, located.get()
        kept = {*stage.packs}
        whole = whole_packs({d: slices[d] for d in summaries if d in slices and slices[d].pack not in kept})
        kept.update(whole)
        rest = sorted(d for d in {*summaries} if d not in slices or slices[d].pack not in kept)
        ask = Pack(rest, {digest: slices[digest] for digest in rest if digest in slices})
        for peer in sorted({*mesh.voters} - {mesh.name}):
            mesh.tasks.spawn(mesh.ask(peer, ask))
        packed = await mesh.answer(ask)
        return Packed((*stage.packs, *whole, *packed.packs), packed.loose)

    async def _still_holds(self, active: ActiveStudy, closing: Closing) -> bool:
        """Whether no site has withdrawn, and no bound has changed, while the estimate was worked out."""
        return (
            await self._is_register_unchanged(active, closing)
            and active.participants is closing.participants
            and not active.unbounded(self._roster)
        )

    async def _is_register_unchanged(self, active: ActiveStudy, closing: Closing) -> bool:
        view, roster = await self._ledger.view_of(records.SITES, records.DECISIONS), self._roster
        unread = {*view.added_since(roster.position)}
        return (
            unread.isdisjoint(map(roster.next_key, closing.participants))
            and view.count(records.DECISIONS) <= len(roster.decisions)
            and active.basis(roster).has_the_consent_of(closing.basis)
        )

    async def _count(
        self, active: ActiveStudy, round: Round, participants: Participants, closing: Closing
    ) -> None:
        opening = (await self.opener.open(active, round, participants)).file
        sites, totals = await self._compute.count(round, rounds.summaries(participants), opening)
        counts = [SiteCount(site=site, **{"status": "included"} | figures) for site, figures in sites.items()]
        for other in rounds.non_contributors(participants, closing.excuses):
            reason = "It did not answer." if other.reason == rounds.ABSENT else other.reason
            counts.append(SiteCount(site=other.site, status=other.status, reason=reason))
        content = msgspec.json.encode(
            records.Counted(tuple(sorted(counts, key=lambda count: count.site)), totals)
        )
        stage = await self._published(active, participants, content, closed=True)
        guesses = await self.reader.guesses(active, await self.reader.readings(active, participants))
        if await self._is_register_unchanged(active, closing):
            await self.write(active.id, active.number, replace(stage, guesses=guesses))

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
            sites=len(participants),
            absent=tuple(site for site in sorted(participants) if participants[site].answer is None),
            unsealed=rounds.unsealed(active.stage.unsealed, participants),
            closed=closed,
            plans=1,
            planned_for=tuple(site for site in active.stage.planned_for if participants[site].answer),
        )

    async def _put_uncounted(self, participants: Participants) -> str:
        """The list for another Profile round, in which what the sites have told of their cohorts is void."""
        earlier = await self._roster.superseded(participants, self._ledger)
        return await self._put_participant_list(
            {
                site: replace(self._roster.uncounted(site, each, earlier.get(site)), unfit=None)
                for site, each in participants.items()
            }
        )

    async def _put_participant_list(self, participants: Participants) -> str:
        return await self._ledger.put_file(records.encode(ParticipantList(participants=participants)))


def _age_s(active: ActiveStudy) -> float:
    return round(now() - active.born, 3)


def _most_rounds(active: ActiveStudy) -> int:
    return MAX_ROUNDS * max(len(subgroup_families(active.study.question())), 1)
