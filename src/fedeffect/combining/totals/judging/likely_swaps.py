"""Allows for a site that may well have its arms swapped, though it is too small to show that surely.

journal/likely-swaps.md has the trials behind the constants, and the cost in sound networks.
"""

import numpy as np

from fedeffect.combining.transfer.heterogeneity import between_sites, of_others
from fedeffect.combining.transfer.logspace import shares
from fedeffect.exact.maths import Floats, floats, log

_PRIOR_ODDS, _LARGE_SHARE = 0.08, 1 / 3
"""Those of a swap at a site with this share of the headline, or more. They stand for the harm of missing one
too, so they are high, and fall with the square of a smaller share, be it the site's or its witnesses'."""
_BY_POLICY = -4.0, 1.5  # limits on its log likelihood ratio. Many a sound hospital has a contrary policy
_UNLIKELY, _LIKELY = 0.1, 0.2
"""An interval allows in full for a swap with the second probability, and in part down to the first."""


def allowances_for_swaps(
    effect: Floats, level: Floats, variance: Floats, by_policy: Floats, share: Floats
) -> Floats:
    """How far below the network's estimate, and how far above it, one with no swapped site may lie.

    `by_policy` is the log likelihood ratio of a swap, from whom each site treats. `share` is of the headline.
    """
    if len(effect) < 2:
        return np.zeros(2)
    precision = 1 / variance
    others = of_others(precision)
    implied = effect - level + of_others(precision * level) / others
    chance = variance + 1 / others
    for site in np.flatnonzero(effect * implied < 0):
        chance[site] += between_sites(np.delete(level, site), np.delete(precision, site))
    prior = _PRIOR_ODDS * np.square(np.clip(np.minimum(share, 1 - share) / _LARGE_SHARE, 1e-100, 1.0))
    log_odds = log(prior) - 2 * effect * implied / chance + by_policy.clip(*_BY_POLICY)
    probabilities = shares(np.append(0.0, log_odds))[1:]
    moves = -2 * share * effect * np.clip((probabilities - _UNLIKELY) / (_LIKELY - _UNLIKELY), 0.0, 1.0)
    return floats(np.maximum([-moves.min(), moves.max()], 0.0))
