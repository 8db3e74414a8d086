"""The most rows that a site's cohort can have, from its standing profile alone.

A condition on one column is tried on every kind of value that the tally counts apart. The profile does not
say how columns vary together, so conditions on several are joined by bounds that hold for any dependence.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from fedeffect.estimation.cohort.description import Kind
from fedeffect.estimation.cohort.standing import ColumnProfile, StandingProfile, Tally
from fedeffect.study.conditions import All, Condition, Mask, Not, Truth
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, to_precision

_ANY = 2**62


class _Most(NamedTuple):
    """The most rows for which a condition holds, for which it fails, and for which each is not so."""

    holds: int = _ANY
    fails: int = _ANY
    not_holds: int = _ANY
    not_fails: int = _ANY

    @classmethod
    def of(cls, truth: Truth, most: Callable[[Mask], int]) -> "_Most":
        return cls(*map(most, (truth.holds, (~truth).holds, ~truth.holds, ~(~truth).holds)))


def most_rows(question: Question, profile: StandingProfile, table_rows: int) -> int:
    """Never fewer than the rows that the study would keep. `table_rows` may have been rounded down."""
    whole = min((_up(each.tally, each.tally.rows) for each in profile.values()), default=table_rows)
    eligible = _most(parse_condition(question.cohort), profile).holds if question.cohort else whole
    return max(0, min(whole, eligible, sum(_most(parse_condition(question.treatment), profile)[:2])))


def least_share(question: Question, profile: StandingProfile) -> float:
    """Of the table's rows, for which the cohort's condition holds."""
    if not question.cohort or not profile:
        return float(not question.cohort)
    rows = max(each.tally.rows * each.tally.step for each in profile.values())
    return max(1 - _most(parse_condition(question.cohort), profile).not_holds / max(rows, 1), 0.0)


def bounding_columns(question: Question) -> set[str]:
    """Those whose profiles `most_rows` reads."""
    return {
        name
        for text in (question.cohort, question.treatment)
        if text
        for name in parse_condition(text).columns()
    }


def _most(condition: Condition, profile: StandingProfile) -> _Most:
    if len(columns := condition.columns()) == 1:
        return _of_column(condition, columns[0], profile.get(columns[0]))
    if isinstance(condition, Not):
        inner = _most(condition.operand, profile)
        return _Most(inner.fails, inner.holds, inner.not_fails, inner.not_holds)
    alike: dict[tuple[str, ...] | int, list[Condition]] = defaultdict(list)
    for place, operand in enumerate(_conjuncts(condition)):
        alike[operand.columns() if len(operand.columns()) == 1 else place].append(operand)
    parts = [_most(All(tuple(group)) if len(group) > 1 else group[0], profile) for group in alike.values()]
    holds, fails, not_holds, not_fails = zip(*parts, strict=True)
    return _Most(min(holds), min(sum(fails), _ANY), min(sum(not_holds), _ANY), min(not_fails))


def _conjuncts(condition: Condition) -> Iterator[Condition]:
    if isinstance(condition, All):
        for operand in condition.operands:
            yield from _conjuncts(operand)
    elif isinstance(condition, Not) and isinstance(condition.operand, Not):
        yield from _conjuncts(condition.operand.operand)
    else:
        yield condition


def _of_column(condition: Condition, column: str, profile: ColumnProfile | None) -> _Most:
    if profile is None:
        return _Most()
    count = _of_text if profile.description.kind == Kind.TEXT else _of_numbers
    try:
        return count(condition, column, profile.tally)
    except ValueError:  # the site would refuse the study, and then counts with its whole table
        return _Most()


def _up(tally: Tally, steps: int) -> int:
    return (steps + 1) * tally.step - 1


def _of_numbers(condition: Condition, column: str, tally: Tally) -> _Most:
    """The cuts part the line into cells: below the first, at it, between it and the next, and so on."""
    tests, temporal = list(condition.tests()), TEMPORAL.get(tally.temporal or "")
    if any(test.operator == "flag" for test in tests):  # any other value makes the site refuse
        values = np.array([0.0, 1.0])
    else:
        written = [constant for test in tests for constant in test.constants]
        constants = (
            [temporal.parse(str(c)) for c in written] if temporal else to_precision([*map(float, written)])
        )
        points = np.unique([0.0, *tally.cuts, *map(float, constants)])
        values = np.r_[np.nextafter(points, -np.inf), points, np.nextafter(points, np.inf)]
    cells = np.searchsorted(tally.cuts, values, "left") + np.searchsorted(tally.cuts, values, "right")
    truth = condition.evaluate({column: np.append(values, np.nan).view(temporal or np.ndarray)})
    least_before = np.array([0, *tally.running]) * tally.step
    filled = _up(tally, tally.rows) - tally.blank * tally.step
    most_through = np.array([*(_up(tally, steps) for steps in tally.running), filled])

    def most(marked: Mask) -> int:
        """A run of cells is counted as a whole, so that rounding costs once."""
        possible = np.zeros(len(most_through) + 2, int)
        possible[1 + cells[marked[:-1]]] = 1
        starts, stops = (np.flatnonzero(np.diff(possible) == edge) for edge in (1, -1))
        rows = np.maximum(most_through[stops - 1] - least_before[starts], 0).sum()
        return int(rows) + _up(tally, tally.blank) * bool(marked[-1])

    return _Most.of(truth, most)


def _of_text(condition: Condition, column: str, tally: Tally) -> _Most:
    tests = list(condition.tests())
    listed = {constant for test in tests for constant in test.constants if isinstance(constant, str)}
    levels = sorted({*tally.levels, *listed})
    by_name = all(
        test.operator in ("=", "in", "blank") and listed.issuperset(test.constants) for test in tests
    )
    # Where only names are compared, a level longer than any other stands for all that are not named.
    stranger = [max(levels, key=len, default="") + "?"] * by_name
    labels = Labels(np.r_[: len(levels) + by_name, -1].astype(np.int32), (*levels, *stranger))
    truth = condition.evaluate({column: labels})

    def most(marked: Mask) -> int:
        inside = dict(zip(levels, marked.tolist(), strict=False))
        rows = [tally.levels.get(level, tally.rarer) for level in levels if inside[level]]
        rows += [tally.blank] * bool(marked[-1])
        outside = sum(steps for level, steps in tally.levels.items() if not inside[level])
        rest = _up(tally, tally.rows) - (outside + tally.blank * (not marked[-1])) * tally.step
        return (
            max(rest, 0) if not by_name or marked[-2] else min(rest, sum(_up(tally, steps) for steps in rows))
        )

    return _Most.of(truth, most)
