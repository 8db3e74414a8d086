"""How long a call waits before this coordinator sees it.

Calls queue unseen in the kernel and in the event loop, which accepts one connection in each pass. So the
coordinator joins that queue itself, and times its turn (journal/own-slowness.md).
"""

import asyncio
import ipaddress
import socket
from contextlib import closing, suppress

from fedeffect.coordinator.waiting import now

EVERY_S, PATIENCE_S = 0.5, 60.0
TRIPS = 2
"""A real call takes about twice as many passes of the loop, since it has a handshake to finish."""


class Intake:
    def __init__(self, host: str, port: int) -> None:
        """Of the listening socket."""
        if ipaddress.ip_address(host).is_unspecified:
            host = "::1" if ":" in host else "127.0.0.1"
        self._address = host, port
        self._took_s = 0.0
        self._began: float | None = None

    def lag_s(self) -> float:
        return TRIPS * max(self._took_s, 0.0 if self._began is None else now() - self._began)

    async def run(self) -> None:
        """Until cancelled."""
        while True:
            self._began = now()
            with suppress(OSError):
                async with asyncio.timeout(PATIENCE_S):
                    await self._knock()
                self._took_s = now() - self._began
            self._began = None
            await asyncio.sleep(EVERY_S)

    async def _knock(self) -> None:
        """It says nothing and hangs up. The server's end closes once it has been accepted and read."""
        reader, writer = await asyncio.open_connection(*self._address, flags=socket.AI_NUMERICHOST)
        with closing(writer):
            writer.write_eof()
            await reader.read()
