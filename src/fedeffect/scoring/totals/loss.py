"""One arm's loss to follow-up at a site, and the weights that make up for it.

A kind of patient who is nearly always lost would need more weight than anyone may have. So the weights are
made steeper, until those who remain are on average as prone to loss as the whole arm. The most similar
patients then stand in for that kind, whatever the outcome. journal/heavy-loss.md has the trials.
"""

import operator
from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from fedeffect.exact.fused import fused
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, log, total
from fedeffect.messages.score.plan import MOST_WEIGHT
from fedeffect.scoring.totals.clock import Clock
from fedeffect.scoring.totals.hazards import EDGE_CELLS, Hazard
from fedeffect.support.caching import cached_property

_MOST_HAZARD = 10.0
_BALANCED_ROWS = 4096
_HALVINGS = 6
_RESTRAINT = 2.0  # patients' imbalance, in log hazards, that the steepest weights may leave


@dataclass(frozen=True)
class Loss:
    hazard: Hazard
    clock: Clock
    after: Floats
    """(intervals, 1): the share of each that comes after its censoring. It is a half unless that is tied."""
    needed: Floats
    """(intervals, rows), for a random sample of the arm: how much likelier than each row a usual patient is
    to be uncensored during each."""
    proneness: Floats
    """Those rows' log cumulative hazards."""
    in_arm: Floats
    """Their weights for being in this arm."""

    @classmethod
    def of(cls, hazard: Hazard, clock: Clock, indices: Floats, in_arm: Floats) -> "Loss":
        cumulative = hazard.accrued(indices[:, :_BALANCED_ROWS])
        proneness = log(middles(cumulative) + 1e-9)
        at_edges = hazard.crude[EDGE_CELLS]
        within = clock.means(hazard.crude) - at_edges[:-1]
        after = np.clip(within / (np.diff(at_edges) + 1e-9), 0, 1)[:, None]
        needed = usual_middles(hazard, after) / middles(surviving(cumulative), after)
        return cls(hazard, clock, after, needed, proneness, in_arm[:_BALANCED_ROWS])

    @cached_property
    def usual(self) -> Floats:
        """A usual patient's chance of being uncensored in each interval."""
        return self.clock.means(surviving(self.hazard.usual))

    def balanced(self, room: Floats) -> tuple[Floats, Floats]:
        """For each interval, if a row's two weights together may not pass its `room`: the steepness, and the
        factor that then restores the arm's total weight."""
        limits = np.clip(room[:, None] / np.maximum(self.in_arm, 1e-9), 1.0, MOST_WEIGHT)
        stands_for = self.in_arm * len(self.in_arm) / (total(self.in_arm) + 1e-9)
        usual = dot(self.proneness, stands_for) / max(len(stands_for), 1)
        proneness = self.proneness - usual[:, None]
        worth = stands_for / self.needed

        def represented(steepness: Floats) -> tuple[Floats, Floats]:
            return _represented(self.needed, steepness[:, None], limits, worth, proneness)

        steepness = np.zeros(len(room))
        step = 1.0
        for _ in range(_HALVINGS):
            step /= 2
            imbalance = total(represented(steepness + step)[1])
            steepness += step * (imbalance < -_RESTRAINT * (steepness + step))
        scale = (len(self.in_arm) + 1) / (total(represented(steepness)[0]) + 1)
        return steepness, np.where(steepness > 0, scale, 1.0)


@fused
def _represented(
    needed: Floats, steepness: Floats, limits: Floats, worth: Floats, proneness: Floats
) -> tuple[Floats, Floats]:
    represented = np.minimum(steepened(needed, steepness), limits) * worth
    return represented, represented * proneness


def usual_middles(hazard: Hazard, after: Floats) -> Floats:
    """(intervals, 1): a usual patient's chance of being uncensored during each."""
    return middles(surviving(hazard.usual[EDGE_CELLS][:, None]), after)


def steepened(needed: Floats, steepness: Floats) -> Floats:
    """A steepness of 0 leaves a weight as it is, and one of 1 squares it."""
    return needed * (1 + steepness * (needed - 1))


def lasting(staying: Floats) -> Floats:
    """From the chance of staying through each interval, that of staying until its end."""
    return np.stack(list(accumulate(staying, operator.mul)))


@fused
def surviving(cumulative: Floats) -> Floats:
    return exp(-np.minimum(cumulative, _MOST_HAZARD))


def middles(at_edges: Floats, share: Floats | float = 0.5) -> Floats:
    return at_edges[:-1] + share * (at_edges[1:] - at_edges[:-1])
