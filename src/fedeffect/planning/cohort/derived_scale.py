"""A rough description of a derived column at a site that has registered only the columns behind it.

The formula is worked out on made-up rows, in which each source follows its own quantiles and is unrelated to
the others. That tells a number from a flag, and gives it a scale if no site that answered can.
"""

import math
from collections.abc import Mapping

import numpy as np

from fedeffect.exact.maths import total
from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.messages.cohort.description import PROBABILITIES, Description, Kind
from fedeffect.study import table
from fedeffect.study.computing import WithDerived
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.derived import Formulas, behind

_ROWS = 1000


class MadeUp:
    """A table whose columns follow these descriptions."""

    rows = _ROWS

    def __init__(self, columns: Mapping[str, Description]) -> None:
        self._columns = columns
        self.kinds: Mapping[str, table.Kind] = {
            name: "number" if each.numeric else "text" for name, each in columns.items()
        }

    def keys(self, start: int, stop: int) -> Keys:
        return np.arange(_ROWS, dtype=np.uint64)[start:stop]

    def read(self, column: str, start: int, stop: int) -> table.Values:
        places = np.argsort(mix(self.keys(0, _ROWS), hash64(column)))[start:stop]
        own, ranks = self._columns[column], (places + 0.5) / _ROWS
        if own.numeric:
            return own.quantiles[np.searchsorted(PROBABILITIES, ranks)]
        levels = tuple(sorted(own.levels))
        running = np.cumsum([own.levels[level] for level in levels])
        return table.Labels(np.searchsorted(running, ranks * running[-1]).astype(np.int32), levels)

    def flag(self, column: str, start: int, stop: int) -> None:
        return None

    def listed(self, column: str) -> None:
        return None


def as_number(
    column: str, formulas: Formulas, sources: Mapping[str, Description], patients: int, blanks: int
) -> Description | None:
    """None unless its sources are all numbers or named levels, and it varies beyond 0 and 1."""
    if not all(source.numeric or source.levels for source in sources.values()):
        return None
    needed = set(behind(column, formulas))
    try:
        made_up = WithDerived(MadeUp(sources), {name: f for name, f in formulas.items() if name in needed})
        values = np.sort(np.asarray(made_up.read(column, 0, _ROWS)))
    except ColumnMismatch:  # such as a comparison with a date, which a description holds as a number
        return None
    values = values[np.isfinite(values)]
    if np.isin(values, (0, 1)).all() or values[0] == values[-1]:
        return None
    offsets = values - total(values) / len(values)
    cuts = tuple(map(float, values[(PROBABILITIES * len(values)).astype(np.intp)]))
    width = math.sqrt(total(offsets * offsets) / len(values))
    return Description(Kind.NUMBER, patients, blanks, cuts=cuts, width=width)
