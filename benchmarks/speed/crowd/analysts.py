"""Submits a few studies in turn, then keeps a long queue, and checks the answers."""

import asyncio
import math
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from itertools import count, islice
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.promises.fleet import Fleet
from benchmarks.speed import tables
from benchmarks.speed.audits import audit_all
from benchmarks.speed.crowd.network import ANALYSTS, LABS, Crowd, await_joining
from benchmarks.speed.crowd.sites import Copy
from benchmarks.speed.hosts import Host
from benchmarks.speed.load import Load
from benchmarks.speed.record import Read, Record, Recorder, Start
from benchmarks.speed.report import report_reads, spread
from benchmarks.speed.traffic import Arrival, broad
from benchmarks.speed.trouble import Schedule

SETTLING_S_A_SITE = 0.012  # coordinators then have the registrations ready, and know who is down
PARTS = 5  # of a phase, whose rates show whether throughput holds
STEP_S = 20  # of the table of a phase with faults


class Phase(msgspec.Struct):
    name: str
    began: float
    ended: float
    published: int


@dataclass(frozen=True)
class Trial:
    studies: int
    queued: int
    for_s: float
    faults_s: float
    audit_s: float
    wait_s: float
    covariates: int

    def run(self, host: Host) -> bool:
        copies = Crowd.of(host.fleet).copies(host.fleet)
        await_joining(host.fleet, copies)
        print(f"{len(copies):,} sites have joined", flush=True)
        time.sleep(len(copies) * SETTLING_S_A_SITE)
        arrivals = self._arrivals(host.fleet)
        plans = {"in-turn": (islice(arrivals, self.studies), 1, None)} if self.studies else {}
        plans |= {"queued": (arrivals, self.queued, self.for_s + self.faults_s)} if self.queued else {}
        host.work.mkdir(parents=True, exist_ok=True)
        phases, records = [], {}
        for name, plan in plans.items():
            record = uvloop.run(self._ask(host.fleet, host.work / f"{name}.jsonl", *plan))
            records[name], began, ended = record, record.start.time, time.time()
            calm_until = began + self.for_s if name == "queued" and self.faults_s else ended
            spans = {name: (began, calm_until)} | (
                {"faults": (calm_until, ended)} if calm_until < ended else {}
            )
            for title, span in spans.items():
                phases.append(Phase(title, *span, len(_published(record, *span))))
                _report_times(phases[-1], record, self.wait_s * any(copy.habit == "down" for copy in copies))
            host.result("phases.json").write_bytes(msgspec.json.encode(phases))
        verdicts = []
        for name, record in records.items():
            with suppress(TimeoutError):
                uvloop.run(asyncio.wait_for(audit_all(host.fleet, record), self.audit_s))
            print(f"{name}: answers")
            verdicts.append(_report_answers(host, copies, record))
        return all(verdicts)

    async def _ask(
        self, fleet: Fleet, path: Path, arrivals: Iterator[Arrival], pending: int, for_s: float | None
    ) -> Record:
        rule = {"min_site_share": 0.8, "min_patient_share": 0.8, "wait_s": self.wait_s}
        path.write_bytes(b"")
        with closing(Recorder(path)) as recorder:
            async with Load(fleet, {"coverage": rule}, 0, recorder) as load:
                start = Start(time.time(), Schedule.of(fleet, 0, 0, 0))
                recorder.add(start)
                if for_s and self.faults_s:
                    print(f"faults may begin at Unix time {start.time + self.for_s:.0f}", flush=True)
                with suppress(TimeoutError):
                    async with asyncio.timeout(for_s):
                        await load.run(arrivals, ANALYSTS, start.time, pending=pending)
        return Record.read(path)

    def _arrivals(self, fleet: Fleet) -> Iterator[Arrival]:
        """Questions of the widest cohort. Each has its own seed, so none reuses another's answers."""
        study = fleet.world.study
        widest = [at for at, each in enumerate(broad(fleet.world)) if each.cohort == study.cohort]
        covariates = [*dict.fromkeys((*study.modifiers, *LABS, *study.covariates))][: self.covariates]
        for n in count():
            yield Arrival(0, n % ANALYSTS, widest[n % len(widest)], {"seed": n, "covariates": covariates})


def _published(record: Record, began: float, ended: float) -> dict[str, tuple[float, float]]:
    """When each first version between two Unix times came, and how long after its submission."""
    firsts = ((each, each.versions[0].after_s) for each in record.outcomes if each.versions)
    times = {each.id: (record.start.time + each.at_s + after_s, after_s) for each, after_s in firsts}
    return {study: (at, after_s) for study, (at, after_s) in times.items() if began <= at < ended}


def _reads(record: Record, began: float, ended: float) -> list[Read]:
    return [read for read in record.reads if began <= record.start.time + read.at_s < ended]


def _report_times(phase: Phase, record: Record, forced_s: float) -> None:
    span, span_s = (phase.began, phase.ended), phase.ended - phase.began
    done, reads = _published(record, *span).values(), _reads(record, *span)
    print(f"{phase.name}: {len(done)} of {len(record.outcomes)} published in {span_s:.0f} s")
    print("beyond the rule:", spread([after_s - forced_s for _, after_s in done], "s"))
    counts, _ = np.histogram([at for at, _ in done], PARTS, span)
    rates = counts * PARTS * 3600 / span_s
    print(f"studies an hour: {rates.mean():.0f}, and over time", *rates.astype(int))
    print("reads:", spread([1000 * read.took_s for read in reads], "ms"))
    for kind, is_published in (("pending", False), ("published", True)):
        took_ms = [1000 * read.took_s for read in reads if bool(read.version) == is_published]
        print(f"reads of {kind} studies:", spread(took_ms, "ms"), flush=True)
    step_s = STEP_S if phase.name == "faults" else span_s / PARTS
    for began in np.arange(*span, step_s) if phase.name != "in-turn" else ():
        step = began, min(began + step_s, phase.ended)
        took_ms = [1000 * read.took_s for read in _reads(record, *step)]
        published = len(_published(record, *step))
        print(f"  from {began - phase.began:4.0f} s: {published:3} published; reads", spread(took_ms, "ms"))


def _report_answers(host: Host, copies: Sequence[Copy], record: Record) -> bool:
    """Whether no study or audit failed, and every read was right."""
    done = [outcome for outcome in record.outcomes if outcome.versions]
    truths = tables.truths(host.fleet, {outcome.study for outcome in done}, host.fleet.path)
    named = {copy.name: copy for copy in copies}
    errors = []
    for outcome in done:
        first = outcome.versions[0]
        rows, effects = np.array([truths[outcome.study][named[site].table] for site in first.contributors]).T
        estimate, low, high = first.effect
        half_width = (high - low) / 2 * math.sqrt(len(copies) / len(host.fleet.world.sites))
        errors.append(abs(estimate - np.average(effects, weights=rows)) / half_width)
    failures = [outcome.failure for outcome in record.outcomes if outcome.failure]
    print("failed:", len(failures), *failures[:1])
    audits = [version.audited for outcome in done for version in outcome.versions if version.bundle_bytes]
    audited = sum(outcome.versions[0].audited for outcome in done)
    print(f"audits: {sum(audits)} of {len(audits)} passed, for {audited} of {len(done)} studies")
    print("error:", spread(errors, "half-widths"), f"{sum(error <= 1 for error in errors)} within one")
    missed = [sum(named[site].habit == "healthy" for site in each.versions[0].absent) for each in done]
    print("healthy sites absent from version 1:", spread(missed, "sites"))
    firsts = [outcome.versions[0] for outcome in done]
    unused = [len(copies) - len(first.contributors) - len(first.absent) for first in firsts]
    print("sites that answered and were set aside:", spread(unused, "sites"))
    return report_reads(record) and bool(audits) and all(audits) and not failures
