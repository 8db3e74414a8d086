"""Finds patients whom nobody treats, or everybody does, without relying on the propensity model.

A smooth model fitted to few rows can miss a rule such as "never over 85". So a site also looks for a
level, or an end of a number's range, in which one arm has nobody though it should have had many.
"""

from itertools import compress

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.cohort.encoding import Codes, Encoding, Number
from fedeffect.estimation.nuisance.inputs import BLANK, CODE_LIMIT
from fedeffect.exact.maths import Floats
from fedeffect.study.conditions import Mask

_BINS, _SHIFT = 257, 4
_LEAST_EXPECTED = 20


def code_counts(encoding: Encoding, codes: Codes, treated: Mask) -> NDArray[np.int64]:
    """Rows by covariate, arm and bin. A level is its own bin, and a blank number has the last."""
    counts, arm = np.zeros((len(codes), 2 * _BINS), np.int64), treated * _BINS
    flags = np.array(
        [not isinstance(column, Number) and column.size == 2 for column in encoding.columns], bool
    )
    bits = np.packbits(codes != 0, axis=1)[flags]
    for start, rows in ((0, ~treated), (_BINS, treated)):
        counts[flags, start + 1] = np.bitwise_count(bits & np.packbits(rows)).sum(1)
        counts[flags, start] = np.count_nonzero(rows) - counts[flags, start + 1]
    for row, column, values in compress(zip(counts, encoding.columns, codes, strict=True), ~flags):
        if isinstance(column, Number):
            values = np.where(values == BLANK, _BINS - 1, (values + CODE_LIMIT) >> _SHIFT)
        row[:] = np.bincount(values + arm, minlength=2 * _BINS)
    return counts.reshape(-1, 2, _BINS)


def barred(encoding: Encoding, counts: Floats, arm: int) -> tuple[int, float]:
    """The covariate that keeps the largest share of rows out of this arm, and that share."""
    if not len(counts):
        return 0, 0.0
    inside, outside = counts[:, arm].astype(np.int64), counts[:, 1 - arm].astype(np.int64)
    rows = int(inside[0].sum() + outside[0].sum())
    least = _LEAST_EXPECTED * rows / max(int(inside[0].sum()), 1)
    numbers = np.array([isinstance(column, Number) for column in encoding.columns])
    groups = outside * (inside == 0)
    for end in (slice(0, -1), slice(-2, None, -1)):
        beyond = (outside[:, end] * (np.cumsum(inside[:, end], axis=1) == 0)).sum(1)
        groups = np.column_stack([groups, beyond * (numbers & inside[:, end].any(1))])
    groups[numbers, : _BINS - 1] = 0
    found = (groups * (groups >= least)).sum(1)
    return int(found.argmax()), int(found.max()) / rows
