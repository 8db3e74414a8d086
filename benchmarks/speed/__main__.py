"""Times studies from submission to estimate, and checks every answer.

\b
python -m benchmarks.speed one FOLDER --far       # a cold study of Meridian
python -m benchmarks.speed week FOLDER --far --offline 3 --slow 2 --kill --readers 300
python -m benchmarks.speed burst FOLDER --far --readers 300
python -m benchmarks.speed one FOLDER --scenario thousand --site-cores 1 --offline 25 --slow 25 --wait-s 30

Each starts a fresh network on this machine; FOLDER keeps the tables and truths for the next. With --running,
FOLDER is a fleet that `benchmarks.promises.fleet` laid out and that already runs elsewhere.
`tables` only makes them.

Every run keeps its record in a file. `report FLEET --record FILE` audits and reports one, even a cut-off one.
`--prepare` submits nothing: it works out a run's truths, and says when its peak will be.
On separate machines, see also `benchmarks.speed.trouble` and `benchmarks.speed.logs`.
"""

import asyncio
import math
import os
import shutil
import time
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import click
import uvloop

from benchmarks.promises.fleet import Fleet, enrol
from benchmarks.speed import logs, tables, trouble
from benchmarks.speed.audits import audit_all
from benchmarks.speed.load import Load
from benchmarks.speed.machine import Machine, started
from benchmarks.speed.record import Record, Recorder, Start
from benchmarks.speed.report import report
from benchmarks.speed.traffic import Arrival, broad, distinct, peak_s, week
from fedeffect.identity.addresses import Replica
from fedeffect.local.ports import LOOPBACK, Ports

WEEK_GAP_S = 3600 / 200


@dataclass(frozen=True)
class Trial:
    case: str
    studies: int
    skip: int
    window: tuple[float, float]
    readers: int
    wait_s: float | None
    patient_share: float
    start_at: float | None
    linger_s: float
    features: int | None
    seed: int
    offline: int
    slow: int
    kill: bool

    def plan(self, fleet: Fleet) -> list[Arrival]:
        """A week keeps to its schedule. The other cases arrive now, however long the faults have run."""
        now_s = max(time.time() - self.start_at, 0.0) if self.start_at else 0.0
        if self.case == "one":
            return [Arrival(now_s, 0, 0)]
        if self.case == "week":
            plan = week(
                fleet.world, self.studies, WEEK_GAP_S * self.studies, len(fleet.analysts()), self.seed
            )
            return [arrival for arrival in plan if self.window[0] <= arrival.at_s < self.window[1]]
        times = [now_s] * (self.skip + self.studies)
        return distinct(broad(fleet.world), times, len(fleet.analysts()), self.seed)[self.skip :]

    async def run(self, fleet: Fleet, path: Path, machine: Machine | None = None) -> Record:
        settings: dict[str, object] = {"seed": self.seed, "features": self.features}
        if self.wait_s is not None:
            rule = {"wait_s": self.wait_s, "min_site_share": 0.7, "min_patient_share": self.patient_share}
            settings["coverage"] = rule
        schedule = trouble.Schedule.of(fleet, self.offline, self.slow, self.seed)
        path.write_bytes(b"")
        with closing(Recorder(path)) as recorder:
            async with Load(fleet, settings, self.linger_s, recorder) as load, asyncio.TaskGroup() as group:
                plan, start, troubles = self.plan(fleet), self.start_at or time.time(), []
                recorder.add(Start(start, schedule))
                print(f"recording in {path}; the peak is at {start + peak_s(plan):.0f}", flush=True)
                if machine:
                    homes = {name: fleet.home(name).path for name in machine.sites}
                    troubles.append(trouble.afflict(schedule, homes, machine.sites, start))
                    troubles += [kill_at(machine, start + peak_s(plan))] if self.kill else []
                tasks = list(map(group.create_task, troubles))
                await load.run(plan, self.readers, start)
                for task in tasks:
                    task.cancel()
        return Record.read(path)


async def kill_at(machine: Machine, when: float) -> None:
    """It never comes back."""
    await asyncio.sleep(when - time.time())
    machine.kill_a_coordinator()


def measure(fleet: Fleet, machine: Machine, trial: Trial, path: Path) -> Record:
    before = machine.cpu_s()
    record = uvloop.run(trial.run(fleet, path, machine))
    used = {name: (s - before[name]) / len(record.outcomes) for name, s in machine.cpu_s().items()}
    peaks = machine.peak_mib()
    for role, names in (("site", machine.sites), ("coordinator", machine.coordinators)):
        each, peak = [used[name] for name in names], max(peaks[name] for name in names)
        cpu = f"{sum(each):.1f} in all, median {median(each):.1f}, most {max(each):.1f}"
        print(f"{len(names)} {role}s' CPU-s a study: {cpu}; peak {peak:.0f} MiB")
    os.sched_setaffinity(0, machine.cores.sites)
    uvloop.run(audit_all(fleet, record))
    return record


@click.command(help=__doc__)
@click.argument("case", type=click.Choice(["one", "week", "burst", "tables", "report"]))
@click.argument("folder", type=Path)
@click.option("--scenario", default="meridian")
@click.option("--scale", default=1.0)
@click.option("--data-seed", default=0)
@click.option("--sites", type=int, help="Keep only this many, spread evenly over the sizes.")
@click.option("--site-cores", default=2)
@click.option("--far", is_flag=True, help="Give each site a 40 ms round trip and 100 Mbit/s.")
@click.option("--running", is_flag=True)
@click.option("--prepare", is_flag=True, help="For a fleet that `benchmarks.promises.fleet` laid out.")
@click.option("--record", "path", type=Path, help="Unless given, a new file in FOLDER.")
@click.option("--start-at", type=float, help="Unix time. Unless given, now.")
@click.option("--studies", default=200, help="For `week`, they arrive at 200 an hour.")
@click.option("--skip", default=0, help="For `burst`, leave out this many, which earlier runs have used.")
@click.option(
    "--window",
    type=(float, float),
    default=(0.0, math.inf),
    help="Submit only between these seconds of the week, from --start-at.",
)
@click.option("--readers", default=0, help="Analysts who read a result every two seconds meanwhile.")
@click.option("--wait-s", type=float, help="One lenient rule for every study. A week has a mix otherwise.")
@click.option("--patient-share", default=0.6, help="With --wait-s, the least that a version must cover.")
@click.option("--linger-s", default=0.0, help="How long to wait for complete versions at the end.")
@click.option("--features", type=int)
@click.option("--seed", default=0, help="For the studies, their arrivals and the faults.")
@click.option("--offline", default=0, help="Sites that are frozen or crashed at one time, on average.")
@click.option("--slow", default=0, help="Sites that run 2 to 10 times slower at one time, on average.")
@click.option("--kill", is_flag=True, help="Kill a coordinator at the peak.")
def main(
    folder: Path,
    scenario: str,
    scale: float,
    data_seed: int,
    sites: int | None,
    site_cores: int,
    far: bool,
    running: bool,
    prepare: bool,
    path: Path | None,
    **options: object,
) -> None:
    trial = Trial(**options)
    fleet, kept = Fleet(folder), folder
    path = path or folder / f"{trial.case}-{time.time():.0f}.jsonl"
    if prepare:
        print(f"the peak is {peak_s(trial.plan(fleet)):.0f} s after the start", flush=True)
        tables.truths(fleet, {arrival.study for arrival in trial.plan(fleet)}, kept)
        return
    if running or trial.case == "report":
        record = Record.read(path) if trial.case == "report" else uvloop.run(trial.run(fleet, path))
        uvloop.run(audit_all(fleet, record))
    else:
        kept = folder / f"{scenario}-{scale:g}-{data_seed}"
        shutil.rmtree(folder / "fleet", ignore_errors=True)
        with Ports() as ports:
            names = (f"coordinator-{number}" for number in (1, 2, 3))
            replicas = tuple(Replica(name, LOOPBACK, ports.claim(), ports.claim()) for name in names)
            world = {"scenario": scenario, "scale": scale, "seed": data_seed, "sites": sites}
            fleet = enrol(folder / "fleet", world, replicas, 1 if trial.case == "tables" else 300)
            paths, began = tables.write(fleet, kept), time.monotonic()
            if trial.case == "tables":
                return
            with started(fleet, paths, ports, site_cores, far) as machine:
                rows = sum(site.rows for site in fleet.world.sites)
                print(f"{len(paths):,} sites read {rows:,} rows in {time.monotonic() - began:.1f} s")
                record = measure(fleet, machine, trial, path)
        logs.report_rounds(fleet.path.glob("homes/*/node.log"))
    truths = tables.truths(fleet, {outcome.study for outcome in record.outcomes}, kept)
    raise SystemExit(not report(record, truths))


if __name__ == "__main__":
    main()
