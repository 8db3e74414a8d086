"""A site's end of the network. It only dials out, and only sends what the gate has packed."""

import asyncio
import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext
from typing import Any

from fedeffect.exact.message import sha256
from fedeffect.identity.addresses import HomeError
from fedeffect.site.database import Database
from fedeffect.site.decisions.membership import Membership
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.events import Events
from fedeffect.site.home import SiteHome
from fedeffect.site.release.gate import Envelope, Gate
from fedeffect.site.release.release_log import ReleaseLog
from fedeffect.wire import routes, site_api
from fedeffect.wire.abridged import RecentArrays
from fedeffect.wire.committee import Committee
from fedeffect.wire.dial import Dialler, Unreachable
from fedeffect.wire.stream import ANSWERS_AT_ONCE
from fedeffect.wire.study_api import SeriesFile

_LOOK_S = 0.04, 0.25
"""How often a call that is under way is checked again: one that tells of the table, sooner than it can be
tried again, and any other."""


class AlreadyRunning(HomeError):
    """Another process has this site's release log open."""


@contextmanager
def open_gate(home: SiteHome, *, briefly: bool = False) -> Iterator[tuple[Gate, Database]]:
    """A command opens it `briefly`. Whoever comes meanwhile waits, and so never takes it for a node."""
    identity = home.credential().identity
    if identity.role != "site":
        raise HomeError(f"{home.path} is the home of the {identity.role} {identity.name!r}, not of a site")
    home.make_folders()
    with ExitStack() as stack:
        queue = os.open(home.path, os.O_RDONLY)
        stack.callback(os.close, queue)
        fcntl.flock(queue, fcntl.LOCK_EX)
        lock = stack.enter_context((home.record_folder / "lock").open("w"))
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise AlreadyRunning(f"a site is already running in {home.path}") from None
        if not briefly:
            fcntl.flock(queue, fcntl.LOCK_UN)
        log = stack.enter_context(closing(ReleaseLog(home.log_file)))
        database = stack.enter_context(closing(Database(home.database_file)))
        yield Gate(identity.name, log, database, DecisionStore(home).rejected), database


class Recalled(Exception):
    """Since a message was packed, the hospital has decided otherwise, or this machine has lost the lease."""


class Link:
    def __init__(
        self, home: SiteHome, gate: Gate, dialler: Dialler, events: Events, membership: Membership
    ) -> None:
        self._home, self._gate, self._dialler, self._events = home, gate, dialler, events
        self._membership = membership
        self._uploads = asyncio.Semaphore(ANSWERS_AT_ONCE)
        self._committee, self._arrays = Committee(), RecentArrays()

    async def send(self, envelope: Envelope) -> Any:
        """Raises `Recalled`, and stops trying, as soon as the hospital would no longer allow this."""
        task = envelope.task
        parts: dict[str, Any] = _round(task) if task else {}
        async with self._uploads if task else nullcontext():
            if envelope.policy:
                await self._membership.agree()
            lease = await self._lease(envelope)
            query = {**envelope.query, "lease": lease}
            call = asyncio.create_task(
                self._dialler.poll(envelope.body)
                if envelope.route is routes.POLL
                else self._dialler.call(envelope.route, envelope.body, query, **parts)
            )
            try:
                while not (await asyncio.wait([call], timeout=_LOOK_S[envelope.policy is None]))[0]:
                    if await self._lease(envelope) != lease:
                        raise Recalled("recalled: the hospital has decided anew")
            finally:
                call.cancel()
                await asyncio.gather(call, return_exceptions=True)
        reply = call.result()
        self._events.sent_bytes.labels(envelope.kind).inc(len(envelope.body))
        return reply

    async def _lease(self, envelope: Envelope) -> str | None:
        """The lease under which it may be sent, if it tells of the table. Raises `Recalled` if it may not."""
        if envelope.route is routes.DECISIONS:
            return None
        if self._membership.store.is_withdrawn():
            raise Recalled("recalled: the site withdrew")
        if envelope.route is routes.POLL and self._home.exchange_asked_file.exists():
            raise Recalled("recalled: a command waits for the node")
        return await asyncio.to_thread(self._lease_to_tell, envelope) if envelope.policy else None

    def _lease_to_tell(self, envelope: Envelope) -> str:
        policy = self._membership.store.policy()
        if not self._gate.still_allows(envelope, policy):
            raise Recalled("recalled: the policy changed, or the study was rejected")
        if (lease := self._membership.lease_for(policy)) is None:
            raise Recalled("recalled: this machine does not answer for the site now")
        return lease

    async def committee(self, task: site_api.Task) -> Committee:
        """The coordinators' keys, as they are offered. They are fetched only when a task names new ones."""
        if task.committee is None:
            return Committee()
        if task.committee != self._committee.digest:
            self._committee = await self._dialler.call(routes.COMMITTEE)
        return self._committee

    async def request(self, task: site_api.Task, carried: bytes | None) -> bytes:
        """The task's request, checked against its hash. `carried` is the copy that came with it, if any."""
        body = self._arrays.whole(site_api.unzipped(carried))
        body = body or await self._dialler.fetch(routes.REQUEST, **_round(task))
        if sha256(body) != task.request:
            raise Unreachable("the request does not have the hash that its task names")
        self._arrays.note(body)
        return body

    async def series_file(self, task: site_api.Task) -> dict[str, Any] | None:
        found: SeriesFile = await self._dialler.call(routes.SERIES_FILE, **_round(task))
        return found.file


def _round(task: site_api.Task) -> dict[str, Any]:
    return {"study": task.study, "round": task.round, "request": task.request}
