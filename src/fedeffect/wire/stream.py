"""A site's stream: one WebSocket to one coordinator, its *home*, for its polls, its work and its answers.

A frame is a byte that says whether more follow, and a piece of a message. An empty frame is a pulse. So a
long message on a slow link is never taken for silence. Sizes and times are judgements: journal/streams.md.
"""

import asyncio
from collections.abc import Callable
from itertools import count
from typing import Protocol

import msgspec
from msgspec import msgpack

from fedeffect.wire.api import MAX_JSON_BYTES

PIECE_BYTES = 32 << 10
STREAMED_BYTES = 1 << 20
"""A larger body goes by HTTP, where it holds up no poll and is written to disk as it comes."""
MESSAGE_BYTES = 2 * MAX_JSON_BYTES
ANSWERS_AT_ONCE = 4
"""A home reads no more from a site while it has this many of its answers in hand."""
LEAST_PULSE_S = 0.3
_MORE, _LAST = b"\x01", b"\x00"


class Ask(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A call of the HTTP API, by its route's name. A poll says how many replies with work it has `seen`."""

    number: int
    route: str
    parts: dict[str, str]
    query: dict[str, str]
    mark: str
    body: bytes
    seen: int = 0


class Reply(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A poll gets one when its work changes or its beat is due, and another at a change before the next.

    `requests` has the small requests of its new tasks, in gzip, by hash.
    """

    number: int
    status: int
    headers: dict[str, str]
    body: bytes
    requests: dict[str, bytes] = {}


class Socket(Protocol):
    """As aiohttp's WebSockets, whose `receive_bytes` raises `TypeError` once they have closed."""

    async def send_bytes(self, data: bytes) -> None: ...

    async def receive_bytes(self) -> bytes: ...


def pulse_s(beat_s: float) -> float:
    """The longest that a home which can serve says nothing."""
    return max(beat_s, LEAST_PULSE_S)


class Pipe:
    """Whole messages over a socket. It raises `ConnectionError`, or `TimeoutError` if nobody reads."""

    def __init__(self, socket: Socket, stall_s: float, on_frame: Callable[[bool], None]) -> None:
        """`on_frame` is told whether more of its message is to come."""
        self._socket, self._stall_s, self._on_frame = socket, stall_s, on_frame
        self._clock, self._turn = asyncio.get_running_loop().time, asyncio.Lock()
        self.sent_at = self.heard_at = self._clock()

    async def send(self, message: Ask | Reply) -> None:
        """If this fails or is cancelled, close the socket."""
        content = msgpack.encode(message)
        async with self._turn:
            for start in range(0, len(content), PIECE_BYTES):
                end = start + PIECE_BYTES
                await self._send((_MORE if end < len(content) else _LAST) + content[start:end])

    async def pulse(self, *, is_hearing: bool = True) -> None:
        """One from an end that hears nothing shows that the stream is open, but is no sign that it works."""
        await self._send(b"" if is_hearing else _MORE)

    async def _send(self, frame: bytes) -> None:
        self.sent_at = self._clock()
        async with asyncio.timeout(self._stall_s):
            await self._socket.send_bytes(frame)

    async def receive(self) -> bytes:
        content = bytearray()
        while len(content) <= MESSAGE_BYTES:
            try:
                frame = await self._socket.receive_bytes()
            except TypeError:
                raise ConnectionError("the stream has closed") from None
            self.heard_at = self._clock()
            if frame != _MORE:
                self._on_frame(frame[:1] != _LAST)
            content += memoryview(frame)[1:]
            if frame[:1] == _LAST:
                return bytes(content)
        raise ConnectionError("a message is too large for a stream")


class SiteEnd:
    """Calls raise `ConnectionError` once it has ended. Make one poll at a time."""

    def __init__(self, socket: Socket, stall_s: float, on_frame: Callable[[], None] = lambda: None) -> None:
        """A call that gets nowhere for `stall_s` fails, and ends the stream."""
        self.pipe, self._stall_s = Pipe(socket, stall_s, lambda _: on_frame()), stall_s
        self._numbers = count(1 << 16)  # these all take the same room
        self._answers: dict[int, asyncio.Future[Reply]] = {}
        self._polled_at: dict[int, float] = {}
        self._news: Reply | None = None
        self._received = self._seen = 0
        self._stirred = asyncio.Event()
        self.reading = asyncio.create_task(self._read())
        """Cancel it to end the stream."""
        self.reading.add_done_callback(self._end)

    @property
    def is_busy(self) -> bool:
        return bool(self._answers)

    def ask(self, route: str, parts: dict[str, str], query: dict[str, str], mark: str, body: bytes) -> Ask:
        return Ask(next(self._numbers), route, parts, query, mark, body)

    async def answer(self, ask: Ask) -> Reply:
        """Cancelling it ends the stream, so that what the hospital has recalled goes no further."""
        reply = self._answers[ask.number] = asyncio.get_running_loop().create_future()
        try:
            await self._send(ask)
            async with asyncio.timeout(self._stall_s):
                return await reply
        except BaseException:
            self.reading.cancel()
            raise
        finally:
            del self._answers[ask.number]
            if not reply.cancel() and not reply.cancelled():
                reply.exception()

    async def poll(self, ask: Ask, now: float) -> tuple[Reply, float]:
        """The latest news, and the `now` of the poll that it answers, which may be an earlier one."""
        self._polled_at[ask.number] = now
        await self._send(msgspec.structs.replace(ask, seen=self._seen))
        while (news := self._news) is None or (news.status != 200 and news.number != ask.number):
            self._require_open()
            self._stirred.clear()
            timer = asyncio.get_running_loop().call_later(self._stall_s, self.reading.cancel)
            try:
                await self._stirred.wait()
            finally:
                timer.cancel()
        self._news, self._seen = None, self._received
        self._polled_at = {number: at for number, at in self._polled_at.items() if number >= news.number}
        return news, self._polled_at[news.number]

    async def _send(self, ask: Ask) -> None:
        self._require_open()
        try:
            await self.pipe.send(ask)
        except BaseException:
            self.reading.cancel()
            raise

    def _require_open(self) -> None:
        if self.reading.done():
            raise ConnectionError("the stream has closed")

    async def _read(self) -> None:
        while True:
            reply = msgpack.decode(await self.pipe.receive(), type=Reply)
            if (answer := self._answers.get(reply.number)) and not answer.done():
                answer.set_result(reply)
            elif reply.number in self._polled_at:
                if self._news and sum(map(len, self._news.requests.values())) < MESSAGE_BYTES:
                    reply.requests.update(self._news.requests)
                self._news, self._received = reply, self._received + (reply.status == 200)
                self._stirred.set()

    def _end(self, reading: "asyncio.Task[None]") -> None:
        cause = None if reading.cancelled() else reading.exception()
        for answer in self._answers.values():
            if not answer.done():
                answer.set_exception(ConnectionError(f"the stream has closed: {cause!r}"))
        self._news = None
        self._stirred.set()
