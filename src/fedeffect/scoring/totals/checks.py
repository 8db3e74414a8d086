"""What some rows add to the parts that the diagnostics read."""

import numpy as np

from fedeffect.cohort.rows import Block, Ending
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats
from fedeffect.exact.row_sums import Whole, masked_sums, rounded
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import CLIP_FACTOR, Measure, ScorePlan
from fedeffect.messages.score.sealed import BINS
from fedeffect.scoring.totals.measures import Modelled, counted
from fedeffect.scoring.totals.weighted import Named, WeightedRows
from fedeffect.study.conditions import Mask

_PREFERENCES = (0.3, 0.7)
"""The preference scores between which a patient could well have been in either arm (Walker and others)."""


def check_sums(
    plan: ScorePlan,
    block: Block,
    rows: WeightedRows,
    eligible: WeightedRows,
    propensity: Floats,
    outcome: Modelled,
) -> Named:
    """The propensity is judged among the `eligible` rows, which include the unmatched."""
    plain = counted(plan, rows)
    before = counted(plan, eligible) if plan.has_unmatched else plain

    followed = np.zeros((2, len(propensity)), bool)
    followed[sealed.UNKNOWN] = ~block.known
    followed[sealed.DIED] = block.ending == np.uint8(Ending.COMPETING)
    if plan.is_survival:
        followed[sealed.UNKNOWN] = block.ending == np.uint8(Ending.CENSORED)
        followed[sealed.REACHED] = block.ending == np.uint8(Ending.HORIZON)

    ended = masked_sums(followed[:, None] & rows.arms, plain)
    if block.counting(0):  # a death after a loss is unseen, so those who were followed stand for the others
        deaths = followed[sealed.DIED] * outcome.recorded * rows.inside
        most = np.full(2, CLIP_FACTOR * sealed.check_noise(plan))
        ended[sealed.DIED] = masked_sums(rows.arms, rows.held(deaths, deaths, most))

    squares = np.square(outcome.residual) * outcome.recorded * rows.inside
    squares = rows.held(squares, squares, np.full(2, CLIP_FACTOR * sealed.error_noise(plan)))
    errors = np.square(block.treated - propensity) * before, squares

    preference = _preference(plan, propensity)
    sums = {
        "followed": ended,
        "equipoise": masked_sums((preference >= _PREFERENCES[0]) & (preference <= _PREFERENCES[1]), before),
        "tails": unlikely_sums(plan, block, rows, propensity),
        "trimmed": masked_sums(rows.inside, _trimmed(plan, rows) * plain),
        "errors": np.array([masked_sums(eligible.inside, each) for each in errors]),
    }
    if plan.has_unmatched:
        sums["eligible"] = masked_sums(rows.arms, before)
    if not plan.is_own:
        cells = np.minimum((preference * BINS).astype(np.intp), BINS - 1) + np.uint8(BINS) * block.treated
        sums["propensities"] = np.bincount(cells, rounded(before), 2 * BINS).astype(np.int64)
    return {name: each.ravel() for name, each in sums.items()}


def unlikely_sums(plan: ScorePlan, block: Block, rows: WeightedRows, propensity: Floats) -> Whole:
    """The part "tails"."""
    unlikely = in_tails(plan, propensity) & block.matched
    return masked_sums(np.array([unlikely, unlikely & rows.arms]), counted(plan, rows)).ravel()


def in_tails(plan: ScorePlan, propensity: Floats) -> Mask:
    """(tails, arms, rows): whether a row has less chance of the arm than that."""
    return _below(propensity, sealed.tail_chances(plan)[..., None])


@fused
def _below(propensity: Floats, chances: Floats) -> Mask:
    return np.stack([1 - propensity, propensity]) < chances


def unrecorded_sums(measure: Measure, rows: WeightedRows, known: Mask, chances: Floats | None) -> Whole:
    """`chances` are each row's, in either arm, of having its outcome recorded."""
    if chances is None:
        return np.zeros(4, np.int64)
    unlikely = chances < sealed.TAILS[0] * measure.outcome_plan.recorded
    plain = counted(measure.plan, rows)
    in_population = masked_sums(unlikely, plain * rows.members)
    return np.concatenate([in_population, masked_sums(unlikely & rows.arms & known, plain)])


def _trimmed(plan: ScorePlan, rows: WeightedRows) -> Floats:
    """What each row loses of its place in the population, in the hazards whose weights are most limited."""
    heaviest = min(each.heaviest for each in plan.measures() if each.is_headline or each.has_late_weights)
    return rows.members * (1 - rows.represented(heaviest))


def _preference(plan: ScorePlan, propensity: Floats) -> Floats:
    control, treated = plan.eligible
    evened = propensity / treated
    return evened / (evened + (1 - propensity) / control)
