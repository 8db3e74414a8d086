"""One arm's loss to follow-up at a site, and the weights that make up for it.

A kind of patient who is nearly always lost would need more weight than anyone may have. So the weights are
made steeper, until those who remain are on average as prone to loss as the whole arm. The most similar
patients then stand in for that kind, whatever the outcome. journal/heavy-loss.md has the trials.
"""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, exp, log, total
from fedeffect.messages.score.plan import MOST_WEIGHT
from fedeffect.scoring.totals.clock import EDGE_CELLS, Clock
from fedeffect.scoring.totals.hazards import CELLS, Cells, Hazard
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
    """(intervals, rows), for a random sample of the arm: as `weights` gives them."""
    proneness: Floats
    """Those rows' log cumulative hazards."""
    in_arm: Floats
    """Their weights for being in this arm."""

    @classmethod
    def of(cls, hazard: Hazard, clock: Clock, indices: Floats, in_arm: Floats) -> "Loss":
        cumulative = accrued(hazard, hazard.ratios_at(indices[:, :_BALANCED_ROWS], EDGE_CELLS))
        proneness = log(middles(cumulative) + 1e-9)
        at_edges = hazard.baseline[EDGE_CELLS]
        within = clock.means(hazard.baseline) - at_edges[:-1]
        after = np.clip(within / (np.diff(at_edges) + 1e-9), 0, 1)[:, None]
        needed = _needed(hazard, after, surviving(cumulative))
        return cls(hazard, clock, after, needed, proneness, in_arm[:_BALANCED_ROWS])

    @cached_property
    def usual(self) -> Floats:
        """A usual patient's chance of being uncensored in each interval."""
        return self.clock.means(surviving(self.hazard.baseline))

    def balanced(self, room: Floats) -> tuple[Floats, Floats]:
        """For each interval, if a row's two weights together may not pass its `room`: the steepness, and the
        factor that then restores the arm's total weight."""
        limits = np.clip(room[:, None] / np.maximum(self.in_arm, 1e-9), 1.0, MOST_WEIGHT)
        stands_for = self.in_arm * len(self.in_arm) / (total(self.in_arm) + 1e-9)
        usual = dot(self.proneness, stands_for) / max(len(stands_for), 1)
        proneness = self.proneness - usual[:, None]
        worth = stands_for / self.needed

        def represented(steepness: Floats) -> Floats:
            return np.minimum(steepened(self.needed, steepness[:, None]), limits) * worth

        steepness = np.zeros(len(room))
        step = 1.0
        for _ in range(_HALVINGS):
            step /= 2
            imbalance = total(represented(steepness + step) * proneness)
            steepness += step * (imbalance < -_RESTRAINT * (steepness + step))
        scale = (len(self.in_arm) + 1) / (total(represented(steepness)) + 1)
        return steepness, np.where(steepness > 0, scale, 1.0)

    def weights(self, indices: Floats, last: Cells) -> tuple[Floats, Floats]:
        """1 / G at each edge, for some rows; and how much likelier than she a usual patient is to be
        uncensored during each interval."""
        baseline = self.hazard.baseline
        ratios = self.hazard.ratios_at(indices, EDGE_CELLS)
        cumulative = accrued(self.hazard, ratios)
        next_edge = EDGE_CELLS.searchsorted(np.arange(CELLS + 1))[last]
        hers = next_edge, np.arange(len(last))
        endured = cumulative[hers] - ratios[hers] * (baseline[EDGE_CELLS][next_edge] - baseline[last])
        at_edges = surviving(cumulative)
        inverse = 1 / np.maximum(at_edges, surviving(endured))
        return inverse, _needed(self.hazard, self.after, at_edges)


def accrued(hazard: Hazard, ratios: Floats) -> Floats:
    """(edges, rows): the cumulative hazards of rows with these ratios."""
    return running(np.add, ratios * np.diff(hazard.baseline[EDGE_CELLS], prepend=0.0)[:, None])


def _needed(hazard: Hazard, after: Floats, uncensored: Floats) -> Floats:
    return middles(surviving(hazard.baseline[EDGE_CELLS][:, None]), after) / middles(uncensored, after)


def steepened(needed: Floats, steepness: Floats) -> Floats:
    """A steepness of 0 leaves a weight as it is, and one of 1 squares it."""
    return needed * (1 + steepness * (needed - 1))


def running(operation: np.ufunc, terms: Floats) -> Floats:
    """`accumulate`, which is slow along a short first axis."""
    found = terms.copy()
    for before, row in pairwise(found):
        operation(before, row, out=row)
    return found


def surviving(cumulative: Floats) -> Floats:
    return exp(-np.minimum(cumulative, _MOST_HAZARD))


def middles(at_edges: Floats, share: Floats | float = 0.5) -> Floats:
    return at_edges[:-1] + share * (at_edges[1:] - at_edges[:-1])
