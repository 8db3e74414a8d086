"""For which rows one column's value can change a condition or a derived column.

A test of the column is taken as unknown. A formula is tried with other values in the column's place. So
the answer hangs on the patient's other columns, and not on the value that is to be protected.
"""

from contextlib import suppress
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.caching import cached_property
from fedeffect.estimation.cohort.common import WithCommon
from fedeffect.study.computing import WithDerived
from fedeffect.study.conditions import All, ColumnMismatch, Condition, Mask, Not, Test
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import Formulas, sources
from fedeffect.study.formulas import Column, nodes
from fedeffect.study.table import Labels, Table, Values, is_blank, read_columns

_SPREAD, _MOST_TRIALS = 5, 24  # values from the least to the greatest; and with those that tests tell apart


class _Everyone(WithCommon):
    """The table as it would be if every patient had one value in a column."""

    def __init__(self, table: Table, column: str, value: Values) -> None:
        super().__init__(table, None)
        self._column, self._value = column, value

    def read(self, column: str, start: int, stop: int) -> Values:
        if column != self._column:
            return super().read(column, start, stop)
        return self._value[np.zeros(stop - start, np.intp)]


class Sway:
    """For one block of rows. A column that has gone or changed since an earlier study sways nobody."""

    def __init__(self, table: Table, derived: Formulas, column: str, start: int, stop: int) -> None:
        self._own, self._derived, self._column, self._span = table, derived, column, (start, stop)
        self._table, self._nobody = table, np.zeros(stop - start, bool)
        with suppress(ColumnMismatch):
            self._table = WithDerived(table, derived)
        self.holds = cache(lambda condition: self._holds(condition, self._table))

    def over(self, reader: Condition | Column, rows: Mask) -> NDArray[Any]:
        """How far each of the rows can move it, as a share of the furthest."""
        if isinstance(reader, Condition):
            surely, perhaps = self._bounds(reader)
            return rows & perhaps & ~surely
        with suppress(ColumnMismatch):
            if reader.name in self._table.kinds:
                values = np.array([table.read(reader.name, *self._span) for table in self._trials])
                reach = np.nan_to_num(np.fmax.reduce(values) - np.fmin.reduce(values)) * rows
                blanks = np.isnan(values)
                return np.maximum(reach / (reach.max() or 1.0), rows & blanks.any(0) & ~blanks.all(0))
        return self._nobody

    def _holds(self, condition: Condition, table: Table) -> Mask:
        if table.kinds.keys() >= set(condition.columns()):
            with suppress(ColumnMismatch):
                return condition.evaluate(read_columns(table, condition.columns(), *self._span)).holds
        return self._nobody

    def _bounds(self, condition: Condition) -> tuple[Mask, Mask]:
        """Where the condition holds whatever the column's value, and where it may hold."""
        if self._column not in sources(condition.columns(), self._derived):
            return self.holds(condition), self.holds(condition)
        if isinstance(condition, Not):
            surely, perhaps = self._bounds(condition.operand)
            return ~perhaps, ~surely
        if isinstance(condition, All):
            surely, perhaps = np.all([self._bounds(operand) for operand in condition.operands], axis=0)
            return surely, perhaps
        if condition.columns() == (self._column,) or condition.columns()[0] not in self._table.kinds:
            return self._nobody, ~self._nobody
        tried = np.array([self._holds(condition, table) for table in self._trials])
        return np.logical_and.reduce(tried), np.logical_or.reduce(tried)

    @cached_property
    def _trials(self) -> list[Table]:
        values = read_columns(self._own, [self._column], *self._span)[self._column]
        keys = values.codes if isinstance(values, Labels) else np.asarray(values)
        distinct = values[np.unique(keys, return_index=True)[1]]
        filled = np.flatnonzero(~np.asarray(is_blank(distinct)))
        chosen = filled[np.linspace(0, len(filled) - 1, _SPREAD).astype(int)].tolist() if len(filled) else [0]
        for formula in self._derived.values():
            for test in nodes(formula):
                if isinstance(test, Test) and test.column == self._column:
                    with suppress(ColumnMismatch):
                        holds = test.evaluate({self._column: distinct}).holds
                        chosen += [int(holds.argmax()), int(holds.argmin())]
        if self._own.kinds[self._column] in TEMPORAL:
            distinct = np.asarray(distinct)
        tried = [distinct[at : at + 1] for at in dict.fromkeys(chosen)][:_MOST_TRIALS]
        return [WithDerived(_Everyone(self._own, self._column, value), self._derived) for value in tried]
