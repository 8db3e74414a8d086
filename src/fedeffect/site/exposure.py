"""How much a set of studies, read together, tells of any one patient's value in a column.

Each study gives noisy sums over groups of patients. A reader who knows who is in each group, but not the
other patients' values, can do no better than regression on those sums. A patient's exposure is the squared
z-score that this regression gives to a change in their value. It is large only if the groups can be added
and subtracted to leave that patient nearly alone, often enough for the noise to average out.

Nothing here reaches a summary, so it may use floating-point BLAS.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.cohort.selection import first_rows
from fedeffect.study.conditions import All, ColumnMismatch, Condition, Mask, Not
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.roles import measures
from fedeffect.study.table import Table, read_columns, spans

_OTHERS_VARIANCE = 0.16
"""Of another patient's unknown value: that of an outcome which one patient in five has."""
_SUBGROUP_SHARE = 0.25
"""Of what a study spends, the most that one subgroup's sums carry."""
_MEMBER_SHARE = 0.5
"""The same for who is in a group, which moves its count, and its total only if the patient had the event."""
_SUBTRACTED_SHARE = 0.8
"""A sum over a whole group tells only by subtraction, which the counts' noise and the refitted models blur
further. It is the most that a reader was measured to get; see journal/privacy-budget.md."""
_BLOCK_ROWS = 16_384


class _Group(NamedTuple):
    """The patients whose value in some column can move one sum."""

    within: tuple[str, ...]  # conditions that all hold
    reader: str | None  # the condition through which the column is read, or None if it is summed as it is


def exposure(
    column: str,
    studies: Iterable[tuple[Question, float]],
    table: Table,
    min_cell: int,
    checkpoint: Callable[[], None],
) -> float:
    """The most exposed patient's. Each study comes with its mu squared: the exposure of one who is alone."""
    spent: dict[_Group, float] = defaultdict(float)
    for question, cost in studies:
        for group, share in _groups(question).get(column, {}).items():
            spent[group] += cost * share

    def blocks(groups: Sequence[_Group]) -> Iterator[NDArray[np.float32]]:
        for span in spans(table, _BLOCK_ROWS):
            checkpoint()
            yield np.array(list(map(_members(table, column, *span), groups)), np.float32)

    sizes = np.zeros(len(spent))
    for inside in blocks([_Group(group.within, None) for group in spent]):
        if ((sizes := sizes + inside.sum(axis=-1)) >= min_cell).all():
            break
    if not (released := [group for group, size in zip(spent, sizes, strict=True) if size >= min_cell]):
        return 0.0
    covariance = np.diag([1 / spent[group] for group in released])
    for inside in blocks(released):
        covariance += _OTHERS_VARIANCE * (inside @ inside.T).astype(np.float64)
    whitener = np.linalg.inv(np.linalg.cholesky(covariance)).astype(np.float32)
    largest = max(float(np.square(whitener @ inside).sum(axis=0).max()) for inside in blocks(released))
    # The covariance holds the patient's own variance too, which the Sherman-Morrison formula takes out.
    return largest / max(1 - _OTHERS_VARIANCE * largest, 1e-6)


def columns_read(question: Question) -> frozenset[str]:
    """By its conditions and its outcomes."""
    return frozenset(_groups(question))


def _groups(question: Question) -> dict[str, dict[_Group, float]]:
    """For each column, the groups that sum it, each with the share of the study's cost that it carries."""
    cohort = (question.cohort,) if question.cohort else ()
    arms = [((*cohort, arm), 1.0) for arm in (question.treatment, f"NOT ({question.treatment})")]
    cells = arms + [((*cohort, text), _SUBGROUP_SHARE) for text in question.subgroups.values()]
    outcomes = [question.outcome] * (question.outcome_type != "continuous")
    outcomes += [question.follow_up.competing] if question.follow_up and question.follow_up.competing else []
    read = [(text, *cell) for text in outcomes for cell in cells]
    read += [(text, *arm) for text in question.negative_controls for arm in arms]
    read += [(text, cohort, _MEMBER_SHARE * _SUBGROUP_SHARE) for text in question.subgroups.values()]
    read += [(text, (), _MEMBER_SHARE) for text in cohort] + [(question.treatment, cohort, _MEMBER_SHARE)]
    found = [
        (column, _Group(within, None), share) for _, column in measures(question) for within, share in cells
    ]
    for text, within, share in read:
        columns = parse_condition(text).columns()
        found += [(column, _Group(within, text if len(columns) > 1 else None), share) for column in columns]
    groups: dict[str, dict[_Group, float]] = defaultdict(dict)
    for column, group, share in found:
        share *= 1.0 if group.reader else _SUBTRACTED_SHARE
        groups[column][group] = max(groups[column].get(group, 0.0), share)
    return groups


def _members(table: Table, column: str, start: int, stop: int) -> Callable[[_Group], Mask]:
    """For one block of rows, which patients a group holds."""
    firsts = np.flatnonzero(first_rows(table.keys(start, stop)))
    nobody = np.zeros(stop - start, bool)

    @cache
    def holds(condition: Condition) -> Mask:
        if table.kinds.keys() >= set(condition.columns()):
            with suppress(ColumnMismatch):  # the column may have changed since an earlier study
                return condition.evaluate(read_columns(table, condition.columns(), start, stop)).holds
        return nobody

    def bounds(condition: Condition) -> tuple[Mask, Mask]:
        """Where the condition holds whatever the column's value, and where it may hold."""
        if column not in condition.columns():
            return holds(condition), holds(condition)
        if isinstance(condition, Not):
            surely, perhaps = bounds(condition.operand)
            return ~perhaps, ~surely
        if isinstance(condition, All):
            surely, perhaps = np.all([bounds(operand) for operand in condition.operands], axis=0)
            return surely, perhaps
        return nobody, ~nobody

    def members(group: _Group) -> Mask:
        rows = ~nobody
        for text in group.within:
            rows = rows & holds(parse_condition(text))
        if group.reader:
            surely, perhaps = bounds(parse_condition(group.reader))
            rows = rows & perhaps & ~surely
        return rows if len(firsts) == len(rows) else np.logical_or.reduceat(rows, firsts)

    return members
