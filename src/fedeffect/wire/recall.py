"""A site's connections, which drop whatever is still unsent when a call is given up.

Closing one would flush it, and on a thin link a summary would go on leaving long after a withdrawal.
"""

import asyncio
import socket
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any

import aiohttp
from aiohttp.connector import Connection

_DISCARD_ON_CLOSE = struct.pack("ii", 1, 0)
_used: ContextVar[list[asyncio.Transport]] = ContextVar("used")


class RecallingConnector(aiohttp.TCPConnector):
    """The kernel discards what its sockets hold when they close, also if the node is killed."""

    async def connect(self, *given: Any, **options: Any) -> Connection:
        connection = await super().connect(*given, **options)
        if (transport := connection.transport) and (held := transport.get_extra_info("socket")):
            with suppress(OSError):  # it has closed already
                held.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _DISCARD_ON_CLOSE)
            _used.get([]).append(transport)
        return connection


@contextmanager
def noting_connections() -> Iterator[list[asyncio.Transport]]:
    """Gives those that this task gets from a `RecallingConnector`, and drops them if it fails."""
    used: list[asyncio.Transport] = []
    token = _used.set(used)
    try:
        yield used
    except BaseException:
        drop([each for each in used if each.is_closing()])  # any other is back in the pool
        raise
    finally:
        _used.reset(token)


def drop(transports: list[asyncio.Transport]) -> None:
    for transport in transports:
        transport.abort()
