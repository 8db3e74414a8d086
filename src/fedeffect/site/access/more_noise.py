"""The further noise that a site may ask for on one study, so that the study takes less of its budget.

Ordinary work nearly always exposes who is in a cohort, and seldom one outcome. So there are two multiples,
and the sums of outcomes, on which an interval's width depends, usually keep their own noise.
"""

from itertools import combinations_with_replacement
from typing import NamedTuple

from msgspec.structs import astuple, replace

from fedeffect.disclosure.cost import Cost

_PRESENCE = 0.05
"""What the sums of an outcome tell of a usual patient's being in the cohort, as a share of what they tell of
her outcome. It is the square of the risk, for a risk of about one in five."""


class MoreNoise(NamedTuple):
    """Multiples of the noise's variance."""

    on_outcomes: int = 1
    on_the_rest: int = 1

    def lowers(self, cost: Cost) -> Cost:
        rest = 1 / self.on_the_rest
        return cost * rest + in_outcomes(cost) * (1 / self.on_outcomes - rest) + in_rows(cost) * (1 - rest)


def in_rows(cost: Cost) -> Cost:
    """The part that the site's stated rows and its descriptions tell. They keep their usual noise."""
    return Cost(member=cost.stated, stated=cost.stated, described=cost.described)


def in_outcomes(cost: Cost) -> Cost:
    """The part that the sums of outcomes tell."""
    outcomes = Cost(outcome=cost.outcome, subgroup=cost.subgroup, other_outcome=cost.other_outcome)
    return replace(outcomes, member=min(_PRESENCE * sum(astuple(outcomes)), cost.member))


USUAL = MoreNoise()
MULTIPLES = (1, 2, 4, 8, 16)
CHOICES = tuple(MoreNoise(*each) for each in combinations_with_replacement(MULTIPLES, 2))
"""From the least harm to the most."""
