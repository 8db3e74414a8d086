"""A site's end of the network. It only dials out, and only sends what the gate has packed."""

import asyncio
import fcntl
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext
from typing import Any

from fedeffect.exact.message import sha256
from fedeffect.identity.addresses import HomeError
from fedeffect.site.database import Database
from fedeffect.site.events import Events
from fedeffect.site.home import SiteHome
from fedeffect.site.release.gate import Envelope, Gate
from fedeffect.site.release.release_log import ReleaseLog
from fedeffect.wire import api
from fedeffect.wire.dial import Dialler, Unreachable

ANSWERS_AT_ONCE = 2
"""Uploads in flight. Each needs a connection, so with more, a slow coordinator is sent thousands of extra
handshakes (journal/own-slowness.md)."""


class AlreadyRunning(HomeError):
    """Another process has this site's release log open."""


@contextmanager
def open_gate(home: SiteHome) -> Iterator[tuple[Gate, Database]]:
    identity = home.credential().identity
    if identity.role != "site":
        raise HomeError(f"{home.path} is the home of the {identity.role} {identity.name!r}, not of a site")
    home.make_folders()
    with ExitStack() as stack:
        lock = stack.enter_context((home.record_folder / "lock").open("w"))
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise AlreadyRunning(f"a site is already running in {home.path}") from None
        log = stack.enter_context(closing(ReleaseLog(home.log_file)))
        database = stack.enter_context(closing(Database(home.database_file)))
        yield Gate(identity.name, log, database), database


class Link:
    def __init__(self, site: str, dialler: Dialler, events: Events) -> None:
        self._site, self._dialler, self._events = site, dialler, events
        self._uploads = asyncio.Semaphore(ANSWERS_AT_ONCE)

    async def send(self, envelope: Envelope) -> Any:
        task = envelope.task
        parts: dict[str, Any] = _round(task) if task else {"site": self._site}
        async with self._uploads if task else nullcontext():
            reply = await self._dialler.call(envelope.route, envelope.body, envelope.query, **parts)
        self._events.sent_bytes.labels(envelope.kind).inc(len(envelope.body))
        return reply

    async def request(self, task: api.Task, carried: bytes | None) -> bytes:
        """The task's request, checked against its hash. `carried` is the copy that a poll brought, if any."""
        body = carried or await self._dialler.fetch(api.REQUEST, **_round(task))
        if sha256(body) != task.request:
            raise Unreachable("the request does not have the hash that its task names")
        return body


def _round(task: api.Task) -> dict[str, Any]:
    return {"study": task.study, "round": task.round, "request": task.request}
