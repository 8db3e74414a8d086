"""A study's derived columns: those named in [derived], and those that its conditions write in place."""

import graphlib
from collections.abc import Iterable, Iterator, Mapping

from ..study.conditions import All, Condition, Not, Test
from ..study.formulas import (
    Computed,
    Formula,
    names,
    nodes,
)
from ..study.grammar import parse_formula
from ..study.model import StudyError

# These limits are judgements: far above ordinary use, and low enough to bound a site's work for each row.

Formulas = Mapping[str, Formula]
"""By the column's name. Each comes after those that it reads."""


def gather(named: Mapping[str, str], conditions: Iterable[Condition]) -> Formulas:
    found = {name: parse_formula(text) for name, text in sorted(named.items())}
    inside = [node for formula in (*found.values(), *conditions) for node in nodes(formula)]
    found |= {node.column: node.formula for node in inside if isinstance(node, Computed)}
    reads = {name: [read for read in names(formula) if read in found] for name, formula in found.items()}
    try:
        return {name: found[name] for name in graphlib.TopologicalSorter(reads).static_order()}
    except graphlib.CycleError as error:
        looped = min(name for name in error.args[1] if name in named)
        raise StudyError(
            f"The derived column {looped!r} is defined in terms of itself. Give it a name that no column has."
        ) from None


def behind(column: str, formulas: Formulas) -> Iterator[str]:
    """Every column that its values come from, derived or not, and lastly itself."""
    if column in formulas:
        for name in dict.fromkeys(names(formulas[column])):
            yield from behind(name, formulas)
    yield column


def sources(columns: Iterable[str], formulas: Formulas) -> set[str]:
    """The table's own columns behind these."""
    return {name for column in columns for name in behind(column, formulas) if name not in formulas}


def written_out(condition: Condition, formulas: Formulas) -> Condition:
    """With each named condition in place of its name, so that bounds and checks see what it tests."""
    done: dict[str, Condition] = {}

    def write(part: Condition) -> Condition:
        match part:
            case Not(operand):
                return Not(write(operand))
            case All(operands):
                return All(tuple(map(write, operands)))
            case Test(column) if isinstance(named := formulas.get(column), Condition) and _sign(part):
                done[column] = done.get(column) or write(named)
                return done[column] if _sign(part) > 0 else Not(done[column])
        return part

    return write(condition) if formulas else condition


def _sign(test: Test) -> int:
    """1 if the test asks whether its column is true, -1 if whether it is false, and otherwise 0."""
    if test.operator == "flag" or (test.operator, test.constants) == ("=", (1,)):
        return 1
    return -((test.operator, test.constants) == ("=", (0,)))
