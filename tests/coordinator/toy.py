"""Statistics small enough to check by eye, and coordinators and sites that use them in virtual time.

Everything between the two is the production code, on the ledger's simulated machines.
"""

import asyncio
import json
from contextlib import suppress
from functools import partial

from msgspec.json import encode
from msgspec.structs import replace

from fedeffect.coordinator.compute.interface import ComputeError, EncodedStep
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.settings import Settings
from fedeffect.coordinator.state import packs
from fedeffect.coordinator.state.answer_store import RoundKey
from fedeffect.exact.message import canonical_json
from fedeffect.ledger import MissingFile, Unavailable
from fedeffect.messages.protocol import BadSummary
from fedeffect.site.tasks.stopwatch import coarse_s
from fedeffect.wire import api, routes, site_api, study_api
from tests.simulation.loop import now
from tests.simulation.streams import Streams

STEPS = ("profile", "map", "fit", "score")
STUDY = {"treatment": "a", "outcome": "y", "outcome_type": "binary", "covariates": ["x"]}
COLUMNS = tuple(site_api.Column(name=name, kind="number") for name in "axy")
SUMMARY_BYTES = 200
SET_ASIDE_ROWS = 999
UNLIKE_ROWS = 801
"""No plan suits a site of this size unless it took part."""


def summary_of(site, request, rows):
    return canonical_json({"site": site, "request": request, "rows": rows}).ljust(SUMMARY_BYTES)


class ToyCompute:
    """An estimate lists what it was given. Only the largest site is asked in the map round."""

    fault = None

    def __init__(self, ledger, took_s=0.05):
        self._ledger, self.took_s = ledger, took_s

    parsed = staticmethod(json.loads)

    async def _content(self, summary):
        if part := packs.located.get({}).get(summary):
            return (await packs.read_slices(self._ledger, {summary: part}))[summary]
        return summary if isinstance(summary, bytes) else await self._ledger.read_file(summary)

    async def _read(self, summaries):
        await asyncio.sleep(self.took_s)
        await packs.extents(self._ledger, summaries, slices := packs.located.get({}))
        found = await packs.read_slices(
            self._ledger, {d: slices[d] for d in summaries.values() if d in slices}
        )
        return {site: self.parsed(await self._content(found.get(d, d))) for site, d in summaries.items()}

    async def aside(self, analyst, work):
        return work()

    async def first(self, question, registered=None, dry_run=False, analyst=""):
        return EncodedStep("profile", canonical_json([question]), b"memo", None, False)

    async def read_ahead(self, round, summaries):
        pass

    async def next(self, round, summaries, opening):
        read = await self._read(summaries)
        step = STEPS[STEPS.index(round.step) + 1]
        asked = tuple(sorted(read, key=lambda site: -read[site]["rows"])[:1]) if step == "map" else None
        return EncodedStep(step, canonical_json([round.request, summaries]), b"memo", asked, step == "score")

    async def combine(self, round, summaries, non_contributors, opening):
        read = await self._read(summaries)
        if any(summary["rows"] == 666 for summary in read.values()):
            raise ComputeError("singular")
        estimate = {"round": round.request, "summaries": summaries, "bystanders": non_contributors}
        if aside := [site for site, summary in read.items() if summary["rows"] == SET_ASIDE_ROWS]:
            estimate["sites"] = [
                {"site": site, "status": "not_estimable", "reason": "No x."} for site in aside
            ]
        return canonical_json(estimate)

    async def misfits(self, round, summaries, opening, estimate, missed):
        sizes = [await self.inspect(round, site, summaries[site]) for site in missed]
        return ["arms"] * (UNLIKE_ROWS in sizes)

    async def count(self, round, summaries, opening):
        rows = {site: summary["rows"] for site, summary in (await self._read(summaries)).items()}
        sites = {site: {"rows": size, "attrition": [["table", size]]} for site, size in rows.items()}
        return sites, {"rows": sum(rows.values())}

    async def summary_bytes(self, round, site):
        return SUMMARY_BYTES

    async def inspect(self, round, site, summary):
        try:
            return self.parsed(await self._content(summary))["rows"]
        except (ValueError, KeyError) as error:
            raise BadSummary("it is not a toy summary") from error


class ListAnswerLog:
    def __init__(self):
        self.entries, self.shelves = [], {}

    def read(self):
        return list(self.entries)

    async def secure(self, entries):
        self.entries += entries

    def drop(self, round):
        self.entries = [e for e in self.entries if e.round != round]

    def shelve(self, round):
        self.shelves.setdefault(round.study, []).extend(e for e in self.entries if e.round == round)
        self.drop(round)

    async def add_to_shelf(self, entries):
        self.shelves.setdefault(entries[0].round.study, []).extend(entries)

    async def shelved(self, round):
        return self.shelves.get(round.study, []) + [e for e in self.entries if e.round == round]

    async def shelved_studies(self):
        return list(self.shelves)

    def clear_shelf(self, study):
        self.shelves.pop(study, None)


class HomeInMemory:
    """A coordinator's copy of the hospitals' decisions."""

    def __init__(self):
        self.entries = []

    def read(self, _view=None):
        return list(self.entries)

    async def keep(self, entries):
        await asyncio.sleep(0.002)
        self.entries += entries


def install(world, compute=ToyCompute, key_pair=lambda name: None, **settings):
    """Runs a coordinator, as `run.coordinator`, on every machine that boots. Their calendars disagree."""
    notebooks = {name: ListAnswerLog() for name in world.machines}
    world.homes = {name: HomeInMemory() for name in world.machines}

    def boot(run):
        skew_s = world.random.choice([0, -1e7, 1e7])
        run.compute = compute(run.ledger)
        run.coordinator = Coordinator(
            run.ledger,
            run.compute,
            notebooks[run.name],
            world.homes[run.name],
            run.machine.memory,
            run=run.mesh.token(),
            settings=Settings(**settings),
            calendar=lambda: 1e9 + now() + skew_s,
            key_pair=key_pair(run.name),
        )
        run.mesh.tasks.spawn(run.coordinator.run())

    world.boot_hooks.append(boot)
    return notebooks


class Streamed(partial):
    """A call on a stream. It takes the name of a coordinator."""


class Caller:
    """As the dialler does, it moves to the next coordinator when one fails or stays silent."""

    stopped, machine = False, None

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.reaches = list(world.machines)
        world.random.shuffle(self.reaches)

    async def call(self, work, timeout_s=1.3):
        async def serve(run):
            try:
                return await work(run.coordinator)
            except Denied as denied:
                return denied

        while True:
            try:
                async with asyncio.timeout(timeout_s):
                    if isinstance(work, Streamed):
                        reply = await work(self.reaches[0])
                    else:
                        reply = await self.world.network.call(self, self.reaches[0], serve)
                if isinstance(reply, Denied):
                    raise reply
                return reply
            except (Unavailable, MissingFile):
                self.turned_away(self.reaches[0])
            except TimeoutError:
                pass
            self.reaches.append(self.reaches.pop(0))
            await asyncio.sleep(0.05)

    def turned_away(self, coordinator):
        if self.machine:
            self.machine.watch.turned_away(coordinator, self.reaches, asyncio.get_running_loop().time())


def key_of(task):
    return RoundKey(task.study, task.round, task.request)


async def chunks(content):
    yield content


class ToySite(Caller):
    """It does one task at a time, each in `took_s`, and answers again if it is asked again.

    Its own loops use a stream. A test that speaks for it makes plain calls, as a large upload does.
    """

    def __init__(self, world, name, rows, took_s=0.1, refusal=None):
        super().__init__(world, name)
        self.rows, self.took_s, self.refusal, self.holds = rows, took_s, refusal, False
        self.protocol, self.date, self.declared = api.PROTOCOL, "2031-01-01", None
        self.tasks, self.answered, self._computing, self._loops = (), [], None, []
        self._stirred, self._answered_at, self._computed_s = asyncio.Event(), {}, 0.0
        self.streams = Streams(self)

    async def register(self):
        registration = site_api.Registration(
            rows=self.rows,
            most_rows=self.rows,
            columns=COLUMNS,
            table=str(self.rows),
            extract_date=self.date,
            protocol=self.protocol,
            declared=self.declared,
        )
        await self.call(lambda c: c.sites.register(self.name, registration))

    def start(self):
        self._loops = self._loops or [asyncio.create_task(loop()) for loop in (self._poll, self._work)]

    def stop(self):
        while self._loops:
            self._loops.pop().cancel()
        self.streams.close()
        self.tasks, self._computing = (), None

    def _streamed(self, route, body, task=None, **query):
        parts = {"study": task.study, "round": task.round, "request": task.request} if task else {}
        if asyncio.current_task() in self._loops:
            return Streamed(self.streams.call, route, parts, query, body)
        return None

    def summary(self, task):
        return summary_of(self.name, task.request, self.rows)

    async def parcel(self, task, content):
        return None

    async def send(self, task, content, pin="pin"):
        key, seconds = key_of(task), coarse_s(self._computed_s)
        extract = site_api.Extract(table=str(self.rows), date=self.date)
        parcel = await self.parcel(task, content)
        query = {"pin": pin, "computed_s": seconds, "table": extract.table, "extract_date": extract.date}
        return await self.call(
            self._streamed(routes.SUMMARY, content, task, **query, parcel=parcel and parcel.encode())
            or (
                lambda c: c.sites.summarise(
                    self.name, key, chunks(content), pin, seconds, extract, parcel=parcel
                )
            )
        )

    async def work(self, poll=None):
        poll = replace(poll or site_api.Poll(), protocol=self.protocol)
        return await self.call(
            self._streamed(routes.POLL, encode(poll)) or (lambda c: c.sites.poll(self.name, poll)), 2.3
        )

    def _activity(self, key):
        state = "held" if self.holds else self._state if key == self._computing else "queued"
        seconds = coarse_s(self._computed_s) if state == "computing" else 0.0
        return site_api.Activity(study=key.study, round=key.number, state=state, computed_s=seconds)

    async def _poll(self):
        cursor = ""
        while True:
            # As a real site does, it also tells of a task whose round has closed and which it still computes.
            closed = [self._computing] if self._computing not in (None, *map(key_of, self.tasks)) else []
            activity = tuple(map(self._activity, (*map(key_of, self.tasks), *closed)))
            try:
                work = await self.work(site_api.Poll(cursor=cursor, activity=activity))
            except Denied as denied:
                if denied.status != 426:
                    raise
                await asyncio.sleep(5)  # as every release has done
                continue
            cursor, asked_at = work.cursor, self.streams.asked_at
            self.tasks = tuple(
                t for t in work.tasks if self._answered_at.get((t.study, t.round), -1) < asked_at
            )
            self._stirred.set()
            await asyncio.sleep(0)

    async def _work(self):
        while True:
            while not self.tasks or self.holds:
                self._stirred.clear()
                await self._stirred.wait()
            task = self.tasks[0]
            self._computing = key_of(task)
            began, done_at = now(), now() + self.took_s
            self._state, self._computed_s = "computing", 0.0
            while now() < done_at - 1e-6 and task.request in (t.request for t in self.tasks):
                await asyncio.sleep(min(0.25, done_at - now()))
                self._computed_s = round(now() - began, 6)
            if now() >= done_at - 1e-6:
                self._state = "sending"
                await self._answer(task)
            self.tasks, self._computing = tuple(t for t in self.tasks if key_of(t) != key_of(task)), None

    async def _answer(self, task):
        with suppress(Denied):
            if self.refusal:
                await self.call(self._streamed(routes.REFUSE, encode(self.refusal), task, pin="pin"))
            else:
                await self.send(task, self.summary(task))
            self.answered.append((task.study, task.step))
        self._answered_at[task.study, task.round] = now()


class Analyst(Caller):
    async def submit(self, key, dry_run=False, **study):
        submission = study_api.Submission(key=key, study=STUDY | study, dry_run=dry_run)
        return (await self.call(lambda c: c.studies.submit(self.name, submission), 5)).id

    async def status(self, study):
        async def read(coordinator):
            return coordinator.studies.status(await coordinator.studies.find(study))

        return await self.call(read)

    async def result(self, study, version=None):
        async def read(coordinator):
            found = await coordinator.studies.find(study, version)
            return json.loads(await coordinator.components.ledger.read_file(found.shown.result))

        return await self.call(read)

    async def until(self, study, reached=lambda status: status.state != "pending", within_s=120):
        async with asyncio.timeout(within_s):
            while not reached(status := await self.status(study)):
                await asyncio.sleep(0.05)
        return status
