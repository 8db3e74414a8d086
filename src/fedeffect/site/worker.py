"""Does a site's tasks: fetches the request, computes off the event loop, and delivers what the gate packs."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec.structs import replace

from fedeffect.site import memory
from fedeffect.site.events import Events, cause
from fedeffect.site.gate import Answer, Gate, Parcel, Refusal
from fedeffect.site.helper import HelperLost
from fedeffect.site.home import SiteHome
from fedeffect.site.lanes import LANES, Lanes
from fedeffect.site.link import Link
from fedeffect.site.policy import Policy
from fedeffect.site.responder import Held, Responder
from fedeffect.site.scheduler import FIRST_RETRY_S, Job, Scheduler
from fedeffect.site.troubles import TROUBLE, trouble_of
from fedeffect.site.workspaces import Abandoned, memory_share, threads
from fedeffect.wire.dial import Rejected

T = TypeVar("T")

UPLOADS_AT_ONCE = 4
ROOM_FOR_TWO, CROWDED, TIGHT = 0.45, 0.7, 0.9
"""Shares of the memory limit: a second task starts only below the first, and stops above the second. Above
the third, a task that has had company starts again alone."""
_SUMMARY_REFUSED = (400, 409, 413)


@dataclass
class Worker:
    home: SiteHome
    gate: Gate
    responder: Responder
    scheduler: Scheduler
    link: Link
    events: Events
    caught_up: asyncio.Event
    """No task starts while this is clear."""
    stirred: asyncio.Event = field(default_factory=asyncio.Event)
    """Set when the scheduler may have a new task."""
    _uploads: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(UPLOADS_AT_ONCE))
    _lanes: Lanes = field(default_factory=Lanes)
    _in_hand: dict[int, Job] = field(default_factory=dict)
    """By lane, in the order that they began."""

    async def run(self) -> None:
        """Until cancelled. Then the tasks in hand stop at their next block of rows."""
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    await self._uploads.acquire()  # summaries must not pile up behind a slow link
                    job = await self._next_job()
                    lane = min(set(range(LANES)) - self._in_hand.keys())
                    self._in_hand[lane] = job
                    tasks.create_task(self._do(lane, job))
        finally:
            self.scheduler.update((), time.monotonic())
            await asyncio.to_thread(self._lanes.close)
            self.responder.cores.rest(0)

    async def call(self, work: Callable[[], T]) -> T:
        """Run with the sole use of the responder."""
        return await self._lanes.run(0, work)

    async def _next_job(self) -> Job:
        while not (
            await self.caught_up.wait()
            and self._has_room()
            and (job := self.scheduler.take(time.monotonic(), self._in_hand.values()))
        ):
            self.stirred.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_RETRY_S if self.scheduler.in_state("queued") else None):
                    await self.stirred.wait()
        return job

    def _has_room(self) -> bool:
        if not self._in_hand:
            return True
        try:
            resources = self.home.policy().resources
        except TROUBLE:
            return False
        return len(self._in_hand) < min(LANES, threads(resources)) and memory_share(resources) < ROOM_FOR_TWO

    async def _do(self, lane: int, job: Job) -> None:
        try:
            parcel = await self._attempt(lane, job)
            del self._in_hand[lane]
            self.stirred.set()
            if parcel:
                self.scheduler.got_through(job)
                job.state = "sending"
                await self._deliver(job, parcel)
        finally:
            self._uploads.release()

    async def _attempt(self, lane: int, job: Job) -> Parcel | None:
        names = {"study": job.task.study, "round": job.task.round}
        try:
            request = await self.link.request(job.task)
            has_company = len(self._in_hand) > 1
            return await self._lanes.run(lane, lambda: self._compute(job, request, has_company))
        except Abandoned:
            self.scheduler.put_back(job, "queued", time.monotonic())
            self.events.log("abandoned", **names)
        except Held:
            self.scheduler.got_through(job)
            job.state = "held"
            self.events.log("held", **names, analyst=job.task.owner)
        except TROUBLE as error:
            if not job.trouble:
                self.events.log("retrying", **names, cause=cause(error))
            if trouble := trouble_of(error):
                self.scheduler.faulted(job, trouble, time.monotonic())
            else:
                self.scheduler.put_back(job, "queued", time.monotonic())
        finally:
            seconds = time.monotonic() - job.began_at
            self.scheduler.charge(job, seconds)
            self.events.busy_seconds.inc(seconds)
        return None

    def _compute(self, job: Job, request: bytes, has_company: bool) -> Parcel:
        policy = self.home.policy()
        shared = gave_way = False

        def wanted() -> bool:
            """Short of memory, the later of two tasks gives way; only a task on its own is ever declined."""
            nonlocal shared, gave_way
            first, *others = list(self._in_hand.values()) or [job]
            shared = shared or bool(others)
            if shared and memory_share(policy.resources) > (TIGHT if first is job else CROWDED):
                job.alone = gave_way = True
            return job.wanted and not gave_way and not self.home.withdrawn_file.exists()

        cores = 1 if job.frugal else max(threads(policy.resources) // (LANES if has_company else 1), 1)
        lent = replace(policy, resources=replace(policy.resources, cores=cores))
        try:
            answer = self._respond(job, request, lent, wanted)
        finally:
            memory.give_back()
        if not wanted():
            raise Abandoned
        latest = self.home.policy()
        if latest != policy or (isinstance(answer, Refusal) and self.home.policy_is_fresh()):
            raise Abandoned
        return self.gate.release(answer, latest)

    def _respond(
        self, job: Job, request: bytes, policy: Policy, wanted: Callable[[], bool]
    ) -> Answer | Refusal:
        """A lack of memory or a lost helper costs time, unless the task cannot fit even on its own."""
        task = job.task
        try:
            if job.alone:
                self.responder.cores.rest(0)
            with self.responder.repairing():
                self.responder.make_room(policy, [each.task.study for each in list(self._in_hand.values())])
                return self.responder.respond(task, request, policy, wanted, self._lanes.aside)
        except HelperLost:
            self.events.log("fault", study=task.study, round=task.round, error="HelperLost")
        except MemoryError:
            if job.frugal:
                return Refusal(
                    task, task.pin, "declined", "The study needs more memory than the site allows."
                )
            job.frugal = True
        job.alone = True
        raise Abandoned

    async def _deliver(self, job: Job, parcel: Parcel) -> None:
        """Whatever happens, the answer goes again only if the task is still listed after a wait."""
        try:
            outcome = await self._send(job, parcel)
        except TROUBLE as error:
            outcome = cause(error)
        self.scheduler.put_back(job, "answered", time.monotonic())
        self.events.log(
            parcel.kind,
            study=job.task.study,
            round=job.task.round,
            note=parcel.note,
            bytes=len(parcel.body),
            seconds=round(time.monotonic() - job.began_at, 3),
            outcome=outcome,
        )

    async def _send(self, job: Job, parcel: Parcel) -> str:
        try:
            return (await self.link.send(parcel)).outcome
        except Rejected as error:
            if parcel.kind != "summary" or error.status not in _SUMMARY_REFUSED:
                raise
            # The same bytes would be refused again, and a strict study would wait for this site for ever.
            reason = "The coordinators refused the site's summary; its own log says why."
            refusal = Refusal(job.task, job.task.pin, "declined", reason)
            await self.link.send(await asyncio.to_thread(self.gate.release, refusal, self.home.policy()))
            return str(error)
