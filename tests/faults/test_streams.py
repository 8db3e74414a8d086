"""A site's stream to a running coordinator: who may keep one, and proxies that will not."""

import asyncio
import re
import time
from contextlib import asynccontextmanager, suppress

import aiohttp
import pytest
from msgspec import msgpack

from fedeffect.client import Client
from fedeffect.identity import pki
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home
from fedeffect.wire import routes, site_api
from fedeffect.wire.dial import Dialler, Rejected
from fedeffect.wire.network_api import Revocation
from fedeffect.wire.stream import HEAD, LAST, MESSAGE_BYTES, MORE, PIECE_BYTES, PULSE, Ask
from tests.end_to_end.hospitals import STUDY
from tests.end_to_end.network import PATIENCE_S
from tests.faults.running import running

ONLY = "coordinator-1"
A_PULSE = HEAD.pack(PULSE, 0)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with running(tmp_path_factory.mktemp("streams"), 1) as network:
        yield network


@asynccontextmanager
async def stream(network, home):
    async with aiohttp.ClientSession() as session, asyncio.timeout(PATIENCE_S):
        url = network.address(ONLY).url + routes.STREAM.path
        async with session.ws_connect(url, ssl=Home(home).client_context()) as socket:
            yield socket


async def until_cut(socket):
    """A coordinator would cut a silent caller in the end, so this one keeps speaking."""
    with suppress(ConnectionError, TypeError):
        while (await socket.receive_bytes())[0] == PULSE:
            await socket.send_bytes(A_PULSE)


async def test_a_revocation_cuts_the_stream_and_the_site_is_told_why(network):
    home, identity = network.member("site", "gone"), pki.Identity("site", "gone")
    revocation = Revocation.of(Authority(network.home / "authority").marks_to_revoke(identity))
    async with stream(network, home) as socket:
        assert await socket.receive_bytes() == A_PULSE
        with Client(network.home / "operator", patience_s=PATIENCE_S) as operator:
            await asyncio.to_thread(operator.call, routes.REVOKE, revocation)
        await until_cut(socket)
    async with Dialler(Home(home), PATIENCE_S) as dialler:
        with pytest.raises(Rejected, match="revoked"):
            await dialler.poll(site_api.Poll())


async def test_a_stream_ends_with_its_certificate(network, tmp_path):
    home = Authority(network.home / "authority").enrol(
        tmp_path, pki.Identity("site", "brief"), 15 / pki.DAY_S
    )
    async with stream(network, home.path) as socket:
        await until_cut(socket)
    assert time.time() >= home.credential().expires


async def test_only_a_site_gets_a_stream(network):
    with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
        async with stream(network, network.member("analyst", "ann")):
            pass
    assert network.ask(ONLY, routes.STREAM.path, home=network.member("site", "plain"))[0] == 400


@pytest.mark.parametrize(
    "frames",
    [
        [HEAD.pack(LAST, 0) + b"nonsense"],
        [HEAD.pack(LAST, 0) + msgpack.encode(Ask(1, routes.REVOKE.name, {}, {}, "", b"{}"))],
        [HEAD.pack(MORE, 0) + bytes(PIECE_BYTES)] * (MESSAGE_BYTES // PIECE_BYTES + 1),
        [bytes(4 * PIECE_BYTES)],
        [b""],
        [HEAD.pack(PULSE, 7000)],
    ],
    ids=["no call", "another call", "an endless message", "a long frame", "no head", "a false count"],
)
async def test_bad_frames_cut_the_stream_and_nothing_else(network, frames):
    async with stream(network, network.member("site", "odd")) as socket:
        with suppress(ConnectionError):
            for frame in frames:
                await socket.send_bytes(frame)
        await until_cut(socket)
    assert network.ask(ONLY, routes.HEALTH.path)[0] == 200
    assert "Traceback" not in (network.home_of(ONLY) / "node.log").read_text()


@asynccontextmanager
async def proxy_of(network, site, *, idle_s=None, most_bytes=None, tells=True):
    """It ends a tunnel that is idle so long, or has carried so much. Unless it `tells`, nobody hears."""
    tunnels, address = [], network.address(ONLY)

    async def tunnel(from_site, to_site):
        tunnels.append(asyncio.current_task())
        await from_site.readuntil(b"\r\n\r\n")
        from_home, to_home = await asyncio.open_connection(address.host, address.port)
        to_site.write(b"HTTP/1.1 200 OK\r\n\r\n")
        carried = 0

        async def pump(reader, writer):
            nonlocal carried
            with suppress(ConnectionError):
                while (most_bytes is None or carried < most_bytes) and (data := await reader.read(1 << 20)):
                    carried += len(data)
                    writer.write(data)
                    if idle_s:
                        idle.reschedule(asyncio.get_running_loop().time() + idle_s)

        with suppress(TimeoutError, asyncio.CancelledError):
            async with asyncio.timeout(idle_s) as idle, asyncio.TaskGroup() as group:
                pumps = [
                    group.create_task(pump(*ends)) for ends in ((from_site, to_home), (from_home, to_site))
                ]
                await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
                for each in pumps:
                    each.cancel()
            while not tells and carried >= most_bytes and await from_site.read(1 << 20):
                pass
        to_site.close()
        to_home.close()

    async with await asyncio.start_server(tunnel, "127.0.0.1", 0) as server:
        settings = network.home_of(site) / "proxy.toml"
        settings.write_text(f'url = "http://127.0.0.1:{server.sockets[0].getsockname()[1]}"')
        network.kill(site)
        network.restart(site)
        try:
            yield tunnels
        finally:
            settings.unlink()
            network.kill(site)
            network.restart(site)
            for each in tunnels:
                each.cancel()


def run_study(network):
    study = network.finish(network.client.submit(STUDY)).id
    shown = network.shown_by(ONLY, study)
    assert {site["status"] for site in shown["sites"] if site["site"] == "north"} == {"included"}
    assert (shown["versions"], shown["digest"]) == (1, network.audited(study))


def calls(network, route):
    metrics = network.ask(ONLY, routes.METRICS.path, home=network.home / "operator")[1].decode()
    return sum(
        map(float, re.findall(rf'fedeffect_calls_total{{route="{route.name}",status="\d+"}} (\S+)', metrics))
    )


@pytest.mark.parametrize("tells", [True, False], ids=["closes", "falls silent"])
async def test_a_study_gets_through_a_proxy_that_ends_long_tunnels(network, tells):
    async with proxy_of(network, "north", most_bytes=60_000, tells=tells) as tunnels:
        await asyncio.to_thread(run_study, network)
    assert len(tunnels) > 1


async def test_an_idle_site_keeps_one_tunnel_through_a_proxy_that_ends_idle_ones(network):
    async with proxy_of(network, "north", idle_s=3) as tunnels, asyncio.timeout(PATIENCE_S):
        await asyncio.to_thread(run_study, network)

        async def state():
            pings = await asyncio.to_thread(calls, network, routes.PING)
            return pings, len(tunnels), sum(not each.done() for each in tunnels)

        before, after = None, await state()
        while after != before or after[2] != 1:  # a busy machine may make the site ping, or even dial again
            await asyncio.sleep(4)
            before, after = after, await state()
    assert after == before and after[2] == 1
