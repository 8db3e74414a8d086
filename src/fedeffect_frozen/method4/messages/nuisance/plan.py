"""The plan that Map and Fit requests carry, and how much work it asks of a site of a given size.

Constants that name no source are judgements, with no recorded tuning.
"""

import msgspec

from ...messages.nuisance.problem import NuisanceProblem
from ...messages.nuisance.terms import MapCapacity


class NuisancePlan(msgspec.Struct, frozen=True):
    problem: NuisanceProblem
    folds: int
    ladders: int
    learned: int  # the most terms that the map may learn
    room: MapCapacity  # in a Map summary
    rows: int  # those on which coefficients are fitted, over all sites

    def fourier(self, learned: int) -> int:
        """How many Fourier features join the map: the study's `features` if that exceeds the terms, or 0."""
        wanted = self.problem.features or 0
        return wanted if wanted > self.ladders + learned else 0
