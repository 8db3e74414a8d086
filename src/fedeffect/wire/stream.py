"""A site's stream: one WebSocket to one coordinator, its *home*, for its polls, its work and its answers.

A frame is a piece of a message, or a pulse. So a long message on a slow link is never taken for silence.
Each also says how many frames its sender has read, so both ends know how long the way there and back takes.
Sizes and times are judgements: journal/streams.md.
"""

import asyncio
import math
import struct
from collections import deque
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
ACKNOWLEDGE_S = 0.75
"""A site that has sent nothing this long after a frame sends a pulse."""
HEAD = struct.Struct("!BH")
"""A frame's kind, and the low bits of the count of frames that its sender has read."""
LAST, MORE, PULSE = range(3)
_COUNTS, _MOST_UNREAD = 1 << 16, 1 << 12
_numbers = count(1 << 16)  # these all take the same room


class Ask(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A call of the HTTP API, by its route's name. A poll says how many replies with work it has `seen`.

    A node numbers its calls in order, over all its streams.
    """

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

    def __init__(self, socket: Socket, stall_s: float, on_frame: Callable[[int], None]) -> None:
        """`on_frame` is told its kind."""
        self._socket, self._stall_s, self._on_frame = socket, stall_s, on_frame
        self._clock, self._turn = asyncio.get_running_loop().time, asyncio.Lock()
        self.sent_at = self.heard_at = self._clock()
        self.through_at = -math.inf
        """When the latest frame that the other end has read was sent."""
        self.unread_since = math.inf
        """When the oldest piece that it has not acknowledged was sent."""
        self.owed_since = math.inf
        """When the first frame since this end's last one came."""
        self._unread = deque[tuple[float, int]]()
        """The time and kind of each frame that it has not acknowledged."""
        self._read = self._acknowledged = 0

    async def send(self, message: Ask | Reply) -> None:
        """If this fails or is cancelled, close the socket."""
        content = msgpack.encode(message)
        async with self._turn:
            for start in range(0, len(content), PIECE_BYTES):
                end = start + PIECE_BYTES
                await self._send(MORE if end < len(content) else LAST, content[start:end])

    async def pulse(self) -> None:
        await self._send(PULSE, b"")

    async def _send(self, kind: int, piece: bytes) -> None:
        if len(self._unread) >= _MOST_UNREAD:
            raise ConnectionError("the other end acknowledges nothing")
        self.sent_at, self.owed_since = self._clock(), math.inf
        self._unread.append((self.sent_at, kind))
        if kind != PULSE:
            self.unread_since = min(self.unread_since, self.sent_at)
        async with asyncio.timeout(self._stall_s):
            await self._socket.send_bytes(HEAD.pack(kind, self._read % _COUNTS) + piece)

    async def receive(self) -> bytes:
        content = bytearray()
        while len(content) <= MESSAGE_BYTES:
            try:
                kind, read = HEAD.unpack_from(frame := await self._socket.receive_bytes())
                while self._acknowledged % _COUNTS != read:
                    self.through_at, self._acknowledged = self._unread.popleft()[0], self._acknowledged + 1
            except (TypeError, struct.error, IndexError):
                raise ConnectionError("the stream has closed, or a frame is not well formed") from None
            self.unread_since = next((at for at, sent in self._unread if sent != PULSE), math.inf)
            self.heard_at, self._read = self._clock(), self._read + 1
            self.owed_since = min(self.owed_since, self.heard_at)
            self._on_frame(kind)
            content += memoryview(frame)[HEAD.size :]
            if kind == LAST:
                return bytes(content)
        raise ConnectionError("a message is too large for a stream")


class SiteEnd:
    """Calls raise `ConnectionError` once it has ended. Make one poll at a time."""

    def __init__(self, socket: Socket, stall_s: float) -> None:
        """A call that gets nowhere for `stall_s` fails, and ends the stream."""
        self._heard = asyncio.Event()
        self.pipe, self._stall_s = Pipe(socket, stall_s, lambda _: self._heard.set()), stall_s
        self._answers: dict[int, asyncio.Future[Reply]] = {}
        self._polled_at: dict[int, float] = {}
        self._news: Reply | None = None
        self._received = self._seen = 0
        self._stirred = asyncio.Event()
        self.reading = asyncio.create_task(self._read())
        """Cancel it to end the stream."""
        self.reading.add_done_callback(self._end)
        self._acknowledging = asyncio.create_task(self._acknowledge())

    @property
    def is_busy(self) -> bool:
        return bool(self._answers)

    def waited_s(self) -> float:
        """How long it has been silent, or has left something unacknowledged."""
        return asyncio.get_running_loop().time() - min(self.pipe.heard_at, self.pipe.unread_since)

    def ask(self, route: str, parts: dict[str, str], query: dict[str, str], mark: str, body: bytes) -> Ask:
        return Ask(next(_numbers), route, parts, query, mark, body)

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

    async def _acknowledge(self) -> None:
        """A poll has usually done so by then."""
        try:
            while await self._heard.wait():
                self._heard.clear()
                while (since := self.pipe.owed_since) < math.inf:
                    await asyncio.sleep(since + ACKNOWLEDGE_S - asyncio.get_running_loop().time())
                    if self.pipe.owed_since == since:
                        await self.pipe.pulse()
        except OSError:
            self.reading.cancel()

    def _end(self, reading: "asyncio.Task[None]") -> None:
        self._acknowledging.cancel()
        cause = None if reading.cancelled() else reading.exception()
        for answer in self._answers.values():
            if not answer.done():
                answer.set_exception(ConnectionError(f"the stream has closed: {cause!r}"))
        self._news = None
        self._stirred.set()
