"""What each kind of machine does in a trial. They share only the fleet's folder."""

import asyncio
import os
import shutil
import tempfile
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.promises.fleet import Fleet
from benchmarks.speed import activity, trouble
from benchmarks.speed.hosts import Host, node_at, until_stopped
from benchmarks.speed.omop import analysts, brands, traffic, world
from benchmarks.speed.traffic import peak_s
from fedeffect import site
from fedeffect.client import Client
from fedeffect.data.sources.source import Source
from fedeffect.local.network import prepare_to_fork
from fedeffect.site import operator as staff
from fedeffect.site.access.policy import Resources, open_policy
from fedeffect.site.home import SiteHome
from fedeffect.synth import omop

LARGE = 1_000_000  # patients, from which a hospital lends eight cores and 4 GiB
DISK_BYTES_EACH = 1500  # that a hospital lends for each patient
NICENESS = 15  # of sites that outnumber the cores, or they would starve a coordinator beside them
METER_EVERY_S = 10.0
APPROVE_EVERY_S = 10.0


class Trial(msgspec.Struct, frozen=True):
    case: Literal["week", "screen", "legend"]
    scale: float
    sites: int
    seed: int
    studies: int
    an_hour: float
    offline: int
    slow: int
    kill: bool
    arms: int = 22

    @property
    def is_branded(self) -> bool:
        return self.case == "legend"

    def network(self) -> omop.Network:
        return world.network(self.scale, self.sites, self.seed)

    def plan(self) -> list[traffic.Arrival]:
        if self.is_branded:
            return traffic.legend(self.arms)
        return (
            traffic.week(self.studies, self.an_hour, self.seed) if self.case == "week" else traffic.screen()
        )

    def schedule(self) -> trouble.Schedule:
        patients = {each.name: each.patients for each in self.network().sites}
        return trouble.Schedule(patients, self.offline, self.slow, self.seed)

    def tables(self, work: Path) -> Path:
        return work.absolute() / f"tables-{self.scale:g}-{self.seed}{'-branded' * self.is_branded}"

    def truths(self) -> dict[omop.Question | brands.Pair, omop.Truth]:
        asked = [each for arrival in self.plan() for each in arrival.questions()]
        pairs = [each for each in asked if isinstance(each, brands.Pair)]
        truths = world.truths(self.network(), [each for each in asked if each not in pairs])
        return truths | (world.branded_truths(self.network(), pairs) if pairs else {})


class Machine(msgspec.Struct, frozen=True):
    trial: Trial
    host: Host

    def coordinate(self, index: int) -> None:
        """The last coordinator is the one that is killed. It never comes back."""
        replicas = self.host.fleet.home("operator").network().coordinators
        with self.host.coordinating(index) as (home, pid):
            is_doomed = self.trial.kill and index == len(replicas) - 1
            self._await_start()
            life_s = peak_s(self.trial.plan()) if is_doomed else None
            with suppress(TimeoutError):
                uvloop.run(asyncio.wait_for(self._meter({home.path.name: pid}), life_s))

    def serve_sites(self, index: int, machines: int) -> None:
        network = self.trial.network()
        hospitals = world.dealt(network, machines)[index]
        began = time.monotonic()
        tables = self.trial.tables(self.host.work)
        world.write(network, hospitals, tables, self.trial.is_branded)
        print(f"{len(hospitals)} hospitals' tables took {time.monotonic() - began:.0f} s", flush=True)
        homes = {each.name: self.host.fresh_home(each.name) for each in hospitals}
        niceness = NICENESS * (len(hospitals) > len(os.sched_getaffinity(0)))
        prepare_to_fork("site")
        with until_stopped() as (processes, pids):
            for hospital in hospitals:
                home = homes[hospital.name]
                policy = replace(open_policy(), resources=_resources(hospital.patients))
                SiteHome(home).configure(Source(path=str(tables / hospital.name)), policy)
                pids[home.name] = processes.start(node_at(home, "site", site.serve), niceness=niceness)
            start = self._await_start()

            async def run() -> None:
                troubles = trouble.afflict(self.trial.schedule(), homes, pids, start)
                await asyncio.gather(troubles, self._meter(pids), _approve(homes.values()))

            uvloop.run(run())

    def ask(self) -> bool:
        record = self.host.result("record.jsonl")
        for name in ("operator", "auditor", *traffic.ANALYSTS):  # each remembers the last trial's ledger
            self.host.fresh_home(name)
        fleet = Fleet(self.host.work)
        with ThreadPoolExecutor(1) as meanwhile:
            truths = meanwhile.submit(self.trial.truths)
            start = self._await_start()
            asking = analysts.Analysts(fleet, truths, self.trial.schedule(), start, record)
            asking.run(self.trial.plan())
        return analysts.report(record)

    def _await_start(self) -> float:
        """The trial starts when every site has registered, which each machine sees for itself."""
        with tempfile.TemporaryDirectory() as home:
            shutil.copytree(self.host.fleet.home("operator").path, home, dirs_exist_ok=True)
            with Client(Path(home), patience_s=analysts.LONGEST_S) as operator:
                while sum(bool(each.rows) for each in operator.sites()) < self.trial.sites:
                    time.sleep(0.5)
        print(f"started at {time.strftime('%X')}", flush=True)
        return time.time()

    async def _meter(self, pids: dict[str, int]) -> None:
        """Keeps a file for each node, with its core-seconds and its most memory, and one of its activity."""
        activity.sample_in_background(pids, lambda name: self.host.result(f"{name}.activity"))
        spent: dict[str, dict[int, float]] = {name: {} for name in pids}
        peaks = dict.fromkeys(pids, 0)
        while True:
            await asyncio.sleep(METER_EVERY_S)
            for name, pid in pids.items():
                with suppress(psutil.Error):
                    family = list(trouble.family(pid))
                    spent[name] |= {each.pid: sum(each.cpu_times()[:2]) for each in family}
                    peaks[name] = max(peaks[name], sum(each.memory_info().rss for each in family))
                line = f"{name}: {sum(spent[name].values()):.0f} core-s, {peaks[name] >> 20} MiB\n"
                self.host.result(f"{name}.used").write_text(line)


async def _approve(homes: Collection[Path]) -> None:
    """Plays the staff who approve what the privacy budget holds. Each site's log lists those studies."""

    def approve(home: Path) -> None:
        for series in staff.held_series(home):
            staff.approve(home, series.series)
        for held in staff.held_studies(home):
            staff.approve(home, held.study)

    while True:
        await asyncio.sleep(APPROVE_EVERY_S)
        looks = (asyncio.to_thread(approve, home) for home in homes)
        await asyncio.gather(*looks, return_exceptions=True)  # a frozen site may have its record locked


def _resources(patients: float) -> Resources:
    disk_mb = max(round(DISK_BYTES_EACH * patients) >> 20, 1024)
    return Resources(8, 4096, disk_mb) if patients >= LARGE else Resources(disk_mb=disk_mb)
