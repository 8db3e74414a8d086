"""A real site of 1.6M rows is asked the flat week's 200 studies: week_budget.py FLEET TABLE [closing]

The first 160 are asked their first round alone. The others run to their ends, three at a time.
With `closing` it is five, and the site drops half of each task's first two tries, as when a round closes.
FLEET and TABLE are what `benchmarks.speed tables FOLDER --scale 0.2` made.
"""

import asyncio
import shutil
import sys
import tempfile
from contextlib import suppress
from itertools import islice
from pathlib import Path

import psutil

from benchmarks.promises.fleet import Fleet
from benchmarks.speed.traffic import catalogue, week
from fedeffect.planning.planner import first_step
from fedeffect.study.parse import parse_study
from tests.site import harness

ROUNDS_CLOSE = """
import random, time, fedeffect.site.tasks.worker as worker
real = worker._Watch._is_wanted
def is_wanted(self, for_study):
    if not hasattr(self, "until"):
        closes = self.job.tries < 2 and int(self.job.task.study) >= 160 and random.random() < 0.5
        self.until = time.time() + (random.uniform(0.1, 6) if closes else 1e9)
    return real(self, for_study) and time.time() < self.until
worker._Watch._is_wanted = is_wanted
"""


async def main(fleet, table, closing=""):
    world, harness.PATIENCE_S = Fleet(Path(fleet)).world, 900
    with tempfile.TemporaryDirectory() as folder:
        async with harness.Hospital(Path(folder)) as site:
            shutil.copy(table, site.home.path / "table.parquet")
            site.start(ROUNDS_CLOSE if closing else "")
            node, studies = psutil.Process(site.process.pid), catalogue(world)
            arrivals, peaks = enumerate(week(world, 200, 3600, 300, 0)), [0]

            async def ask(some, is_whole):
                for at, arrival in some:
                    question = parse_study(studies[arrival.study].document() | arrival.changes).question()
                    owner = f"analyst-{arrival.analyst}"
                    if is_whole:
                        step, call = (await site.script.run(str(at), question, owner=owner))[-1]
                    else:
                        call = await site.script.ask(str(at), step := first_step(question), owner=owner)
                    spent, reason = sum(node.cpu_times()[:2]), call.refusal.reason if call.refusal else ""
                    print(at, f"{spent:.0f} core-s, {max(peaks) >> 20} MiB", step.name, reason, flush=True)
                    peaks[:] = [0]

            async def watch():
                while await asyncio.sleep(0.05, True):
                    with suppress(psutil.Error):
                        held = [each.memory_info() for each in (node, *node.children())]
                        peaks.append(sum(each.rss - each.shared for each in held))

            watching = asyncio.create_task(watch())
            await ask(islice(arrivals, 160), False)
            await asyncio.gather(*(ask(arrivals, True) for _ in range(5 if closing else 3)))
            watching.cancel()
            print(
                *(line for line in site.events.splitlines() if "refusal" in line or "abandoned" in line),
                sep="\n",
            )


asyncio.run(main(*sys.argv[1:]))
