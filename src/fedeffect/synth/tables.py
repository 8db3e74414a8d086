"""Turning a world into tables and truths, a chunk at a time: in files, or in memory."""

from __future__ import annotations

import json
import operator
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor, as_completed
from dataclasses import dataclass, fields
from functools import reduce
from pathlib import Path
from typing import TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.synth.model import PatientChunk, Site, World
from fedeffect.synth.study import Study
from fedeffect.synth.truth import RowTruth, SiteTruth, Truth, chunk_truths, row_truth

T = TypeVar("T")

# Each worker holds one chunk of every variable, so this bounds memory on a machine with many cores.
MAX_WORKERS = 8


@dataclass(frozen=True)
class Sample:
    """A whole site in memory: its table, and each row's truth in the table's order."""

    table: pa.Table
    rows: RowTruth
    truth: Truth


def sample(world: World, site: str, study: Study | None = None) -> Sample:
    """The same rows that ``write`` gives this site."""
    study = study or world.study
    tables, hidden = [], []
    truths: list[SiteTruth] = []
    for rows in world.chunks(world.site(site)):
        tables.append(_table(rows))
        hidden.append(row_truth(rows, study))
        truths.extend(chunk_truths(rows, [study]))
    joined = (np.concatenate([getattr(part, item.name) for part in hidden]) for item in fields(RowTruth))
    return Sample(pa.concat_tables(tables), RowTruth(*joined), Truth(study, {site: _total(truths)}))


def write(
    world: World,
    folder: Path,
    *,
    sites: Iterable[str] | None = None,
    workers: int | None = None,
    progress: Callable[[int], object] = lambda rows: None,
) -> Truth:
    """Write SITE.parquet for each site, study.toml and truth.json.

    Naming ``sites`` writes SITE.truth.json for each instead, so that a part is never taken for the whole.
    ``progress`` is told how many rows each chunk added, from the workers' threads.
    """
    chosen = _chosen(world, sites)
    _check_folder(world, folder)
    folder.mkdir(parents=True, exist_ok=True)
    parts = _each_site(
        world, chosen, workers, lambda site, chunks: _write_site(world, site, chunks, folder, progress)
    )
    truth = Truth(world.study, parts)
    files = {"truth.json": truth} if sites is None else {f"{n}.truth.json": truth.over([n]) for n in parts}
    for name, part in files.items():
        document = {**part.document(), "marks": dict(world.marks)}
        (folder / name).write_text(json.dumps(document, indent=2) + "\n", encoding="utf-8")
    (folder / "study.toml").write_text(world.study.toml(), encoding="utf-8")
    return truth


def _check_folder(world: World, folder: Path) -> None:
    """Refuses a folder with another network's table, which a study would include, or a user's study file."""
    strays = sorted({path.stem for path in folder.glob("*.parquet")} - {site.name for site in world.sites})
    if strays:
        raise ValueError(f"{folder} holds {strays[0]}.parquet, from another network. Choose an empty folder.")
    if (folder / "study.toml").exists() and not any(folder.glob("*truth.json")):
        raise ValueError(f"{folder} holds a study.toml that would be overwritten. Choose an empty folder.")


def truths(
    world: World, studies: Sequence[Study], *, sites: Iterable[str] | None = None, workers: int | None = None
) -> list[Truth]:
    """The truth of any studies on this world's tables, in one pass that writes nothing."""

    def of_site(site: Site, chunks: Iterator[PatientChunk]) -> list[SiteTruth]:
        pieces = (list(chunk_truths(rows, studies)) for rows in chunks)
        return reduce(lambda so_far, chunk: list(map(operator.add, so_far, chunk)), pieces)

    parts = _each_site(world, _chosen(world, sites), workers, of_site)
    return [Truth(study, {name: part[i] for name, part in parts.items()}) for i, study in enumerate(studies)]


def _chosen(world: World, names: Iterable[str] | None) -> Sequence[Site]:
    return world.sites if names is None else [world.site(name) for name in names]


def _each_site(
    world: World,
    sites: Sequence[Site],
    workers: int | None,
    work: Callable[[Site, Iterator[PatientChunk]], T],
) -> dict[str, T]:
    """Runs `work` on each site's chunks. Ctrl-C or a failure stops all the sites within a chunk.

    Threads suffice, as NumPy and Arrow release the GIL.
    """
    over = threading.Event()

    def chunks(site: Site) -> Iterator[PatientChunk]:
        for rows in world.chunks(site):
            if over.is_set():
                raise CancelledError
            yield rows

    with ThreadPoolExecutor(workers or min(os.cpu_count() or 1, MAX_WORKERS)) as pool:
        try:
            futures = {site.name: pool.submit(work, site, chunks(site)) for site in sites}
            for future in as_completed(futures.values()):
                future.result()
            return {name: future.result() for name, future in futures.items()}
        finally:
            over.set()


def _total(truths: Iterable[SiteTruth]) -> SiteTruth:
    return reduce(operator.add, truths)


def _write_site(
    world: World, site: Site, chunks: Iterator[PatientChunk], folder: Path, progress: Callable[[int], object]
) -> SiteTruth:
    """Writes one site's table under a temporary name, so that an interrupted run leaves no short table."""
    partial = folder / f".{site.name}.partial"
    truths: list[SiteTruth] = []
    with pq.ParquetWriter(
        partial,
        _table(PatientChunk(world, site, 0, 1)).schema,
        compression="zstd",
        use_dictionary=[name for name in world.columns if name != "patient_id"],
        column_encoding={"patient_id": "DELTA_BINARY_PACKED"},
    ) as writer:
        for rows in chunks:
            writer.write_table(_table(rows))
            truths.extend(chunk_truths(rows, [world.study]))
            progress(rows.size)
    partial.replace(folder / f"{site.name}.parquet")
    return _total(truths)


def _table(rows: PatientChunk) -> pa.Table:
    return pa.table({name: _column(rows, name) for name in rows.world.columns})


def _column(rows: PatientChunk, name: str) -> pa.Array:
    values = rows.recorded(name)
    if name in rows.world.levels:
        return pa.array(rows.world.levels[name]).take(pa.array(values, mask=values < 0))
    return pa.array(values, from_pandas=True)  # NaN becomes a blank.
