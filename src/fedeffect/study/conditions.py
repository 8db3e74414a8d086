"""Conditions on a row: a small subset of SQL, with SQL's three truth values.

A bare column is a flag, true at 1 and false at 0. Names and text compare without regard to letter
case or outer spaces.
"""

import bisect
import fnmatch
import operator
import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.study import codes
from fedeffect.study.dates import TEMPORAL, Temporal, kind_of
from fedeffect.study.model import StudyError
from fedeffect.study.table import Kind, Labels, Values, is_blank, to_precision
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

Mask = NDArray[np.bool_]
Constant = float | str

COMPARISONS: Mapping[str, Callable[[Any, Any], Any]] = {
    "=": operator.eq,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
_NUMERAL = re.compile(r"[-+]?(\d+(?:\.\d*)?|\.\d+)")
_LETTERED_CODE = re.compile(r"[a-z]\d")
_NUMERIC_CODE = re.compile(r"(?!0[\d*?])[\d*?]*(\.[\d?]*[1-9]\*)?")
"""A pattern that numbers can match. They keep no zeros at their start, and no zeros or point at their end."""
_CODE = re.compile(r"[a-z]\d\d|\D+\d{3}|[\da-z]{7}$")  # as I50, DX-410 and 0DT40ZZ
_COUNTED = re.compile(r"\D+\d")  # as day3, which no code is
_FIGURE = re.compile(r"(\d+(?:\.\d+)?)")
_CLOCK = re.compile(r"\d\d:\d\d(:\d\d)?")
_ISO_DATE = re.compile(r"\d{4}-\d\d-\d\d")


class ColumnMismatch(StudyError):
    """A site's column cannot be used as the condition uses it. The message holds no patient's value."""


class Truth(NamedTuple):
    """`holds` is true only where the condition is `known`."""

    holds: Mask
    known: Mask

    def __invert__(self) -> "Truth":
        return Truth(self.known & ~self.holds, self.known)


def is_odd(values: NDArray[Any]) -> Mask:
    """Where a flag is neither 0, 1 nor blank."""
    return np.asarray((values != 0) & (values != 1) & ~np.isnan(values))


def places_like(pattern: str, levels: Sequence[str]) -> list[int]:
    """Where an `fnmatch` pattern matches. The levels are sorted, so those that begin as it does adjoin."""
    checkpoints.check()
    stem = re.split(r"[*?[]", pattern)[0]
    start = bisect.bisect_left(levels, stem)
    stop = bisect.bisect_right(levels, stem, start, key=lambda level: level[: len(stem)])
    return [at for at in range(start, stop) if fnmatch.fnmatchcase(levels[at], pattern)]


class Condition:
    def signed_tests(self, sign: bool = True) -> Iterator[tuple["Test", bool]]:
        """Each test, and whether it is under an even number of NOTs."""
        raise NotImplementedError

    def tests(self) -> Iterator["Test"]:
        return (test for test, _ in self.signed_tests())

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        raise NotImplementedError

    def columns(self) -> tuple[str, ...]:
        return tuple(sorted(self._columns))

    @property
    def _columns(self) -> frozenset[str]:
        raise NotImplementedError


@dataclass(frozen=True)
class Test(Condition):
    """One column against constants. The operator is a comparison, `in`, `like`, `flag` or `blank`.

    The constant of `like` is a pattern for `fnmatch`, which always has a wildcard.
    """

    __test__ = False

    column: str
    operator: str
    constants: tuple[Constant, ...] = ()

    def signed_tests(self, sign: bool = True) -> Iterator[tuple["Test", bool]]:
        yield self, sign

    @property
    def _columns(self) -> frozenset[str]:
        return frozenset([self.column])

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        checkpoints.check()
        values = columns[self.column]
        known = ~np.asarray(is_blank(values))
        if self.operator == "blank":
            return Truth(~known, np.ones_like(known))
        if not known.any():
            return Truth(known, known)
        if isinstance(values, Labels):
            self.check_kind("text", values.levels)
            if not self.is_of_text:  # codes such as 01 to 12 are also numbers
                values = to_precision([*map(float, values.levels), np.nan]).astype(np.float64)[values.codes]
        else:
            self.check_kind(kind_of(values) if isinstance(values, Temporal) else "number")
        if self.operator == "like":
            holds = self._resembles(values)
        elif isinstance(values, Labels):
            self._check_dates(values.levels)
            self._check_order(values.levels)
            holds = self._compare(np.array(values.levels, dtype=object), self.sought(values.levels))
            holds = holds[values.codes]
        elif isinstance(values, Temporal):
            holds = self._compare(np.asarray(values), tuple(values.parse(str(c)) for c in self.constants))
        elif self.operator == "flag":
            holds = values == 1
            if is_odd(values).any():
                raise self.not_a_flag()
        else:
            holds = self._compare(values, tuple(to_precision([float(c) for c in self.constants]).tolist()))
        return Truth(holds & known, known)

    def matches(self, code: str) -> bool:
        """Whether a code matches this `like` test's pattern."""
        return fnmatch.fnmatchcase(code, str(self.constants[0]))

    def _resembles(self, values: Values) -> Mask:
        if isinstance(values, Labels):
            holds = np.zeros(len(values.levels) + 1, bool)
            holds[places_like(str(self.constants[0]), values.levels)] = True
            return holds[values.codes]
        numbers, places = np.unique(to_precision(values), return_inverse=True)
        return np.array([self.matches(codes.as_text(number)) for number in numbers])[places]

    def sought(self, levels: tuple[str, ...]) -> tuple[str, ...]:
        """Its constants, as a text column with these levels spells them."""
        texts = map(str, self.constants)
        return codes.among(texts, levels) if self.operator in ("=", "in") else tuple(texts)

    @property
    def is_of_text(self) -> bool:
        return self.operator != "flag" and all(isinstance(constant, str) for constant in self.constants)

    def check_kind(self, kind: Kind, levels: Iterable[str] = ()) -> None:
        """`levels` are any of a text column's values."""
        if self.operator == "blank":
            return
        if kind == "text" and not self.is_of_text:
            if all(map(_NUMERAL.fullmatch, levels)):
                kind = "number"
            elif self.operator == "flag":
                raise self._mismatch(f"text, not 0 and 1. Write a condition, such as {self.column} = 'yes'")
            else:
                raise self._mismatch(
                    "text, but is compared with a number. Put a code in 'single quotes', or have the site "
                    "save a measurement as numbers"
                )
        if temporal := TEMPORAL.get(kind):
            try:
                for constant in self.constants or ("",):
                    temporal.parse(str(constant))
            except ValueError:
                raise self._mismatch(f"{kind}s. Compare it with {temporal.form}") from None
        if kind == "number" and self.operator == "like":
            if not _NUMERIC_CODE.fullmatch(str(self.constants[0])):
                raise self._mismatch(
                    "numbers, which cannot be matched with that pattern. If they are codes, export them with "
                    "all their zeros, and list it under `text` in the site's mapping"
                )
        elif kind == "number":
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

    def _check_order(self, levels: tuple[str, ...]) -> None:
        """As text, '9' comes after '18'. Only among codes such as '4280' and 'V70' is that what is meant."""
        if self.operator in ("=", "in"):
            return
        compare, bound = COMPARISONS[self.operator], str(self.constants[0])
        if _CLOCK.fullmatch(bound) and not all(map(_CLOCK.fullmatch, levels)):
            raise self._mismatch("text that is compared as a time of day. Write both as HH:MM")
        if _NUMERAL.fullmatch(bound):
            sorts = any(map(_LETTERED_CODE.match, levels)) or all(
                _NUMERAL.fullmatch(level) and compare(level, bound) == compare(float(level), float(bound))
                for level in levels
            )
        else:
            sorts = not _FIGURE.search(bound) or _sorts_as_read(compare, bound, levels)
        if not sorts:
            raise self._mismatch(
                "text, which does not sort as numbers do. Compare it with a number without quotes, list "
                "the codes with IN, or have the site save it as numbers"
            )

    def not_a_flag(self) -> ColumnMismatch:
        return self._mismatch(f"values other than 0 and 1. Write a condition, such as {self.column} = 1")

    def _mismatch(self, holds: str) -> ColumnMismatch:
        return ColumnMismatch(f"Column {self.column!r} holds {holds}.")

    def _compare(self, values: NDArray[Any], constants: tuple[Constant, ...]) -> Mask:
        if self.operator == "in":
            return np.isin(values, np.array(constants, dtype=values.dtype))
        return COMPARISONS[self.operator](values, constants[0])


def _sorts_as_read(compare: Callable[[Any, Any], Any], bound: str, levels: tuple[str, ...]) -> bool:
    """Whether letters give the order of the numbers among them, as they do not for 5mg and 40mg."""

    def read(text: str) -> list[str | float]:
        first, *rest = _FIGURE.split(text)
        parts = ["" if rest and bound[0].isdigit() else first, *rest]  # "under 18" comes before 18-64
        return [float(part) if at % 2 else part for at, part in enumerate(parts)]

    odd = [level for level in levels if compare(level, bound) != compare(read(level), read(bound))]
    return not odd or (all(map(_CODE.match, odd)) and not any(map(_COUNTED.fullmatch, levels)))


@dataclass(frozen=True)
class Not(Condition):
    operand: Condition

    def signed_tests(self, sign: bool = True) -> Iterator[tuple[Test, bool]]:
        return self.operand.signed_tests(not sign)

    @property
    def _columns(self) -> frozenset[str]:
        return self.operand._columns

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        return ~self.operand.evaluate(columns)


@dataclass(frozen=True)
class All(Condition):
    """AND. OR is written with this and Not, by De Morgan's law."""

    operands: tuple[Condition, ...]

    def signed_tests(self, sign: bool = True) -> Iterator[tuple[Test, bool]]:
        for operand in self.operands:
            yield from operand.signed_tests(sign)

    @cached_property
    def _columns(self) -> frozenset[str]:
        """Kept, since hundreds of conditions may share this one."""
        return frozenset[str]().union(*(operand._columns for operand in self.operands))

    def evaluate(self, columns: Mapping[str, Values]) -> Truth:
        holds, known = self.operands[0].evaluate(columns)
        fails = known & ~holds
        for operand in self.operands[1:]:
            truth = operand.evaluate(columns)
            holds, fails = holds & truth.holds, fails | (~truth).holds
        return Truth(holds, holds | fails)


def conjuncts(condition: Condition) -> Iterator[Condition]:
    if isinstance(condition, All):
        for operand in condition.operands:
            yield from conjuncts(operand)
    elif isinstance(condition, Not) and isinstance(condition.operand, Not):
        yield from conjuncts(condition.operand.operand)
    else:
        yield condition
