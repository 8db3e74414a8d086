"""A caller that stops in the middle of a body is cut off."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from fedeffect.coordinator.web import call
from fedeffect.wire import study_api


@pytest.mark.parametrize("framing", [b"Content-Length: 100\r\n\r\n{", b"Transfer-Encoding: chunked\r\n\r\n"])
async def test_a_silent_body_is_cut_off_without_lingering(monkeypatch, framing):
    async def handle(request):
        with pytest.raises(ConnectionError):
            await call.Call(request, None, "").body(study_api.Submission)
        return web.Response()

    monkeypatch.setattr(call, "SILENCE_S", 0.05)
    async with RawTestServer(handle) as server:
        reader, writer = await asyncio.open_connection(server.host, server.port)
        writer.write(b"POST / HTTP/1.1\r\nHost: x\r\n" + framing)
        assert await reader.read() == b""
        writer.close()
