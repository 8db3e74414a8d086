"""A secondary outcome's risks, where some hospitals' follow-up stops short of the horizon.

The pooled hazard late in follow-up is that of the other hospitals' patients. So the short hospitals get a
multiple of the others' hazard, which is fitted on the time in which both were followed.
journal/unequal-follow-up.md has the trials.
"""

from dataclasses import dataclass, replace

import numpy as np

from ...combining.totals.batches import Noisy
from ...combining.totals.hazards import Course
from ...combining.totals.ratios import TwoArms
from ...exact.linalg import dot, inverse, matvec
from ...exact.maths import Floats, exp, floats, total

_PRIOR = floats([[1.1, 1.0], [1.0, 1.1]])
"""The covariance of the arms' log multiples. A hospital's risk differs far more than its effect does."""
_STEPS = 8
_NUDGE = 0.01


def risks_of_everyone(course: Course, short: Noisy) -> TwoArms:
    """`short` has, for each arm, the short hospitals' events and then their exposure in each interval."""
    kinds = _TwoKinds(course, np.clip(short.values[:, 1:] / course.exposed, 0.0, 1.0))
    multiples, covariance = kinds.fit(short)
    accrued = kinds.accrued(multiples)
    slopes = total(kinds.accrued(multiples + _NUDGE) - accrued) / _NUDGE
    risks = course.integral(accrued / kinds.accrued(np.zeros(2)), 0.0)
    return replace(risks, sampling=risks.sampling + slopes[:, None] * covariance * slopes)


@dataclass(frozen=True)
class _TwoKinds:
    """Its methods take each arm's log multiple."""

    course: Course
    shares: Floats
    """(arms, intervals): the short hospitals' share of those exposed."""

    def fit(self, short: Noisy) -> tuple[Floats, Floats]:
        """The log multiples and their covariance."""
        course = self.course
        precision = inverse(_PRIOR)
        by_exposure = np.square(course.events / course.exposed)
        multiples = np.zeros(2)
        for _ in range(_STEPS):
            others, theirs = self._chances(multiples)[0]
            due = self.shares * theirs / (self.shares * theirs + (1 - self.shares) * others)
            surprise = short.values[:, 0] - dot(due, course.events)
            slope = dot(due * (1 - due), course.events)
            variance = slope * course.weight_of_an_event + short.variances[:, 0] + 1e-12
            variance += dot(due * due, course.event_doubt) + dot(by_exposure, short.variances[:, 1:])
            covariance = inverse(precision + np.diag(slope * slope / variance))
            step = matvec(covariance, slope * surprise / variance - matvec(precision, multiples))
            multiples += np.clip(step, -1.0, 1.0)
        return multiples, covariance

    def accrued(self, multiples: Floats) -> Floats:
        """(arms, intervals): the share of everyone who has the event in each."""
        chances, staying = self._chances(multiples)
        others, theirs = chances * np.multiply.accumulate(staying, axis=-1) / staying
        return others + self.shares[:, :1] * (theirs - others)

    def _chances(self, multiples: Floats) -> tuple[Floats, Floats]:
        """(others and short, arms, intervals): of the event, and of neither kind of event."""
        course = self.course
        seen = floats([course.events, course.competing]) / course.exposed + 1e-9
        mix = floats([1 - self.shares, self.shares])
        relative = np.ones((2, *mix.shape))
        relative[0, 1] = exp(multiples)[:, None]
        hazards = relative * seen[:, None]
        for _ in range(_STEPS):
            leaving = total(hazards, 0)
            staying = exp(-leaving)
            chances = hazards / leaving * (1 - staying)
            hazards *= (seen / total(chances * mix, 1))[:, None]
        return chances[0], np.maximum(staying, 1e-9)
