"""How much a set of studies, read together, tells of any one patient's value in a column.

Each study gives noisy sums over groups of patients. A reader who knows who is in each group, but not the
other patients' values, can do no better than regression on those sums. A patient's exposure is the squared
z-score that this regression gives to a change in their value. It is large only if the groups can be added
and subtracted to leave that patient nearly alone, often enough for the noise to average out.

Nothing here reaches a summary, so it may use floating-point BLAS.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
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
_BLOCK_ROWS = 16_384


class _Group(NamedTuple):
    """The patients whose value in some column can move one sum."""

    within: tuple[str, ...]  # conditions that all hold
    reader: str | None  # the condition through which the column is read, or None if it is summed as it is


def exposures(
    studies: Iterable[tuple[Question, float]], table: Table, checkpoint: Callable[[], None]
) -> dict[str, float]:
    """For each column that the studies' conditions or outcomes read, the most exposed patient's exposure.

    Each study comes with its mu squared, which is the exposure of a patient who is alone in its sums.
    """
    spent: dict[str, Counter[_Group]] = defaultdict(Counter)
    for question, cost in studies:
        for column, group, share in _groups(question):
            spent[column].update({group: cost * share})

    def blocks() -> Iterator[tuple[str, NDArray[np.float32]]]:
        for span in spans(table, _BLOCK_ROWS):
            checkpoint()
            members = _members(table, *span)
            for column, groups in spent.items():
                inside = np.array([members(column, group) for group in groups])
                yield column, inside[:, inside.any(axis=0)].astype(np.float32)

    covariances = {column: np.diag(1 / np.array(list(groups.values()))) for column, groups in spent.items()}
    for column, inside in blocks():
        covariances[column] += _OTHERS_VARIANCE * (inside @ inside.T).astype(np.float64)
    whiteners = {column: np.linalg.inv(np.linalg.cholesky(each)) for column, each in covariances.items()}
    largest = dict.fromkeys(spent, 0.0)
    for column, inside in blocks():
        whitened = whiteners[column].astype(np.float32) @ inside
        largest[column] = max(largest[column], float((whitened * whitened).sum(axis=0).max(initial=0.0)))
    # The covariances hold the patient's own variance too, which the Sherman-Morrison formula takes out.
    return {column: value / max(1 - _OTHERS_VARIANCE * value, 1e-6) for column, value in largest.items()}


def columns_read(question: Question) -> set[str]:
    return {column for column, _, _ in _groups(question)}


def _groups(question: Question) -> Iterator[tuple[str, _Group, float]]:
    """Each column with each group that sums it, and the share of the study's cost that the sum carries."""
    cohort = (question.cohort,) if question.cohort else ()
    arms = [(*cohort, arm) for arm in (question.treatment, f"NOT ({question.treatment})")]
    cells = [(arm, 1.0) for arm in arms]
    cells += [((*arm, text), _SUBGROUP_SHARE) for arm in arms for text in question.subgroups.values()]
    outcomes = [question.outcome] * (question.outcome_type != "continuous")
    outcomes += [question.follow_up.competing] if question.follow_up and question.follow_up.competing else []
    read = [(text, within, share) for text in outcomes for within, share in cells]
    read += [(text, arm, 1.0) for text in question.negative_controls for arm in arms]
    read += [(text, (), 1.0) for text in cohort] + [(question.treatment, cohort, 1.0)]
    read += [(text, cohort, _SUBGROUP_SHARE) for text in question.subgroups.values()]
    for text, within, share in read:
        columns = parse_condition(text).columns()
        for column in columns:
            yield column, _Group(within, text if len(columns) > 1 else None), share
    for _, column in measures(question):
        yield from ((column, _Group(within, None), share) for within, share in cells)


def _members(table: Table, start: int, stop: int) -> Callable[[str, _Group], Mask]:
    """For one block of rows, which patients a group holds."""
    firsts = np.flatnonzero(first_rows(table.keys(start, stop)))
    nobody = np.zeros(stop - start, bool)

    @cache
    def holds(condition: Condition) -> Mask:
        if table.kinds.keys() >= set(condition.columns()):
            with suppress(ColumnMismatch):  # the column may have changed since an earlier study
                return condition.evaluate(read_columns(table, condition.columns(), start, stop)).holds
        return nobody

    def bounds(condition: Condition, column: str) -> tuple[Mask, Mask]:
        """Where the condition holds whatever the column's value, and where it may hold."""
        if column not in condition.columns():
            return holds(condition), holds(condition)
        if isinstance(condition, Not):
            surely, perhaps = bounds(condition.operand, column)
            return ~perhaps, ~surely
        if isinstance(condition, All):
            surely, perhaps = np.all([bounds(operand, column) for operand in condition.operands], axis=0)
            return surely, perhaps
        return nobody, ~nobody

    def members(column: str, group: _Group) -> Mask:
        rows = ~nobody
        for text in group.within:
            rows = rows & holds(parse_condition(text))
        if group.reader:
            surely, perhaps = bounds(parse_condition(group.reader), column)
            rows = rows & perhaps & ~surely
        return rows if len(firsts) == len(rows) else np.logical_or.reduceat(rows, firsts)

    return members
