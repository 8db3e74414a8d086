"""What a Census must find of a grace period's weights and choices."""

from types import MappingProxyType
from typing import NamedTuple

import numpy as np

from fedeffect.designs import sums
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.messages.request import question_of
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.messages.score.sealed import part
from fedeffect.messages.sums import Part
from fedeffect.study.other_outcomes import every_outcome

WEIGHTS = np.ldexp(1.0, np.arange(9))
"""The part "weights" shares each patient between the two of these that are on either side of her own.

It has the weights of those who never started, and those that all would have under "start".
"""
FOLLOWS_BOTH, WAITED, STARTED_LAST, DISCHARGED, STARTED_AT_HOME = range(5)
"""The part "choices" counts who ended before the last day with no start; who came to that day with none, and
who started on it; and the same two among those who had been discharged."""
MOST_RAISED = 5.0
SHAPES = {"weights": (2, len(WEIGHTS)), "choices": (5,), "ties": (7, 2)}
"""The part "ties" weighs, for the main outcome and for death: those who had it in the period with no start;
those who had it on the day of their start; the latter again, times their odds against that start; those
who had it after the period, in each arm; those who had it on the last day with no start; and those who had it
on starting then, times their odds against that."""
EARLY_TIES = "early ties"
"""For each outcome that leaves the choices open: those who had it on the day of their start, and how many
would have, by those who had it on a day with none."""


class Sums(sums.Sums):
    census_cost = MappingProxyType(
        {"member": 0.1, "covariate": 0.04, "outcome": 0.25, "competing": 0.25, "other_outcome": 0.02}
    )
    copies = 2

    def census_parts(self, request: Message) -> tuple[Part, ...]:
        shapes = SHAPES | {EARLY_TIES: (len(every_outcome(question_of(request))), 2)}
        return tuple(part(name, np.full(shape, NOISE)) for name, shape in shapes.items())


class Order(NamedTuple):
    """The factors on weights that follow from one reading of whether a day's starts or events came first."""

    raised: Floats
    """By `Choices.ending`: that with which those who had it with no start stand, under "do not start", for
    those who had it on the day of their start."""
    lowered: Floats
    """In the same shape: the weight under "start" of those who had it on the last day, with no start."""
    through: Floats
    """For each arm: that on those who came through the last day, which keeps its total weight whole."""


class Findings(NamedTuple):
    shares: Floats
    """The part "choices", over the patients."""
    ratios: Floats
    """By `Choices.ending`: how many times as common it surely is on the day of a start, and at least 1."""
    orders: tuple[Order, ...]
    """The one in which most starts could have come first, which the estimate takes, and that with fewest."""
    after_choice: Floats
    """For each outcome, from `EARLY_TIES`: the share of a day's events that may have followed its starts."""

    @classmethod
    def of(cls, plan: ScorePlan) -> "Findings":
        """Within the limits that the noise allows for, whatever a coordinator sent."""
        shares, ratios, orders, after_choice = np.split(floats(plan.findings or ()), [5, 8, 24])
        within = (
            Order(each[:3].clip(1.0, MOST_RAISED), each[3:6].clip(0.0, 1.0), each[6:].clip(0.5, 2.0))
            for each in orders.reshape(2, 8)
        )
        return cls(shares, ratios.clip(1.0), tuple(within), after_choice.clip(0.0, 1.0))
