"""The layout of the Census round: rough totals, from which the Score round's noise is set.

Nothing is estimated from them, so their noise can be heavy, and they cost a patient little.
"""

import math
from functools import lru_cache

import numpy as np

from ...messages.cohort.distances import DOUBLINGS
from ...messages.cohort.encoding import Encoding
from ...messages.score.plan import COURSE_EDGES, FINE_EDGES
from ...messages.score.sealed import part
from ...messages.score.table_terms import term_count
from ...messages.sums import Layout, Part

NOISE = 8.0  # patients
_BY_ARM = NOISE * math.sqrt(0.5)  # on each of two counts that are also read together
_BEYOND_NOISE = 2.5
"""Few patients are beyond an outcome's bounds, and a few dozen of them can be the whole effect."""
ROW_DOUBLINGS = np.ldexp(1.0, np.arange(12))
"""The part "doublings" adds up what share of the way from each of these to its double a patient's rows go."""
_UNUSED = part("unused", np.repeat([NOISE, NOISE * math.sqrt(len(COURSE_EDGES) - 1)], [36, 24]))
"""Zeros, in a study with no times. Noise is keyed on the layout, so removing them would redraw all of it."""

FIRST_LINK = FINE_EDGES.index(0.02)
LINK_EDGES = (0.0, *FINE_EDGES[FIRST_LINK:])
"""Of the intervals whose events are compared with those that came before."""


def _timed_parts(outcomes: int, subgroups: int, in_subgroup: float) -> list[Part]:
    fine = len(FINE_EDGES) - 1
    by_arm = np.full((2, fine), NOISE)
    return [
        part("course", np.full(len(COURSE_EDGES) - 1, NOISE)),  # main events, in the rows of "censoring"
        part(
            "expected", np.full((outcomes, 2, len(LINK_EDGES) - 2), _BY_ARM)
        ),  # from each one's earlier hazard
        part("censoring", [by_arm, by_arm * math.sqrt(fine)]),  # each arm's censored, and at risk
        part("competing", np.full(fine, NOISE)),
        part("outcomes' events", np.full((outcomes, 2, fine), _BY_ARM)),
        part("subgroups' events", np.full((subgroups, fine), in_subgroup)),
    ]


@lru_cache(maxsize=4)
def census_layout(
    encoding: Encoding, subgroups: int, outcomes: int, continuous: int, is_timed: bool
) -> Layout:
    reach = encoding.outcome.reach
    in_subgroup = NOISE * math.sqrt(max(subgroups, 1))
    return Layout(
        (
            part("further rows", [NOISE]),  # beyond each patient's first
            part("clusters", [NOISE]),
            part("subgroups", np.full((subgroups, 2), in_subgroup)),
            part("outcomes", np.full((outcomes, 3), NOISE)),
            part("doublings", np.full(len(ROW_DOUBLINGS), NOISE / 2)),
            *(_timed_parts(outcomes, subgroups, in_subgroup) if is_timed else [_UNUSED]),
            part(
                "short", [NOISE]
            ),  # patients whom sites lose, beyond four for each who is followed to the end
            part("residuals", [NOISE, 2 * reach * reach]),  # some patients, and their squared residuals
            part("beyond", np.full((continuous, 2, len(DOUBLINGS)), _BEYOND_NOISE)),  # the default bounds
            part("terms", np.full(term_count(encoding), NOISE)),
        )
    )
