"""A draw through the product's own rounds, with its answers set beside the truth."""

import tempfile
import time
from functools import partial, reduce
from operator import or_
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from benchmarks.accuracy.records import Product, Scored, SiteRecord, Target
from benchmarks.accuracy.trial import Spread, Trial
from fedeffect.combining.estimate.types import Interval, Site, Subgroup
from fedeffect.data.sources.source import Source
from fedeffect.local.inprocess import Run, run_study
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.study.table import Table
from fedeffect.synth import Sums, Truth, World, sample, write
from fedeffect.synth.twists import departure


def measure(trial: Trial, spread: Spread) -> Product:
    world = trial.world
    names = [site.name for site in world.sites]
    with tempfile.TemporaryDirectory(prefix="accuracy-") as scratch:
        made = spread(
            partial(_on_disk, trial, Path(scratch)) if trial.large else partial(_in_memory, trial), names
        )
        tables, truths = zip(*made, strict=True)
        present = dict(zip(names, tables, strict=True))
        absent = {name: present.pop(name).rows for name in world.marks.get("absent", ())}
        start = time.perf_counter()
        run = run_study(parse_study(world.study.document()).question(), present, absent=absent, mapper=spread)
        return replace(score(world, run, reduce(or_, truths), start), world=trial.name)


def _in_memory(trial: Trial, site: str) -> tuple[Table, Truth]:
    patients = sample(trial.world, site)
    return memory_table(patients.table), patients.truth


def _on_disk(trial: Trial, scratch: Path, site: str) -> tuple[Table, Truth]:
    """As a deployed site holds its rows. The Parquet file lasts only until its snapshot is made."""
    with tempfile.TemporaryDirectory(dir=scratch) as extract:
        truth = write(trial.world, Path(extract), sites=[site])
        return Snapshots(scratch / site, Source(path=f"{extract}/{site}.parquet")).current(), truth


def memory_table(table: pa.Table) -> MemoryTable:
    return MemoryTable.of({name: table[name].to_numpy() for name in table.column_names})


def predictions(run: Run, profiles: pa.Table, site: str | None = None) -> list[Interval | None]:
    """In the profiles' order. Tables sort their rows, so each profile carries its position."""
    table = memory_table(profiles.append_column("position", pa.array(range(len(profiles)))))
    intervals = run.predict(table, site)
    return [intervals[row] for row in np.argsort(np.asarray(table.read("position", 0, table.rows)))]


def score(world: World, run: Run, truth: Truth, start: float) -> Product:
    estimate, profiles = run.estimate, world.study.profiles
    covered = truth.over(estimate.transfer.sites)
    intervals = predictions(run, pa.Table.from_pylist(list(profiles))) if profiles else []
    return Product(
        headline=_scored(covered.network, estimate.effect),
        whole_network=estimate.whole_network,
        whole_truth=truth.effect,
        subgroups={name: _subgroup(name, group, covered) for name, group in estimate.subgroups.items()},
        profiles=tuple(Scored(*pair) for pair in zip(covered.profiles, intervals, strict=True)),
        sites={site.site: _site(world, site, truth.sites[site.site].cohort) for site in estimate.sites},
        seconds=time.perf_counter() - start,
        warnings=estimate.warnings,
    )


def _scored(sums: Sums, interval: Interval | None) -> Scored:
    return Scored(sums.effect, interval, sums.oracle_error)


def _subgroup(name: str, group: Subgroup, covered: Truth) -> Scored:
    if group.estimate is None or group.low is None or group.high is None:
        return _scored(covered.subgroups[name], None)
    released = covered.over(site for site in covered.sites if site not in group.omitted)
    return _scored(released.subgroups[name], Interval(group.estimate, group.low, group.high))


def _site(world: World, site: Site, sums: Sums) -> SiteRecord:
    return SiteRecord(
        rows=sums.rows,
        status=site.status,
        target=Target(sums.effect, sums.oracle, sums.oracle_error),
        departure=departure(world, world.site(site.site)),
        own=_scored(sums, site.own),
        effect=_scored(sums, site.effect),
        borrowed=_scored(sums, site.borrowed),
    )
