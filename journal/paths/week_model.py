"""Sites with a real study's costs, in virtual time, under the production coordinators and site scheduler."""

import asyncio
import json
import random
from contextlib import suppress

from fedeffect.coordinator.compute import Plan
from fedeffect.coordinator.denied import Denied
from fedeffect.exact.message import canonical_json
from fedeffect.site.scheduler import Scheduler
from fedeffect.wire import api
from tests.coordinator.toy import ToyCompute, ToySite, chunks, key_of, summary_of
from tests.simulation.loop import now

STEPS = ("profile", "map", "curvature", "fit", "score")
SLICE_S = 0.25


def cost_s(step, rows):
    """Alone on a usual two-core machine. The longest of each add up to a cold study's 26 s."""
    fitted = min(rows, 800_000) / 800_000
    return {
        "profile": 0.2 + 0.9 * rows / 8e6,
        "map": 9.0,
        "curvature": 3.0,
        "fit": 0.4 + 2.0 * fitted,
        "score": 1.0 + 3.0 * fitted + 5.0 * rows / 8e6,
    }[step]


class WeekCompute(ToyCompute):
    """As the planner does, it asks six sites of middling size to search, and five for curvature."""

    async def next(self, round, summaries):
        read = await self._read(summaries)
        memo = await self._ledger.read_file(round.memo)
        sizes = {site: read[site]["rows"] for site in read} if round.number == 1 else json.loads(memo)
        step, draws = STEPS[round.number], random.Random(round.request)
        enough = 400_000 if step == "map" else 800_000
        ranked = sorted(sizes, key=lambda s: (-min(sizes[s], enough), sizes[s] > 5 * enough, draws.random()))
        asked = {"map": tuple(ranked[:6]), "curvature": tuple(ranked[:5]), "fit": tuple(ranked)}.get(step)
        return Plan(step, canonical_json([round.request, summaries]), canonical_json(sizes), asked, not asked)


class Cores:
    """What its sites share. Together, two tasks get `pair` times the speed of one."""

    def __init__(self, speed, pair):
        self.speed, self.pair, self.tasks = speed, pair, 0

    def share(self):
        return self.speed * min(1, self.pair / self.tasks)


class WeekSite(ToySite):
    def __init__(self, world, name, rows, cores, lanes, cost):
        super().__init__(world, name, rows)
        self.cores, self.lanes, self.cost, self.pace = cores, lanes, cost, 1.0
        self.scheduler, self._in_hand, self._sending = Scheduler(), [], set()

    def start(self):
        self._loops = [asyncio.create_task(loop()) for loop in (self._poll, *[self._work] * self.lanes)]

    async def _thawed(self):
        while not self.pace:
            await asyncio.sleep(SLICE_S)

    async def _poll(self):
        cursor = ""
        while True:
            await self._thawed()
            asked_at, poll = now(), api.Poll(cursor=cursor, activity=self.scheduler.activity())
            work = await self.call(lambda c, poll=poll: c.sites.poll(self.name, poll), 8)
            cursor = work.cursor
            await self._thawed()
            self.scheduler.update(work.tasks, asked_at)
            self._stirred.set()

    async def _work(self):
        while True:
            if not (job := self.scheduler.take(now(), self._in_hand)):
                self._stirred.clear()
                await self._stirred.wait()
                continue
            self._in_hand.append(job)
            await self._compute(job)
            self._in_hand.remove(job)
            self.scheduler.charge(job, now() - job.began_at)
            if job.wanted:
                self._sending.add(sending := asyncio.create_task(self._deliver(job)))
                sending.add_done_callback(self._sending.discard)

    async def _compute(self, job):
        left_s = self.cost * cost_s(job.task.step, self.rows) * self.world.random.uniform(0.85, 1.15)
        self.cores.tasks += 1
        while left_s > 1e-6 and job.wanted:
            rate = self.pace * self.cores.share()
            await asyncio.sleep(step_s := min(SLICE_S, left_s / rate) if rate else SLICE_S)
            left_s -= rate * step_s
        self.cores.tasks -= 1

    async def _deliver(self, job):
        content = summary_of(self.name, job.task.request, self.rows)
        with suppress(Denied):
            await self.call(
                lambda c: c.sites.summarise(self.name, key_of(job.task), chunks(content), "pin"), 8
            )
        self.scheduler.put_back(job, "answered", now())
