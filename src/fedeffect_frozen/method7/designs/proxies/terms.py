"""The terms in which both bridges are linear.

The shared models first take out of each proxy all that the covariates and the arm explain. The residual is
expanded in Hermite polynomials, and in their products with four indices of the covariates that the same
models supply. So the number of terms does not grow with the number of covariates.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from ...designs.proxies.models import Measure
from ...exact.maths import Floats
from ...messages.learner.linear import Index
from ...study.conditions import Mask

_GAP, _PROPENSITY, _PROGNOSIS, _LEVEL = range(4)
"""The indices. The first and the last are of the outcome proxies: their gap between arms, and their level."""
KINDS: tuple[tuple[int, int | None], ...] = (
    *((1, None), (2, None), (3, None), (1, _GAP), (1, _PROPENSITY), (1, _LEVEL), (1, _PROGNOSIS)),
    *((2, _GAP), (4, None), (2, _PROPENSITY), (2, _LEVEL), (2, _PROGNOSIS)),
    *((5, None), (3, _GAP), (3, _PROPENSITY), (6, None)),
)
"""Each kind of term is a degree and an index. Stronger proxies admit more of them, in this order."""

OUTCOME, CONSTANT = range(2)
"""The places of the two terms that are no proxy's."""

_STRENGTH_A_TERM = 80.0
"""The strength that each term needs, or the instruments would fit the noise in the outcome proxies."""


@dataclass(frozen=True)
class Sides:
    """The terms in use: the treatment proxies' and the outcome proxies'."""

    instruments: Index
    regressors: Index

    def cross(self, gram: Floats) -> Floats:
        return gram[..., self.instruments[:, None], self.regressors]

    def with_constant(self) -> "Sides":
        return Sides(np.append(CONSTANT, self.instruments), np.append(CONSTANT, self.regressors))

    @property
    def width(self) -> int:
        return max(len(self.instruments), len(self.regressors))

    @property
    def chance(self) -> float:
        """About the largest strength (rows x squared correlation) that unrelated proxies give by chance."""
        root = math.sqrt(len(self.instruments)) + math.sqrt(len(self.regressors))
        return root * root

    @property
    def least_strength(self) -> float:
        """The strength under which nothing is estimated: 16 for one proxy a side.

        It is a judgement, and journal/proximal-bridges.md has the coverage near it.
        """
        return 10 + 1.5 * self.chance


class Terms:
    """The outcome, the constant, and then the measures' terms by kind, so that the linear ones come first.

    A term's `owner` counts the measures from 1, and is 0 for the first two terms.
    """

    def __init__(self, measures: Sequence[Measure], kinds: int) -> None:
        listed = [
            (kind, owner)
            for kind, (degree, _) in enumerate(KINDS[:kinds])
            for owner, measure in enumerate(measures, 1)
            if degree == 1 or measure.level is None
        ]
        self.measures = measures
        self.kinds = kinds
        self.kind, self.owner = np.array([(0, 0), (0, 0), *listed]).T
        self.size = len(self.kind)
        self.linear = int(np.count_nonzero(self.kind == 0))
        self.side_of_owner = np.array([-1, *(measure.outcome_side for measure in measures)])

    def sides(self, kinds: int, usable: Mask | None = None) -> Sides:
        """The terms of the first `kinds` kinds, of the owners that are `usable`."""
        chosen = self.kind < kinds
        if usable is not None:
            chosen &= usable[self.owner]
        side = self.side_of_owner[self.owner]
        return Sides(np.flatnonzero(chosen & (side == 0)), np.flatnonzero(chosen & (side == 1)))

    def afforded(self, strength: float, usable: Mask | None = None) -> Sides:
        """The linear terms, and as many further kinds as proxies of this strength can fit."""
        for kinds in range(self.kinds, 1, -1):
            sides = self.sides(kinds, usable)
            if sides.width * _STRENGTH_A_TERM <= strength:
                return sides
        return self.sides(1, usable)
