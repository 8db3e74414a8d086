"""The table as it would be if every patient had the same outcome.

A group that is chosen by an outcome can be padded with patients whose outcome is thereby known:
`n <= 900 OR (died = 0 AND n > 3000)` is far from `n < 900`, yet their deaths differ by one patient's. Such a
group's sums are really taken over its *frames*: who would be in it if all had died, and who if none had.
The first frame here is `n <= 900`. Frames do not depend on who had the event, so comparing them in place of
the events lets no refusal give an outcome away.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.protocol import NotEstimable
from fedeffect.exact.random import Keys, mix
from fedeffect.study.conditions import Test
from fedeffect.study.model import Question
from fedeffect.study.roles import conditions
from fedeffect.study.table import Flagged, Kind, Table, Values, read_columns, spans

MOST_FRAMES = 64
"""Each costs a pass over the table."""

_CHOOSING = ("cohort", "treatment", "subgroup")


@dataclass(frozen=True)
class _Uniform:
    """A table in which every row has the `donor` row's values in some columns."""

    table: Table
    columns: Collection[str]
    donor: int

    @property
    def rows(self) -> int:
        return self.table.rows

    @property
    def kinds(self) -> Mapping[str, Kind]:
        return self.table.kinds

    def keys(self, start: int, stop: int) -> Keys:
        return self.table.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        if column not in self.columns:
            return self.table.read(column, start, stop)
        return self.table.read(column, self.donor, self.donor + 1)[np.zeros(stop - start, np.intp)]

    def flags(self, columns: Iterable[str], start: int, rows: NDArray[np.intp]) -> Flagged:
        return self.table.flags((name for name in columns if name not in self.columns), start, rows)


def choosing_columns(question: Question) -> set[str]:
    """Those that decide who is in a cohort, an arm or a subgroup."""
    return {column for role, each in conditions(question) if role in _CHOOSING for column in each.columns()}


def frame_tables(
    question: Question, table: Table, outcomes: Collection[str], checkpoint: Callable[[], None]
) -> list[Table]:
    """One for each way in which the table's patients answer a group's tests of the `outcomes` columns."""
    groups = _tests_by_group(question, outcomes)
    donors: set[int] = set()
    for tests in groups:
        seen = np.zeros(0, np.uint64)
        for start, stop in spans(table):
            checkpoint()
            answers = _answers(tests, table, start, stop)
            fresh = np.flatnonzero(~np.isin(answers, seen))
            new, first = np.unique(answers[fresh], return_index=True)
            seen = np.r_[seen, new]
            donors.update((start + fresh[first]).tolist())
            if len(donors) > MOST_FRAMES:
                raise NotEstimable("The study's groups are chosen by too many tests of outcome columns.")
    return [_Uniform(table, outcomes, donor) for donor in sorted(donors)]


def _tests_by_group(question: Question, outcomes: Collection[str]) -> set[tuple[Test, ...]]:
    """A subgroup that reads outcomes alone adds none: its frames are the cohort's, or empty."""
    common: list[Test] = []
    own: list[list[Test]] = [[]]
    for role, condition in conditions(question):
        tests = [test for test in condition.tests() if test.column in outcomes]
        if role in ("cohort", "treatment"):
            common += tests
        elif role == "subgroup" and any(column not in outcomes for column in condition.columns()):
            own.append(tests)
    plan = question.follow_up
    staying = [Test(plan.time, "<=", (plan.landmark or 0.0,))] if plan and plan.treatment_time else []
    return {(*common, *tests, *staying) for tests in own if common or tests}


def _answers(tests: tuple[Test, ...], table: Table, start: int, stop: int) -> Keys:
    """A hash of each row's answers: yes, no or unknown."""
    columns = read_columns(table, {test.column for test in tests}, start, stop)
    answers = np.zeros(stop - start, np.uint64)
    for test in tests:
        holds, known = test.evaluate(columns)
        answers = mix(answers + holds + known, 1)
    return answers
