"""Times real coordinators over loopback, with sites that answer at once and toy statistics.

python -m benchmarks.coordinator --sites 1000 --failing 0.05
python -m benchmarks.coordinator --sites 40 --studies 3 --took-s 6 --past 50000 --readers 300
python -m benchmarks.coordinator --sites 6 --studies 6 --fault STOP
"""

import asyncio
import os
import random
import secrets
import signal
import statistics
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import click
import uvloop

from benchmarks.coordinator import history
from benchmarks.coordinator.nodes import FOREVER_S, Habits, Nodes, lay_out, started
from fedeffect import ledger
from fedeffect.coordinator.home_record import ledger_folder
from fedeffect.local.ports import Ports
from fedeffect.wire import api
from fedeffect.wire.dial import Dialler
from fedeffect.wire.home import Home
from tests.coordinator import toy

READ_EVERY_S = 2.0
IDLE_S = 5.0
RESULT_BYTES = 100_000
STUDY = toy.STUDY | {"coverage": {"min_site_share": 0.9, "wait_s": 0}}


async def run_study(dialler: Dialler) -> float:
    began = time.monotonic()
    submission = api.Submission(key=secrets.token_hex(8), study=STUDY | {"seed": secrets.randbits(60)})
    status = await dialler.call(api.SUBMIT, submission)
    while status.state == "pending":
        status = await dialler.call(api.SHOW, None, {"wait_s": api.MAX_WAIT_S}, study=status.study)
    assert status.state == "published", status
    return time.monotonic() - began


async def read(dialler: Dialler, past: list[str], took_s: list[float]) -> None:
    while True:
        await asyncio.sleep(random.expovariate(1 / READ_EVERY_S))
        began = time.monotonic()
        if random.random() < 0.1:
            await dialler.fetch(api.LIST)
        else:
            await dialler.fetch(api.SHOW, study=past[-int(len(past) ** random.random())])
        took_s.append(time.monotonic() - began)


async def join(nodes: Nodes, dialler: Dialler, began: float, sites: int) -> None:
    await dialler.call(api.HEALTH)
    print(f"first answer after {time.monotonic() - began:.1f} s")
    while True:
        health = await dialler.call(api.HEALTH)
        if health.sites_online == sites and len(health.reachable) == health.replicas:
            break
        await asyncio.sleep(0.1)
    print(f"{sites} sites online after {time.monotonic() - began:.1f} s and {nodes.cpu_s():.1f} CPU-s")
    await asyncio.sleep(IDLE_S)
    before = nodes.cpu_s()
    await asyncio.sleep(IDLE_S)
    print(f"idle: {(nodes.cpu_s() - before) / IDLE_S:.2f} cores among all coordinators")


async def load(nodes: Nodes, dialler: Dialler, studies: int, readers: int, past: list[str]) -> None:
    reads_s: list[float] = []
    async with AsyncExitStack() as stack:
        for _ in range(readers):
            reader = await stack.enter_async_context(Dialler(nodes.analyst))
            await reader.call(api.PING)
            stack.callback(asyncio.create_task(read(reader, past, reads_s)).cancel)
        for _ in range(3):
            before, began = nodes.cpu_s(), time.monotonic()
            await asyncio.gather(*(run_study(dialler) for _ in range(studies)))
            each_s = (nodes.cpu_s() - before) / studies
            print(f"{studies} at once: {time.monotonic() - began:.2f} s; {each_s:.2f} CPU-s a study")
    if reads_s:
        cuts = statistics.quantiles(reads_s, n=100)
        print(f"{len(reads_s)} reads: p50 {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f} ms")
    print(f"peak memory of a coordinator: {nodes.peak_mib()} MiB")


async def strike(nodes: Nodes, dialler: Dialler, studies: int, fault: str) -> None:
    """With six studies in flight, the victim almost surely drives one, and serves a third of the sites."""

    async def batch() -> float:
        return max(await asyncio.gather(*(run_study(dialler) for _ in range(studies))))

    usual_s = statistics.median([await batch() for _ in range(3)])
    victim = random.choice(nodes.coordinators).pid
    asyncio.get_running_loop().call_later(
        random.uniform(0, usual_s / 2), os.kill, victim, signal.Signals[f"SIG{fault}"]
    )
    print(f"SIG{fault} delayed the slowest of {studies} studies by {await batch() - usual_s:.2f} s")


@click.command(help=__doc__)
@click.option("--sites", default=40)
@click.option("--replicas", default=3)
@click.option("--studies", default=1, help="Submitted at once, three times over. Each has four rounds.")
@click.option("--past", default=200, help="Finished studies in the ledger.")
@click.option("--readers", default=0, help="Each reads a past result or the list every two seconds.")
@click.option("--summary-bytes", default=20_000)
@click.option("--took-s", default=0.0, help="Each site answers after up to this long.")
@click.option("--failing", default=0.0, help="The share of sites that die on seeing their first task.")
@click.option("--history", "kept", type=Path, help="Keep the finished studies here for the next run.")
@click.option("--fault", type=click.Choice(["KILL", "STOP"]))
def main(
    sites: int,
    replicas: int,
    studies: int,
    past: int,
    readers: int,
    summary_bytes: int,
    took_s: float,
    failing: float,
    kept: Path | None,
    fault: str | None,
) -> None:
    async def measure(began: float) -> None:
        async with Dialler(nodes.analyst, FOREVER_S) as dialler:
            await join(nodes, dialler, began, sites)
            await (
                strike(nodes, dialler, studies, fault)
                if fault
                else load(nodes, dialler, studies, readers, ids)
            )

    toy.SUMMARY_BYTES = summary_bytes
    with tempfile.TemporaryDirectory() as name, Ports() as ports:
        nodes = lay_out(folder := Path(name), ports, replicas)
        kept = kept or folder / "history"
        ids = uvloop.run(history.fill(kept, past, RESULT_BYTES))
        for home in nodes.homes:
            ledger.restore(kept, ledger_folder(Home(home)))
        with started(nodes, sites, Habits(took_s, failing)) as began:
            uvloop.run(measure(began))


if __name__ == "__main__":
    main()
