"""What each sparse model predicts, as a logistic regression whose residuals lie from -1 to 1."""

from dataclasses import dataclass

import numpy as np

from fedeffect.exact.maths import Floats, floats, logit
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.sparse.courses import Courses
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.further import FurtherTarget
from fedeffect.study.conditions import Mask
from fedeffect.study.omop.events import Rows

_LEAST_CHANCE = 1e-4


@dataclass(frozen=True)
class Target:
    rows: Index
    labels: Floats
    worth: Floats
    offset: Floats


def target_of(sample: Sample, model: int, at_risk: Mask | bool = True) -> Target:
    """One of the main outcome's, among the rows that are at risk of it."""
    among = (sample.worth[model] > 0) & at_risk
    if model == TREATMENT:
        return plain_target(among, sample.labels[model])
    return _timed(among, sample.labels[model] > 0, sample.exposure)


def further_target(asked: FurtherTarget, sample: Sample, courses: Courses, rows: Rows) -> Target:
    """`rows` are the sample's in the table."""
    treated = sample.labels[TREATMENT]
    if asked.kind == "prior":
        return plain_target(courses.prior(rows), treated)
    in_arm = treated == asked.arm
    if asked.kind == "untested":
        lacked = courses.untested(asked.measures, rows)
        return (
            plain_target(np.zeros_like(in_arm), treated) if lacked is None else plain_target(in_arm, lacked)
        )
    days, censored = courses.followed(rows)
    if asked.kind == "lost":
        return _timed(in_arm, censored, days)
    entries = courses.past_main(rows)
    return _timed(in_arm & (entries <= days), censored, days, entries)


def plain_target(among: Mask, labels: Floats) -> Target:
    rows = np.flatnonzero(among)
    return Target(rows, labels[rows], np.ones(len(rows)), np.zeros(len(rows)))


def _timed(among: Mask, censored: Mask, times: Floats, entries: Floats | None = None) -> Target:
    """Censoring has proportional odds, about the Kaplan-Meier curve of the site's own arm.

    So follow-up may end in any pattern, such as on the day that a first supply runs out. And an early outcome
    does not pass for a low chance of censoring, which would leak the outcome into the score.
    """
    rows = np.flatnonzero(among)
    entered = np.zeros(len(rows)) if entries is None else entries[rows]
    usual = _censored_by_then(entered, times[rows], censored[rows]).clip(_LEAST_CHANCE, 1 - _LEAST_CHANCE)
    labels = floats(censored[rows])
    return Target(rows, labels / 2, 1 + labels, logit(usual))


def _censored_by_then(entries: Floats, times: Floats, censored: Mask) -> Floats:
    """The chance of being censored from each row's entry to its time. A censored row has half its ties."""
    distinct, places, ended = np.unique(times, return_inverse=True, return_counts=True)
    lost = np.bincount(places[censored], minlength=len(ended))
    firsts = distinct.searchsorted(entries)
    later = np.cumsum(np.bincount(firsts, minlength=len(ended)) - ended)
    # A time that leaves nobody says nothing of those who enter after it.
    kept = np.maximum(1 - lost / np.maximum(later + lost, 1), _LEAST_CHANCE)
    staying = np.maximum(np.append(1.0, np.multiply.accumulate(kept)), 1e-300)
    return 1 - (staying[places] + staying[places + censored]) / 2 / staying[firsts]
