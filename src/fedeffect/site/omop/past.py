"""Lets the privacy budget read earlier studies, each of which had a table of its own, beside a new one.

Analysts name their own columns, so two columns count as one if their concept sets have a concept in common.
Only the new cohort's patients are read. Leaving out others, who would hide them, is the cautious error.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import cache

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.omop.manifest import Unusable
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.exact.message import canonical_json
from fedeffect.exact.random import Keys
from fedeffect.site.access.groups import Asked, Counts
from fedeffect.study.grammar import renamed
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.roles import uses
from fedeffect.study.table import Labels, Listed, Values


class WithPastCohorts:
    """A cohort, with the columns of earlier ones under other names. They are blank for a new patient."""

    def __init__(self, cohort: StoredCohort, find: Callable[[Design], StoredCohort]) -> None:
        self._cohort = cohort
        self._find = find
        self._found: dict[bytes, StoredCohort | None] = {}
        self._borrowed: dict[str, tuple[StoredCohort, str]] = {}
        self._keys = cache(lambda past: past.keys(0, past.rows))
        self.rows = cohort.rows
        self.kinds = dict(cohort.kinds)

    def aligned(self, asked: Asked, column: str) -> Iterator[Asked]:
        """An earlier study as a study of this table: once for each of its columns that counts as `column`."""
        question = asked.question if isinstance(asked, Counts) else asked
        past = self._past(design_of(question))
        if past is None:
            return
        names = {name: f"past_{past.version[:16]}_{name}" for _, name in uses(question)}
        for name, other in names.items():
            if name in past.kinds:
                self.kinds[other] = past.kinds[name]
                self._borrowed[other] = past, name
        for name in names:
            if _is_akin(past, name, self._cohort, column):
                yield _renamed(asked, names | {name: column})

    def keys(self, start: int, stop: int) -> Keys:
        return self._cohort.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        if column not in self._borrowed:
            return self._cohort.read(column, start, stop)
        past, name = self._borrowed[column]
        _, here, there = np.intersect1d(self.keys(start, stop), self._keys(past), True, return_indices=True)
        first = int(there[0]) if len(there) else 0
        values = past.read(name, first, int(there.max(initial=-1)) + 1)[there - first]
        rows = min(stop, self.rows) - start
        if isinstance(values, Labels):
            codes = np.full(rows, -1, np.int32)
            codes[here] = values.codes
            return Labels(codes, values.levels)
        numbers = np.full(rows, np.nan)
        numbers[here] = values
        return numbers

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return None

    def listed(self, column: str) -> Listed | None:
        return None

    def _past(self, design: Design) -> StoredCohort | None:
        """None if the cohort is gone, and can no longer be compiled."""
        key = canonical_json(design)
        if key not in self._found:
            try:
                self._found[key] = self._find(design)
            except Unusable:
                self._found[key] = None
        return self._found[key]


def _is_akin(past: StoredCohort, earlier: str, cohort: StoredCohort, column: str) -> bool:
    theirs = _meaning(past.manifest.design, earlier)
    ours = _meaning(cohort.manifest.design, column)
    if theirs is None or ours is None:
        return earlier == column and theirs == ours
    return theirs[0] == ours[0] and bool(np.isin(past.members(theirs[1]), cohort.members(ours[1])).any())


def _meaning(design: Design, column: str) -> tuple[str, str] | None:
    """What the column says, and of which concept set. None for one that has its name in every design."""
    if column in design.lookbacks:
        return "history", design.lookbacks[column].concepts
    if column in design.outcomes:
        return "event", column
    if column in design.concepts:
        return "history", column
    if column == columns.NO_PRIOR_OUTCOME:
        return "history", design.outcomes[0]
    for outcome in design.outcomes:
        if column in (columns.prior(outcome), columns.days_to(outcome)):
            return "history" if column == columns.prior(outcome) else "time", outcome
    return None


def _renamed(asked: Asked, names: Mapping[str, str]) -> Asked:
    def each(texts: tuple[str, ...]) -> tuple[str, ...]:
        return tuple(renamed(text, names) for text in texts)

    if isinstance(asked, Counts):
        cells = tuple(cell._replace(subgroup=renamed(cell.subgroup, names)) for cell in asked.cells)
        question = _renamed(asked.question, names)
        assert isinstance(question, Question)
        return Counts(question, each(asked.conditions), each(asked.columns), cells, each(asked.described))
    plan = asked.follow_up
    assert plan and plan.competing and asked.cohort
    started = plan.treatment_time and names[plan.treatment_time]
    times = {names[outcome]: names[time] for outcome, time in (plan.times or {}).items()}
    return Question(
        treatment=names[asked.treatment],
        outcome=names[asked.outcome],
        outcome_type=asked.outcome_type,
        covariates=each(asked.covariates),
        cohort=renamed(asked.cohort, names),
        negative_controls=each(asked.negative_controls),
        subgroups={name: renamed(text, names) for name, text in asked.subgroups.items()},
        secondary_outcomes=each(asked.secondary_outcomes or ()) or UNSET,
        follow_up=replace(
            plan,
            times=times or UNSET,
            time=names[plan.time],
            competing=names[plan.competing],
            treatment_time=started,
        ),
        derived={name: renamed(text, names) for name, text in (asked.derived or {}).items()} or UNSET,
    )
