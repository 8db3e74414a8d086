"""The connections to one coordinator, and whether it seems to be there.

A dead coordinator refuses at once, but a paused or cut-off one just says nothing, and no timeout is
both short enough to hide that and long enough for a large upload. So a slow call is judged by pings.
A site sends none while its stream brings pulses.

Failing over costs a handshake, so a thousand impatient sites can keep a coordinator down. Coordinators
therefore tell sites their `beat`: how long to wait before a ping, and for its answer.

journal/coordinator-routing.md has the overload behind these rules. The constants' values are judgements.
"""

import asyncio
import errno
import math
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec
from aiohttp.abc import AbstractStreamWriter

from fedeffect.support.http import Redirected
from fedeffect.wire.api import BEAT_HEADER, MARK_HEADER, NARROW_HEADER, REVISION_HEADER, SLOW_HEADER, Problem
from fedeffect.wire.recall import drop, noting_connections
from fedeffect.wire.routes import PING, POLL, STREAM, Route
from fedeffect.wire.stream import SiteEnd, pulse_s

T = TypeVar("T")
Reader = Callable[[aiohttp.ClientResponse], Awaitable[T]]

SILENT_S = 60.0
PIECE_BYTES = 64 << 10
"""An upload counts as silent while it sends less than this."""
IDLE_S = 55.0
"""A caller drops an idle connection a little before the coordinator would."""
SLOWEST_PING_S, LAST_LOOK_S = 5.0, 0.02
"""The most that earlier slow pings extend the wait for one, and the time left for reading what has arrived
before a deadline counts as missed."""
SLOW_LINK_BYTES_S, LINK_QUEUE_BYTES = 5e6, 2e6
"""A ping may queue behind this caller's own uploads, so it gets the time that a link of this speed would take
to send them, up to this many bytes."""
CONNECT_S = (10.0, 80.0)
"""The wait for a connection doubles each time that it runs out. Otherwise a coordinator with a long
queue of handshakes would only ever reach those whose callers had already left."""
QUIET_S = 1.5
"""A stream that is silent for so long, while its home answers pings, has been dropped on the way."""
FEW_POLLS, DOUBLING_S = 4, 0.5
"""Each long poll that fails over costs a handshake. So a caller with more bears a late ping this much longer
for each doubling of their number (journal/closing-rounds.md)."""
_UNKNOWN_ISSUER = (18, 19, 20, 21)  # OpenSSL's codes
_CLOSED = "not running, or its port is closed"
_FOREIGN = ". It is another network's, or a proxy or firewall intercepts TLS and must exempt this address"


class Rejected(Exception):
    """A coordinator understood the call and said no. Repeating it will not help, except after a 429."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


class Failed(Exception):
    """One coordinator could not serve the call; another may."""


class Told(NamedTuple):
    """A reply's body, the requests that came with it, and the monotonic time of the call that it answers."""

    body: bytes
    requests: dict[str, bytes]
    asked_at: float


class _Upload(aiohttp.Payload):
    """A body whose every piece must leave in time. aiohttp's `sock_read` begins only once all is sent."""

    def __init__(self, body: bytes, silent_s: float) -> None:
        super().__init__(body)
        self._size = len(body)
        self._silent_s = silent_s

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._value, encoding, errors)

    async def write(self, writer: AbstractStreamWriter) -> None:
        for start in range(0, len(self._value), PIECE_BYTES):
            async with asyncio.timeout(self._silent_s):
                await writer.write(self._value[start : start + PIECE_BYTES])
                await writer.drain()


class Endpoint:
    def __init__(self, url: str, session: aiohttp.ClientSession, beat_s: float) -> None:
        self.url, self._session, self.beat_s = url, session, beat_s
        self.on_turned_away: Callable[[], None] = lambda: None
        """Called when its port is closed, or it says that it cannot serve."""
        self.way: dict[str, Any] = {}
        """The options that choose a request's connection: its TLS context, and any proxy."""
        self.answered_at = self.left_at = -math.inf
        self.is_slow = self.is_narrow = False
        self.narrowest: str | None = None
        self.revision = 0
        self.cuts = 0
        """Pings that were never answered at all."""
        self._clock = asyncio.get_running_loop().time
        self._connect_s = CONNECT_S[0]
        self._slowness_s = 0.0
        self._sending_bytes = self._long_polls = 0
        self._ping: asyncio.Task[None] | None = None
        self._silent = asyncio.Event()
        self._stream: SiteEnd | None = None
        self._stream_shows: object = None
        self._opening = asyncio.Lock()
        self._closers: set[asyncio.Task[None]] = set()

    async def request(
        self, method: str, path: str, read: Reader[T], silent_s: float = SILENT_S, **options: Any
    ) -> T:
        began, size = self._clock(), len(options.get("data") or b"")
        options |= {"timeout": aiohttp.ClientTimeout(connect=self._connect_s, sock_read=silent_s), **self.way}
        if size > PIECE_BYTES:
            options["data"] = _Upload(options["data"], silent_s)
        with self._calling(size), noting_connections():
            async with self._session.request(method, self.url + path, **options) as response:
                self._heed(response.status, response.headers, began)
                if response.status >= 400:
                    is_told = response.content_type == "application/json"
                    raise _refusal(
                        response.status, await response.read() if is_told else b"", response.reason
                    )
                self.answered_at = self._clock()
                return await read(response)

    async def streamed(self, route: Route, parts: dict[str, str], query: dict[str, str], body: bytes) -> Told:
        """One that gives no stream is called by HTTP. It then says why, or is of an earlier release."""
        began, asked_at = self._clock(), time.monotonic()
        with self._calling(len(body)), suppress(aiohttp.WSServerHandshakeError):
            stream = await self._streaming()
            ask = stream.ask(route.name, parts, query, self._session.headers.get(MARK_HEADER, ""), body)
            if route is POLL:
                reply, asked_at = await stream.poll(ask, asked_at)
            else:
                reply = await stream.answer(ask)
            self._heed(reply.status, reply.headers, began)
            if reply.status >= 400:
                raise _refusal(reply.status, reply.body)
            self.answered_at = self._clock()
            return Told(reply.body, reply.requests, asked_at)
        path, read = route.url(**parts), aiohttp.ClientResponse.read
        return Told(await self.request(route.method, path, read, data=body, params=query), {}, asked_at)

    def end_stream(self) -> None:
        """Unless an answer is still on its way."""
        if self._stream and not self._stream.is_busy:
            self._stream.reading.cancel()
            self._stream = None

    async def _streaming(self) -> SiteEnd:
        async with self._opening:
            if self._stream_shows is not self.way["ssl"]:  # the certificate has been renewed
                self.end_stream()
            if self._stream is None or self._stream.reading.done() or self._stream.reading.cancelling():
                way = dict(self.way)
                try:
                    async with asyncio.timeout(self._connect_s):
                        with noting_connections() as used:
                            socket = await self._session.ws_connect(self.url + STREAM.path, **way)
                except TimeoutError as error:
                    raise aiohttp.ConnectionTimeoutError from error
                self._stream, self._stream_shows = SiteEnd(socket, SILENT_S), way["ssl"]
                self._closers.add(closer := asyncio.create_task(_close_after(self._stream, socket, used)))
                closer.add_done_callback(self._closers.discard)
            return self._stream

    def waited_s(self) -> float:
        return self._stream.waited_s() if self._stream and not self._stream.reading.done() else 0.0

    async def answers(self) -> bool:
        with suppress(Failed, Rejected):
            await self.request("GET", PING.path, aiohttp.ClientResponse.read)
            return True
        return False

    def leave(self) -> None:
        """For being slow. What was on its way here is sent to the next coordinator."""
        self.left_at = self._clock()
        self.forsake()
        if self._stream:
            self._stream.reading.cancel()

    def _doubt_stream(self, since: float) -> None:
        """A proxy may drop a connection, and tell neither end."""
        if self._stream and self._stream.pipe.heard_at < since:
            self._stream.reading.cancel()

    @contextmanager
    def _calling(self, size: int) -> Iterator[None]:
        connect_s = self._connect_s
        self._sending_bytes += size
        try:
            yield
        except (aiohttp.ClientError, TimeoutError, ConnectionError) as error:
            if isinstance(error, aiohttp.ConnectionTimeoutError):
                self._connect_s = min(2 * connect_s, CONNECT_S[1])
            if (cause := _cause(error, "proxy" in self.way)) == _CLOSED:
                self.on_turned_away()
            raise Failed(cause) from error
        finally:
            self._sending_bytes -= size

    def _heed(self, status: int, headers: Mapping[str, str], began: float) -> None:
        self._connect_s = CONNECT_S[0]
        self._slowness_s = min(self._slowness_s, self._clock() - began)
        self.beat_s = float(headers.get(BEAT_HEADER, self.beat_s))
        self.is_slow = SLOW_HEADER in headers
        self.narrowest = headers.get(NARROW_HEADER)
        self.revision = int(headers.get(REVISION_HEADER, 0))
        if mark := headers.get(MARK_HEADER):
            self._session.headers[MARK_HEADER] = mark
        if status == 503:
            self.on_turned_away()

    @property
    def _heard_at(self) -> float:
        return max(self.answered_at, self._stream.pipe.heard_at) if self._stream else self.answered_at

    async def until_silent(self, *, suspicious: bool, every_s: float = 0.0) -> None:
        """Returns when a ping is late or fails. A recent answer or pulse makes a ping needless."""
        self._long_polls += bool(every_s)
        try:
            while True:
                await self._until_late(0.0 if suspicious else max(self.beat_s, every_s), every_s)
                if not every_s or self._long_polls <= FEW_POLLS or self.is_slow:
                    return
                late_at = self._clock()
                await asyncio.sleep(DOUBLING_S * math.log2(self._long_polls / FEW_POLLS))
                if self._heard_at < late_at:
                    return
        finally:
            self._long_polls -= bool(every_s)

    async def _until_late(self, wait_s: float, every_s: float) -> None:
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await self._silent.wait()
                return
            beat_s = max(self.beat_s, every_s, 1.5 * pulse_s(self.beat_s) if self._closers else 0.0)
            if (wait_s := self._heard_at + beat_s - self._clock()) < LAST_LOOK_S:
                wait_s = beat_s
                if self._ping is None or self._ping.done():
                    self._ping = asyncio.create_task(self._send_ping())

    def forsake(self) -> None:
        """Has the calls that wait here made on the next coordinator too, as if this one had fallen silent."""
        self._silent.set()
        self._silent.clear()

    async def close(self) -> None:
        for task in (tasks := [*self._closers, *filter(None, [self._ping])]):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _send_ping(self) -> None:
        """Pings. A late ping is left to finish, as a new connection would add a handshake to an overload.

        It also makes the next one wait longer, until any quick answer shows that the link is not slow.
        """
        sent, late_s = self._clock(), max(1.1 * self.beat_s, min(2 * self._slowness_s, SLOWEST_PING_S))
        alarm = asyncio.create_task(
            self._sound_alarm(late_s + min(self._sending_bytes, LINK_QUEUE_BYTES) / SLOW_LINK_BYTES_S)
        )
        try:
            await self.request("GET", PING.path, aiohttp.ClientResponse.read, self._connect_s)
            self._slowness_s = self._clock() - sent
            self._doubt_stream(sent - max(QUIET_S, pulse_s(self.beat_s)) - 2 * self._slowness_s)
        except (Failed, Rejected) as error:
            if isinstance(error.__cause__, aiohttp.SocketTimeoutError):
                self.cuts += 1
                self._doubt_stream(sent)
            self._silent.set()
        finally:
            alarm.cancel()
            self._silent.clear()

    async def _sound_alarm(self, after_s: float) -> None:
        """Marks the coordinator as silent after this long with no answer. It sleeps in two steps, so that a
        caller which was itself held up first reads what has arrived."""
        heard_at = self._clock()
        while (left_s := heard_at + after_s - self._clock()) > LAST_LOOK_S:
            await asyncio.sleep(left_s - LAST_LOOK_S)
            await asyncio.sleep(LAST_LOOK_S)
            heard_at = max(heard_at, self._heard_at)
        self._silent.set()


async def _close_after(
    stream: SiteEnd, socket: aiohttp.ClientWebSocketResponse, used: list[asyncio.Transport]
) -> None:
    try:
        await asyncio.wait([stream.reading])
    finally:
        stream.reading.cancel()
        drop(used)
        with suppress(TimeoutError):
            async with asyncio.timeout(0):  # a home that has gone would never answer the close frame
                await socket.close()


def _cause(error: Exception, has_proxy: bool) -> str:
    """Why a call failed, in plain words. TLS errors keep the library's text, which says what to mend."""
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        reason = getattr(error.certificate_error, "verify_message", None) or error.certificate_error
        is_foreign = getattr(error.certificate_error, "verify_code", None) in _UNKNOWN_ISSUER
        return f"certificate verify failed: {reason}" + _FOREIGN * is_foreign
    if isinstance(error, aiohttp.ClientHttpProxyError):
        if error.status in (401, 407):
            return "the proxy wants another `user` and `password` in proxy.toml"
        return f"the proxy will not connect to that host and port, or cannot: {error.status} {error.message}"
    if isinstance(error, TimeoutError):
        return "no answer in time"
    if isinstance(error, aiohttp.ClientSSLError) or isinstance(error.__cause__, ssl.SSLError):
        return f"no secure connection could be made: {error}"
    is_unknown = isinstance(error, aiohttp.ClientConnectorDNSError)
    if isinstance(error, aiohttp.ClientProxyConnectionError) or (is_unknown and has_proxy):
        return "the proxy in proxy.toml cannot be reached"
    if is_unknown:
        return "its host name is not known"
    if isinstance(error, aiohttp.ClientConnectorError):
        is_refused = error.errno == errno.ECONNREFUSED
        return _CLOSED if is_refused else "cannot be reached"
    return str(error) if isinstance(error, Redirected) else "the connection was cut"


def _refusal(status: int, problem: bytes, reason: str | None = None) -> Exception:
    message = msgspec.json.decode(problem, type=Problem).error if problem else reason or ""
    return Failed(message) if status >= 500 else Rejected(status, message)
