"""Finds a covariate that gives the outcome away, such as where a patient was discharged to.

Such a column is recorded after the outcome. Adjusting for it removes the effect, whatever that was.
"""

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.estimation.disclosure.decisions import counted_by, slack
from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.site.cohort.selection import truth
from fedeffect.estimation.site.profile.sample import PatientSample
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Values, is_blank

# All thresholds here are judgements, between missing a leak and refusing a strong predictor.
_PURE = 0.99  # the share of a group that must be in the rarer class
_LEAST_PATIENTS = 11
_FEW_OTHERS = 1024  # patients of the commoner class, on whom a covariate is screened first
_NOISY = "leak: impure", "leak: beyond"  # the two draws that blur every threshold here
_SURPRISE = 15
"""A group of n patients counts if chance would put at least this many of them in the other class."""


class Leaks:
    """Looks for a copy of a continuous outcome, or for values that pick out a binary one's rarer class."""

    def __init__(self, question: Question, sample: PatientSample, limits: Limits) -> None:
        self._limits, self._about = limits, (counted_by(question), question.derived or {})
        self._impure = self._beyond = 0.0
        self._measured = question.outcome_type == "continuous"
        if self._measured:
            self._known = np.flatnonzero(~np.isnan(sample.outcome))
            self._outcome = sample.outcome[self._known]
            return
        truths = [(truth(question.outcome, sample.table, a, b), rows) for a, b, rows in sample.picks]
        self._known = np.flatnonzero(np.concatenate([each.known[rows] for each, rows in truths]))
        events = np.concatenate([each.holds[rows] for each, rows in truths])[self._known]
        # Many patients may truly be at no risk, so only a group that holds the rarer class is suspect.
        rare = 2 * np.count_nonzero(events) <= len(events)
        self._marked, self._least_share = (events, 0.5) if rare else (~events, 0.9)
        self._members, self._others = (
            np.flatnonzero(self._marked),
            np.flatnonzero(~self._marked)[:_FEW_OTHERS],
        )

    def check(self, column: str, values: Values) -> None:
        self._impure, self._beyond = (slack(self._limits, label, column, self._about) for label in _NOISY)
        values = values if len(self._known) == len(values) else values[self._known]
        if self._is_copy(values) if self._measured else self._separates(values):
            raise NotEstimable(
                f"The covariate {column!r} gives the outcome away, so it seems to be recorded after it. "
                "Adjusting for it would hide the effect. Remove it from the covariates."
            )

    def _is_copy(self, values: Values) -> bool:
        if (
            isinstance(values, Labels)
            or len(both := np.flatnonzero(~is_blank(values))[:2048]) < 100 + 10 * self._beyond
        ):
            return False
        x, y = (np.clip(each[both], -1e30, 1e30) for each in (values, self._outcome))
        kept = len(x) - round(self._impure * min(len(x) / 50, 10))
        for rough in (True, False):  # without a few patients, who may be far out or off the line
            x, y, slope = _centred(x, y)
            nearest = np.argsort(np.abs(x if rough else y - slope * x), kind="stable")[:kept]
            x, y, kept = x[nearest], y[nearest], 2 * kept - len(x)
        x, y, slope = _centred(x, y)
        # By absolute errors, not squares, or one outlier in both columns would make them seem the same.
        size = total(np.abs(y))
        return bool(total(np.abs(y - slope * x)) < 0.005 * size and 2 * len(both) > min(len(values), 2048))

    def _separates(self, values: Values) -> bool:
        if len(self._members) < _LEAST_PATIENTS:
            return False
        if isinstance(values, Labels):
            everyone = np.bincount(values.codes + 1)
            marked = np.bincount(values.codes[self._members] + 1, minlength=len(everyone))
            pure = (everyone - marked <= self._most_impure(everyone)) & (everyone >= _LEAST_PATIENTS)
            return self._telling(int(marked[pure].sum()), int(everyone[pure].sum()), self._least_share)
        ordered = np.sort(values.take(self._members))
        filled = int(ordered.searchsorted(np.nan))
        if 2 * filled <= len(ordered) and self._holds(np.isnan(values), self._least_share):
            return True
        if not filled:
            return False
        low, middle, high = ordered[[filled // 10, filled // 2, filled - 1 - filled // 10]]
        tests = (
            (np.equal, middle, self._least_share),
            (np.greater_equal, low, 0.85),
            (np.less_equal, high, 0.85),
        )
        # A few patients of the other class are enough to clear most covariates.
        others, most = values.take(self._others), (1 - _PURE) / _PURE * len(ordered) + 11
        return any(
            np.count_nonzero(test(others, bound)) <= most and self._holds(test(values, bound), share)
            for test, bound, share in tests
        )

    def _holds(self, group: Mask, least_share: float) -> bool:
        marked, patients = map(int, map(np.count_nonzero, (group & self._marked, group)))
        return self._telling(marked, patients, least_share)

    def _telling(self, marked: int, patients: int, least_share: float) -> bool:
        """Whether a group with `marked` of its `patients` in the rarer class is too pure to be chance."""
        expected_others = patients * (1 - len(self._members) / len(self._marked))
        return bool(
            patients - marked <= self._most_impure(patients)
            and marked >= least_share * len(self._members) + self._beyond * min(len(self._members) / 10, 10)
            and expected_others >= _SURPRISE + 5 * self._beyond
        )

    def _most_impure(self, patients: ArrayLike) -> Floats:
        """Noise allows up to ten more of the other class, but no more than a strong predictor would have."""
        return (1 - _PURE) * floats(patients) + self._impure * np.minimum(floats(patients) / 10, 10)


def _centred(x: Floats, y: Floats) -> tuple[Floats, Floats, float]:
    """Both less their means, and the slope of `y` on `x`."""
    x, y = x - total(x) / len(x), y - total(y) / len(y)
    return x, y, float(total(x * y) / (total(x * x) or 1.0))
