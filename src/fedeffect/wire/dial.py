"""Calls to whichever coordinator answers.

A dead coordinator refuses at once, but a paused or cut-off one just says nothing, and no timeout is
both short enough to hide that and long enough for a large upload. So while a call is slow, the dialler
pings its coordinator, and if the ping goes unanswered it makes the same call on the next one too.
Every call is idempotent; the first answer wins, and its coordinator is used from then on.

Failing over costs a handshake, so a thousand impatient sites can keep a coordinator down. Coordinators
therefore tell sites how long to wait before a ping, and say longer in a larger network.
"""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from types import TracebackType
from typing import Any, Self, TypeVar

import aiohttp
import msgspec

from fedeffect.wire.api import BEAT_HEADER, BEAT_S, PING, Problem, Route
from fedeffect.wire.home import Home

T = TypeVar("T")
Query = Mapping[str, str | int | float | None] | None
Body = msgspec.Struct | bytes | None
_Reader = Callable[[aiohttp.ClientResponse], Awaitable[T]]

SILENT_S = 60.0
RETRY_AFTER_S = 0.1
SLOW_PING_S = 5.0
CONNECT_S = (10.0, 80.0)
"""The wait for a connection doubles each time that it runs out. Otherwise a coordinator with a long
queue of handshakes would only ever reach those whose callers had already left."""
LARGE_BODY_BYTES = 64 << 10


class Rejected(Exception):
    """A coordinator understood the call and said no. Repeating it will not help, except after a 429."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


class Unreachable(Exception):
    """No coordinator that has a majority answered in time."""


class _Failed(Exception):
    """One coordinator could not serve the call; another may."""


class Dialler:
    """Use as `async with Dialler(home) as dialler`.

    A call gives up once `patience_s` has passed with no coordinator working on it.
    """

    def __init__(self, home: Home, patience_s: float = 10.0) -> None:
        self._urls = [replica.url for replica in home.network().coordinators]
        random.shuffle(self._urls)  # so that a dead coordinator's callers spread over the others
        self._context = home.client_context()
        self._patience_s = patience_s
        self._preferred = 0
        self._beat_s = BEAT_S[1] if home.credential().identity.role == "site" else BEAT_S[0]
        self._connect_s = CONNECT_S[0]
        self._pings: dict[int, asyncio.Task[bool]] = {}
        self._ping_took_s = 0.0
        self._timed_out: dict[int, bool] = {}
        self._pinged_at = [-math.inf] * len(self._urls)

    async def __aenter__(self) -> Self:
        connector = aiohttp.TCPConnector(ssl=self._context, limit=0, keepalive_timeout=SILENT_S)
        self._session = aiohttp.ClientSession(connector=connector)
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        for ping in self._pings.values():
            ping.cancel()
        await asyncio.gather(*self._pings.values(), return_exceptions=True)
        await self._session.close()

    async def call(self, route: Route, body: Body = None, query: Query = None, **parts: str | int) -> Any:
        """Make a call, and decode its answer as `route.reply`. `parts` fill in the route's path."""
        content = await self.fetch(route, body, query, **parts)
        if route.reply is bytes:
            return content
        return content.decode() if route.reply is str else msgspec.json.decode(content, type=route.reply)

    async def fetch(self, route: Route, body: Body = None, query: Query = None, **parts: str | int) -> bytes:
        """Make a call, and return its answer undecoded."""
        return await self._race(route.method, route.url(**parts), body, query, aiohttp.ClientResponse.read)

    async def page(self, path: str) -> tuple[str, bytes]:
        """The content type and content of one of the console's pages."""

        async def read(response: aiohttp.ClientResponse) -> tuple[str, bytes]:
            return response.headers["Content-Type"], await response.read()

        return await self._race("GET", path, None, {}, read)

    async def download(self, route: Route, out: Path, query: Query = None, **parts: str | int) -> None:
        """Stream an answer to a file, which appears whole or not at all."""

        async def save(response: aiohttp.ClientResponse) -> None:
            scratch = out.with_name(f".{out.name}.{random.getrandbits(32):x}")
            try:
                with scratch.open("wb") as file:
                    async for chunk in response.content.iter_any():
                        file.write(chunk)
                scratch.replace(out)
            finally:
                scratch.unlink(missing_ok=True)

        await self._race(route.method, route.url(**parts), None, query, save)

    async def _race(
        self,
        method: str,
        path: str,
        body: Body,
        query: Query,
        read: _Reader[T],
    ) -> T:
        is_message = isinstance(body, msgspec.Struct)
        options: dict[str, Any] = {
            "data": msgspec.json.encode(body) if is_message else body,
            "headers": {"Content-Type": "application/json" if is_message else "application/octet-stream"},
            "params": {name: value for name, value in (query or {}).items() if value is not None},
        }

        async def attempt(index: int) -> T:
            return await self._request(method, self._urls[index] + path, read, SILENT_S, **options)

        attempts: dict[asyncio.Task[T], int] = {}
        try:
            return await self._first_answer(attempt, attempts, len(options["data"] or b"") > LARGE_BODY_BYTES)
        finally:
            for task in attempts:
                task.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)

    async def _first_answer(
        self, attempt: Callable[[int], Any], attempts: dict["asyncio.Task[T]", int], is_large: bool
    ) -> T:
        clock = asyncio.get_running_loop().time
        began, rest_s = clock(), RETRY_AFTER_S
        causes: dict[str, str] = {}
        index = self._preferred
        while True:
            if index not in attempts.values():
                attempts[asyncio.create_task(attempt(index))] = index
            watch = asyncio.create_task(self._until_silent(index))
            try:
                await asyncio.wait([*attempts, watch], return_when=asyncio.FIRST_COMPLETED)
            finally:
                watch.cancel()
            if watch.done():
                causes.setdefault(self._urls[index], "no answer")
            for task in [task for task in attempts if task.done()]:
                finished = attempts.pop(task)
                if not isinstance(error := task.exception(), _Failed):
                    self._preferred = finished
                    return task.result()
                causes[self._urls[finished]] = str(error)
            if watch.done() and watch.result() and not is_large:
                _abandon(attempts, index)
            index = (index + 1) % len(self._urls)
            if len(causes) == len(self._urls):
                last_sign = max([began, *(self._pinged_at[working] for working in attempts.values())])
                if clock() > last_sign + self._patience_s:
                    details = "; ".join(f"{url}: {cause}" for url, cause in sorted(causes.items()))
                    raise Unreachable(f"no majority of coordinators answers ({details})")
                await asyncio.sleep(rest_s * random.uniform(0.5, 1.5))
                rest_s = min(1.5 * rest_s, self._beat_s / 2)

    async def _request(self, method: str, url: str, read: _Reader[T], silent_s: float, **options: Any) -> T:
        connect_s = self._connect_s
        timeout = aiohttp.ClientTimeout(sock_connect=connect_s, sock_read=silent_s)
        try:
            async with self._session.request(method, url, timeout=timeout, **options) as response:
                self._connect_s = CONNECT_S[0]
                self._beat_s = float(response.headers.get(BEAT_HEADER, self._beat_s))
                await _raise_for_status(response)
                return await read(response)
        except (aiohttp.ClientError, TimeoutError) as error:
            if isinstance(error, aiohttp.ConnectionTimeoutError):
                self._connect_s = min(2 * connect_s, CONNECT_S[1])
            raise _Failed(str(error) or type(error).__name__) from error

    async def _until_silent(self, index: int) -> bool:
        """Returns when a ping is late or fails; true if one timed out altogether.

        A late ping is left to finish, as dropping its connection would add a handshake to an overload.
        """
        while True:
            await asyncio.sleep(self._beat_s)
            last = self._pings.get(index)
            if last is None or last.done():
                self._pings[index] = asyncio.create_task(self._ping(index))
            ping = self._pings[index]
            await asyncio.wait(
                [ping], timeout=max(1.2 * self._beat_s, min(2 * self._ping_took_s, SLOW_PING_S))
            )
            if not (ping.done() and ping.result()):
                return self._timed_out.pop(index, False)

    async def _ping(self, index: int) -> bool:
        clock = asyncio.get_running_loop().time
        sent = clock()
        try:
            await self._request(
                "GET", self._urls[index] + PING.path, aiohttp.ClientResponse.read, self._connect_s
            )
        except (_Failed, Rejected) as error:
            self._timed_out[index] = isinstance(error.__cause__, aiohttp.SocketTimeoutError)
            return False
        self._timed_out[index] = False
        self._pinged_at[index], self._ping_took_s = clock(), clock() - sent
        return True


def _abandon(attempts: dict["asyncio.Task[T]", int], index: int) -> None:
    """After a long cut, TCP may not resend for a minute, while a new connection would work at once."""
    for task in [task for task, working in attempts.items() if working == index]:
        task.cancel()
        del attempts[task]


async def _raise_for_status(response: aiohttp.ClientResponse) -> None:
    if response.status < 400:
        return
    is_problem = response.content_type == "application/json"
    message = (
        msgspec.json.decode(await response.read(), type=Problem).error if is_problem else response.reason
    )
    if response.status >= 500:
        raise _Failed(message)
    raise Rejected(response.status, str(message))
