"""Finds the one site that lies clearly apart from others that agree, where they are too few to overrule it.

It needs no verdict on who is right: intervals span the estimates with the site and without it.
journal/a-site-apart.md has the trials behind the rule, and the cost in sound networks.
"""

import numpy as np

from fedeffect.combining.estimate.discordance import FALSE_ALARM
from fedeffect.combining.transfer.evidence import Flags
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, t_quantile, total

FEWEST_SITES = 3  # so that two others can agree


def lying_apart(
    level: Floats, variance: Floats, degrees: Floats, explained: Floats, immaterial: Floats
) -> Flags:
    """At most one site: the furthest from the others, in standard errors, if neither chance nor the
    spread among those others explains its gap.

    `level` is each site's effect, less what its patients' modifiers predict. Its `variance` has so many
    `degrees` of freedom. Its patients may move it further, by anything from zero to the signed `explained`.
    A gap up to `immaterial` never counts.
    """
    sites = len(level)
    found = np.zeros(sites, bool)
    if sites < FEWEST_SITES:
        return found
    precision = 1 / variance
    of_others = _of_others(precision)
    gap = level - _of_others(precision * level) / of_others
    gap = np.abs(gap) - np.clip(np.sign(gap) * explained, 0.0, np.abs(gap))
    noise = variance + 1 / of_others
    critical = t_quantile(1 - FALSE_ALARM / (2 * sites), degrees)
    site = int(np.argmax((gap > immaterial) * gap / np.sqrt(noise) / critical))
    between = _between_sites(np.delete(level, site), np.delete(precision, site))
    by_chance = critical[site] * np.sqrt(noise[site] + between)
    found[site] = gap[site] > max(immaterial[site], by_chance)
    return found


def _of_others(values: Floats) -> Floats:
    """Each site's sum over the rest. Subtracting its own from the total could leave only rounding error."""
    before = np.r_[0.0, np.cumsum(values[:-1])]
    after = np.r_[np.cumsum(values[:0:-1])[::-1], 0.0]
    return before + after


def _between_sites(level: Floats, precision: Floats) -> float:
    """DerSimonian and Laird's variance of the true effects."""
    deviation = level - dot(precision, level) / total(precision)
    excess = dot(precision, deviation * deviation) - (len(level) - 1)
    scale = dot(precision, _of_others(precision)) / total(precision)
    return max(float(excess / scale), 0.0)
