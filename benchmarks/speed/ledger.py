"""Times the ledger on real processes over loopback.

python -m benchmarks.speed.ledger outages --replicas 5
python -m benchmarks.speed.ledger load
python -m benchmarks.speed.ledger growth --records 500000
"""

import asyncio
import itertools
import os
import shutil
import statistics
import tempfile
import time
from pathlib import Path

import click
import uvloop

from fedeffect.ledger import initialise
from fedeffect.ledger.folder import open_store
from fedeffect.ledger.record import Record
from tests.ledger.cluster import all_serving, running

KEYS = (f"key/{i}" for i in itertools.count())


def spread(seconds):
    ordered = sorted(seconds)
    p50, p99 = statistics.median(ordered), ordered[int(0.99 * len(ordered))]
    return (
        f"p50 {1000 * p50:.1f} ms, p99 {1000 * p99:.1f} ms, max {1000 * ordered[-1]:.0f} ms, n {len(ordered)}"
    )


async def timed(work):
    began = time.monotonic()
    await work
    return time.monotonic() - began


async def longest_waits(node, fault, settle_s=1.5):
    """The slowest read and write, retries included, by clients of a healthy replica around a fault."""
    waits, over = {"get": [], "create": []}, asyncio.Event()

    async def client(method, *value):
        while not over.is_set():
            waits[method].append(await timed(node.retry(method, next(KEYS), *value)))
            await asyncio.sleep(0.005)

    clients = asyncio.gather(client("get"), client("create", b"value"))
    await fault()
    await asyncio.sleep(settle_s)
    over.set()
    await clients
    return max(waits["get"]), max(waits["create"])


async def outages(nodes, repeats):
    waits = {}
    for i in range(repeats):
        victim, healthy = nodes[i % len(nodes)], nodes[(i + 1) % len(nodes)]

        async def act(*steps):
            for step in steps:
                step()

        async def rejoin(start):
            start()
            await all_serving(nodes)

        non_contributor = nodes[i % len(nodes) - 1]

        async def rejoin_beside_a_paused_one(victim=victim, non_contributor=non_contributor):
            victim.kill()
            non_contributor.pause()
            victim.start()
            await victim.retry("ready")

        faults = {
            "kill -9": lambda victim=victim: act(victim.kill),
            "rejoin": lambda victim=victim: rejoin(victim.start),
            "pause": lambda victim=victim: act(victim.pause),
            "resume": lambda victim=victim: rejoin(victim.resume),
        }
        if len(nodes) >= 5:
            faults["rejoin while another is paused"] = rejoin_beside_a_paused_one
            faults["resume after that"] = lambda non_contributor=non_contributor: rejoin(
                non_contributor.resume
            )
        for name, fault in faults.items():
            waits.setdefault(name, []).append(await longest_waits(healthy, fault))
    for name, pairs in waits.items():
        reads, writes = (f"{statistics.median(w):.2f} s (max {max(w):.2f})" for w in zip(*pairs, strict=True))
        print(f"{name:32} longest read {reads}, longest write {writes}")


async def repeatedly(duration_s, work, pause_s=0.0):
    waits, end = [], time.monotonic() + duration_s
    while time.monotonic() < end:
        await asyncio.sleep(pause_s * os.urandom(1)[0] / 128)
        waits.append(await timed(work()))
    return waits


async def load(nodes):
    turn = itertools.cycle(nodes)

    def write():
        return next(turn).retry("create", next(KEYS), bytes(200))

    def read():
        return next(turn).retry("get", next(KEYS))

    await write()
    print("one writer:", spread(await repeatedly(3, write)))
    waits = await asyncio.gather(*(repeatedly(5, write) for _ in range(32)))
    print(f"32 writers: {sum(map(len, waits)) / 5:.0f} a second")
    print("one reader:", spread(await repeatedly(3, read)))
    _, *waits = await asyncio.gather(
        repeatedly(8, write, 0.05), *(repeatedly(8, read, 0.2) for _ in range(300))
    )
    print("300 readers at 5 a second each, and 20 writes a second:", spread(itertools.chain(*waits)))

    async def upload(count):
        return [await nodes[0].retry("put_file", os.urandom(200_000)) for _ in range(count)]

    began = time.monotonic()
    digests = list(itertools.chain(*await asyncio.gather(*(upload(50) for _ in range(20)))))
    stored = time.monotonic() - began
    closed = await timed(nodes[0].retry("create", "round", b"", digests))
    print(f"1,000 files of 200 KB: stored in {stored:.1f} s, named by a record {closed:.1f} s later")


def fill(folder, records):
    """Writes directly to one store, which is far quicker than agreeing on each record."""
    initialise(folder)
    with open_store(folder, replicated=True) as store:
        store.seal(1000, "fill", store.ticket)
        store.install("fill", store.origin, [], [])
        for start in range(0, records, 10_000):
            store.put("fill", [Record(f"old/{i}", os.urandom(300)) for i in range(start, start + 10_000)])


async def growth(nodes, records):
    fill(full := nodes[0].folder.with_name("full"), records)
    for node in nodes:
        node.replace_disk(shutil.copytree(full, full.with_name("copy")))
    for node in nodes:
        node.start()
    print(f"all start with {records:,} records: {await timed(all_serving(nodes)):.1f} s")
    await load(nodes)
    for disk, stop in (("intact", nodes[2].kill), ("empty", nodes[2].replace_disk)):
        stop()
        nodes[2].start()
        ready = asyncio.create_task(timed(all_serving(nodes)))
        read, write = await longest_waits(nodes[0], lambda ready=ready: ready)
        print(
            f"{disk} replica serves after {await ready:.1f} s; longest read {read:.2f} s, write {write:.2f} s"
        )


@click.command()
@click.argument("case", type=click.Choice(["outages", "load", "growth"]))
@click.option("--replicas", default=3)
@click.option("--repeats", default=10)
@click.option("--records", default=500_000)
def main(case, replicas, repeats, records):
    async def run(folder):
        async with running(folder, replicas) as nodes:
            if case == "outages":
                await outages(nodes, repeats)
            else:
                await (load(nodes) if case == "load" else growth(nodes, records))

    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        uvloop.run(run(Path(folder)))


if __name__ == "__main__":
    main()
