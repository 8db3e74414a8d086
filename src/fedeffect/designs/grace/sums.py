"""What a Census must find of a grace period's weights and choices."""

from types import MappingProxyType
from typing import NamedTuple

import numpy as np

from fedeffect.designs import sums
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.messages.score.sealed import part
from fedeffect.messages.sums import Part

WEIGHTS = np.ldexp(1.0, np.arange(9))
"""The part "weights" shares each patient between the two of these that are on either side of her own.

It has the weights of those who never started, and those that all would have under "start".
"""
FOLLOWS_BOTH, WAITED, STARTED_LAST, DISCHARGED, STARTED_AT_HOME = range(5)
"""The part "choices" counts who ended before the last day with no start; who came to that day with none, and
who started on it; and the same two among those who had been discharged."""
MOST_RAISED = 5.0
SHAPES = {"weights": (2, len(WEIGHTS)), "choices": (5,), "ties": (5, 2)}
"""The part "ties" weighs, for the main outcome and for death: those who had it in the period with no start;
those who had it on the day of their start; the latter again, times their odds against that start; and those
who had it at other times, in each arm."""


class Sums(sums.Sums):
    census_cost = MappingProxyType({"member": 0.1, "covariate": 0.04, "outcome": 0.25, "competing": 0.25})
    copies = 2

    def census_parts(self, request: Message) -> tuple[Part, ...]:
        return tuple(part(name, np.full(shape, NOISE)) for name, shape in SHAPES.items())


class Findings(NamedTuple):
    shares: Floats
    """The part "choices", over the patients."""
    raised: Floats
    """By `Choices.ending`: the factor with which those who had it with no start stand, under "do not start",
    for those who had it on the day of their start. Dates do not tell which came first on that day."""
    lowered: Floats
    """In the same shape: the weight under "start" of those who had it on the last day, with no start."""
    ratios: Floats
    """In the same shape: how many times as common it surely is on the day of a start, and at least 1."""

    @classmethod
    def of(cls, plan: ScorePlan) -> "Findings":
        return cls(*np.split(floats(plan.findings or ()), [5, 8, 11]))
