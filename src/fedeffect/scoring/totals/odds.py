"""A site's histogram of the odds of treatment, which `messages/score/odds.py` describes."""

from collections.abc import Sequence

import numpy as np

from fedeffect.cohort.rows import Cohort
from fedeffect.exact.maths import Floats
from fedeffect.exact.row_sums import ONE, Whole, rounded
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.learner.models import SharedModels
from fedeffect.messages.learner.regressions import is_kept
from fedeffect.messages.score.design_effects import DOUBLINGS
from fedeffect.scoring.totals.weighted import Named, added
from fedeffect.study.conditions import Mask


def odds_counts(cohort: Cohort, shared: SharedModels, models: SiteFit, arms: Sequence[int]) -> Floats:
    """`arms` are the site's rows in each. A weight that is heavy only by overfitting earns no room."""
    usual = shared.treated_share / (1 - shared.treated_share)
    usual_here = (arms[1] + 1) / (arms[0] + 1)

    def of_block(start: int, stop: int, fitted: Fitted) -> Named:
        block = cohort.block(start, stop, ())
        odds = fitted.described / np.maximum(1 - fitted.described, 1e-12)
        counted = block.first & is_kept(shared.problem.trim, fitted.described)
        within = _histograms(odds / usual_here, [counted])
        return {"odds": np.append(within, _histograms(odds / usual, [counted, *(block.subgroups & counted)]))}

    sums = added(models.each(of_block, cohort.spans()))
    return sums["odds"].reshape(-1, len(DOUBLINGS)) / ONE


def _histograms(odds: Floats, groups: Sequence[Mask]) -> Whole:
    least, most = np.ldexp(1.0, DOUBLINGS[[0, -1]])
    halves, exponents = np.frexp(odds.clip(least, np.nextafter(most, 0)))
    below, onward = exponents - 1 - DOUBLINGS[0], rounded(2 * halves - 1)
    counts = [
        np.bincount(below[rows], ONE - onward[rows], len(DOUBLINGS))
        + np.bincount(below[rows] + 1, onward[rows], len(DOUBLINGS))
        for rows in groups
    ]
    return np.array(counts, np.int64)
