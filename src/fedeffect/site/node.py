"""The running site: three loops that poll for tasks, do them off the event loop, and tidy up."""

import asyncio
import signal
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import threadpoolctl
import uvloop

from fedeffect.site.database import Database
from fedeffect.site.events import Events
from fedeffect.site.gate import Gate, Outgoing, Parcel, Refusal, Withdrawal
from fedeffect.site.home import SiteHome
from fedeffect.site.link import Link, open_gate
from fedeffect.site.policy import Policy, PolicyError
from fedeffect.site.responder import PASSING_FAULTS, Held, Responder
from fedeffect.site.scheduler import Job, Scheduler
from fedeffect.site.workspaces import Abandoned
from fedeffect.wire import api
from fedeffect.wire.dial import Dialler, Rejected, Unreachable

T = TypeVar("T")

TIDY_EVERY_S = 2.0
PAUSE_S = 0.5
FAULTS_BEFORE_DECLINING = 8
"""With the scheduler's doubling waits, about a minute."""
UPLOADS_AT_ONCE = 4

_TROUBLE = (Unreachable, Rejected, PolicyError, msgspec.DecodeError, *PASSING_FAULTS)


def serve(path: Path) -> None:
    home = SiteHome(path)
    with open_gate(home) as (gate, database), threadpoolctl.threadpool_limits(1):
        node = Node(home, gate, database)
        if port := home.settings().metrics_port:
            node.events.serve_metrics(port)
        uvloop.run(_until_signalled(node))


async def _until_signalled(node: "Node") -> None:
    running = asyncio.create_task(node.run())
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, running.cancel)
    with suppress(asyncio.CancelledError):
        await running


class Node:
    def __init__(self, home: SiteHome, gate: Gate, database: Database) -> None:
        """Reads the policy and the table, so that a fault in either stops the node before it joins."""
        self._home, self._gate, self._site = home, gate, home.credential().identity.name
        self.events = Events(self._site)
        self._responder = Responder(home, self._site, database, self.events)
        self._scheduler = Scheduler()
        self._offer = self._read_offer()
        self._told: object = None
        self._cursor = ""
        self._last_poll: tuple[api.Poll, Parcel] | None = None
        self._open_studies = dict.fromkeys(
            [*self._responder.pins.studies(), *self._responder.approvals.waiting()]
        )
        self._finished: set[str] = set()
        self._troubles: dict[str, str] = {}
        self._stirred = asyncio.Event()
        self._uploads = asyncio.Semaphore(UPLOADS_AT_ONCE)
        self._worker = ThreadPoolExecutor(1, "responder")

    async def run(self) -> None:
        """Until cancelled. Then the task in hand stops at its next block of rows."""
        self.events.log("started")
        try:
            async with Dialler(self._home) as dialler, asyncio.TaskGroup() as self._tasks:
                self._link = Link(self._site, dialler)
                self._tasks.create_task(self._repeat("polling", self._poll))
                self._tasks.create_task(self._repeat("working", self._work))
                self._tasks.create_task(self._repeat("tidying", self._tidy))
        finally:
            self._scheduler.update((), time.monotonic())
            await asyncio.to_thread(self._worker.shutdown, cancel_futures=True)
            self.events.log("stopped")

    async def _repeat(self, doing: str, step: Callable[[], Coroutine[Any, Any, None]]) -> None:
        while True:
            try:
                await step()
                if self._troubles.pop(doing, None):
                    self.events.log("recovered", doing=doing)
            except _TROUBLE as error:
                if self._troubles.get(doing) != type(error).__name__:
                    self.events.log("trouble", doing=doing, cause=str(error))
                self._troubles[doing] = type(error).__name__
                await asyncio.sleep(PAUSE_S)

    async def _poll(self) -> None:
        if self._home.withdrawn_file.exists():
            return await self._stay_withdrawn()
        if self._told != (offer := self._offer):
            await self._send(await self._release(offer[0]))
            self._told = offer
            self.events.log("registered")
        parcel = await self._poll_parcel()
        asked_at = time.monotonic()
        work: api.Work = await self._send(parcel)
        self._cursor = work.cursor
        if not work.registered:
            self._told = None
        self._scheduler.update(work.tasks, asked_at)
        self._finished.update(work.finished)
        for study in work.finished:
            self._open_studies.pop(study, None)
        await self._look_for_decisions()
        self._stirred.set()
        self.events.last_contact.set_to_current_time()
        for state in ("queued", "computing", "held"):
            self.events.tasks.labels(state).set(len(self._scheduler.in_state(state)))
        return None

    async def _poll_parcel(self) -> Parcel:
        """An idle site repeats one poll, so it is logged once and not every few seconds."""
        listed = {job.task.study for job in self._scheduler.jobs.values()}
        resting = tuple(study for study in self._open_studies if study not in listed)
        poll = api.Poll(
            cursor=self._cursor,
            activity=self._scheduler.activity(),
            pinned=resting[: api.MAX_PENDING_STUDIES],
        )
        if self._last_poll is None or self._last_poll[0] != poll:
            self._last_poll = (poll, await self._release(poll))
        return self._last_poll[1]

    async def _stay_withdrawn(self) -> None:
        self._scheduler.update((), time.monotonic())
        if self._told != Withdrawal():
            await self._send(await self._release(Withdrawal()))
            self._told, self._cursor = Withdrawal(), ""
            self._finished.update(self._open_studies)
            self._open_studies.clear()
            self.events.log("withdrawn")
        await asyncio.sleep(PAUSE_S)

    async def _look_for_decisions(self) -> None:
        if held := self._scheduler.in_state("held"):
            waiting = await asyncio.to_thread(self._responder.approvals.waiting)
            for job in held:
                if job.task.study not in waiting or not self._offer[1].approval.holds(job.task.owner):
                    job.state = "queued"

    async def _work(self) -> None:
        async with self._uploads:  # finished summaries must not pile up in memory behind a slow link
            job = self._scheduler.take(time.monotonic())
        if job is None:
            self._stirred.clear()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._stirred.wait(), PAUSE_S if self._scheduler.jobs else None)
            return
        self._open_studies[job.task.study] = None
        try:
            request = await self._link.request(job.task)
            parcel = await self._on_worker(lambda: self._compute(job, request))
        except Abandoned:
            self.events.log("abandoned", study=job.task.study, round=job.task.round)
        except Held:
            job.state = "held"
            self.events.log("held", study=job.task.study, analyst=job.task.owner)
        except _TROUBLE as error:
            self._scheduler.put_back(job, "queued", time.monotonic())
            self.events.log("retrying", study=job.task.study, round=job.task.round, cause=str(error))
        else:
            await self._uploads.acquire()
            self._tasks.create_task(self._deliver(job, parcel)).add_done_callback(
                lambda _: self._uploads.release()
            )
        finally:
            self._scheduler.charge(job, time.monotonic() - job.began_at)
            self.events.busy_seconds.inc(time.monotonic() - job.began_at)

    def _compute(self, job: Job, request: bytes) -> Parcel:
        def wanted() -> bool:
            return job.wanted and not self._home.withdrawn_file.exists()

        task, policy = job.task, self._home.policy()
        try:
            self._responder.make_room(policy)
            answer = self._responder.respond(task, request, policy, wanted)
        except PASSING_FAULTS:
            job.faults += 1
            if job.faults < FAULTS_BEFORE_DECLINING:
                raise
            answer = Refusal(
                task, task.pin, "declined", "The site cannot read its table or write to its disk."
            )
        if not wanted():
            raise Abandoned
        if (latest := self._home.policy()).release != policy.release:
            raise PolicyError("the release limits changed during the task")
        return self._gate.release(answer, latest)

    async def _deliver(self, job: Job, parcel: Parcel) -> None:
        """Whatever happens, the answer goes again only if the task is still listed after a wait."""
        try:
            outcome = (await self._send(parcel)).outcome
        except _TROUBLE as error:
            outcome = str(error)
        self._scheduler.put_back(job, "answered", time.monotonic())
        self.events.log(
            parcel.kind,
            study=job.task.study,
            round=job.task.round,
            note=parcel.note,
            bytes=len(parcel.body),
            seconds=round(time.monotonic() - job.began_at, 3),
            outcome=outcome,
        )

    async def _tidy(self) -> None:
        """Notice a new table or policy, and delete what no study needs any more."""
        await asyncio.sleep(TIDY_EVERY_S)
        finished = set(self._finished)
        await self._on_worker(lambda: self._responder.forget(finished))
        self._finished -= finished
        if self._home.withdrawn_file.exists():
            await self._on_worker(self._responder.drop_all_tables)
        else:
            self._offer = await self._on_worker(self._read_offer)
            await self._on_worker(self._responder.drop_old_tables)

    def _read_offer(self) -> tuple[api.Registration, Policy]:
        policy = self._home.policy()
        return self._responder.registration(policy), policy

    async def _on_worker(self, call: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._worker, call)

    async def _release(self, outgoing: Outgoing) -> Parcel:
        return await asyncio.to_thread(self._gate.release, outgoing, self._offer[1])

    async def _send(self, parcel: Parcel) -> Any:
        reply = await self._link.send(parcel)
        self.events.sent_bytes.labels(parcel.kind).inc(len(parcel.body))
        return reply
