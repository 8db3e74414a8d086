"""Sites that cost next to nothing. Many hold copies of one table, and compute each answer once between them.

Each has its own certificate, connections, noise, masks and envelopes, so a coordinator does all that it would
for a real site. None keeps a log, a budget or a snapshot.
"""

import asyncio
import json
import random
import shutil
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

from cachetools import LRUCache
from msgspec.json import decode
from msgspec.structs import replace

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.disclosure.sealing.envelopes import Scope, address_sections
from fedeffect.exact.message import Message
from fedeffect.identity.home import Home
from fedeffect.messages import pooled
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.sections import asked_of
from fedeffect.messages.summaries import has_sums, labels_of
from fedeffect.site import answers, catalogue
from fedeffect.site.access.budget import opened_in
from fedeffect.site.tasks.stopwatch import coarse_s
from fedeffect.study.table import Table
from fedeffect.wire import api, routes, site_api
from fedeffect.wire.committee import Committee, Parcel
from fedeffect.wire.decisions import Exchange
from fedeffect.wire.dial import Dialler, Rejected
from fedeffect.wire.stream import ANSWERS_AT_ONCE

Habit = Literal["healthy", "slow", "down"]
"""A slow site takes `SLOW_S` over each task. One that is down registers, and is never heard again."""

SLOW_S = 10.0
JOINING_A_SECOND = 200
PATIENCE_S = 1e6
REQUESTS_KEPT = 128

_computing = ThreadPoolExecutor(1)
_requests: LRUCache[str, Message] = LRUCache(REQUESTS_KEPT)


class SharedTable:
    def __init__(self, table: Table, folder: Path) -> None:
        self._table, self._folder, self._store = table, folder, WorkStore()
        self._limits = Limits(secret=folder.name)
        self._drafts: LRUCache[object, asyncio.Future[Draft]] = LRUCache(REQUESTS_KEPT)
        columns = tuple(table.kinds)
        self.registration = catalogue.registration(table, columns, columns, self._limits, Workspace(folder))

    async def draft(self, task: site_api.Task, request: Message, site: str) -> Draft:
        sections = asked_of(request, site)
        is_speaker = task.step == "learn" and any(pooled.open_shapes(its, site) for its in sections.values())
        key = task.request, is_speaker, *sections
        if key not in self._drafts:
            workspace = Workspace(self._folder / task.study, store=self._store)
            work = _computing.submit(answers.answer, request, site, self._table, self._limits, workspace)
            self._drafts[key] = asyncio.wrap_future(work)
            if task.final:
                _computing.submit(shutil.rmtree, workspace.folder, ignore_errors=True)
        return await asyncio.shield(self._drafts[key])


@dataclass(frozen=True)
class Copy:
    home: Home
    table: str
    habit: Habit

    @property
    def name(self) -> str:
        return self.home.path.name


class _Site:
    def __init__(self, copy: Copy, table: SharedTable, dialler: Dialler) -> None:
        self._name, self._habit, self._table, self._dialler = copy.name, copy.habit, table, dialler
        self._limits = Limits(secret=copy.name)
        self._committee = Committee()
        self._turns = asyncio.Semaphore(ANSWERS_AT_ONCE)
        self._jobs: dict[tuple[str, int], asyncio.Task[None]] = {}
        self._activity: dict[tuple[str, int], site_api.Activity] = {}
        self._answered_at: dict[tuple[str, int], float] = {}
        self._dawdling_since: dict[tuple[str, int], float] = {}

    async def run(self) -> None:
        await self._dialler.call(routes.REGISTER, replace(self._table.registration, table=self._name))
        cursor, fork = "", None
        async with asyncio.TaskGroup() as group:
            while self._habit != "down":
                poll = site_api.Poll(
                    cursor=cursor, activity=self._told(), protocol=api.PROTOCOL, node=self._name
                )
                told = await self._dialler.poll(poll)
                work = decode(told.body, type=site_api.Work)
                if work.may_be_old and fork not in (None, work.fork):  # every coordinator has restarted
                    await self._dialler.call(routes.DECISIONS, Exchange(has_run_on=True))
                cursor, fork = work.cursor, work.fork
                tasks = {(task.study, task.round): task for task in work.tasks}
                for key in [key for key in self._jobs if self._is_over(key, key in tasks, told.asked_at)]:
                    self._jobs.pop(key).cancel()
                    self._activity.pop(key, None)
                    self._answered_at.pop(key, None)
                for key, task in tasks.items():
                    if key not in self._jobs:
                        self._note(task, "queued")
                        self._jobs[key] = group.create_task(self._do(task, told.requests.get(task.request)))

    def _is_over(self, key: tuple[str, int], is_listed: bool, asked_at: float) -> bool:
        """An answer on its way is left to arrive, and one that is still wanted afterwards is sent again."""
        if key in self._answered_at:
            return self._answered_at[key] < asked_at
        return not is_listed and self._activity[key].state != "sending"

    def _told(self) -> tuple[site_api.Activity, ...]:
        """Only a slow site's delay counts as computing. The rest is the queue of this process."""
        now = time.monotonic()
        return tuple(
            replace(activity, computed_s=coarse_s(now - self._dawdling_since.get(key, now)))
            for key, activity in self._activity.items()
        )

    async def _dawdle(self, task: site_api.Task) -> float:
        if self._habit != "slow":
            return 0.0
        self._dawdling_since[task.study, task.round] = time.monotonic()
        try:
            return await asyncio.sleep(SLOW_S, SLOW_S)
        finally:
            del self._dawdling_since[task.study, task.round]

    def _note(self, task: site_api.Task, state: Literal["queued", "computing", "sending"]) -> None:
        self._activity[task.study, task.round] = site_api.Activity(
            study=task.study, round=task.round, state=state
        )

    async def _do(self, task: site_api.Task, carried: bytes | None) -> None:
        round = {"study": task.study, "round": task.round, "request": task.request}
        source = {"pin": task.study, "table": self._name}
        async with self._turns:
            began = time.time()
            with suppress(Rejected):
                body = site_api.unzipped(carried) or await self._dialler.fetch(routes.REQUEST, **round)
                if task.committee != self._committee.digest:
                    self._committee = await self._dialler.call(routes.COMMITTEE)
                if task.request not in _requests:
                    _requests[task.request] = Message.decode(body)
                self._note(task, "computing")
                fetched = time.time()
                source["computed_s"] = str(await self._dawdle(task))
                route, answer, query = await self._answer(task, _requests[task.request])
                self._note(task, "sending")
                ready = time.time()
                await self._dialler.call(route, answer, source | query, **round)
                if isinstance(answer, bytes):
                    self._log(task, answer, began, fetched, ready)
        del self._activity[task.study, task.round]
        self._answered_at[task.study, task.round] = time.monotonic()

    def _log(self, task: site_api.Task, body: bytes, began: float, fetched: float, ready: float) -> None:
        """The line that a real site would write."""
        now = datetime.now(UTC)
        spans = {"seconds": now.timestamp() - began, "computed_s": ready - fetched}
        spans["sending_s"] = now.timestamp() - ready
        facts = {"study": task.study, "round": task.round, "site": self._name, "bytes": len(body)}
        facts |= {name: round(seconds, 3) for name, seconds in spans.items()} | {"time": now.isoformat()}
        print(json.dumps({"event": "summary", "level": "INFO", **facts}), flush=True)

    async def _answer(
        self, task: site_api.Task, request: Message
    ) -> tuple[routes.Route, bytes | site_api.Refusal, dict[str, str]]:
        try:
            draft = await self._table.draft(task, request, self._name)
        except NotEstimable as error:
            refusal = site_api.Refusal(
                status="not_estimable", reason=str(error), cohort_rows=error.cohort_rows
            )
            return routes.REFUSE, refusal, {}
        summary = outgoing(request, self._name, draft, self._limits).summary
        body = summary.encode()
        if not has_sums(request):
            return routes.SUMMARY, body, {}
        committee = self._committee
        scope = Scope(task.study, task.request, committee.era, opened_in(task, request))
        labels = labels_of(request, self._name, summary)
        envelopes = address_sections(scope, labels, self._limits.secret, committee.keys)
        return routes.SUMMARY, body, {"parcel": Parcel(committee.digest, envelopes).encode()}


async def play(copies: Sequence[Copy], tables: dict[str, SharedTable], crowd: int) -> None:
    """Until cancelled. `crowd` is the number of sites in all processes."""

    async def join(copy: Copy) -> None:
        await asyncio.sleep(random.uniform(0, crowd / JOINING_A_SECOND))
        async with Dialler(copy.home, PATIENCE_S) as dialler:
            await _Site(copy, tables[copy.table], dialler).run()

    await asyncio.gather(*map(join, copies))
