"""One posterior over each site's readings, in place of the rules for lying apart.

journal/one-model-of-a-site.md has its trials. Arrays run over the sites, in any one unit: `level` is a site's
effect less `expected`, which is for its mix and baseline, and `share` is of the network's rows.
"""

import numpy as np
from scipy.special import logsumexp
from scipy.stats import norm, t

FAULTS = np.array([0.3, 0.2, 0.5])  # swapped, with no effect, and off by any amount


def readings(level, error, expected, faulty_networks=0.3):
    """Each site's probability of being faulty, and its gap from the sound sites if it is."""
    usual = np.quantile(level, 0.5, weights=1 / error, method="inverted_cdf")
    unit = max(np.median(error), abs(usual + np.median(expected)))
    centres = usual + np.linspace(-3, 3, 121)[:, None] * max(np.median(np.abs(level - usual)), error.min())
    spreads = np.array([0, 0.05, 0.1, 0.2, 0.35, 0.6, 1])[:, None, None] * unit
    on_spreads = np.log([0.4, *[0.1] * 6])[:, None]
    deviation = np.sqrt(error**2 + spreads**2)
    each = faulty_networks / len(level)
    sound = (1 - each) * norm.pdf(level, centres, deviation)
    kinds = np.broadcast_arrays(
        norm.pdf(level, -centres - 2 * expected, deviation),
        norm.pdf(level, -expected, error),
        t.pdf(level, 2, centres, np.maximum(2 * unit, 4 * deviation)),
    )
    faulty = each * np.tensordot(FAULTS, kinds, 1)
    logs = np.log(sound + faulty).sum(axis=-1) + on_spreads
    belief = np.exp(logs - logsumexp(logs))[..., None] * faulty / (sound + faulty)
    chance = belief.sum(axis=(0, 1))
    return chance, (belief * (level - centres)).sum(axis=(0, 1)) / chance


def allowances(chance, gap, share, none_up_to, in_full_from):
    """Below the estimate, and above it."""
    moves = np.clip((chance - none_up_to) / (in_full_from - none_up_to), 0, 1) * share * gap
    return moves.clip(0).sum(), (-moves).clip(0).sum()
