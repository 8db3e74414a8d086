"""OMOP tables in a PostgreSQL schema. One read-only transaction copies just the rows that a query needs."""

from collections.abc import Collection, Hashable, Iterator
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa

from fedeffect.data.omop import cdm, clocks, fields, sources
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.shelf import Parts
from fedeffect.data.omop.tables import Among
from fedeffect.data.sources import datetimes
from fedeffect.data.sources.source import Source, TableError
from fedeffect.data.sources.zone_evidence import Tally

_CATALOGUE = """
    SELECT relname::text, attname::text, typname::text, (
        WITH RECURSIVE beneath(id) AS (
            SELECT pg_class.oid UNION SELECT below FROM beneath, LATERAL (
                SELECT inhrelid FROM pg_inherits WHERE inhparent = id
                UNION SELECT refobjid FROM pg_rewrite JOIN pg_depend ON objid = pg_rewrite.oid
                WHERE ev_class = id AND classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
            ) links(below)
        ) SELECT coalesce(sum(pg_relation_filenode(id)::int8), 0)::text FROM beneath
    )
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        JOIN pg_attribute ON attrelid = pg_class.oid JOIN pg_type ON pg_type.oid = atttypid
    WHERE nspname = $1 AND relkind IN ('r', 'v', 'm', 'p', 'f') AND attnum > 0 AND NOT attisdropped"""
"""Unlike information_schema it lists tables that the role may not read, so none passes for absent."""

_WHOLE = ("int2", "int4", "int8")
_FLOATS = ("float4", "float8")
_ALIKE = """
    CASE WHEN NOT isfinite(cell) THEN cell::text
    WHEN extract(epoch FROM cell)::numeric % 900 = 0 THEN cell::text
    ELSE concat(date_trunc('hour', cell), extract(minute FROM cell) = 59) END"""
"""Timestamps that a `Tally` does not tell apart."""


class _Column(NamedTuple):
    name: str  # quoted
    kind: str

    def copied(self) -> str:
        """How the server gives it."""
        if self.kind == "timestamptz":
            return datetimes.WITH_OFFSET.format(self.name)
        if self.kind in ("date", "timestamp"):
            return f"({datetimes.WITHIN_TIME.format(self.name)})::timestamp"
        return (
            f"{self.name}::{'int8' if self.kind in _WHOLE else self.kind if self.kind in _FLOATS else 'text'}"
        )


class SchemaStore:
    def __init__(self, engine: Engine, cursor: Any, source: Source) -> None:
        self._engine = engine
        self._cursor = cursor
        self._spelling = fields.Spelling.of(source)
        self.looked_at: set[str] = set()
        self.storage: dict[str, str] = {}
        self._names: dict[str, str] = {}
        self._tallied: dict[str, dict[str, Tally]] = {}
        self._columns: dict[str, dict[str, _Column]] = {}
        cursor.execute("SET LOCAL DateStyle = ISO")
        self.state = sources.schema_state(cursor, source)
        self._moment = source.postgres, source.schema, self._spelling, self.state or object()
        assert source.schema is not None
        self._list(source.schema, [table for table in cdm.TABLES if not table.is_vocabulary])
        self._list(
            source.vocabulary_schema or source.schema, [table for table in cdm.TABLES if table.is_vocabulary]
        )
        needed = [
            (source.schema, cdm.PERSON),
            (source.schema, cdm.PERIOD),
            (source.vocabulary_schema, cdm.CONCEPT),
        ]
        for schema, table in needed:
            if schema and table.name not in self._names:
                raise TableError(f"The PostgreSQL schema {schema!r} has no table {table.name}.")

    def has(self, table: cdm.CdmTable) -> bool:
        return table.name in self._columns

    def columns(self, table: cdm.CdmTable) -> list[Collection[str]]:
        fields.check_columns(table, self._columns[table.name], self._names[table.name])
        return [self._columns[table.name]]

    def relation(self, table: cdm.CdmTable, among: Among | None) -> str:
        """Tables of events are read one at a time, so each takes the place of the last."""
        self.looked_at.add(table.name)
        copy = "stored_events" if table in cdm.EVENTS.values() else f"stored_{table.name}"
        columns = self._columns[table.name]
        read = [field.column for field in table.fields.values() if field.column in self.columns(table)[0]]
        [readings] = clocks.readings(
            table, [self._tallies(table)], self._all_tallies, self._names[table.name]
        )
        selected = [f"{columns[name].copied()} AS {name}" for name in read] or ["1 AS one"]
        query = f"SELECT {', '.join(selected)} FROM {self._names[table.name]}"
        if among and (key := columns[table.fields[among.field].column]).kind in (*_WHOLE, "numeric"):
            query += f" WHERE {key.name} IN (SELECT unnest({self._array(among, key)}))"
        self._engine.run(f"DROP TABLE IF EXISTS {copy}")
        self._engine.watched(lambda: self._cursor.execute(query), self._cursor.adbc_cancel)
        reader = self._cursor.fetch_record_batch()
        batch = pa.RecordBatch.from_pylist([], reader.schema)
        while batch is not None:
            stored = dict(zip(batch.schema.names, batch.columns, strict=True))
            self._engine.append(
                copy, fields.typed(table, stored, self._spelling, readings, self._names[table.name])
            )
            batch = self._engine.watched(lambda: next(reader, None), self._cursor.adbc_cancel)
        return copy

    def _array(self, among: Among, key: _Column) -> str:
        """A `numeric` column may hold an id as an unsigned number."""
        ids = f"SELECT id FROM ({among.query}) ids(id)"
        if key.kind == "numeric":
            ids += f" UNION ALL SELECT id::HUGEINT + {2**64} FROM ({ids}) WHERE id < 0"
        [(listed,)] = self._engine.rows(f"SELECT string_agg(id, ',') FROM ({ids})")
        return f"'{{{listed or ''}}}'::{'int8' if key.kind in _WHOLE else 'numeric'}[]"

    def _tallies(self, table: cdm.CdmTable) -> dict[str, Tally]:
        if table.name not in self._tallied:
            found = clocks.tallies(table, self._spelling)
            for name in found.keys() & self._columns[table.name].keys():
                self._count(found[name], self._names[table.name], self._columns[table.name][name])
            self._tallied[table.name] = found
        return self._tallied[table.name]

    def _all_tallies(self) -> Iterator[Tally]:
        for table in filter(self.has, cdm.TABLES):
            yield from self._tallies(table).values()

    def _count(self, tally: Tally, table: str, column: _Column) -> None:
        may_move = tally.settings.zone or tally.settings.declared
        if column.kind in ("date", *_WHOLE) or (column.kind == "timestamp" and not may_move):
            return
        distinct = f"SELECT {column.name} AS cell, count(*) AS n FROM {table} GROUP BY 1"
        query = (
            f"SELECT {_Column('min(cell)', column.kind).copied()}, sum(n)::int8 FROM ({distinct}) cells "
            f"GROUP BY {_ALIKE if column.kind.startswith('timestamp') else 'cell'}"
        )
        self._engine.watched(partial(self._cursor.execute, query), self._cursor.adbc_cancel)
        stored, repeats = (each.combine_chunks() for each in self._cursor.fetch_arrow_table().columns)
        clocks.count(tally, stored, self._spelling, repeats)

    def has_rows(self, table: cdm.CdmTable) -> bool:
        self.looked_at.add(table.name)
        query = f"SELECT 1 AS one FROM {self._names[table.name]} LIMIT 1"
        self._engine.watched(lambda: self._cursor.execute(query), self._cursor.adbc_cancel)
        return bool(self._cursor.fetchall())

    def filled(self) -> set[str]:
        """The tables that have been looked at, and have rows."""
        return {table.name for table in cdm.TABLES if table.name in self.looked_at and self.has_rows(table)}

    def is_columnar(self, table: cdm.CdmTable) -> bool:
        return False

    def parts(self, table: cdm.CdmTable) -> Parts:
        """A table is one large part, which any write to the server replaces."""
        return {self._moment: 1 << 40}

    def only(self, table: cdm.CdmTable, parts: Collection[Hashable]) -> "SchemaStore":
        return self

    def _list(self, schema: str, tables: list[cdm.CdmTable]) -> None:
        self._cursor.execute(_CATALOGUE, (schema,))
        wanted = {table.name for table in tables}
        for table, column, kind, storage in self._cursor.fetchall():
            if table.lower() in wanted:
                name = f"{_quoted(schema)}.{_quoted(table)}"
                if self._names.setdefault(table.lower(), name) != name:
                    raise TableError(f"The PostgreSQL schema {schema!r} has the table {table.lower()} twice.")
                self.storage[table.lower()] = storage
                self._columns.setdefault(table.lower(), {})[column.lower()] = _Column(_quoted(column), kind)


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
