"""The running site: it registers, takes tasks from its stream for its worker, and tidies up after them.

The times here are judgements, which trade noticing a change soon against idle work.
"""

import asyncio
import os
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import threadpoolctl
import uvloop

from fedeffect.identity.full_disk import run_despite_full_disk
from fedeffect.site.access.coordinators import Coordinators
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.copies import drop_copies, sweep_checks
from fedeffect.site.database import Database, DatabaseDamaged, set_aside
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.machine import Standing
from fedeffect.site.decisions.membership import Membership
from fedeffect.site.decisions.pause import Pause
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.events import Events, cause
from fedeffect.site.home import RecordLost, SiteHome
from fedeffect.site.release.catch_up import LogCatchUp
from fedeffect.site.release.gate import Envelope, Gate
from fedeffect.site.release.link import Link, Recalled, open_gate
from fedeffect.site.tasks import memory
from fedeffect.site.tasks.responder import Responder
from fedeffect.site.tasks.scheduler import Scheduler
from fedeffect.site.tasks.worker import Worker
from fedeffect.site.troubles import PASSING_FAULTS, TROUBLE, trouble_of
from fedeffect.support.checked import Damaged
from fedeffect.support.logs import log_as_json
from fedeffect.support.threads import Threads, bound_starts
from fedeffect.wire import api, routes, site_api
from fedeffect.wire.decisions import NOT_LEASED, Exchange, Exchanged, Size
from fedeffect.wire.dial import Dialler, Unreachable
from fedeffect.wire.endpoint import Rejected, Told

LOOP_THREADS = 6  # for the event loop's waits on the disk; Python's own number for two cores
TIDY_EVERY_S = 3.0
REVISABLE_EVERY_S = 600.0
PAUSE_S = 0.5
PAUSE_WHEN_REJECTED_S = 5.0
PAUSE_WHEN_RECALLED_S = 0.1
EXCHANGE_EVERY_S = 2.0
"""A site that has withdrawn does not poll. It exchanges its log instead, to hear of a rejoining that was made
on another machine, and because a network that is restored from a backup may have lost the withdrawal."""
AHEAD = "a coordinator runs an older release, so tasks wait until it is upgraded"
CAUSES: dict[Standing, str] = {
    "removed": "the network's operator has removed this site; to join again, restart the node or run "
    "`site rejoin`",
    "unconfirmed": "a decision of this hospital's may have been lost, as in a restore of the network; if "
    "this lasts, check policy.toml and run `site rejoin` to take part",
}


def serve(path: Path, refresh: bool) -> None:
    os.umask(0o077)
    home = SiteHome(path)
    log_as_json("site", home.credential().identity.name, "info")
    memory.keep_between_blocks()
    memory.settle()
    bound_starts()
    events = Events()
    if port := home.settings().metrics_port:
        events.serve_metrics(port)
    run_despite_full_disk(home, lambda: _run_node(home, events, refresh), meanwhile=lambda: _send_pause(home))


def _send_pause(home: SiteHome) -> None:
    """For a node that has no room to start."""

    async def send(body: bytes) -> None:
        async with Dialler(home) as dialler:
            await dialler.call(routes.DECISIONS, body)

    if body := Pause(home, DecisionStore(home)).owed():
        with suppress(Unreachable, Rejected):
            asyncio.run(send(body))


def _run_node(home: SiteHome, events: Events, refresh: bool) -> None:
    """A node that loses its record starts afresh, as it would after a crash, and so catches up."""
    while True:
        try:
            with open_gate(home) as (gate, database), threadpoolctl.threadpool_limits(1):
                node, refresh = SiteNode(home, gate, database, events, refresh), False
                uvloop.run(node.run_until_signalled())
                if DecisionStore(home).is_withdrawn():
                    drop_copies(home)
            break
        except* DatabaseDamaged:
            events.log("damaged", file=str(home.database_file))
            set_aside(home.database_file)
        except* RecordLost:
            events.log("damaged", file=str(home.log_file))


def _has_run(home: SiteHome, gate: Gate) -> bool:
    """Any of these may be all that a lost folder has left."""
    return (
        bool(gate.log.head.size) or home.decisions_file.exists() or any(home.snapshots_folder.glob("*.state"))
    )


def _starting_policy(home: SiteHome, gate: Gate) -> Policy:
    """A mistake in the policy stops a new site. One that has run starts with nothing allowed, and waits."""
    try:
        return home.policy()
    except PolicyError:
        if not _has_run(home, gate):
            raise
        return Policy()


class SiteNode:
    def __init__(
        self, home: SiteHome, gate: Gate, database: Database, events: Events, refresh: bool = False
    ) -> None:
        """Whoever starts a site for the first time says, as a `refresh` does, that its source is whole."""
        refresh = refresh or not (_has_run(home, gate) or home.manifest_file.exists())
        site, policy = home.credential().identity.name, _starting_policy(home, gate)
        self._home, self._gate, self._events = home, gate, events
        self._responder, self._scheduler = Responder(home, site, database, events, policy), Scheduler()
        self._dialler, self._catch_up = Dialler(home), LogCatchUp(gate, database)
        self._membership = Membership(home, events, self._exchange, self._note_standing)
        self._machine, self._is_withdrawn = self._membership.machine, self._membership.store.is_withdrawn
        self._in_force = self._membership.store.policy
        watch = self._machine.watch
        self._dialler.on_turned_away = lambda by, listed: watch.turned_away(by, listed, time.time())
        self._membership.store.reject(*self._responder.approvals.rejected_here())
        self._link = Link(home, gate, self._dialler, events, self._membership)
        self._may_answer = asyncio.Event()
        self._worker = Worker(
            home,
            gate,
            self._responder,
            self._scheduler,
            self._link,
            events,
            self._is_withdrawn,
            self._in_force,
            self._may_answer,
            self._declare,
        )
        self._approval = policy.approval
        self._troubles: dict[str, api.Trouble | None] = {}
        self._policy, self._offer = policy, self._first_offer(refresh)
        self._told: tuple[site_api.Registration, Policy] | None = None
        self._registering = asyncio.Lock()  # a poll and a task may both find a new offer
        self._entry, self._exchange_at = site_api.Entry(), 0.0
        self._standing: Standing = "behind"  # only until it has had any other
        self._cursor, self._ahead, self._term, self._term_began_at = "", False, 0, 0.0
        self._must_tidy = asyncio.Event()
        self._last: tuple[object, Envelope] | None = None
        self._disk_full_poll: Envelope | None = None
        self._paused_for: LocalLog | None = None
        self._open_studies = dict.fromkeys(self._responder.open_studies())
        self._finished: set[str] = set()
        self._revisable: dict[str, float] = {}
        """When to ask again about each published study whose table it keeps."""
        Coordinators(home).note_grant()

    def _first_offer(self, refresh: bool) -> site_api.Registration | None:
        """A bad table stops a new site, or one that was told to load it. Any other waits."""
        if self._is_withdrawn():
            return None
        try:
            if refresh:
                self._responder.loader.refresh()
            return self._responder.registration(self._home.policy())
        except (PolicyError, *PASSING_FAULTS) as error:
            trouble = self._troubles["tidying"] = trouble_of(error)
            has_run = _has_run(self._home, self._gate)
            if not (has_run or isinstance(error, Damaged)) or (
                refresh and trouble == "table" and self._responder.loader.source_is_there()
            ):
                raise
            self._events.log("trouble", doing="starting", cause=cause(error))
            return None

    async def run_until_signalled(self) -> None:
        asyncio.get_running_loop().set_default_executor(Threads(LOOP_THREADS, "loop"))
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
            loops.create_task(self._repeat("catching up", self._account))
            loops.create_task(self._repeat("tidying", self._tidy))
            loops.create_task(self._worker.run())

    async def _repeat(self, doing: str, step: Callable[[], Awaitable[None]]) -> None:
        trouble = None
        while True:
            try:
                await step()
                if trouble:
                    self._events.log("recovered", doing=doing)
                trouble = self._troubles[doing] = None
            except Recalled:
                await asyncio.sleep(PAUSE_WHEN_RECALLED_S)
            except TROUBLE as error:
                if trouble is not type(error):
                    self._events.log("trouble", doing=doing, cause=cause(error))
                trouble, self._troubles[doing] = type(error), trouble_of(error)
                await asyncio.sleep(PAUSE_WHEN_REJECTED_S if isinstance(error, Rejected) else PAUSE_S)

    async def _poll(self) -> None:
        """The poll is also the site's heartbeat, so nothing here waits for the worker."""
        try:
            await self._membership.agree()
            await self._prepare_pause()
            if self._membership.standing == "withdrawn":
                await self._stay_withdrawn()
                return
            await self._register()
            told: Told = await self._tell(poll := self._next_poll())
        except Unreachable:
            self._machine.lost_contact()
            raise
        except PASSING_FAULTS:
            if pause := self._membership.pause.owed():
                await self._dialler.call(routes.DECISIONS, pause)
            if self._disk_full_poll:
                await self._link.send(self._disk_full_poll)
            raise
        work = msgspec.json.decode(told.body, type=site_api.Work)
        self._machine.polled(work, time.time())
        self._note_standing()
        answered = [key for key, job in self._scheduler.jobs.items() if job.state in ("sending", "answered")]
        self._take(work, told.asked_at, poll)
        self._scheduler.keep_requests(told.requests)
        if told.asked_at < self._term_began_at:
            self._cursor = ""  # so that the next poll is answered at once
        elif self._membership.standing == "answering":
            self._catch_up.heard(work.horizon, self._scheduler.jobs, answered)
        await self._look_for_decisions()
        self._worker.waiting_to_seal.intersection_update(self._open_studies)
        await self._worker.note_waits_to_seal()
        self._worker.stirred.set()

    async def _prepare_pause(self) -> None:
        """Logs it while there is room."""
        if self._paused_for is not (agreed := self._membership.agreed):
            await asyncio.to_thread(
                self._membership.pause.prepare, agreed, lambda m: self._gate.release(m, self._policy).body
            )
            self._paused_for = agreed

    async def _exchange(self, exchange: Exchange) -> Exchanged:
        try:
            exchanged: Exchanged = await self._tell(exchange)
        except Rejected as error:
            if error.status == 404:
                raise Unreachable(AHEAD) from error
            raise
        return exchanged

    def _note_standing(self) -> None:
        """Lets tasks begin only while this machine has the lease, and knows all that the site has sent."""
        standing = self._membership.standing
        if standing == "answering" and self._term != self._machine.terms:
            self._term, self._term_began_at = self._machine.terms, time.monotonic()
            self._catch_up.contact_broke()
        if standing == "answering" and self._catch_up.done.is_set():
            self._may_answer.set()
        else:
            self._may_answer.clear()
        if standing == "withdrawn":
            self._drop_work()
        if standing not in (self._standing, "behind"):
            self._standing = standing
            if standing in CAUSES:
                self._events.log("trouble", doing="polling", cause=CAUSES[standing])
            else:
                self._events.log(standing)
            if self._offer is None:
                self._must_tidy.set()

    async def _register(self) -> None:
        async with self._registering:
            with suppress(PolicyError, Recalled):
                await self._register_if_new()

    async def _register_if_new(self) -> None:
        if self._offer is None or self._membership.standing != "answering":
            return
        if self._told == (offer := (self._offer, self._policy)):
            return
        if self._in_force() != self._policy:  # the offer is made afresh
            self._must_tidy.set()
            return
        try:
            registered: site_api.Registered = await self._tell(self._offer)
        except Rejected as error:
            if error.status == NOT_LEASED:  # which the next poll tells
                return
            raise
        if registered.withdrawn:
            return
        self._told, self._entry = offer, registered.entry
        await self._membership.note_registration(Size(rows=self._entry.rows, most_rows=self._entry.most_rows))
        self._events.log("registered")
        self._scheduler.look_again()
        # Nothing may be sent before it is logged, so this is logged now, for when the log has no room.
        poll = site_api.Poll(protocol=api.PROTOCOL, trouble="disk_full", node=self._machine.node)
        self._disk_full_poll = self._disk_full_poll or await asyncio.to_thread(
            self._gate.release, poll, self._policy
        )

    async def _declare(self) -> None:
        """Registers a table or a policy that has changed, before the first answer that rests on it."""
        if self._responder.table_is_new or self._in_force() != self._policy:
            await self._worker.call(self._make_offer)
        await self._register()

    def _next_poll(self) -> site_api.Poll:
        listed = {job.task.study for job in self._scheduler.jobs.values()}
        due = dict.fromkeys(study for study, at in self._revisable.items() if at < time.monotonic())
        resting = tuple(study for study in self._open_studies | due if study not in listed)
        return site_api.Poll(
            cursor=self._cursor,
            activity=self._scheduler.activity(time.monotonic()),
            pinned=resting[: api.MAX_PENDING_STUDIES],
            protocol=api.PROTOCOL,
            trouble=self._trouble(),
            node=self._machine.node,
            stands_by=self._standing == "standby",
        )

    def _trouble(self) -> api.Trouble | None:
        if self._standing == "unconfirmed":
            return "unconfirmed"
        if self._responder.loader.source_hangs:
            return "table"
        troubles = (trouble for doing, trouble in self._troubles.items() if doing != "polling")
        return next(filter(None, troubles), self._scheduler.trouble)

    async def _account(self) -> None:
        await self._catch_up.due.wait()
        if missing := await self._catch_up.run(self._tell, self._policy):
            self._events.log("record_lost", recovered=missing)
        self._note_standing()

    def _take(self, work: site_api.Work, asked_at: float, poll: site_api.Poll) -> None:
        self._cursor = work.cursor
        awaits_confirmation = work.era and not work.tally  # so it would refuse a registration
        if (not work.registered or work.entry != self._entry) and not awaits_confirmation:
            self._told = None  # as after a restore, an upgrade or another machine's turn
        if self._ahead != (ahead := work.protocol < api.PROTOCOL):
            self._events.log(
                "trouble" if ahead else "recovered", doing="polling", cause=AHEAD if ahead else None
            )
            self._ahead = ahead
        lacking = {(each.study, each.round) for each in poll.activity if each.state == "lacking"}
        uncovered = {(study, round) for study, round in lacking if study not in work.covered}
        self._scheduler.update(() if ahead else work.tasks, asked_at, uncovered, work.lease.log)
        self._scheduler.end({*work.finished}.difference(work.revisable))
        self._open_studies |= dict.fromkeys(task.study for task in work.tasks)
        for task in work.tasks:
            if self._revisable.pop(task.study, None):
                self._finished.discard(task.study)
        self._finished.update(work.finished)
        for study in work.finished:
            self._open_studies.pop(study, None)
            self._revisable.pop(study, None)
        self._revisable |= dict.fromkeys(work.revisable, time.monotonic() + REVISABLE_EVERY_S)
        self._events.last_contact.set_to_current_time()
        for state in ("queued", "computing", "sending", "held"):
            self._events.tasks.labels(state).set(len(self._scheduler.in_state(state)))

    async def _look_for_decisions(self) -> None:
        if held := self._scheduler.in_state("held"):
            waiting = await asyncio.to_thread(self._responder.approvals.waiting)
            before, self._approval = self._approval, self._in_force().approval
            for job in held:
                if job.task.study not in waiting or self._approval != before:
                    job.state = "queued"

    def _drop_work(self) -> None:
        self._scheduler.stop()
        self._finished.update(self._open_studies, self._revisable)
        self._revisable.clear()
        self._open_studies.clear()
        self._offer = self._told = None
        self._cursor, self._term = "", 0
        self._catch_up.due.clear()

    async def _stay_withdrawn(self) -> None:
        if not self._home.copies_gone_file.exists():
            self._must_tidy.set()
        await asyncio.sleep(PAUSE_S)
        if time.monotonic() >= self._exchange_at:
            self._exchange_at = time.monotonic() + EXCHANGE_EVERY_S
            self._machine.lost_contact()

    async def _tell(
        self, message: site_api.Registration | site_api.Poll | site_api.Enquiry | Exchange
    ) -> Any:
        """A message that repeats the last, as an idle site's poll does, is logged only the first time."""
        said = message, self._policy
        if (last := self._last) is None or last[0] != said:
            last = self._last = said, await asyncio.to_thread(self._gate.release, *said)
        try:
            return await self._link.send(last[1])
        except Rejected as error:
            if error.status == 403:
                self._machine.refused()
            raise

    async def _tidy(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(TIDY_EVERY_S):  # `wait_for` can swallow a cancellation
                await self._must_tidy.wait()
        self._must_tidy.clear()
        finished = set(self._finished)
        await self._worker.call(lambda: self._refresh(finished))
        self._finished -= finished

    def _refresh(self, finished: set[str]) -> None:
        """Notice a new table or policy, and delete what no study needs any more."""
        with self._responder.repairing():
            self._responder.forget(finished, self._revisable)
            self._responder.cores.rest()
            if not self._worker.in_hand:
                memory.give_back()
            self._catch_up.note_progress()
            if self._is_withdrawn():
                if self._worker.in_hand:  # they stop at their next block, and may write until then
                    return
                self._responder.drop_all_tables()
                self._home.copies_gone_file.touch()
                return
            sweep_checks(self._home)
            self._responder.loader.look_if_due(self._worker.aside)
            self._make_offer()
            self._responder.drop_old_tables(self._revisable)

    def _make_offer(self) -> None:
        if not self._is_withdrawn():
            policy = self._in_force()
            self._policy, self._offer = policy, self._responder.registration(policy)
