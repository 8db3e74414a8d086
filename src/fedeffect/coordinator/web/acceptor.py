"""Accepts connections, and tells how long a call waits before this coordinator sees it.

The event loop's own listener accepts one connection in each pass, and shakes hands even with callers who
have left. Behind a crowd its queue fills with those, and stays full (journal/own-slowness.md).

The constants are judgements.
"""

import asyncio
import ipaddress
import logging
import select
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from functools import partial

from fedeffect.coordinator.components import SITES_A_PASS
from fedeffect.coordinator.waiting import now
from fedeffect.ledger.shortages import despite_shortages
from fedeffect.ledger.tasks import Tasks

log = logging.getLogger(__name__)

BACKLOG = 4096
LOOKS_A_PASS = 64
"""Connections examined in a pass. Dropping a caller who has left takes two system calls, so many fit."""
PROBE_EVERY_S, PATIENCE_S = 0.5, 60.0
TRIPS = 2
"""A real call takes about twice as long as a probe, since it has a handshake to finish."""

Factory = Callable[[], asyncio.BaseProtocol]


class ConnectionAcceptor:
    def __init__(self, factory: Factory, context: ssl.SSLContext) -> None:
        self._factory, self._context = factory, context
        self._loop, self._tasks = asyncio.get_running_loop(), Tasks()
        self._took_s = 0.0
        self._probed_at: float | None = None

    def lag_s(self) -> float:
        return TRIPS * max(self._took_s, 0.0 if self._probed_at is None else now() - self._probed_at)

    @asynccontextmanager
    async def listening(self, host: str, port: int) -> AsyncIterator[None]:
        with closing(await self._loop.create_server(asyncio.Protocol, host, port, backlog=BACKLOG)) as bound:
            listeners = [each.dup() for each in bound.sockets]
        try:
            for listener in listeners:
                listener.setblocking(False)
                self._tasks.spawn(despite_shortages(partial(self._accept, listener)))
            self._tasks.spawn(despite_shortages(partial(self._probe, *listeners[0].getsockname()[:2])))
            yield
        finally:
            await self._tasks.close()
            for listener in listeners:
                listener.close()

    async def _accept(self, listener: socket.socket) -> None:
        while True:
            try:
                greeted = int(self._greet((await self._loop.sock_accept(listener))[0]))
                for _ in range(LOOKS_A_PASS):
                    if greeted < SITES_A_PASS:
                        greeted += self._greet(listener.accept()[0])
            except (BlockingIOError, ConnectionError):
                pass
            except OSError as error:
                log.error("cannot accept a connection", extra={"cause": error.strerror})
                await asyncio.sleep(PROBE_EVERY_S)

    def _greet(self, connection: socket.socket) -> bool:
        if _has_left(connection):
            connection.close()
            return False
        self._tasks.spawn(self._shake_hands(connection))
        return True

    async def _shake_hands(self, connection: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(self._factory, connection, ssl=self._context)
        except OSError as error:
            log.debug("connection dropped", extra={"cause": repr(error)})
            connection.close()

    async def _probe(self, host: str, port: int) -> None:
        """Join our own queue, hang up at once, and time how long the other end takes to notice."""
        if ipaddress.ip_address(host).is_unspecified:
            host = "::1" if ":" in host else "127.0.0.1"
        while True:
            with suppress(OSError):
                async with asyncio.timeout(PATIENCE_S):
                    self._probed_at = began = now()
                    reader, writer = await asyncio.open_connection(host, port)
                    with closing(writer):
                        writer.write_eof()
                        await reader.read()
                    self._took_s = now() - began
            self._probed_at = None
            await asyncio.sleep(PROBE_EVERY_S)


def _has_left(connection: socket.socket) -> bool:
    """Whether the caller has hung up. Only Linux can tell while its bytes are still unread."""
    poller = select.poll()
    poller.register(connection, getattr(select, "POLLRDHUP", 0))
    return bool(poller.poll(0))
