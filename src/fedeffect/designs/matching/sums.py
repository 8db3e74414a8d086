"""What a Census must find before patients can be matched, and what matching costs their privacy."""

from types import MappingProxyType

from fedeffect.designs import sums
from fedeffect.designs.matching.section import Matching
from fedeffect.exact.message import Message
from fedeffect.messages.request import question_of
from fedeffect.messages.score.census import NOISE
from fedeffect.messages.score.plan import CLIP_FACTOR, AsWeighted
from fedeffect.messages.score.sealed import part
from fedeffect.messages.sums import Part

REACH = 5.0
"""For its standard deviation, a score counts as at most this far from the usual one, in log odds."""
_STRATA_FOR_EACH = 5
"""One patient moves another across each edge. So many edges change the weights by about one patient's."""
_CONTROLS_FOR_EACH, _ALWAYS = 40, 4
"""A ratio over the second needs so many controls for each, or noise would drown their count."""


def as_weighted(matching: Matching, eligible: tuple[float, float]) -> AsWeighted:
    """The room that the Score round's noise must have."""
    if matching.strata:
        return AsWeighted(spill=max(matching.strata / _STRATA_FOR_EACH, 1.0))
    return AsWeighted(eligible, min(matching.ratio or 1, max(int(eligible[0] / _CONTROLS_FOR_EACH), _ALWAYS)))


class Sums(sums.Sums):
    census_cost = MappingProxyType({"member": 0.06, "covariate": 0.06})
    displaced = 1.0
    """With the scores and the order fixed, the controls who are still free differ by one at every step if one
    patient is taken out. So one other patient joins or leaves the matched.
    journal/matching.md has the rest."""

    def census_parts(self, request: Message) -> tuple[Part, ...]:
        matching = question_of(request).matching
        assert matching
        if not matching.ratio:
            return super().census_parts(request)
        return (
            part("scores", [NOISE, REACH * REACH / CLIP_FACTOR]),  # their sum, and that of their squares
            part("matchable", [NOISE * matching.ratio, NOISE]),  # about how many patients, in each arm
        )
