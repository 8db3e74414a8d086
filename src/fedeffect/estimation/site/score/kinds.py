"""Kinds of patient, along a covariate or a fitted chance, and those kinds in which some group has nobody.

journal/no-overlap.md gives the reasons for CLIFF and _BESIDE. The other thresholds are judgements, between
missing a rule and widening a sound study's interval.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.messages.cohort.encoding import Category, Codes, Encoding, Number
from fedeffect.estimation.messages.nuisance.problem import BLANK, CODE_LIMIT
from fedeffect.exact.maths import Floats, expit
from fedeffect.study.conditions import Mask

Counts = NDArray[np.int64]

BINS, _SHIFT = 256, 4  # a number's 4,096 codes make 256 bins, and one more holds the blanks
_EDGES = expit((np.arange(1, BINS) - BINS // 2) / 8)  # between a chance's bins
CLIFF, _PER_EXCEPTION = 16, 10
"""A closed end needs so many of the arm's patients just past it, and so many more for each exception
within it."""
_BESIDE = 100  # "just past" takes in no more rows than would usually hold so many of the arm
_COMMON_LEVEL, _SURELY_CLOSED = 0.02, 100
"""A level with under this share of the rows needs so many expected patients, and not CLIFF, for an empty arm
to count as closed."""


def bins(column: Number | Category, codes: Codes) -> Codes:
    if isinstance(column, Number):
        return np.where(codes == BLANK, BINS, (codes + CODE_LIMIT) >> _SHIFT)
    return codes


def chance_bins(chance: Floats) -> Codes:
    return _EDGES.searchsorted(chance).astype(np.int16)


def by_group(places: NDArray[np.integer], size: int, group: Mask) -> Counts:
    return np.bincount(places + size * group, minlength=2 * size).reshape(2, size)


def closed_along(
    column: Number | Category, codes: Codes, group: Mask, shares: Floats, least: Floats, wide: float = np.inf
) -> Mask:
    """(outside the group and inside it, bin): whether that side has nobody of the kind."""
    counts = _counts(column, codes, group)
    closed = _closed_levels(counts, shares)
    if isinstance(column, Number):
        closed[:, :BINS] = closed_ends(counts[:, :BINS], least, wide=wide)
    return closed


def most_apart(encoding: Encoding, codes: Codes, group: Mask) -> int:
    """The covariate that most sets the group apart, or 0 if it is empty."""

    def apart(column: Number | Category, values: Codes) -> float:
        counts = _counts(column, values, group)
        rest, inside = counts / np.maximum(counts.sum(1, keepdims=True), 1)
        return float(max(np.abs(inside - rest).max(), np.abs(np.cumsum(inside - rest)).max()))

    return int(np.argmax([*map(apart, encoding.columns, codes)])) if group.any() and len(codes) else 0


def _counts(column: Number | Category, codes: Codes, group: Mask) -> Counts:
    """The rows in each bin that are outside the group, and inside it."""
    size = BINS + 1 if isinstance(column, Number) else column.size
    if size != 2:
        return by_group(bins(column, codes), size, group)
    # A study may have a thousand flags, and these are counted ten times more quickly.
    sizes = np.array([len(group), np.count_nonzero(group)])
    ones = np.array([np.count_nonzero(codes), np.count_nonzero(codes & group)])
    every, inside = np.column_stack([sizes - ones, ones])
    return np.array([every - inside, inside])


def _closed_levels(counts: Counts, shares: Floats) -> Mask:
    """(arm, level): whether the arm is empty there, though many patients were expected.

    Among many rare levels some lack an arm by chance, so a rare one needs more evidence.
    """
    rows = counts.sum(0)
    needed = np.where(rows >= _COMMON_LEVEL * rows.sum(), CLIFF, _SURELY_CLOSED)
    closed: Mask = (counts == 0) & (shares[:, None] * rows >= needed)
    return closed


def closed_ends(counts: Counts, least: Floats, clipped: Mask | None = None, wide: float = np.inf) -> Mask:
    """The stretch at either end in which an arm is rarer than `least`, so that no weight makes up for it.

    Any smooth propensity leaves a short such stretch. So it counts only if the arm is common just past it,
    if `wide` rows of it have nobody at all, or, along the propensity, if the arm's weights are `clipped` by
    far for many patients.
    """
    closed = np.zeros(counts.shape, bool)
    for arm in (0, 1):
        for step in (1, -1):
            rows, inside = np.cumsum(counts.sum(0)[::step]), np.cumsum(counts[arm, ::step])
            shortfall = rows - inside / least[arm]
            last = int(shortfall.argmax())
            if shortfall[last] <= 0 or rows[last] == rows[-1]:
                continue
            window = min(rows[last], _BESIDE * rows[-1] / max(inside[-1], 1))
            past = min(int(rows.searchsorted(rows[last] + window)), len(rows) - 1)
            beside = (inside[past] - inside[last]) * window / (rows[past] - rows[last])
            unlikely = clipped is not None and clipped[arm] and step == 2 * arm - 1
            is_sharp = beside >= CLIFF + _PER_EXCEPTION * inside[last] * window / rows[last]
            if unlikely or is_sharp or rows[inside == 0].max(initial=0) >= wide:
                closed[arm, ::step][: last + 1] = True
    return closed
