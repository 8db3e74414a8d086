"""OMOP tables in Parquet or CSV files. Each file is checked alone, and read as a flat table's would be.

The engine scans a file where it lies only if its values need no interpreting. Any other is copied first.
"""

import glob
import secrets
import zlib
from collections.abc import Collection, Hashable, Iterator, Mapping, Sequence
from functools import lru_cache
from operator import attrgetter
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.data.omop import cdm, clocks, fields
from fedeffect.data.omop.engine import Engine, quoted
from fedeffect.data.omop.exports import is_repeated
from fedeffect.data.omop.shelf import Parts
from fedeffect.data.omop.tables import Among, Store
from fedeffect.data.sources import cells, datetimes, delimited, folders
from fedeffect.data.sources.files import Stamp, stamp
from fedeffect.data.sources.readers import open_parquet, parquet_batches
from fedeffect.data.sources.source import Source, TableError, Unreadable, is_text
from fedeffect.data.sources.zone_evidence import Tally
from fedeffect.data.sources.zones import Reading
from fedeffect.study.spelling import some_of
from fedeffect.study.table import USUAL_BLANKS, fold
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_BATCH_ROWS = 1 << 17
_MOST_PARTS = 1 << 15  # whose descriptions are remembered
_MOST_NAMED = 3  # files in a message
_TABLES = {table.name: table for table in cdm.TABLES}
_BLANKS = ", ".join(quoted(fold(blank)) for blank in USUAL_BLANKS)
_AS_STORED = {
    "id": "{0}::BIGINT",
    "number": "{0}::DOUBLE",
    "text": f"CASE WHEN lower(trim({{0}})) NOT IN ({_BLANKS}) THEN trim({{0}}) END",
    "day": f"({datetimes.WITHIN_TIME.format('{0}::DATE')} - DATE '1970-01-01')::INTEGER",
}


class Part:
    """One version of one file."""

    def __init__(self, version: Stamp, table: str, keys: tuple[Any, ...], spelling: fields.Spelling) -> None:
        """`keys` are the names and values of its Hive partition."""
        self.identity = version, spelling
        self.size, self.written = version.size, version.modified_ns
        self.path = Path(version.path)
        self._table = _TABLES[table]
        self._wanted = {field.column for field in self._table.fields.values()}
        self._keys = {fold(key): value for key, value in keys if fold(key) in self._wanted}
        self._spelling = spelling
        self.distinct_among: set[int] = set()
        """A hash of each set of parts in which it was found to repeat no other."""
        self.columns = frozenset(next(self.stored()))
        fields.check_columns(self._table, self.columns, self.path)

    @cached_property
    def has_rows(self) -> bool:
        return any(len(column) for batch in self.stored() for column in batch.values())

    @cached_property
    def plain_types(self) -> str | None:
        """Its columns' types, if a bare cast reads every value as `fields` does."""
        if is_text(self.path) or self._keys or self._spelling.missing:
            return None
        types = {name: column.type for name, column in next(self.stored()).items()}
        kinds = {field.column: field.kind for field in self._table.fields.values()}
        doubted = [name for name, stored in types.items() if not _is_exact(kinds[name], stored)]
        if not all(kinds[name] == "id" and _is_exact("number", types[name]) for name in doubted):
            return None
        try:
            for batch in self.stored() if doubted else ():
                for name in doubted:
                    if cells.as_ids(batch[name]) != batch[name].cast(pa.int64()):
                        return None
        except cells.UNREADABLE:
            return None
        return str(sorted(types.items()))

    def batches(self, readings: fields.Readings) -> Iterator[Any]:
        """At least one."""
        for batch in self.stored():
            yield fields.typed(self._table, batch, self._spelling, readings, self.path)

    @cached_property
    def tallies(self) -> dict[str, Tally]:
        """From all its rows, since the first may lie in one season, unless no zone is in question."""
        found = clocks.tallies(self._table, self._spelling)
        unsettled = found.keys() & self.columns
        for batch in self.stored():
            for name in sorted(unsettled):
                clocks.count(found[name], batch[name], self._spelling)
                if pa.types.is_date(batch[name].type) or (found[name].has_unzoned and found[name].is_empty):
                    unsettled.remove(name)
            if not unsettled:
                break
        return found

    def stored(self) -> Iterator[dict[str, Any]]:
        """Batches of the wanted columns, as they are stored. The first has no rows."""
        try:
            for batch in self._text() if is_text(self.path) else self._parquet():
                checkpoints.check()
                names = [fold(name) for name in batch.schema.names]
                for name in sorted(name for name in self._wanted if names.count(name) > 1):
                    raise Unreadable(f"{self.path} has two columns named {name}.")
                keys = {
                    key: pa.repeat(pa.scalar(value, pa.string()), len(batch))
                    for key, value in self._keys.items()
                }
                yield keys | {name: batch.column(at) for at, name in enumerate(names) if name in self._wanted}
        except Unreadable as error:
            error.reason = f"The site's table {self._table.name} cannot be read."
            raise
        except (pa.ArrowInvalid, OSError, EOFError, zlib.error) as error:
            if getattr(error, "errno", None):
                raise
            raise TableError(f"Cannot read {self.path}. It may be unfinished.", str(error)) from None

    def _text(self) -> Iterator[Any]:
        """Athena's vocabulary files are in UTF-8, have tabs, and quote nothing."""
        spelling = self._spelling
        source = Source(
            encoding=spelling.encoding, separator=spelling.separator, skip_lines=spelling.skip_lines
        )
        if is_bare := self._table.is_vocabulary and delimited.begins_bare(self.path):
            source = Source(separator="\t")
        return delimited.read_cells(
            self.path, source, False, self._wanted, is_bare=is_bare, is_all_read=False
        )

    def _parquet(self) -> Iterator[Any]:
        """Spark's INT96 states no zone, but is in UTC."""
        with open_parquet(self.path) as file:
            in_utc = {column.path for column in file.schema if column.physical_type == "INT96"}
            schema = pa.schema(
                field.with_type(pa.timestamp("us", "UTC")) if field.name in in_utc else field
                for field in file.schema_arrow
                if fold(field.name) in self._wanted
            )
            yield pa.RecordBatch.from_pylist([], schema)
            for batch in parquet_batches(file, self.path, _BATCH_ROWS, schema.names):
                yield batch.cast(schema) if in_utc else batch


_part = lru_cache(_MOST_PARTS)(Part)


def _is_exact(kind: str, stored: Any) -> bool:
    if kind == "text":
        return cells.is_string(stored)
    if kind == "day":
        return bool(
            pa.types.is_date(stored) or (pa.types.is_timestamp(stored) and stored.tz in (None, "UTC"))
        )
    is_whole = pa.types.is_integer(stored) or pa.types.is_null(stored)
    if kind == "id":
        return bool(is_whole and stored != pa.uint64())
    is_narrow = pa.types.is_decimal(stored) and stored.precision <= 38  # DuckDB reads a wider one as a double
    return bool(is_whole or pa.types.is_floating(stored) or is_narrow)


class FileStore:
    def __init__(self, engine: Engine, files: Mapping[str, Sequence[Path]], source: Source) -> None:
        self._engine = engine
        self._files = files
        self._source = source
        self._found: dict[str, list[Part]] = {}
        self._views: dict[str, str] = {}
        self._readings: dict[Path, fields.Readings] = {}

    def has(self, table: cdm.CdmTable) -> bool:
        return table.name in self._files

    def columns(self, table: cdm.CdmTable) -> list[Collection[str]]:
        return [part.columns for part in self._parts(table)]

    def relation(self, table: cdm.CdmTable, among: Among | None) -> str:
        if table.name not in self._views:
            view = f"stored_{secrets.token_hex(8)}"
            self._engine.run(f"CREATE TEMP VIEW {view} AS {' UNION ALL '.join(self._scans(table, view))}")
            self._check_one_export(table, view)
            self._views[table.name] = view
        return self._views[table.name]

    def has_rows(self, table: cdm.CdmTable) -> bool:
        return any(part.has_rows for part in self._parts(table))

    def is_columnar(self, table: cdm.CdmTable) -> bool:
        return all(self._plain_types(table, part) for part in self._parts(table))

    def parts(self, table: cdm.CdmTable) -> Parts:
        return {part.identity: part.size for part in self._parts(table)}

    def only(self, table: cdm.CdmTable, parts: Collection[Hashable]) -> Store:
        files = [part.path for part in self._parts(table) if part.identity in parts]
        store = FileStore(self._engine, {table.name: files}, self._source)
        store._readings = {file: self._readings_of(table, file) for file in files}
        return store

    def _readings_of(self, table: cdm.CdmTable, file: Path) -> fields.Readings:
        if file not in self._readings:
            tallies = [part.tallies for part in self._parts(table)]
            found = clocks.readings(table, tallies, self._all_tallies, self._source.path)
            self._readings.update(zip(self._files[table.name], found, strict=True))
        return self._readings[file]

    def _all_tallies(self) -> Iterator[Tally]:
        for table in filter(self.has, cdm.TABLES):
            for part in self._parts(table):
                yield from part.tallies.values()

    def _plain_types(self, table: cdm.CdmTable, part: Part) -> str | None:
        readings = self._readings_of(table, part.path).items()
        is_moved = any(part.tallies[name].differs(each, Reading()) for name, each in readings)
        return None if is_moved else part.plain_types

    def _check_one_export(self, table: cdm.CdmTable, view: str) -> None:
        """If there are two, the oldest or the newest file is mostly repeated by others."""
        parts = sorted(filter(attrgetter("has_rows"), self._parts(table)), key=attrgetter("written"))
        if len(parts) < 2 or "person" not in table.fields or "repeated parts" in self._source.accept:
            return
        together = hash(tuple(part.identity for part in parts))
        for part in (each for each in (parts[0], parts[-1]) if together not in each.distinct_among):
            if is_repeated(
                self._engine, table, self.only(table, [part.identity]).relation(table, None), view
            ):
                others = some_of((str(each.path) for each in parts if each is not part), _MOST_NAMED)
                raise Unreadable(
                    f"Most records of {part.path} are also in {others}, as if one were an earlier export. "
                    'Move that out. If all are current, add `accept = ["repeated parts"]` to [source].',
                    reason=f"The site's table {table.name} seems to hold two exports.",
                )
            part.distinct_among.add(together)

    def _parts(self, table: cdm.CdmTable) -> list[Part]:
        def part(file: Path) -> Part:
            keys = folders.partition(file.relative_to(self._source.path or ""))
            return _part(stamp(file), table.name, tuple(keys.items()), fields.Spelling.of(self._source))

        if table.name not in self._found:
            self._found[table.name] = [part(file) for file in self._files[table.name]]
        return self._found[table.name]

    def _scans(self, table: cdm.CdmTable, view: str) -> Iterator[str]:
        """Only files of the same types are scanned together, or the engine would cast one to another's."""
        alike: dict[str | None, list[Part]] = {}
        for part in self._parts(table):
            alike.setdefault(self._plain_types(table, part), []).append(part)
        if others := alike.pop(None, None):
            yield _scan([self._copied(others, view)])
        for parts in alike.values():
            selected = (
                f"{_AS_STORED[field.kind].format(field.column)} AS {name}"
                if field.column in parts[0].columns
                else f"NULL::{fields.SQL_TYPES[field.kind]} AS {name}"
                for name, field in table.fields.items()
            )
            yield f"SELECT {', '.join(selected)} {_scan([part.path.resolve() for part in parts])}"

    def _copied(self, parts: Sequence[Part], name: str) -> Path:
        copy = self._engine.folder() / name
        batches = (batch for part in parts for batch in part.batches(self._readings[part.path]))
        with pq.ParquetWriter(copy, next(batches).schema, use_dictionary=False) as writer:
            for batch in batches:
                writer.write_table(batch)
                self._engine.check_disk()
        return copy


def _scan(files: Sequence[Path]) -> str:
    names = ", ".join(quoted(glob.escape(str(file))) for file in files)
    return f"FROM read_parquet([{names}], hive_partitioning = false)"
