"""Finds the sites that lie clearly apart from others that are too few to overrule them.

It needs no verdict on who is right: intervals span the estimates with the site and without it.
journal/a-site-apart.md has the trials behind the rule, and the cost in sound networks.
"""

import numpy as np

from ....combining.totals.judging.discordance import FALSE_ALARM
from ....combining.transfer.evidence import Flags, weighted_median
from ....combining.transfer.heterogeneity import between_sites, median_of_others, of_others
from ....exact.maths import Floats, log, t_quantile, total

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
    others = of_others(precision)
    gap = np.abs(level - of_others(precision * level) / others)
    noise = variance + 1 / others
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
    # If it is sound, its own patients may explain a part of its gap. If it is doubted, it may have misled
    # the models that say so.
    if_sound = np.where(doubts < 1, np.minimum(gap, np.abs(effect - usual)), effect - usual)
    against = (np.square(if_sound) - np.square(effect + usual)) / 2  # over the noise: a log likelihood ratio
    needed = _SURE + log(sites / 2)
    needed = needed - np.minimum(doubts, 1.0) * (needed + _SURE)
    is_unexplained = gap > np.maximum(immaterial, np.abs(effect - usual) / 2)
    found = (is_unexplained | (doubts >= 1)) & (against > needed * noise)
    for site in np.flatnonzero(found & (sites >= FEWEST_SITES)):
        between = between_sites(np.delete(level, site), np.delete(precision, site))
        found[site] = against[site] > needed[site] * (noise[site] + between)
    return np.asarray(found)


def contradict(gaps: Floats, errors: Floats, odd_gap: float, odd_error: float) -> bool:
    """Whether sites with these gaps are far likelier to have none than to share an odd site's."""
    if not len(gaps):
        return False
    middle = weighted_median(gaps, 1 / errors)
    noise = odd_error * odd_error + 1 / total(1 / (errors * errors))
    return bool(odd_gap * (odd_gap / 2 - middle) > _SURE * noise)
