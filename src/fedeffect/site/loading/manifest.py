"""The manifest: the parts of the source that the last refresh read, and where their copy is."""

import datetime
from collections.abc import Mapping

from msgspec import Struct

from fedeffect.data.omop import cdm
from fedeffect.data.sources.files import Stamp
from fedeffect.data.sources.parts import Part, checksums
from fedeffect.data.sources.source import TableError, Unreadable
from fedeffect.study.spelling import unknown


class Manifest(Struct, frozen=True, kw_only=True):
    refreshed: datetime.datetime
    """When the reading began."""
    parts: tuple[Part, ...]
    is_omop: bool
    version: str = ""
    """Of the snapshot or the store. It must never leave the site."""
    settings: str
    """A hash of the settings and rules by which that was made."""
    state: str | None
    """A hash of the source's state, if it has one that is quicker to get than its checksums."""
    lone_file: Stamp | None = None
    """If the source is one file."""
    born_ns: int | None = None
    is_counted: bool = False
    stated_date: datetime.date | None = None
    is_outdated: bool = False
    """Whether that `extract_date` was first given for earlier rows."""

    @property
    def absent(self) -> tuple[str, ...]:
        """The OMOP tables that the source lacks."""
        found = {part.table for part in self.parts}
        return tuple(table.name for table in cdm.TABLES if self.is_omop and table.name not in found)

    def lists(self, other: "Manifest") -> bool:
        return checksums(self.parts) == checksums(other.parts)

    def check_rows(self, expected: Mapping[str, int]) -> None:
        """Compares each table's rows with the count of the job that exported it. A flat table is ""."""
        tables = {part.table for part in self.parts}
        for table, rows in expected.items():
            if self.is_omop != bool(table):
                raise TableError(f"Give this source's rows as --rows {'TABLE=N' if self.is_omop else 'N'}.")
            if table not in (*tables, *self.absent):
                raise TableError(unknown("table", table, tables))
            if (found := sum(part.rows or 0 for part in self.parts if part.table == table)) != rows:
                raise Unreadable(
                    f"The table{f' {table}' * bool(table)} has {found:,} rows, and not {rows:,}. A file may "
                    "be unfinished, or left over from an earlier export. Nothing was loaded.",
                    reason="The site's last export does not have the number of rows that it should.",
                )
