"""A site's own copy of its OMOP tables, which is all that studies read.

`loader` makes it. Each table is one file of `pages`. Beside them are the arrays that `derived` works out.
"""

import datetime
import fcntl
from collections.abc import Hashable
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fedeffect.data.omop import blocks, cdm
from fedeffect.data.omop.arrays import Whole
from fedeffect.data.omop.manifest import Access
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import TableError, Unreadable
from fedeffect.dictionary.guesses import Guess
from fedeffect.exact.message import sha256
from fedeffect.support import checked
from fedeffect.support.disk import locked

INDEX = "index"
RULES = 2
"""Of loading. A release that could make another store of the same source raises it."""


class Page(Struct, frozen=True, array_like=True):
    part: int | None
    """The place of the source's part, until pages are merged."""
    rows: int
    span: tuple[int, int] | None
    """Its first and last key. None if its rows have no key."""
    keys: int
    columns: dict[str, blocks.Column]
    """With `keys`, and their `sizes` in rows. One that is all blank is left out. Text is Arrow's bytes."""
    size: int


class StoredTable(Struct, frozen=True):
    parts: tuple[tuple[str, ...], ...]
    """The columns that each of the source's parts has."""
    pages: tuple[Page, ...]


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
    tables: dict[str, StoredTable]
    """A table that the source lacks is not listed."""
    faults: dict[str, Fault]
    parts: tuple[Part, ...]
    """Of the source."""
    written: datetime.date
    """When the source's files last changed, or when its database was read."""
    guesses: tuple[Guess, ...] = ()
    arrays: dict[str, tuple[int, checked.Checksums]]
    """The number of arrays in each of the other files, and its checksums."""


class Store:
    """Safe for several threads, once it is loaded."""

    def __init__(self, folder: Path, index: Index) -> None:
        self.folder = folder
        self.index = index
        self.version = sha256(msgspec.msgpack.encode(index))
        self.counts: dict[Hashable, Any] = {}
        """Figures of the whole database, which later studies may use."""
        self._arrays: dict[str, Whole] = {}

    @classmethod
    def open(cls, folder: Path) -> "Store":
        """Raises `Damaged`. Its files are verified only as they are read."""
        try:
            return cls(folder, msgspec.msgpack.decode(checked.read(folder / INDEX).data, type=Index))
        except msgspec.DecodeError:
            raise checked.Damaged(folder / INDEX) from None

    def arrays(self, name: str) -> Whole:
        """Those that were put under this name, as the rows of one array."""
        if name not in self._arrays:
            count, sums = self.index.arrays[name]
            self._arrays[name] = sums.read(self.folder / name, 0, sums.size).view(np.int64).reshape(count, -1)
        return self._arrays[name]

    def put(self, name: str, *arrays: NDArray[Any]) -> None:
        """Only while it is loaded. They are whole numbers, and equally long."""
        data = np.array(arrays, np.int64).tobytes()
        (self.folder / name).write_bytes(data)
        self.index.arrays[name] = len(arrays), checked.Checksums.of_pieces([data])

    def verify(self) -> None:
        """Reads every file. Raises `Damaged`."""
        for name, (_, sums) in self.index.arrays.items():
            sums.read(self.folder / name, 0, sums.size)
        for name, table in self.index.tables.items():
            for page in table.pages:
                for column in page.columns.values():
                    blocks.verify(self.folder / name, column)

    def table(self, table: cdm.CdmTable) -> StoredTable:
        """Raises the table's fault, if it has one."""
        if fault := self.index.faults.get(table.name):
            raise fault.error()
        return self.index.tables.get(table.name, StoredTable((), ()))

    def check(self, access: Access) -> None:
        """Raises the first fault of a table that studies may read."""
        for table in _readable(access):
            self.table(table)

    def guesses(self, access: Access) -> tuple[Guess, ...]:
        """Of the tables that studies may read."""
        columns = {field.column for table in _readable(access) for field in table.fields.values()}
        return tuple(each for each in self.index.guesses if each.column in columns)


def held(folder: Path, *, alone: bool = False) -> AbstractContextManager[None]:
    """Readers hold a store's folder, so that a refresh leaves it. Whoever deletes it must hold it `alone`.

    That raises BlockingIOError if there is a reader.
    """
    return locked(folder, fcntl.LOCK_EX | fcntl.LOCK_NB if alone else fcntl.LOCK_SH)


def _readable(access: Access) -> list[cdm.CdmTable]:
    events = (*cdm.EVENTS.items(), *cdm.ERAS.items())
    closed = [table for domain, table in events if domain not in access.domains]
    return [table for table in cdm.TABLES if table not in closed]
