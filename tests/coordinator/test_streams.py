"""Both ends of a site's stream, over a simulated connection. All times here are virtual."""

import asyncio
from contextlib import suppress

import pytest
from msgspec import json, msgpack, structs

from fedeffect.coordinator.web.call import SILENCE_S
from fedeffect.wire import api, routes, site_api
from fedeffect.wire.stream import ANSWERS_AT_ONCE, HEAD, MORE, PIECE_BYTES, Ask, Pipe, Reply, SiteEnd
from tests.coordinator.test_answers import THREE, open_round
from tests.simulation.loop import now
from tests.simulation.streams import STALL_S, WINDOW_FRAMES, connect

POLL = Ask(1, routes.POLL.name, {}, {}, "", json.encode(site_api.Poll(protocol=api.PROTOCOL)))


def answer(task, summary, number=2):
    parts = {"study": task.study, "round": str(task.round), "request": task.request}
    return Ask(number, routes.SUMMARY.name, parts, {"pin": "pin"}, "", summary)


def pipe_on(socket):
    return Pipe(socket, STALL_S, lambda _: None)


async def work_from(pipe):
    return json.decode(msgpack.decode(await pipe.receive(), type=Reply).body, type=site_api.Work)


def test_a_change_of_work_is_pushed_with_no_further_poll_and_the_next_waits_for_one(simulated):
    @simulated
    async def _(net):
        await net.start(THREE)
        (site := net.sites["s1"]).stop()
        await (pipe := pipe_on(await connect(site, "a"))).send(POLL)
        assert (await work_from(pipe)).tasks == ()
        await net.analyst.submit("first")
        submitted_at = now()
        assert len((await work_from(pipe)).tasks) == 1 and now() - submitted_at < 0.2
        await net.analyst.submit("second")
        news = asyncio.create_task(work_from(pipe))
        for seen in (1, 2):
            await asyncio.sleep(2)
            assert not news.done()
            await pipe.send(structs.replace(POLL, seen=seen))
        assert len((await news).tasks) == 2


def test_an_answer_that_is_sent_again_after_a_cut_counts_once(simulated):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        for home, cut_s in zip("abcabc", (0.001, 0.003, 0.006, 0.01, 0.015, 0.03), strict=True):
            await pipe_on(socket := await connect(site, home)).send(answer(task, summary))
            await asyncio.sleep(cut_s)
            socket.close()
        reply = await SiteEnd(await connect(site, "a"), STALL_S).answer(answer(task, summary))
        assert json.decode(reply.body)["outcome"] in ("accepted", "duplicate")
        await asyncio.sleep(1)
        assert (await net.analyst.status(task.study)).progress.answered == 2


@pytest.mark.parametrize("sends", ["polls", "answers"])
def test_a_site_that_reads_nothing_costs_no_more_as_it_sends_and_is_cut(simulated, sends):
    @simulated(replicas=1)
    async def _(net):
        site, task, summary = await open_round(net)
        pipe, before, began = pipe_on(socket := await connect(site, "a")), len(asyncio.all_tasks()), now()

        async def flood():
            for number in range(2000):
                await pipe.send(
                    structs.replace(POLL, seen=number) if sends == "polls" else answer(task, summary, number)
                )
                await asyncio.sleep(0.01)

        flooding = asyncio.create_task(flood())
        await asyncio.sleep(SILENCE_S / 2)
        assert len(asyncio.all_tasks()) < before + ANSWERS_AT_ONCE + 10
        assert flooding.done() == (sends == "polls")
        await asyncio.sleep(SILENCE_S)
        frames = 0
        with suppress(TypeError):
            while await socket.receive_bytes() is not None:
                frames += 1
        assert frames <= 2 * WINDOW_FRAMES + 1 and now() - began < 2 * SILENCE_S


def test_a_site_whose_answer_fills_a_thin_link_is_not_offline(simulated):
    @simulated
    async def _(net):
        site, task, _ = await open_round(net)
        await pipe_on(socket := await connect(site, "a")).send(POLL)
        presence = net.world.machines["b"].run.coordinator.components.presence
        for _ in range(2 * WINDOW_FRAMES // 3):
            await socket.send_bytes(HEAD.pack(MORE, 0) + bytes(PIECE_BYTES))
            await asyncio.sleep(1.5)
            assert presence.doing("s1", f"{task.study}/{task.round}", now()) != "offline"


def test_a_home_that_is_cut_off_sends_no_pulse(simulated):
    @simulated
    async def _(net):
        await net.start(THREE)
        end = SiteEnd(await connect(net.sites["s1"], "a"), STALL_S)
        await asyncio.sleep(5)
        assert now() - end.pipe.heard_at < 0.4
        net.world.network.cut |= {("a", "b"), ("a", "c")}
        await asyncio.sleep(5)
        assert now() - end.pipe.heard_at > 3


def test_news_names_the_poll_that_it_rests_on(simulated):
    """A site refuses a study for a lost table only on news that has heard of the loss."""

    @simulated
    async def _(net):
        await net.start(THREE)
        (site := net.sites["s1"]).stop()
        end = SiteEnd(await connect(site, "a"), STALL_S)

        async def poll(at):
            reply, asked_at = await end.poll(end.ask(POLL.route, {}, {}, "", POLL.body), at)
            return len(json.decode(reply.body, type=site_api.Work).tasks), asked_at

        assert await poll(1) == (0, 1)
        await net.analyst.submit("k")
        await asyncio.sleep(1)
        assert await poll(2) == (1, 1)
        await asyncio.sleep(1)
        assert await poll(3) == (1, 3)


@pytest.mark.parametrize("is_inward", [True, False])
def test_a_site_sees_a_jam_in_either_direction_though_frames_keep_coming(simulated, is_inward):
    @simulated
    async def _(net):
        await net.start(THREE)
        (site := net.sites["s1"]).stop()
        end, network = SiteEnd(await connect(site, "a"), STALL_S), net.world.network
        waits_s = []
        for rate in (None, 4):
            network.bytes_a_second["a", is_inward] = rate
            await end.pipe.send(POLL)
            for _ in range(12):
                await asyncio.sleep(1)
                await end.pipe.send(POLL)
            waits_s.append(end.waited_s())
        assert waits_s[0] < 0.4 and waits_s[1] > 5
