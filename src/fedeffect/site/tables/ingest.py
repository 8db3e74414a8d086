"""Builds one snapshot from a source, and says what it holds."""

import csv
import datetime
import hashlib
from collections.abc import Mapping
from concurrent.futures import Executor
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec import Struct

from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.tables.columns import Column
from fedeffect.site.tables.mapping import MappedSource
from fedeffect.site.tables.ordering import KEYS, Sorter
from fedeffect.site.tables.readers import files
from fedeffect.site.tables.source import Source, TableError
from fedeffect.site.tables.spill import ColumnWriter
from fedeffect.study.keys import text_hashes
from fedeffect.study.model import IDENTIFIER


class Manifest(Struct, frozen=True, kw_only=True):
    rows: int
    columns: dict[str, Column]
    problems: dict[str, str]
    """For each column that cannot be used, a sentence that holds no patient's value."""
    notes: tuple[str, ...]
    extract_date: datetime.date


def ingest(source: Source, folder: Path, pool: Executor) -> Manifest:
    mapped = MappedSource(source)
    try:
        rows, writers, identified = _spill(mapped, folder, pool)
    except (pa.ArrowException, csv.Error, OSError) as error:
        raise TableError(f"Cannot read {source.path or 'the query'}: {error}") from None
    finally:
        pa.default_memory_pool().release_unused()
    problems = {name: writer.problem for name, writer in writers.items() if writer.problem} | mapped.problems
    columns = {name: writer.finish() for name, writer in writers.items() if name not in problems}
    for unused in {file.name for file in folder.iterdir()} - {KEYS.file, *(c.file for c in columns.values())}:
        (folder / unused).unlink()
    sorter = Sorter(folder, columns, rows, pool)
    if identified:
        sorter.sort_by_identifier()
    else:
        sorter.sort_by_content()
    notes = [
        f"Column {name!r} has infinite values, read as blanks."
        for name, w in writers.items()
        if w.has_infinity
    ]
    if not identified:
        notes.append(f"There is no {IDENTIFIER} column, so every row counts as a different patient.")
    return Manifest(
        rows=rows,
        columns=columns,
        problems={name: f"Column {name!r} {problem}." for name, problem in sorted(problems.items())},
        notes=tuple(notes),
        extract_date=source.extract_date or _last_change(source),
    )


def content_version(folder: Path, manifest: Manifest, pool: Executor) -> str:
    """A hash of the rows alone: the same rows give the same version from any file."""

    def digest(column: Column) -> str:
        with (folder / column.file).open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()

    digests = list(pool.map(digest, [KEYS, *manifest.columns.values()]))
    return sha256(canonical_json([manifest.rows, manifest.columns, manifest.problems, digests]))


def _spill(
    mapped: MappedSource, folder: Path, pool: Executor
) -> tuple[int, Mapping[str, ColumnWriter], bool]:
    keys = ColumnWriter(folder / KEYS.file, np.uint64)
    writers: dict[str, ColumnWriter] = {}
    rows, identified = 0, False

    def write(batch: Mapping[str, pa.Array]) -> None:
        for name, writer in writers.items():
            writer.add(batch[name])

    writing = pool.submit(lambda: None)  # one batch is written while the next is read
    for batch in mapped.batches():
        if not writers:
            names = sorted(batch.keys() - {IDENTIFIER})
            writers |= {name: ColumnWriter(folder / str(index)) for index, name in enumerate(names)}
        writing.result()
        writing = pool.submit(write, batch)
        if identified := IDENTIFIER in batch:
            if batch[IDENTIFIER].null_count:
                row = rows + batch[IDENTIFIER].is_null().index(True).as_py() + 1
                raise TableError(f"{IDENTIFIER} is blank in data row {row:,}. Fill it in, or remove the row.")
            keys.append(text_hashes(batch[IDENTIFIER]))
        rows += len(next(iter(batch.values())))
    writing.result()
    return rows, writers, identified


def _last_change(source: Source) -> datetime.date:
    changes = [datetime.date.fromtimestamp(file.stat().st_mtime) for file in files(source)]
    return max(changes, default=datetime.date.today())
