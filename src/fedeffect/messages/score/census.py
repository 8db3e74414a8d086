"""The layout of the Census round: rough totals, from which the Score round's noise is set.

Nothing is estimated from them, so their noise can be heavy, and they cost a patient little.
"""

import math
from functools import lru_cache

import numpy as np

from fedeffect.messages.cohort.distances import DOUBLINGS
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import OUTCOME
from fedeffect.messages.score.plan import FINE_EDGES
from fedeffect.messages.score.sealed import part
from fedeffect.messages.score.table_terms import term_count
from fedeffect.messages.sums import Layout
from fedeffect.study.model import Question

NOISE = 8.0  # patients
_BEYOND_NOISE = 2.5
"""Few patients are beyond an outcome's bounds, and a few dozen of them can be the whole effect."""
MOST_ROWS = 20
"""Of one patient's, that count."""
TABLE_ROWS = 4096
"""The leading rows of each site, by which the terms of Table 1 are counted."""
WELL_EXPLAINED = 0.6
"""With a larger share of an outcome's spread unexplained, the usual noise widens an interval by under 6%."""
_UNUSED_INTERVALS = 12  # a study with no times sends zeros for them, and its noise is keyed on its layout

ABSENT, EVENTS, LIVED = range(3)
"""An outcome's sums: the rows that lack it, its events, and the horizons for which rows were at risk."""


def is_well_predicted(question: Question, models: SharedModels) -> bool:
    if question.outcome_type != "continuous" or question.proxies:
        return False
    return math.sqrt(models.dispersions[OUTCOME]) < WELL_EXPLAINED


@lru_cache(maxsize=4)
def census_layout(
    encoding: Encoding, subgroups: int, outcomes: int, continuous: int, is_timed: bool
) -> Layout:
    timed = (len(FINE_EDGES) - 1) * is_timed
    intervals = timed or _UNUSED_INTERVALS
    reach = encoding.outcome.reach
    course = np.full((2, intervals), NOISE)
    in_subgroup = NOISE * math.sqrt(max(subgroups, 1))
    return Layout(
        (
            part("further rows", [NOISE]),  # beyond each patient's first
            part("clusters", [NOISE]),
            part("subgroups", np.full((subgroups, 2), in_subgroup)),
            part("outcomes", np.full((outcomes, 3), NOISE)),
            part("course", course),  # the main outcome's events, and those that the models expect
            part("competing", np.full(timed, NOISE)),
            part("subgroups' events", np.full((subgroups, timed), in_subgroup)),
            part("outcomes' events", np.full((outcomes, timed), NOISE)),
            part("censoring", [course, course * math.sqrt(intervals)]),  # each arm's censored, and at risk
            part(
                "short", [NOISE]
            ),  # patients whom sites lose, beyond four for each who is followed to the end
            part("residuals", [NOISE, 2 * reach * reach]),  # some patients, and their squared residuals
            part("beyond", np.full((continuous, 2, len(DOUBLINGS)), _BEYOND_NOISE)),  # the default bounds
            part("terms", np.full(term_count(encoding), NOISE)),
        )
    )
