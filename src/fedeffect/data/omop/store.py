"""A site's own copy of its OMOP tables, which is all that studies read.

`loader` makes it. Each part of the source is one Parquet file, with the names and types that queries use.
"""

import datetime
from collections.abc import Iterable, Mapping
from itertools import chain
from pathlib import Path

import msgspec
from msgspec import Struct

from fedeffect.data.omop import cdm
from fedeffect.data.omop.manifest import Access
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import TableError, Unreadable
from fedeffect.dictionary.guesses import Guess
from fedeffect.exact.message import sha256
from fedeffect.support import checked

INDEX = "index"
RULES = 1
"""Of loading. A release that could make another store of the same source raises it."""


class StoredFile(Struct, frozen=True):
    name: str
    columns: tuple[str, ...]
    """Those of the table's that the source's part has."""
    rows: int
    checksum: str


class Fault(Struct, frozen=True):
    """Why a table could not be loaded. Its fields are those of `TableError` and `Unreadable`."""

    message: str
    private: str
    reason: str | None

    @classmethod
    def of(cls, error: TableError) -> "Fault":
        return cls(error.message, error.private, error.reason if isinstance(error, Unreadable) else None)

    def error(self) -> TableError:
        if self.reason is None:
            return TableError(self.message, self.private)
        return Unreadable(self.message, self.private, self.reason)


class Index(Struct, frozen=True, kw_only=True):
    tables: dict[str, tuple[StoredFile, ...]]
    """A table that the source lacks is not listed."""
    faults: dict[str, Fault]
    parts: tuple[Part, ...]
    """Of the source."""
    written: datetime.date
    """When the source's files last changed, or when its database was read."""
    guesses: tuple[Guess, ...] = ()


def checksum(path: Path) -> str:
    return sha256(checked.Checksums.of(path).blocks)


class Store:
    def __init__(self, folder: Path, index: Index) -> None:
        self.folder = folder
        self.index = index
        self.version = sha256(msgspec.json.encode(index))

    @classmethod
    def open(cls, folder: Path) -> "Store":
        """Raises `Damaged`. Its files are verified only as they are used."""
        try:
            return cls(folder, msgspec.json.decode(checked.read(folder / INDEX).data, type=Index))
        except msgspec.DecodeError:
            raise checked.Damaged(folder / INDEX) from None

    def verify(self, files: Iterable[StoredFile] | None = None) -> None:
        """Reads these files, or else all. Raises `Damaged`."""
        for file in chain(*self.index.tables.values()) if files is None else files:
            if checksum(self.folder / file.name) != file.checksum:
                raise checked.Damaged(self.folder / file.name)

    def files(self, table: cdm.CdmTable) -> tuple[StoredFile, ...]:
        """Raises the table's fault, if it has one."""
        if fault := self.index.faults.get(table.name):
            raise fault.error()
        return self.index.tables.get(table.name, ())

    def check(self, access: Access) -> None:
        """Raises the first fault of a table that studies may read."""
        for table in _readable(access):
            self.files(table)

    def guesses(self, access: Access) -> tuple[Guess, ...]:
        """Of the tables that studies may read."""
        columns = {field.column for table in _readable(access) for field in table.fields.values()}
        return tuple(each for each in self.index.guesses if each.column in columns)

    def only(self, tables: Mapping[str, tuple[StoredFile, ...]]) -> "Store":
        return Store(self.folder, msgspec.structs.replace(self.index, tables=dict(tables), parts=()))


def _readable(access: Access) -> list[cdm.CdmTable]:
    closed = [
        table for domain, table in (*cdm.EVENTS.items(), *cdm.ERAS.items()) if domain not in access.domains
    ]
    return [table for table in cdm.TABLES if table not in closed]
