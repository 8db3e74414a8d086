"""The running site: it registers, polls for tasks for its worker, and tidies up after them."""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import threadpoolctl
import uvloop

from fedeffect.site import memory
from fedeffect.site.database import Database
from fedeffect.site.events import Events, cause
from fedeffect.site.gate import Gate, Parcel, Withdrawal
from fedeffect.site.home import SiteHome
from fedeffect.site.link import Link, open_gate
from fedeffect.site.policy import Policy
from fedeffect.site.responder import Responder
from fedeffect.site.scheduler import Scheduler
from fedeffect.site.worker import TROUBLE, Worker
from fedeffect.wire import api
from fedeffect.wire.dial import Dialler, Rejected
from fedeffect.wire.logs import log_as_json
from fedeffect.wire.room import run_with_room

TIDY_EVERY_S = 3.0
PAUSE_S = 0.5
PAUSE_WHEN_REJECTED_S = 5.0
AHEAD = "a coordinator runs an older release, so tasks wait until it is upgraded"


def serve(path: Path) -> None:
    home = SiteHome(path)
    log_as_json("site", home.credential().identity.name, "info")
    memory.keep_between_blocks()
    run_with_room(home, lambda: _run_node(home))


def _run_node(home: SiteHome) -> None:
    with open_gate(home) as (gate, database), threadpoolctl.threadpool_limits(1):
        uvloop.run(Node(home, gate, database).run_until_signalled())


class Node:
    def __init__(self, home: SiteHome, gate: Gate, database: Database) -> None:
        """Reads the policy and the table, so that a fault in either stops the node before it joins."""
        site = home.credential().identity.name
        self._home, self._gate, self._events = home, gate, Events()
        self._responder, self._scheduler = Responder(home, site, database, self._events), Scheduler()
        self._dialler = Dialler(home)
        self._link = Link(site, self._dialler, self._events)
        self._worker = Worker(home, gate, self._responder, self._scheduler, self._link, self._events)
        self._offer = self._read_offer()
        self._told: tuple[api.Registration, Policy] | Withdrawal | None = None
        self._cursor, self._ahead = "", False
        self._last: tuple[object, Parcel] | None = None
        self._open_studies = dict.fromkeys(self._responder.open_studies())
        self._finished: set[str] = set()
        if port := home.settings().metrics_port:
            self._events.serve_metrics(port)

    async def run_until_signalled(self) -> None:
        running = asyncio.create_task(self._run())
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, running.cancel)
        self._events.log("started")
        with suppress(asyncio.CancelledError):
            await running
        self._events.log("stopped")

    async def _run(self) -> None:
        async with self._dialler, asyncio.TaskGroup() as loops:
            loops.create_task(self._repeat("polling", self._poll))
            loops.create_task(self._repeat("tidying", self._tidy))
            loops.create_task(self._worker.run())

    async def _repeat(self, doing: str, step: Callable[[], Awaitable[None]]) -> None:
        trouble = None
        while True:
            try:
                await step()
                if trouble:
                    self._events.log("recovered", doing=doing)
                trouble = None
            except TROUBLE as error:
                if trouble is not type(error):
                    self._events.log("trouble", doing=doing, cause=cause(error))
                trouble = type(error)
                await asyncio.sleep(PAUSE_WHEN_REJECTED_S if isinstance(error, Rejected) else PAUSE_S)

    async def _poll(self) -> None:
        """The poll is also the site's heartbeat, so nothing here waits for the worker."""
        if self._home.withdrawn_file.exists():
            await self._stay_withdrawn()
            return
        if self._told != (offer := self._offer):
            await self._tell(offer[0])
            self._told = offer
            self._events.log("registered")
        listed = {job.task.study for job in self._scheduler.jobs.values()}
        resting = tuple(study for study in self._open_studies if study not in listed)
        activity, pinned = self._scheduler.activity(), resting[: api.MAX_PENDING_STUDIES]
        asked_at = time.monotonic()
        poll = api.Poll(cursor=self._cursor, activity=activity, pinned=pinned, protocol=api.PROTOCOL)
        work: api.Work = await self._tell(poll)
        self._take(work, asked_at)
        await self._look_for_decisions()
        self._worker.stirred.set()

    def _take(self, work: api.Work, asked_at: float) -> None:
        self._cursor = work.cursor
        if not work.registered:
            self._told = None
        if self._ahead != (ahead := work.protocol < api.PROTOCOL):
            self._events.log(
                "trouble" if ahead else "recovered", doing="polling", cause=AHEAD if ahead else None
            )
            self._ahead = ahead
        self._scheduler.update(() if ahead else work.tasks, asked_at)
        self._open_studies |= dict.fromkeys(task.study for task in work.tasks)
        self._finished.update(work.finished)
        for study in work.finished:
            self._open_studies.pop(study, None)
        self._events.last_contact.set_to_current_time()
        for state in ("queued", "computing", "held"):
            self._events.tasks.labels(state).set(len(self._scheduler.in_state(state)))

    async def _look_for_decisions(self) -> None:
        if held := self._scheduler.in_state("held"):
            waiting = await asyncio.to_thread(self._responder.approvals.waiting)
            approval = self._home.policy().approval
            for job in held:
                if job.task.study not in waiting or not approval.holds(job.task.owner):
                    job.state = "queued"

    async def _stay_withdrawn(self) -> None:
        self._scheduler.update((), time.monotonic())
        self._finished.update(self._open_studies)
        self._open_studies.clear()
        if self._told != Withdrawal():
            await self._tell(Withdrawal())
            self._told, self._cursor = Withdrawal(), ""
            self._events.log("withdrawn")
        await asyncio.sleep(PAUSE_S)

    async def _tell(self, message: api.Registration | api.Poll | Withdrawal) -> Any:
        """A message that repeats the last, as an idle site's poll does, is logged only the first time."""
        policy = self._offer[1]
        if self._last is None or self._last[0] != (message, policy):
            self._last = (message, policy), await asyncio.to_thread(self._gate.release, message, policy)
        return await self._link.send(self._last[1])

    async def _tidy(self) -> None:
        await asyncio.sleep(TIDY_EVERY_S)
        finished = set(self._finished)
        await self._worker.call(lambda: self._refresh(finished))
        self._finished -= finished

    def _refresh(self, finished: set[str]) -> None:
        """Notice a new table or policy, and delete what no study needs any more."""
        self._responder.forget(finished)
        self._responder.cores.rest()
        if self._home.withdrawn_file.exists():
            self._responder.drop_all_tables()
        else:
            self._offer = self._read_offer()
            self._responder.drop_old_tables()

    def _read_offer(self) -> tuple[api.Registration, Policy]:
        policy = self._home.policy()
        return self._responder.registration(policy), policy
