"""The running site: it registers, polls for tasks for its worker, and tidies up after them.

The times here are judgements, which trade noticing a change soon against idle work.
"""

import asyncio
import os
import secrets
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import threadpoolctl
import uvloop
from cachetools import TTLCache
from msgspec.structs import replace

from fedeffect.identity.full_disk import run_despite_full_disk
from fedeffect.site.access.last_word import LastWord
from fedeffect.site.access.policy import Policy, PolicyError
from fedeffect.site.copies import drop_copies, sweep_checks
from fedeffect.site.database import Database, DatabaseDamaged, set_aside
from fedeffect.site.events import Events, cause
from fedeffect.site.home import RecordLost, SiteHome
from fedeffect.site.release.catch_up import LogCatchUp
from fedeffect.site.release.gate import EnquiryFromOutside, Envelope, Gate, Withdrawal
from fedeffect.site.release.link import Link, Recalled, open_gate
from fedeffect.site.tasks import memory
from fedeffect.site.tasks.responder import Responder
from fedeffect.site.tasks.scheduler import Scheduler
from fedeffect.site.tasks.worker import Worker
from fedeffect.site.troubles import PASSING_FAULTS, TROUBLE, trouble_of
from fedeffect.support.checked import Damaged
from fedeffect.support.logs import log_as_json
from fedeffect.support.threads import Threads, bound_starts
from fedeffect.wire import api, site_api
from fedeffect.wire.dial import Dialler
from fedeffect.wire.endpoint import Rejected

LOOP_THREADS = 6  # for the event loop's waits on the disk; Python's own number for two cores
TIDY_EVERY_S = 3.0
PAUSE_S = 0.5
PAUSE_WHEN_REJECTED_S = 5.0
PAUSE_WHEN_RECALLED_S = 0.1
WITHDRAW_EVERY_S = 5.0
"""A site that has withdrawn says so again, since a network that is restored from a backup may not know."""
BREAK_S = 20.0
"""A gap between answered polls that counts as a break in contact. A poll is held for half of this at most."""
TWIN_S, TWIN_ENTRIES = 3600.0, 64
"""How long another copy's registration is left standing, since that copy may have gone; and how many."""
AHEAD = "a coordinator runs an older release, so tasks wait until it is upgraded"
REMOVED = "the network's operator has removed this site; to join again, restart the node or run `site rejoin`"


def serve(path: Path) -> None:
    os.umask(0o077)
    home = SiteHome(path)
    log_as_json("site", home.credential().identity.name, "info")
    memory.keep_between_blocks()
    memory.settle()
    bound_starts()
    events = Events()
    if port := home.settings().metrics_port:
        events.serve_metrics(port)
    run_despite_full_disk(home, lambda: _run_node(home, events))


def _run_node(home: SiteHome, events: Events) -> None:
    """A node that loses its record starts afresh, as it would after a crash, and so catches up."""
    while True:
        try:
            with open_gate(home) as (gate, database), threadpoolctl.threadpool_limits(1):
                uvloop.run(SiteNode(home, gate, database, events).run_until_signalled())
                if home.withdrawn_file.exists():
                    drop_copies(home)
            break
        except* DatabaseDamaged:
            events.log("damaged", file=str(home.database_file))
            set_aside(home.database_file)
        except* RecordLost:
            events.log("damaged", file=str(home.log_file))


def _starting_policy(home: SiteHome, gate: Gate) -> Policy:
    """A mistake in the policy stops a new site. One that has run starts with nothing allowed, and waits."""
    try:
        return home.policy()
    except PolicyError:
        if not gate.log.head.size:
            raise
        return Policy()


class SiteNode:
    def __init__(self, home: SiteHome, gate: Gate, database: Database, events: Events) -> None:
        site, policy = home.credential().identity.name, _starting_policy(home, gate)
        self._home, self._gate, self._events = home, gate, events
        self._responder, self._scheduler = Responder(home, site, database, events, policy), Scheduler()
        self._dialler, self._catch_up = Dialler(home), LogCatchUp(gate, database)
        self._link, self._last_word = Link(home, gate, self._dialler, events), LastWord(home)
        self._worker = Worker(
            home,
            gate,
            self._responder,
            self._scheduler,
            self._link,
            events,
            self._catch_up.done,
            self._declare,
        )
        self._approval, self._node = policy.approval, secrets.token_hex(8)
        self._troubles: dict[str, api.Trouble | None] = {}
        self._policy, self._offer = policy, self._first_offer()
        self._told: tuple[site_api.Registration, Policy] | Withdrawal | None = None
        self._told_alone: tuple[Policy | None, site_api.Entry] | None = (
            None  # the last policy sent with no offer
        )
        self._kept: dict[str, tuple[int, str]] | None = None  # the policies that its last withdrawal found
        self._held = site_api.Entry()  # the network's latest record, whoever made it
        self._registering = asyncio.Lock()  # a poll and a task may both find a new offer
        self._entry, self._withdraw_at = site_api.Entry(), 0.0
        self._replaced: TTLCache[str, bool] = TTLCache(TWIN_ENTRIES, TWIN_S)
        self._seen: int | None = None  # the number of its latest record, unless contact has broken since
        self._removed_at: tuple[str | None] | None = None  # its last rejoining, when it saw itself removed
        self._cursor, self._ahead, self._heard_at = "", False, time.time()
        self._is_behind, self._must_tidy = asyncio.Event(), asyncio.Event()
        self._last: tuple[object, Envelope] | None = None
        self._disk_full_poll: Envelope | None = None
        self._open_studies = dict.fromkeys(self._responder.open_studies())
        self._finished: set[str] = set()

    def _first_offer(self) -> site_api.Registration | None:
        """The first registration. A bad table stops a new site; one that has run waits for a
        missing table."""
        if self._home.withdrawn_file.exists():
            return None
        try:
            return self._responder.registration(self._home.policy())
        except (PolicyError, *PASSING_FAULTS) as error:
            trouble = self._troubles["tidying"] = trouble_of(error)
            has_run = self._gate.log.head.size or any(self._home.snapshots_folder.glob("*.state"))
            if not (has_run or isinstance(error, Damaged)) or (
                trouble == "table" and self._responder.table_is_there()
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
            await self._register()
            if self._home.withdrawn_file.exists():
                await self._stay_withdrawn()
                return
            asked_at = time.monotonic()
            work: site_api.Work = await self._tell(self._next_poll())
        except PASSING_FAULTS:
            if self._disk_full_poll and not self._home.withdrawn_file.exists():
                await self._link.send(self._disk_full_poll)
            raise
        self._take(work, asked_at)
        await self._look_for_decisions()
        self._worker.stirred.set()

    async def _register(self) -> None:
        async with self._registering:
            await self._register_if_new()
            if self._troubles.get("tidying") == "table" or self._responder.table_hangs or self._is_removed():
                with suppress(PolicyError, Recalled):
                    await self._register_policy()
            else:
                self._told_alone = None

    async def _register_policy(self) -> None:
        """A site that is removed or lacks its table makes no offer, but the network must keep its policy."""
        held = self._held
        if self._home.withdrawn_file.exists() or self._told_alone == (self._home.policy(), held):
            return
        if not self._home.policy_is_fresh():
            self._told_alone = await self._send_policy(site_api.Enquiry(policy_only=True)), held

    async def _send_policy(self, enquiry: site_api.Enquiry) -> Policy | None:
        """Returns the policy, unless it has just made a record, which a restore may lose before any poll."""
        received = await self._enquire(enquiry)
        sealed = await asyncio.to_thread(self._last_word.sealed, policy := self._home.policy())
        is_new = sealed != received.policy
        if is_new and (await self._enquire(replace(enquiry, policy=sealed))).policy == sealed:
            self._events.log("policy_registered")
            return None
        return policy

    async def _register_if_new(self) -> None:
        if self._offer is None or self._is_removed() or self._home.withdrawn_file.exists():
            return
        rejoin, at = self._home.rejoining()
        registration = self._naming_withdrawals(replace(self._offer, rejoin=rejoin, rejoined_at=at))
        if self._told == (offer := (registration, self._policy)):
            return
        try:
            may_be_behind = not isinstance(self._told, tuple) or self._told[1] != offer[1]
            enquiry = site_api.Enquiry(policy_only=True, rejoin=rejoin, rejoined_at=at)
            if may_be_behind and (received := await self._enquire(enquiry)).withdrawn:
                self._withdraw_again(rejoin, received.left_at)
                return
            if self._home.policy() != offer[1]:  # the offer is made afresh at the next tidying
                return
            sealed = await asyncio.to_thread(self._last_word.sealed, offer[1])
            registered: site_api.Registered = await self._tell(replace(offer[0], policy=sealed))
        except (PolicyError, Recalled):
            return
        if registered.withdrawn:
            self._withdraw_again(rejoin, registered.left_at)
            return
        if rejoin and registered.left_at not in (0, registration.left_at, *registration.left_before):
            with suppress(OSError):  # it only guards against a restore
                self._home.note_ended(registered.left_at)
                offer = self._naming_withdrawals(registration), offer[1]  # the network has it already
        self._told, self._entry, self._seen = offer, registered.entry, registered.entry.number
        self._events.log("registered")
        self._scheduler.look_again()
        # Nothing may be sent before it is logged, so this is logged now, for when the log has no room.
        poll = site_api.Poll(protocol=api.PROTOCOL, trouble="disk_full", node=self._node)
        self._disk_full_poll = self._disk_full_poll or await asyncio.to_thread(
            self._gate.release, poll, self._policy
        )

    def _naming_withdrawals(self, registration: site_api.Registration) -> site_api.Registration:
        last, *before = self._home.ended_withdrawals() or [0]
        return replace(registration, left_at=last, left_before=tuple(before))

    def _withdraw_again(self, spent_rejoin: str | None, left_at: int) -> None:
        if spent_rejoin == self._home.last_rejoin() and not self._home.withdrawn_file.exists():
            self._home.withdraw(left_at)

    async def _declare(self) -> None:
        """Registers a table or a policy that has changed, before the first answer that rests on it."""
        if self._responder.table_is_new or self._home.policy() != self._policy:
            await self._worker.call(self._make_offer)
        await self._register()

    def _next_poll(self) -> site_api.Poll:
        listed = {job.task.study for job in self._scheduler.jobs.values()}
        resting = tuple(study for study in self._open_studies if study not in listed)
        troubles = (trouble for doing, trouble in self._troubles.items() if doing != "polling")
        return site_api.Poll(
            cursor=self._cursor,
            activity=self._scheduler.activity(time.monotonic()),
            pinned=resting[: api.MAX_PENDING_STUDIES],
            protocol=api.PROTOCOL,
            trouble="table"
            if self._responder.table_hangs
            else next(filter(None, troubles), self._scheduler.trouble),
            node=self._node,
        )

    async def _account(self) -> None:
        await self._is_behind.wait()
        if self._home.withdrawn_file.exists():
            self._is_behind.clear()
            return
        if missing := await self._catch_up.run(self._enquire, self._policy):
            self._events.log("record_lost", recovered=missing)
        self._is_behind.clear()

    async def _enquire(self, enquiry: site_api.Enquiry) -> site_api.Received:
        received: site_api.Received = await self._tell(replace(enquiry, key=self._last_word.key()))
        if await asyncio.to_thread(self._last_word.catch_up, received.policy):
            self._events.log("policy_restored", file=str(self._home.policy_file))
            self._must_tidy.set()
        return received

    def _take(self, work: site_api.Work, asked_at: float) -> None:
        self._cursor, self._held = work.cursor, work.entry
        if not work.registered or self._is_forgotten(work.entry):
            self._told = None
        if self._ahead != (ahead := work.protocol < api.PROTOCOL):
            self._events.log(
                "trouble" if ahead else "recovered", doing="polling", cause=AHEAD if ahead else None
            )
            self._ahead = ahead
        heard_before, self._heard_at = self._heard_at, time.time()  # monotonic time stops in a suspend
        if was_away := self._heard_at > heard_before + BREAK_S:
            self._catch_up.contact_broke()
        self._note_removal(work, was_away)
        self._catch_up.heard(work)
        if self._catch_up.is_due and not ahead:
            self._is_behind.set()
        self._scheduler.update(() if ahead else work.tasks, asked_at, work.covered)
        self._scheduler.keep_requests(work.requests)
        self._open_studies |= dict.fromkeys(task.study for task in work.tasks)
        self._finished.update(work.finished)
        for study in work.finished:
            self._open_studies.pop(study, None)
        self._events.last_contact.set_to_current_time()
        for state in ("queued", "computing", "sending", "held"):
            self._events.tasks.labels(state).set(len(self._scheduler.in_state(state)))

    def _note_removal(self, work: site_api.Work, was_away: bool) -> None:
        """A site that was taken for gone comes back. So does one whose return a restore has undone."""
        follows = not was_away and work.entry.number - 1 == self._seen
        if work.entry.number and not work.removed:
            self._removed_at = None
        elif not work.removed_long_ago and (work.just_removed or (work.removed and follows)):
            self._removed_at = (self._home.last_rejoin(),)
            self._events.log("trouble", doing="polling", cause=REMOVED)
        # The answer may be from before the break. A removed site's next record may only keep its policy.
        self._seen = None if was_away or work.removed else work.entry.number

    def _is_removed(self) -> bool:
        return self._removed_at == (self._home.last_rejoin(),)

    def _is_forgotten(self, held: site_api.Entry) -> bool:
        """Whether the network holds another registration than this node's, as after it is restored.

        A later one may be that of another copy of the site. They must not take turns for ever, so it is
        seldom replaced again, unless it has fewer rows: a site that falls silent must not count for too few.
        """
        if held.digest == self._entry.digest:
            return False
        if held.number <= self._entry.number:
            self._replaced.clear()
        elif held.digest in self._replaced and held.rows >= self._entry.rows:
            return False
        self._replaced[held.digest] = True
        return True

    async def _look_for_decisions(self) -> None:
        if held := self._scheduler.in_state("held"):
            waiting = await asyncio.to_thread(self._responder.approvals.waiting)
            before, self._approval = self._approval, self._home.policy().approval
            for job in held:
                if job.task.study not in waiting or self._approval != before:
                    job.state = "queued"

    async def _stay_withdrawn(self) -> None:
        self._scheduler.update((), time.monotonic())
        self._finished.update(self._open_studies)
        self._open_studies.clear()
        self._offer, told = None, self._home.network_told_file
        if not self._home.copies_gone_file.exists():
            self._must_tidy.set()
        if self._told != Withdrawal() or time.monotonic() >= self._withdraw_at or not told.exists():
            self._kept = (await self._tell(Withdrawal(*self._home.withdrawal()))).policies
            told.touch()
            self._withdraw_at = time.monotonic() + WITHDRAW_EVERY_S
        if self._told != Withdrawal():
            self._told, self._cursor = Withdrawal(), ""
            self._events.log("withdrawn")
        with suppress(PolicyError):
            is_lost = self._kept is not None and self._last_word.is_lost_from(self._kept)
            is_owed = self._last_word.has_changed(self._home.policy()) or is_lost
            if is_owed and not self._home.policy_is_fresh():
                await self._send_policy(EnquiryFromOutside(policy_only=True))
                self._kept = None
        await asyncio.sleep(PAUSE_S)

    async def _tell(
        self, message: site_api.Registration | site_api.Poll | site_api.Enquiry | Withdrawal
    ) -> Any:
        """A message that repeats the last, as an idle site's poll does, is logged only the first time."""
        said = message, self._policy
        if (last := self._last) is None or last[0] != said:
            last = self._last = said, await asyncio.to_thread(self._gate.release, *said)
        return await self._link.send(last[1])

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
            self._responder.forget(finished)
            self._responder.cores.rest()
            if not self._worker.in_hand:
                memory.give_back()
            self._catch_up.note_progress()
            if self._home.withdrawn_file.exists():
                if self._worker.in_hand:  # they stop at their next block, and may write until then
                    return
                self._responder.drop_all_tables()
                self._home.copies_gone_file.touch()
                return
            sweep_checks(self._home)
            self._responder.check_database(self._worker.aside)
            self._make_offer()
            self._responder.drop_old_tables()

    def _make_offer(self) -> None:
        if not self._home.withdrawn_file.exists():
            policy = self._home.policy()
            self._policy, self._offer = policy, self._responder.registration(policy)
