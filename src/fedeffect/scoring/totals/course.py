"""A site's sums for the Census on how the hazards of the event and of censoring change during follow-up."""

from itertools import product

import numpy as np

from fedeffect.cohort.rows import Block, Cohort, Ending, OtherOutcome
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.row_sums import ONE
from fedeffect.learner.interface import SiteFit
from fedeffect.messages.learner.regressions import EVENT
from fedeffect.messages.score import census
from fedeffect.messages.score.plan import FINE_EDGES, by_course_interval
from fedeffect.scoring.totals.clock import CONTINUOUS
from fedeffect.scoring.totals.measures import WIDTHS, last_interval
from fedeffect.study.conditions import Mask

_LEADING_ROWS = 1 << 15
_LOST_FOR_EACH = 4
_EARLY = slice(0, FINE_EDGES.index(0.2))


def counted_rows(first: Mask) -> Mask:
    """Those of each patient's that the Census counts."""
    if first.all():
        return first
    places = np.arange(len(first))
    return places - np.maximum.accumulate(places * first) < census.MOST_ROWS


def ending_counts(block: Block, counted: Mask) -> dict[str, Floats]:
    """In each fine interval, in units of 1 / ONE."""

    def of_other(other: OtherOutcome) -> Floats:
        if other.follow_up is None:
            return np.zeros(len(WIDTHS))
        return _by_interval(other.follow_up.lived[counted[other.rows] & (other.values == 1)])

    struck = np.flatnonzero(counted & (block.ending == np.uint8(Ending.EVENT)))
    lived = block.outcome[struck]
    return {
        "competing": _by_interval(block.outcome[counted & (block.ending == np.uint8(Ending.COMPETING))]),
        "subgroups' events": floats([_by_interval(lived[inside[struck]]) for inside in block.subgroups]),
        "outcomes' events": floats([_by_interval(lived), *map(of_other, block.others)]),
    }


def _by_interval(lived: Floats) -> Floats:
    return ONE * floats(np.bincount(last_interval(lived), minlength=len(WIDTHS)))


def course_parts(cohort: Cohort, models: SiteFit) -> dict[str, Floats]:
    """The expected events are those of the patients still at risk, had each kept her early hazard.

    Every site sees the early part, so the length of its follow-up does not change their scale. The models'
    hazards are off for patients who are censored early, so each stratum of that has a scale of its own.
    """
    block = cohort.block(0, _LEADING_ROWS, ())
    means = models.predict(cohort.read(0, _LEADING_ROWS)).means
    hazards = means[EVENT]
    leaving = np.where(block.treated, means["censored"][1], means["censored"][0])
    strata = np.frexp(np.square(np.maximum(leaving, 1.0)))[1]
    counted = counted_rows(block.first)
    course = np.zeros((2, len(WIDTHS)))
    censoring = np.zeros((2, 2, len(WIDTHS)))
    for arm, stratum in product((0, 1), np.unique(strata)):
        rows = counted & (block.treated == arm) & (strata == stratum)
        shares = CONTINUOUS.shares(block.outcome[rows])
        last = last_interval(block.outcome[rows])
        events = np.bincount(last, block.ending[rows] == Ending.EVENT, len(WIDTHS))
        censored = np.bincount(last, block.ending[rows] == Ending.CENSORED, len(WIDTHS))
        expected = total(shares * hazards[arm, rows]) * WIDTHS
        course += floats([events, expected * (total(events[_EARLY]) / (total(expected[_EARLY]) + 1e-300))])
        censoring[:, arm] += floats([censored, total(shares)])
    lost, at_risk = censoring
    short = np.maximum(total(lost) - _LOST_FOR_EACH * at_risk[:, -1], 0.0)
    return {"course": by_course_interval(course), "censoring": censoring, "short": total(short)}
