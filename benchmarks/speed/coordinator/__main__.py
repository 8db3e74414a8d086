"""Times real coordinators over loopback, with sites that answer at once and toy statistics.

python -m benchmarks.speed.coordinator --sites 1000 --failing 0.05
python -m benchmarks.speed.coordinator --sites 40 --studies 3 --took-s 6 --past 50000 --readers 300
python -m benchmarks.speed.coordinator --sites 6 --studies 6 --fault STOP
"""

import asyncio
import json
import multiprocessing
import random
import secrets
import signal
import statistics
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import click
import uvloop

from benchmarks.speed.coordinator import callers, history
from benchmarks.speed.coordinator.nodes import FOREVER_S, Habits, Nodes, lay_out, started
from fedeffect import ledger
from fedeffect.coordinator.cluster.home_record import ledger_folder
from fedeffect.identity.home import Home
from fedeffect.local.ports import Ports
from fedeffect.wire import api, routes, study_api
from fedeffect.wire.dial import Dialler
from tests.coordinator import toy

PROBES = 9
IDLE_S = 5.0
RESULT_BYTES = 130_000
STUDY = toy.STUDY | {"coverage": {"min_site_share": 0.9, "wait_s": 0}}


async def run_study(dialler: Dialler, absent: list[str] | None = None) -> float:
    """Adds to `absent` the sites that version 1 lacks."""
    began = time.monotonic()
    submission = study_api.Submission(key=secrets.token_hex(8), study=STUDY | {"seed": secrets.randbits(60)})
    status = await dialler.call(routes.SUBMIT, submission)
    while status.state == "pending":
        status = await dialler.call(routes.SHOW, None, {"wait_s": api.MAX_WAIT_S}, study=status.study)
    assert status.state == "published", status
    took_s = time.monotonic() - began
    if absent is not None:
        result = json.loads(await dialler.fetch(routes.SHOW, None, {"version": 1}, study=status.study))
        absent += [non_contributor["site"] for non_contributor in result["bystanders"]]
    return took_s


async def join(nodes: Nodes, dialler: Dialler, began: float, sites: int) -> None:
    while True:
        health = await dialler.call(routes.HEALTH)
        if health.sites_online == sites and len(health.reachable) == health.replicas:
            break
        await asyncio.sleep(0.1)
    print(f"{sites} sites online after {time.monotonic() - began:.1f} s and {nodes.cpu_s():.1f} CPU-s")
    await asyncio.sleep(IDLE_S)
    before = nodes.cpu_s()
    await asyncio.sleep(IDLE_S)
    print(f"idle: {(nodes.cpu_s() - before) / IDLE_S:.2f} cores among all coordinators")


async def load(nodes: Nodes, dialler: Dialler, studies: int, batches: int, habits: Habits) -> None:
    for _ in range(batches):
        before, absent = nodes.cpu_s(), []
        took_s = max(await asyncio.gather(*(run_study(dialler, absent) for _ in range(studies))))
        each_s, lost = (nodes.cpu_s() - before) / studies, sum(not habits.dies(site) for site in absent)
        print(
            f"{studies} at once: {took_s:.2f} s; {each_s:.2f} CPU-s a study; {nodes.memory_mib()} MiB; "
            f"{lost} healthy sites absent from version 1"
        )
    print(f"peak memory of a coordinator: {nodes.memory_mib('VmHWM')} MiB")


@asynccontextmanager
async def reading(nodes: Nodes, readers: int, past: list[str]) -> AsyncIterator[None]:
    """In a process of their own, so that they wait for nothing but the coordinators."""
    pipe, theirs = multiprocessing.Pipe()
    arguments = nodes.analyst, readers, past, theirs
    process = multiprocessing.get_context("spawn").Process(target=callers.read_until_told, args=arguments)
    process.start()
    nodes.pin(process, len(nodes.homes))
    await asyncio.to_thread(pipe.recv)
    try:
        yield
    finally:
        pipe.send(None)
    if took_s := pipe.recv():
        cuts = [1e3 * cut for cut in statistics.quantiles(took_s, n=100)]
        print(f"{len(took_s)} reads: p50 {cuts[49]:.1f} ms, p90 {cuts[89]:.1f} ms, p99 {cuts[98]:.1f} ms")


async def strike(nodes: Nodes, dialler: Dialler, studies: int, fault: str, past: list[str]) -> None:
    """With six studies in flight, the victim almost surely drives one, and serves a third of the callers.

    A pause strikes each coordinator in turn.
    """

    async def batch() -> float:
        return max(await asyncio.gather(*(run_study(dialler) for _ in range(studies))))

    usual_s = statistics.median([await batch() for _ in range(3)])
    calls = callers.probes(past)
    homes = {role: nodes.member(role) for role in calls}
    for victim in nodes.coordinators if fault == "STOP" else [random.choice(nodes.coordinators)]:
        took_s: dict[str, list[float]] = {role: [] for role in calls}
        probes = [
            asyncio.create_task(callers.probe(homes[role], call, took_s[role]))
            for role, call in list(calls.items()) * PROBES
        ]
        await asyncio.sleep(IDLE_S / 2)
        for times in took_s.values():
            times.clear()
        strikes = nodes.signal, victim, signal.Signals[f"SIG{fault}"]
        asyncio.get_running_loop().call_later(random.uniform(0, usual_s / 2), *strikes)
        delay_s = await batch() - usual_s
        await asyncio.sleep(IDLE_S / 2)
        for task in probes:
            task.cancel()
        longest = ", ".join(f"{role} {max(times):.2f}" for role, times in took_s.items())
        print(f"SIG{fault} delayed the slowest study by {delay_s:.2f} s; longest calls, s: {longest}")
        if fault == "STOP":
            nodes.signal(victim, signal.SIGCONT)
            await asyncio.sleep(IDLE_S)


@click.command(help=__doc__)
@click.option("--sites", default=40)
@click.option("--replicas", default=3)
@click.option("--studies", default=1, help="Submitted at once. Each has four rounds.")
@click.option("--batches", default=3, help="How many times those studies are submitted.")
@click.option("--past", default=200, help="Finished studies in the ledger.")
@click.option("--readers", default=0, help="Each reads a past result or the list every two seconds.")
@click.option("--summary-bytes", default=20_000)
@click.option("--took-s", default=0.0, help="Each site answers after up to this long.")
@click.option("--failing", default=0.0, help="The share of sites that die on seeing their first task.")
@click.option("--history", "kept", type=Path, help="Keep the finished studies here for the next run.")
@click.option("--fault", type=click.Choice(["KILL", "STOP"]))
@click.option("--down", is_flag=True, help="Kill one coordinator before the load begins.")
@click.option("--cores", default="", help="Such as 4,5,6,7: one for each coordinator, then the readers'.")
def main(
    sites: int,
    replicas: int,
    studies: int,
    batches: int,
    past: int,
    readers: int,
    summary_bytes: int,
    took_s: float,
    failing: float,
    kept: Path | None,
    fault: str | None,
    down: bool,
    cores: str,
) -> None:
    async def measure(began: float) -> None:
        async with Dialler(nodes.analyst, FOREVER_S) as dialler:
            await join(nodes, dialler, began, sites)
            if down:
                nodes.signal(nodes.coordinators.pop(), signal.SIGKILL)
                await asyncio.sleep(IDLE_S)
            if fault:
                return await strike(nodes, dialler, studies, fault, ids)
            async with reading(nodes, readers, ids):
                return await load(nodes, dialler, studies, batches, habits)

    toy.SUMMARY_BYTES, habits = summary_bytes, Habits(took_s, failing)
    with tempfile.TemporaryDirectory() as name, Ports() as ports:
        nodes = lay_out(folder := Path(name), ports, replicas)
        nodes.cores = [int(core) for core in cores.split(",") if core]
        kept = kept or folder / "history"
        ids = uvloop.run(history.fill(kept, past, RESULT_BYTES))
        for home in nodes.homes:
            ledger.restore(kept, ledger_folder(Home(home)))
        with started(nodes, sites, habits) as began:
            uvloop.run(measure(began))


if __name__ == "__main__":
    main()
