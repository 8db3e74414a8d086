"""The part of a timed outcome's score that depends only on censoring, which outcomes can therefore share.

In the terms of `risk_scores.py`, the integral of Q dM / G, less Q(0), is a sum over the fine edges of Q times
a coefficient. An outcome needs its own coefficients only where its follow-up or its limit on 1 / G differs.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Ending, FollowUp, Places
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats
from fedeffect.messages.score.plan import MOST_WEIGHT
from fedeffect.scoring.totals import hazards
from fedeffect.scoring.totals.clock import EDGE_CELLS
from fedeffect.scoring.totals.loss import Loss
from fedeffect.scoring.totals.measures import WIDTHS
from fedeffect.study.conditions import Mask

_TILE_ROWS = 4096  # whose figures for every interval stay in the processor's cache


@dataclass(frozen=True)
class Imputation:
    """For one arm's `rows` of a block. The last axis of every other array runs over those."""

    loss: Loss
    rows: Places
    indices: Floats  # that the model of censoring reads
    followed: FollowUp
    inverse: Floats
    """1 / G at the end of follow-up."""
    coefficients: Floats  # (fine edges but the last, rows)
    needed: Floats
    """(fine intervals, rows): the weights for censoring that hazards need."""

    @classmethod
    def by_arm(
        cls, losses: tuple[Loss, ...], treated: Mask, indices: Floats, followed: FollowUp, known: Mask
    ) -> tuple["Imputation", ...]:
        """`indices` are (indices, arms, rows)."""

        def of_arm(arm: int, loss: Loss) -> Imputation:
            rows = np.flatnonzero(treated == bool(arm))
            its = indices[:, arm].take(rows, axis=1), FollowUp(followed.lived[rows], followed.ending[rows])
            return cls(loss, rows, *its, *_terms(loss, *its, known[rows], np.full(len(rows), MOST_WEIGHT)))

        return tuple(of_arm(*each) for each in enumerate(losses))

    def of(
        self, followed: FollowUp, known: Mask, limits: Floats, interpolation: Floats
    ) -> tuple[Floats, Floats]:
        """One outcome's `inverse`, and its coefficients on the knots of `Prospects.interpolation`."""
        is_apart = (followed.lived != self.followed.lived) | (followed.ending != self.followed.ending)
        few = np.flatnonzero((is_apart & known) | (self.inverse > limits))
        inverse, on_knots = self.inverse.copy(), matmul(interpolation, self.coefficients)
        if len(few):
            theirs = FollowUp(followed.lived[few], followed.ending[few])
            inverse[few], coefficients, _ = _terms(
                self.loss, self.indices[:, few], theirs, known[few], limits[few]
            )
            on_knots[:, few] = matmul(interpolation, coefficients)
        return inverse, on_knots


def needed_weights(by_arm: tuple[Imputation, ...]) -> Floats:
    """Both arms' `needed`, in the block's order."""
    needed = np.empty((len(WIDTHS), sum(len(each.rows) for each in by_arm)))
    for each in by_arm:
        for whole, part in zip(needed, each.needed, strict=True):
            whole[each.rows] = part
    return needed


def _terms(
    loss: Loss, indices: Floats, followed: FollowUp, known: Mask, limits: Floats
) -> tuple[Floats, Floats, Floats]:
    """An `Imputation`'s last three fields."""
    cells = hazards.cells_of(followed.lived, known)
    last = np.maximum(hazards.last_at_risk_of_censoring(cells, followed.ending), 0)
    is_uncensored = followed.ending != np.uint8(Ending.CENSORED)
    final, (coefficients, needed) = np.empty(len(cells)), np.empty((2, len(WIDTHS), len(cells)))
    for start in range(0, len(cells), _TILE_ROWS):
        tile = slice(start, start + _TILE_ROWS)
        inverse, needed[:, tile] = loss.weights(indices[:, tile], last[tile])
        inverse = np.minimum(inverse, limits[tile])
        final[tile] = inverse[-1]
        # 1 / G grows while a patient is at risk. At censoring, the martingale's jump cancels all of it.
        standing = inverse * (is_uncensored[tile] | (EDGE_CELLS[:, None] < cells[tile]))
        steps = standing[:-1] - standing[1:]
        coefficients[:, tile] = steps * loss.after
        coefficients[1:, tile] += (steps * (1 - loss.after))[:-1]
        coefficients[0, tile] -= standing[0]
    return final, coefficients, needed
