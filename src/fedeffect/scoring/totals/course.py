"""A site's sums for the Census on how the hazards of the event and of censoring change during follow-up."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block, Cohort, Ending, FollowUp, OtherOutcome, Places
from fedeffect.exact.fused import fused, look_up
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, floats, total
from fedeffect.exact.row_sums import ONE
from fedeffect.learner.interface import SiteFit, in_own_arm
from fedeffect.messages.learner.regressions import EVENT
from fedeffect.messages.score import census
from fedeffect.messages.score.plan import MOST_WEIGHT, by_course_interval
from fedeffect.scoring.further.predictors import NO_PREDICTORS, SharedPredictors
from fedeffect.scoring.totals.clock import CONTINUOUS
from fedeffect.scoring.totals.measures import WIDTHS, last_interval
from fedeffect.study.conditions import Mask
from fedeffect.support import checkpoints

_LEADING_ROWS = 1 << 15
_LOST_FOR_EACH = 4
_EDGES = floats(census.LINK_EDGES)
_FITTING_STEPS = 8


def counted_rows(first: Mask) -> Mask:
    """Those of each patient's that the Census counts."""
    if first.all():
        return first
    places = np.arange(len(first))
    return places - np.maximum.accumulate(places * first) < census.MOST_ROWS


def ending_counts(block: Block, counted: Mask) -> dict[str, Floats]:
    """In each fine interval, in units of 1 / ONE."""

    def by_arm(lived: Floats, rows: Places) -> Floats:
        cells = last_interval(lived) + len(WIDTHS) * block.treated[rows]
        return ONE * floats(np.bincount(cells, minlength=2 * len(WIDTHS))).reshape(2, -1)

    def of_other(other: OtherOutcome) -> Floats:
        if other.follow_up is None:
            return np.zeros((2, len(WIDTHS)))
        counts = counted[other.rows] & (other.values == 1)
        return by_arm(other.follow_up.lived[counts], other.rows[counts])

    struck = np.flatnonzero(counted & (block.ending == np.uint8(Ending.EVENT)))
    lived = block.outcome[struck]
    return {
        "competing": _by_interval(block.outcome[counted & (block.ending == np.uint8(Ending.COMPETING))]),
        "subgroups' events": floats([_by_interval(lived[inside[struck]]) for inside in block.subgroups]),
        "outcomes' events": floats([by_arm(lived, struck), *map(of_other, block.others)]),
    }


def _by_interval(lived: Floats) -> Floats:
    return ONE * floats(np.bincount(last_interval(lived), minlength=len(WIDTHS)))


@dataclass(frozen=True)
class Course:
    """What a site's leading rows show of follow-up."""

    events: Floats
    """The main outcome's, in each of the course's intervals."""
    censoring: Floats
    short: float
    exposed: Floats
    """(outcomes, arms, intervals): the time at risk, with each patient's weighted by her relative hazard."""

    @classmethod
    def of(cls, cohort: Cohort, models: SiteFit, further: SharedPredictors = NO_PREDICTORS) -> "Course":
        block, rows = cohort.block(0, _LEADING_ROWS, ()), cohort.read(0, _LEADING_ROWS)
        means = models.of_rows(0, _LEADING_ROWS).means
        hazards, leaving = (in_own_arm(block.treated, means[name]) for name in (EVENT, "censored"))
        # Hazards are fitted as if constant, so they are off for those who are censored early.
        strata = 2 * (np.frexp(np.square(np.maximum(leaving, 1.0)))[1] - 1) + block.treated
        counted = counted_rows(block.first)
        arms = np.array([~block.treated, block.treated]) & counted
        main = FollowUp(block.outcome, block.ending)
        exposed = [_exposed(main, hazards, strata, counted)]
        short = _short(main, strata, counted)
        predictors = further.on(rows)
        for place, other in enumerate(block.others):
            if other.follow_up is None:
                exposed.append(np.zeros_like(exposed[0]))
                continue
            checkpoints.check()
            followed, by_arm = block.follow_up_of(place), predictors.by_arm("outcome", place)
            exposed.append(_exposed(followed, exp(in_own_arm(block.treated, by_arm)), strata, counted))
            short = max(short, _short(followed, strata, counted & other.is_present(len(counted))))
        events = _by_interval(main.lived[counted & (main.ending == Ending.EVENT)]) / ONE
        censored = [_by_interval(main.lived[arm & (main.ending == Ending.CENSORED)]) / ONE for arm in arms]
        at_risk = [total(CONTINUOUS.shares(main.lived[arm])) for arm in arms]
        return cls(by_course_interval(events), floats([censored, at_risk]), short, floats(exposed))

    def parts(self, events: Floats) -> dict[str, Floats]:
        """From every row's events, for each outcome, arm and fine interval.

        An interval's expected events are those of its patients, had each kept her mean hazard up to its
        start. So sites are compared only with their own past, whatever their risk and length of follow-up.
        """
        first, later = np.split(events, [census.FIRST_LINK], axis=-1)
        events = np.concatenate([total(first)[..., None], later], axis=-1)
        so_far = np.add.accumulate(events / (self.exposed + 1e-9) * np.diff(_EDGES), axis=-1) / _EDGES[1:]
        return {
            "course": self.events,
            "expected": so_far[..., :-1] * self.exposed[..., 1:],
            "censoring": self.censoring,
            "short": floats(self.short),
        }


def _short(followed: FollowUp, strata: Places, counted: Mask) -> float:
    """The lost patients for whom the rest of their arm, or of their stratum, are too few to stand."""
    sums = _lost_and_left(followed.lived, followed.ending, strata, counted, _count(strata))
    lost, left = (each.reshape(-1, 2) for each in sums)
    of_arms = total(lost - _LOST_FOR_EACH * left, 0)
    return float(total(np.maximum(of_arms, total(np.maximum(lost - MOST_WEIGHT * left, 0.0), 0))))


def _exposed(followed: FollowUp, hazards: Floats, strata: Places, counted: Mask) -> Floats:
    """Each stratum's hazards get a level of their own, by iterative proportional fitting."""
    lengths = np.diff(_EDGES)
    sums = _by_last_interval(followed.lived, followed.ending, hazards, strata, counted, _count(strata))
    events, leaving, spent = (each.reshape(-1, 2, len(lengths)) for each in sums)
    spent[..., :-1] += np.add.accumulate(leaving[..., :0:-1], axis=-1)[..., ::-1] * lengths[:-1]
    events = events + 1e-6 * spent
    by_interval, by_stratum = total(events, 0), total(events)
    for _ in range(_FITTING_STEPS):
        course = by_interval / (total(spent, 0) + 1e-30)
        spent *= (by_stratum / (dot(spent, course) + 1e-30))[..., None]
    return total(spent, 0)


def _count(strata: Places) -> int:
    """Each hazard of censoring has one in either arm."""
    return (int(strata.max()) // 2 + 1) * 2


@fused
def _lost_and_left(
    lived: Floats, ending: NDArray[np.uint8], strata: Places, counted: Mask, count: int
) -> Any:
    nearly_reached = np.clip((lived - _EDGES[-2]) / WIDTHS[-1], 0.0, 1.0)
    is_lost = ending == np.uint8(Ending.CENSORED)
    return tuple(np.bincount(strata, counted * floats(each), count) for each in (is_lost, nearly_reached))


@fused
def _by_last_interval(
    lived: Floats, ending: NDArray[np.uint8], hazards: Floats, strata: Places, counted: Mask, count: int
) -> Any:
    """By stratum too: the events, the hazards, and those times the time that was spent in that interval."""
    last, intervals = np.maximum(last_interval(lived) - (census.FIRST_LINK - 1), 0), len(_EDGES) - 1
    terms = floats(ending == np.uint8(Ending.EVENT)), hazards, hazards * (lived - look_up(_EDGES, last))
    return tuple(np.bincount(strata * intervals + last, counted * each, count * intervals) for each in terms)
