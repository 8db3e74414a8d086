"""Submits studies and reads results as many analysts, each on a connection of their own."""

import asyncio
import random
import sys
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.fleet import Fleet
from benchmarks.speed.record import Outcome, Read, Record, Version
from benchmarks.speed.traffic import Arrival, catalogue, zipf
from fedeffect.estimation.bundle import audit
from fedeffect.wire import api
from fedeffect.wire.dial import Dialler, Rejected, Unreachable
from fedeffect.wire.shown import Shown

READ_EVERY_S = 2.0
PATIENCE_S = 60.0


class _Glance(msgspec.Struct):
    version: int = 0
    digest: str = ""


class Load:
    def __init__(self, fleet: Fleet, settings: dict[str, Any], linger_s: float) -> None:
        """`settings` go into every study. Later versions are followed for `linger_s` after the last study."""
        self._fleet, self._settings, self._linger_s = fleet, settings, linger_s
        self._record = Record([], [])
        self._stack = AsyncExitStack()
        self._diallers: list[Dialler] = []
        self._followers: list[asyncio.Task[None]] = []

    async def __aenter__(self) -> "Load":
        for home in self._fleet.analysts():
            self._diallers.append(await self._stack.enter_async_context(Dialler(home, PATIENCE_S)))
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._stack.aclose()

    async def run(self, arrivals: list[Arrival], readers: int) -> Record:
        self._began = time.monotonic()
        reading = [asyncio.create_task(self._read(analyst)) for analyst in range(readers)]
        await asyncio.gather(*map(self._submit, arrivals))
        if self._followers:
            await asyncio.wait(self._followers, timeout=self._linger_s)
        for task in (*reading, *self._followers):
            if task.done():
                task.result()
            task.cancel()
        return self._record

    def _now(self) -> float:
        return time.monotonic() - self._began

    async def _submit(self, arrival: Arrival) -> None:
        await asyncio.sleep(arrival.at_s)
        study = catalogue(self._fleet.world)[arrival.study].document() | self._settings
        submission = api.Submission(key=f"{time.time()}-{arrival.study}", study=study)
        status = await self._diallers[arrival.analyst].call(api.SUBMIT, submission)
        outcome = Outcome(arrival.study, arrival.analyst, status.study, arrival.at_s, 0.0, [])
        self._record.outcomes.append(outcome)
        await self._await_version(outcome)
        print(f"at {self._now():.1f} s, a study took {self._now() - arrival.at_s:.1f} s", file=sys.stderr)
        if outcome.versions and not self._is_complete(outcome):
            outcome.forced_s = study["coverage"]["wait_s"] if "coverage" in study else 0.0
            self._followers.append(asyncio.create_task(self._follow(outcome)))

    def _is_complete(self, outcome: Outcome) -> bool:
        return len(outcome.versions[-1].contributors) == len(self._fleet.world.sites)

    async def _follow(self, outcome: Outcome) -> None:
        while not self._is_complete(outcome) and await self._await_version(outcome):
            pass

    async def _await_version(self, outcome: Outcome) -> bool:
        dialler, seen = self._diallers[outcome.analyst], len(outcome.versions)
        while True:
            query = {"wait_s": api.MAX_WAIT_S, "after": seen or None}
            status = await dialler.call(api.SHOW, None, query, study=outcome.id)
            if status.versions > seen:
                after_s = self._now() - outcome.at_s
                shown = Shown(await dialler.fetch(api.SHOW, None, {"version": seen + 1}, study=outcome.id))
                effect = msgspec.structs.astuple(shown.estimate.effect)
                sites = [site.site for site in shown.estimate.sites if site.summary]
                outcome.versions.append(Version(after_s, shown.publication.digest, effect, sites))
                return True
            if status.closed or status.state in ("failed", "cancelled"):
                outcome.failure = None if seen else status.reason or status.state
                return False

    async def _read(self, analyst: int) -> None:
        """A read is timed from when it was due, so a stall counts against every read that it delays."""
        draws, dialler = random.Random(analyst), self._diallers[analyst]
        await asyncio.sleep(draws.uniform(0, READ_EVERY_S))
        await dialler.call(api.PING)
        due = self._now()
        while True:
            due += draws.expovariate(1 / READ_EVERY_S)
            await asyncio.sleep(due - self._now())
            if not self._record.outcomes:
                continue
            study = self._record.outcomes[-1 - zipf(draws, len(self._record.outcomes))].id
            try:
                body = await dialler.fetch(api.SHOW, study=study)
                took_s = self._now() - due
                glance = msgspec.json.decode(body, type=_Glance)
                self._record.reads.append(Read(due, took_s, study, glance.version, glance.digest))
            except (Rejected, Unreachable) as error:
                self._record.reads.append(Read(due, self._now() - due, study, 0, "", str(error)))


async def audit_all(fleet: Fleet, record: Record) -> None:
    """Export and recompute each study's first and last version."""
    async with Dialler(fleet.home("auditor"), PATIENCE_S) as dialler:
        for outcome in record.outcomes:
            for number in {1, len(outcome.versions)} if outcome.versions else ():
                version = outcome.versions[number - 1]
                with tempfile.TemporaryDirectory() as folder:
                    path = Path(folder, "bundle")
                    await dialler.download(api.BUNDLE, path, {"version": number}, study=outcome.id)
                    version.bundle_bytes = path.stat().st_size
                    version.audited = audit(path).estimate.digest() == version.digest
