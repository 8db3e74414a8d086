"""Recognises the numbers and dates that an extract writes for "unknown" or "never", in flat and OMOP tables.

The thresholds are judgements.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.dictionary.usual_codes import USUAL_CODES
from fedeffect.exact.maths import Floats
from fedeffect.study.table import to_precision

CODES = to_precision(np.array(USUAL_CODES)).astype(np.float64)
LEAST_VALUES = 20  # other values that are needed to judge a code against
MOST_MISREAD = 0.005  # of the patients whom a condition reads; fewer cannot move an estimate noticeably
_FEW_VALUES = 12  # a number with no more is a grade or a count
_LARGEST = 1e100
_DAYS_ZERO = np.array(["1970-01-01", "1960-01-01", "1904-01-01", "2000-01-01"], "datetime64[D]").astype(float)
"""Of Unix, of SAS and Stata, of older spreadsheets, and of PostgreSQL."""
_STANDS_OUT = 3  # times as many rows as any other date has
_APART_DAYS = 730
_STRAY = 0.01  # of a column's dates


def codes_among(values: Floats) -> Floats:
    """The values that seem to be codes.

    A usual code counts if it stands apart from the other values, or is far commoner than its neighbours. Any
    other value counts only if several patients share it, and it lies very far out.
    """
    distinct, counts = np.unique(_sorted(values), return_counts=True)
    usual = np.isin(distinct, CODES)
    rest = distinct[~usual]
    if len(rest) < 2 or counts[~usual].sum() < LEAST_VALUES:
        return distinct[:0]
    low, high = rest[0], rest[-1]
    beyond = np.maximum(low - distinct, distinct - high) / (high - low)
    is_apart = (beyond > 0.3) | ((distinct < 0) & (low >= 0))
    found = usual & ((beyond > 3) | (is_apart & (counts >= 3)))
    for at in np.flatnonzero(usual & (np.abs(distinct) > 900) & (counts >= 11)):
        around = np.r_[counts[max(at - 10, 0) : at], counts[at + 1 : at + 11]]
        found[at] |= counts[at] > 20 * np.median(around) and counts[at] > 3 * around.max()
    if len(distinct) > LEAST_VALUES:
        for end, inner, other in ((0, 1, -1), (-1, -2, 0)):
            is_far = abs(distinct[end] - distinct[inner]) > 5 * abs(distinct[inner] - distinct[other])
            found[end] |= is_far and counts[end] >= 11 and distinct[end] != 0
    return distinct[found]


def has_pile_of_zeros(values: Floats) -> bool:
    """Far more zeros than values near zero. A count, or a level below detection, has plenty of those."""
    ordered = _sorted(values)
    above = ordered[ordered > 0]
    zeros = len(ordered) - len(above)
    distinct = np.unique(above)
    if zeros < max(5, len(ordered) / 1000) or len(distinct) <= _FEW_VALUES or ordered[0] != 0:
        return False
    near = max(above[len(above) // 2] / 4, 2.01 * np.median(np.diff(distinct[: _FEW_VALUES + 1])))
    return bool(zeros > 10 * np.count_nonzero(above <= near))


def filler_date(days: NDArray[Any], counts: NDArray[Any]) -> float | None:
    """Much the commonest date, if next to none lie near it, or it is a day zero in the midst of the others.

    One at their very edge is the day on which records begin or end. `counts` has the rows of each of `days`.
    """
    if len(days) < 2:
        return None
    at = counts.argmax()
    after, others = np.delete(days, at) - days[at], np.delete(counts, at)
    later, near = (others[each].sum() / others.sum() for each in (after > 0, np.abs(after) < _APART_DAYS))
    is_zero = (np.abs(_DAYS_ZERO - days[at]) <= 1).any() and _STRAY < later < 1 - _STRAY
    return float(days[at]) if counts[at] > _STANDS_OUT * others.max() and (is_zero or near < _STRAY) else None


def _sorted(values: Floats) -> Floats:
    return np.sort(np.clip(values[~np.isnan(values)], -_LARGEST, _LARGEST))
