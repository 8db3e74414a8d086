"""The layout of the Census round: rough totals, from which the Score round's noise is set.

Nothing is estimated from them, so their noise can be heavy, and they cost a patient little.
"""

import math
from functools import lru_cache

import numpy as np

from ...messages.cohort.distances import DOUBLINGS
from ...messages.cohort.encoding import Encoding
from ...messages.score.plan import FINE_EDGES
from ...messages.score.sealed import part
from ...messages.score.table_terms import term_count
from ...messages.sums import Layout

NOISE = 8.0  # patients
_BEYOND_NOISE = 2.5
"""Few patients are beyond an outcome's bounds, and a few dozen of them can be the whole effect."""


@lru_cache(maxsize=4)
def census_layout(encoding: Encoding, subgroups: int, outcomes: int, continuous: int) -> Layout:
    intervals = len(FINE_EDGES) - 1
    reach = encoding.outcome.reach
    course = np.full((2, intervals), NOISE)
    return Layout(
        (
            part("further rows", [NOISE]),  # beyond each patient's first
            part("clusters", [NOISE]),
            part("subgroups", np.full((subgroups, 2), NOISE * math.sqrt(max(subgroups, 1)))),
            part("outcomes", np.full((outcomes, 3), NOISE)),
            part("course", course),  # the main outcome's events, and those that the models expect
            part("censoring", [course, course * math.sqrt(intervals)]),  # each arm's censored, and at risk
            part(
                "short", [NOISE]
            ),  # patients whom sites lose, beyond four for each who is followed to the end
            part("residuals", [NOISE, 2 * reach * reach]),  # some patients, and their squared residuals
            part("beyond", np.full((continuous, 2, len(DOUBLINGS)), _BEYOND_NOISE)),  # the default bounds
            part("terms", np.full(term_count(encoding), NOISE)),
        )
    )
