"""An upper bound on the size of a site's cohort, from its standing profile alone.

A condition on one column is evaluated on one value from each cell of the tally. Conditions on several are
joined by the Fréchet bounds, which hold for any dependence, and an AND is then tightened by the counts of
pairs. See journal/cohort-bounds.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import combinations, product
from typing import NamedTuple

import numpy as np

from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.description import Kind
from fedeffect.messages.cohort.pairs import Counts, Indicator, Pairs
from fedeffect.messages.cohort.standing import ColumnProfile, StandingProfile, Tally
from fedeffect.study.codes import among
from fedeffect.study.conditions import All, Condition, Mask, Not, Truth, conjuncts
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.model import Question
from fedeffect.study.roles import condition_of
from fedeffect.study.table import Labels, Values, to_precision

_ANY = 2**62  # stands for no bound
_MOST_PAIRED = 6  # only an AND's narrowest terms are paired: a judgement, which bounds the time

_Cover = list[tuple[int | None, int]]
"""Signed indicators, whose sum is 1 where a condition holds and never negative. None is the whole table."""


class _Most(NamedTuple):
    """Upper bounds on the rows for which a condition is true, false, not true and not false.

    The last two include the rows for which a blank leaves it unknown.
    """

    holds: int = _ANY
    fails: int = _ANY
    not_holds: int = _ANY
    not_fails: int = _ANY

    @classmethod
    def of(cls, truth: Truth, most: Callable[[Mask], int]) -> "_Most":
        return cls(*map(most, (truth.holds, (~truth).holds, ~truth.holds, ~(~truth).holds)))


def most_rows(
    question: Question,
    profile: StandingProfile,
    table_rows: int,
    pairs: Callable[[], Pairs | None] = lambda: None,
) -> int:
    """An upper bound on the rows that the study would keep. `table_rows` may have been rounded down.

    The pairs are not read where the tallies give the cohort's size as closely as a pair's count would.
    """
    whole = eligible = min(
        (_up(each.tally, each.tally.rows) for each in profile.values()), default=table_rows
    )
    if question.cohort:
        most = _most(cohort := condition_of(question, question.cohort), profile)
        is_loose = len(cohort.columns()) > 1 and most.holds > 1.06 * (whole - most.not_holds)
        eligible = (
            _most(cohort, profile, found.counts()).holds if is_loose and (found := pairs()) else most.holds
        )
    return max(0, min(whole, eligible, sum(_most(condition_of(question, question.treatment), profile)[:2])))


def least_share(condition: Condition, profile: StandingProfile) -> float:
    """A lower bound on the share of the table's rows that meet the condition, give or take the noise."""
    rows, most = _likely(condition, profile)
    return max(1 - most.not_holds / max(rows, 1), 0.0)


def _likely(condition: Condition, profile: StandingProfile) -> tuple[int, _Most]:
    """The table's rows and the condition's bounds, less the noise's mean."""
    profile = {name: ColumnProfile(each.description, each.tally.likely()) for name, each in profile.items()}
    rows = max((each.tally.rows * each.tally.step for each in profile.values()), default=0)
    return rows, _most(condition, profile)


def bounding_columns(question: Question) -> set[str]:
    """The columns whose profiles `most_rows` reads."""
    return {
        name
        for text in (question.cohort, question.treatment)
        if text
        for name in condition_of(question, text).columns()
    }


def _most(condition: Condition, profile: StandingProfile, counts: Counts | None = None) -> _Most:
    if len(columns := condition.columns()) == 1:
        return _of_column(condition, columns[0], profile.get(columns[0]))
    if isinstance(condition, Not):
        inner = _most(condition.operand, profile, counts)
        return _Most(inner.fails, inner.holds, inner.not_fails, inner.not_holds)
    alike: dict[tuple[str, ...] | int, list[Condition]] = defaultdict(list)
    for place, operand in enumerate(conjuncts(condition)):
        alike[operand.columns() if len(operand.columns()) == 1 else place].append(operand)
    parts = [All(tuple(group)) if len(group) > 1 else group[0] for group in alike.values()]
    holds, fails, not_holds, not_fails = zip(*(_most(part, profile, counts) for part in parts), strict=True)
    narrowest = [part for _, part in sorted(zip(holds, parts, strict=True), key=lambda pair: pair[0])]
    joint = _jointly(narrowest[:_MOST_PAIRED], profile, counts) if counts else _ANY
    return _Most(min(*holds, joint), min(sum(fails), _ANY), min(sum(not_holds), _ANY), min(not_fails))


def _jointly(parts: Sequence[Condition], profile: StandingProfile, counts: Counts) -> int:
    """An upper bound on the rows that meet all the parts: the least over each two of them.

    The product of two covers is a signed sum of pair counts.
    """
    covers = [list(_covers(part, profile, counts.pairs.indicators)) for part in parts]
    sums = (
        sum(a * b * counts.rows(i, j)[a * b > 0] for i, a in first for j, b in second)
        for one, other in combinations(covers, 2)
        for first, second in product(one, other)
    )
    return int(min([_ANY, *sums]))


def _covers(
    condition: Condition, profile: StandingProfile, indicators: Sequence[Indicator]
) -> Iterator[_Cover]:
    """Up to two covers of a one-column condition.

    One is the smallest indicators that together hold all of its rows. The other is the whole table, less the
    largest indicators that hold none of them.
    """
    column, *others = condition.columns()
    if others or column not in profile:
        return
    values: Values
    try:
        if profile[column].description.kind == Kind.TEXT:
            values, by_name = _kinds_of_text(condition, profile[column].tally)
        else:
            values, by_name = _kinds_of_number(condition, profile[column].tally), True
        holds = condition.evaluate({column: values}).holds
        families = defaultdict(list)  # of nested indicators. Those of different families share no row
        for place, each in enumerate(indicators):
            if each.column == column and by_name:
                families[each.test, each.test == "=" and each.value].append(
                    (place, np.asarray(each.among(values)))
                )
    except ValueError:
        return
    inside: _Cover = []
    outside: _Cover = [(None, 1)]
    uncovered = holds.copy()
    for family in families.values():
        family.sort(key=lambda member: int(member[1].sum()))
        if (wanted := holds & family[-1][1]).any():
            inside += [(place, 1) for place, marks in family if marks[wanted].all()][:1]
            uncovered &= ~wanted
        outside += [(place, -1) for place, marks in family if not (marks & holds).any()][-1:]
    yield from ([inside] if by_name and not uncovered.any() else []) + [outside]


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


def _kinds_of_number(condition: Condition, tally: Tally) -> Floats:
    """A value in every stretch over which neither the condition nor the tally changes, and then a blank."""
    tests, temporal = list(condition.tests()), TEMPORAL.get(tally.temporal or "")
    if any(test.operator == "flag" for test in tests):  # any other value makes the site refuse
        return np.array([0.0, 1.0, np.nan])
    written = [constant for test in tests for constant in test.constants]
    constants = (
        [temporal.parse(str(c)) for c in written] if temporal else to_precision([*map(float, written)])
    )
    points = np.unique([0.0, *tally.cuts, *map(float, constants)])
    values = np.r_[np.nextafter(points, -np.inf), points, np.nextafter(points, np.inf), np.nan]
    return values.view(temporal or np.ndarray)


def _kinds_of_text(condition: Condition, tally: Tally) -> tuple[Labels, bool]:
    """Each level that is named or listed, and then a blank; and whether the condition only compares names.

    If so, a level longer than any other comes before the blank, and stands for all the rest.
    """
    tests = list(condition.tests())
    listed = {constant for test in tests for constant in test.constants if isinstance(constant, str)}
    if {*among(listed, tuple(sorted(tally.levels)))} != listed:
        raise ValueError("Whether '038.9' matches 38.9 depends on levels that the site has not named.")
    levels = sorted({*tally.levels, *listed})
    by_name = all(
        test.operator in ("=", "in", "blank") and listed.issuperset(test.constants) for test in tests
    )
    stranger = [max(levels, key=len, default="") + "?"] * by_name
    return Labels(np.r_[: len(levels) + by_name, -1].astype(np.int32), (*levels, *stranger)), by_name


def _of_numbers(condition: Condition, column: str, tally: Tally) -> _Most:
    """Bounds for a condition on a number.

    The cuts make cells: below the first, at it, above it, and so on.
    """
    values = _kinds_of_number(condition, tally)
    cells = np.searchsorted(tally.cuts, values[:-1], "left") + np.searchsorted(
        tally.cuts, values[:-1], "right"
    )
    truth = condition.evaluate({column: values})
    least_before = [0, *(tally.least(steps) for steps in tally.running)]
    most_through = [
        *(_up(tally, steps) for steps in tally.running),
        _up(tally, tally.rows) - tally.least(tally.blank),
    ]

    def most(marked: Mask) -> int:
        """Adjacent cells are counted together, so that a range suffers rounding only at its ends."""
        possible = set(cells[marked[:-1]].tolist())
        rows = sum(most_through[cell] for cell in possible if cell + 1 not in possible)
        rows -= sum(least_before[cell] for cell in possible if cell - 1 not in possible)
        return rows + _up(tally, tally.blank) * bool(marked[-1])

    return _Most.of(truth, most)


def _of_text(condition: Condition, column: str, tally: Tally) -> _Most:
    labels, by_name = _kinds_of_text(condition, tally)
    levels, truth = labels.levels[: len(labels.levels) - by_name], condition.evaluate({column: labels})

    def most(marked: Mask) -> int:
        inside = dict(zip(levels, marked.tolist(), strict=False))
        rows = [tally.levels.get(level, tally.rarer) for level in levels if inside[level]]
        rows += [tally.blank] * bool(marked[-1])
        outside = sum(tally.least(steps) for level, steps in tally.levels.items() if not inside[level])
        rest = _up(tally, tally.rows) - outside - tally.least(tally.blank) * (not marked[-1])
        return (
            max(rest, 0) if not by_name or marked[-2] else min(rest, sum(_up(tally, steps) for steps in rows))
        )

    return _Most.of(truth, most)
