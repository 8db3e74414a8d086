"""OMOP tables in a DuckDB file, or in a database that has an ADBC or an ODBC driver."""

import datetime
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from fedeffect.data.omop import cdm
from fedeffect.data.omop.sources import key_of
from fedeffect.data.sources.databases import Checksum, Database, connected
from fedeffect.data.sources.files import digests, last_change, signature
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import Source, TableError


@contextmanager
def opened(source: Source) -> Iterator[tuple[Sequence["TableReader"], object | None, datetime.date]]:
    """A reader of each table, the state of their file if they have one, and their date."""
    state, checksum = (signature(source), key_of(digests(source))) if source.path else (None, None)
    with connected(source) as database:
        schema = "main" if source.schema is None else source.schema
        schemas = {False: schema, True: source.vocabulary_schema or schema}
        listed = {each: _columns(database, each) for each in {*schemas.values()}}
        readers = []
        for table in cdm.TABLES:
            own = schemas[table.is_vocabulary]
            wanted = {field.column for field in table.fields.values()}
            found = [pair for pair in listed[own] if pair[0].lower() == table.name]
            if found:
                where = f"{own}.{found[0][0]}" if own else found[0][0]
                columns = sorted({column for _, column in found if column.lower() in wanted})
                readers.append(TableReader(database, table, where, columns, checksum))
            elif table in (cdm.PERSON, cdm.PERIOD) or (table is cdm.CONCEPT and source.vocabulary_schema):
                raise TableError(
                    f"The database's schema {own!r} shows no table {table.name}. Check `schema`, or give a "
                    "`query` if this is a flat table."
                )
        yield readers, state, last_change(source)
        if source.path and signature(source) != state:
            raise TableError(f"{source.path} changed while it was read.")


def _columns(database: Database, schema: str) -> list[tuple[str, str]]:
    catalogue, _, name = schema.rpartition(".")
    return database.columns(catalogue or None, name)


@dataclass
class TableReader:
    database: Database
    table: cdm.CdmTable
    where: str
    columns: list[str]
    checksum: str | None
    """Of the database's file. With none, it is of the table's rows, once they have been read."""
    may_have_decimal_commas: bool = False

    def batches(self) -> Iterator[dict[str, Any]]:
        summed = None if self.checksum else Checksum()
        for batch in self.database.batches(f"SELECT {', '.join(self.columns) or '*'} FROM {self.where}"):
            yield dict(zip(map(str.lower, self.columns), batch.columns, strict=False))
            if summed:
                summed.add(batch)
        self.checksum = self.checksum or key_of(summed and summed.value)

    def finish(self) -> None:
        pass

    def part(self, rows: int | None) -> Part:
        return Part(table=self.table.name, name=self.where, rows=rows, checksum=self.checksum or "")
