# Runs at commit a52c61a.
"""A burst in virtual time, with some slow sites, under a small network's heartbeat and a large one's.

python -m journal.paths.slow_backlog

Machines differ twofold and tasks by 15% either way, so it also counts healthy sites that version 1 lacks.
"""

import asyncio
import logging
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import cycle, product
from unittest import mock

from fedeffect.coordinator.cluster import presence
from journal.paths import heartbeat_timing
from journal.paths.week_model import WeekCompute, WeekSite
from tests.coordinator import toy
from tests.coordinator.test_jams import stay_with
from tests.simulation.loop import now
from tests.simulation.world import simulate

ROWS = {f"s{n:02}": int(1_500_000 * 0.93**n) for n in range(24)}
SLOW = ("s02", "s05", "s09")
RULE = {"min_site_share": 0.7, "min_patient_share": 0.7, "wait_s": 2}
TIMINGS = {"heartbeats": heartbeat_timing.installed, "reported": nullcontext}
ONE_CORE = 1.5
"""Times the cost of a task on two cores, which makes a large site's Score about 1.5 s."""


async def burst(studies, slowdown, figures, world):
    toy.install(world)
    world.boot_all()
    await world.all_serving(10)
    for (name, rows), coordinator in zip(ROWS.items(), cycle(world.machines)):
        site = WeekSite(world, name, rows, [ROWS], ONE_CORE * 2 ** world.random.uniform(-0.5, 0.5))
        site.pace = 1 / slowdown if name in SLOW else 1
        stay_with(site, coordinator)
        await site.register()
        site.start()
    await asyncio.sleep(10)
    began, analysts = now(), [toy.Analyst(world, f"analyst-{n}") for n in range(studies)]
    ids = [await analyst.submit("k", coverage=RULE, seed=n, title="0") for n, analyst in enumerate(analysts)]
    for study in ids:
        await analysts[0].until(study, within_s=3000)
    took_s, healthy = round(now() - began), ROWS.keys() - (SLOW if slowdown > 1 else ())
    absent = [len(healthy - (await analysts[0].result(study, 1))["summaries"].keys()) for study in ids]
    figures.append((took_s, sum(absent)))


def run(case):
    (studies, beat_s, slowdown, timing), figures = case, []
    logging.disable()
    with (
        TIMINGS[timing](),
        mock.patch.object(presence, "POLLS_A_SECOND", len(ROWS) / beat_s),
        mock.patch.object(toy, "ToyCompute", partial(WeekCompute, took_s=0.25)),
    ):
        for seed in range(3):
            simulate(partial(burst, studies, slowdown, figures), seed, sizes=(1,))
    seconds, absent = zip(*figures, strict=True)
    return f"{studies} studies, beat {beat_s} s, {slowdown}x, {timing}: {seconds} s, {sum(absent)} absent"


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        print(*pool.map(run, product((1, 24), (1.0, 3.3), (1, 4, 7, 10), TIMINGS)), sep="\n")
