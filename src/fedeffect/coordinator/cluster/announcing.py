"""Tells the list of coordinators to any of them that is not serving, through its public port.

A coordinator with an outdated list may know no peer's address, or may believe that it is alone and open no
port for the ledger. Its home cannot tell it so, if that is as old as its data.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import aiohttp
import msgspec

from fedeffect.identity.home import Home
from fedeffect.identity.tls import trust_only
from fedeffect.ledger import ReplicaStatus
from fedeffect.support.http import client_session
from fedeffect.wire import network_api, routes

EVERY_S, CONNECT_S, CALL_S = 0.2, 1.0, 5.0  # judgements
LISTEN_S = 1.6
"""A coordinator that believes itself alone waits this long to be told otherwise, before it serves."""


async def tell_the_absent(
    home: Home, news: Callable[[], network_api.Tidings], status: Callable[[], ReplicaStatus]
) -> None:
    """Until cancelled."""
    calls: dict[str, asyncio.Task[None]] = {}
    timeout = aiohttp.ClientTimeout(total=CALL_S, sock_connect=CONNECT_S)
    # A home from before its name was added again must be told too, or it might serve alone.
    context = trust_only(home.client_context(), lambda held: held.identity.name in news().network.by_name)
    connector = aiohttp.TCPConnector(ssl=context)

    async def tell(url: str, tidings: network_api.Tidings) -> None:
        with suppress(aiohttp.ClientError, OSError):
            async with session.post(url + routes.TELL.path, data=msgspec.json.encode(tidings)) as response:
                await response.read()

    async with (
        client_session(connector, timeout=timeout) as session,
        asyncio.TaskGroup() as group,
    ):
        while True:
            tidings, state = news(), status()
            for peer in tidings.network.coordinators if tidings.network.revision else ():
                is_absent = peer.name not in (state.name, *state.serving)
                if is_absent and (peer.name not in calls or calls[peer.name].done()):
                    calls[peer.name] = group.create_task(tell(peer.url, tidings))
            await asyncio.sleep(EVERY_S)


async def listen_first() -> None:
    """Waits in steps, so that a busy event loop still has its turns to take a call."""
    for _ in range(steps := 32):
        await asyncio.sleep(LISTEN_S / steps)
