"""The connections to one coordinator, and whether it seems to be there.

A dead coordinator refuses at once, but a paused or cut-off one just says nothing, and no timeout is
both short enough to hide that and long enough for a large upload. So a slow call is judged by pings.

Failing over costs a handshake, so a thousand impatient sites can keep a coordinator down. Coordinators
therefore tell sites their `beat`: how long to wait before a ping, and for its answer.

journal/coordinator-routing.md has the overload behind these rules. The constants' values are judgements.
"""

import asyncio
import errno
import math
import ssl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp.abc import AbstractStreamWriter

from fedeffect.support.http import Redirected
from fedeffect.wire.api import BEAT_HEADER, MARK_HEADER, NARROW_HEADER, REVISION_HEADER, SLOW_HEADER, Problem
from fedeffect.wire.routes import PING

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
        self.answered_at = -math.inf
        self.is_slow = self.is_narrow = False
        self.names_narrow: list[str] = []
        self.revision = 0
        self.cuts = 0
        """Pings that were never answered at all."""
        self._clock = asyncio.get_running_loop().time
        self._connect_s = CONNECT_S[0]
        self._slowness_s = 0.0
        self._sending_bytes = 0
        self._ping: asyncio.Task[None] | None = None
        self._silent = asyncio.Event()

    async def request(
        self, method: str, path: str, read: Reader[T], silent_s: float = SILENT_S, **options: Any
    ) -> T:
        connect_s, began = self._connect_s, self._clock()
        timeout = aiohttp.ClientTimeout(connect=connect_s, sock_read=silent_s)
        options |= self.way
        size = len(options.get("data") or b"")
        if size > PIECE_BYTES:
            options["data"] = _Upload(options["data"], silent_s)
        self._sending_bytes += size
        try:
            async with self._session.request(method, self.url + path, timeout=timeout, **options) as response:
                self._connect_s = CONNECT_S[0]
                self._slowness_s = min(self._slowness_s, self._clock() - began)
                self.beat_s = float(response.headers.get(BEAT_HEADER, self.beat_s))
                self.is_slow = SLOW_HEADER in response.headers
                self.is_narrow = response.headers.get(SLOW_HEADER) == "link"
                self.names_narrow = response.headers.get(NARROW_HEADER, "").split(",")
                self.revision = int(response.headers.get(REVISION_HEADER, 0))
                if mark := response.headers.get(MARK_HEADER):
                    self._session.headers[MARK_HEADER] = mark
                if response.status == 503:
                    self.on_turned_away()
                await _raise_for_status(response)
                self.answered_at = self._clock()
                return await read(response)
        except (aiohttp.ClientError, TimeoutError) as error:
            if isinstance(error, aiohttp.ConnectionTimeoutError):
                self._connect_s = min(2 * connect_s, CONNECT_S[1])
            if (cause := _cause(error, "proxy" in options)) == _CLOSED:
                self.on_turned_away()
            raise Failed(cause) from error
        finally:
            self._sending_bytes -= size

    async def until_silent(self, *, suspicious: bool, every_s: float = 0.0) -> None:
        """Returns when a ping is late or fails. A recent answer to any call makes a ping needless."""
        wait_s = 0.0 if suspicious else max(self.beat_s, every_s)
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await self._silent.wait()
                return
            beat_s = max(self.beat_s, every_s)
            if (wait_s := self.answered_at + beat_s - self._clock()) < LAST_LOOK_S:
                wait_s = beat_s
                if self._ping is None or self._ping.done():
                    self._ping = asyncio.create_task(self._send_ping())

    def forsake(self) -> None:
        """Has the calls that wait here made on the next coordinator too, as if this one had fallen silent."""
        self._silent.set()
        self._silent.clear()

    async def close(self) -> None:
        if self._ping is not None:
            self._ping.cancel()
            await asyncio.wait([self._ping])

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
        except (Failed, Rejected) as error:
            self.cuts += isinstance(error.__cause__, aiohttp.SocketTimeoutError)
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
            heard_at = max(heard_at, self.answered_at)
        self._silent.set()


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


async def _raise_for_status(response: aiohttp.ClientResponse) -> None:
    if response.status < 400:
        return
    message = response.reason or ""
    if response.content_type == "application/json":
        message = msgspec.json.decode(await response.read(), type=Problem).error
    raise Failed(message) if response.status >= 500 else Rejected(response.status, message)
