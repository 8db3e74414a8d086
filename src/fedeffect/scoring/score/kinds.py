"""Kinds of patient, along a covariate or a fitted chance, and those in which a group has next to nobody.

The finding leaves the site. So each rule is written as a *gap*, the patients who would have to differ for it
to hold, and holds if keyed noise spans that gap.

journal/no-overlap.md gives the reasons for CLIFF and _BESIDE. The other thresholds are judgements, between
missing a rule and widening a sound study's interval.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.disclosure.decisions import leeway, most_leeway
from fedeffect.exact.maths import Floats, expit, floats
from fedeffect.messages.cohort.encoding import Category, Codes, Encoding, Number
from fedeffect.messages.learner.problem import BLANK, CODE_LIMIT
from fedeffect.messages.protocol import Limits
from fedeffect.study.conditions import Mask

Counts = NDArray[np.int64]

BINS, _SHIFT = 256, 4  # a number's 4,096 codes make 256 bins, and one more holds the blanks
_EDGES = expit((np.arange(1, BINS) - BINS // 2) / 8)  # between a chance's bins
CLIFF, _PER_EXCEPTION = 16, 10
"""A closed end needs so many of the arm's patients just past it, and so many more for each exception
within it."""
_PER_DOUBT = 6  # patients past CLIFF who make up for one of its gap
_BESIDE = 100  # "just past" takes in no more rows than would usually hold so many of the arm
_COMMON_LEVEL, _SURELY_CLOSED = 0.02, 100
"""A level with under this share of the rows needs so many expected patients, and not CLIFF, for an empty arm
to count as closed."""
LEAST_CLIFF = 13  # no draw of the noise makes fewer do for CLIFF


@dataclass(frozen=True)
class Judge:
    """Decides gaps. `about` names the decision, and all that decides who is counted in it."""

    limits: Limits
    about: tuple[object, ...]

    def on(self, *more: object) -> "Judge":
        return Judge(self.limits, (*self.about, *more))

    @property
    def spare(self) -> int:
        """What is added to a threshold, so that on average the noise leaves it about where it was."""
        return max(LEAST_CLIFF + most_leeway(self.limits) - CLIFF, 0)

    def lacking(self, found: ArrayLike, needed: ArrayLike) -> Floats:
        """The gap between a count and its threshold."""
        return np.maximum(floats(needed) + self.spare - floats(found), 0)

    def short_of_a_cliff(self, found: Floats) -> Floats:
        """The gap between the arm's patients past a stretch and CLIFF. Below 0, there are more than enough.

        It closes slowly above CLIFF, since a smooth tail with a few exceptions often has a little more.
        """
        over, at_cliff = found - CLIFF, max(most_leeway(self.limits) - 2, 0)
        return at_cliff - np.minimum(over, over / _PER_DOUBT)

    def spans(self, gaps: Floats) -> Mask:
        """The gaps along the last axis are of nested kinds of patient, and share one draw."""
        if gaps.min() > most_leeway(self.limits):
            return np.zeros(gaps.shape, bool)
        draws = leeway(gaps.size // gaps.shape[-1], self.limits, *self.about)
        return gaps <= draws.reshape(*gaps.shape[:-1], 1)


class Judges(NamedTuple):
    covariates: Judge
    models: Judge  # for kinds that depend on the fit too


def bins(column: Number | Category, codes: Codes) -> Codes:
    if isinstance(column, Number):
        return np.where(codes == BLANK, BINS, (codes + CODE_LIMIT) >> _SHIFT)
    return codes


def chance_bins(chance: Floats) -> Codes:
    return _EDGES.searchsorted(chance).astype(np.int16)


def by_group(places: NDArray[np.integer], size: int, group: Mask) -> Counts:
    return np.bincount(places + size * group, minlength=2 * size).reshape(2, size)


def closed_along(
    column: Number | Category,
    codes: Codes,
    group: Mask,
    shares: Floats,
    least: Floats,
    judge: Judge,
    wide: float = np.inf,
) -> Mask:
    """(outside the group and inside it, bin): whether that side has next to nobody of the kind."""
    counts, judge = _counts(column, codes, group), judge.on(column)
    closed = _closed_levels(counts, shares, judge.on("levels"))
    if isinstance(column, Number):
        closed[:, :BINS] = closed_ends(counts[:, :BINS], least, judge, wide=wide)
    return closed


def most_apart(encoding: Encoding, codes: Codes, group: Mask, judge: Judge) -> int:
    """The covariate that most sets the group apart, or 0 if it is empty. Noise decides a close call."""

    def apart(column: Number | Category, values: Codes) -> float:
        counts = _counts(column, values, group)
        rest, inside = counts / np.maximum(counts.sum(1, keepdims=True), 1)
        return float(max(np.abs(inside - rest).max(), np.abs(np.cumsum(inside - rest)).max()))

    if not (group.any() and len(codes)):
        return 0
    fewer = min(np.count_nonzero(group), np.count_nonzero(~group))
    patients = np.array([*map(apart, encoding.columns, codes)]) * fewer
    return int(np.argmax(patients + leeway(len(patients), judge.limits, "cause", *judge.about)))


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


def _closed_levels(counts: Counts, shares: Floats, judge: Judge) -> Mask:
    """(arm, level): whether the arm is empty there, though many patients were expected.

    Among many rare levels some lack an arm by chance, so a rare one needs more evidence.
    """
    rows = counts.sum(0)
    expected = shares[:, None] * rows
    as_common = np.maximum(judge.short_of_a_cliff(expected), judge.lacking(rows, _COMMON_LEVEL * rows.sum()))
    gaps = floats(counts) + np.minimum(as_common, judge.lacking(expected, _SURELY_CLOSED))
    return judge.spans(gaps[..., None])[..., 0]


def closed_ends(
    counts: Counts, least: Floats, judge: Judge, unclipped: Floats | None = None, wide: float = np.inf
) -> Mask:
    """The stretch at either end in which an arm is rarer than `least`, so that no weight makes up for it.

    Any smooth propensity leaves a short such stretch. So it counts only if the arm is common just past it,
    if `wide` rows of it have nobody at all, or, along the propensity, if the arm's weights are clipped by
    far for many patients. `unclipped` is each arm's gap to that.
    """
    gaps = np.empty((2, 2, counts.shape[1]))
    for arm in (0, 1):
        for end, step in enumerate((1, -1)):
            rows, inside = np.cumsum(counts.sum(0)[::step]), np.cumsum(counts[arm, ::step])
            needless = judge.lacking(rows, wide) + inside  # for a cliff to be needless
            if unclipped is not None and step == 2 * arm - 1:
                needless = np.minimum(needless, unclipped[arm])
            excess = inside - least[arm] * rows
            since_rarest = excess - np.minimum.accumulate(np.minimum(excess, 0))
            unsure = np.minimum(inside - _exceptions(rows, inside, judge), needless.min())
            gaps[arm, end] = np.where(rows < rows[-1], np.maximum(since_rarest, unsure), np.inf)
    ends = np.logical_or.accumulate(judge.on("ends").spans(gaps)[..., ::-1], axis=-1)
    closed: Mask = ends[:, 0, ::-1] | ends[:, 1]
    return closed


def _exceptions(rows: Counts, inside: Counts, judge: Judge) -> Floats:
    """How many of the arm each stretch may hold, given those just past it. Below 0, too few are there."""
    window = np.clip(rows, 1, _BESIDE * max(rows[-1], 1) / max(inside[-1], 1))
    reach = np.minimum(rows + window, rows[-1])
    past = np.maximum(rows.searchsorted(reach), 1)
    # The bin in which the window ends counts in part, or one more row could bring in all of it.
    beyond = (rows[past] - reach) / np.maximum(rows[past] - rows[past - 1], 1)
    found = inside[past] - beyond * (inside[past] - inside[past - 1]) - inside
    spare = -judge.short_of_a_cliff(found * window / np.maximum(reach - rows, 1))
    return floats(
        np.where(spare < 0, spare, spare * np.minimum(rows / (_PER_EXCEPTION * window), 1) * _PER_DOUBT)
    )
