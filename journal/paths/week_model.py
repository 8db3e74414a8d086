# Runs at commit a52c61a.
"""Sites with a real study's costs, in virtual time, under the production coordinators and site scheduler."""

import asyncio
import json
import random
from contextlib import suppress

from fedeffect.coordinator.compute.interface import EncodedStep
from fedeffect.coordinator.services.denied import Denied
from fedeffect.exact.message import canonical_json
from fedeffect.site.tasks.scheduler import Scheduler
from fedeffect.site.tasks.stopwatch import coarse_s
from fedeffect.wire import api
from tests.coordinator.toy import ToyCompute, ToySite, chunks, key_of, summary_of
from tests.simulation.loop import now

STEPS = ("profile", "map", "curvature", "fit", "score")
SLICE_S = 0.25
PAIR = 1.15
SITES = {}
NONE = api.Refusal(status="not_estimable", reason="It has no eligible patients.", cohort_rows=0)


def cost_s(step, rows, table_rows):
    """Alone on a usual two-core machine. The longest of each add up to about 5 s."""
    fitted = min(rows, 800_000) / 800_000
    return {
        "profile": 0.08 + 0.1 * table_rows / 8e6,
        "map": 0.4 + 1.4 * min(2 * fitted, 1),
        "curvature": 0.2 + 0.5 * fitted,
        "fit": 0.1 + 0.3 * fitted,
        "score": 0.25 + 0.7 * fitted + 1.0 * rows / 8e6,
    }[step]


def bound(rows, table_rows, looseness=1.02):
    """What a standing profile allows. With counts of pairs, the median over the truth is measured at 1.02."""
    return min(int(rows * looseness) + 10, table_rows)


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
        final = step == "score"
        return EncodedStep(
            step, canonical_json([round.request, summaries]), canonical_json(sizes), asked, final
        )


class WeekSite(ToySite):
    """Two tasks together run at `PAIR` times the speed of one. A crash is taken for a freeze."""

    def __init__(self, world, name, rows, cohorts, cost):
        super().__init__(world, name, rows)
        SITES[name] = self
        self.cohorts, self.cost, self.pace = cohorts, cost, 1.0
        self.scheduler, self._in_hand, self._tasks = Scheduler(), [], set()

    def start(self):
        self._spawn(self._poll())

    def _spawn(self, work):
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)

    async def _thawed(self):
        while not self.pace:
            await asyncio.sleep(SLICE_S)

    async def _poll(self):
        cursor = ""
        while True:
            await self._thawed()
            asked_at, poll = (
                now(),
                api.Poll(cursor=cursor, activity=self.scheduler.activity(now()), protocol=api.PROTOCOL),
            )
            work = await self.call(lambda c, poll=poll: c.sites.poll(self.name, poll), 8)
            cursor = work.cursor
            await self._thawed()
            self.scheduler.update(work.tasks, asked_at)
            self._begin()

    def _begin(self):
        while job := self.scheduler.take(now(), self._in_hand):
            self._in_hand.append(job)
            self._spawn(self._do(job))

    async def _do(self, job):
        task = job.task
        rows = self.cohorts[int(task.title)][self.name]
        left_s = self.cost * cost_s(task.step, rows, self.rows) * self.world.random.uniform(0.85, 1.15)
        while left_s > 1e-6 and job.wanted:
            job.paused = job.must_pause(self._in_hand, now())
            job.moved_at = job.moved_at if job.paused else now()
            rate = not job.paused and self.pace * min(1, PAIR / sum(not j.paused for j in self._in_hand))
            await asyncio.sleep(step_s := min(SLICE_S, left_s / rate) if rate else SLICE_S)
            left_s -= rate * step_s
            job.stopwatch.tick(now(), counts=bool(rate))
        self._in_hand.remove(job)
        self.scheduler.charge(job, seconds := job.stopwatch.seconds(now()))
        job.state, job.paused = "sending", False
        self._begin()
        if job.wanted:
            content, seconds = chunks(summary_of(self.name, task.request, rows)), coarse_s(seconds)
            send = lambda c: c.sites.summarise(self.name, key_of(task), content, "pin", seconds)  # noqa: E731
            with suppress(Denied):
                await self.call(
                    send if rows else lambda c: c.sites.refuse(self.name, key_of(task), NONE, "pin"), 8
                )
            self.scheduler.put_back(job, "answered", now())
