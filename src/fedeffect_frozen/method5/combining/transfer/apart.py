"""Finds the sites that lie clearly apart from others that are too few to overrule them.

It needs no verdict on who is right: intervals span the estimates with the site and without it.
journal/a-site-apart.md has the trials behind the rule, and the cost in sound networks.
"""

import numpy as np

from ...combining.transfer.discordance import FALSE_ALARM
from ...combining.transfer.evidence import Flags
from ...exact.linalg import dot
from ...exact.maths import Floats, log, t_quantile, total

FEWEST_SITES = 3  # so that two others can agree
_SURE = 3.0  # the log likelihood ratio at which an effect is on the others' side, or against it


def lying_apart(level: Floats, variance: Floats, degrees: Floats, immaterial: Floats) -> Flags:
    """At most one site: the furthest from the others, in standard errors, if neither chance nor the
    spread among those others explains its gap.

    `level` is each site's effect, less what is expected for its patients. Its `variance` has so many
    `degrees` of freedom. A gap up to `immaterial` never counts.
    """
    sites = len(level)
    found = np.zeros(sites, bool)
    if sites < FEWEST_SITES:
        return found
    precision = 1 / variance
    of_others = _of_others(precision)
    gap = np.abs(level - _of_others(precision * level) / of_others)
    noise = variance + 1 / of_others
    critical = t_quantile(1 - FALSE_ALARM / (2 * sites), degrees)
    site = int(np.argmax((gap > immaterial) * gap / np.sqrt(noise) / critical))
    between = between_sites(np.delete(level, site), np.delete(precision, site))
    by_chance = critical[site] * np.sqrt(noise[site] + between)
    found[site] = gap[site] > max(immaterial[site], by_chance)
    return found


def seem_mirrored(
    effect: Floats, level: Floats, variance: Floats, immaterial: Floats, doubts: Floats
) -> Flags:
    """The sites whose effect is far likelier to be the opposite of the others' than to be the same.

    The evidence of their traits adds to that. A site with `doubts` of 1 or more counts unless its effect is
    far likelier to be the same.
    """
    sites = len(effect)
    if sites < 2:
        return doubts >= 1
    precision = 1 / variance
    usual = median_of_others(effect)  # a mean would be a large mirrored site's
    gap = np.abs(level - median_of_others(level))
    noise = variance + median_of_others(variance) / (sites - 1)
    against = -2 * effect * usual  # over the noise, this is the log likelihood ratio
    needed = _SURE + log(sites / 2)
    needed = needed - np.minimum(doubts, 1.0) * (needed + _SURE)
    is_unexplained = gap > np.maximum(immaterial, np.abs(effect - usual) / 2)
    found = (is_unexplained | (doubts >= 1)) & (against > needed * noise)
    for site in np.flatnonzero(found & (sites >= FEWEST_SITES)):
        between = between_sites(np.delete(level, site), np.delete(precision, site))
        found[site] = against[site] > needed[site] * (noise[site] + between)
    return np.asarray(found)


def median_of_others(values: Floats) -> Floats:
    """For each of two or more values."""
    order = np.argsort(values, kind="stable")
    ranks = np.argsort(order)
    middles = (len(values) - 2) // 2, (len(values) - 1) // 2
    low, high = (values[order[middle + (ranks <= middle)]] for middle in middles)
    return (low + high) / 2


def _of_others(values: Floats) -> Floats:
    """Each site's sum over the rest. Subtracting its own from the total could leave only rounding error."""
    before = np.r_[0.0, np.cumsum(values[:-1])]
    after = np.r_[np.cumsum(values[:0:-1])[::-1], 0.0]
    return before + after


def between_sites(level: Floats, precision: Floats) -> float:
    """DerSimonian and Laird's variance of the true effects."""
    deviation = level - dot(precision, level) / total(precision)
    excess = dot(precision, deviation * deviation) - (len(level) - 1)
    scale = dot(precision, _of_others(precision)) / total(precision)
    return max(float(excess / scale), 0.0)
