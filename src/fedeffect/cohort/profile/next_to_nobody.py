"""Whether next to nobody has a value in a column, which a registration shows just as it shows nobody."""

from collections.abc import Collection

import numpy as np

from fedeffect.disclosure.decisions import leeway, most_leeway, patients_among
from fedeffect.messages.protocol import Limits
from fedeffect.study.table import Labels, Table, is_blank, spans

_BLOCK_ROWS = 4096  # the first is usually enough


def may_show(patients: int, limits: Limits, *about: object) -> bool:
    """Whether a registration may show what so many patients have.

    A secret die raises the smallest cell, so that no one patient decides it.
    """
    spare = patients - limits.min_cell
    return spare >= most_leeway(limits) or spare >= int(leeway(1, limits, "registered", *about)[0])


def few_have_a_value(table: Table, column: str, limits: Limits, besides: Collection[str] = ()) -> bool:
    """Whether too few patients of the whole table have one to show, not counting the levels `besides`."""
    patients, codes = 0, None
    for start, stop in spans(table, _BLOCK_ROWS) if table.kinds[column] != "blank" else ():
        values = table.read(column, start, stop)
        marked = ~np.asarray(is_blank(values))
        if besides and isinstance(values, Labels):
            codes = codes or [*map(values.levels.index, besides)]
            marked &= ~np.isin(values.codes, codes)
        patients += patients_among(marked, table.keys(start, stop))
        if may_show(patients, limits, column, sorted(besides)):
            return False
    return True


def is_constant(table: Table, column: str, limits: Limits, named: Collection[str]) -> bool:
    """Text that is the same for all but a few is no category, and may be any remark, so it is not named."""
    return len(named) == 1 and few_have_a_value(table, column, limits, named)
