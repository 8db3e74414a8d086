"""The further noise that a site may ask for on one study, so that the study takes less of its budget.

Ordinary work nearly always exposes who is in a cohort, and seldom one outcome. So there are two multiples,
and the sums of outcomes, on which an interval's width depends, usually keep their own noise.
"""

import math
from itertools import combinations_with_replacement
from typing import NamedTuple

from msgspec.structs import astuple, replace

from fedeffect.disclosure.cost import Cost
from fedeffect.messages.protocol import Limits

_PRESENCE = 0.05
"""What the sums of an outcome tell of a usual patient's being in the cohort, as a share of what they tell of
her outcome. It is the square of the risk, for a risk of about one in five."""


class MoreNoise(NamedTuple):
    """Multiples of the noise's variance."""

    on_outcomes: float = 1
    on_the_rest: float = 1

    @classmethod
    def of(cls, limits: Limits) -> "MoreNoise":
        return cls(limits.further_noise**2, (limits.further_noise * limits.member_noise) ** 2)

    def added_to(self, limits: Limits) -> Limits:
        further, whole = map(math.sqrt, self)
        return replace(limits, further_noise=further, member_noise=whole / further)

    def lowers(self, cost: Cost) -> Cost:
        outcomes = Cost(outcome=cost.outcome, subgroup=cost.subgroup, other_outcome=cost.other_outcome)
        spared = replace(outcomes, member=min(_PRESENCE * sum(astuple(outcomes)), cost.member))
        return cost * (1 / self.on_the_rest) + spared * (1 / self.on_outcomes - 1 / self.on_the_rest)


USUAL = MoreNoise()
MULTIPLES = (1, 2, 4, 8, 16)
CHOICES = tuple(MoreNoise(*each) for each in combinations_with_replacement(MULTIPLES, 2))
"""From the least harm to the most."""
