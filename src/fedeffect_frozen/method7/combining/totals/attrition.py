"""The rows lost at each step, from the sites' tables to the scored cohort."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from ...combining.estimate.types import (
    Attrition,
    Criterion,
)
from ...combining.totals.counts import least_shown, shown
from ...combining.totals.reading import Reading
from ...exact.maths import total
from ...messages.cohort.criteria import ROW_LIMIT, STEPS, criteria
from ...messages.score import sealed
from ...study.model import Question

_LANDMARK = 2  # the index in STEPS of the step that is shown only if it loses rows


def by_criterion(
    question: Question,
    lost_at: Sequence[Attrition],
    excluded: NDArray[np.int64],
    variance: float,
    min_cell: int,
) -> tuple[Criterion, ...]:
    """The first step of attrition, split by the cohort's criteria so that the counts add up to it.

    `excluded` has the rows that fail each criterion and those with a blank, with noise of this `variance`. A
    shortfall beyond that noise gets a line to itself, and any other difference goes to the largest count.
    With `rows_per_patient`, that line is the rows beyond the limit.
    """
    conditions = criteria(question)
    if not (conditions or question.rows_per_patient):
        return ()
    outside = lost_at[0]
    counts = excluded.flatten()
    lost = outside.lost or 0
    noise = variance * (int(np.count_nonzero(excluded)) + 1)
    unplaced = lost - int(counts.sum())
    for at in np.argsort(-counts, kind="stable") if unplaced < least_shown(noise, min_cell) else ():
        moved = max(unplaced, -int(counts[at])) if counts[at] else 0
        counts[at] += moved
        unplaced -= moved
    found, left = [], (outside.remaining or 0) + lost
    for condition, (failed, blank) in zip(conditions, counts.reshape(-1, 2).tolist(), strict=True):
        left -= failed + blank
        found.append(Criterion(condition, failed, blank, left))
    rest = f"{ROW_LIMIT}{question.rows_per_patient}" if question.rows_per_patient else None
    return (*found, *[Criterion(rest, unplaced, 0, left - unplaced)] * (unplaced > 0))


def steps(rows: int, lost: Sequence[int | None]) -> tuple[Attrition, ...]:
    """`lost` has a count for each of STEPS, or None for one that is masked.

    Rows with no outcome stay in the cohort, so `remaining` after that step counts the rows with an outcome.
    """
    *dropped, unknown = lost
    found = [
        Attrition(STEPS[at], count, rows + sum(filter(None, dropped[at + 1 :])))
        for at, count in enumerate(dropped)
        if at != _LANDMARK or count != 0
    ]
    return (
        *found,
        Attrition(f"{STEPS[-1]} (weighted for)", unknown, None if unknown is None else rows - unknown),
    )


def attrition(reading: Reading) -> tuple[Attrition, ...]:
    lost = reading.totals.part("lost")
    followed = reading.totals.part("followed")
    if lost is None or followed is None:
        return ()
    counts = np.append(lost.values, total(followed.values[sealed.UNKNOWN]))
    noise = np.append(lost.variances, total(followed.variances[sealed.UNKNOWN]))
    rows = sum(round(each) for each in reading.rows.tolist())
    *dropped, unknown = shown(counts, noise, lost.min_cell).tolist()
    later = {}
    if trimmed := reading.totals.part("trimmed rows"):
        removed = shown(total(trimmed.values.ravel()), total(trimmed.variances.ravel()), trimmed.min_cell)
        later["trimmed by propensity"] = int(removed)
    if eligible := reading.totals.part("eligible"):
        removed = shown(total(eligible.values) - rows, 2 * total(eligible.variances), eligible.min_cell)
        later["unmatched"] = int(removed)
    left = rows + sum(later.values())
    *before, _ = steps(left, [*dropped, 0])
    for step, count in later.items():
        left -= count
        before.append(Attrition(step, count, left))
    return (*before, steps(rows, [*dropped, min(unknown, rows)])[-1])


def unassigned(reading: Reading) -> float:
    """The share of the cohort whose treatment is blank."""
    lost = reading.totals.part("lost")
    if lost is None:
        return 0.0
    blank = shown(lost.values, lost.variances, lost.min_cell)[STEPS.index("treatment unknown")]
    return float(blank / (blank + total(reading.eligible)))


def exclusions(question: Question, reading: Reading) -> tuple[Criterion, ...]:
    excluded = reading.totals.part("excluded")
    if excluded is None:  # a cohort with no criteria may still have a limit on rows
        lost = reading.totals.part("lost")
        none = np.zeros(0, np.int64)
        return by_criterion(question, attrition(reading), none, 0.0, lost.min_cell) if lost else ()
    counts = shown(excluded.values, excluded.variances, excluded.min_cell)
    return by_criterion(
        question, attrition(reading), counts, float(excluded.variances.max(initial=0.0)), excluded.min_cell
    )
