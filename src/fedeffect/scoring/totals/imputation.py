"""The part of a timed outcome's score that depends only on censoring, which outcomes can therefore share.

In the terms of `risk_scores.py`, the integral of Q dM / G, less Q(0), is a sum over the fine edges of Q times
a coefficient. An outcome needs its own coefficients only where its follow-up or its limit on 1 / G differs.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Ending, FollowUp
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, floats
from fedeffect.learner.interface import in_own_arm
from fedeffect.messages.score.plan import MOST_WEIGHT
from fedeffect.scoring.totals import hazards
from fedeffect.scoring.totals.hazards import CELLS, EDGE_CELLS
from fedeffect.scoring.totals.loss import Loss, middles, surviving, usual_middles
from fedeffect.study.conditions import Mask

_NEXT_EDGE = EDGE_CELLS[EDGE_CELLS.searchsorted(np.arange(CELLS + 1))]


@dataclass(frozen=True)
class Imputation:
    """For some rows, over which the last axis of every array runs."""

    followed: FollowUp
    inverse: Floats
    """1 / G at the end of follow-up."""
    coefficients: Floats  # (fine edges but the last, rows)
    needed: Floats
    """(fine intervals, rows): the weights for censoring that hazards need."""


class Imputing:
    """Both arms' models of loss."""

    def __init__(self, losses: Sequence[Loss]) -> None:
        fits = [loss.hazard for loss in losses]
        self._models = {
            "centre": floats([fit.centre[:, None] for fit in fits]),
            "slopes": floats([fit.coefficients for fit in fits]),
            "steps": floats([fit.steps for fit in fits]),
            "after": floats([loss.after for loss in losses]),
            "usual": floats([usual_middles(loss.hazard, loss.after) for loss in losses]),
            "unspent": np.concatenate([fit.baseline[_NEXT_EDGE] - fit.baseline for fit in fits]),
        }

    def of(
        self,
        treated: Mask,
        indices: Floats,
        followed: FollowUp,
        known: Mask,
        limits: Floats | float = MOST_WEIGHT,
    ) -> Imputation:
        """`indices` are (indices, arms, rows), and `limits` are on 1 / G."""
        given = treated, indices, followed.lived, followed.ending, known, np.full(len(known), limits)
        return Imputation(followed, *_terms(*given, **self._models))


@fused
def _terms(
    treated: Mask,
    indices: Floats,
    lived: Floats,
    ending: NDArray[np.uint8],
    known: Mask,
    limits: Floats,
    *,
    unspent: Floats,
    **by_arm: Floats,
) -> tuple[Floats, Floats, Floats]:
    """An `Imputation`'s last three fields. `unspent` is each arm's baseline, from a cell to the next edge."""
    centre, slopes, steps, after, usual = (in_own_arm(treated, each) for each in by_arm.values())
    cells = hazards.cells_of(lived, known)
    last = np.maximum(hazards.last_at_risk_of_censoring(cells, ending), 0)
    ratios, cumulative = hazards.at_edges(
        in_own_arm(treated, np.moveaxis(indices, 1, 0)), centre, slopes, steps
    )
    ratio, by_next_edge = ratios[0], cumulative[0]
    for at, cell in enumerate(EDGE_CELLS[:-1], 1):
        ratio, by_next_edge = (
            np.where(cell < last, ratios[at], ratio),
            np.where(cell < last, cumulative[at], by_next_edge),
        )
    endured = by_next_edge - ratio * unspent[last + (CELLS + 1) * treated]
    uncensored = surviving(cumulative)
    inverse = np.minimum(1 / np.maximum(uncensored, surviving(endured)), limits)

    # 1 / G grows while a patient is at risk. At censoring, the martingale's jump cancels all of it.
    standing = inverse * ((ending != np.uint8(Ending.CENSORED)) | (EDGE_CELLS[:, None] < cells))
    falls = standing[:-1] - standing[1:]
    coefficients = falls * after
    coefficients[1:] += (falls * (1 - after))[:-1]
    coefficients[0] -= standing[0]
    return inverse[-1], coefficients, usual / middles(uncensored, after)
