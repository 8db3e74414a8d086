"""The proxies' moments, as parts of a Census."""

from types import MappingProxyType

from ...designs import sums
from ...designs.proxies.moments import MomentPlan
from ...designs.proxies.subgroups import bridging_layout
from ...exact.message import Message
from ...messages.sums import Layout, Part

WEAK_PROXIES = 2
"""In the array "lacks", in place of 1: a subgroup's proxies are too weak for bridges of its own."""


class Sums(sums.Sums):
    # It is reckoned roughly, from the least noise that the moments have.
    census_cost = MappingProxyType({"outcome": 0.3, "member": 0.5, "covariate": 0.15})

    def census_parts(self, request: Message) -> tuple[Part, ...]:
        return MomentPlan.of(request).parts()

    def subgroups_layout(self, request: Message) -> Layout:
        return bridging_layout(request)
