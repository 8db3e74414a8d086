"""A site's OMOP tables as queries see them: the same names and types, however they were saved."""

from collections.abc import Collection, Hashable
from typing import Any, NamedTuple, Protocol

from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.fields import SQL_TYPES
from fedeffect.data.omop.shelf import Parts


class Among(NamedTuple):
    """Only rows whose field is among the ids of this query are needed. Others may come too."""

    field: str
    query: str


class Store(Protocol):
    def has(self, table: CdmTable) -> bool: ...

    def columns(self, table: CdmTable) -> list[Collection[str]]:
        """Of each part, in lower case. Raises TableError if any lacks one that the table must have."""

    def relation(self, table: CdmTable, among: Among | None) -> str:
        """The name of a relation that has the table's fields."""

    def has_rows(self, table: CdmTable) -> bool: ...

    def is_columnar(self, table: CdmTable) -> bool: ...

    def parts(self, table: CdmTable) -> Parts: ...

    def only(self, table: CdmTable, parts: Collection[Hashable]) -> "Store": ...


class Tables:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.state: object | None = None
        """As `sources.state`, of the very rows that are read."""
        self.storage: dict[str, str] = {}
        """For each of a database's tables, a value that changes when it is truncated or replaced."""
        self.counts: dict[Hashable, Any] = {}  # as `Shelf.counts`

    def parts(self, table: CdmTable) -> Parts:
        return self._store.parts(table) if self.has(table) else {}

    def has(self, table: CdmTable, field: str | None = None) -> bool:
        is_there = self._store.has(table)
        return is_there and (field is None or any(self._parts_with(table, field)))

    def has_in_part(self, table: CdmTable, field: str) -> bool:
        """Whether some parts have its column, and some do not."""
        return self.has(table, field) and not all(self._parts_with(table, field))

    def _parts_with(self, table: CdmTable, field: str) -> list[bool]:
        return [table.fields[field].column in columns for columns in self._store.columns(table)]

    def has_rows(self, table: CdmTable) -> bool:
        return self.has(table) and self._store.has_rows(table)

    def check_columns(self, table: CdmTable) -> None:
        if self.has(table):
            self._store.columns(table)

    def read(self, table: CdmTable, among: Among | None = None) -> str:
        """A subquery with the table's fields. A table that is absent has no rows."""
        return self.scan(table, among)

    def scan(self, table: CdmTable, among: Among | None) -> str:
        """The same, for rows that no later study will ask for."""
        if not self.has(table):
            blanks = (f"NULL::{SQL_TYPES[field.kind]} AS {name}" for name, field in table.fields.items())
            return f"(SELECT {', '.join(blanks)} WHERE false)"
        rows = f"{self._store.relation(table, among)} stored"
        if among:  # an inner join, so that the other columns are decoded only for the rows that match
            rows += f" JOIN (SELECT DISTINCT * FROM ({among.query})) wanted(id) ON wanted.id = {among.field}"
        return f"(SELECT stored.* FROM {rows})"
