"""Formulas over a row's columns, as trees. `computing` gives them types and values."""

import re
from collections.abc import Iterator
from dataclasses import dataclass

from ..study.conditions import All, Condition, Constant, Not, Test

FUNCTIONS = {"abs": 1, "floor": 1, "sqrt": 1, "ln": 1, "coalesce": None, "least": None, "greatest": None}
"""With the number of arguments that each takes. None is two or more."""

_PLAIN_NAME = re.compile(r"[^\W\d][\w.]*")


@dataclass(frozen=True)
class ColumnReference:
    name: str


@dataclass(frozen=True)
class Operation:
    """The operator is one of + - * /, a comparison, or a function."""

    operator: str
    operands: tuple["Formula", ...]


Formula = ColumnReference | Operation | Condition | Constant
"""A condition counts as 1 where it holds, as 0 where it fails, and as a blank where it is unknown."""


@dataclass(frozen=True, kw_only=True)
class Computed(Test):
    """A test of a formula that is written in place. Its column is a derived one, named by `spelt`."""

    formula: Formula


def parts(formula: Formula) -> tuple[Formula, ...]:
    if isinstance(formula, Operation | All):
        return formula.operands
    if isinstance(formula, Not):
        return (formula.operand,)
    return (formula.formula,) if isinstance(formula, Computed) else ()


def is_nesting(formula: Formula) -> bool:
    """Whether it counts as a level. The three negations that spell `a OR NOT (b OR c)` do not."""
    match formula:
        case All() | Computed() | Not(Not(Not(Not()))):
            return True
    return False


def nodes(formula: Formula) -> Iterator[Formula]:
    yield formula
    for part in parts(formula):
        yield from nodes(part)


def names(formula: Formula) -> list[str]:
    """The columns that it reads directly, any of which may be derived."""
    if isinstance(formula, Condition):
        return [test.column for test in formula.tests()]
    if isinstance(formula, ColumnReference):
        return [formula.name]
    return [name for part in parts(formula) for name in names(part)]


def spelt(formula: Formula) -> str:
    """A canonical text for the formula, which no other formula has."""
    match formula:
        case ColumnReference(name):
            return name if _PLAIN_NAME.fullmatch(name) else _quoted(name, '"')
        case Operation(operator, operands) if operator in FUNCTIONS:
            return f"{operator}({', '.join(map(spelt, operands))})"
        case Operation(operator, operands):
            return f"({f' {operator} '.join(map(spelt, operands))})"
        case All(operands):
            return f"({' AND '.join(map(spelt, operands))})"
        case Not(operand):
            return f"(NOT {spelt(operand)})"
        case Test(column, operator, constants):
            subject = column if isinstance(formula, Computed) else spelt(ColumnReference(column))
            return f"({subject} {' '.join([operator, *map(spelt, constants)])})"
        case str():
            return _quoted(formula, "'")
    return repr(formula).removesuffix(".0")


def _quoted(text: str, mark: str) -> str:
    return mark + text.replace(mark, 2 * mark) + mark
