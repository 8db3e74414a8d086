"""Narrows one real coordinator's link just as a study's rule is met in Score, and counts the absent.

python -m benchmarks.speed.coordinator.narrow --wait-s 6

Eighteen toy sites have the timing of a thousand. A trial takes about 40 s.
"""

import asyncio
import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import click

from benchmarks.speed.coordinator import history
from benchmarks.speed.coordinator.nodes import FOREVER_S, Habits, Nodes, lay_out, started
from fedeffect import ledger
from fedeffect.coordinator.cluster import presence
from fedeffect.coordinator.cluster.home_record import ledger_folder
from fedeffect.identity.home import Home
from fedeffect.local.ports import Ports
from fedeffect.wire import routes, study_api
from fedeffect.wire.dial import Dialler
from tests.coordinator import toy
from tests.ledger.links import BEHIND, Link, Links, relayed

SITES, AS_IF, SUMMARY_BYTES, BYTES_A_SECOND = 18, 1000, 36_000, 8000


async def strike(dialler: Dialler, links: Links, wait_s: float) -> None:
    while (await dialler.call(routes.HEALTH)).sites_online < SITES:
        await asyncio.sleep(0.1)
    await asyncio.sleep(20)  # until each site has gone to its own home
    study = toy.STUDY | {"coverage": {"min_patient_share": 0.4, "wait_s": wait_s}}
    status = await dialler.call(routes.SUBMIT, study_api.Submission(key="k", study=study))
    submitted_at = time.monotonic()
    while not (status.progress and status.progress.step == "score" and status.progress.answered > 7):
        status = await dialler.call(routes.SHOW, study=status.study)
    links.faulty["c0"], began = Link(bytes_a_second=BYTES_A_SECOND), time.monotonic()
    while status.state == "pending":
        status = await dialler.call(routes.SHOW, None, {"wait_s": 1}, study=status.study)
    result = json.loads(await dialler.fetch(routes.SHOW, None, {"version": 1}, study=status.study))
    took_s, absent = time.monotonic() - began, len(result["bystanders"])
    print(f"narrowed at {began - submitted_at:.1f} s; published {took_s:.1f} s later; {absent} sites absent")


async def trial(nodes: Nodes, wait_s: float) -> None:
    for home in nodes.homes:
        (home / "coordinator.toml").write_text(f'listen = "{BEHIND}"\n')
    replicas = nodes.analyst.network().coordinators
    ports = [(each.name, each.port) for each in replicas] + [("peers", each.peer_port) for each in replicas]
    async with relayed(dict, [], ports) as links:
        with ExitStack() as stack:
            await asyncio.to_thread(stack.enter_context, started(nodes, SITES, Habits(1.0, 0.0)))
            async with Dialler(nodes.analyst, FOREVER_S) as dialler:
                await strike(dialler, links, wait_s)


@click.command(help=__doc__)
@click.option("--wait-s", default=6.0)
def main(wait_s: float) -> None:
    toy.SUMMARY_BYTES = SUMMARY_BYTES
    presence.Presence.hold_s = presence.hold_among(AS_IF)
    presence.Presence.beat_s = AS_IF / presence.SITES_A_BEAT_SECOND
    with tempfile.TemporaryDirectory() as folder, Ports() as ports:
        nodes = lay_out(Path(folder), ports, 3)
        asyncio.run(history.fill(past := Path(folder) / "history", 1, 1000))
        for home in nodes.homes:
            ledger.restore(past, ledger_folder(Home(home)))
        asyncio.run(trial(nodes, wait_s))


if __name__ == "__main__":
    main()
