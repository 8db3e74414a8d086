"""Dialling through a real CONNECT proxy."""

import asyncio
import socket
from types import SimpleNamespace

import pytest
from aiohttp import web

from fedeffect.identity.addresses import HomeError, Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.wire import endpoint, routes
from fedeffect.wire.dial import Dialler, Unreachable
from fedeffect.wire.mark import KeptMark
from tests.wire.tinyproxy import PASSWORD, USER, needs_tinyproxy, tinyproxy

pytestmark = needs_tinyproxy


@pytest.fixture
async def net(tmp_path):
    async def echo(request):
        return web.Response(body=await request.content.read())

    async def answer_as(authority):
        context = authority.enrol(tmp_path / "c1", Identity("coordinator", "c1")).server_context()
        await web.SockSite(runner, listener, ssl_context=context).start()

    await (runner := web.ServerRunner(web.Server(echo))).setup()
    with socket.create_server(("127.0.0.1", 0)) as listener, tinyproxy(tmp_path) as proxy:
        replica = Replica("c1", *listener.getsockname())
        authority = Authority.create(tmp_path / "authority", Network("test", (replica,)))
        home = authority.enrol(tmp_path / "ann", Identity("analyst", "ann"))
        proxy.start([replica.port])
        proxy.serve(home.path)
        yield SimpleNamespace(proxy=proxy, home=home, authority=authority, answer_as=answer_as)
        await runner.cleanup()


async def send(home, body=b"hello"):
    async with Dialler(home, patience_s=0.5) as dialler:
        return await dialler.fetch(routes.SUBMIT, body)


@pytest.mark.parametrize("in_url", [False, True])
async def test_a_large_call_goes_through_the_tunnel(net, in_url):
    await net.answer_as(net.authority)
    if in_url:
        url = f"http://{USER}:{PASSWORD}@127.0.0.1:{net.proxy.port}"
        net.proxy.serve(net.home.path, url=url, user="", password="")
    async with Dialler(net.home) as dialler:
        assert await dialler.fetch(routes.SUBMIT, body := bytes(range(256)) * 20_000) == body
    assert "CONNECT 127.0.0.1" in (seen := net.proxy.log.read_text()) and routes.SUBMIT.path not in seen


async def test_a_coordinator_can_be_dialled_directly(net):
    await net.answer_as(net.authority)
    net.proxy.kill()
    with pytest.raises(Unreachable, match=r"the proxy in proxy\.toml cannot be reached"):
        await send(net.home)
    net.proxy.serve(net.home.path, direct=["c1"])
    assert await send(net.home) == b"hello"


async def test_a_wrong_password_is_named_and_not_shown(net):
    net.proxy.serve(net.home.path, password="sésame@ouvre")
    with pytest.raises(Unreachable, match="the proxy wants another `user` and `password`") as raised:
        await send(net.home)
    assert "ouvre" not in str(raised.value)


async def test_a_port_that_the_proxy_bars_is_named(net):
    net.proxy.kill()
    net.proxy.start([443])
    with pytest.raises(Unreachable, match=r"the proxy will not connect to that host and port.*403"):
        await send(net.home)


async def test_interception_is_named(net, tmp_path):
    await net.answer_as(Authority.create(tmp_path / "inspector", net.authority.network()))
    with pytest.raises(Unreachable, match="a proxy or firewall intercepts TLS"):
        await send(net.home)


async def test_a_proxy_that_hangs_is_tried_again_and_is_not_shown_the_mark(net, monkeypatch):
    heads = asyncio.Queue()

    async def hang(reader, writer):
        heads.put_nowait(await reader.read())
        writer.close()

    monkeypatch.setattr(endpoint, "CONNECT_S", (0.1, 0.1))
    KeptMark(net.home).save("themark")
    async with await asyncio.start_server(hang, "127.0.0.1", 0) as server:
        net.proxy.serve(net.home.path, url=f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        async with Dialler(net.home, patience_s=60) as dialler, asyncio.timeout(60):
            call = asyncio.create_task(dialler.fetch(routes.SUBMIT, b"hello"))
            shown = [await heads.get() for _ in range(2)]
            assert call.cancel()
        with pytest.raises(Unreachable, match="no answer in time"):
            await send(net.home)
    assert b"themark" not in b"".join([*shown, *(heads.get_nowait() for _ in range(heads.qsize()))])


@pytest.mark.parametrize("url", ["proxy:3128", "socks5://proxy", "http://ann:se/cret@proxy", ""])
async def test_a_malformed_address_is_refused(net, url):
    net.proxy.serve(net.home.path, url=url)
    with pytest.raises(HomeError, match=r"proxy\.toml.*must be like") as raised:
        Dialler(net.home)
    assert "cret" not in str(raised.value)
