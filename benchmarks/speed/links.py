"""Gives each site a long, narrow link to the coordinators, by relaying its connections."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from fedeffect.local.ports import LOOPBACK

ROUND_TRIP_S = 0.04
BYTES_A_SECOND = 100e6 / 8
CHUNK, CHUNKS_IN_FLIGHT = 1 << 16, 64


@dataclass
class _Wire:
    """One direction of one site's link, which all its connections share."""

    free_at: float = 0.0

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(CHUNKS_IN_FLIGHT)

        async def send() -> None:
            while chunk := await reader.read(CHUNK):
                self.free_at = max(self.free_at, time.monotonic()) + len(chunk) / BYTES_A_SECOND
                await flight.put((self.free_at + ROUND_TRIP_S / 2, chunk))
            await flight.put((time.monotonic() + ROUND_TRIP_S / 2, b""))

        async with asyncio.TaskGroup() as group:
            group.create_task(send())
            while True:
                due, chunk = await flight.get()
                await asyncio.sleep(due - time.monotonic())
                if not chunk:
                    raise ConnectionResetError
                writer.write(chunk)
                await writer.drain()


async def _join(
    up: _Wire, down: _Wire, port: int, from_site: asyncio.StreamReader, to_site: asyncio.StreamWriter
) -> None:
    await asyncio.sleep(ROUND_TRIP_S)  # TCP's own handshake
    with suppress(OSError):
        from_coordinator, to_coordinator = await asyncio.open_connection(LOOPBACK, port)
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(up.carry(from_site, to_coordinator))
                group.create_task(down.carry(from_coordinator, to_site))
        except* OSError:
            to_coordinator.close()
    to_site.close()


async def relay(links: Sequence[Mapping[int, int]]) -> None:
    """Each site's link maps the ports that it dials to the coordinators' own."""
    for link in links:
        up, down = _Wire(), _Wire()
        for dialled, port in link.items():
            await asyncio.start_server(partial(_join, up, down, port), LOOPBACK, dialled)
    await asyncio.Event().wait()
