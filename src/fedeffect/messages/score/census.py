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
from fedeffect.messages.score.plan import COURSE_EDGES, FINE_EDGES
from fedeffect.messages.score.sealed import part
from fedeffect.messages.score.table_terms import term_count
from fedeffect.messages.sums import Layout, Part
from fedeffect.study.model import Question

NOISE = 8.0  # patients
_BY_ARM = NOISE * math.sqrt(0.5)  # on each of two counts that are also read together
_BEYOND_NOISE = 2.5
"""Few patients are beyond an outcome's bounds, and a few dozen of them can be the whole effect."""
MOST_ROWS = 20
"""Of one patient's, that count."""
ROW_DOUBLINGS = np.ldexp(1.0, np.arange(12))
"""The part "doublings" adds up what share of the way from each of these to its double a patient's rows go."""
TABLE_ROWS = 4096
"""The leading rows of each site, by which the terms of Table 1 are counted."""
WELL_EXPLAINED = 0.6
"""With a larger share of an outcome's spread unexplained, the usual noise widens an interval by under 6%."""
_UNUSED = part("unused", np.repeat([NOISE, NOISE * math.sqrt(len(COURSE_EDGES) - 1)], [36, 24]))
"""Zeros, in a study with no times. Noise is keyed on the layout, so removing them would redraw all of it."""

FIRST_LINK = FINE_EDGES.index(0.02)
LINK_EDGES = (0.0, *FINE_EDGES[FIRST_LINK:])
"""Of the intervals whose events are compared with those that came before."""

ABSENT, EVENTS, LIVED = range(3)
"""An outcome's sums: the rows that lack it, its events, and the horizons for which rows were at risk."""


def is_well_predicted(question: Question, models: SharedModels) -> bool:
    if question.outcome_type != "continuous" or not question.design.rests_on_covariates:
        return False
    return math.sqrt(models.dispersions[OUTCOME]) < WELL_EXPLAINED


def are_many_rows(rows: float, among: float, noise: float) -> bool:
    """Whether so many could move a mean by two standard errors. `noise` is the count's variance."""
    return rows > 2 * math.sqrt(among) + 3 * math.sqrt(noise)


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
