"""For which rows one column's value can change a condition or a derived column.

A test of the column is taken as unknown. A formula is tried with other values in the column's place, which
finds too few rows if it reacts only to a narrow window. Interval arithmetic misses no window, but can be made
to find too many. So both are given: only the first may hide a patient, and the second may expose one.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.table.cache import CachedTable
from fedeffect.study.computing import WithDerived, typed_operands
from fedeffect.study.conditions import All, ColumnMismatch, Condition, Mask, Not, Test
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import Formulas, sources
from fedeffect.study.formulas import ColumnReference, Formula, Operation, names, nodes
from fedeffect.study.ranges import ANYTHING, Range, range_of
from fedeffect.study.table import Labels, Table, Values, is_blank, read_columns
from fedeffect.support.caching import cached_property

# By judgement: the values tried across a column's range, and the most with those that its tests tell apart.
_SPREAD, _MOST_TRIALS = 5, 24


class Column(NamedTuple):
    """A column of the table that a study read."""

    table: Table
    name: str
    version: str = ""
    """That of a compiled cohort. All studies of a flat table are judged on one version of it."""
    rules: tuple[str, ...] = ()
    """The flags without which a compiled row is in none of the sums."""
    by_row: bool = False
    """Whether each of a patient's rows counts as someone of its own, since studies may differ by just one."""


class Everyone(CachedTable):
    """The table as it would be if every patient had one value in a column."""

    def __init__(self, table: Table, column: str, value: Values) -> None:
        super().__init__(table, None)
        self._column, self._value = column, value

    def read(self, column: str, start: int, stop: int) -> Values:
        if column != self._column:
            return super().read(column, start, stop)
        return self._value[np.zeros(stop - start, np.intp)]


class Influence:
    """One column's influence in a block of rows. A column that has gone or changed type has none."""

    def __init__(self, table: Table, derived: Formulas, column: str, start: int, stop: int) -> None:
        self._own, self._derived, self._column, self._span = table, derived, column, (start, stop)
        self._table, self._nobody = table, np.zeros(stop - start, bool)
        with suppress(ColumnMismatch):
            self._table = WithDerived(table, derived)
        self.holds = cache(lambda condition: self._holds(condition, self._table))
        self._bounds, self._reach = cache(self._find_bounds), cache(self._find_reach)

    def over(self, reader: Condition | ColumnReference, rows: Mask) -> NDArray[Any]:
        """(2, rows): how far each row is seen to move `reader`, and how far it might, as shares of
        the most."""
        if isinstance(reader, Condition):
            surely, perhaps = self._bounds(reader)
            return rows & perhaps & ~surely
        with suppress(ColumnMismatch):
            if reader.name in self._table.kinds:
                seen, might, blanked = (np.where(rows, each, 0) for each in self._reach(reader))
                furthest = np.where(np.isinf(might), seen, might).max() or 1.0
                return np.clip([seen / furthest, might / furthest], blanked, 1)
        return np.array([self._nobody] * 2)

    def trying(self, trials: Sequence[Table]) -> Callable[[Condition | ColumnReference], NDArray[Any]]:
        """Gives (trials, rows): where a condition holds, or how far a value is from the first trial's."""

        @cache
        def tables() -> list[Table]:
            return [WithDerived(table, self._derived) for table in trials]

        @cache
        def tried(reader: Condition | ColumnReference) -> NDArray[Any]:
            if isinstance(reader, Condition) and not self._reads(reader):
                return np.broadcast_to(self.holds(reader), (len(trials), len(self._nobody)))
            with suppress(ColumnMismatch):
                if isinstance(reader, Condition):
                    return np.array([self._holds(reader, table) for table in tables()])
                if reader.name in self._table.kinds:
                    return _departures([table.read(reader.name, *self._span) for table in tables()])
            return np.array([self._nobody] * len(trials))

        return tried

    def _find_reach(self, reader: ColumnReference) -> tuple[NDArray[Any], NDArray[Any], Mask]:
        """How far each row is seen to move it, how far it might, and whether it can make it blank."""
        values = np.array([table.read(reader.name, *self._span) for table in self._trials])
        seen, blanks = np.nan_to_num(np.fmax.reduce(values) - np.fmin.reduce(values)), np.isnan(values)
        low, high = self._range(reader)
        return seen, np.fmax(high - low, seen), blanks.any(0) & ~blanks.all(0)

    def _holds(self, condition: Condition, table: Table) -> Mask:
        if table.kinds.keys() >= set(condition.columns()):
            with suppress(ColumnMismatch):
                return condition.evaluate(read_columns(table, condition.columns(), *self._span)).holds
        return self._nobody

    def _find_bounds(self, condition: Condition) -> tuple[Mask, Mask]:
        """Where the condition holds whatever the column's value, and where it may hold.

        Each is (2, rows): by the trials alone, and then with the ranges.
        """
        if not self._reads(condition):
            return (holds := np.array([self.holds(condition)] * 2)), holds
        if isinstance(condition, Not):
            surely, perhaps = self._bounds(condition.operand)
            return ~perhaps, ~surely
        if isinstance(condition, All):
            surely, perhaps = np.all([self._bounds(operand) for operand in condition.operands], axis=0)
            return surely, perhaps
        assert isinstance(condition, Test)
        if condition.column == self._column or condition.column not in self._table.kinds:
            return (nobody := np.array([self._nobody] * 2)), ~nobody
        tried = np.array([self._holds(condition, table) for table in self._trials])
        untried = np.array([self._nobody, self._nobody | self._is_open(condition)])
        return tried.all(axis=0) & ~untried, tried.any(axis=0) | untried

    def _reads(self, formula: Formula) -> bool:
        return self._column in sources(names(formula), self._derived)

    def _is_open(self, test: Test) -> Any:
        """Where a derived column's range leaves a test of it undecided."""
        with suppress(ColumnMismatch, ValueError):  # the test does not suit the column
            within = self._range(ColumnReference(test.column))
            if test.operator in ("like", "blank"):
                return np.isinf(within.low) | ((within.low < within.high) & (test.operator == "like"))
            temporal = TEMPORAL.get(self._table.kinds[test.column])
            edges = [temporal.parse(str(each)) if temporal else float(each) for each in test.constants]
            return np.any([within.straddles(edge) for edge in edges or [1]], axis=0)
        return False

    def _range(self, formula: Formula) -> Range:
        """The range of a formula, as the column goes from its least value to its greatest."""
        if isinstance(formula, Condition):
            surely, perhaps = self._bounds(formula)
            return Range(1.0 * surely[1], 1.0 * perhaps[1])
        if isinstance(formula, Operation):
            operands = typed_operands(formula, self._table.kinds.__getitem__)
            if operands[0].kind == "text":
                return Range(0.0, 1.0)
            ranges = [
                self._range(part)
                if self._reads(part)
                else Range(*[each.values(self._table, *self._span)] * 2)
                for part, each in zip(formula.operands, operands, strict=True)
            ]
            return range_of(formula.operator, ranges)
        assert isinstance(formula, ColumnReference)
        if formula.name in self._derived:
            return self._range(self._derived[formula.name])
        if isinstance(values := self._own.read(self._column, *self._span), Labels):
            return ANYTHING
        return Range(np.fmin.reduce(values), np.fmax.reduce(values))

    @cached_property
    def _trials(self) -> list[Table]:
        tests = tests_of(self._column, self._derived.values())
        values = trial_values(self._own, self._column, tests, *self._span)
        others = (Everyone(self._own, self._column, value) for value in values)
        return [self._table, *(WithDerived(table, self._derived) for table in others)]


def by_patient(moved: NDArray[Any], firsts: NDArray[np.intp]) -> NDArray[Any]:
    """For each patient, the movement of whichever of their rows moves the sum furthest."""
    if len(firsts) == moved.shape[-1]:
        return moved
    high, low = (each.reduceat(moved, firsts, axis=-1) for each in (np.maximum, np.minimum))
    return np.where(np.abs(high) >= np.abs(low), high, low)


def _departures(tried: Sequence[Values]) -> NDArray[Any]:
    """Each trial's difference from the first, as a share of the largest. A change of text, or to or from a
    blank, counts in full."""
    if codes := [each.codes for each in tried if isinstance(each, Labels)]:
        return np.array(codes) != codes[0]
    values = np.array(tried)
    apart, blanks = np.nan_to_num(values - values[0]), np.isnan(values)
    return (apart / (np.abs(apart).max() or 1.0) + (blanks != blanks[0])).astype(np.float32)


def tests_of(column: str, formulas: Iterable[Formula]) -> list[Test]:
    found = dict.fromkeys(node for formula in formulas for node in nodes(formula))
    return [node for node in found if isinstance(node, Test) and node.column == column]


def trial_values(
    table: Table, column: str, written: Iterable[Test], start: int, stop: int, least: int = 0
) -> list[Values]:
    """Values that these rows hold, across their range and on each side of each test. With `least`, only
    values that so many rows answer the tests as."""
    values = read_columns(table, [column], start, stop)[column]
    keys = values.codes if isinstance(values, Labels) else np.asarray(values)
    _, firsts, counts = np.unique(keys, return_index=True, return_counts=True)
    distinct, tests = values[firsts], []
    for test in written:
        with suppress(ColumnMismatch):
            tests.append(test.evaluate({test.column: distinct}).holds)
    if least and tests:
        kinds = np.unique(tests, axis=1, return_inverse=True)[1].ravel()
        if (usual := np.bincount(kinds, counts)[kinds] >= least).any():
            distinct, tests = distinct[usual], [holds[usual] for holds in tests]
    filled = np.flatnonzero(~np.asarray(is_blank(distinct)))
    chosen = filled[np.linspace(0, len(filled) - 1, _SPREAD).astype(int)].tolist() if len(filled) else [0]
    chosen += [int(at) for holds in tests for at in (holds.argmax(), holds.argmin())]
    if table.kinds[column] in TEMPORAL:
        distinct = np.asarray(distinct)
    return [distinct[at : at + 1] for at in [*dict.fromkeys(chosen)][:_MOST_TRIALS]]
