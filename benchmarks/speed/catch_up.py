"""Times an empty replica's catching up, through relays that narrow the links.

python -m benchmarks.speed.catch_up --files 120 --kilobytes 4000 --narrow peers
"""

import asyncio
import os
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import aiohttp
import click
from msgspec.structs import replace

from benchmarks.speed.ledger import longest_waits
from fedeffect.ledger.tasks import for_each, pages
from fedeffect.local.ports import Ports
from tests.ledger.cluster import Node, all_serving, configure, eventually
from tests.ledger.links import BEHIND, Link, relayed

FILES_A_RECORD = 8


async def fill(nodes, files, size):
    async def write(numbers):
        digests = [await nodes[0].retry("put_file", os.urandom(size)) for _ in numbers]
        await nodes[0].retry("create", f"study/{numbers[0]}", b"", digests)

    async def everywhere():
        return all(count(node) == files for node in nodes)

    await for_each(pages(range(files), FILES_A_RECORD), write, 8)
    await eventually(everywhere)


def count(node):
    return sum(1 for _ in node.folder.glob("files/?/*"))


async def run(folder, replicas, files, size, narrow, rate, fault):
    async with AsyncExitStack() as stack:
        session = await stack.enter_async_context(aiohttp.ClientSession())
        ports = stack.enter_context(Ports())
        configs = [replace(each, listen_host=BEHIND) for each in configure(folder, replicas, ports)]
        *peers, empty = nodes = [Node(config, session, ports.claim()) for config in configs]
        private = [(peer.name, peer.port) for peer in configs[0].peers]

        def pids():
            return {node.config.name: node.process.pid for node in nodes}

        links = await stack.enter_async_context(relayed(pids, private, usual=Link(window=8)))
        for node in nodes:
            node.start()
            stack.callback(node.kill)
        await all_serving(nodes)
        await fill(nodes, files, size)
        empty.replace_disk()
        narrowed = peers if narrow == "peers" else [empty]
        links.usual = Link(0.02, window=8)
        links.faulty.update({node.config.name: Link(0.02, rate) for node in narrowed})

        async def catch_up():
            began, links.carried = time.monotonic(), 0
            empty.start()
            while fault and count(empty) < files / 2:
                await asyncio.sleep(0.2)
            if fault == "restart":
                empty.kill()
                empty.start()
            elif fault == "peer":
                peers[1].kill()
                peers[1].start()
            while not (await empty.retry("status"))["serving"]:
                await asyncio.sleep(0.1)
            assert count(empty) == files
            took_s, least_s = time.monotonic() - began, files * size / rate / len(narrowed)
            print(f"served after {took_s:.1f} s, where the links need {least_s:.1f} s", end="; ")
            print(f"they carried {links.carried / (files * size):.2f} times the files", end="; ")

        read_s, write_s = await longest_waits(peers[0], catch_up, 0)
        print(f"a peer's longest read took {read_s:.2f} s, and write {write_s:.2f} s")


@click.command()
@click.option("--replicas", default=3)
@click.option("--files", default=120)
@click.option("--kilobytes", default=4000)
@click.option("--narrow", type=click.Choice(["own", "peers"]), default="own", help="Whose links are narrow.")
@click.option("--mbit", default=100)
@click.option("--fault", type=click.Choice(["restart", "peer"]), help="Who is restarted half way.")
def main(replicas, files, kilobytes, narrow, mbit, fault):
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(run(Path(folder), replicas, files, 1000 * kilobytes, narrow, 125_000 * mbit, fault))


if __name__ == "__main__":
    main()
