"""Allows for a site that may well have its arms swapped, though it is too small to show that surely.

journal/likely-swaps.md has the trials behind the constants, and the cost in sound networks.
"""

import numpy as np

from fedeffect.combining.transfer.apart import of_others
from fedeffect.combining.transfer.logspace import shares
from fedeffect.exact.maths import Floats, floats, log

_PRIOR_ODDS = 0.5  # that some site is swapped. They are high, since a miss costs more than a wider interval
_BY_POLICY = -4.0, 1.0  # limits on its log likelihood ratio. Many a sound hospital has a contrary policy
_UNLIKELY, _LIKELY = 0.1, 0.2
"""An interval allows in full for a swap with the second probability, and in part down to the first."""


def allowances_for_swaps(
    effect: Floats, level: Floats, variance: Floats, by_policy: Floats, share: Floats
) -> Floats:
    """How far below the network's estimate, and how far above it, one with no swapped site may lie.

    `by_policy` is the log likelihood ratio of a swap, from whom each site treats. `share` is of the rows.
    """
    if len(effect) < 2:
        return np.zeros(2)
    precision = 1 / variance
    others = of_others(precision)
    gap = level - of_others(precision * level) / others
    implied = effect - gap
    by_effect = -2 * effect * implied / (variance + 1 / others)
    log_odds = log(_PRIOR_ODDS / len(effect)) + by_effect + by_policy.clip(*_BY_POLICY)
    probabilities = shares(np.append(0.0, log_odds))[1:]
    moves = -share * 2 * effect * np.clip((probabilities - _UNLIKELY) / (_LIKELY - _UNLIKELY), 0.0, 1.0)
    return floats(np.maximum([-moves.min(), moves.max()], 0.0))
