"""OMOP tables in a database's schema."""

import datetime
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from fedeffect.data.omop import cdm, sources
from fedeffect.data.omop.sources import key_of, literal
from fedeffect.data.sources.databases import Database, connected
from fedeffect.data.sources.drivers import Connection
from fedeffect.data.sources.files import digests, last_change, signature
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import Room, Source, TableError

_POSTGRES = """
    SELECT nspname::text, relname::text, attname::text, typname::text,
        has_column_privilege(pg_class.oid, attnum, 'SELECT')::int
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        JOIN pg_attribute ON attrelid = pg_class.oid JOIN pg_type ON pg_type.oid = atttypid
    WHERE {} AND relkind IN ('r', 'v', 'm', 'p', 'f') AND attnum > 0 AND NOT attisdropped"""
"""Unlike information_schema it lists tables that the role may not read, so none passes for absent."""
_DENIED = "denied"


class _Column(NamedTuple):
    name: str  # as it is sent
    kind: str = ""
    is_granted: bool = True


class _Listed(NamedTuple):
    table: str
    where: str
    name: str
    column: _Column


@contextmanager
def opened(
    source: Source, room: Room | None = None
) -> Iterator[tuple[Sequence["TableReader"], object | None, datetime.date]]:
    """A reader of each table, their state if one can be told, and their date."""
    state, checksum = (signature(source), key_of(digests(source))) if source.path else (None, None)
    with connected(source, room) as database:
        if source.postgres:
            with database.connection.explained():
                database.connection.execute("SET LOCAL DateStyle = ISO")
            state = sources.schema_state(database.connection)
        yield _readers(database, source, checksum), state, last_change(source)
        if source.path and signature(source) != state:
            raise TableError(f"{source.path} changed while it was read.")


def checksums(source: Source) -> dict[str, str]:
    """Of each table in PostgreSQL as it is now, by its name in a manifest."""
    with opened(source) as (readers, _, _):
        for reader in readers:
            if not reader.is_denied:
                reader.sign(reader.database.checksum(reader.query))
        return {reader.where: reader.part(None).checksum for reader in readers}


@dataclass
class TableReader:
    database: Database
    table: cdm.CdmTable
    where: str
    checksum: str | None
    """Of the database's file. With none, it is of the table's rows, once they have been read."""
    columns: dict[str, _Column] = field(default_factory=dict)
    may_have_decimal_commas: bool = False
    _unread: Iterable[object] = ()

    @property
    def is_denied(self) -> bool:
        return not all(column.is_granted for column in self.columns.values())

    @property
    def query(self) -> str:
        table = _sent(self.database.connection, self.where)
        return f"SELECT {', '.join(each.name for each in self.columns.values()) or 1} FROM {table}"

    def batches(self) -> Iterator[dict[str, Any]]:
        self._unread = batches = self._batches()
        return batches

    def finish(self) -> None:
        """A server's connection serves the next table only once these rows have been taken."""
        with suppress(TableError):  # the table already has a fault
            deque(self._unread if self.database.connection.source.is_server else (), 0)

    def sign(self, signed: list[Any]) -> None:
        self.checksum = key_of(self.columns, *signed[-2:])

    def part(self, rows: int | None) -> Part:
        return Part(table=self.table.name, name=self.where, rows=rows, checksum=self.checksum or _DENIED)

    def _batches(self) -> Iterator[dict[str, Any]]:
        if self.is_denied:
            raise TableError(f"The PostgreSQL query failed: permission denied for table {self.where}.")
        codes = {each.column for each in self.table.fields.values() if each.kind in ("id", "text")}
        for batch in self.database.batches(self.query, lambda name: name.lower() in codes, self.sign):
            yield dict(zip(self.columns, batch.columns, strict=False))


def _readers(database: Database, source: Source, checksum: str | None) -> list[TableReader]:
    main = "main" if source.schema is None else source.schema
    schemas = {table.name: (table.is_vocabulary and source.vocabulary_schema) or main for table in cdm.TABLES}
    listed = {
        schema: sorted(_listed(database, schema, [name for name in schemas if schemas[name] == schema]))
        for schema in sorted({*schemas.values()})
    }
    readers = []
    for table in cdm.TABLES:
        schema = schemas[table.name]
        found = [each for each in listed[schema] if each.table.lower() == table.name]
        if len({each.where for each in found}) > 1:
            raise TableError(f"The database's schema {schema!r} has the table {table.name} twice.")
        if found:
            readers.append(reader := TableReader(database, table, found[0].where, checksum))
            for _, _, name, column in found:
                fields = (each for each in table.fields.values() if column.is_granted or not each.is_extra)
                if any(name.lower() == each.column for each in fields):
                    reader.columns[name.lower()] = column
        elif table in (cdm.PERSON, cdm.PERIOD) or (table is cdm.CONCEPT and source.vocabulary_schema):
            raise TableError(
                f"The database's schema {schema!r} has no table {table.name}. Check `schema`, or give a "
                "`query` if this is a flat table."
            )
    return readers


def _listed(database: Database, schema: str, tables: list[str]) -> list[_Listed]:
    """A catalogue may leave out a table that can be read, such as a materialized view. So each is tried."""
    connection = database.connection
    if database.engine == "postgres":
        return _in_postgres(connection, schema)
    prefix = f"{schema}." if schema else ""
    if database.engine == "sqlite":
        listed = connection.fetch(f"SELECT name FROM {prefix}sqlite_master WHERE type IN ('table', 'view')")
        own = [table for (table,) in listed if table.lower() in tables]
        found = [(table, name) for table in own for name in connection.names(prefix + table)]
    else:
        found = _in_catalogue(connection, schema)
    for table in sorted({*tables} - {table.lower() for table, _ in found}):
        with suppress(TableError):
            found += [(table, name) for name in connection.names(_sent(connection, prefix + table))]
    return [_Listed(table, prefix + table, name, _Column(name)) for table, name in found]


def _in_postgres(connection: Connection, schema: str) -> list[_Listed]:
    """As for other engines, ADBC and ODBC may name the catalogue, and need not keep to the letter case."""
    rows = connection.fetch(_POSTGRES.format(f"nspname = {literal(schema)}"))
    if not rows and connection.source.is_unwatched:
        names = "lower(nspname), lower(current_database() || '.' || nspname)"
        rows = connection.fetch(_POSTGRES.format(f"lower({literal(schema)}) IN ({names})"))
    return [
        _Listed(
            table, f"{_quoted(own)}.{_quoted(table)}", name, _Column(_quoted(name), kind, bool(is_granted))
        )
        for own, table, name, kind, is_granted in rows
    ]


def _in_catalogue(connection: Connection, schema: str) -> list[tuple[Any, ...]]:
    """The names of tables, each with one of its columns'."""
    catalogue, _, name = schema.rpartition(".")
    if not connection.cursor:
        listing = f"{catalogue + '.' if catalogue else ''}INFORMATION_SCHEMA.COLUMNS"
        named = name.lower().replace("'", "''")
        return connection.fetch(
            f"SELECT TABLE_NAME, COLUMN_NAME FROM {listing} WHERE LOWER(TABLE_SCHEMA) = '{named}'"
        )
    with connection.explained():
        objects = connection.cursor.connection.adbc_get_objects
        found = objects(catalog_filter=catalogue or None, db_schema_filter=name or None).read_all()
    return [
        (table["table_name"], column["column_name"])
        for listed in found["catalog_db_schemas"].to_pylist()
        for own in listed or ()
        if (own["db_schema_name"] or "") == name  # since the filter is a pattern
        for table in own["db_schema_tables"] or ()
        for column in table["table_columns"] or ()
    ]


def _sent(connection: Connection, table: str) -> str:
    """A DuckDB file's catalogue is named, since a schema may have the file's name."""
    if not connection.source.path:
        return table
    return ".".join(map(_quoted, [*connection.fetch("SELECT current_database()")[0], *table.split(".")]))


def _quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
