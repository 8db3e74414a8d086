"""Gives a formula its type, and its values for any rows of a table.

Only IEEE operations and `exact.maths` are used, so the values have the same bits on every processor.
"""

import functools
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ..exact.maths import Floats, log
from ..exact.random import Keys
from ..study.conditions import COMPARISONS, ColumnMismatch, Condition, is_odd
from ..study.dates import TEMPORAL
from ..study.formulas import ColumnReference, Formula, Operation, names, spelt
from ..study.table import (
    BLOCK_ROWS,
    Kind,
    Labels,
    Listed,
    Table,
    Values,
    is_blank,
    read_columns,
    to_precision,
)

_TICKS = 86_400_000
"""Milliseconds in a day. Differences of dates are rounded to these, so whole days stay whole."""
_DECADES = np.array([float(f"1e{power}") for power in range(-15, 8)])
_TO_SEVEN_DIGITS = np.array([*(float(10**power) for power in range(22, -1, -1)), 1.0])


def _single(values: Any) -> Floats:
    return to_precision(values).astype(np.float64)


_NUMERIC: dict[str, Callable[..., Any]] = {
    "+": np.add,
    "-": np.subtract,
    "*": np.multiply,
    "/": np.divide,
    "abs": np.abs,
    "floor": lambda x: np.floor(_single(x)),
    "sqrt": np.sqrt,
    "ln": lambda x: np.where(x > 0, log(np.where(x > 0, x, 1.0)), np.nan),
}
_CHOOSING: dict[str, Callable[[Any, Any], Any]] = {
    "coalesce": lambda a, b: np.where(np.isnan(a), b, a),
    "least": np.fmin,
    "greatest": np.fmax,
}


def offsets_of(column: str, table: Table, start: int, stop: int) -> Any:
    """The minutes by which each date's clock is ahead of UTC, or None where all dates are on one clock."""
    return table.offsets(column, start, stop) if hasattr(table, "offsets") else None


def _has_days(column: str, table: Table) -> bool:
    """Whether a column holds dates with no time of day, as it does if most of its values are midnights."""
    if isinstance(table, WithDerived):
        return table.has_days(column)
    dates = np.asarray(table.read(column, 0, BLOCK_ROWS))
    return bool(2 * np.count_nonzero(dates % 1 == 0) >= np.count_nonzero(~np.isnan(dates)))


class Typed(NamedTuple):
    """A formula's kind, and a function from (table, start, stop) to its values.

    The kind is `blank` if every value must be blank.
    """

    kind: Kind
    values: Callable[[Table, int, int], Any]
    offsets: Callable[[Table, int, int], Any] = lambda *_: None
    has_days: Callable[[Table], bool] = lambda _: False
    """Whether a midnight among its values stands for a whole day."""


def typed(formula: Formula, kind_of: Callable[[str], Kind]) -> Typed:
    """Raises ColumnMismatch for an operation that its columns' kinds do not allow."""
    match formula:
        case ColumnReference(name):
            return Typed(
                kind_of(name),
                functools.partial(_operand, name, kind_of(name)),
                functools.partial(offsets_of, name),
                functools.partial(_has_days, name),
            )
        case Condition():
            return Typed("number", functools.partial(_truth_values, formula))
        case Operation():
            return _operation(formula, typed_operands(formula, kind_of))
        case str():
            raise ColumnMismatch(f"The text {spelt(formula)} is neither a number nor beside a date.")
    return Typed("number", lambda *_: np.float64(formula))


def derived_kinds(formulas: Mapping[str, Formula], kinds: Mapping[str, Kind]) -> dict[str, Typed]:
    """For each derived column whose sources are all there. A formula comes after those that it reads."""
    known, found = dict(kinds), {}
    for name, formula in formulas.items():
        known.pop(name, None)
        if known.keys() >= set(names(formula)):
            found[name] = typed(formula, known.__getitem__)
            if (kind := found[name].kind) == "text":
                raise ColumnMismatch(f"The derived column {name!r} is text. Write a condition on that text.")
            known[name] = kind
    return found


class WithDerived:
    """A table with a study's derived columns. It lacks any of them whose sources it lacks."""

    def __init__(self, table: Table, formulas: Mapping[str, Formula], flags: Collection[str] = ()) -> None:
        """In the derived columns that `flags` names, any value but 0 and 1 is read as blank."""
        self._flags = flags
        self._has_days: dict[str, bool] = {}
        self._table, self._derived, self.rows = table, derived_kinds(formulas, table.kinds), table.rows
        self.kinds = {name: kind for name, kind in table.kinds.items() if name not in formulas}
        self.kinds |= {name: each.kind for name, each in self._derived.items()}

    def keys(self, start: int, stop: int) -> Keys:
        return self._table.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        if (derived := self._derived.get(column)) is None:
            return self._table.read(column, start, stop)
        values = self._computed(derived, start, stop)
        values = values if derived.kind in TEMPORAL else _single(values)
        return np.where(is_odd(values), np.nan, values) if column in self._flags else values

    def unrounded(self, column: str, start: int, stop: int) -> Floats | None:
        """A derived column as another formula takes it, so that naming a part changes nothing."""
        derived = None if column in self._flags else self._derived.get(column)
        return self._computed(derived, start, stop) if derived else None

    def offsets(self, column: str, start: int, stop: int) -> Any:
        derived = self._derived.get(column)
        return derived.offsets(self, start, stop) if derived else offsets_of(column, self._table, start, stop)

    def has_days(self, column: str) -> bool:
        if column not in self._has_days:
            derived = self._derived.get(column)
            self._has_days[column] = derived.has_days(self) if derived else _has_days(column, self._table)
        return self._has_days[column]

    def _computed(self, derived: Typed, start: int, stop: int) -> Floats:
        with np.errstate(all="ignore"):
            values = np.broadcast_to(derived.values(self, start, stop), min(stop, self.rows) - start)
            return _finite(values) + 0.0

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return None if column in self._derived else self._table.flag(column, start, stop)

    def listed(self, column: str) -> Listed | None:
        return None if column in self._derived else self._table.listed(column)


def _operand(name: str, kind: Kind, table: Table, start: int, stop: int) -> Values:
    if isinstance(table, WithDerived) and (values := table.unrounded(name, start, stop)) is not None:
        return values
    return as_written(table.read(name, start, stop)) if kind == "number" else table.read(name, start, stop)


def typed_operands(operation: Operation, kind_of: Callable[[str], Kind]) -> list[Typed]:
    """Quoted text takes the kind of the dates or times beside it. Beside blanks alone, its form tells."""
    given = {
        at: typed(each, kind_of) for at, each in enumerate(operation.operands) if not isinstance(each, str)
    }
    kinds = {each.kind for each in given.values()}

    def constant(text: Formula) -> Typed:
        temporal = sorted(kinds & TEMPORAL.keys())
        if not temporal and "blank" in kinds:
            if operation.operator not in _CHOOSING:
                return _BLANK
            temporal = ["time" if ":" in str(text)[:3] else "date"]
        if not temporal:
            return typed(text, kind_of)
        try:
            moment = np.float64(TEMPORAL[temporal[0]].parse(str(text)))
        except ValueError:
            raise ColumnMismatch(f"Write {spelt(text)} as {TEMPORAL[temporal[0]].form}.") from None
        return Typed(temporal[0], lambda *_: moment)

    return [given.get(at) or constant(each) for at, each in enumerate(operation.operands)]


def _operation(operation: Operation, operands: Sequence[Typed]) -> Typed:
    operator, kinds = operation.operator, tuple(each.kind for each in operands)
    if operator in _CHOOSING:
        operands = [each for each in operands if each.kind != "blank"]
        kinds = tuple(each.kind for each in operands)
    if "blank" in kinds or not kinds:
        return _BLANK
    if (rule := _rule(operator, kinds)) is None:
        held = (f"{spelt(each)} is {_A[kind]}" for each, kind in zip(operation.operands, kinds, strict=False))
        raise ColumnMismatch(f"Cannot work out {spelt(operation)}: {', and '.join(held)}.")
    kind, compute = rule

    def has_days(table: Table) -> bool:
        return any(each.has_days(table) for each in operands if each.kind == "date")

    if kind == "date" and operator in _CHOOSING:
        chosen = functools.partial(_chosen, operator, operands)
        return Typed(kind, lambda *rows: _finite(chosen(*rows)[0]), lambda *rows: chosen(*rows)[1], has_days)

    def values(*rows: Any) -> Floats:
        given = [each.values(*rows) for each in operands]
        if kinds == ("date", "date"):
            first, second = given
            given[1] = _on_first_clock(first, second, *(each.offsets(*rows) for each in operands))
            if operator == "-" and operands[0].has_days(rows[0]):
                # From its midnight, an event on the day of a timestamp would come before that.
                given[1] = np.where((first % 1 == 0) & (second % 1 > 0), np.floor(second), given[1])
        return _finite(compute(*given))

    def offsets(*rows: Any) -> Any:
        return operands[kinds.index("date")].offsets(*rows)

    return Typed(kind, values, offsets, has_days) if kind == "date" else Typed(kind, values)


def _on_first_clock(first: Any, second: Any, first_offsets: Any, second_offsets: Any) -> Any:
    """The second dates. Two midnights that only summer time sets apart are whole days apart."""
    if first_offsets is None or second_offsets is None:
        return second
    minutes = np.nan_to_num(first_offsets - second_offsets)
    are_days = (first % 1 == 0) & (second % 1 == 0) & (np.abs(minutes) <= 60)
    return second + np.where(are_days, 0, minutes) / 1440


def _chosen(operator: str, operands: Sequence[Typed], *rows: Any) -> tuple[Any, Any]:
    """One of each row's dates, and its offset."""
    (dates, offsets), *others = ((each.values(*rows), each.offsets(*rows)) for each in operands)
    for other, own in others:
        is_kept = _CHOOSING[operator](dates, _on_first_clock(dates, other, offsets, own)) == dates
        dates = np.where(is_kept, dates, other)
        if offsets is not None or own is not None:
            offsets = np.where(
                is_kept, np.nan if offsets is None else offsets, np.nan if own is None else own
            )
    return dates, offsets


def _rule(operator: str, kinds: tuple[Kind, ...]) -> tuple[Kind, Callable[..., Any]] | None:
    """The kind of the result and how to get it, if the operator takes such operands."""
    first, alike = kinds[0], len(set(kinds)) == 1
    if first == "text":
        return ("number", _same_text) if alike and operator == "=" else None
    if alike and operator in _CHOOSING:
        return first, lambda *values: functools.reduce(_CHOOSING[operator], values)
    if alike and operator in COMPARISONS:
        gap = _elapsed if first in TEMPORAL else lambda a, b: _single(a) - _single(b)
        return "number", lambda a, b: _compared(operator, gap(a, b))
    if alike and first == "number":
        return first, functools.partial(_decimal_sum, operator) if operator in "+-" else _NUMERIC[operator]
    if alike and operator == "-":
        return "number", _elapsed
    if (operator, kinds) in (("+", ("date", "number")), ("+", ("number", "date")), ("-", ("date", "number"))):
        return "date", lambda a, b: _elapsed(_NUMERIC[operator](a, b), np.zeros(()))
    return None


_A = {"number": "a number", "text": "text", "date": "a date", "time": "a time of day"}
_BLANK = Typed("blank", lambda *_: np.float64(np.nan))


def _finite(values: Any) -> Floats:
    """Makes infinities blank, and every NaN the same one, since processors differ in the NaN they make."""
    return np.where(np.isfinite(values), values, np.nan)


def as_written(values: Any) -> Floats:
    """Restores the decimal that a single-precision value was read from.

    A table holds 1.3 as 1.29999995. Taken so, a rise from 1.0 to 1.3 would fall short of 0.3.
    """
    if not (values != np.rint(values)).any():
        return values
    scale = _TO_SEVEN_DIGITS[np.searchsorted(_DECADES, np.abs(values), "right")]
    decimal = np.rint(values * scale) / scale
    return np.where(decimal.astype(np.float32) == values, decimal, values)


def _decimal_sum(operator: str, a: Floats, b: Floats) -> Floats:
    """Kept to twelve digits of the larger operand, or 1.2 - 0.9 - 0.3 would be a little under 0."""
    found, size = _NUMERIC[operator](a, b), np.maximum(np.abs(a), np.abs(b))
    scale = 1e5 * _TO_SEVEN_DIGITS[np.searchsorted(_DECADES, size, "right")]
    return np.where(size < _DECADES[-1], np.rint(found * scale) / scale, found)


def _elapsed(later: Floats, earlier: Floats) -> Floats:
    return np.rint((later - earlier) * _TICKS) / _TICKS


def _compared(operator: str, gap: Floats) -> Floats:
    return np.where(np.isnan(gap), np.nan, COMPARISONS[operator](gap, 0.0))


def _same_text(one: Labels, other: Labels) -> Floats:
    """A column of whole numbers may have lost the ".0" that the other has kept."""
    whole = any(all(level.lstrip("-").isdigit() for level in each.levels) for each in (one, other))
    ending = ".0" * whole
    places = {level.removesuffix(ending): code for code, level in enumerate(one.levels)}
    recoded = np.array([*(places.get(level.removesuffix(ending), -1) for level in other.levels), -1])
    same = np.array([*(places[level.removesuffix(ending)] for level in one.levels), -1])
    return np.where(is_blank(one) | is_blank(other), np.nan, same[one.codes] == recoded[other.codes])


def _truth_values(condition: Condition, table: Table, start: int, stop: int) -> Floats:
    holds, known = condition.evaluate(read_columns(table, condition.columns(), start, stop))
    return np.where(known, holds, np.nan)
