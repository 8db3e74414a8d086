"""A site's OMOP tables as queries see them: the same names and types, however they were saved."""

import glob
from collections.abc import Hashable
from typing import Any, NamedTuple

from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.engine import quoted
from fedeffect.data.omop.fields import SQL_TYPES
from fedeffect.data.omop.shelf import Parts
from fedeffect.data.omop.store import Store


class Among(NamedTuple):
    """Only rows whose field is among the ids of this query are needed. Others may come too."""

    field: str
    query: str


class Tables:
    def __init__(self, store: Store) -> None:
        self.store = store
        self._verified: set[str] = set()
        self.counts: dict[Hashable, Any] = {}  # as `Shelf.counts`

    def parts(self, table: CdmTable) -> Parts:
        return {(file.name, file.checksum): file.rows for file in self.store.files(table)}

    def has(self, table: CdmTable, field: str | None = None) -> bool:
        is_there = table.name in self.store.index.tables
        return is_there and (field is None or any(self._parts_with(table, field)))

    def has_in_part(self, table: CdmTable, field: str) -> bool:
        """Whether some parts have its column, and some do not."""
        return self.has(table, field) and not all(self._parts_with(table, field))

    def _parts_with(self, table: CdmTable, field: str) -> list[bool]:
        return [table.fields[field].column in file.columns for file in self.store.files(table)]

    def has_rows(self, table: CdmTable) -> bool:
        return any(file.rows for file in self.store.files(table))

    def read(self, table: CdmTable, among: Among | None = None) -> str:
        """A subquery with the table's fields. A table that is absent has no rows."""
        return self.scan(table, among)

    def scan(self, table: CdmTable, among: Among | None) -> str:
        """The same, for rows that no later study will ask for."""
        if not self.has(table):
            blanks = (f"NULL::{SQL_TYPES[field.kind]} AS {name}" for name, field in table.fields.items())
            return f"(SELECT {', '.join(blanks)} WHERE false)"
        if table.name not in self._verified:  # since DuckDB checks no page of Parquet
            self.store.verify(self.store.files(table))
            self._verified.add(table.name)
        files = (quoted(glob.escape(str(self.store.folder / file.name))) for file in self.store.files(table))
        rows = f"read_parquet([{', '.join(files)}], hive_partitioning = false) stored"
        if among:  # an inner join, so that the other columns are decoded only for the rows that match
            rows += f" JOIN (SELECT DISTINCT * FROM ({among.query})) ids(sought) ON sought = {among.field}"
        return f"(SELECT stored.* FROM {rows})"
