"""What is worked out once for a whole table, and then serves every study of it.

The files only save time: each holds, for every row, what could be computed from the table again.
"""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.store import Pieces, WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.message import canonical_json
from fedeffect.exact.random import Keys
from fedeffect.study.computing import offsets_of
from fedeffect.study.table import Listed, Table, Values

LEAST_ROWS = 50_000
"""A judgement: with fewer rows, opening a file takes about as long as the work that it saves."""

_ROWS = 131_072  # at a time; a whole number of bytes of bits


@dataclass(frozen=True)
class TableCache:
    store: WorkStore
    rows: int
    derived: tuple[tuple[str, str], ...] = ()
    """A study's derived columns. Another study may give the same names to other formulas."""

    @classmethod
    def of(cls, table: Table, workspace: Workspace) -> "TableCache | None":
        """None if the site lends no folder, or the table is too small to gain from one."""
        return (
            cls(workspace.store, table.rows) if workspace.store.folder and table.rows >= LEAST_ROWS else None
        )

    @classmethod
    def behind(cls, table: Table) -> "TableCache | None":
        """The cache that a `CachedTable` carries, if it is one."""
        return table.table_cache if isinstance(table, CachedTable) else None

    def path(self, kind: str, key: object) -> Path:
        return self.store.path(kind, self._named(key))

    def file(self, kind: str, key: object, make: Callable[[], Pieces]) -> Path:
        return self.store.file(kind, self._named(key), make)

    def by_row(self, piece: Callable[[int, int], NDArray[Any]]) -> Pieces:
        """`piece(start, stop)`, for all the rows."""
        return (piece(start, min(start + _ROWS, self.rows)) for start in range(0, self.rows, _ROWS))

    def _named(self, key: object) -> bytes:
        named = canonical_json(key)
        is_derived = any(canonical_json(name)[1:-1] in named for name, _ in self.derived)
        return named + canonical_json(self.derived) if is_derived else named


class CachedTable:
    """A table, with the folder that keeps what is worked out from it."""

    def __init__(self, table: Table, table_cache: TableCache | None) -> None:
        self._table, self.table_cache = table, table_cache or TableCache.behind(table)
        self.rows, self.kinds = table.rows, table.kinds

    def keys(self, start: int, stop: int) -> Keys:
        return self._table.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        return self._table.read(column, start, stop)

    def offsets(self, column: str, start: int, stop: int) -> Any:
        return offsets_of(column, self._table, start, stop)

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return self._table.flag(column, start, stop)

    def listed(self, column: str) -> Listed | None:
        return self._table.listed(column)
