"""The plan that Map and Fit requests carry, and how much work it asks of a site of a given size.

Constants that name no source are judgements, with no recorded tuning.
"""

import msgspec

from fedeffect.frozen.messages.nuisance.problem import NuisanceProblem
from fedeffect.frozen.messages.nuisance.terms import LONGEST_RULE, MOST_ATOMS, DesignColumns, MapCapacity
from fedeffect.frozen.messages.protocol import Limits

FIT_ROWS = 800_000
"""The most rows, over all folds, on which a site fits coefficients. It trades the models' error for time.
Every row is scored."""

ROUGH_ROWS = 131_072
"""Rows for the curvature and the first fit, which the Newton step on all fitted rows then corrects. Measured
in journal/quick-planning.md."""
LEAST_SEARCH_ROWS = 300
"""A smaller site is not asked to search for terms."""
SEARCH_ROWS = 400_000
"""The most rows that a site searches. Half as many cost accuracy: journal/quick-planning.md."""
POOLED_SEARCH_ROWS = 16_384
"""The most rows that a site reads in a round of the pooled search."""
_SEARCH_CODES = 100_000_000  # the most rows x covariates in a search, which bounds its memory
_MOST_PROPOSED, _MOST_DIRECTIONS = 300, 12  # terms and directions in one site's Map summary
_MOST_UNITS, _LEAST_DEEP_ENTRIES = 48, 8_000
"""A site that may release this many numbers may also propose a second layer, of so many units. See
`terms`."""
_ROWS_PER_DIRECTION = 1000  # rows that a smaller site needs for each direction that it proposes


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


def fit_rows(problem: NuisanceProblem) -> int:
    return min(FIT_ROWS, 4 * _SEARCH_CODES // max(len(problem.covariates), 1))


def search_rows(problem: NuisanceProblem) -> int:
    """The most rows on which a site searches for terms. It reads them dozens of times."""
    return min(SEARCH_ROWS, _SEARCH_CODES // max(len(problem.covariates), 1))


def search_room(columns: DesignColumns, rows: int, limits: Limits) -> MapCapacity:
    """The size of the Map summary that a site with so many rows may send."""
    entries = int(min(rows, SEARCH_ROWS) / max(limits.rows_per_entry, 1.0))
    terms = min(_MOST_PROPOSED, entries // (4 * MOST_ATOMS))
    if entries >= _LEAST_DEEP_ENTRIES:
        return MapCapacity(terms, 2 * _MOST_DIRECTIONS, _MOST_UNITS, LONGEST_RULE)
    return MapCapacity(
        terms, min(_MOST_DIRECTIONS, entries // (2 * columns.mixable), rows // _ROWS_PER_DIRECTION), 0
    )
