"""How much a set of studies, read together, tells of any one patient's value in a column.

Each study gives noisy sums over groups of patients. A reader who knows who is in each group, but not the
other patients' values, can do no better than regression on those sums. A patient's exposure is the squared
z-score that this regression gives to a change in their value. It is large only if the groups can be added
and subtracted to leave that patient nearly alone, often enough for the noise to average out.

Nothing here reaches a summary, so it may use floating-point BLAS.
"""

import threading
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache, cached
from msgspec import UNSET
from numpy.typing import NDArray

from fedeffect.estimation.disclosure.counts import CRITERIA
from fedeffect.estimation.disclosure.table_one import PLAIN, WEIGHTED
from fedeffect.estimation.messages.cohort.criteria import criteria
from fedeffect.estimation.site.cohort.selection import first_rows
from fedeffect.site.access.influence import Influence
from fedeffect.study.conditions import Condition, Not
from fedeffect.study.derived import sources
from fedeffect.study.formulas import ColumnReference, Formula, names
from fedeffect.study.model import Question
from fedeffect.study.roles import condition_of, formulas, measures
from fedeffect.study.table import Table, spans

_OTHERS_VARIANCE = 0.16
"""Of another patient's unknown value: that of an outcome which one patient in five has."""
_SUBGROUP_SHARE = 0.25
"""Of what a study spends, the most that one subgroup's sums carry. Several divide it among them."""
_MEMBER_SHARE = 0.5
"""The same for who is in a group, which moves its count, and its total only if the patient had the event."""
_TABLE_SHARE = PLAIN.size + WEIGHTED.size
"""Who is in an arm also moves all of Table 1."""
_MOST_COVARIATE_SHARE, _COVARIATES_SHARE = 0.12, 0.7
"""What Table 1 tells of one covariate, and of them all; see journal/table-one.md."""
_SUBTRACTED_SHARE = 0.8
"""A sum over a whole group tells only by subtraction, which the counts' noise and the refitted models blur
further. It is the most that a reader was measured to get; see journal/privacy-budget.md."""
_BLOCK_ROWS = 16_384


class _Group(NamedTuple):
    """The patients whose value in some column can move one sum."""

    within: tuple[Condition, ...]  # all of them hold
    reader: (
        Condition | ColumnReference | None
    )  # through which the column is read, or None if it is summed as it is
    derived: tuple[tuple[str, Formula], ...]


def exposure(
    column: str,
    studies: Iterable[tuple[Question, float]],
    table: Table,
    min_cell: int,
    checkpoint: Callable[[], None],
    known: dict[Hashable, float] | None = None,
) -> float:
    """The most exposed patient's. Each study comes with its mu squared: the exposure of one who is alone.

    Columns that are summed over the same groups, as covariates are, share one result through `known`.
    """
    spent: dict[_Group, float] = defaultdict(float)
    for question, cost in studies:
        for group, share in _groups(question).get(column, {}).items():
            spent[group] += cost * share
    key = frozenset(spent.items()), any(group.reader for group in spent) and column
    known = {} if known is None else known
    if key not in known:
        known[key] = _largest(column, spent, table, min_cell, checkpoint)
    return known[key]


def _largest(
    column: str, spent: dict[_Group, float], table: Table, min_cell: int, checkpoint: Callable[[], None]
) -> float:
    def blocks() -> Iterator[Callable[[_Group], NDArray[Any]]]:
        for span in spans(table, _BLOCK_ROWS):
            checkpoint()
            yield _members(table, column, *span)

    lacking = dict.fromkeys(spent, min_cell)
    for members in blocks():
        left = {g: n - int(members(g._replace(reader=None))[0].sum()) for g, n in lacking.items()}
        if not (lacking := {group: short for group, short in left.items() if short > 0}):
            break
    if not (released := [group for group in spent if group not in lacking]):
        return 0.0
    covariance = np.diag([1 / spent[group] for group in released])
    for members in blocks():
        inside = np.array([members(group)[0] for group in released], np.float32)
        covariance += _OTHERS_VARIANCE * (inside @ inside.T).astype(np.float64)
    whitener = np.linalg.inv(np.linalg.cholesky(covariance)).astype(np.float32)
    largest = 0.0
    for members in blocks():
        moved = [members(group) for group in released]
        seen = whitener @ np.array([inside for inside, _ in moved], np.float32)
        # The covariance holds the patient's own variance too, which the Sherman-Morrison formula takes out.
        own = np.einsum("gp,gp->p", seen, seen)
        rest = np.maximum(1 - _OTHERS_VARIANCE * own, 1e-6)
        unseen = np.flatnonzero(np.any([inside != perhaps for inside, perhaps in moved], axis=0))
        most = whitener @ np.array([perhaps[unseen] for _, perhaps in moved], np.float32)
        shared = _OTHERS_VARIANCE * np.square((most * seen[:, unseen]).sum(axis=0)) / rest[unseen]
        largest = max(largest, (own / rest).max(), (np.square(most).sum(axis=0) + shared).max(initial=0))
    return float(largest)


def columns_read(question: Question) -> dict[str, float]:
    """Each with the most, of the study's cost, that it can add to a patient's exposure."""
    return {column: min(sum(groups.values()), 1.0) for column, groups in _groups(question).items()}


@cached(LRUCache(256), key=repr, lock=threading.Lock())
def _groups(question: Question) -> dict[str, dict[_Group, float]]:
    """For each column, the groups that sum it, each with the share of the study's cost that it carries."""
    derived = formulas(question)
    parsed = partial(condition_of, question)
    cohort = (parsed(question.cohort),) if question.cohort else ()
    treated, subgroups = parsed(question.treatment), [*map(parsed, question.subgroups.values())]
    arms = [((*cohort, arm), 1.0) for arm in (treated, Not(treated))]
    each_subgroup = _SUBGROUP_SHARE * min(2 / max(len(subgroups), 1), 1.0)
    cells = arms + [((*cohort, subgroup), each_subgroup) for subgroup in subgroups]
    outcomes = [question.outcome] * (question.outcome_type != "continuous")
    outcomes += [question.follow_up.competing] if question.follow_up and question.follow_up.competing else []
    read: list[tuple[Condition | ColumnReference, tuple[Condition, ...], float]] = []
    read += [(parsed(text), *cell) for text in outcomes for cell in cells]
    read += [(ColumnReference(name), *cell) for _, name in measures(question) for cell in cells]
    read += [(parsed(text), *arm) for text in question.negative_controls for arm in arms]
    member, terms = (
        _MEMBER_SHARE + _TABLE_SHARE * bool(question.covariates),
        [*map(parsed, criteria(question))],
    )
    read += [(each, (), member) for each in cohort] + [(treated, cohort, member)]
    read += [(term, tuple(terms[:at]), CRITERIA.size) for at, term in enumerate(terms)]
    described = min(_MOST_COVARIATE_SHARE, _COVARIATES_SHARE / max(len(question.covariates), 1))
    read += [(ColumnReference(name), within, described) for name in question.covariates for within, _ in arms]
    # A derived covariate can be written for one patient, as a subgroup can.
    marks: list[Condition | ColumnReference] = [
        *subgroups,
        *(ColumnReference(name) for name in question.described if name in derived),
    ]
    read += [(each, cohort, _MEMBER_SHARE * _SUBGROUP_SHARE) for each in marks]
    groups: dict[str, dict[_Group, float]] = defaultdict(dict)
    for reader, within, share in read:
        columns = sources(names(reader), derived)
        is_plain = len(columns) == 1 and derived.keys().isdisjoint(names(reader))
        group = _Group(within, None if is_plain else reader, tuple(derived.items()))
        # Cohorts that share their models leave no refitting to blur a subtraction.
        share *= _SUBTRACTED_SHARE if is_plain and question.fit_cohort is UNSET else 1.0
        for column in columns:
            groups[column][group] = max(groups[column].get(group, 0.0), share)
    return groups


def _members(table: Table, column: str, start: int, stop: int) -> Callable[[_Group], NDArray[Any]]:
    """For one block of rows, how far each patient can move a group's sum, from 0 to 1; see
    `Influence.over`."""
    firsts = np.flatnonzero(first_rows(table.keys(start, stop)))

    @cache
    def influence(derived: tuple[tuple[str, Formula], ...]) -> Influence:
        return Influence(table, dict(derived), column, start, stop)

    def members(group: _Group) -> NDArray[Any]:
        rows, block = np.ones(stop - start, bool), influence(group.derived)
        for condition in group.within:
            rows = rows & block.holds(condition)
        moved = block.over(group.reader, rows) if group.reader else np.array([rows, rows])
        return moved if len(firsts) == len(rows) else np.maximum.reduceat(moved, firsts, axis=1)

    return members
