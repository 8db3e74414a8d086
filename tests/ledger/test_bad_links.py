"""Three real replicas, while one's link goes bad and recovers."""

import asyncio
from contextlib import AsyncExitStack
from itertools import count, pairwise
from time import monotonic

import aiohttp
import pytest
from msgspec.structs import replace

from fedeffect.local.ports import Ports
from tests.ledger.cluster import Node, all_serving, configure
from tests.ledger.links import BEHIND, Link, relayed

FAULT_S = 12
FAULTS = {"slow": Link(0.45), "lossy": Link(0.02, loss=0.2), "cut off": Link(is_cut=True)}


async def longest_pause_s(folder, fault, usual_s):
    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(aiohttp.ClientSession())
        ports = stack.enter_context(Ports())
        configs = [replace(each, listen_host=BEHIND) for each in configure(folder, 3, ports)]
        nodes = {config.name: Node(config, session, ports.claim()) for config in configs}
        private = [(peer.name, peer.port) for peer in configs[0].peers]

        def pids():
            return {name: node.process.pid for name, node in nodes.items()}

        links = await stack.enter_async_context(relayed(pids, private, usual=Link(usual_s)))
        for node in nodes.values():
            node.start()
            stack.callback(node.kill)
        await all_serving([*nodes.values()])
        await nodes["r0"].retry("create", "first", b"")
        await asyncio.sleep(2)
        struck = "r0"
        writer, times = next(node for name, node in nodes.items() if name != struck), [monotonic()]

        async def write():
            for number in count():
                assert await writer.retry("create", f"key/{number}", b"value") == b"value"
                times.append(monotonic())
                await asyncio.sleep(0.02)

        async with asyncio.TaskGroup() as group:
            writing = group.create_task(write())
            if fault == "slowing":
                await links.slow_down(struck, FAULTS["slow"].one_way_s)
            elif fault == "killed":
                nodes[struck].kill()
            else:
                links.faulty[struck] = FAULTS[fault]
            await asyncio.sleep(FAULT_S)
            links.faulty.clear()
            await asyncio.sleep(3)
            writing.cancel()
        pauses = [later - earlier for earlier, later in pairwise([*times, monotonic()])]
        if fault == "killed":
            nodes[struck].start()
        assert len(await nodes[struck].retry("scan", "key/")) >= len(times) - 1
        print(f"{fault}, {usual_s}: {len(times)} writes, longest pause {max(pauses):.2f} s")
        return max(pauses)


@pytest.mark.parametrize(
    ("fault", "usual_s"), [*((fault, 0.04) for fault in ("slowing", *FAULTS, "killed")), ("killed", 0.075)]
)
async def test_writes_over_long_links_pause_for_under_two_seconds(tmp_path, fault, usual_s):
    assert await longest_pause_s(tmp_path, fault, usual_s) < 2


@pytest.mark.parametrize(
    ("fault", "usual_s"), [("slowing", 0), ("slow", 0.01), ("lossy", 0), ("cut off", 0.01)]
)
async def test_writes_pause_for_under_two_seconds(tmp_path, fault, usual_s):
    assert await longest_pause_s(tmp_path, fault, usual_s) < 2
