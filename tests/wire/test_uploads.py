"""An upload is given up when it stalls, however long a moving one takes."""

import asyncio
import socket

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from fedeffect.wire.endpoint import Endpoint, Failed

BODY = bytes(range(256)) * (80 << 10)


async def upload(url, silent_s):
    async with aiohttp.ClientSession() as session, asyncio.timeout(20):
        endpoint = Endpoint(url, session, 1.0)
        return await endpoint.request("PUT", "/", aiohttp.ClientResponse.read, silent_s, data=BODY)


async def test_an_upload_that_nobody_reads_fails_in_time():
    with socket.create_server(("127.0.0.1", 0)) as deaf, pytest.raises(Failed, match="no answer in time"):
        await upload(f"http://127.0.0.1:{deaf.getsockname()[1]}", 0.2)


async def test_an_upload_that_keeps_moving_may_take_longer_and_arrives_whole():
    async def sip(request):
        received = bytearray()
        while len(received) < request.content_length:
            received += await request.content.readexactly(1 << 20)
            await asyncio.sleep(0.12)
        return web.Response(text=str(received == BODY))

    application = web.Application()
    application.router.add_put("/", sip)
    async with TestServer(application) as server:
        assert await upload(f"http://127.0.0.1:{server.port}", 2.0) == b"True"
