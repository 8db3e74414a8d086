"""The site's own numbers for a column's distinct values. They never leave it."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats
from fedeffect.study.table import Labels, Table, Values, spans

_MOST_ROWS = 1 << 20  # read at a time, since a narrow cohort's block may span much of the table


@dataclass(frozen=True)
class Levels:
    """A blank is a level like any other."""

    numbers: Floats
    """The distinct values, unless the column is text."""
    size: int

    @classmethod
    def of(cls, table: Table, column: str) -> "Levels":
        first = table.read(column, 0, 1)
        if isinstance(first, Labels):
            return cls(np.zeros(0), 1 + len(first.levels))
        distinct = [np.unique(np.asarray(table.read(column, *span))) for span in spans(table)]
        numbers = np.unique(np.concatenate(distinct))
        return cls(numbers, 1 + len(numbers))

    def of_rows(self, table: Table, column: str, rows: NDArray[np.intp]) -> NDArray[np.int32]:
        """The level of each of these table rows, which must rise."""
        found = []
        for piece in np.split(rows, np.flatnonzero(np.diff(rows // _MOST_ROWS)) + 1):
            values = table.read(column, int(piece[0]), int(piece[-1]) + 1)
            found.append(places(values[piece - piece[0]], self.numbers))
        return np.concatenate(found).astype(np.int32)


def places(values: Values, numbers: Floats) -> NDArray[np.intp]:
    if isinstance(values, Labels):
        return values.codes.astype(np.intp) + 1
    return np.searchsorted(numbers, values)
