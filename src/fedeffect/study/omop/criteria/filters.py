"""The criteria that judge an episode by its own fields, and by its patient's age and sex."""

import datetime
import math
import re
from collections.abc import Iterator
from typing import Annotated, Literal

from msgspec import Meta

from fedeffect.study.errors import StudyError
from fedeffect.study.omop.criteria.base import Filter, Naming, Read, Reads, Scope
from fedeffect.study.omop.sections import EPOCH, LONGEST_DAYS, ConceptIds, Factor, Lookback, UnitId

Operator = Literal["<", "<=", "=", "<>", ">=", ">", "between", "not between"]
Number = Annotated[float, Meta(ge=-1e30, le=1e30)]
Quantity = Literal[
    "value", "low", "high", "low_ratio", "high_ratio", "supply", "quantity", "refills", "count",
    "days", "age", "age_at_end", "start", "end",
]  # fmt: skip

PRIMARY, SECONDARY = 1, 2
"""The values of the column `position`."""

_AGE = "year(DATE '1970-01-01' + {}::INTEGER) - (SELECT born FROM {{people}} p WHERE p.person = e.person)"
_QUANTITIES: dict[Quantity, tuple[str, str]] = {
    "value": ("value", "a value"),
    "low": ("low", "a lower limit of normal"),
    "high": ("high", "an upper limit of normal"),
    "low_ratio": ("value / nullif(low, 0)", "a value, over its lower limit of normal,"),
    "high_ratio": ("value / nullif(high, 0)", "a value, over its upper limit of normal,"),
    "supply": ("supply", "a days' supply"),
    "quantity": ("quantity", "a quantity"),
    "refills": ("refills", "a number of refills"),
    "count": ("count", "a number of records"),
    "days": ("last_day - day + 1", "a length in days"),
    "age": (_AGE.format("day"), "an age"),
    "age_at_end": (_AGE.format("last_day"), "an age at the end"),
    "start": ("day", "a start"),
    "end": ("last_day", "an end"),
}
_NUMBER = r"([-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:e[-+]?\d+)?)"
_COMPARISON = re.compile(rf"(<=|>=|<>|!=|<|>|=) ?{_NUMBER}|(between|not between) {_NUMBER} and {_NUMBER}")
_DATES = range((datetime.date.min - EPOCH).days, (datetime.date.max - EPOCH).days + 1)


class Compare(Filter, frozen=True):
    """A date is its days from 1970. Numbers are compared in single precision, as sites keep them."""

    field: Quantity
    operator: Operator
    limits: tuple[Number, ...]

    def check(self) -> None:
        if len(self.limits) != 1 + ("between" in self.operator):
            raise StudyError(f"The comparison {self.operator!r} has the wrong number of limits.")
        if self.field in ("start", "end") and not all(int(each) in _DATES for each in self.limits):
            raise StudyError("A criterion compares with a date that does not exist.")

    def condition(self, scope: Scope) -> str:
        return self.of(_QUANTITIES[self.field][0].format(people="age" in self.field and scope.people()))

    @property
    def joins(self) -> int:
        return int("age" in self.field)

    def of(self, number: str) -> str:
        limits = " AND ".join(f"'{float(each)!r}'::DOUBLE::FLOAT" for each in self.limits)
        return f"try_cast({number} AS FLOAT) {self.operator} {limits}"

    def words(self, name: Naming) -> str:
        is_date = self.field in ("start", "end")
        limits = (
            EPOCH + datetime.timedelta(int(each)) if is_date else f"{each:.10g}" for each in self.limits
        )
        return f"with {_QUANTITIES[self.field][1]} {self.operator} {' and '.join(map(str, limits))}"

    def reads(self, named: Reads) -> Iterator[Read]:
        if self.field == "days":  # to know that it lasts so long, or no longer
            last = math.ceil(max(self.limits)) - (self.operator in ("<", ">="))
            yield Read(days=(0, min(max(last, 0), LONGEST_DAYS)), take="days")
        elif "end" in self.field:
            yield Read(days=(0, LONGEST_DAYS), take="days")
        elif self.field not in ("age", "start"):
            limit = self.field.removesuffix("_ratio")
            yield Read(fields=frozenset([limit] if limit == self.field else [limit, "value"]))


def comparison_of_value(text: str) -> Compare:
    """Of a text such as "< 15"."""
    if not (found := _COMPARISON.fullmatch(" ".join(text.lower().split()))):
        raise StudyError(
            f'`value = "{text[:100]}"` is not a comparison, such as "< 15", ">= 6.5" or "between 3 and 5".'
        )
    operator, *written = (each for each in found.groups() if each)
    limits = tuple(map(float, written))
    if sorted(limits) != [*limits] or max(map(abs, limits)) > 1e30:
        raise StudyError(f'`value = "{text[:100]}"` needs numbers of a usual size, with the smaller first.')
    return Compare(field="value", operator=operator.replace("!=", "<>"), limits=limits)  # type: ignore[arg-type]


class Value(Filter, frozen=True):
    """A value in a unit, or in others that are converted to it. Sites account for those in any other."""

    comparison: Compare
    unit: UnitId
    other_units: tuple[tuple[UnitId, Factor], ...] = ()
    ignored_units: tuple[UnitId, ...] = ()

    @property
    def _read(self) -> Read:
        units = {"unit": self.unit, "other_units": self.other_units, "ignored_units": self.ignored_units}
        return Read(take="latest", fields=frozenset(["value", "unit"]), **units)  # type: ignore[arg-type]

    def check(self) -> None:
        self.comparison.check()

    def condition(self, scope: Scope) -> str:
        factors = " ".join(
            f"WHEN {unit:d} THEN '{float(by)!r}'::DOUBLE" for unit, by in self._read.units.items()
        )
        return self.comparison.of(f"value * CASE unit {factors} END")

    def words(self, name: Naming) -> str:
        return self.comparison.words(name) + Lookback.units_in_words(self._read, name)

    def reads(self, named: Reads) -> Iterator[Read]:
        yield self._read


class Primary(Filter, frozen=True):
    """A condition whose status or type says that it was the primary diagnosis."""

    def condition(self, scope: Scope) -> str:
        return f"position = {PRIMARY}"

    def words(self, name: Naming) -> str:
        return "only as the primary diagnosis"

    def reads(self, named: Reads) -> Iterator[Read]:
        yield Read(fields=frozenset(["position"]))


class Listed(Filter, frozen=True):
    """A field holds one of these concepts. A blank one passes neither this test nor its opposite."""

    field: Literal["unit", "result", "type", "status", "concept", "sex"]
    ids: Annotated[ConceptIds, Meta(min_length=1, max_length=1000)]
    is_excluded: bool = False

    def condition(self, scope: Scope) -> str:
        field: str = self.field
        if field == "sex":
            field = f"(SELECT sex FROM {scope.people()} p WHERE p.person = e.person)"
        return f"{field} {'NOT ' * self.is_excluded}IN ({', '.join(f'{each:d}' for each in self.ids)})"

    @property
    def joins(self) -> int:
        return int(self.field == "sex")

    def words(self, name: Naming) -> str:
        which = f"a {self.field} other than" if self.is_excluded else f"the {self.field}"
        return f"with {which} {' or '.join(map(name, self.ids))}"

    def reads(self, named: Reads) -> Iterator[Read]:
        yield Read(fields=frozenset([self.field]), ids=self.ids)
