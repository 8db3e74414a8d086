"""Whether next to nobody has a value in a column, which a registration shows just as it shows nobody."""

from collections.abc import Collection

import numpy as np

from fedeffect.disclosure.decisions import patients_among
from fedeffect.study.table import Labels, Table, is_blank, spans

_BLOCK_ROWS = 4096  # the first is usually enough


def few_have_a_value(table: Table, column: str, min_cell: int, besides: Collection[str] = ()) -> bool:
    """Whether under `min_cell` patients of the whole table have one, not counting the levels `besides`."""
    patients, codes = 0, None
    for start, stop in spans(table, _BLOCK_ROWS) if table.kinds[column] != "blank" else ():
        values = table.read(column, start, stop)
        marked = ~np.asarray(is_blank(values))
        if besides and isinstance(values, Labels):
            codes = codes or [*map(values.levels.index, besides)]
            marked &= ~np.isin(values.codes, codes)
        if (patients := patients + patients_among(marked, table.keys(start, stop))) >= min_cell:
            return False
    return True


def is_constant(table: Table, column: str, min_cell: int, named: Collection[str]) -> bool:
    """Text that is the same for all but a few is no category, and may be any remark, so it is not named."""
    return len(named) == 1 and few_have_a_value(table, column, min_cell, named)
