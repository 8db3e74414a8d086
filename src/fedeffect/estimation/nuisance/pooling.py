"""The pooled fit of one model from sites' sums, in which a site far from the rest counts for little.

Nothing is iterated, so nothing can diverge. The first fit minimises a sum of sites' quadratics, which makes
it a matrix-weighted average of their own fits. One Newton step on every site's exact score follows, and each
site later checks that step on its own rows.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.nuisance.newton import Prior, Quadratic, factorise
from fedeffect.exact import linalg
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, total

_USUAL_DEPARTURE = 0.05  # a mean squared difference in logits that is never held against a site
_WEIGHT_PER_TERM, _MOST_LENIENCE = 4.0, 10.0
_TRUSTED, _IGNORED = 3.0, 9.0  # a site's distance from the pool, over what is expected of it


@dataclass(frozen=True)
class Expansion:
    """A loss x'Hx / 2 - b'x for each fold, at unit dispersion. `weight` is the intercept's curvature."""

    curvature: Floats
    target: Floats  # (folds, terms)
    weight: float


def combine(sites: Sequence[Expansion], prior: Prior) -> Expansion:
    """The trusted sites' sum. Judging starts with one vote a site, so a large one cannot set the norm."""
    weights = np.array([site.weight for site in sites])
    trust = np.sort(weights)[len(sites) // 2] / weights
    for _ in range(2):
        pool = _sum(sites, trust)
        factor = factorise(pool.curvature, 1 / prior.variance)
        centre = linalg.solve_factored(factor, _mean(pool.target))
        scores = np.array([_mean(site.target) - matvec(site.curvature, centre) for site in sites])
        trust = _trust(factor, pool.weight, scores, weights)
    return _sum(sites, trust)


def minimise(pool: Expansion, prior: Prior) -> Floats:
    """(folds, terms)."""
    return _modes(pool, np.zeros_like(pool.target), prior)


def step(pool: Expansion, prior: Prior, at: Floats, scores: Floats, weights: Floats) -> Floats:
    """Newton's step from `at` on the scores (sites, folds, terms), with the pool's curvature enlarged.

    The pool may have missed cells that other sites have, so the more it is enlarged the more it is damped.
    """
    factor = factorise(pool.curvature, 1 / prior.variance)
    trust = _trust(factor, pool.weight, total(scores, axis=1) / scores.shape[1], weights)
    enlargement = max(float(dot(trust, weights)) / pool.weight, 1.0)
    curvature = enlargement * pool.curvature + 0.25 * (enlargement - 1) * np.eye(len(factor))
    score = total(scores * trust[:, None, None], axis=0)
    return _modes(Expansion(curvature, score, enlargement * pool.weight), at, prior)


def departure(pool: Expansion, prior: Prior, scores: Floats, weights: Floats) -> float:
    """The median site's mean squared difference from the pooled predictor, over what `prior` expects of it.

    Products of different folds' scores are free of noise on average. A fold's own score is the part that
    its training rows lack.
    """
    folds, factor = scores.shape[1], factorise(pool.curvature, 1 / prior.variance)
    own = total(scores, axis=1)[:, None] / (folds - 1) - scores
    whitened = linalg.solve_lower(factor, own.reshape(-1, len(factor)).T).T.reshape(own.shape)
    whole = total(whitened, axis=1)
    signal = (dot(whole, whole) - total(dot(whitened, whitened))) * (1 - 1 / folds)
    others = np.maximum(1 - weights / total(weights), 0.1)  # a large site draws the pool towards itself
    each = signal * pool.weight / (weights * weights * others * others)
    order = np.argsort(each, kind="stable")
    middle = order[np.searchsorted(np.add.accumulate(np.sqrt(weights[order])), total(np.sqrt(weights)) / 2)]
    return float(each[middle] * pool.weight / dot(linalg.diagonal(pool.curvature), prior.variance))


def _modes(pool: Expansion, at: Floats, prior: Prior) -> Floats:
    """Each fold tunes its own penalties, so that they do not depend on the rows that it will score.

    Penalties that predict best shrink both models alike, and that is a bias. So they are lightened as far
    as the rows can bear it.
    """
    modes, lenience = [], min(max(pool.weight / (_WEIGHT_PER_TERM * at.shape[1]), 1.0), _MOST_LENIENCE)
    for point, score in zip(at, pool.target, strict=True):
        quadratic = Quadratic(point, 0.0, score, pool.curvature, None)
        variance = quadratic.posterior(prior, prior.variance, 1.0, 2).variance
        modes.append(quadratic.posterior(prior, lenience * variance, 1.0, 0).mode)
    return np.array(modes)


def _trust(factor: Floats, pooled_weight: float, scores: Floats, weights: Floats) -> Floats:
    """From 1 down to 0, by each site's score statistic: about terms + weight x its mean squared departure."""
    if len(weights) < 3:
        return np.ones(len(weights))
    whitened = linalg.solve_lower(factor, scores.T)
    distance = total(whitened * whitened, axis=0) * pooled_weight / weights
    usual = max(np.sort((distance - len(factor)) / weights)[len(weights) // 2], _USUAL_DEPARTURE)
    return ((_IGNORED - distance / (len(factor) + usual * weights)) / (_IGNORED - _TRUSTED)).clip(0, 1)


def _sum(sites: Sequence[Expansion], trust: Floats) -> Expansion:
    pairs = list(zip(trust.tolist(), sites, strict=True))
    curvature, target, weight = np.zeros_like(sites[0].curvature), np.zeros_like(sites[0].target), 0.0
    for share, site in pairs:
        curvature += share * site.curvature
        target += share * site.target
        weight += share * site.weight
    return Expansion(curvature, target, weight)


def _mean(folds: Floats) -> Floats:
    return total(folds, axis=0) / len(folds)
