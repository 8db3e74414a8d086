"""Does a site's tasks: fetches the request, computes off the event loop, and delivers what the gate packs."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from fedeffect.site.events import Events, cause
from fedeffect.site.gate import Gate, Parcel, Refusal
from fedeffect.site.home import SiteHome
from fedeffect.site.link import Link
from fedeffect.site.policy import PolicyError
from fedeffect.site.responder import PASSING_FAULTS, Held, Responder
from fedeffect.site.scheduler import FIRST_RETRY_S, Job, Scheduler
from fedeffect.site.workspaces import Abandoned
from fedeffect.wire.dial import Rejected, Unreachable

T = TypeVar("T")

TROUBLE = (Unreachable, Rejected, PolicyError, msgspec.DecodeError, *PASSING_FAULTS)
"""What a node waits out. Anything else is a bug, and stops it."""

FAULTS_BEFORE_DECLINING = 8
"""With the scheduler's doubling waits, about half a minute."""
UPLOADS_AT_ONCE = 4
_SUMMARY_REFUSED = (400, 409, 413)


@dataclass
class Worker:
    home: SiteHome
    gate: Gate
    responder: Responder
    scheduler: Scheduler
    link: Link
    events: Events
    stirred: asyncio.Event = field(default_factory=asyncio.Event)
    """Set when the scheduler may have a new task."""
    _uploads: asyncio.Semaphore = field(default_factory=lambda: asyncio.Semaphore(UPLOADS_AT_ONCE))
    _thread: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(1, "responder"))

    async def run(self) -> None:
        """Until cancelled. Then the task in hand stops at its next block of rows."""
        try:
            async with asyncio.TaskGroup() as deliveries:
                while True:
                    await self._uploads.acquire()  # summaries must not pile up behind a slow link
                    job = await self._next_job()
                    if parcel := await self._attempt(job):
                        deliveries.create_task(self._deliver(job, parcel))
                    else:
                        self._uploads.release()
        finally:
            self.scheduler.update((), time.monotonic())
            await asyncio.to_thread(self._thread.shutdown, cancel_futures=True)

    async def call(self, work: Callable[[], T]) -> T:
        """Run on the one thread that may use the responder."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    async def _next_job(self) -> Job:
        while (job := self.scheduler.take(time.monotonic())) is None:
            self.stirred.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(FIRST_RETRY_S if self.scheduler.in_state("queued") else None):
                    await self.stirred.wait()
        return job

    async def _attempt(self, job: Job) -> Parcel | None:
        names = {"study": job.task.study, "round": job.task.round}
        try:
            request = await self.link.request(job.task)
            return await self.call(lambda: self._compute(job, request))
        except Abandoned:
            self.scheduler.put_back(job, "queued", time.monotonic())
            self.events.log("abandoned", **names)
        except Held:
            job.state = "held"
            self.events.log("held", **names, analyst=job.task.owner)
        except TROUBLE as error:
            self.scheduler.put_back(job, "queued", time.monotonic())
            self.events.log("retrying", **names, cause=cause(error))
        finally:
            seconds = time.monotonic() - job.began_at
            self.scheduler.charge(job, seconds)
            self.events.busy_seconds.inc(seconds)
        return None

    def _compute(self, job: Job, request: bytes) -> Parcel:
        def wanted() -> bool:
            return job.wanted and not self.home.withdrawn_file.exists()

        task, policy = job.task, self.home.policy()
        try:
            self.responder.make_room(policy)
            answer = self.responder.respond(task, request, policy, wanted)
        except PASSING_FAULTS:
            job.faults += 1
            if job.faults < FAULTS_BEFORE_DECLINING:
                raise
            answer = Refusal(task, task.pin, "declined", "The site cannot read its table or use its disk.")
        if not wanted():
            raise Abandoned
        latest = self.home.policy()
        if (latest.release, latest.approval) != (policy.release, policy.approval):
            raise PolicyError("the policy changed during the task")
        return self.gate.release(answer, latest)

    async def _deliver(self, job: Job, parcel: Parcel) -> None:
        """Whatever happens, the answer goes again only if the task is still listed after a wait."""
        try:
            outcome = await self._send(job, parcel)
        except TROUBLE as error:
            outcome = cause(error)
        finally:
            self._uploads.release()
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
