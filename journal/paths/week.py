"""The week's 200 studies, and one study of 1,000 sites, under several waiting rules, in virtual time.

python -m journal.paths.week week released today --seeds 2
python -m journal.paths.week thousand released today --sharing 4
"""

import asyncio
import logging
import random
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from unittest import mock

import click
import numpy as np

from benchmarks.speed.record import Outcome, Start
from benchmarks.speed.report import forced_s
from benchmarks.speed.traffic import arrivals, peak_s
from benchmarks.speed.trouble import Schedule
from fedeffect.coordinator import records
from fedeffect.synth import make_world
from journal.paths.week_model import Cores, WeekCompute, WeekSite
from journal.paths.week_rules import RULES
from tests.coordinator import toy
from tests.simulation.loop import now
from tests.simulation.world import simulate


@dataclass(frozen=True)
class Case:
    case: str
    studies: int
    share: float
    offline: int
    slow: int
    kill: bool
    cost: float
    pair: float
    sharing: int
    spread: float
    places: int
    seed: int = 0


async def start_sites(world, case, rows):
    draws, lanes = random.Random(case.seed), 2 if case.case == "week" else 1
    speeds = [case.spread ** draws.uniform(-0.5, 0.5) for _ in range(len(rows) // case.sharing)]
    cores = [Cores(speed, case.pair if lanes == 2 else 1) for speed in speeds] * case.sharing
    draws.shuffle(cores)
    sites = {
        n: WeekSite(world, n, rows[n], own, lanes, case.cost) for n, own in zip(rows, cores, strict=True)
    }
    for site in sites.values():
        await site.register()
        site.start()
    return sites


async def afflict(schedule, sites, began):
    for at_s, frozen, slow in schedule.spells():
        await asyncio.sleep(began + at_s - now())
        for name, site in sites.items():
            site.pace = 0 if name in frozen else 0.2 if name in slow else 1


async def follow(world, start, rows, began, number, arrival):
    """One study's figures, in the order that `main` names them."""
    await asyncio.sleep(began + arrival.at_s - now())
    analyst = toy.Analyst(world, f"analyst-{arrival.analyst}")
    id = await analyst.submit(str(number), coverage=start.coverage, seed=number)
    while (await analyst.status(id)).state == "pending":
        await asyncio.sleep(1)
    waited_s = now() - began - arrival.at_s
    while not (await analyst.status(id)).closed and now() - began - arrival.at_s < (len(rows) < 100) * 900:
        await asyncio.sleep(5)

    async def heard(coordinator):
        mirror = coordinator.parts.mirror
        view = await mirror.sync()
        stages = [records.decode_stage(view.get(records.stage_key(id, n))) for n in (3, 4, 5, 6)]
        return [[s for s, seat in (await mirror.seats(x.roll)).items() if seat.answer] for x in stages]

    searched, curved, *rest = await analyst.call(heard)
    fit, first = (100 * sum(map(rows.get, sites)) / sum(rows.values()) for sites in rest)
    outcome = Outcome(number, 0, id, arrival.at_s, [])
    beyond_s = waited_s - forced_s(start, outcome, {name: (size, 0) for name, size in rows.items()})
    return beyond_s, waited_s, now() - began - arrival.at_s, first, fit, len(searched), len(curved)


async def scenario(case, figures, world):
    synthetic = make_world("meridian" if case.case == "week" else "thousand")
    rows = {site.name: site.rows for site in synthetic.sites}
    toy.install(world, running_studies=case.places)
    world.boot_all()
    await world.all_serving(10)
    sites = await start_sites(world, case, rows)
    await asyncio.sleep(5)
    plan = arrivals(make_world("meridian"), case.studies, 18 * case.studies, 300, case.seed)
    schedule = Schedule(tuple(rows), case.offline, case.slow, case.seed)
    start = Start(0, {"wait_s": 30, "min_site_share": 0.7, "min_patient_share": case.share}, schedule)
    trouble = asyncio.create_task(afflict(schedule, sites, now()))
    if case.kill:
        asyncio.get_running_loop().call_later(peak_s(plan), world.machines["a"].crash)
    figures += await asyncio.gather(*(follow(world, start, rows, now(), *each) for each in enumerate(plan)))
    trouble.cancel()


def run(rule, replicas, case):
    figures = []
    logging.disable()
    with RULES[rule](), mock.patch.object(toy, "ToyCompute", partial(WeekCompute, took_s=0.3)):
        simulate(partial(scenario, case, figures), case.seed, sizes=(replicas,))
    return figures


@click.command(help=__doc__)
@click.argument("case", type=click.Choice(["week", "thousand"]))
@click.argument("rules", nargs=-1, type=click.Choice(list(RULES)))
@click.option("--seeds", default=2)
@click.option("--replicas", default=1)
@click.option("--studies", default=200)
@click.option("--share", default=0.6, help="min_patient_share")
@click.option("--offline", default=3)
@click.option("--slow", default=2)
@click.option("--kill", is_flag=True)
@click.option("--cost", default=1.0, help="Times the cost of each task in release 0.1.")
@click.option("--pair", default=1.35, help="The speed of a site's two tasks together.")
@click.option("--sharing", default=1, help="Sites to a core.")
@click.option("--spread", default=2.0, help="The fastest machine over the slowest.")
@click.option("--places", default=12)
def main(rules, seeds, replicas, **options):
    cases = [replace(Case(**options), seed=seed) for seed in range(seeds)]
    with ProcessPoolExecutor(4, max_tasks_per_child=1) as pool:
        runs = {rule: [pool.submit(run, rule, replicas, case) for case in cases] for rule in rules}
        for rule, each in runs.items():
            beyond, wait, whole, first, fit, *asked = np.concatenate([run.result() for run in each]).T
            for name, times in (("beyond", beyond), ("wait", wait), ("complete", whole)):
                print(name, *np.quantile(times, [0.5, 0.95, 0.99]).round().astype(int), end="; ")
            print(f"v1 {first.mean():.1f}% (least {first.min():.0f}); fit {fit.mean():.1f}%", end="; ")
            print("map {:.2f}, curvature {:.2f}:".format(*np.mean(asked, axis=1)), rule, flush=True)


if __name__ == "__main__":
    main()
