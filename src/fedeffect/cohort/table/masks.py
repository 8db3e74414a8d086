"""Yes-or-no facts about every row of a table, at a bit a row. A large table keeps them for later studies."""

from collections.abc import Callable

import numpy as np

from fedeffect.cohort.table.cache import TableCache
from fedeffect.exact.rows import Words, pack
from fedeffect.study.conditions import Mask
from fedeffect.study.table import Table
from fedeffect.support import checked

_ROWS = 131_072  # at a time; a whole number of words
_LEAST_KEPT_FLAG_ROWS = 1_000_000
"""With fewer, a file for each flag costs more than packing the flag afresh: journal/standing-encoding.md."""


class Masks:
    def __init__(
        self, table: Table, key: object, count: int, compute: Callable[[int, int], Mask], keep: bool = True
    ) -> None:
        """`compute` gives (count, rows) for a range of rows, and `key` names all that it depends on."""
        self._rows, self._count, self._compute, self._stored = table.rows, count, compute, None
        if keep and (table_cache := TableCache.behind(table)):
            path = table_cache.file("bits", key, lambda: [self._computed(0, table.rows)])
            self._stored = path, checked.Checksums.stored_in(path)

    def read(self, start: int, stop: int, count: int | None = None) -> Words:
        """The first `count` masks, or all. `start` must be the first row of a word."""
        if not self._stored:
            return self._computed(start, stop)[:count]
        (path, sums), words, length = self._stored, -(-self._rows // 64), -(-(stop - start) // 64)
        offsets = (8 * (at * words + start // 64) for at in range(count or self._count))
        return np.array([sums.read(path, offset, 8 * length).view(np.uint64) for offset in offsets])

    def _computed(self, start: int, stop: int) -> Words:
        pieces = [pack(self._compute(at, min(at + _ROWS, stop))) for at in range(start, stop, _ROWS)]
        return np.hstack(pieces) if pieces else np.zeros((self._count, 0), np.uint64)


def stored_flag(column: str, table: Table) -> Masks | None:
    """Where it is 1, for a column that is 0 or 1 in every row and is stored as such."""
    if table.flag(column, 0, 0) is None:
        return None
    keep = table.rows >= _LEAST_KEPT_FLAG_ROWS
    return Masks(table, ["ones", column], 1, lambda *span: np.asarray(table.flag(column, *span))[None], keep)
