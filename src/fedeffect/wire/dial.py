"""Calls to whichever coordinator answers.

A dead coordinator refuses at once, but a paused or cut-off one just says nothing, and no timeout is
both short enough to hide that and long enough for a large upload. So while a call is slow, the dialler
pings its coordinator, and if the ping goes unanswered it makes the same call on the next one too.
Every call is idempotent; the first answer wins, and its coordinator is used from then on.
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

from fedeffect.wire.api import PING, Problem, Route
from fedeffect.wire.home import Home

T = TypeVar("T")
Query = Mapping[str, str | int | float | None] | None
Body = msgspec.Struct | bytes | None

PING_AFTER_S = 0.6
PING_TIMEOUT_S = (0.7, 5.0)
"""Twice what the last ping took, within these bounds, so that a slow link is not taken for a dead one."""
RETRY_AFTER_S = 0.15
SILENT_S = 60.0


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
        self._context = home.client_context()
        self._patience_s = patience_s
        self._preferred = random.randrange(len(self._urls))
        self._pings: dict[int, asyncio.Task[bool]] = {}
        self._ping_timeout_s = PING_TIMEOUT_S[0]
        self._pinged_at = [-math.inf] * len(self._urls)

    async def __aenter__(self) -> Self:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=self._context, limit=0),
            timeout=aiohttp.ClientTimeout(sock_connect=10, sock_read=SILENT_S),
        )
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
        read: Callable[[aiohttp.ClientResponse], Awaitable[T]],
    ) -> T:
        is_message = isinstance(body, msgspec.Struct)
        options: dict[str, Any] = {
            "data": msgspec.json.encode(body) if is_message else body,
            "headers": {"Content-Type": "application/json" if is_message else "application/octet-stream"},
            "params": {name: value for name, value in (query or {}).items() if value is not None},
        }

        async def attempt(index: int) -> T:
            try:
                async with self._session.request(method, self._urls[index] + path, **options) as response:
                    await _raise_for_status(response)
                    return await read(response)
            except (aiohttp.ClientError, TimeoutError) as error:
                raise _Failed(str(error) or type(error).__name__) from error

        attempts: dict[asyncio.Task[T], int] = {}
        try:
            return await self._first_answer(attempt, attempts)
        finally:
            for task in attempts:
                task.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)

    async def _first_answer(self, attempt: Callable[[int], Any], attempts: dict["asyncio.Task[T]", int]) -> T:
        clock = asyncio.get_running_loop().time
        began = clock()
        causes: dict[str, str] = {}
        index = self._preferred
        while True:
            if index not in attempts.values():
                attempts[asyncio.create_task(attempt(index))] = index
            watch = asyncio.create_task(self._until_silent(index))
            try:
                done, _ = await asyncio.wait([*attempts, watch], return_when=asyncio.FIRST_COMPLETED)
            finally:
                watch.cancel()
            if watch in done:
                causes[self._urls[index]] = "no answer"
            for task in [task for task in attempts if task.done()]:
                finished = attempts.pop(task)
                if not isinstance(error := task.exception(), _Failed):
                    self._preferred = finished
                    return task.result()
                causes[self._urls[finished]] = str(error)
            last_sign = max([began, *(self._pinged_at[working] for working in attempts.values())])
            if clock() > last_sign + self._patience_s and len(causes) == len(self._urls):
                details = "; ".join(f"{url}: {cause}" for url, cause in sorted(causes.items()))
                raise Unreachable(f"no majority of coordinators answers ({details})")
            index = (index + 1) % len(self._urls)
            if len(causes) == len(self._urls):
                await asyncio.sleep(RETRY_AFTER_S * random.uniform(0.5, 1.5))

    async def _until_silent(self, index: int) -> None:
        """A late ping is left to finish: dropping its connection would add a handshake to an overload."""
        while True:
            await asyncio.sleep(PING_AFTER_S)
            if index not in self._pings or self._pings[index].done():
                self._pings[index] = asyncio.create_task(self._ping(index))
            ping = self._pings[index]
            await asyncio.wait([ping], timeout=self._ping_timeout_s)
            if not (ping.done() and ping.result()):
                return

    async def _ping(self, index: int) -> bool:
        clock = asyncio.get_running_loop().time
        sent = clock()
        try:
            async with self._session.get(self._urls[index] + PING.path, raise_for_status=True) as response:
                await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return False
        self._pinged_at[index] = clock()
        self._ping_timeout_s = min(max(2 * (clock() - sent), PING_TIMEOUT_S[0]), PING_TIMEOUT_S[1])
        return True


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
