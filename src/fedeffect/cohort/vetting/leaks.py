"""Finds a covariate that gives the outcome away, such as where a patient was discharged to.

Such a column is recorded after the outcome. Adjusting for it removes the effect, whatever that was.

The refusal leaves the site. So a group's *gap* is the patients who would have to differ for it to give the
outcome away, and the site refuses if keyed noise spans the least gap of any group.
"""

import math

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.cohort.flat.selection import truth
from fedeffect.cohort.profile.sample import PatientSample
from fedeffect.dictionary.lines import add, line
from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.disclosure.decisions import counted_by, is_enough, leeway, most_leeway
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.derived import sources
from fedeffect.study.model import Question
from fedeffect.study.roles import formulas
from fedeffect.study.table import Labels, Values, is_blank

# All thresholds here are judgements, between missing a leak and refusing a strong predictor.
_PURE = 0.99  # the share of a group that must be in the rarer class
_LEAST_PAST_A_CUT = 0.92  # of the rarer class
_BY_CHANCE = 5  # patients of the rarer class whom any level may hold alone
_FEW_OTHERS = 1024  # patients of the commoner class, on whom a covariate is screened first
_SURPRISE = 15
"""A group of n patients counts if chance would put at least this many of them in the other class."""
_SURPRISE_A_PATIENT = 1.5  # how much more of it excuses one patient of the other class


class Leaks:
    """Looks for a copy of a continuous outcome, or for values that pick out a binary one's rarer class."""

    def __init__(self, question: Question, sample: PatientSample, limits: Limits) -> None:
        self._limits, self._about = limits, (counted_by(question), question.derived or {})
        self._derived = formulas(question)
        self._most = most_leeway(limits)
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

    def check(self, column: str, values: Values, dictionary: Dictionary = NOTHING_DECLARED) -> None:
        stored = sorted(sources([column], self._derived))
        if all(dictionary.entry(name).recorded == "before" for name in stored):
            return
        values = values if len(self._known) == len(values) else values[self._known]
        if self._is_copy(column, values) if self._measured else self._separates(column, values):
            raise NotEstimable(
                f"The covariate {column!r} gives the outcome away, so it seems to be recorded after it. "
                "Adjusting for it would hide the effect, so remove it from the covariates. If it is known "
                f"before treatment, {add(*(line(name, 'recorded', 'before') for name in stored))}."
            )

    def _leeway(self, column: str) -> int:
        return int(leeway(1, self._limits, "leak", column, self._about)[0])

    def _is_copy(self, column: str, values: Values) -> bool:
        if isinstance(values, Labels):
            return False
        both, least = np.flatnonzero(~is_blank(values))[:2048], max(100, min(len(values), 2048) // 2 + 1)
        if not is_enough(len(both), self._limits, "copy", column, self._about, least=least):
            return False
        x, y = (np.clip(each[both], -1e30, 1e30) for each in (values, self._outcome))
        kept = len(x) - min(self._leeway(column), len(x) // 4)
        for rough in (True, False):  # without a few patients, who may be far out or off the line
            x, y, slope = _centred(x, y)
            nearest = np.argsort(np.abs(x if rough else y - slope * x), kind="stable")[:kept]
            x, y, kept = x[nearest], y[nearest], 2 * kept - len(x)
        x, y, slope = _centred(x, y)
        # By absolute errors, not squares, or one outlier in both columns would make them seem the same.
        return bool(total(np.abs(y - slope * x)) < 0.005 * total(np.abs(y)))

    def _separates(self, column: str, values: Values) -> bool:
        if not len(self._members):
            return False
        gap = self._gap_of_levels(values) if isinstance(values, Labels) else self._gap_of_numbers(values)
        return gap <= self._most and gap <= self._leeway(column)

    def _gap_of_levels(self, values: Labels) -> float:
        """Of each level alone, and of the purest levels together."""
        everyone = np.bincount(values.codes + 1)
        marked = np.bincount(values.codes[self._members] + 1, minlength=len(everyone))
        others, counted = everyone - marked, marked - _BY_CHANCE
        some = np.flatnonzero(counted > 0)
        purest = some[np.argsort(others[some] / counted[some], kind="stable")]
        marked, others = np.r_[marked, counted[purest].cumsum()], np.r_[others, others[purest].cumsum()]
        return self._gap(marked, others, self._least_share)

    def _gap_of_numbers(self, values: Floats) -> float:
        """Of the blanks, of each value, and of all the values past any cut."""
        members, gaps = np.sort(values.take(self._members)), [math.inf]
        members = members[: members.searchsorted(np.nan)]
        if (blank := len(self._members) - len(members)) >= (fewest := self._fewest(self._least_share)):
            gaps.append(self._gap(blank, np.count_nonzero(np.isnan(values)) - blank, self._least_share))
        # A few patients of the other class are enough to clear most covariates.
        few, most = values.take(self._others), (len(members) * (1 - _PURE) + self._most) / _PURE
        for value in members[fewest - 1 :: fewest]:
            if np.count_nonzero(few == value) <= most:
                marked = np.count_nonzero(members == value)
                gaps.append(self._gap(marked, np.count_nonzero(values == value) - marked, self._least_share))
        fewest = self._fewest(_LEAST_PAST_A_CUT)
        for sign in (1, -1) if fewest <= len(members) else ():
            cuts = sign * members[::sign]
            if np.count_nonzero(sign * few <= cuts[fewest - 1]) <= most:
                others = np.sort(sign * values[~self._marked]).searchsorted(cuts, "right")
                gaps.append(self._gap(cuts.searchsorted(cuts, "right"), others, _LEAST_PAST_A_CUT))
        return min(gaps)

    def _fewest(self, least_share: float) -> int:
        """Of the rarer class, in any group whose gap the noise can span."""
        return max(int(least_share * len(self._members) - self._most / 2), _BY_CHANCE)

    def _gap(self, marked: ArrayLike, others: ArrayLike, least_share: float) -> float:
        """The least among groups with so many patients in the rarer class, and in the other."""
        patients = floats(marked) + floats(others)
        impure = np.maximum(floats(others) - (1 - _PURE) * patients, 0)
        expected_others = patients * (1 - len(self._members) / len(self._marked))
        too_small = np.maximum(self._most + (_SURPRISE - expected_others) / _SURPRISE_A_PATIENT, 0)
        too_few = least_share * len(self._members) + self._most / 2 - floats(marked)
        return float(np.maximum(impure + too_small, too_few).min())


def _centred(x: Floats, y: Floats) -> tuple[Floats, Floats, float]:
    """Both less their means, and the slope of `y` on `x`."""
    x, y = x - total(x) / len(x), y - total(y) / len(y)
    return x, y, float(total(x * y) / (total(x * x) or 1.0))
