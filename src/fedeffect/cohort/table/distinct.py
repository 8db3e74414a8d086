"""Dictionary encoding: a column's distinct values and each row's place among them, kept for every study.

Ages, scores and laboratory results are recorded to a fixed precision. So a study encodes a few hundred
values, and looks up a byte or two for each row of its cohort. A snapshot stores most such columns so.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.table import cache
from fedeffect.cohort.table.cache import TableCache
from fedeffect.exact.rows import Bytes, Numbering
from fedeffect.study.table import Labels, Places, Table, Values
from fedeffect.support import checked

MOST_VALUES = 1 << 15  # so that a place fits a signed 16-bit integer


@dataclass(frozen=True)
class Distinct:
    values: Values
    places: Places
    counts: NDArray[np.int64]  # the rows at each

    @classmethod
    def of(cls, column: str, table: Table) -> "Distinct | None":
        """None for a small table, or a column with too many values."""
        if table.rows >= cache.LEAST_ROWS and (listed := table.listed(column)):
            return cls(listed.values, listed.places, listed.counts)
        if not (table_cache := TableCache.behind(table)):
            return None
        listing = table_cache.file("values", column, lambda: _list(column, table, table_cache))
        values, counts = checked.read(listing).view(np.int64).reshape(2, -1)
        if not len(values):
            return None
        numbers, places = (
            values.view(np.float64),
            checked.FixedWidthFile.at(table_cache.path("places", column), table.rows),
        )
        if table.kinds[column] == "text" and isinstance(first := table.read(column, 0, 1), Labels):
            return cls(Labels(numbers.astype(np.int32), first.levels), places, counts)
        return cls(numbers, places, counts)


def _list(column: str, table: Table, table_cache: TableCache) -> list[NDArray[np.generic]]:
    """Writes the places, in single bytes if it can, and returns the values with their counts."""
    for room, dtype in ((256, np.uint8), (MOST_VALUES, np.int16)):
        numbering = Numbering(room)

        def places(start: int, stop: int, numbering: Numbering = numbering, dtype: type = dtype) -> Bytes:
            values = table.read(column, start, stop)
            numbers = values.codes.astype(np.float64) if isinstance(values, Labels) else values
            return numbering.places(numbers).astype(dtype, copy=False)

        try:
            checked.write(table_cache.path("places", column), table_cache.by_row(places))
        except OverflowError:
            continue
        return [numbering.values, numbering.counts]
    return []
