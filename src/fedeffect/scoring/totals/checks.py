"""What some rows add to the parts that the diagnostics read."""

import numpy as np

from fedeffect.cohort.rows import Block, Ending
from fedeffect.exact.maths import Floats
from fedeffect.messages.score import sealed
from fedeffect.messages.score.balance_terms import BINS
from fedeffect.messages.score.plan import FURTHEST, ScorePlan
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.weighted import ONE, Named, WeightedRows, Whole, rounded, summed
from fedeffect.study.conditions import Mask

_PREFERENCES = (0.3, 0.7)
"""The preference scores between which a patient could well have been in either arm (Walker and others)."""


def check_sums(
    plan: ScorePlan, block: Block, rows: WeightedRows, propensity: Floats, outcome: Modelled
) -> Named:
    counted = _counted(plan, rows)

    followed = np.empty((2, len(propensity)), bool)
    followed[sealed.UNKNOWN] = block.ending == Ending.CENSORED if plan.is_survival else ~block.known
    followed[sealed.REACHED] = plan.is_survival & (block.ending == Ending.HORIZON)

    squares = np.square(outcome.residual) * outcome.recorded * rows.inside
    most_squares = np.full(2, FURTHEST * sealed.error_noise(plan))
    squares *= np.minimum(rows.room(squares, most_squares), 1.0)
    errors = np.stack([np.rint(np.square(block.treated - propensity) * counted), rounded(squares)])

    unlikely = np.stack([1 - propensity, propensity]) < sealed.tail_chances(plan)[..., None]
    unlikely &= block.matched
    cells = np.minimum((propensity * BINS).astype(np.intp), BINS - 1) + BINS * block.treated
    return {
        "followed": summed((followed[:, None] & rows.arms) * counted).ravel(),
        "equipoise": summed(_in_equipoise(plan, propensity)[None] * counted),
        "tails": summed(np.stack([unlikely, unlikely & rows.arms]) * counted).ravel(),
        "trimmed": summed(rounded(_trimmed(plan, rows) * counted / ONE)[None]),
        "errors": summed(errors),
        "propensities": np.bincount(cells, counted, 2 * BINS).astype(np.int64),
    }


def unrecorded_sums(plan: ScorePlan, block: Block, rows: WeightedRows, chances: Floats | None) -> Whole:
    """`chances` are each row's, in either arm, of having its outcome recorded."""
    if chances is None:
        return np.zeros(4, np.int64)
    unlikely = chances < sealed.TAILS[0] * plan.outcomes[0].recorded
    return summed(np.stack([unlikely, unlikely & rows.arms & block.known]) * _counted(plan, rows)).ravel()


def _counted(plan: ScorePlan, rows: WeightedRows) -> Floats:
    """How much each row counts, in units of 1 / ONE, so that no patient counts for more than noise hides."""
    most_rows = np.full(2, FURTHEST * COUNT_NOISE * plan.rows_each)
    return rounded(np.minimum(rows.room(np.ones(len(rows.treated)), most_rows), 1.0)) * rows.inside


def _trimmed(plan: ScorePlan, rows: WeightedRows) -> Floats:
    """What each row loses of its place in the population, for the outcome whose weights are most limited."""
    heaviest = min(measure.heaviest for measure in plan.measures() if measure.population == 0)
    return rows.members * (1 - rows.represented(heaviest))


def _in_equipoise(plan: ScorePlan, propensity: Floats) -> Mask:
    control, treated = plan.populations[0].rows
    evened = propensity / treated
    preference = evened / (evened + (1 - propensity) / control)
    return (preference >= _PREFERENCES[0]) & (preference <= _PREFERENCES[1])
