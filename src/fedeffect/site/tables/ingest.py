"""Builds one snapshot from a source, and says what it holds."""

from collections.abc import Iterable, Iterator
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import Any

import pyarrow as pa
from msgspec import UNSET, json, structs

from fedeffect.data.sources.files import digests, last_change
from fedeffect.data.sources.mapping import AS_IDENTIFIER, MappedColumns, MappedSource
from fedeffect.data.sources.readers import is_parquet
from fedeffect.data.sources.source import Room, Source, TableError
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.tables import identifiers
from fedeffect.site.tables.columns import FINGERPRINTS, KEYS, StoredColumn
from fedeffect.site.tables.manifest import NO_IDENTIFIER, SnapshotManifest
from fedeffect.site.tables.ordering import Sorter
from fedeffect.site.tables.scratch import Scratch
from fedeffect.site.tables.spill import ColumnWriter, bundle_flags
from fedeffect.site.tables.versions import LAYOUT
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import fold
from fedeffect.support.checked import Damaged

_WIDE_COLUMNS, _SHORT_ROWS = 256, 1 << 19  # judgements; journal/small-runs.md has the reason


def ingest(source: Source, scratch: Scratch, pool: Executor, room: Room) -> tuple[SnapshotManifest, object]:
    """Also gives the signature of the rows that were read, if the source is a query."""
    mapped = MappedSource(source, room=room._replace(spill=scratch.folder / "spill"))
    try:
        spilled = mapped.read(partial(_spill, scratch, pool))
    except (Damaged, MemoryError, TableError):
        raise
    except Exception as error:
        raise _unreadable(source, error) from None
    finally:
        pa.default_memory_pool().release_unused()
    rows, writers = spilled.rows, spilled.writers
    if source.rows not in (None, rows):
        raise TableError(
            f"The table has {rows:,} rows, but its settings say `rows = {source.rows}`. It may be "
            "unfinished. If it is a new extract, change that number."
        )
    if identifier := identifiers.choose(spilled.candidates.values()):
        scratch.rename(identifier.file, KEYS.file)
        identifier.file = KEYS.file
        writers.pop(identifier.name, None)
        mapped.problems.pop(identifier.name, None)
    problems = {name: writer.problem for name, writer in writers.items() if writer.problem} | mapped.problems
    columns = _finish({name: each for name, each in writers.items() if name not in problems}, scratch, pool)
    for name, writer in writers.items():
        if writer.fingerprints and identifiers.may_group_rows(writer.fingerprints, identifier, scratch, rows):
            columns[FINGERPRINTS + name] = writer.fingerprints
    for unused in {file.name for file in scratch.folder.iterdir()} - {
        KEYS.file,
        *(c.file for c in columns.values()),
    }:
        (scratch.folder / unused).unlink()
    sorter = Sorter(scratch, columns, rows, pool)
    if identifier:
        sorter.sort_by_identifier()
    else:
        sorter.sort_by_content()
    notes = [
        f"Column {name!r} has infinite values, read as blanks."
        for name, w in writers.items()
        if w.has_infinity
    ]
    if not identifier:
        notes.append(NO_IDENTIFIER)
    elif identifier.name != IDENTIFIER:
        notes.append(f"Column {identifier.name!r} is taken for the {IDENTIFIER}, so no study can use it.")
    notes += [
        f"Column {name!r} identifies patients, so no study can use it. If not, rename it under [columns]."
        for name in sorted(mapped.identifying - {identifier and identifier.name})
    ]
    mapping = structs.replace(
        source, path=None, postgres=None, adbc={}, odbc=None, query=None, max_age_hours=None
    )
    manifest = SnapshotManifest(
        layout=LAYOUT,
        rows=rows,
        columns=columns,
        problems={name: f"Column {name!r} {problem}." for name, problem in sorted(problems.items())},
        notes=tuple(notes),
        extract_date=source.extract_date or last_change(source),
        stated_date=source.extract_date,
        settings=sha256(canonical_json(mapping)),
        content=sha256(canonical_json(mapped.signature or digests(source))) if source.extract_date else UNSET,
        mapping=json.encode(mapping).decode() if source.extract_date else UNSET,
        blanks=tuple(sorted(map(fold, source.missing))),
        origins=mapped.origins() or UNSET,
        guesses=(*identifiers.guesses(identifier, source), *mapped.guesses()) or UNSET,
    )
    return manifest, mapped.signature


def _unreadable(source: Source, error: Exception) -> TableError:
    """A library's complaint may quote a cell, unless it is about the disk or a Parquet file's structure."""
    where = source.path or "the query"
    if isinstance(error, OSError) or (isinstance(error, pa.ArrowException) and is_parquet(source)):
        return TableError(f"Cannot read {where}: {error}")
    return TableError(f"Cannot read {where}: {type(error).__name__}.", str(error))


@dataclass
class _Spilled:
    writers: dict[str, ColumnWriter]
    candidates: dict[str, identifiers.Candidate]
    rows: int = 0

    def write(self, name: str, pieces: Iterable[Any]) -> int:
        rows = 0
        for cells in pieces:
            (self.writers.get(name) or self.candidates[name]).add(cells)
            rows += len(cells)
        return rows

    def start(self, part: MappedColumns, pool: Executor) -> Iterable[list[int]]:
        """Starts writing a part's columns, and yields their lengths. Many short columns go to one thread,
        since two would queue for the GIL."""

        def write_all(names: list[str]) -> list[int]:
            return [self.write(name, part[name]) for name in names]

        names = list(part)
        probed = write_all([names.pop()] if len(names) > _WIDE_COLUMNS else [])
        is_short = any(rows < _SHORT_ROWS for rows in probed)
        return chain([probed], pool.map(write_all, [names] if is_short else [[name] for name in names]))


def _spill(scratch: Scratch, pool: Executor, parts: Iterator[MappedColumns]) -> _Spilled:
    """Columns are written side by side, while the next part is read."""
    for earlier in scratch.folder.iterdir():
        earlier.unlink()
    scratch.create(KEYS.file)
    part: MappedColumns | None = next(parts)
    assert part
    spilled = _Spilled({}, {})
    for index, name in enumerate(sorted(part)):
        if name.startswith(AS_IDENTIFIER):
            spilled.candidates[name] = identifiers.Candidate(name[1:], scratch, f"ids-{index}")
        else:
            spilled.writers[name] = ColumnWriter(scratch, str(len(spilled.writers)))
    while part:
        writing = spilled.start(part, pool)
        part = next(parts, None)
        lengths = set(chain.from_iterable(writing))
        if len(lengths) > 1:
            raise pa.ArrowInvalid("its columns differ in length")
        spilled.rows += lengths.pop()
    return spilled


def _finish(writers: dict[str, ColumnWriter], scratch: Scratch, pool: Executor) -> dict[str, StoredColumn]:
    flags = [(name, writer) for name, writer in writers.items() if writer.is_flag]
    bundles = {f"flags-{at // 8}": dict(flags[at : at + 8]) for at in range(0, len(flags), 8)}
    others = {name: writer for name, writer in writers.items() if not writer.is_flag}
    columns = dict(zip(others, pool.map(ColumnWriter.finish, others.values()), strict=True))
    for bundled in pool.map(partial(bundle_flags, scratch), bundles.keys(), bundles.values()):
        columns |= bundled
    return {name: columns[name] for name in writers}
