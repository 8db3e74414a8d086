"""A study's derived columns: those named in [derived], and those that its conditions write in place."""

import graphlib
import re
from collections.abc import Iterable, Iterator, Mapping

from fedeffect.study.conditions import All, Condition, Not, Test
from fedeffect.study.formulas import (
    ColumnReference,
    Computed,
    Formula,
    is_nesting,
    names,
    nodes,
    parts,
)
from fedeffect.study.grammar import MAX_STEPS, parse_formula
from fedeffect.study.model import IDENTIFIER, StudyError

# These limits are judgements: far above ordinary use, and low enough to bound a site's work for each row.
MAX_DERIVED = 100
MAX_CHAIN = 8  # derived columns, each of which reads the next
MAX_FULL_CHAIN = 32  # the same, with the formulas that are written in place
MAX_WRITTEN_TESTS, MAX_WRITTEN_DEPTH = 20_000, 64  # of a condition, with those that it names written out

Formulas = Mapping[str, Formula]
"""By the column's name. Each comes after those that it reads."""

_NAME = re.compile(r"[a-z_][a-z0-9_]{0,199}")
_WORDS = {"and", "or", "not", "in", "is", "null", "like", "between", "true", "false", IDENTIFIER}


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


def check_derived(named: Mapping[str, str], formulas: Formulas) -> None:
    if len(named) > MAX_DERIVED:
        raise StudyError(f"[derived] has {len(named):,} entries, but may have at most {MAX_DERIVED}.")
    for name in named:
        if not _NAME.fullmatch(name) or name in _WORDS:
            raise StudyError(
                f"{name[:100]!r} cannot name a derived column. Use letters, digits and underscores, and "
                f"neither {IDENTIFIER} nor a word of SQL."
            )
    steps: dict[str, int] = {}
    chain: dict[str, int] = {}
    full_chain: dict[str, int] = {}
    for name, formula in formulas.items():
        if not (read := names(formula)):
            raise StudyError(f"The derived column {name!r} reads no column.")
        inside = [*nodes(formula)]  # which holds the formulas that it writes in place
        leaves = (names(node)[0] for node in inside if isinstance(node, Test | ColumnReference))
        steps[name] = len(inside) + sum(steps[each] for each in leaves if each in named)
        chain[name] = (name in named) + max(chain.get(each, 0) for each in read)
        full_chain[name] = 1 + max(full_chain.get(each, 0) for each in read)
        if steps[name] > MAX_STEPS or chain[name] > MAX_CHAIN or full_chain[name] > MAX_FULL_CHAIN:
            raise StudyError(
                f"The derived column {name[:100]!r} is too long. With those that it reads, it may have "
                f"{MAX_STEPS:,} steps, and they may build on each other {MAX_CHAIN} deep, or "
                f"{MAX_FULL_CHAIN} with the tests of formulas in them."
            )


def check_written_out(conditions: Iterable[Condition], formulas: Formulas) -> None:
    """Measures each condition as `written_out` would give it, without building it."""
    sizes: dict[str, tuple[int, int]] = {}

    def size(condition: Formula) -> tuple[int, int]:
        if isinstance(condition, Test):
            return sizes.get(condition.column, (1, 0)) if _sign(condition) else (1, 0)
        tests, depths = zip(*map(size, parts(condition)), strict=True)
        return sum(tests), max(depths) + is_nesting(condition)

    for name, formula in formulas.items():
        if isinstance(formula, Condition):
            sizes[name] = size(formula)
    for tests, depth in map(size, conditions):
        if tests > MAX_WRITTEN_TESTS or depth > MAX_WRITTEN_DEPTH:
            raise StudyError(
                f"With the derived columns that it names written out, a condition may hold at most "
                f"{MAX_WRITTEN_TESTS:,} comparisons, nested {MAX_WRITTEN_DEPTH} deep. One has {tests:,}, "
                f"nested {depth} deep."
            )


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
    return next(each_written_out([condition], formulas))


def each_written_out(conditions: Iterable[Condition], formulas: Formulas) -> Iterator[Condition]:
    """They share each named condition, so together they are no larger than their text."""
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

    return map(write, conditions) if formulas else iter(conditions)


def _sign(test: Test) -> int:
    """1 if the test asks whether its column is true, -1 if whether it is false, and otherwise 0."""
    if test.operator == "flag" or (test.operator, test.constants) == ("=", (1,)):
        return 1
    return -((test.operator, test.constants) == ("=", (0,)))
