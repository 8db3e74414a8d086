"""OMOP tables in a PostgreSQL schema, which are read in one read-only transaction."""

import datetime
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import pyarrow as pa

from fedeffect.data.omop import cdm, sources
from fedeffect.data.sources import datetimes
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.postgres import read_only
from fedeffect.data.sources.source import Source, TableError

_CATALOGUE = """
    SELECT relname::text, attname::text, typname::text, has_column_privilege(pg_class.oid, attnum, 'SELECT')
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        JOIN pg_attribute ON attrelid = pg_class.oid JOIN pg_type ON pg_type.oid = atttypid
    WHERE nspname = $1 AND relkind IN ('r', 'v', 'm', 'p', 'f') AND attnum > 0 AND NOT attisdropped"""
"""Unlike information_schema it lists tables that the role may not read, so none passes for absent."""

_WHOLE = ("int2", "int4", "int8")
_FLOATS = ("float4", "float8")
_DENIED = "denied"


class _Column(NamedTuple):
    name: str  # quoted
    kind: str
    is_granted: bool

    def copied(self) -> str:
        """How the server gives it."""
        if self.kind == "timestamptz":
            return datetimes.WITH_OFFSET.format(self.name)
        if self.kind in ("date", "timestamp"):
            return f"({datetimes.WITHIN_TIME.format(self.name)})::{self.kind}"
        return (
            f"{self.name}::{'int8' if self.kind in _WHOLE else self.kind if self.kind in _FLOATS else 'text'}"
        )


@contextmanager
def opened(source: Source) -> Iterator[tuple[Sequence["TableReader"], object | None, datetime.date]]:
    """A reader of each table, their state, and today's date."""
    with read_only(source) as cursor:
        cursor.execute("SET LOCAL DateStyle = ISO")
        yield _readers(cursor, source), sources.schema_state(cursor, source), datetime.date.today()


def checksums(source: Source) -> dict[str, str]:
    """Of each table as it is now, by its name in a manifest. No row leaves the server."""
    with opened(source) as (readers, _, _):
        return {reader.where: reader.checksum() for reader in readers}


@dataclass
class TableReader:
    cursor: Any
    table: cdm.CdmTable
    where: str
    columns: dict[str, _Column] = field(default_factory=dict)
    may_have_decimal_commas: bool = False
    _checksum: str | None = None
    _unread: Iterable[object] = ()

    def batches(self) -> Iterator[dict[str, Any]]:
        self._unread = batches = self._batches()
        return batches

    def finish(self) -> None:
        """The connection serves the next table only once these rows have been taken."""
        deque(self._unread, 0)

    def _batches(self) -> Iterator[dict[str, Any]]:
        """One statement gives the rows and their checksum, so no change can come between them."""
        if self._is_denied():
            raise TableError(f"The PostgreSQL query failed: permission denied for table {self.where}.")
        selected = [f"{column.copied()} AS {name}" for name, column in self.columns.items()]
        self.cursor.execute(f"SELECT {', '.join([*selected, self._hash()])} FROM {self.where}")
        reader, rows, total = self.cursor.fetch_record_batch(), 0, 0
        yield dict(zip(self.columns, pa.RecordBatch.from_pylist([], reader.schema).columns, strict=False))
        for batch in reader:
            rows, total = rows + len(batch), total + int(batch.columns[-1].to_numpy().sum())
            yield dict(zip(self.columns, batch.columns, strict=False))
        self._checksum = self._summed(rows, total)

    def part(self, rows: int | None) -> Part:
        return Part(table=self.table.name, name=self.where, rows=rows, checksum=self._checksum or _DENIED)

    def checksum(self) -> str:
        if self._is_denied():
            return _DENIED
        self.cursor.execute(f"SELECT count(*), sum({self._hash()})::text FROM {self.where}")
        [(rows, total)] = self.cursor.fetchall()
        return self._summed(rows, int(total or 0))

    def _is_denied(self) -> bool:
        return not all(column.is_granted for column in self.columns.values())

    def _hash(self) -> str:
        return f"hashtextextended(ROW({', '.join(each.name for each in self.columns.values())})::text, 0)"

    def _summed(self, rows: int, total: int) -> str:
        return sources.key_of(self.columns, rows, total % 2**64)


def _readers(cursor: Any, source: Source) -> list[TableReader]:
    assert source.schema is not None
    vocabulary = source.vocabulary_schema or source.schema
    found = _listed(cursor, source.schema, [table for table in cdm.TABLES if not table.is_vocabulary])
    found |= _listed(cursor, vocabulary, [table for table in cdm.TABLES if table.is_vocabulary])
    needed = [
        (source.schema, cdm.PERSON),
        (source.schema, cdm.PERIOD),
        (source.vocabulary_schema, cdm.CONCEPT),
    ]
    for schema, table in needed:
        if schema and table.name not in found:
            raise TableError(f"The PostgreSQL schema {schema!r} has no table {table.name}.")
    return [found[table.name] for table in cdm.TABLES if table.name in found]


def _listed(cursor: Any, schema: str, tables: list[cdm.CdmTable]) -> dict[str, TableReader]:
    cursor.execute(_CATALOGUE, (schema,))
    wanted, found = {table.name: table for table in tables}, dict[str, TableReader]()
    for name, column, kind, is_granted in sorted(cursor.fetchall()):
        if table := wanted.get(name.lower()):
            where = f"{_quoted(schema)}.{_quoted(name)}"
            if (reader := found.setdefault(table.name, TableReader(cursor, table, where))).where != where:
                raise TableError(f"The PostgreSQL schema {schema!r} has the table {table.name} twice.")
            wanted_fields = (each for each in table.fields.values() if is_granted or not each.is_extra)
            if any(column.lower() == each.column for each in wanted_fields):
                reader.columns[column.lower()] = _Column(_quoted(column), kind, is_granted)
    return found


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
