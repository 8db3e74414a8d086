"""Widens default bounds for the Score round, where the Census shows that they would cut many patients.

Each site adds its own noise to its counts in Profile, so a tail can hide there from a network of many sites.
The Census has its noise once. journal/outcome-bounds.md has the trials.
"""

import math

import numpy as np
from msgspec.structs import replace

from fedeffect.disclosure.counts import least_sure
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.cohort.distances import DOUBLINGS
from fedeffect.messages.cohort.encoding import Encoding, Outcome
from fedeffect.messages.request import Header
from fedeffect.planning.cohort.outcome_bounds import Bounds, rounded_outwards
from fedeffect.study.outcomes import continuous_outcomes

_NEIGHBOURS = 3
"""A tail must surely hold more patients than a small cell, with the noise of at least so many bins."""
_NEAR = 2  # bins
_SURE_ALONE, _SURE, _LIKELY, _EACH_GAP = 4.5, 4.0, 2.0, 0.4  # standard deviations of the noise


def with_wider_bounds(
    header: Header, counts: Floats, variance: float, rows: float
) -> tuple[Encoding, list[float]]:
    """The encoding, and each continuous outcome's standard deviation within its new bounds.

    `counts` is the Census's part "beyond". The centre and scale stay, since the models are in those units.
    """
    encoding = header.encoding
    assert encoding is not None
    outcomes = [encoding.outcome, *encoding.others]
    spreads = [1.0] * len(outcomes)
    for place, name in enumerate(continuous_outcomes(header.question)):
        if outcomes[place].bounds_from == "profile" and not outcomes[place].leaves_out_a_site:
            possible = header.dictionary.entry(name).range or (-math.inf, math.inf)
            outcomes[place], squares = _widened(outcomes[place], counts[place], variance, possible)
            spreads[place] = math.sqrt(1 + squares / rows)
    return replace(encoding, outcome=outcomes[0], others=tuple(outcomes[1:])), spreads


def _widened(outcome: Outcome, counts: Floats, variance: float, possible: Bounds) -> tuple[Outcome, float]:
    """The outcome, and what the values that are no longer cut add to its standardised sum of squares."""
    doublings = np.array([_bins_to_hold(side, variance) for side in counts])
    if not doublings.any():
        return outcome, 0.0
    ends = floats(outcome.standard_bounds)
    low, high = rounded_outwards(*(outcome.centre + outcome.scale * np.ldexp(ends, doublings)).tolist())
    is_held = np.arange(len(DOUBLINGS)) < doublings[:, None]
    squares = np.maximum(counts, 0.0) * is_held * (2 * DOUBLINGS * DOUBLINGS - 1)
    bounds = max(low, possible[0]), min(high, possible[1])
    return replace(outcome, bounds=bounds), float(total(total(squares) * ends * ends))


def _bins_to_hold(counts: Floats, variance: float) -> int:
    """Up to the furthest bin that likely has patients, if the bins up to there surely have many.

    One beyond a gap may be noise, so the tail must be sure without it. Each empty bin before it calls for
    more evidence, since a false alarm there costs twice the width again.
    Intervals allow for a few who are cut near the bound, but not for far ones, so those need only be sure.
    """
    deviation = math.sqrt(variance)
    sure = np.maximum(_SURE_ALONE * np.sqrt(variance * np.arange(1, _NEIGHBOURS + 1)), 1.0)
    likely = np.flatnonzero(counts > _LIKELY * deviation)
    for last, gap in zip(likely[::-1].tolist(), np.diff(likely, prepend=-1)[::-1] - 1, strict=True):
        before = counts[: last + (not gap)]
        tail, least = total(before), least_sure(max(len(before), _NEIGHBOURS) * variance, _SURE)
        far = np.add.accumulate(counts[_NEAR : last + 1][::-1][:_NEIGHBOURS])
        ends_a_tail = tail >= least and counts[last] > (_LIKELY + _EACH_GAP * gap) * deviation
        if ends_a_tail or (far >= sure[: len(far)]).any():
            return int(last) + 1
    return 0
