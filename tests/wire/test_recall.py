"""What a site has not yet sent when it gives up a call never leaves."""

import asyncio
import socket
from contextlib import suppress

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from fedeffect.wire.endpoint import Endpoint
from fedeffect.wire.recall import RecallingConnector
from fedeffect.wire.routes import STREAM, SUMMARY

WINDOW, BODY = 4096, bytes(900_000)


async def opens_a_stream(request):
    await (stream := web.WebSocketResponse()).prepare(request)
    async for _ in stream:
        pass
    return stream


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_only_what_the_other_end_holds_arrives_after_a_recall(is_streamed):
    """A relay passes on a stream's handshake, and then reads nothing until the call is cancelled."""
    loop, application = asyncio.get_running_loop(), web.Application()
    application.router.add_get(STREAM.path, opens_a_stream)
    with socket.create_server(("127.0.0.1", 0)) as relay:
        relay.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, WINDOW)
        relay.setblocking(False)
        async with (
            asyncio.timeout(20),
            TestServer(application) as home,
            aiohttp.ClientSession(connector=RecallingConnector()) as session,
        ):
            endpoint = Endpoint(f"http://127.0.0.1:{relay.getsockname()[1]}", session, 1.0)
            endpoint.way = {"ssl": False}
            call = asyncio.create_task(
                endpoint.streamed(SUMMARY, {}, {}, BODY)
                if is_streamed
                else endpoint.request("PUT", "/", aiohttp.ClientResponse.read, data=BODY)
            )
            with (await loop.sock_accept(relay))[0] as inner:
                if is_streamed:
                    reader, writer = await asyncio.open_connection("127.0.0.1", home.port)
                    writer.write(await loop.sock_recv(inner, WINDOW))
                    await loop.sock_sendall(inner, await reader.readuntil(b"\r\n\r\n"))
                    writer.close()
                begun = b""
                while len(begun) < WINDOW:
                    begun += await loop.sock_recv(inner, WINDOW)
                call.cancel()
                await asyncio.wait([call])
                await endpoint.close()
                await asyncio.sleep(0)  # the loop's next turn closes the socket
                left = 0
                with suppress(ConnectionResetError):
                    while piece := await loop.sock_recv(inner, 1 << 16):
                        left += len(piece)
    assert left <= 4 * WINDOW
