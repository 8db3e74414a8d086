"""The lasso's penalty, chosen from the network's totals at no cost in rounds or in disclosure.

Cross-validation would choose the best prediction of treatment, which leaves bias. What a lighter penalty
costs is width, in proportion to the coefficients that only fit chance. So those get a budget, which
grows with the signal, as the bias does. journal/sparse-covariates.md has the trials.
"""

import numpy as np

from fedeffect.exact.maths import Floats, bisect, normal_cdf, total
from fedeffect.learner.planning.sparse.descent import Descent

SMALL_ROWS = 2400
"""A smaller study has a lighter penalty, and takes fewer steps: journal/small-omop-studies.md."""

_SHARE_OF_SIGNAL = 0.8
"""Chance alone may take so many columns past the penalty, for each unit of the score's chi-squared."""
_FEWEST, _USUAL, _MOST_EACH = 1 / 100, 1 / 25, 1 / 16  # such columns, for each row
FEW_ROWS = 6000
"""In fewer rows, a code that confounds is too faint to stand out by itself, so their budget may be more."""
_SMALL_MOST_EACH = 1 / 6
_SHARE_OF_EXCESS = 12.0
"""As `_SHARE_OF_SIGNAL`, for each unit by which all the columns' chi-squareds together exceed chance's."""
_LEAST, _SMALL_LEAST, _MOST = 4.0, 1.0, 4096.0  # on the loss summed over rows
_QUANTILES = 512  # of the columns' deviations, which stand for them all


def chosen_penalty(descent: Descent, rows: float, share: float, signal: float | None) -> float:
    """The lightest within the budget, on the mean loss. Noise in the gradient counts as chance.

    The model is of this `share` of the rows. `signal` is the propensity score's chi-squared over the rows,
    once there is one. Censoring's budget is fixed, since a signal too faint to measure can still bias.
    """
    deviations = np.sqrt(descent.diagonal / rows + descent.gradient.variances)
    budget = _USUAL
    if signal is not None:
        by_signal = min(max(_SHARE_OF_SIGNAL * signal, _FEWEST), _MOST_EACH)
        budget = max(by_signal, _for_faint_codes(descent, deviations, rows))
    least = _SMALL_LEAST if rows < SMALL_ROWS and signal is not None else _LEAST
    stride = len(deviations) // _QUANTILES + 1
    typical = np.sort(deviations)[stride // 2 :: stride]
    columns_each = len(deviations) / len(typical)

    def spare(penalty: Floats) -> Floats:
        return rows * share * budget - columns_each * total(2 * normal_cdf(-penalty / typical))

    return float(bisect(spare, least / rows, _MOST / rows, steps=16))


def _for_faint_codes(descent: Descent, deviations: Floats, rows: float) -> float:
    """A small study's budget, by the evidence that its codes together sway the treatment."""
    scores = (descent.at * descent.diagonal - descent.gradient.values) / deviations
    excess = float(total(scores * scores - 1)) / rows
    scarcity = FEW_ROWS / rows
    return min(max(_SHARE_OF_EXCESS * excess, _MOST_EACH), _SMALL_MOST_EACH, _FEWEST * scarcity * scarcity)
