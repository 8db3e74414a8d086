"""A site that does not record a covariate, or a subgroup's or a control's column, has it blank throughout."""

from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.cohort.common import Common
from fedeffect.estimation.protocol import NotEstimable
from fedeffect.exact.random import Keys
from fedeffect.study.model import Question
from fedeffect.study.roles import uses
from fedeffect.study.table import Flagged, Kind, Table, Values

_OPTIONAL = ("covariate", "modifier", "subgroup", "negative_control")


class WithBlanks:
    def __init__(self, table: Table, question: Question, common: Common | None = None) -> None:
        self.common: Common | None = table.common if isinstance(table, WithBlanks) else common
        self._table, self._present = table, table.kinds
        self.rows = table.rows
        self.kinds: Mapping[str, Kind] = {
            column: self._present.get(column, "blank") for _, column in uses(question)
        }
        for role, column in uses(question):
            if role not in _OPTIONAL and column not in self._present:
                raise NotEstimable(
                    f"It has no column {column!r}, which the study's {role.replace('_', '-')} needs."
                )

    def keys(self, start: int, stop: int) -> Keys:
        return self._table.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        if column in self._present:
            return self._table.read(column, start, stop)
        return np.full(min(stop, self.rows) - start, np.nan)

    def flags(self, columns: Iterable[str], start: int, rows: NDArray[np.intp]) -> Flagged:
        return self._table.flags(columns, start, rows)
