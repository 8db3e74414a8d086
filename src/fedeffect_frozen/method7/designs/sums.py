"""The sums that a design adds to a summary, with the noise that bounds them and their cost in privacy."""

from collections.abc import Mapping
from types import MappingProxyType
from typing import ClassVar

from ..designs.parts import part_of
from ..exact.message import Message
from ..messages.score.odds import odds_parts
from ..messages.sums import Layout, Part
from ..study.model import Question


class Sums:
    census_cost: ClassVar[Mapping[str, float]] = MappingProxyType({})
    """What its own parts of a Census tell of a patient, by the fields of `disclosure.cost.Cost`."""
    displaced: ClassVar[float] = 0.0
    """How many other patients a usual one brings into the Score round's sums, or pushes out of them."""
    copies: ClassVar[int] = 1
    """In how many arms of those sums one of her rows may count."""

    def census_parts(self, request: Message) -> tuple[Part, ...]:
        return odds_parts(request)

    def subgroups_layout(self, request: Message) -> Layout:
        """That of a second Census, if the design's `Plan.counts_subgroups_again`."""
        raise ValueError("This design has no second Census.")


def sums_of(question: Question) -> Sums:
    return part_of(question.design.folder, Sums)()
