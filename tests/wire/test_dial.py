"""The dialler, against small servers that misbehave in one way each."""

import asyncio
import math
import socket
from contextlib import AsyncExitStack, suppress

import pytest
from aiohttp import web
from msgspec import msgpack

from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.identity.tls import holder_of
from fedeffect.wire import api, routes
from fedeffect.wire.dial import Dialler, Unreachable, _Race
from fedeffect.wire.endpoint import Failed, Rejected
from fedeffect.wire.stream import Ask, Pipe, Reply
from tests.simulation.loop import VirtualLoop, now


async def sound(request):
    return web.Response(body=b"whole")


async def no_majority(request):
    return web.json_response({"error": "no majority here"}, status=503)


async def says_no(request):
    return web.json_response({"error": "no such study"}, status=404)


async def paused(request):
    await asyncio.Future()


async def slow(request):
    if request.path != routes.PING.path:
        await asyncio.sleep(3)
    return web.Response(body=b"slow")


async def cut_short(request):
    response = web.StreamResponse(headers={"Content-Length": "100"})
    await response.prepare(request)
    await response.write(b"half")
    request.transport.abort()
    return response


@pytest.fixture
async def dial(tmp_path):
    """A dialler that tries these handlers in order. None is a dead coordinator."""
    async with AsyncExitStack() as stack:

        async def start(*handlers, role="coordinator", patience_s=60):
            sockets = [stack.enter_context(socket.socket()) for _ in handlers]
            for each in sockets:
                each.bind(("127.0.0.1", 0))
            replicas = tuple(Replica(f"c{i}", *each.getsockname()) for i, each in enumerate(sockets))
            authority = Authority.create(tmp_path / "authority", Network("test", replicas))
            for replica, handler, each in zip(replicas, handlers, sockets, strict=True):
                if handler is not None:
                    home = authority.enrol(tmp_path / replica.name, Identity(role, replica.name))
                    runner = web.ServerRunner(
                        web.Server(handler, handler_cancellation=True), shutdown_timeout=0.1
                    )
                    await runner.setup()
                    stack.push_async_callback(runner.cleanup)
                    await web.SockSite(runner, each, ssl_context=home.server_context()).start()
            dialler = Dialler(authority.enrol(tmp_path / "ann", Identity("analyst", "ann")), patience_s)
            dialler._urls = [replica.url for replica in replicas]
            return await stack.enter_async_context(dialler)

        yield start


@pytest.mark.parametrize("first", [None, no_majority, paused, cut_short])
async def test_a_call_fails_over_and_the_next_call_goes_straight_there(dial, first, tmp_path):
    dialler = await dial(first, sound)
    await dialler.download(routes.BUNDLE, tmp_path / "out", study="s")
    assert (tmp_path / "out").read_bytes() == b"whole"
    assert dialler._preferred == 1
    assert [path.name for path in tmp_path.glob("*out*")] == ["out"]


async def test_a_certificate_that_another_process_installs_is_shown_though_a_connection_is_open(
    dial, tmp_path
):
    async def serial(request):
        return web.Response(text=holder_of(request.transport.get_extra_info("ssl_object")).serial)

    dialler = await dial(serial)
    first = await dialler.fetch(routes.BUNDLE, study="s")
    home = Authority(tmp_path / "authority").enrol(tmp_path / "ann", Identity("analyst", "ann"))
    await asyncio.sleep(1.1)
    assert await dialler.fetch(routes.BUNDLE, study="s") == home.credential().serial.encode() != first


@pytest.mark.parametrize("is_dated", [False, True], ids=["a list of 0.3.0", "a dated list"])
async def test_a_certificate_of_a_coordinator_that_is_not_listed_is_sent_no_call(dial, is_dated):
    calls = []

    async def impostor(request):
        calls.append(request.path)
        return web.Response(body=b"forged")

    dialler = await dial(impostor, patience_s=0.3)
    successor = Replica("its successor", "127.0.0.1")
    if is_dated:  # it has the key /signed, so the time of its file plays no part
        dialler._network, dialler._listed_at = dialler._network.revised([successor], (), 1).left_with(()), 0
    else:
        dialler._network = Network("test", (successor,), revision=1)
    with pytest.raises(Unreachable, match="c0 is not one of the coordinators"):
        await dialler.fetch(routes.BUNDLE, study="s")
    assert not calls


@pytest.mark.parametrize(("revision", "is_called"), [(0, True), (1, False)])
async def test_a_member_who_was_away_calls_a_coordinator_that_has_joined_since(tmp_path, revision, is_called):
    """The second list is of a member who has seen the coordinator removed again."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        old, new = (Replica(name, *listener.getsockname()) for name in ("old", "new"))
        authority = Authority.create(tmp_path / "authority", first := Network("test", (old,), revision))
        ann = authority.enrol(tmp_path / "ann", Identity("analyst", "ann"))
        authority.keep_network(Network("test", first.coordinators).revised([new], ()))
        home = authority.enrol(tmp_path / "new", Identity("coordinator", "new"))
        await (runner := web.ServerRunner(web.Server(sound))).setup()
        await web.SockSite(runner, listener, ssl_context=home.server_context()).start()
        async with Dialler(ann, 60 if is_called else 0.3) as dialler:
            (answer,) = await asyncio.gather(dialler.fetch(routes.SITES), return_exceptions=True)
        await runner.cleanup()
    assert answer == b"whole" if is_called else isinstance(answer, Unreachable)


async def test_a_slow_call_is_not_given_up_while_its_coordinator_answers_pings(dial):
    dialler = await dial(slow, patience_s=2.5)
    assert await dialler.fetch(routes.BUNDLE, study="s") == b"slow"


async def test_a_coordinator_that_answers_only_pings_does_not_hold_an_analyst(dial):
    async def stuck_on_its_disk(request):
        return await (sound if request.path == routes.PING.path else paused)(request)

    dialler = await dial(stuck_on_its_disk, sound)
    assert await dialler.fetch(routes.SITES) == b"whole"
    assert dialler._preferred == 1


@pytest.mark.parametrize(("has_begun", "asked"), [(False, ["first", "second"]), (True, ["first"])])
async def test_a_call_that_is_later_than_usual_goes_elsewhere_unless_its_answer_has_begun(
    dial, has_begun, asked
):
    seen = []

    async def first(request):
        if request.path == routes.PING.path:
            return await sound(request)
        seen.append("first")
        response = web.StreamResponse()
        if has_begun:
            await response.prepare(request)
        await asyncio.sleep(0.7)
        await response.prepare(request)
        await response.write(b"whole")
        return response

    async def second(request):
        seen.append("second")
        return await sound(request)

    dialler = await dial(first, second)
    for _ in range(2):
        await dialler.fetch(routes.PING)
    assert await dialler.fetch(routes.SITES) == b"whole"
    assert seen == asked


async def test_a_pause_that_has_ended_does_not_make_the_next_one_slower_to_notice(dial):
    awake = asyncio.Event()

    async def napping(request):
        await awake.wait()
        return await sound(request)

    dialler = await dial(napping, sound)
    await dialler.fetch(routes.SITES)
    napped, other = dialler._endpoints
    awake.set()
    while not napped._slowness_s:
        await asyncio.sleep(0.01)
    pause_s = napped._slowness_s
    await napped.request("GET", "/", lambda response: response.read())
    assert max(napped._slowness_s, other._slowness_s) < pause_s


async def test_reads_that_are_all_hedged_in_a_busy_spell_keep_their_connections(dial, monkeypatch):
    monkeypatch.setattr("fedeffect.wire.dial.SECOND_OPINION_S", (0.03, 0.03))
    connections = set()

    async def busy(request):
        connections.add(request.transport)
        await asyncio.sleep(0.1)
        return await sound(request)

    dialler = await dial(busy, busy)
    for _ in range(12):
        await dialler.fetch(routes.SITES)
    assert len(connections) > 1 and not any(each.is_closing() for each in connections)


async def test_calls_that_are_all_slow_stop_being_sent_twice(dial, monkeypatch):
    monkeypatch.setattr("fedeffect.wire.dial.SECOND_OPINION_S", (0.03, 0.03))
    calls = []

    async def busy(request):
        if request.path != routes.PING.path:
            calls.append(request.path)
            await asyncio.sleep(0.3)
        return await sound(request)

    dialler = await dial(busy, busy)
    for _ in range(12):
        await dialler.fetch(routes.SITES)
    assert 12 < len(calls) < 22


@pytest.mark.parametrize("wakes", [True, False])
async def test_many_long_polls_outlast_a_late_ping_and_leave_a_silent_coordinator(dial, monkeypatch, wakes):
    monkeypatch.setattr("fedeffect.wire.endpoint.DOUBLING_S", 100.0 if wakes else 0.1)
    awake = asyncio.Event()

    async def napping(request):
        await awake.wait()
        return web.Response(body=b"first")

    dialler = await dial(napping, sound)
    polls = asyncio.gather(*(dialler.fetch(routes.SHOW, None, {"wait_s": 600}, study="s") for _ in range(16)))
    if wakes:
        await dialler._endpoints[0]._silent.wait()
        await asyncio.sleep(1)  # in which one call alone would have gone elsewhere
        awake.set()
    assert {*await polls} == {b"first" if wakes else b"whole"}


async def test_a_refusal_is_final(dial):
    dialler = await dial(says_no, says_no)
    with pytest.raises(Rejected, match="no such study") as refusal:
        await dialler.fetch(routes.SHOW, study="s")
    assert refusal.value.status == 404


async def test_giving_up_names_each_coordinators_trouble(dial):
    dialler = await dial(None, no_majority, paused, patience_s=3)
    with pytest.raises(Unreachable) as failure:
        await dialler.fetch(routes.SITES)
    assert all(cause in str(failure.value) for cause in ("not running", "no majority here", "no answer"))
    assert "ssl" not in str(failure.value) and "Connect call" not in str(failure.value)


async def test_a_call_is_given_up_though_coordinators_that_refuse_slowly_answer_pings(dial):
    def refusing_after(seconds):
        async def handler(request):
            if request.path == routes.PING.path:
                return await sound(request)
            await asyncio.sleep(seconds)
            return await no_majority(request)

        return handler

    dialler = await dial(*map(refusing_after, (1.6, 1.7, 1.8)), patience_s=5)
    with pytest.raises(Unreachable, match="no majority here"):
        await asyncio.wait_for(dialler.fetch(routes.SITES), 25)


async def test_a_long_call_outlasts_a_restart_of_each_coordinator_in_turn(dial):
    def restarting():
        calls = []

        async def handler(request):
            if request.path != routes.PING.path:
                calls.append(request)
                await asyncio.sleep(6 if len(calls) == 1 else 3)
                if len(calls) == 1:
                    return await cut_short(request)
            return await sound(request)

        return handler

    async def away(request):
        return await (sound if request.path == routes.PING.path else no_majority)(request)

    dialler = await dial(restarting(), restarting(), away, patience_s=4)
    assert await dialler.fetch(routes.BUNDLE, study="s") == b"whole"


@pytest.mark.parametrize(("back_at", "takes_s", "ends_by"), [(9.0, 4.0, None), (9.0, 99, 16), (99, 0, 11)])
def test_a_call_does_not_give_up_on_an_attempt_that_has_only_just_begun(back_at, takes_s, ends_by):
    """In virtual time. As behind a proxy that comes back, every way is refused and then slow."""

    class Way:
        cuts, beat_s, answered_at = 0, 0.15, -math.inf

        def __init__(self, url):
            self.url = url

        async def until_silent(self, **_):
            await asyncio.sleep(0.3)

    async def attempt(way):
        if now() < back_at:
            raise Failed("refused")
        await asyncio.sleep(takes_s)

    async def call():
        race = _Race(attempt, is_large=False, ping_every_s=0)
        with suppress(Unreachable):
            await race.run([*map(Way, "abc")], 10, None)
        await race.stop()
        return race.is_won, now()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        is_won, ended_at = runner.run(call())
    assert is_won if ends_by is None else not is_won and 10 < ended_at < ends_by


async def test_a_site_cannot_pose_as_a_coordinator(dial):
    dialler = await dial(sound, role="site", patience_s=0)
    with pytest.raises(Unreachable, match=r"certificate verify failed|no answer"):
        await dialler.fetch(routes.SITES)


async def says_it_is_slow(request):
    return web.Response(body=b"slow", headers={api.SLOW_HEADER: "disk"})


async def test_a_caller_leaves_a_coordinator_that_says_it_is_slow(dial):
    dialler = await dial(says_it_is_slow, sound)
    assert [await dialler.fetch(routes.HEALTH) for _ in range(3)] == [b"slow", b"whole", b"whole"]


async def test_a_site_that_leaves_takes_its_waiting_calls_along(dial):
    stuck = asyncio.Event()

    async def jammed(request):
        if request.path == routes.SITES.path:
            stuck.set()
            await asyncio.Future()
        return await says_it_is_slow(request)

    dialler = await dial(jammed, sound)
    dialler._is_site = True
    for endpoint in dialler._endpoints:
        endpoint.beat_s = 600  # so that no late ping moves the call
    waiting = asyncio.create_task(dialler.fetch(routes.SITES))
    await stuck.wait()
    await dialler.fetch(routes.HEALTH)
    assert await asyncio.wait_for(waiting, 30) == b"whole"


async def test_a_caller_that_leaves_a_slow_disk_passes_over_a_link_that_it_is_told_is_narrow(dial):
    async def warns(request):
        return web.Response(headers={api.SLOW_HEADER: "disk", api.NARROW_HEADER: "c1"})

    dialler = await dial(warns, sound, sound)
    await dialler.fetch(routes.BUNDLE, study="s")
    assert dialler._preferred == 2


async def test_a_narrow_link_is_tried_last_and_a_slow_disk_before_it(dial):
    async def warns(request):
        return web.Response(headers={api.NARROW_HEADER: "c1"})

    dialler = await dial(warns, sound, says_it_is_slow, sound)
    await dialler.fetch(routes.BUNDLE, study="s")
    for endpoint in dialler._endpoints:
        await endpoint.request("GET", routes.PING.path, lambda response: response.read())
    assert [*map(dialler._endpoints.index, dialler._in_order())] == [0, 3, 2, 1]


def home_with_a_stream(name, jam):
    """Once `jam` is set it reads nothing more, and answers no ping. Its pulses still get through."""

    async def handler(request):
        if request.path != routes.STREAM.path:
            return await (paused if jam.is_set() else sound)(request)
        await (socket := web.WebSocketResponse()).prepare(request)
        pipe = Pipe(socket, 60, lambda _: None)
        with suppress(ConnectionError):
            while not jam.is_set():
                ask = msgpack.decode(await pipe.receive(), type=Ask)
                await pipe.send(Reply(ask.number, 200, {api.BEAT_HEADER: "0.15"}, name))
            while True:
                await pipe.pulse()
                await asyncio.sleep(0.05)
        return socket

    return handler


async def test_a_site_leaves_a_home_that_it_hears_but_cannot_reach_and_does_not_go_back(dial, monkeypatch):
    monkeypatch.setattr("fedeffect.wire.dial.HOMING_S", 0.01)
    jam = asyncio.Event()
    dialler = await dial(home_with_a_stream(b"first", jam), home_with_a_stream(b"second", asyncio.Event()))
    dialler._is_site = True
    for endpoint in dialler._endpoints:
        endpoint.until_silent = lambda **_: paused(None)  # so that no hiccup of this machine moves it
    async with asyncio.timeout(60):
        assert (await dialler.poll(b"")).body == b"first"
        jam.set()
        while (await dialler.poll(b"")).body == b"first":
            pass
        jam.clear()
        await dialler._homing
        assert (await dialler.poll(b"")).body == b"second"


async def test_a_caller_bears_with_a_slow_coordinator_if_it_reaches_no_other(dial):
    refused = []

    async def refuses(request):
        refused.append(request.path)
        return await no_majority(request)

    dialler = await dial(says_it_is_slow, refuses)
    assert [await dialler.fetch(routes.HEALTH) for _ in range(5)] == [b"slow"] * 5
    assert refused.count(routes.HEALTH.path) == 1


@pytest.mark.parametrize("trouble", [no_majority, says_it_is_slow])
async def test_a_site_goes_back_to_its_own_coordinator_once_that_has_recovered(dial, trouble, monkeypatch):
    monkeypatch.setattr("fedeffect.wire.dial.HOMING_S", 0.01)
    paths = []

    async def home(request):
        paths.append(request.path)
        if paths.count(routes.PING.path) < 3:
            return await trouble(request)
        return web.Response(body=b"home")

    dialler = await dial(home, sound)
    dialler._is_site = True
    async with asyncio.timeout(60):
        while await dialler.fetch(routes.HEALTH) != b"home":
            pass
    assert paths.count(routes.HEALTH.path) == 2


@pytest.mark.parametrize("status", [301, 302, 303, 307, 308])
async def test_no_call_follows_a_redirect(dial, status):
    calls = []

    async def inside(reader, writer):
        calls.append(await reader.readline())
        writer.close()

    async with await asyncio.start_server(inside, "127.0.0.1", 0) as server:
        elsewhere = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"

        async def redirecting(request):
            return web.Response(status=status, headers={"Location": elsewhere})

        dialler = await dial(redirecting, patience_s=0.3)
        with pytest.raises(Unreachable):
            await dialler.fetch(routes.BUNDLE, study="s")
    assert not calls


async def test_a_coordinator_that_has_no_streams_is_polled_by_http(dial):
    async def earlier_release(request):
        return await (says_no if request.path == routes.STREAM.path else sound)(request)

    assert (await (await dial(earlier_release)).poll(b"{}")).body == b"whole"
