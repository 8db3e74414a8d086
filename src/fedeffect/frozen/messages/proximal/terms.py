"""The terms in which both bridges are linear.

The shared models first take out of each proxy all that the covariates and the arm explain. The residual is
expanded in Hermite polynomials, and in their products with a few indices of the covariates that the same
models supply. So the number of terms does not grow with the number of covariates.
"""

from collections.abc import Sequence
from statistics import median_high

import numpy as np

from fedeffect.frozen.messages.cohort.encoding import Encoding
from fedeffect.frozen.messages.protocol import Limits
from fedeffect.frozen.messages.proximal.measures import Measures
from fedeffect.frozen.messages.site_sizes import median_patients_site
from fedeffect.frozen.study.model import Question
from fedeffect.frozen.study.roles import uses

# The indices: the outcome proxies' gap between the arms, the propensity, the prognosis, those proxies' level.
_GAP, _PROPENSITY, _PROGNOSIS, _LEVEL = range(4)
KINDS: tuple[tuple[int, int | None], ...] = (
    *((1, None), (1, _GAP), (2, None), (1, _PROPENSITY), (3, None), (1, _LEVEL), (1, _PROGNOSIS), (4, None)),
    *(
        (2, _GAP),
        (2, _PROPENSITY),
        (2, _LEVEL),
        (2, _PROGNOSIS),
        (5, None),
        (3, _GAP),
        (3, _PROPENSITY),
        (6, None),
    ),
)
"""Each kind of term is a degree and an index. Stronger proxies admit more of them, in this order.
journal/proximal-bridges.md compares 16 kinds with 8."""

_MOST_A_SIDE = 48  # terms, by judgement, since the moments grow with their square


class TermLayout:
    """Term 0 is the outcome. The others are measures' terms, by kind, so that the linear ones come first."""

    def __init__(self, question: Question, encoding: Encoding, kinds: int) -> None:
        self.measures = Measures(question, encoding).all
        pairs = [
            (kind, at)
            for kind, (degree, _) in enumerate(KINDS[:kinds])
            for at, measure in enumerate(self.measures, 1)
            if degree == 1 or measure.level is None
        ]
        self.kind, self.owner = np.array([(0, 0), *pairs]).T
        sides = np.array([-1, *(measure.outcome_side for measure in self.measures)])[self.owner]
        self.instruments, self.regressors = np.flatnonzero(sides == 0), np.flatnonzero(sides == 1)
        self.kinds, self.size, self.linear = kinds, len(self.kind), 1 + len(self.measures)

    @property
    def entries(self) -> int:
        """How many numbers a site releases: the products of all terms, and those of the linear ones."""
        return (self.size * (self.size + 1) + self.linear * (self.linear + 1)) // 2


def plan_kinds(question: Question, encoding: Encoding, sizes: Sequence[int]) -> int:
    """How many kinds of term to use.

    It is as many as the median patient's site could release for an arm with a quarter of its rows.
    """
    if not question.proxies:
        return 0
    rows = max(median_patients_site(sizes), median_high([*sizes, 0]))
    room = rows / 4 * columns_used(question) / Limits().rows_per_entry
    for kinds in range(len(KINDS), 1, -1):
        layout = TermLayout(question, encoding, kinds)
        if layout.entries <= room and max(len(layout.instruments), len(layout.regressors)) <= _MOST_A_SIDE:
            return kinds
    return 1


def columns_used(question: Question) -> int:
    return len({column for _, column in uses(question)})
