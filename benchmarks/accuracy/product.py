"""A draw through the product's own rounds, with its answers set beside the truth."""

import tempfile
import time
from functools import partial, reduce
from operator import or_
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from benchmarks.accuracy import clinical_worlds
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
    if trial.ordinary:
        return replace(_of_ordinary(trial.ordinary), world=trial.name)
    world = trial.world
    names = [site.name for site in world.sites]
    with tempfile.TemporaryDirectory(prefix="accuracy-") as scratch:
        made = spread(
            partial(on_disk, trial, Path(scratch)) if trial.large else partial(_in_memory, trial), names
        )
        tables, truths = zip(*made, strict=True)
        present = dict(zip(names, tables, strict=True))
        absent = {name: present.pop(name).rows for name in world.marks.get("absent", ())}
        start = time.perf_counter()
        run = run_study(parse_study(world.study.document()).question(), present, absent=absent, mapper=spread)
        return replace(score(world, run, reduce(or_, truths), start), world=trial.name)


def _of_ordinary(draw: clinical_worlds.Draw) -> Product:
    def scored(rows: NDArray[np.bool_], interval: Interval | None) -> Scored:
        truth, _, error = draw.oracle(rows)
        return Scored(truth, interval, error)

    tables = {f"h{at:03}": memory_table(pa.Table.from_pandas(table)) for at, table in enumerate(draw.tables)}
    start = time.perf_counter()
    estimate = run_study(parse_study(draw.study).question(), tables).estimate
    seconds = time.perf_counter() - start
    subgroups = {}
    for name, condition in clinical_worlds.SUBGROUPS.items():
        rows = np.concatenate([table.eval(condition) for table in draw.tables])
        subgroups[name] = scored(rows, _interval(estimate.subgroups[name]))
    site_of_row = np.repeat(list(tables), [len(table) for table in draw.tables])
    sites = {}
    for site in estimate.sites:
        rows = site_of_row == site.site
        target = Target(*draw.oracle(rows))
        sites[site.site] = _site(site, int(rows.sum()), target, 0.0)
    headline = scored(np.isin(site_of_row, estimate.transfer.sites), estimate.effect)
    return Product(
        headline,
        estimate.whole_network,
        draw.oracle()[0],
        subgroups,
        (),
        sites,
        seconds,
        warnings=estimate.warnings,
    )


def _in_memory(trial: Trial, site: str) -> tuple[Table, Truth]:
    patients = sample(trial.world, site)
    return memory_table(patients.table), patients.truth


def on_disk(trial: Trial, scratch: Path, site: str) -> tuple[Table, Truth]:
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
    sites = {}
    for site in estimate.sites:
        sums = truth.sites[site.site].cohort
        target = Target(sums.effect, sums.oracle, sums.oracle_error)
        sites[site.site] = _site(site, sums.rows, target, departure(world, world.site(site.site)))
    return Product(
        headline=_scored(covered.network, estimate.effect),
        whole_network=estimate.whole_network,
        whole_truth=truth.effect,
        subgroups={name: _subgroup(name, group, covered) for name, group in estimate.subgroups.items()},
        profiles=tuple(Scored(*pair) for pair in zip(covered.profiles, intervals, strict=True)),
        sites=sites,
        seconds=time.perf_counter() - start,
        warnings=estimate.warnings,
    )


def _scored(sums: Sums, interval: Interval | None) -> Scored:
    return Scored(sums.effect, interval, sums.oracle_error)


def _interval(group: Subgroup) -> Interval | None:
    if group.estimate is None or group.low is None or group.high is None:
        return None
    return Interval(group.estimate, group.low, group.high)


def _subgroup(name: str, group: Subgroup, covered: Truth) -> Scored:
    interval = _interval(group)
    if interval:
        covered = covered.over(site for site in covered.sites if site not in group.omitted)
    return _scored(covered.subgroups[name], interval)


def _site(site: Site, rows: int, target: Target, departure: float) -> SiteRecord:
    """A site too small to send its own effect is judged by the borrowed one that it gets instead."""
    intervals = site.own, site.effect or site.borrowed, site.borrowed
    own, effect, borrowed = (Scored(target.truth, interval, target.oracle_error) for interval in intervals)
    return SiteRecord(rows, site.status, target, departure, own, effect, borrowed)
