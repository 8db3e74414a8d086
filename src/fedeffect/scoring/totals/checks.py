"""What some rows add to the parts that the diagnostics read."""

import numpy as np

from fedeffect.cohort.rows import Block, Ending
from fedeffect.exact.maths import Floats
from fedeffect.messages.score import sealed
from fedeffect.messages.score.balance_terms import BINS
from fedeffect.messages.score.plan import FURTHEST, ScorePlan
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.weighted import Named, WeightedRows, rounded, summed
from fedeffect.study.conditions import Mask

_PREFERENCES = (0.3, 0.7)
"""The preference scores between which a patient could well have been in either arm (Walker and others)."""


def check_sums(
    plan: ScorePlan, block: Block, rows: WeightedRows, propensity: Floats, outcome: Modelled
) -> Named:
    most_rows = np.full(2, FURTHEST * COUNT_NOISE * plan.rows_each)
    counted = rounded(np.minimum(rows.room(np.ones(len(propensity)), most_rows), 1.0)) * rows.inside

    followed = np.empty((2, len(propensity)), bool)
    followed[sealed.UNKNOWN] = block.ending == Ending.CENSORED if plan.is_survival else ~block.known
    followed[sealed.REACHED] = plan.is_survival & (block.ending == Ending.HORIZON)

    squares = np.square(outcome.residual) * outcome.recorded * rows.inside
    most_squares = np.full(2, FURTHEST * sealed.error_noise(plan))
    squares *= np.minimum(rows.room(squares, most_squares), 1.0)
    errors = np.stack([np.rint(np.square(block.treated - propensity) * counted), rounded(squares)])

    unlikely = np.stack([1 - propensity, propensity]) < sealed.tail_chances(plan)[..., None]
    cells = np.minimum((propensity * BINS).astype(np.intp), BINS - 1) + BINS * block.treated
    return {
        "followed": summed((followed[:, None] & rows.arms) * counted).ravel(),
        "equipoise": summed(_in_equipoise(plan, propensity)[None] * counted),
        "tails": summed(np.stack([unlikely, unlikely & rows.arms]) * counted).ravel(),
        "errors": summed(errors),
        "propensities": np.bincount(cells, counted, 2 * BINS).astype(np.int64),
    }


def _in_equipoise(plan: ScorePlan, propensity: Floats) -> Mask:
    control, treated = plan.populations[0].rows
    evened = propensity / treated
    preference = evened / (evened + (1 - propensity) / control)
    return (preference >= _PREFERENCES[0]) & (preference <= _PREFERENCES[1])
