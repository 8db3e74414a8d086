"""Gives a continuous outcome its bounds, and the centre and scale in which it is summed.

Sites scale their noise by the bounds. So those come from a declaration, or else from figures that are public
and that no one patient can move: the sites' coarse quantiles, and their noisy counts of far values.
journal/outcome-bounds.md has the trials behind the constants.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import ROUND_CEILING, ROUND_FLOOR, Decimal

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from fedeffect.dictionary.model import Entry
from fedeffect.disclosure.counts import least_sure
from fedeffect.exact.maths import Floats, log, total
from fedeffect.messages.cohort import distances
from fedeffect.messages.cohort.description import Description
from fedeffect.messages.cohort.encoding import BoundsSource, Number, Outcome
from fedeffect.messages.cohort.profile_summary import Profile
from fedeffect.study.model import Question, StudyError

Bounds = tuple[float, float]

_PAST_QUANTILES = 1.5  # times the distance from the median to the outermost quantile
_SKEWED, _PAST_SKEWED_QUANTILES = 4.0, 2.0  # on a side that is so many times as long as the other
_LEAST_DEVIATIONS = 4.0
_CLEARLY_FURTHER = 1.5
"""The counts must go this many times as far as the quantiles' bound to replace it. Light tails never do."""
_LIGHT_TAIL = 0.2  # a normal law's bins shrink by more than this, from two standard deviations on
_STEPS_TO_ANCHOR = 4  # so that chance fills one of all the bins in about one study of 200
_WIDEST_JUMP, _BEYOND_DOUBT = 2, 6.5
"""A bin that is over so many past the rest of the tail needs so many deviations of the noise. The Census
counts far values again, so it can widen bounds that are too narrow. Nothing can narrow wide ones."""
_ROOMIEST_RANGE = 2.0
"""A dictionary's range of possible values is used if it is at most this many times as wide as needed."""
_SWAMPING = 200.0  # times the usual site's spread. A transplant centre's true costs can reach 70
_UNSEEN_SCALE = 1 / 8  # of the bounds' width, for an outcome that the profile shows no spread in
_LEAST_SCALE = 5e-5  # of that width, so that sums can hold the squares of values at a bound


@dataclass(frozen=True)
class _Tails:
    """The network's histogram of distances, and the variance of the noise in each of its counts."""

    counts: Floats
    variance: float
    rows: int

    @classmethod
    def of(cls, profiles: Sequence[Profile], place: int) -> "_Tails":
        """A site that is too small to give its median counts from zero, so it is used only if all are."""
        sites = [each for each in profiles if each.outcomes[place].numeric] or profiles
        counts = sum((each.distances[place] for each in sites), np.zeros(distances.SHAPE))
        variance = math.fsum(each.distance_noise for each in sites)
        return cls(counts, variance, sum(each.rows for each in sites))

    def beyond(self, side: int, usual: float) -> tuple[float, float]:
        """How far one side's values go, and what those from half the `usual` reach on add to the variance.

        Both are 0 if no bin there surely holds patients.
        """
        first = int(np.searchsorted(distances.EDGES, usual / 2))
        counts, edges = self.counts[side, first:], distances.EDGES[first:]
        bins = self._filled(counts, is_anchored=usual > 0)
        if not len(bins):
            return 0.0, 0.0
        last = int(bins[-1])
        stretch = self._stretch(self.counts[side, max(first + last - 1, 0) :])
        squares = float(total(counts[bins] * 2 * edges[bins] * edges[bins]))
        return 2 * float(edges[last]) * stretch, max(squares, 0.0) / self.rows

    def _stretch(self, counts: Floats) -> float:
        """How much further to go for the patients in the next bin, who are too few to be sure of.

        `counts` begins just before the last filled bin. A tail is taken to thin no more slowly as it goes.
        """
        if not self.variance or len(counts) < 3:
            return 1.0
        inner, last, following = counts[:3].tolist()
        thinning = last / max(inner, last, 1.0)
        if thinning < _LIGHT_TAIL:
            return 1.0
        likely = min(following, last * thinning)
        return math.sqrt(min(max(2 * likely / math.sqrt(self.variance), 1.0), 4.0))

    def _filled(self, counts: Floats, *, is_anchored: bool) -> NDArray[np.intp]:
        """The bins that surely hold patients, and the fuller of any two neighbours that do so together.

        A far bin that is filled by chance would ruin the interval, so evidence must rise with distance.
        """
        steps = np.arange(len(counts))
        if not is_anchored:  # the quantiles give no scale, so distance is from the fullest bin
            steps = np.abs(steps - counts.argmax()) + _STEPS_TO_ANCHOR
        likely = self._passing(counts, np.sqrt(11 + 5 * log(1.0 + steps)))
        certain = self._passing(counts, np.full(len(counts), _BEYOND_DOUBT))
        end = max([0 if is_anchored else int(counts.argmax()), *certain.tolist()])
        for place in likely.tolist():
            if place <= end + _WIDEST_JUMP:
                end = max(end, place)
        return likely[likely <= end]

    def _passing(self, counts: Floats, deviations: Floats) -> NDArray[np.intp]:
        alone = counts >= least_sure(self.variance, deviations)
        paired = counts[:-1] + counts[1:] >= least_sure(2 * self.variance, deviations[:-1])
        pairs = np.flatnonzero(paired)
        fuller = pairs + (counts[pairs + 1] > counts[pairs])
        return np.union1d(np.flatnonzero(alone), fuller)


def agree_outcome(
    question: Question,
    column: Number,
    entry: Entry,
    profiles: Sequence[Profile],
    place: int = 0,
    in_tables: Number | None = None,
) -> Outcome:
    """`column` is the outcome as the sites describe it, and `entry` as the dictionary does.

    `place` is 0 for the main outcome, and more for a secondary one. `in_tables` is the column as the sites
    registered it, which serves if too few of the cohort differ.
    """
    declared = entry.range
    is_vouched_for = entry.checked or "checked" in entry.at.values()
    usual = [each for each in profiles if is_vouched_for or not _swamps(each.outcomes[place], column)]
    seen, scale = _seen(column, _Tails.of(usual, place))
    if seen is None and in_tables:
        seen, scale = _seen(in_tables, _Tails.of((), place))
    if seen is None and not profiles:  # the sites' own refusals, or their absence, say what is wrong
        seen = Outcome().bounds
    if declared and declared[0] == declared[1]:
        declared = None
    if seen is None and declared is None and column.mean:  # nearly everyone's value is then the only scale
        seen = rounded_outwards(column.mean - abs(column.mean), column.mean + abs(column.mean))
    if stated := question.bounds_of(column.name):
        chosen: tuple[Bounds, BoundsSource] | None = stated, "study"
    else:
        chosen = _chosen(declared, seen)
    if chosen is None:
        key = f"secondary_bounds.{column.name}" if place else "outcome_bounds"
        raise StudyError(
            f"Too few patients differ in the outcome {column.name!r} to tell how far it can go. Add "
            f"`{key} = [lowest, highest]` to the study, with the range of its true values."
        )
    (low, high), source = chosen
    centre = min(max(column.mean, low), high)
    scale = min(scale, (high - low) / 2) or _UNSEEN_SCALE * (high - low)
    return Outcome(
        centre,
        max(scale, _LEAST_SCALE * (high - low), 1e-12),
        bounds=(low, high),
        bounds_from=source,
        leaves_out_a_site=len(usual) < len(profiles) or UNSET,
    )


def _swamps(site: Description, column: Number) -> bool:
    """Whether a site has such units that the noise for its patients would hide every other site's effect."""
    typical = column.typical
    if typical is None or not site.numeric:
        return False
    return site.spread > _SWAMPING * typical.spread and typical.in_other_units(site.centre, site.spread)


def _seen(column: Number, tails: _Tails) -> tuple[Bounds | None, float]:
    """Bounds that hold all but a few of the network's values, and those values' standard deviation."""
    median = column.typical.centre if column.typical else 0.0
    lowest, highest = column.bounds if column.typical else (median, median)
    scale = column.scale if lowest < highest else 0.0
    variance = scale * scale
    reaches = []
    ends = median - lowest, highest - median
    for side, distance in enumerate(ends):
        usual = max(_PAST_QUANTILES * distance, _LEAST_DEVIATIONS * scale)
        is_skewed = distance > _SKEWED * ends[1 - side] > 0
        further, added = tails.beyond(side, usual)
        has_tail = further > _CLEARLY_FURTHER * usual
        reaches.append(max(further if has_tail else usual, _PAST_SKEWED_QUANTILES * distance * is_skewed))
        variance += added * has_tail
    below, above = reaches
    if median - below == median + above:
        return None, 0.0
    return rounded_outwards(median - below, median + above), math.sqrt(variance)


def _chosen(declared: Bounds | None, seen: Bounds | None) -> tuple[Bounds, BoundsSource] | None:
    if declared is None:
        return None if seen is None else (seen, "profile")
    if seen is None or declared[1] - declared[0] <= _ROOMIEST_RANGE * (seen[1] - seen[0]):
        return declared, "dictionary"
    low, high = max(declared[0], seen[0]), min(declared[1], seen[1])
    return ((low, high), "profile") if low < high else (declared, "dictionary")


def rounded_outwards(low: float, high: float) -> Bounds:
    """Outwards, to two digits of their distance apart."""
    step = Decimal(1).scaleb(Decimal(high - low).adjusted() - 1)
    return (
        float(Decimal(low).quantize(step, ROUND_FLOOR)) + 0.0,
        float(Decimal(high).quantize(step, ROUND_CEILING)) + 0.0,
    )
