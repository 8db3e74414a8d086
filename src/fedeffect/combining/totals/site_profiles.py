"""The effect for patients with given traits at one site."""

import math
from collections.abc import Mapping
from dataclasses import replace
from functools import partial

import numpy as np

from fedeffect.combining.estimate.intervals import spanning
from fedeffect.combining.estimate.types import Interval, Site
from fedeffect.combining.totals.batches import Noisy, added
from fedeffect.combining.totals.effect_function import EffectFunction, positive_part, symmetric
from fedeffect.combining.totals.figures import Pooled
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.profile_fit import ProfileFit, ProfileSums
from fedeffect.combining.totals.profiles import Profiles
from fedeffect.combining.totals.sites import allowances_at
from fedeffect.combining.transfer.shapes import departure
from fedeffect.exact import linalg
from fedeffect.exact.maths import Z_95, Floats, floats, total
from fedeffect.messages.score.effect_features import EffectFeatures
from fedeffect.messages.score.effect_traits import Bins, Trait
from fedeffect.messages.sums import COUNT_NOISE

_CLEAR_OF_NOISE = 100.0  # times its variance, for a direction in which sites' own patients vary


def at_site(profiles: Profiles, bins: Mapping[Trait, Bins], site: Site) -> list[Interval]:
    """The site's effect, moved from its own mix of patients by the network's shape and its own departure."""
    moved = partial(_moved, profiles, bins, site)
    if site.site not in profiles.knowing_some(bins):
        return profiles.by_knowing_sites(profiles.sums[0], bins, moved)
    # Its mix of patients is not known, so it may differ from the network by that alone.
    return list(map(spanning, profiles.at(bins), moved(profiles.sums[0].for_traits(bins))))


def _moved(profiles: Profiles, bins: Mapping[Trait, Bins], site: Site, shape: ProfileSums) -> list[Interval]:
    network = profiles.network
    agreement = network.agreement
    fit = ProfileFit(_within_sites(network, shape), bins)
    mix = fit.sums.scores.mix
    shift = untied = doubt = np.zeros(len(fit.values))
    if site.site in agreement.names:
        own = agreement.own[agreement.names.index(site.site)].totals
        sums = own.part("mix")
        assert sums is not None
        mix = _own_mix(profiles.features, sums, mix)
        lacks = network.summaries[site.site].arrays["lacks"]
        left_open = [each for each in profiles.features.traits if each not in bins]
        # A site that shows nobody in a subgroup may have the usual share of them, or truly none.
        shift, _ = _by_own_subgroups(fit, [each for each in left_open if not lacks[each.source]], own, mix)
        untied, doubt = _by_own_subgroups(fit, left_open, own, mix)
    gaps = fit.values - mix[fit.places]
    own_shape, own_doubt = _by_own_shape(profiles, site.site, fit.places, gaps)
    scale = fit.sums.headline.scaling.scale
    squares = np.square(Z_95 * scale) * (fit.variance(gaps) + doubt + own_doubt)
    below, above = scale * np.maximum(fit.beyond_usual_allowance(), 0.0)

    effect = site.effect or site.borrowed
    assert effect is not None
    likely, cautious = fit.effects(gaps)
    likely = effect.estimate + scale * (likely + own_shape + shift)
    readings = [own_shape + moved for moved in (shift, untied)]
    cautious = effect.estimate + scale * (cautious + floats(readings))
    # The allowances for bias are no error, so they add in full.
    allowances = allowances_at(network, site.site)
    reach = floats([effect.estimate - effect.low, effect.high - effect.estimate])
    chance = np.maximum(reach - allowances, 0.0)[:, None]
    down, up = np.sqrt(squares + chance * chance) - chance + reach[:, None]
    low, high = cautious.min(axis=0) - down - below, cautious.max(axis=0) + up + above
    ends = np.stack([likely, np.minimum(low, likely), np.maximum(high, likely)])
    return list(map(network.possible, map(Interval, *ends.tolist())))


def _own_mix(features: EffectFeatures, sums: Noisy, usual: Floats) -> Floats:
    """A site's means of the features. At a small site those of the many finer ones are mostly noise, so
    each kind is drawn towards the network's, by James and Stein's rule."""
    unit = features.scales[0] / max(float(sums.values[0]), COUNT_NOISE)
    gaps = sums.values * unit - usual
    for kind in ("bend", "product", "finer product"):
        places = [at for at, each in enumerate(features.features) if each.kind == kind]
        by_noise = max(len(places) - 2, 0) * float(sums.variances[0]) * unit * unit
        if by_noise:
            gaps[places] *= 1 - by_noise / max(float(total(np.square(gaps[places]))), by_noise)
    return usual + gaps


def _by_own_shape(profiles: Profiles, site: str, places: list[int], gaps: Floats) -> tuple[Floats, Floats]:
    """What the site's own slopes, and its family's, add to each profile's effect; and the variance of
    that."""
    agreement = profiles.network.agreement
    if agreement.borrowing is None:
        return np.zeros(len(gaps)), np.zeros(len(gaps))
    place = agreement.names.index(site) if site in agreement.names else None
    mean, covariance = departure(agreement.borrowing, place)
    terms = np.zeros((len(gaps), profiles.features.size))
    terms[:, places] = gaps / agreement.intercept
    plain = terms[:, 1 : 1 + len(mean)]
    return linalg.matvec(plain, mean), np.maximum(total(linalg.matmul(plain, covariance) * plain), 0.0)


def _within_sites(network: Network, sums: ProfileSums) -> ProfileSums:
    """The sums less the sites' levels, which would pass for effects of their mixes."""
    agreement = network.agreement
    inside = {site for batch in sums.reading.totals.batches for site in batch.sites}
    places = [at for at, site in enumerate(agreement.names) if site in inside]
    if agreement.borrowing is None or not places:
        return sums
    parts = (agreement.own[at].totals.part("mix") for at in places)
    mixes = floats([part.values for part in parts if part is not None])
    slopes = _slopes_within([agreement.own[at].totals for at in places])
    by_mix = linalg.matvec(mixes[:, : len(slopes)], slopes) / np.maximum(mixes[:, 0], COUNT_NOISE)
    levels = agreement.borrowing.effect[places] - by_mix * agreement.intercept
    levels = levels - linalg.dot(levels, mixes[:, 0]) / total(mixes[:, 0])
    return replace(sums, scores=replace(sums.scores, pull=sums.scores.pull - linalg.matvec(mixes.T, levels)))


def _slopes_within(sites: list[Pooled]) -> Floats:
    """How the effect follows the plain features inside sites, beyond what the shared models expect.

    Those models know nothing of a subgroup whose column is no covariate, so a site's level holds its mix too.
    """
    grams = []
    pulls = []
    noise = 0.0
    for upper, pull in filter(None, (added(own.batches, "gram", "pull") for own in sites)):
        gram = symmetric(upper.values)
        means = gram[0] / max(float(gram[0, 0]), 1.0)
        grams.append(gram - means[:, None] * gram[0])
        pulls.append(pull.values - means * pull.values[0])
        noise += float(upper.variances[0])
    within = total(grams, 0)
    ridge = len(within) * (_CLEAR_OF_NOISE * noise + 1e-8 * np.square(within).max()) + 1.0
    steadied = linalg.matmul(within, within) + ridge * np.eye(len(within))
    return linalg.solve(steadied, linalg.matvec(within, total(pulls, 0)))


def _by_own_subgroups(
    fit: ProfileFit, left_open: list[Trait], own: Pooled, mix: Floats
) -> tuple[Floats, Floats]:
    """How far each profile's effect is moved if the subgroups that it leaves open go with its traits as they
    do at the site, and not as in the network; and the variance of that."""
    part = own.part("gram")
    assert part is not None
    gram = symmetric(part.values)
    noise = math.sqrt(part.variances[0])
    if not (left_open and gram[0, 0] > noise):
        return np.zeros(len(fit.values)), np.zeros(len(fit.values))
    scores = fit.sums.scores
    given = [at for at in fit.places if at < len(gram)]
    every = [at for at in fit.sums.places([*fit.bins, *left_open]) if at < len(gram)]
    gained = np.zeros(len(gram))  # by knowing the subgroups
    gained[every] = EffectFunction.fit(scores.of(every)).likely.mean
    gained[given] -= EffectFunction.fit(scores.of(given)).likely.mean
    plain = scores.of(range(len(gram)))
    variance = float(linalg.dot(gained, linalg.matvec(plain.positive, gained))) / plain.rows
    here = replace(
        plain,
        gram=gram,
        positive=positive_part(gram),
        pull=linalg.matvec(gram, gained),
        centre=0.0,
        gram_noise=noise,
        pull_noise=noise * math.sqrt(linalg.dot(gained, gained)),
        score_variance=max(variance, plain.score_variance / plain.rows),
    )
    found = EffectFunction.fit(here.of(given)).likely
    gaps = fit.values[:, : len(given)] - mix[given]
    return found.at(gaps), found.variance(gaps)
