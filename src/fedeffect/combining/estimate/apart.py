"""Finds the one site that lies clearly apart from others that agree, where they are too few to overrule it.

It needs no verdict on who is right: intervals span the estimates with the site and without it.
journal/a-site-apart.md has the trials behind the rule, and the cost in sound networks.
"""

import numpy as np

from fedeffect.combining.estimate.discordance import FALSE_ALARM
from fedeffect.combining.transfer.evidence import Flags
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, normal_quantile, t_quantile, total

FEWEST_SITES = 3  # so that two others can agree
_SURE = 3.0  # the log likelihood ratio at which an effect is on the others' side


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


def are_opposite(effect: Floats, level: Floats, variance: Floats, immaterial: Floats) -> bool:
    """Whether there are just two sites, whose effects have opposite signs and surely differ."""
    if len(level) != 2 or effect[0] * effect[1] > 0:
        return False
    by_chance = normal_quantile(1 - FALSE_ALARM / 2) * np.sqrt(total(variance))
    return bool(abs(level[0] - level[1]) > max(by_chance, immaterial.max()))


def on_the_others_side(effect: Floats, variance: Floats) -> Flags:
    """The sites whose effect is far likelier to be the others' than to be its opposite."""
    precision = np.maximum(_of_others(1 / variance), 1e-100)
    usual = _of_others(effect / variance) / precision
    return np.asarray(2 * effect * usual / (variance + 1 / precision) > _SURE)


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
