"""How many rows patients have, which sets how much one of them may add to a sum.

journal/frequent-patients.md has the trials.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats
from fedeffect.messages.score.census import ROW_DOUBLINGS
from fedeffect.messages.score.plan import Repeats, ScorePlan, SumKind
from fedeffect.study.model import StudyError

_ROOM = 2.0
"""Times the stated rows. The least limit on a weighted sum has room for half of the plan's `most_rows`."""
_LARGEST_SHARE = 0.05
"""Of the cohort's rows, for one patient. The noise on an arm's risk is then about 0.04."""
_ALWAYS_ALLOWED = 5  # rows, which need no more noise than one does


class RowCounts(NamedTuple):
    """`ScorePlan` describes these fields."""

    rows_each: float
    unevenness: float
    most_rows: float


def row_counts(filled: Floats, patients: float, counted_each: float) -> RowCounts:
    """`filled` is the Census's "doublings", with 0 for any that noise explains. `counted_each` is the mean
    number of a patient's rows that its other sums count."""
    filled = filled * np.logical_and.accumulate(filled > 0) * (counted_each > 1)
    rows_each = max(1 + float(dot(filled, ROW_DOUBLINGS)) / patients, counted_each)
    mean_square = 1 + 3 * float(dot(filled, np.square(ROW_DOUBLINGS))) / patients
    # Patients who come back at random have a mean square of up to twice the squared mean.
    unevenness = max(mean_square / (rows_each * rows_each) - 1, 1.0)
    return RowCounts(rows_each, unevenness, _most_of(filled))


def with_room_for_rows(plan: ScorePlan, rows_per_patient: int) -> ScorePlan:
    """The plan of a study that states its limit. Every sum has room for so many rows that all pull one way.

    The noise grows to match, and nothing is left for a pilot round to find.
    """
    if rows_per_patient == 1:
        return plan
    rows = math.fsum(plan.populations[0].rows)
    if rows_per_patient > (most := max(int(rows * _LARGEST_SHARE), _ALWAYS_ALLOWED)):
        raise StudyError(
            f"The noise that hides a patient with {rows_per_patient:,} rows would swamp this cohort. Lower "
            f"`rows_per_patient` to {most:,} or less."
        )
    repeats = Repeats(plan.unevenness, _ROOM * rows_per_patient)
    plan = replace(plan, repeats=repeats)
    if not plan.has_frequent_patients:
        return plan
    bounds = tuple((max(each.room_for_rows, 1.0),) * 2 * len(SumKind) for each in plan.measures())
    return replace(plan, repeats=replace(repeats, sum_bounds=bounds))


def _most_of(filled: Floats) -> float:
    """The doubling after the last that surely has patients may have some too."""
    return float((4 * ROW_DOUBLINGS * np.logical_and.accumulate(filled > 0)).max(initial=1.0))
