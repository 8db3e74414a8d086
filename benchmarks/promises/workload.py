"""The clients that run while faults are injected. Each loops until it is cancelled."""

import asyncio
import itertools
import random
import secrets
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from benchmarks.promises import questions
from benchmarks.promises.calls import Caller, Recorder, connect
from benchmarks.promises.fleet import Fleet
from benchmarks.promises.record import Call, Posed, Seen, Stalled
from fedeffect.coordinator.state.records import study_id
from fedeffect.identity.home import Home
from fedeffect.wire import api, study_api

WATCH_S = 45.0
"""How long a submitter waits for a study before it leaves it pending, or cancels it."""
MOST_LEFT_PENDING = 6
STRICT_A_SEED = 6
"""Among repeats the seed moves on, or sites would soon have every answer stored and compute nothing."""
DRY_RUN_EVERY_S = 3.0
READERS, READ_EVERY_S = 2, 0.15
PROBE_LANES = 8
PROBE_READS_EVERY_S = 0.125
PROBE_RECONNECTS_S = 30.0
"""A client stays with the coordinator that last answered, so old ones drift away from the faults."""


class Workload:
    """With `repeats`, studies are the first question or near it, share seeds, and half are strict."""

    def __init__(
        self, fleet: Fleet, recorder: Recorder, seed: int, probe_every_s: float, repeats: bool
    ) -> None:
        self._probe_every_s = {"read": PROBE_READS_EVERY_S, "submit": probe_every_s}
        self._fleet = fleet
        self._recorder = recorder
        self._random = random.Random(seed)
        self._questions = questions.questions(fleet.world)
        own, near = len(questions.own(fleet.world)), len(questions.near(fleet.world))
        self._asked = [0, *range(own, own + near)] if repeats else [*range(own)]
        *self._further, self._alone = range(own + near, len(self._questions))
        self._own_seeds = itertools.count(1 << 30)  # beyond those that are drawn
        self._repeats = repeats
        self._keys = map(f"{secrets.token_hex(3)}-{{}}".format, itertools.count())
        self._strict: list[Posed] = []
        self._posed: dict[str, Posed] = {}
        self._left: list[str] = []
        self._submitted: list[str] = []

    def clients(self, submitters: int) -> Iterator[Coroutine[Any, Any, None]]:
        """The last analyst is the one whom a site's budget may hold."""
        prober, *analysts, explorer, held = self._fleet.analysts()
        auditor = self._fleet.home("auditor")
        for number in range(submitters):
            yield self._submitter(analysts[number % len(analysts)], self._asked)
        yield self._submitter(explorer, self._further)
        yield self._series(explorer)
        yield self._dry_runs(explorer)
        yield self._submitter(held, self._asked)
        for via in [*[None] * READERS, *self._recorder.urls]:
            yield self._reader(auditor, via)
        for kind, lane in itertools.product(self._probe_every_s, range(PROBE_LANES)):
            yield self._probe(prober, kind, lane)
        yield self._watch_own_stalls()

    async def witness(self) -> None:
        """Keeps a study of one site pending. Unlike any other, it is sure to be owed one digest."""
        async with connect(self._recorder, "submitter", self._fleet.analysts()[1]) as caller:
            while True:
                await self._finish(caller, await self._ask(caller, self._alone, next(self._own_seeds)))

    async def repeat_in_calm(self) -> None:
        """Give a twin to each study that all its sites shaped, or its digest would be compared with none."""
        seen = filter(None, map(self._recorder.latest.get, self._submitted))
        shaped = [self._posed[each.title] for each in seen if each.versions and not each.missed_planning]
        distinct = dict.fromkeys((posed.question, posed.seed) for posed in shaped)
        for (question, seed), home in zip(distinct, itertools.cycle(self._fleet.analysts()[:-1])):
            async with connect(self._recorder, "submitter", home) as caller:
                await self._ask(caller, question, seed)

    async def ask_every_site(self, fault: Callable[[], Awaitable[None]] | None) -> None:
        """A study waits for every site, so each has caught up before its log is read.

        With a fault to strike it, it also gets a twin. They are alone in the network, so a site seldom misses
        a round of either. If one does, that study is asked again.
        """
        async with connect(self._recorder, "submitter", self._fleet.analysts()[1]) as caller:
            for seed in self._own_seeds:
                study = await self._ask(caller, 0, seed)
                if fault:
                    await fault()
                if not ((await self._finish(caller, study)).missed_planning and fault):
                    break
            while fault and (await self._finish(caller, await self._ask(caller, 0, seed))).missed_planning:
                pass

    async def _ask(self, caller: Caller, question: int, seed: int) -> str:
        """Submits a study that waits for all its sites."""
        key = next(self._keys)
        posed = self._note(Posed(title=key, key=key, question=question, seed=seed))
        (seen,) = (await caller.insist("submit", body=self._body(posed))).answer.seen
        self._submitted.append(seen.study)
        return seen.study

    async def _finish(self, caller: Caller, study: str) -> Seen:
        while _state(await caller.insist("show", study, wait_s=5)) == "pending":
            pass
        return self._recorder.latest[study]

    async def _submitter(self, home: Home, asked: list[int]) -> None:
        async with connect(self._recorder, "submitter", home) as caller:
            while True:
                study = await self._submit(caller, asked)
                if study is None:
                    await asyncio.sleep(1)
                    continue
                self._submitted.append(study)
                await self._follow(caller, study)

    async def _series(self, home: Home) -> None:
        """Two coordinators queue each at once, while a third call looks at how far they have got."""
        async with connect(self._recorder, "submitter", home) as caller:
            while True:
                body = self._pose_series(next(self._keys))
                series = api.SERIES_PREFIX + study_id(caller.member, body.key)
                async with asyncio.TaskGroup() as group:
                    watching = group.create_task(self._watch_series(caller, series))
                    pair = self._random.sample([*caller.urls] * 2, 2)
                    await asyncio.gather(
                        *(caller.call("submit-series", series, via=v, body=body) for v in pair)
                    )
                    for member in (await caller.insist("submit-series", series, body=body)).answer.members:
                        await caller.insist("show", member.study)
                        self._submitted.append(member.study)
                    members = (await caller.insist("series", series)).answer.members
                    await asyncio.gather(*(self._follow(caller, member.study) for member in members))
                    watching.cancel()
                await asyncio.sleep(1)

    async def _watch_series(self, caller: Caller, series: str) -> None:
        for number in itertools.count(1):
            await caller.call("series", series, via=self._random.choice([*caller.urls]))
            await asyncio.sleep(min(0.01 * number, 0.5))

    def _pose_series(self, key: str) -> study_api.Submission:
        """Each study of it is owed the digest of the same question asked alone."""
        seed, coverage = self._random.randrange(1 << 30), self._coverage([0, *self._further])
        main = Posed(title=f"{key}: main", key=key, question=0, seed=seed, coverage=coverage, series=key)
        variants = {}
        for number, question in enumerate(self._questions):
            if question.variant:
                variants[str(number)] = question.variant
                title = f"{key}: {number}"
                self._note(replace(main, title=title, key=title, question=number))
        study = self._body(self._note(main)).study | {"title": key, "variants": variants}
        return study_api.Submission(key=key, study=study)

    async def _dry_runs(self, home: Home) -> None:
        async with connect(self._recorder, "submitter", home) as caller:
            while True:
                key, question = next(self._keys), self._random.choice([0, *self._further])
                posed = self._note(Posed(title=key, key=key, question=question, seed=0, dry_run=True))
                for seen in (await caller.insist("submit", body=self._body(posed))).answer.seen:
                    await caller.insist("show", seen.study, wait_s=5)
                await asyncio.sleep(DRY_RUN_EVERY_S)

    async def _submit(self, caller: Caller, asked: list[int]) -> str | None:
        """Send one key once, or to two coordinators at once, perhaps with a different study for each."""
        first = second = self._pose(next(self._keys), "a", asked)
        draw = self._random.random()
        if draw < 0.25:
            second = self._pose(first.key, "b", asked)
        if draw < 0.6:
            pair = zip((first, second), self._random.sample([*caller.urls] * 2, 2), strict=True)
            await asyncio.gather(*(caller.call("submit", via=via, body=self._body(p)) for p, via in pair))
        for posed in (first, second):
            call = await caller.insist("submit", body=self._body(posed))
            if call.status == 200:
                return call.answer.seen[0].study
        return None

    async def _follow(self, caller: Caller, study: str) -> None:
        """A cancel comes at a random moment, so that some race with the estimate."""
        cancels = self._random.random() < 0.15
        with suppress(TimeoutError):
            async with asyncio.timeout(self._random.expovariate(1 / 5) if cancels else WATCH_S):
                await self._finish(caller, study)
        latest = self._recorder.latest
        self._left = [left for left in self._left if latest[left].state == "pending"]
        if cancels or (latest[study].state == "pending" and len(self._left) >= MOST_LEFT_PENDING):
            await self._write(caller, "cancel", study)
        elif latest[study].state == "pending":
            self._left.append(study)
        if latest[study].state == "published":
            if self._random.random() < 0.3:
                await caller.call("export", study, version=latest[study].versions)
            if self._random.random() < 0.4:
                await asyncio.sleep(self._random.expovariate(1))
                await self._write(caller, "close", study)

    async def _write(self, caller: Caller, verb: Any, study: str) -> None:
        await caller.call(verb, study, via=self._random.choice([*caller.urls]))
        await caller.insist(verb, study)

    def _pose(self, key: str, variant: str, asked: list[int]) -> Posed:
        draw = self._random
        question, seed = draw.choice(asked), draw.randrange(1 << 30)
        if self._repeats:
            seed = len(self._strict) // STRICT_A_SEED
        coverage = self._coverage(asked)
        if not coverage and self._strict and draw.random() < 0.4:
            twin = draw.choice(self._strict)
            question, seed = twin.question, twin.seed
        posed = Posed(title=key + variant, key=key, question=question, seed=seed, coverage=coverage)
        if coverage is None:
            self._strict.append(posed)
        return self._note(posed)

    def _coverage(self, asked: list[int]) -> dict[str, Any] | None:
        """Only the first site is sure to count in each of the further questions."""
        draw, sites = self._random, self._fleet.world.sites[: 4 if asked is self._asked else 1]
        if draw.random() >= (0.5 if self._repeats else 0.75):
            return None
        return {
            "min_patient_share": draw.choice([0.5, 0.6, 0.75]),
            "min_site_share": draw.choice([0.0, 0.25]),
            "required": [site.name for site in sites if draw.random() < 0.1],
            "wait_s": draw.choice([0, 2, 10]),
        }

    def _note(self, posed: Posed) -> Posed:
        self._posed[posed.title] = posed
        self._recorder.write(posed)
        return posed

    def _body(self, posed: Posed) -> study_api.Submission:
        study = questions.document_of(self._questions, posed)
        return study_api.Submission(key=posed.key, study=study, dry_run=posed.dry_run)

    async def _reader(self, home: Home, via: str | None) -> None:
        """Mostly asks for what has just changed, which a stale coordinator would get wrong."""
        async with connect(self._recorder, "reader", home) as caller:
            while True:
                await asyncio.sleep(READ_EVERY_S * self._random.uniform(0.5, 1.5))
                pools: list[Sequence[str]] = [
                    self._recorder.changed,
                    self._submitted[-12:],
                    self._left,
                    self._submitted,
                ]
                if pool := self._random.choices(pools, [4, 3, 1, 2])[0]:
                    study = self._random.choice(pool)
                    version = self._random.randint(0, self._recorder.latest[study].versions) or None
                    verb: Any = "estimate" if version and self._random.random() < 0.3 else "show"
                    await caller.call(verb, study, via=via, version=version)

    async def _probe(self, home: Home, kind: str, lane: int) -> None:
        """Each lane has one call in hand. A probe's study is new, so a true write, and is cancelled."""
        period = self._probe_every_s[kind] * PROBE_LANES
        await asyncio.sleep(self._probe_every_s[kind] * lane)
        now = self._recorder.now
        while True:
            reconnect = now() + PROBE_RECONNECTS_S * self._random.uniform(0.5, 1.5)
            async with connect(self._recorder, "probe", home) as caller:
                while (began := now()) < reconnect:
                    if kind == "submit":
                        await self._probe_write(caller)
                    elif self._recorder.changed:
                        await caller.insist("show", self._recorder.changed[-1])
                    await asyncio.sleep(began + period - now())

    async def _probe_write(self, caller: Caller) -> None:
        key = next(self._keys)
        self._recorder.write(posed := Posed(title=key, key=key, question=0, seed=0, probe=True))
        call = await caller.insist("submit", body=self._body(posed))
        if call.status == 200:
            await caller.insist("cancel", call.answer.seen[0].study)

    async def _watch_own_stalls(self) -> None:
        while True:
            start = self._recorder.now()
            await asyncio.sleep(0.05)
            if (end := self._recorder.now()) - start > 0.3:
                self._recorder.write(Stalled(start=start, end=end))


def _state(call: Call) -> str | None:
    return call.answer.seen[0].state if call.answer.seen else None
