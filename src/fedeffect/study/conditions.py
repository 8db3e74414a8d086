"""Conditions on a row: a small subset of SQL, with SQL's three truth values.

A bare column is a flag, true at 1 and false at 0. Names and text compare without regard to letter
case or outer spaces.
"""

import operator
import re
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.study.model import StudyError
from fedeffect.study.table import Kind, Labels, Values, is_blank, to_precision

Mask = NDArray[np.bool_]
Constant = float | str

COMPARISONS: Mapping[str, Callable[[Any, Any], Any]] = {
    "=": operator.eq,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d")


class ColumnMismatch(StudyError):
    """A site's column cannot be used as the condition uses it. The message holds no patient's value."""


class Truth(NamedTuple):
    """`holds` is true only where the condition is `known`."""

    holds: Mask
    known: Mask

    def __invert__(self) -> "Truth":
        return Truth(self.known & ~self.holds, self.known)


class Condition:
    def tests(self) -> Iterator["Test"]:
        raise NotImplementedError

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        raise NotImplementedError

    def columns(self) -> tuple[str, ...]:
        return tuple(sorted({test.column for test in self.tests()}))


@dataclass(frozen=True)
class Test(Condition):
    """One column against constants. The operator is a comparison, `in`, `flag` or `blank`."""

    __test__ = False

    column: str
    operator: str
    constants: tuple[Constant, ...] = ()

    def tests(self) -> Iterator["Test"]:
        yield self

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        values = columns[self.column]
        known = ~is_blank(values)
        if self.operator == "blank":
            return Truth(~known, np.ones_like(known))
        if not known.any():
            return Truth(known, known)
        self.check_kind("text" if isinstance(values, Labels) else "number")
        if isinstance(values, Labels):
            self._check_dates(values.levels)
            holds = self._compare(np.array(values.levels, dtype=object), self.constants)[values.codes]
        elif self.operator == "flag":
            holds = values == 1
            if (known & ~holds & (values != 0)).any():
                raise self._mismatch(
                    f"values other than 0 and 1. Write a condition, such as {self.column} = 1"
                )
        else:
            holds = self._compare(values, tuple(to_precision([float(c) for c in self.constants]).tolist()))
        return Truth(holds & known, known)

    def check_kind(self, kind: Kind) -> None:
        if kind == "text" and self.operator == "flag":
            raise self._mismatch(f"text, not 0 and 1. Write a condition, such as {self.column} = 'yes'")
        if kind == "text" and not all(isinstance(constant, str) for constant in self.constants):
            raise self._mismatch("text, but is compared with a number. Put the value in 'single quotes'")
        if kind == "number":
            try:  # '250' is text at a site that also has 'V70', and a number at one that does not
                tuple(map(float, self.constants))
            except ValueError:
                raise self._mismatch("numbers, but is compared with text") from None

    def _check_dates(self, levels: tuple[str, ...]) -> None:
        """Text compares letter by letter, which suits dates only when both sides put the year first."""
        ordered = self.operator not in ("=", "in")
        dated = any(_ISO_DATE.match(str(text)) for text in (*self.constants, *levels[:ordered]))
        if dated and not all(_ISO_DATE.match(str(text)) for text in (*self.constants, *levels)):
            raise self._mismatch("text that is compared as a date. Write both as YYYY-MM-DD")

    def _mismatch(self, holds: str) -> ColumnMismatch:
        return ColumnMismatch(f"Column {self.column!r} holds {holds}.")

    def _compare(self, values: NDArray[Any], constants: tuple[Constant, ...]) -> Mask:
        if self.operator == "in":
            return np.isin(values, np.array(constants, dtype=values.dtype))
        return COMPARISONS[self.operator](values, constants[0])


@dataclass(frozen=True)
class Not(Condition):
    operand: Condition

    def tests(self) -> Iterator[Test]:
        return self.operand.tests()

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        return ~self.operand.evaluate(columns)


@dataclass(frozen=True)
class All(Condition):
    """AND. OR is written with this and Not, by De Morgan's law."""

    operands: tuple[Condition, ...]

    def tests(self) -> Iterator[Test]:
        for operand in self.operands:
            yield from operand.tests()

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        holds, known = self.operands[0].evaluate(columns)
        fails = known & ~holds
        for operand in self.operands[1:]:
            truth = operand.evaluate(columns)
            holds, fails = holds & truth.holds, fails | (~truth).holds
        return Truth(holds, holds | fails)
