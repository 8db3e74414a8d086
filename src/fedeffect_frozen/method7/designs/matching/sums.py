"""What a Census must find before patients can be matched, and what matching costs their privacy."""

from types import MappingProxyType

from ...designs import sums
from ...exact.message import Message
from ...messages.request import question_of
from ...messages.score.census import NOISE
from ...messages.score.plan import CLIP_FACTOR
from ...messages.score.sealed import part
from ...messages.sums import Part

REACH = 5.0
"""For its standard deviation, a score counts as at most this far from the usual one, in log odds."""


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
