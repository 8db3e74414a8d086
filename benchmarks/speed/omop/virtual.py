"""The OMOP hour or the flat week in virtual time, on the production coordinator and the sites' own scheduler.

\b
python -m benchmarks.speed.omop.virtual 0 1 2 3 [--flat]

Arrivals, faults and the measure are those of `benchmarks.speed.omop`, or of `benchmarks.speed week`, for each
seed. The statistics are toys, which take the time that the real ones were measured to, and reuse nothing.
There is one coordinator, no site lacks memory, and a crash is a freeze. A plan is taken to suit late sites
unless it lacked too many patients.
"""

import asyncio
import json
import logging
import math
import os
import random
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from typing import Any
from unittest import mock

import click
import numpy as np
from msgspec.structs import replace
from pyarrow.parquet import filters_to_expression

from benchmarks.promises.fleet import with_registries
from benchmarks.speed import traffic as flat
from benchmarks.speed.omop import traffic
from benchmarks.speed.omop.world import network
from benchmarks.speed.record import Outcome
from benchmarks.speed.report import forced_s, spread
from benchmarks.speed.trouble import Schedule
from fedeffect import synth
from fedeffect.coordinator.compute.interface import EncodedStep
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.roster import Roster
from fedeffect.exact.message import canonical_json
from fedeffect.site.tasks.scheduler import Scheduler
from fedeffect.site.tasks.stopwatch import coarse_s
from fedeffect.wire import api, site_api
from tests.coordinator import toy
from tests.simulation.loop import now
from tests.simulation.world import simulate

SITES, STUDIES, OFFLINE, SLOW = 40, 40, 3, 2
SPARSE = ("count",) * 2 + ("sparse",) * 8
STEPS = ("profile", *SPARSE, "propose", *["fit"] * 6, "census", "score")
SLICE_S, END_S = 0.25, 9000
SHARED_PACE = 0.58  # of each of two tasks that compute at once
SLOWEST_MACHINE = 1.8  # times the fastest's seconds. The largest site has it, as it had on real machines
MEASURED_FLAT_ROWS = 1_060_000
FLAT_STEPS = ("profile", "propose", *["fit"] * 7, "census", "score")
FLAT_STUDIES, FLAT_SCALE = 200, 0.2


@dataclass(frozen=True)
class Arrival:
    at_s: float
    analyst: int
    coverage: dict[str, Any] | None
    rows: dict[str, int]


@dataclass(frozen=True)
class Hour:
    people: dict[str, int]
    arrivals: list[Arrival]
    steps: Sequence[str]
    cost_s: Callable[[str, int, int], float]
    """Of a step, on the fastest machine, with so many rows in the cohort and people in the tables."""
    panels: dict[str, int]
    """The steps that ask only so many of the largest sites."""
    link_s: float
    """For a request to come and its answer to go."""
    closing_s: float


def omop_hour(compiling: float, seed: int) -> Hour:
    people = {site.name: site.patients for site in network(1, SITES, 0).sites}
    studies = (each for each in traffic.week(STUDIES, STUDIES, seed) if each.kind == "study")
    arrivals = [Arrival(s.at_s, s.analyst, s.coverage, cohort_of(s.question, people)) for s in studies]
    return Hour(
        people, arrivals, STEPS, partial(omop_cost_s, compiling), {"propose": 3, "fit": 20}, 0.5, 0.55
    )


def flat_hour(seed: int) -> Hour:
    """Cohorts are scaled up from those of a network with a hundredth of the rows."""
    world, small = (with_registries(synth.make_world("meridian", FLAT_SCALE / each)) for each in (1, 100))
    people, studies = {site.name: site.rows for site in world.sites}, flat.catalogue(small)
    tables = {site.name: synth.sample(small, site.name).table for site in small.sites}

    @cache
    def rows(cohort) -> dict[str, int]:
        tests = [*cohort]
        kept = {s: each.filter(filters_to_expression(tests)) if tests else each for s, each in tables.items()}
        return {s: max(people[s] * len(kept[s]) // len(tables[s]), 21) for s in people}

    arrivals = [
        Arrival(each.at_s, each.analyst, each.changes.get("coverage"), rows(studies[each.study].cohort))
        for each in flat.week(world, FLAT_STUDIES, 3600, 300, seed)
    ]
    return Hour(people, arrivals, FLAT_STEPS, flat_cost_s, {"propose": 3}, 0.25, 0.3)


def flat_cost_s(step: str, rows: int, people: int) -> float:
    """From the logs of a week on separate machines. The budget's check stands for compiling."""
    size = rows / MEASURED_FLAT_ROWS
    return {
        "compile": 0.2 + 0.9 * people / MEASURED_FLAT_ROWS,
        "profile": 0.05 + 0.2 * size,
        "own steps": 0.0,
        "propose": 0.2 + 1.1 * min(rows / 3e5, 1),
        "fit": 0.05 + 0.1 * min(rows / 3e5, 1),
        "census": 0.1 + 0.2 * size,
        "score": 0.3 + 2.4 * size,
    }[step]


def omop_cost_s(compiling: float, step: str, rows: int, people: int) -> float:
    """From the logs of an hour on separate machines: journal/a-slow-sites-work.md."""
    size = rows / 1e5
    return {
        "compile": compiling * (1.5 * people / 1e6 + 4.5 * size),
        "profile": 1.3,
        "count": 0.1 + 0.7 * size,
        "sparse": 0.07 + 0.33 * size,
        "own steps": 0.3 + 3.5 * size,
        "propose": 0.3 + min(size, 2),
        "fit": 0.12 + 0.1 * min(size, 1),
        "census": 0.2 + 0.7 * size,
        "score": 1.1 + 4 * size,
    }[step]


class Compute(toy.ToyCompute):
    def __init__(self, ledger, hour, misfit):
        super().__init__(ledger, hour.closing_s)
        self._hour, self._misfit = hour, misfit

    async def first(self, question, registered=None, dry_run=False, analyst=""):
        return EncodedStep("profile", canonical_json([question]), b"[0, []]", None, False)

    async def next(self, round, summaries, opening):
        await asyncio.sleep(self.took_s)
        at, largest = json.loads(await self._ledger.read_file(round.memo))
        if at == 0:
            read = await self._read(summaries)
            largest = sorted(read, key=lambda site: -read[site]["rows"])
        step = self._hour.steps[at + 1]
        asked = tuple(largest[: self._hour.panels[step]]) if step in self._hour.panels else None
        request, memo = canonical_json([round.request, sorted(summaries)]), canonical_json([at + 1, largest])
        return EncodedStep(step, request, memo, asked, step == "score")

    async def misfits(self, round, summaries, opening, estimate, missed):
        rows = {site: each["rows"] for site, each in (await self._read(summaries)).items()}
        return ["size"] * (sum(rows[site] for site in missed) > self._misfit * sum(rows.values()))


class Site(toy.ToySite):
    """It runs at `pace`, which is 0 while it is down. A study's title is its place among the arrivals."""

    def __init__(self, world, name, hour, slowness):
        super().__init__(world, name, hour.people[name])
        self.hour, self.pace, self._slowness = hour, 1.0, slowness
        self.scored = {}
        """When it began each study's Score, and when it ended."""
        self._scheduler, self._in_hand, self._running = Scheduler(), [], set()
        self._kept, self._sparse_rounds, self._to_prepare_s, self._has_own_steps = set(), {}, {}, set()

    def start(self):
        self._spawn(self._poll())

    def cost_s(self, step, rows):
        return self._slowness * self.hour.cost_s(step, rows, self.rows)

    def _spawn(self, work):
        self._running.add(task := asyncio.create_task(work))
        task.add_done_callback(self._running.discard)

    async def _thawed(self):
        while not self.pace:
            await asyncio.sleep(1)

    async def _poll(self):
        cursor = ""
        while True:
            await self._thawed()
            asked_at = now()
            poll = site_api.Poll(
                cursor=cursor, activity=self._scheduler.activity(now()), protocol=api.PROTOCOL
            )
            work = await self.call(lambda c, poll=poll: c.sites.poll(self.name, poll), 8)
            cursor = work.cursor
            await self._thawed()
            self._scheduler.update(work.tasks, asked_at)
            self._begin()

    def _begin(self):
        while job := self._scheduler.take(now(), self._in_hand):
            self._in_hand.append(job)
            self._spawn(self._do(job))

    def _preparing_s(self, task, rows):
        """What is left of the work that all of a study's later tasks share."""
        left_s = self._to_prepare_s.setdefault(task.study, self.cost_s("compile", rows))
        is_late = self._sparse_rounds.get(task.study, 0) < len(SPARSE)
        if is_late and task.step not in ("profile", *SPARSE) and task.study not in self._has_own_steps:
            self._has_own_steps.add(task.study)
            left_s += self.cost_s("own steps", rows)
        return left_s

    async def _do(self, job):
        task = job.task
        rows = self.hour.arrivals[int(task.title)].rows[self.name]
        own_s = 0.03 if (task.study, task.request) in self._kept else self.cost_s(task.step, rows)
        left_s = own_s + self._preparing_s(task, rows)
        while left_s > 1e-6 and (job.wanted or (job.prepares and left_s > own_s)):
            job.paused = job.must_pause(self._in_hand, now())
            job.moved_at = job.moved_at if job.paused else now()
            is_alone = sum(not each.paused for each in self._in_hand) < 2
            rate = (not job.paused) * self.pace * (1 if is_alone else SHARED_PACE)
            await asyncio.sleep(step_s := min(SLICE_S, left_s / rate) if rate else SLICE_S)
            left_s -= rate * step_s
            job.stopwatch.tick(now(), counts=bool(rate))
            self._to_prepare_s[task.study] = max(left_s - own_s, 0)
        if left_s > own_s + 1e-6:  # a cohort that is half compiled is lost
            del self._to_prepare_s[task.study]
        self._in_hand.remove(job)
        self._scheduler.charge(job, seconds := job.stopwatch.seconds(now()))
        job.state, job.paused = "sending", False
        self._begin()
        if job.wanted:
            self.scored[task.study] = (job.began_at, now()) if task.final else (0, 0)
            self._kept.add((task.study, task.request))
            self._sparse_rounds[task.study] = self._sparse_rounds.get(task.study, 0) + (task.step in SPARSE)
            await asyncio.sleep(self.hour.link_s)
            await self._thawed()
            await self._send(task, toy.summary_of(self.name, task.request, rows), coarse_s(seconds))
            self._scheduler.put_back(job, "answered", now())

    async def _send(self, task, content, seconds):
        extract = site_api.Extract(table=str(self.rows), date=self.date)

        def summarise(coordinator):
            chunks = toy.chunks(content)
            return coordinator.sites.summarise(self.name, toy.key_of(task), chunks, "pin", seconds, extract)

        with suppress(Denied):
            await self.call(summarise, 8)

    async def suffer(self, spells, began):
        for spell in spells:
            await asyncio.sleep(began + spell.start_s - now())
            self.pace = spell.pace
            await asyncio.sleep(began + spell.end_s - now())
            self.pace = 1


@dataclass(frozen=True)
class Waited:
    seed: int
    at_s: float
    rule: float | None
    forced_s: float
    beyond_s: float
    floor_s: float
    """The same, were planning free and this study alone."""
    plans: int
    covered: float
    """The share of the patients in version 1."""
    planned: float
    """The share that took part in all of its planning."""
    scoring_s: float
    """When Score opened."""
    timeline: str
    forecasts: list[tuple[float, float]]
    """Of the seconds left, every so often, each with the seconds that were."""


def cohort_of(question, people):
    """Each site's rows, from the sizes of the cohorts in the real benchmark."""
    pair, draws = (question.target, question.comparator), random.Random(question.target + question.comparator)
    usual = 850e3 if pair == ("alfazide", "bravozide") else 650e3
    rows = {"golfoxib": 55e3, "indiaparin": 1.9e6}.get(question.target, usual)
    return {
        site: max(int(size / 60e6 * rows * math.exp(draws.gauss(0, 0.25))), 21)
        for site, size in people.items()
    }


@dataclass(frozen=True)
class Alone:
    """Stands for a schedule, in which a site is down until it could have compiled and scored one study."""

    schedule: Schedule
    rows: dict[str, int]
    sites: dict[str, Site]

    def down_for_s(self, site, at_s):
        left_s = sum(self.sites[site].cost_s(step, self.rows[site]) for step in ("compile", "score"))
        time = at_s
        for spell in self.schedule.troubles(site, at_s, math.inf):
            start_s = max(spell.start_s, time)
            if left_s <= start_s - time:
                break
            left_s -= start_s - time
            if left_s <= spell.pace * (spell.end_s - start_s):
                return start_s + left_s / spell.pace - at_s
            left_s, time = left_s - spell.pace * (spell.end_s - start_s), spell.end_s
        return time + left_s - at_s


async def follow(world, schedule, sites, began, number, arrival):
    await asyncio.sleep(began + arrival.at_s - now())
    analyst, rule, rows = toy.Analyst(world, f"analyst-{arrival.analyst}"), arrival.coverage, arrival.rows
    study = await analyst.submit(
        str(number), seed=number, title=str(number), **({"coverage": rule} if rule else {})
    )
    found, forecasts = await analyst.call(lambda c: c.studies.wait(study, None, 0, 0)), []
    while found.latest.state == "pending" and now() < END_S:
        if (progress := (await analyst.status(study)).progress) and progress.left_s is not None:
            forecasts.append((progress.left_s, now()))
        found = await analyst.call(lambda c: c.studies.wait(study, None, 5, 0), 40)
    waited_s = now() - began - arrival.at_s
    assert found.latest.state in ("published", "pending"), found.latest.reason
    outcome = Outcome(number, 0, study, arrival.at_s, rule, [])
    cohorts = {site: (size, 0) for site, size in rows.items()}
    forced, floor = (forced_s(each, outcome, cohorts) for each in (schedule, Alone(schedule, rows, sites)))
    stages = records.stages_of(await analyst.call(lambda c: c.components.ledger_cache.sync()), study)
    firsts = {each.round.step: each.age_s for each in reversed(stages) if each.round}
    last, at_s = max(sites.values(), key=lambda site: site.scored.get(study, (0, 0))[1]), began + arrival.at_s
    spells = schedule.troubles(last.name, arrival.at_s, arrival.at_s + waited_s)
    timeline = [f"{step} {age_s:.0f}" for step, age_s in reversed(firsts.items())]
    timeline.append("{} from {:.0f} to {:.0f}".format(last.name, *np.array(last.scored[study]) - at_s))
    timeline += [
        f"pace {s.pace:.1f} {s.start_s - arrival.at_s:.0f} to {s.end_s - arrival.at_s:.0f}" for s in spells
    ]
    return Waited(
        schedule.seed,
        arrival.at_s,
        rule and rule["min_patient_share"],
        forced,
        waited_s - forced,
        floor - forced,
        len({each.planned_after for each in stages}),
        1 - sum(rows[site] for site in found.latest.absent) / sum(rows.values()),
        1 - sum(rows[site] for site in found.latest.missed_planning) / sum(rows.values()),
        firsts.get("score", math.inf),
        ", ".join(timeline),
        [(left_s, at_s + waited_s - then) for left_s, then in forecasts],
    )


async def live(waits, hour, seed, misfit, world):
    people, schedule = hour.people, Schedule(hour.people, OFFLINE, SLOW, seed)

    def bounding(_, question, sites, participants, *rest):
        rows = hour.arrivals[question.seed].rows
        return lambda: {
            s: replace(participants[s], rows=int(1.02 * rows[s]), table_rows=people[s]) for s in sites
        }

    toy.install(world, compute=partial(Compute, hour=hour, misfit=misfit))
    world.boot_all()
    await world.all_serving(10)
    draws = random.Random(seed)
    machines = {name: draws.uniform(1, SLOWEST_MACHINE) for name in people}
    machines[max(people, key=people.__getitem__)] = SLOWEST_MACHINE
    sites = {name: Site(world, name, hour, machines[name]) for name in people}
    for site in sites.values():
        await site.register()
        site.start()
    troubles = [asyncio.create_task(sites[name].suffer(schedule.spells[name], now() + 10)) for name in sites]
    await asyncio.sleep(10)
    with mock.patch.object(Roster, "bounding", bounding):
        studies = enumerate(hour.arrivals)
        waits += await asyncio.gather(*(follow(world, schedule, sites, now(), *each) for each in studies))
    for task in troubles:
        task.cancel()


def run(hour_of: Callable[[int], Hour], misfit: float, seed: int) -> list[Waited]:
    logging.disable()
    with mock.patch("gc.disable"):  # an hour's garbage does not fit
        simulate(partial(live, waits := [], hour_of(seed), seed, misfit), seed, sizes=(1,))
    return waits


def report(name: str, waits: list[Waited], goal_s: float) -> None:
    beyond = [each.beyond_s for each in waits]
    forecast, left = np.array([pair for each in waits for pair in each.forecasts]).T
    is_near = (forecast < 2 * left + 2) & (left < 2 * forecast + 2)
    print(
        f"{name}: beyond the rule {spread(beyond, 's')}, mean {np.mean(beyond):.0f} s;",
        f"floor p95 {np.quantile([each.floor_s for each in waits], 0.95, method='higher'):.0f} s;",
        f"over {goal_s} s {sum(s > goal_s for s in beyond)};",
        f"planned again {sum(each.plans > 1 for each in waits)};",
        f"version 1 covers {np.mean([each.covered for each in waits]):.1%};",
        f"planning had {np.mean([each.planned for each in waits]):.1%},",
        f"and took {np.mean([each.scoring_s for each in waits]):.1f} s;",
        f"forecasts within a factor of two {is_near.mean():.0%},",
        f"median ratio {np.median(forecast / left):.2f}",
        flush=True,
    )


@click.command(help=__doc__)
@click.argument("seeds", type=int, nargs=-1, required=True)
@click.option("--flat", "is_flat", is_flag=True, help="An hour of 200 studies of 12M rows.")
@click.option("--compiling", default=0.12, help="An OMOP cohort's time to compile, over that in the logs.")
@click.option("--misfit", default=0.5, help="Release 0.6.0 planned again from 0.05.")
@click.option("--over", default=math.inf, help="List the studies that waited so long beyond their rule.")
def main(seeds: tuple[int, ...], is_flat: bool, compiling: float, misfit: float, over: float) -> None:
    everyone, (hour_of, goal_s) = [], (flat_hour, 60) if is_flat else (partial(omop_hour, compiling), 150)
    with ProcessPoolExecutor(min(len(seeds), len(os.sched_getaffinity(0)))) as pool:
        for seed, waits in zip(seeds, pool.map(partial(run, hour_of, misfit), seeds), strict=True):
            report(f"seed {seed}", waits, goal_s)
            for each in waits:
                if each.beyond_s > over:
                    rule, wait = each.rule or "every site", f"{each.forced_s:.0f} + {each.beyond_s:.0f} s"
                    print(
                        f"  at {each.at_s:.0f} s, {rule}, {wait} (floor {each.floor_s:.0f}): {each.timeline}"
                    )
            everyone += waits
    report("all", everyone, goal_s)


if __name__ == "__main__":
    main()
