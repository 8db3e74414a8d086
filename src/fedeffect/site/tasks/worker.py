"""Does a site's tasks: fetches the request, computes off the event loop, and delivers what the gate packs.

The limits and shares here are judgements, which trade throughput against running out of memory.
"""

import asyncio
import dataclasses
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from fedeffect.cohort.flat.selection import SMALL_ARM
from fedeffect.data.sources.source import TableError
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import write_file
from fedeffect.site.access.coordinators import Coordinators
from fedeffect.site.access.policy import Policy, PolicyError, Resources
from fedeffect.site.events import Events, cause
from fedeffect.site.home import SiteHome
from fedeffect.site.release.gate import Envelope, Gate, ProposedRefusal, ProposedSummary
from fedeffect.site.release.link import Link, Recalled
from fedeffect.site.tasks import memory
from fedeffect.site.tasks.kills import MOST_KILLS, Kills
from fedeffect.site.tasks.pins import PinLost
from fedeffect.site.tasks.responder import Held, Responder
from fedeffect.site.tasks.scheduler import FIRST_RETRY_S, Job, Scheduler, State, by_precedence
from fedeffect.site.tasks.stopwatch import TICK_S
from fedeffect.site.tasks.threads import TaskThreads
from fedeffect.site.tasks.workspaces import Abandoned, memory_share, tasks_at_once
from fedeffect.site.troubles import TROUBLE, trouble_of
from fedeffect.support.checkpoints import OverLimit
from fedeffect.wire.committee import Committee
from fedeffect.wire.endpoint import Rejected

T = TypeVar("T")

UNSENT_AT_ONCE = 12
"""Tasks in hand or being sent. Summaries must not pile up behind a slow link."""
ROOM_FOR_TWO, CROWDED, TIGHT = 0.45, 0.7, 0.9
"""Shares of the memory limit: a second task starts only below the first, and pauses above the second. Above
the third it gives up its work, and starts again alone."""
KEPT_FOR_NEXT = 0.3
"""Below this share, freed memory stays with the process until it is idle: fresh pages are slow to get."""
_PAUSE_S = 0.02
_SUMMARY_REFUSED = (400, 409, 413)


class _WaitsToSeal(Exception):
    """The site has too few patients to protect its own sums, and cannot seal to the present coordinators."""


@dataclass
class Worker:
    home: SiteHome
    gate: Gate
    responder: Responder
    scheduler: Scheduler
    link: Link
    events: Events
    is_withdrawn: Callable[[], bool]
    policy: Callable[[], Policy]
    may_answer: asyncio.Event
    """No task starts while this is clear."""
    declare: Callable[[], Awaitable[None]]
    """Registers the table, if it is new."""
    stirred: asyncio.Event = field(default_factory=asyncio.Event)
    """Set when the scheduler may have a new task."""
    _unsent: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(UNSENT_AT_ONCE))
    _task_threads: TaskThreads = field(default_factory=TaskThreads)
    in_hand: list[Job] = field(default_factory=list)
    """In the order that they began."""

    def __post_init__(self) -> None:
        self._kills = Kills(self.home.in_hand_file)
        self._coordinators = Coordinators(self.home)
        self._objection: str | None = None
        self.waiting_to_seal: set[str] = set()
        """Studies, since the fitting rounds go on without the site, and it has no task between two."""
        self._noted: str | None = None
        self._noting, self._learning = asyncio.Lock(), asyncio.Lock()

    async def run(self) -> None:
        """Until cancelled. Then the tasks in hand stop at their next block of rows."""
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    await self._unsent.acquire()
                    self.in_hand.append(job := await self._next_job())
                    tasks.create_task(self._do(job))
        finally:
            self.scheduler.stop()
            await asyncio.to_thread(self.responder.loader.stop)
            await asyncio.to_thread(self._task_threads.close)
            self.responder.cores.rest(0)

    async def call(self, work: Callable[[], T]) -> T:
        """Run with the sole use of the responder."""
        return await self._task_threads.run(work)

    def aside(self) -> AbstractContextManager[None]:
        """Within `call`: lets tasks use the responder meanwhile."""
        return self._task_threads.aside()

    async def note_waits_to_seal(self) -> None:
        """For `site held`, which is another process."""
        async with self._noting:
            self.waiting_to_seal.update(job.task.study for job in self.scheduler.in_state("waits_to_seal"))
            studies = "\n".join(sorted(self.waiting_to_seal))
            if studies != self._noted:
                with suppress(OSError):
                    await asyncio.to_thread(write_file, self.home.waits_to_seal_file, studies.encode())
                    self._noted = studies

    async def _next_job(self) -> Job:
        while not (await self.may_answer.wait() and self.scheduler.jobs and (job := self._take())):
            self.stirred.clear()
            is_waiting = self.scheduler.in_state("queued") or any(each.yields for each in self.in_hand)
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_RETRY_S if is_waiting else None):
                    await self.stirred.wait()
        return job

    def _take(self) -> Job | None:
        task_threads, has_room = 1, False
        with suppress(*TROUBLE):
            if self.in_hand and memory_share(resources := self.home.policy().resources) < ROOM_FOR_TWO:
                task_threads, has_room = tasks_at_once(resources), True
        return self.scheduler.take(time.monotonic(), self.in_hand, task_threads, has_room=has_room)

    async def _do(self, job: Job) -> None:
        try:
            envelope = await self._attempt(job)
            self.in_hand.remove(job)
            self.stirred.set()
            if envelope:
                self.scheduler.got_through(job)
                job.state = "sending"
                self.waiting_to_seal.discard(job.task.study)
                await self._deliver(job, envelope)
        finally:
            self._unsent.release()

    async def _attempt(self, job: Job) -> Envelope | None:
        names = {"study": job.task.study, "round": job.task.round}
        watch, timing = _Watch(self, job), asyncio.create_task(_keep_time(job))
        try:
            request, committee = await self._request(job)
            try:
                return await self._task_threads.run(lambda: self._compute(job, request, committee, watch))
            except Held:
                await self._learn_series(job)
                raise
        except Abandoned:
            self.scheduler.put_back(job, "queued", time.monotonic())
            self.events.log("abandoned", **names)
        except Held as held:
            self.scheduler.got_through(job)
            job.state, job.held_for = "held", held.cause
            self.waiting_to_seal.discard(job.task.study)
            self.events.log("held", **names, analyst=job.task.owner)
        except _WaitsToSeal:
            self.scheduler.got_through(job)
            job.state, job.held_for = "waits_to_seal", "coordinators"
            await self.note_waits_to_seal()
            self.events.log("waits_to_seal", **names, cause=self._objection)
        except PinLost:
            self.scheduler.got_through(job)
            job.state, job.not_before = "lacking", time.monotonic()
            self.events.log("lacking", **names)
        except TROUBLE as error:
            if not job.trouble:
                self.events.log("retrying", **names, cause=cause(error))
            if trouble := trouble_of(error):
                self.scheduler.faulted(job, trouble, time.monotonic())
            else:
                self.scheduler.put_back(job, "queued", time.monotonic())
        finally:
            timing.cancel()
            seconds = job.stopwatch.seconds(time.monotonic())
            self.scheduler.charge(job, seconds)
            self.events.busy_seconds.inc(seconds)
        return None

    async def _learn_series(self, job: Job) -> None:
        """Fetches a held study's series once, so that the hospital can decide on all of it."""
        approvals, task = self.responder.approvals.series, job.task
        async with self._learning:
            if task.series and not await asyncio.to_thread(approvals.is_known, task.series):
                await asyncio.to_thread(approvals.learn, task, await self.link.series_file(task))

    async def _request(self, job: Job) -> tuple[bytes, Committee]:
        carried, job.request, job.fetching = job.request, None, True
        try:
            return await self.link.request(job.task, carried), await self.link.committee(job.task)
        finally:
            job.fetching = False
            job.stopwatch.tick(time.monotonic(), counts=False)

    def _compute(self, job: Job, request: bytes, committee: Committee, watch: "_Watch") -> Envelope:
        if self.is_withdrawn():  # or the table would be copied again
            raise Abandoned
        policy = self.policy()
        watch.resources = resources = policy.resources
        if job.alone or (len(self.in_hand) == 1 and memory_share(resources) > ROOM_FOR_TWO):
            self.responder.free_memory(wholly=job.alone)
        lent = replace(policy, resources=replace(resources, cores=1)) if job.frugal else policy
        may_seal_later = False
        try:
            if policy.release.seal and not self._accepts(committee):
                lent = replace(lent, release=replace(policy.release, seal=False))
                may_seal_later = self._coordinators.expects_to_seal()
        except HomeError as error:
            raise PolicyError(str(error)) from error
        try:
            answer = self._respond(job, request, lent, committee, watch)
        finally:
            if memory_share(resources) > KEPT_FOR_NEXT:
                memory.give_back()
        if not watch.wanted():
            raise Abandoned
        latest = self.policy()
        if latest != policy or (isinstance(answer, ProposedRefusal) and self.home.policy_is_fresh()):
            raise Abandoned
        if isinstance(answer, ProposedSummary):
            computed_s = job.stopwatch.told_s(time.monotonic())
            stopgap = job.begun_in if may_seal_later else None
            answer = dataclasses.replace(answer, computed_s=computed_s, committee=committee, stopgap=stopgap)
        elif may_seal_later and answer.reason.startswith(SMALL_ARM):
            self.gate.charge(answer, latest)
            raise _WaitsToSeal
        return self.gate.release(answer, latest)

    def _accepts(self, committee: Committee) -> bool:
        objection = self._coordinators.objection(committee)
        if objection and objection != self._objection:
            self.events.log("not_sealing", cause=objection)
        self._objection = objection
        return objection is None

    def _respond(
        self, job: Job, request: bytes, policy: Policy, committee: Committee, watch: "_Watch"
    ) -> ProposedSummary | ProposedRefusal:
        """A lack of memory costs time, unless the task cannot fit the site's limit even on its own."""
        task, was_at_rest = job.task, self.responder.loader.rest_from_now()

        @contextmanager
        def aside() -> Iterator[None]:
            with self._task_threads.aside(), watch.may_pause():
                yield

        try:
            if (kills := self._kills.of(task)) >= MOST_KILLS or (kills and not job.frugal):
                raise OverLimit
            with self.responder.repairing(), self._kills.during(task):
                self.responder.make_room(policy, [each.task.study for each in list(self.in_hand)])
                return self.responder.respond(
                    task,
                    request,
                    policy,
                    watch.wanted,
                    aside,
                    watch.crowded,
                    cohort_wanted=partial(watch.wanted, for_study=True),
                    may_be_covered=not job.uncovered,
                    seating=committee.seating,
                )
        except MemoryError as error:
            if job.frugal and was_at_rest():
                if not memory.is_over_limit(error, policy.resources.memory_mb):
                    raise
                reason = "The study needs more memory than the site allows."
                return ProposedRefusal(task, task.pin, "declined", reason)
        job.alone = job.frugal = True
        raise Abandoned

    async def _deliver(self, job: Job, envelope: Envelope) -> None:
        """Sends the answer. Whatever the outcome, it is sent again only if its task is still listed later."""
        state: State = "answered"
        ready_at = time.monotonic()
        try:
            if job.task.pin is None:
                with suppress(TableError) if envelope.kind == "refusal" else nullcontext():
                    await self.declare()
            outcome = await self._send(job, envelope)
        except Recalled as recall:
            state, outcome = "queued", str(recall)
        except TROUBLE as error:
            outcome = cause(error)
        self.scheduler.put_back(job, state, time.monotonic())
        self.stirred.set()
        self.events.log(
            envelope.kind,
            study=job.task.study,
            round=job.task.round,
            note=envelope.note,
            bytes=len(envelope.body),
            seconds=round(time.monotonic() - job.began_at, 3),
            computed_s=round(job.stopwatch.seconds(ready_at), 3),
            sending_s=round(time.monotonic() - ready_at, 3),
            outcome=outcome,
        )

    async def _send(self, job: Job, envelope: Envelope) -> str:
        try:
            return (await self.link.send(envelope)).outcome
        except Rejected as error:
            if envelope.kind != "summary" or error.status not in _SUMMARY_REFUSED:
                raise
            # The same bytes would be refused again, and a strict study would wait for this site for ever.
            reason = "The coordinators refused the site's summary; its own log says why."
            refusal = ProposedRefusal(job.task, job.task.pin, "declined", reason)
            await self.link.send(await asyncio.to_thread(self.gate.release, refusal, self.policy()))
            return str(error)


async def _keep_time(job: Job) -> None:
    while True:
        await asyncio.sleep(TICK_S)
        job.stopwatch.tick(time.monotonic(), counts=job.is_computing)


@dataclass
class _Watch:
    """What one try at a task looks at between blocks of rows, from any of its threads."""

    worker: Worker
    job: Job
    resources: Resources = field(default_factory=Resources)
    _pausing: threading.Lock = field(default_factory=threading.Lock)
    _may_pause: bool = False
    _gave_way: bool = False

    @contextmanager
    def may_pause(self) -> Iterator[None]:
        """Lets the task pause. Enter it only without the turn, which the task that it pauses for needs."""
        self._may_pause = True
        try:
            yield
        finally:
            self._may_pause = False

    def wanted(self, *, for_study: bool = False) -> bool:
        """Work that is `for_study` outlasts its round."""
        with self._pausing:
            while (
                (wanted := self._is_wanted(for_study))
                and self._may_pause
                and self.job.must_pause(self._in_hand(), time.monotonic())
            ):
                self.job.paused = True
                time.sleep(_PAUSE_S)
            self.job.paused, self.job.moved_at = False, time.monotonic()
        return wanted

    def crowded(self) -> bool:
        return sum(not (job.is_spare or job.yields) for job in self._in_hand()) > 1

    def _is_wanted(self, for_study: bool) -> bool:
        """Short of memory, the lesser of two tasks gives way; only a task on its own is ever declined."""
        job = self.job
        share = 0.0 if by_precedence(self._in_hand())[0] is job else memory_share(self.resources)
        job.cramped = share > CROWDED
        if share > TIGHT:
            self._gave_way, job.alone = True, not job.is_spare
        return (job.prepares if for_study else job.wanted) and not (
            self._gave_way or self.worker.is_withdrawn()
        )

    def _in_hand(self) -> list[Job]:
        return list(self.worker.in_hand) or [self.job]
