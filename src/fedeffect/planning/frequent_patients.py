"""How many rows patients have, which sets how much one of them may add to a sum.

journal/frequent-patients.md has the trials.
"""

from typing import NamedTuple

import numpy as np

from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats
from fedeffect.messages.score.census import ROW_DOUBLINGS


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


def _most_of(filled: Floats) -> float:
    """The doubling after the last that surely has patients may have some too."""
    return float((4 * ROW_DOUBLINGS * np.logical_and.accumulate(filled > 0)).max(initial=1.0))
