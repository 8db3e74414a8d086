"""A recording: load while the faults last, then a wait for every study, then a sweep of everything."""

import asyncio
import gzip
import multiprocessing
import os
import sys
import time
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.promises import clean
from benchmarks.promises.calls import Caller, Recorder, connect, is_settled
from benchmarks.promises.fleet import Fleet
from benchmarks.promises.record import FILE, Began, Phase
from benchmarks.promises.workload import Workload
from fedeffect.wire import api, routes
from fedeffect.wire.dial import Dialler

SWEEPERS = 8


@dataclass(frozen=True)
class Settings:
    """After the load, the recorder gives up once nothing has moved for `patience_s`."""

    submitters: int = 4
    seed: int = 0
    patience_s: float = 300.0
    auditors: int = 2
    probe_every_s: float = 0.4
    repeats: bool = False


async def record(
    fleet: Fleet,
    out: Path,
    faults: Callable[[Workload], Awaitable[None]],
    settings: Settings,
    last_fault: Callable[[], Awaitable[None]] | None = None,
) -> None:
    """Keep the network under load until `faults` returns. The `last_fault` strikes a lone study."""
    out.mkdir(parents=True, exist_ok=True)
    founders = fleet.home("auditor").network().by_name
    await asyncio.to_thread(clean.copy_tables, fleet.world, tables := out / "tables", founders)
    await _until_registered(fleet, settings.patience_s)
    auditor = fleet.home("auditor")
    spawn = multiprocessing.get_context("spawn")
    with (
        gzip.open(out / FILE, "xb") as file,
        ProcessPoolExecutor(settings.auditors, spawn, os.nice, (5,)) as auditors,
    ):
        urls = {replica.name: replica.url for replica in auditor.network().coordinators}
        recorder = Recorder(file, auditors, tables, urls)
        recorder.write(Began(unix=time.time(), coordinators=tuple(urls)))
        _say(recorder, "loading")
        async with asyncio.TaskGroup() as group:
            workload = Workload(fleet, recorder, settings.seed, settings.probe_every_s, settings.repeats)
            tasks = [group.create_task(client) for client in workload.clients(settings.submitters)]
            tasks.append(group.create_task(_report(recorder)))
            await faults(workload)
            for task in tasks:
                task.cancel()
        async with connect(recorder, "sweep", auditor) as caller:
            _enter(recorder, "settling")
            with suppress(TimeoutError):
                await _settle(caller, settings.patience_s)
                async with asyncio.timeout(settings.patience_s):
                    await workload.repeat_in_calm()
                await _settle(caller, settings.patience_s)
                async with asyncio.timeout(settings.patience_s):
                    await workload.ask_every_site(last_fault)
            _enter(recorder, "sweeping")
            with suppress(TimeoutError):
                await _sweep(caller, settings.patience_s)
        await asyncio.gather(*recorder.audits.values())
        _enter(recorder, "done")


async def _until_registered(fleet: Fleet, patience_s: float) -> None:
    """A study's sites are those registered when it is submitted, and the checker expects them all."""
    async with asyncio.timeout(patience_s), Dialler(fleet.home("auditor"), patience_s) as dialler:
        while len((await dialler.call(routes.SITES)).sites) < len(fleet.world.sites):
            await asyncio.sleep(0.5)


async def _settle(caller: Caller, patience_s: float) -> None:
    """Wait until no study is pending or open to late sites."""
    recorder = caller.recorder
    async with asyncio.timeout(patience_s) as deadline:
        await _list(caller, None)
        while unfinished := [
            study
            for study, seen in recorder.latest.items()
            if seen.state == "pending" or (seen.state == "published" and not seen.closed)
        ]:
            changes = recorder.changes
            await _share(unfinished, lambda study: caller.insist("show", study))
            if recorder.changes > changes:
                deadline.reschedule(asyncio.get_running_loop().time() + patience_s)
            await asyncio.sleep(1)


async def _sweep(caller: Caller, patience_s: float) -> None:
    """Read every study and version from every coordinator, and export each version from one in turn."""
    names = [*caller.urls]

    async def read(numbered: tuple[int, str]) -> None:
        number, study = numbered
        for via in names:
            await caller.insist("show", study, via=via)
        versions = caller.recorder.latest[study].versions
        for version in range(1, versions + 1):
            for via in names:
                await caller.insist("show", study, via=via, version=version)
                await caller.insist("estimate", study, via=via, version=version)
            via = names[(number + version) % len(names)]
            if bundle := (await caller.insist("export", study, via=via, version=version)).answer.file:
                await asyncio.shield(caller.recorder.audits[bundle])  # or bundles would pile up in memory
        if versions:
            await caller.insist("exports", study)
        deadline.reschedule(asyncio.get_running_loop().time() + patience_s)

    async with asyncio.timeout(patience_s) as deadline:
        for name in names:
            await _list(caller, name)
        await _share(enumerate([*caller.recorder.latest]), read)


async def _list(caller: Caller, via: str | None) -> None:
    before = None
    while True:
        call, body = await caller.fetch("list", None, via, None, {"limit": api.MAX_PAGE, "before": before})
        if not is_settled(call):
            await asyncio.sleep(0.3)
        elif (before := msgspec.json.decode(body).get("before")) is None:
            return


async def _share(items: Iterable[Any], work: Callable[[Any], Awaitable[object]]) -> None:
    remaining = iter(items)

    async def worker() -> None:
        for item in remaining:
            await work(item)

    await asyncio.gather(*(worker() for _ in range(SWEEPERS)))


async def _report(recorder: Recorder) -> None:
    while True:
        await asyncio.sleep(30)
        _say(recorder, "loading")


def _enter(recorder: Recorder, phase: Any) -> None:
    recorder.write(Phase(name=phase, at=recorder.now()))
    _say(recorder, phase)


def _say(recorder: Recorder, phase: str) -> None:
    states = [seen.state for seen in recorder.latest.values()]
    counts = ", ".join(f"{states.count(state)} {state}" for state in sorted(set(states)))
    print(f"{time.time():.0f} {phase}: {counts}", file=sys.stderr, flush=True)
