"""Stopping a server that has calls in hand."""

import asyncio
import time

import aiohttp
import pytest
from aiohttp import web

from fedeffect.wire.draining import draining_runner

DRAIN_S = 0.2


@pytest.mark.parametrize("call_s", [DRAIN_S / 2, 600])
async def test_a_busy_server_stops_without_an_error(caplog, call_s):
    """The loop is held up until both the shorter call's time and the stop's have passed."""
    arrived = asyncio.Event()

    async def call(_):
        arrived.set()
        await asyncio.sleep(call_s)
        return web.Response()

    (app := web.Application()).router.add_get("/", call)
    await (runner := draining_runner(app, DRAIN_S)).setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    async with aiohttp.ClientSession() as session:
        asking = asyncio.ensure_future(session.get(f"http://127.0.0.1:{runner.addresses[0][1]}/"))
        await arrived.wait()
        asyncio.get_running_loop().call_later(DRAIN_S / 4, time.sleep, 2 * DRAIN_S)
        await asyncio.wait_for(runner.cleanup(), 60)
        await asyncio.gather(asking, return_exceptions=True)
    assert "InvalidStateError" not in caplog.text
