"""The other hospitals' patients, among whom a sealed sum is opened."""

import math

from msgspec import Struct

from fedeffect.disclosure.cost import PLANNING, Cost, cost_of
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.sealed import is_sealed
from fedeffect.messages.sums import Layout

_FEWEST = 0.5  # a judgement: the noise on the counts of a site that is alone could show fewer


class Crowd(Struct, frozen=True):
    size: float
    """How many there are for each of the site's own."""
    open: Cost
    """The part of the summary's cost that they cannot hide, since the site sends it in the open."""

    @classmethod
    def of(cls, request: Message, summary: Message) -> "Crowd | None":
        """For a Score summary as it leaves. It reads only what is public."""
        asked = PooledScore.read(request)
        size = sum(asked.plan.populations[0].rows) / max(int(summary.arrays["rows"][0]), 1) - 1
        if size < _FEWEST or not is_sealed(summary):
            return None
        nothing = Layout((), asked.layout.counts, math.inf)
        return cls(size, cost_of(asked, summary, nothing) + PLANNING * -1)
