"""What a site can say of its table when it registers, so that a misspelt study is refused before any work."""

import numpy as np

from fedeffect.estimation.cohort.selection import first_rows
from fedeffect.study.check import Offer
from fedeffect.study.table import Labels, Table, spans

MOST_LEVELS = 32
"""Text with more values than this, or with only one, is not a category that a study would misspell."""
LONGEST_LEVEL = 64


def offer(table: Table, column: str, min_cell: int) -> Offer:
    """A text value is named only if at least `min_cell` patients share it."""
    kind = table.kinds[column]
    first = table.read(column, 0, 1) if kind == "text" else None
    if not isinstance(first, Labels) or not 2 <= len(first.levels) <= MOST_LEVELS:
        return Offer(kind)
    patients = np.zeros(len(first.levels), np.int64)
    for start, stop in spans(table):
        values, keys = table.read(column, start, stop), table.keys(start, stop)
        assert isinstance(values, Labels)
        for code in np.flatnonzero(patients < min_cell):
            patients[code] += np.count_nonzero(first_rows(keys[values.codes == code]))
        if patients.min() >= min_cell:
            break
    levels = tuple(
        level
        for level, count in zip(first.levels, patients, strict=True)
        if count >= min_cell and len(level) <= LONGEST_LEVEL
    )
    return Offer(kind, levels, complete=levels == first.levels)
