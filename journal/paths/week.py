# Runs at commit a52c61a.
"""The harsh week's 200 studies under several waiting rules, in virtual time.

python -m journal.paths.week today every-round-waits --seeds 8
"""

import asyncio
import logging
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest import mock

import click
import numpy as np

from benchmarks.speed.record import Outcome
from benchmarks.speed.report import forced_s
from benchmarks.speed.traffic import NARROW, catalogue, week
from benchmarks.speed.trouble import Schedule
from fedeffect.coordinator.state.records import Participant
from fedeffect.coordinator.state.roster import Roster
from fedeffect.synth import make_world
from journal.paths import week_model
from journal.paths.week_model import WeekCompute, WeekSite
from journal.paths.week_rules import RULES
from tests.coordinator import toy
from tests.simulation.loop import now
from tests.simulation.world import simulate

SHARES = dict(zip(NARROW, [1, 0.1, 0.15, 0.015, 0.045, 0.03, 0.01, 0.006], strict=True))


def cohort_rows(world, cohort):
    at_half = any(column in ("heart_programme", "transplant") for column, _, _ in cohort)
    return {
        s.name: int(s.rows * SHARES.get(cohort, 0.6)) * (not at_half or s.rank % 2 == 0) for s in world.sites
    }


async def afflict(site, spells, began):
    for spell in spells:
        await asyncio.sleep(began + spell.start_s - now())
        site.pace = spell.pace
        await asyncio.sleep(began + spell.end_s - now())
        site.pace = 1


async def follow(world, schedule, rows, began, number, arrival):
    """Seconds beyond the rule, the whole wait, and the percent of patients in version 1. NaN if it failed."""
    await asyncio.sleep(began + arrival.at_s - now())
    analyst, rule = toy.Analyst(world, f"analyst-{arrival.analyst}"), arrival.changes.get("coverage")
    id = await analyst.submit(
        str(number), seed=number, title=str(number), **({"coverage": rule} if rule else {})
    )
    found = await analyst.call(lambda c: c.studies.wait(id, None, 0, 0))
    while found.latest.state == "pending":
        found = await analyst.call(lambda c: c.studies.wait(id, None, 30, 0), 40)
    if not found.latest.version:
        return np.nan, np.nan, np.nan
    waited_s, heard = now() - began - arrival.at_s, (await analyst.result(id, 1))["summaries"]
    outcome = Outcome(number, 0, id, arrival.at_s, rule, [])
    forced = forced_s(schedule, outcome, {name: (size, 0) for name, size in rows.items()})
    return waited_s - forced, waited_s, 100 * sum(map(rows.get, heard)) / sum(rows.values())


async def scenario(seed, cost, figures, world):
    meridian, draws = make_world("meridian"), random.Random(seed)
    plan, studies = week(meridian, 200, 3600, 300, seed), catalogue(meridian)
    cohorts = [cohort_rows(meridian, studies[arrival.study].cohort) for arrival in plan]
    schedule = Schedule({site.name: site.rows for site in meridian.sites}, 3, 2, seed)

    def bounded(_, question, site):
        table = schedule.rows[site]
        return Participant(week_model.bound(cohorts[question.seed][site], table), table_rows=table)

    toy.install(world)
    world.boot_all()
    await world.all_serving(10)
    sites = [
        WeekSite(world, n, rows, cohorts, cost * 2 ** draws.uniform(-0.5, 0.5))
        for n, rows in schedule.rows.items()
    ]
    for site in sites:
        await site.register()
        site.start()
    troubles = [asyncio.create_task(afflict(site, schedule.spells[site.name], now() + 10)) for site in sites]
    await asyncio.sleep(10)
    with mock.patch.object(Roster, "bounded", bounded):
        waits = (follow(world, schedule, cohorts[n], now(), n, arrival) for n, arrival in enumerate(plan))
        figures += await asyncio.gather(*waits)
    for trouble in troubles:
        trouble.cancel()


def run(rule, seed, cost):
    figures = []
    logging.disable()
    with RULES[rule](), mock.patch.object(toy, "ToyCompute", partial(WeekCompute, took_s=0.25)):
        simulate(partial(scenario, seed, cost, figures), seed, sizes=(1,))
    return figures


@click.command(help=__doc__)
@click.argument("rules", nargs=-1, type=click.Choice(list(RULES)))
@click.option("--seeds", default=2)
@click.option("--cost", default=1.0, help="Times the cost of each task. Release 0.2.0 is about 4.")
@click.option("--processes", default=4)
def main(rules, seeds, cost, processes):
    with ProcessPoolExecutor(processes, max_tasks_per_child=1) as pool:
        runs = {
            rule: [pool.submit(run, rule, seed, cost) for seed in range(10, 10 + seeds)]
            for rule in rules or RULES
        }
        for rule, each in runs.items():
            beyond, wait, first = np.concatenate([run.result() for run in each]).T
            for name, times in (("beyond", beyond), ("wait", wait)):
                print(name, *np.nanquantile(times, [0.5, 0.9, 0.95, 0.99]).round(1), end="; ")
            print(f"over 20 s {np.mean(beyond > 20):.1%}; failed {np.isnan(wait).mean():.1%}", end="; ")
            print(f"v1 {np.nanmean(first):.1f}%:", rule, flush=True)


if __name__ == "__main__":
    main()
