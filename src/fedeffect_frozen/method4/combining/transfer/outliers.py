"""The probability that each site's level is an outlier, and not just one end of the spread between sites.

The fit settles on one spread, so two odd sites can widen it and mask each other. Here the centre and the
spread are integrated out, over four hypotheses: no site is an outlier; one or two are; about an eighth are,
by any amounts; or an eighth are, mostly by the same amount, as when they share a fault. An outlier's distance
from the rest is its *slip*.

journal/discordant-sites.md has the trials that chose the prior's form. Its exact values are judgements.
"""

import math

import numpy as np

from ...combining.transfer.evidence import median
from ...combining.transfer.logspace import shares
from ...exact.maths import Floats, exp, log, total

STRAY_SHARE = 0.12  # the prior share of outliers
_SHARE_A_SITE = 0.011
"""In a small network the share is this times the sites, since all but one may lie close by luck."""
NO_SPREAD = 0.3  # the prior probability that sound sites do not differ at all
_SPREADS, _CENTRES = 12, 31  # points in the grids that are integrated over
_ANY_SLIP = 6.0
"""The scale of a Cauchy slip. Slips are in standard deviations of a typical sound site's level."""
_COMMON_SLIPS = (-10.0, -6.0, -3.5, -2.0, 2.0, 3.5, 6.0, 10.0)
_HYPOTHESIS_PRIOR = np.array([0.5, 0.1, 0.15, *[0.25 / len(_COMMON_SLIPS)] * len(_COMMON_SLIPS)])


def outlier_chances(level: Floats, variance: Floats, rows: Floats) -> Floats:
    """`level` is each site's mean less the fitted effect for its patients, with sampling `variance`."""
    sites, middle, typical = len(level), median(level), median(variance)
    apart = level - middle
    scatter = max(2.2 * median(apart * apart), typical)  # the median of a chi-square is 1 / 2.2
    # A few sites can lie close by luck, so the spread may be as wide as the furthest one suggests.
    widest = min(max(float(np.max(apart * apart)), 16 * scatter), 200 * scatter)
    spreads, spread_prior = _spreads(float(np.min(variance)) / 4, widest, typical)
    reach = 5 * math.sqrt(scatter / sites)
    step = (abs(middle) + 2 * reach) / (_CENTRES - 1)
    centres = min(middle, 0.0) - reach + step * np.arange(_CENTRES)
    noise = variance + spreads[:, None, None] + step * step / 4
    # Half of the prior goes by rows, since a large site that is missed does the most harm.
    often = min(STRAY_SHARE, _SHARE_A_SITE * sites) * (1 + np.minimum(sites * rows / total(rows), 4.0)) / 2
    seldom = often * min(8 / sites, 1.0)
    sound = _normal(level - centres[:, None], noise)  # (spread, centre, site)

    log_evidence, outlying = [total(log(sound))], [np.zeros(sound.shape)]
    slips = _slips(apart, noise, np.sqrt(spreads + typical)[:, None, None])
    for share, density in [(seldom, slips[0]), *((often, density) for density in slips)]:
        either = (1 - share) * sound + share * density
        log_evidence.append(total(log(either)))
        outlying.append(share * density / either)
    log_prior = log(_HYPOTHESIS_PRIOR[:, None] * spread_prior)[..., None]
    belief = shares((np.array(log_evidence) + log_prior).ravel())
    return total(belief[:, None] * np.reshape(outlying, (-1, sites)), 0)


def _spreads(least: float, most: float, typical: float) -> tuple[Floats, Floats]:
    """Variances and their prior: even in the SD while a typical site could not show it, then in its log."""
    spreads = exp(log(least) + log(most / least) * np.arange(_SPREADS) / (_SPREADS - 1))
    weight, none = np.sqrt(spreads / (spreads + 4 * typical)), np.arange(_SPREADS) == 0
    return spreads * ~none, (1 - NO_SPREAD) * weight / total(weight) + NO_SPREAD * none


def _slips(apart: Floats, noise: Floats, unit: Floats) -> list[Floats]:
    """An outlier's density if it may slip by any amount, and then if most slip by each common amount."""
    scale = _ANY_SLIP * np.maximum(unit, np.sqrt(noise))
    any_amount = scale / (math.pi * (scale * scale + apart * apart))
    common = (
        _normal(apart - slip * unit, noise + 0.09 * slip * slip * unit * unit) for slip in _COMMON_SLIPS
    )
    return [any_amount, *(0.25 * any_amount + 0.75 * density for density in common)]


def _normal(deviation: Floats, variance: Floats) -> Floats:
    return exp(np.maximum(-0.5 * deviation * deviation / variance, -600.0)) / np.sqrt(2 * math.pi * variance)
