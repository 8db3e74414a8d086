# Runs at commit 9428e02b.
"""Times the writes of three real replicas behind delaying proxies, while etcd's leader dies or slows.

Run it from a checkout: python -m journal.paths.etcd_timing lost|slow ROUND_TRIP_MS RUNS
"""

import asyncio
import ssl
import sys
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

import aiohttp
import psutil
from msgspec.structs import replace

from fedeffect.local.ports import Ports
from tests.ledger.cluster import Node, all_serving, configure

BEHIND = "127.0.0.2"
SLOW_S = 0.45


class Links:
    def __init__(self, nodes, one_way_s):
        self.nodes, self.one_way_s, self.slow = nodes, one_way_s, None

    def caller(self, port):
        for node in self.nodes:
            with suppress(OSError, psutil.Error):
                for pid in (node.process.pid, *node.children()):
                    if any(each.laddr.port == port for each in psutil.Process(pid).net_connections("tcp4")):
                        return node
        return None

    async def carry(self, ends, reader, writer):
        queue = asyncio.Queue()

        async def deliver():
            while True:
                due, data = await queue.get()
                await asyncio.sleep(due - time.monotonic())
                if not data:
                    return writer.close()
                writer.write(data)

        delivering, data = asyncio.create_task(deliver()), True
        while data:
            try:
                data = await reader.read(1 << 16)
            except OSError:
                data = b""
            delay_s = SLOW_S if self.slow and self.slow in ends else self.one_way_s
            queue.put_nowait((time.monotonic() + delay_s, data))
        await delivering

    async def relay(self, node, port, reader, writer):
        ends = [node]
        if sys.argv[1] == "slow":
            ends.append(await asyncio.to_thread(self.caller, writer.get_extra_info("peername")[1]))
        with suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(BEHIND, port)
            await asyncio.gather(self.carry(ends, reader, far_writer), self.carry(ends, far_reader, writer))
        writer.close()


def etcd_flags(node):
    words = (word for pid in node.children() for word in psutil.Process(pid).cmdline())
    return dict(word.partition("=")[::2] for word in words)


async def leads(node, session):
    tls = ssl.create_default_context(cafile=node.config.credentials.authority)
    tls.load_cert_chain(node.config.credentials.certificate, node.config.credentials.key)
    async with session.get(etcd_flags(node)["--listen-client-urls"] + "/metrics", ssl=tls) as reply:
        return "etcd_server_is_leader 1" in await reply.text()


async def run(fault, trip_s, folder):
    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(aiohttp.ClientSession())
        ports = stack.enter_context(Ports())
        configs = [replace(each, listen_host=BEHIND) for each in configure(folder, 3, "etcd", ports)]
        nodes = [Node(config, session, ports.claim()) for config in configs]
        links = Links(nodes, trip_s / 2)
        for node, peer in zip(nodes, configs[0].peers, strict=True):
            for port in (peer.port, peer.arbiter_port):
                server = await asyncio.start_server(partial(links.relay, node, port), "127.0.0.1", port)
                stack.callback(server.close)
        for node in nodes:
            node.start()
            stack.callback(node.kill)
        await all_serving(nodes)
        await asyncio.sleep(4)
        await nodes[0].retry("create", "first", b"")
        timeouts = [etcd_flags(node)["--election-timeout"] for node in nodes]
        (leader,) = [node for node in nodes if await leads(node, session)]
        writer = next(node for node in nodes if node is not leader)
        if fault == "lost":
            leader.kill()
        else:
            links.slow = leader
        waits, until = [], time.monotonic() + (1 if fault == "lost" else 15)
        while (began := time.monotonic()) < until:
            await writer.retry("create", f"key/{len(waits)}", b"")
            waits.append(time.monotonic() - began)
        print(fault, trip_s, *timeouts, f"longest write {max(waits):.2f} s, {len(waits)} writes", flush=True)


if __name__ == "__main__":
    for _ in range(int(sys.argv[3])):
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
            asyncio.run(run(sys.argv[1], int(sys.argv[2]) / 1000, Path(scratch)))
