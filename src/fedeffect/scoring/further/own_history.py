"""A site's correction to the history's score, for a further outcome that many patients had before.

The score was fitted with those patients, whose doctors may heed other codes. The site refits its flags on the
rest, as far as they show that it misfits. journal/outcomes-apart.md has the trials.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from fedeffect.cohort.rows import Cohort
from fedeffect.exact.maths import Floats, expit, floats, logit, ramp, total
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.learner.site.sparse.flags import StoredFlags
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.learner.site.sparse.own_steps import column_sums_of, newton_step, row_sums_of
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.scoring.further.recording import Recording
from fedeffect.scoring.totals.weighted import WeightedRows
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Estimand
from fedeffect.support import checkpoints

_FITTED_ROWS = 1 << 17
_MANY = 0.1  # of the rows. Fewer leave the score much as it would be without them
_BY_CHANCE, _BEYOND_CHANCE = 2.0, 4.0  # z scores of the misfit
_SURE = 3.5  # a z score, at which any other flag is refitted too
_NEWTON_STEPS = 2
_MOST_SHIFT = 3.0
_TINY = 1e-12


def history_weighting(
    cohort: Cohort,
    models: SiteFit,
    recording: Recording,
    source: CohortHistory,
    model: SparseModel,
    estimand: Estimand,
) -> Callable[[int, int, Fitted], Fitted] | None:
    """What gives those outcomes their own weights, if any needs them."""
    block = cohort.block(0, _FITTED_ROWS, ())
    rows = len(block.first)
    places = [at for at, other in enumerate(block.others) if len(other.excluded) > _MANY * rows]
    if not places:
        return None
    flags, recorded = source.flags(model.histories), recording.on(cohort.read(0, rows))
    leading = WeightedRows.of(block, models.of_rows(0, rows), estimand)
    chosen = model.coefficients[TREATMENT] != 0
    refits = {}
    for place in places:
        checkpoints.check()
        offset = logit(leading.shifted(recorded.shifts(place)).propensity)
        worth = block.others[place].is_present(rows) * leading.shares
        if refit := _refitted(flags.of_rows(0, rows), chosen, offset, block.treated, worth):
            refits[place] = refit

    def weighted(start: int, stop: int, fitted: Fitted) -> Fitted:
        plain = WeightedRows.of(cohort.block(start, stop, ()), fitted, estimand)
        recorded, own = recording.on(cohort.read(start, stop)), {}
        for place, (steps, level) in refits.items():
            shifts = (row_sums_of(flags.of_rows(start, stop), steps) + level).clip(-_MOST_SHIFT, _MOST_SHIFT)
            # The shifts by the dense covariates are applied later, to these weights.
            by_covariates = replace(plain.shifted(recorded.shifts(place)), weights=plain.weights)
            own[1 + place] = by_covariates.shifted(shifts).weights
        return replace(fitted, own_weights=own)

    return weighted if refits else None


def _refitted(
    flags: StoredFlags, chosen: Mask, offset: Floats, treated: Mask, worth: Floats
) -> tuple[Floats, float] | None:
    """Each flag's step, and the intercept. The `chosen` flags' misfit gives the prior's variance."""

    def errors(moves: Floats | float) -> tuple[Floats, Floats, float]:
        """The residuals and weights, and the level at which the former add up to about 0."""
        chances = expit(offset + moves)
        residuals, weights = worth * (treated - chances), worth * chances * (1 - chances) + _TINY
        level = float(total(residuals) / (total(weights) + 1))
        return residuals - level * weights, weights, level

    residuals, weights, level = errors(0.0)
    gradient, curvature = column_sums_of(flags, floats([residuals, weights]))
    curvature *= 1 - curvature / total(weights)
    excess, spread = total(chosen * (gradient * gradient - curvature)), total(chosen * curvature * curvature)
    heeded = float(ramp(excess / np.sqrt(2 * spread + _TINY), _BY_CHANCE, _BEYOND_CHANCE))
    if not heeded:
        return None
    is_free = chosen | (gradient * gradient > _SURE * _SURE * (curvature + 1))
    precisions = np.full(len(chosen), spread / (heeded * excess))
    steps, scaling = np.zeros(len(chosen)), is_free / (curvature + precisions)
    for _ in range(_NEWTON_STEPS):
        steps += newton_step(flags, weights, precisions, gradient, scaling, 0.0)
        moves = row_sums_of(flags, steps)
        centre = float(total(weights * moves) / total(weights))
        residuals, weights, level = errors(moves - centre)
        gradient = column_sums_of(flags, residuals) - precisions * steps
    return steps, level - centre
