"""Builds one snapshot from a source, and says what it holds."""

import csv
import datetime
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any, Literal

import pyarrow as pa
from msgspec import Struct

from fedeffect.site.tables.columns import Column
from fedeffect.site.tables.mapping import Columns, MappedSource
from fedeffect.site.tables.ordering import KEYS, Sorter
from fedeffect.site.tables.readers import files
from fedeffect.site.tables.source import Source, TableError
from fedeffect.site.tables.spill import ColumnWriter, bundle_flags
from fedeffect.study.keys import text_hashes
from fedeffect.study.model import IDENTIFIER


class Manifest(Struct, frozen=True, kw_only=True):
    layout: Literal[1, 2, 3] = 1
    """In layout 1 no column has a `bit`: a flag takes a byte, in a file of its own."""
    rows: int
    columns: dict[str, Column]
    problems: dict[str, str]
    """For each column that cannot be used, a sentence that holds no patient's value."""
    notes: tuple[str, ...]
    extract_date: datetime.date


def ingest(source: Source, folder: Path, pool: Executor) -> Manifest:
    mapped = MappedSource(source)
    try:
        spilled = mapped.read(partial(_spill, folder, pool))
    except (pa.ArrowException, csv.Error, OSError) as error:
        raise TableError(f"Cannot read {source.path or 'the query'}: {error}") from None
    finally:
        pa.default_memory_pool().release_unused()
    rows, writers, identified = spilled.rows, spilled.writers, spilled.identified
    if spilled.unidentified_row:
        raise TableError(
            f"{IDENTIFIER} is blank in data row {spilled.unidentified_row:,}. Fill it in, or remove the row."
        )
    problems = {name: writer.problem for name, writer in writers.items() if writer.problem} | mapped.problems
    columns = _finish({name: each for name, each in writers.items() if name not in problems}, folder, pool)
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
        layout=3,
        rows=rows,
        columns=columns,
        problems={name: f"Column {name!r} {problem}." for name, problem in sorted(problems.items())},
        notes=tuple(notes),
        extract_date=source.extract_date or _last_change(source),
    )


@dataclass
class _Spilled:
    folder: Path
    writers: dict[str, ColumnWriter] = field(default_factory=dict)
    rows: int = 0
    identified: bool = False
    unidentified_row: int | None = None  # reported last, as a reader's complaint of the same row says more

    def write(self, name: str, pieces: Iterable[Any]) -> int:
        rows = 0
        for cells in pieces:
            if name != IDENTIFIER:
                self.writers[name].add(cells)
            elif not cells.null_count:
                with (self.folder / KEYS.file).open("ab") as keys:
                    keys.write(text_hashes(cells.cast(pa.string())).data)
            elif not self.unidentified_row:
                self.unidentified_row = self.rows + rows + cells.is_null().index(True).as_py() + 1
            rows += len(cells)
        return rows


def _spill(folder: Path, pool: Executor, parts: Iterator[Columns]) -> _Spilled:
    """Columns are written side by side, while the next part is read."""
    for earlier in folder.iterdir():
        earlier.unlink()
    (folder / KEYS.file).touch()
    part: Columns | None = next(parts)
    assert part
    names = sorted(part.keys() - {IDENTIFIER})
    spilled = _Spilled(folder, {name: ColumnWriter(folder / str(index)) for index, name in enumerate(names)})
    spilled.identified = IDENTIFIER in part
    while part:
        writing = pool.map(spilled.write, part.keys(), part.values())
        part = next(parts, None)
        lengths = set(writing)
        if len(lengths) > 1:
            raise pa.ArrowInvalid("its columns differ in length")
        spilled.rows += lengths.pop()
    return spilled


def _finish(writers: dict[str, ColumnWriter], folder: Path, pool: Executor) -> dict[str, Column]:
    flags = [(name, writer) for name, writer in writers.items() if writer.is_flag]
    bundles = {folder / f"flags-{at // 8}": dict(flags[at : at + 8]) for at in range(0, len(flags), 8)}
    columns = dict(zip(writers, pool.map(ColumnWriter.finish, writers.values()), strict=True))
    for bundled in pool.map(bundle_flags, bundles.keys(), bundles.values()):
        columns |= bundled
    return columns


def _last_change(source: Source) -> datetime.date:
    changes = [datetime.date.fromtimestamp(file.stat().st_mtime) for file in files(source)]
    return max(changes, default=datetime.date.today())
