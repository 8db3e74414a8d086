"""Calls between two replicas, many at once over one WebSocket.

An HTTP request for each call made a large network slow to join (journal/coordinator-speed.md).
A connection ends with either end's certificate, or a replica that can copy no file would go on voting.
The limits and times here are judgements.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from itertools import count
from typing import Any, Literal, TypeVar, get_args

import aiohttp
from aiohttp import web
from msgspec import DecodeError, Raw, msgpack

from fedeffect.identity.pki import Credential
from fedeffect.identity.tls import holder_of
from fedeffect.ledger.errors import DiskFull, Unavailable
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.seams import Request
from fedeffect.ledger.tasks import Tasks

T = TypeVar("T")

MAX_CALL_BYTES = 32 << 20
MAX_REPLY_BYTES = 1 << 30
"""One of five coordinators replies with six shares, each as long as a summary (journal/wide-studies.md)."""
SILENCE_S = 2.0
"""A connection that has been silent for this long is dropped. After a long partition TCP may not resend for a
minute, but a new connection works."""
CONNECT_S = 3.0
RECONNECT_S = 0.05
"""A refused connection is not tried again for this long. Otherwise every read would dial a coordinator that
is down (journal/reads-and-stalls.md)."""

BINARY = aiohttp.WSMsgType.BINARY
Outcome = Literal["done", "full", "unavailable"]
_decode_call = msgpack.Decoder(tuple[int, str, Raw]).decode
_decode_reply = msgpack.Decoder(tuple[int, Outcome, Raw]).decode


@cache
def _reply_decoder(kind: type) -> msgpack.Decoder[Any]:
    return msgpack.Decoder(get_args(vars(kind)["__orig_bases__"][0])[0])


@cache
def _request_decoder(kind: type) -> msgpack.Decoder[Any]:
    return msgpack.Decoder(kind)


class _Connection:
    def __init__(self, socket: aiohttp.ClientWebSocketResponse, now: float) -> None:
        self.socket, self.heard_at = socket, now
        self.waiting: dict[int, asyncio.Future[tuple[Outcome, Raw]]] = {}
        self.reading: asyncio.Task[None]


class Channel:
    """The calling end. It connects when it is first needed, and again after any failure."""

    def __init__(self, peer: str, url: str, session: aiohttp.ClientSession, tasks: Tasks) -> None:
        self._peer, self._url, self._session, self._tasks = peer, url, session, tasks
        self._loop, self._numbers = asyncio.get_running_loop(), count()
        self._open: _Connection | None = None
        self._opening: asyncio.Task[_Connection] | None = None
        self._refusal, self._refused_until = "", 0.0
        self.unanswered_bytes = 0

    async def call(self, request: Request[T]) -> T:
        message = msgpack.encode((number := next(self._numbers), type(request).__name__, request))
        self.unanswered_bytes += len(message)
        try:
            outcome, body = await self._exchange(number, message)
        finally:
            self.unanswered_bytes -= len(message)
        if outcome == "done":
            return _reply_decoder(type(request)).decode(body)
        raise (DiskFull if outcome == "full" else Unavailable)(f"{self._peer}: {msgpack.decode(body)}")

    async def _exchange(self, number: int, message: bytes) -> tuple[Outcome, Raw]:
        connection, sent_at = self._open or await self._connected(), self._loop.time()
        reply = connection.waiting[number] = self._loop.create_future()
        try:
            await connection.socket.send_bytes(message)
            return await reply
        except (aiohttp.ClientError, OSError, RuntimeError) as error:
            raise Unavailable(f"{self._peer} has closed the connection") from error
        except asyncio.CancelledError:
            if connection.heard_at <= sent_at and self._loop.time() - connection.heard_at > SILENCE_S:
                connection.reading.cancel()
            raise
        finally:
            del connection.waiting[number]

    async def _connected(self) -> _Connection:
        if self._loop.time() < self._refused_until:
            raise Unavailable(self._refusal)
        if self._opening is None or self._opening.done():
            self._opening = self._tasks.spawn(self._connect())
        return await asyncio.shield(self._opening)

    async def _connect(self) -> _Connection:
        try:
            async with asyncio.timeout(CONNECT_S):
                socket = await self._session.ws_connect(self._url, max_msg_size=MAX_REPLY_BYTES)
        except aiohttp.WSServerHandshakeError as error:
            cause = f"{self._peer} has another name or version"
            if error.status == web.HTTPForbidden.status_code:
                cause = f"{self._peer} does not count this among the coordinators"
            raise Unavailable(cause) from error
        except (aiohttp.ClientError, OSError) as error:
            self._refusal = str(error) or f"{self._peer} did not answer"
            self._refused_until = self._loop.time() + RECONNECT_S
            raise Unavailable(self._refusal) from error
        self._open = connection = _Connection(socket, self._loop.time())
        connection.reading = self._tasks.spawn(self._read(connection))
        return connection

    async def _read(self, connection: _Connection) -> None:
        try:
            session = connection.socket.get_extra_info("ssl_object")
            expires = holder_of(session).expires if session else 0.0
            while (message := await connection.socket.receive()).type == BINARY and time.time() < expires:
                connection.heard_at = self._loop.time()
                number, outcome, body = _decode_reply(message.data)
                if (reply := connection.waiting.get(number)) and not reply.done():
                    reply.set_result((outcome, body))
        finally:
            self._open = None
            for reply in connection.waiting.values():
                if not reply.done():
                    reply.set_result(("unavailable", Raw(msgpack.encode("the connection was lost"))))
            with suppress(TimeoutError):
                async with asyncio.timeout(0):  # a peer that is gone would never answer the close frame
                    await connection.socket.close()


async def answer_calls(
    mesh: Mesh, admits: Callable[[Credential], bool], request: web.Request
) -> web.StreamResponse:
    """The answering end. It hangs up on a removed caller, and TCP's keep-alive finds one that vanishes."""
    caller = holder_of(request.get_extra_info("ssl_object"))
    socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_CALL_BYTES, timeout=0.1)
    try:
        await socket.prepare(request)
    except ConnectionError:
        return web.Response()  # the caller gave up while this replica was held up

    async def answer(number: int, name: str, body: Raw) -> None:
        reply: tuple[Outcome, object]
        try:
            reply = "done", await mesh.answer(_request_decoder(mesh.kind_named(name)).decode(body))
        except (Unavailable, DecodeError) as error:
            reply = "full" if isinstance(error, DiskFull) else "unavailable", str(error)
        with suppress(OSError, RuntimeError):
            await socket.send_bytes(msgpack.encode((number, *reply)))

    while (
        (message := await socket.receive()).type == BINARY and admits(caller) and time.time() < caller.expires
    ):
        number, name, body = _decode_call(message.data)
        if mesh.is_instant(name):
            await answer(number, name, body)
        else:
            mesh.tasks.spawn(answer(number, name, body))
    return socket
