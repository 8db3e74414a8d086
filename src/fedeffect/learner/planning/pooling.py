"""The pooled fit of one model from sites' sums, in which a site far from the rest counts for little.

Nothing is iterated, so nothing can diverge. The first fit minimises a sum of sites' quadratics, which makes
it a matrix-weighted average of their own fits. One Newton step on every site's exact score follows, and each
site later checks that step on its own rows.

Constants that name no source are judgements, with no recorded tuning.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.disclosure.pooled_gradient import GradientNoise
from fedeffect.exact import linalg
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.learner.fixed_terms import SPARSE
from fedeffect.messages.learner.quadratic import Prior, Quadratic, factorise
from fedeffect.messages.learner.sparsity import sparse_variances

_USUAL_DEPARTURE = 0.05  # a mean squared difference in logits that is never held against a site
_USUAL_IN_STEP = 0.01
"""The same for the Newton step, which overshoots for a site whose patients are rare in the pooled curvature.
Measured in journal/quick-planning.md."""
_WEIGHT_PER_TERM, _MOST_LENIENCE = 4.0, 10.0
"""The tuned penalty is divided by the fit's weight for each term over the first, but by at least 1 and at
most the second. A lighter penalty trades the models' bias for noise, which hurts small studies:
journal/nuisance-fit.md."""
_TUNINGS = 8  # empirical-Bayes updates of the penalties in a small model
_WILD = 12.0
"""A larger coefficient goes back to its untuned penalty. The rows can still hold it there, but not a pull
along terms that the curvature cannot tell apart."""
_TRUSTED, _IGNORED = 3.0, 9.0
"""A site's weight falls from 1 to 0 between these ratios of its score statistic to the expected one."""


@dataclass(frozen=True)
class Expansion:
    """A loss x'Hx / 2 - b'x for each fold, at unit dispersion. `weight` is the intercept's curvature."""

    curvature: Floats
    target: Floats  # (folds, terms)
    weight: float


@dataclass(frozen=True)
class SiteGradients:
    """What each site found at the pooled coefficients, at unit dispersion. The first axis runs over sites."""

    score: Floats  # (sites, folds, terms)
    weight: Floats
    loss: Floats  # (sites, folds)
    spare: Floats | None  # for least squares, the rows less the intercept


def combine(sites: Sequence[Expansion], prior: Prior) -> Expansion:
    """The sum of the sites' quadratics, weighted by trust.

    The first pass gives every site the same weight, so that a large one cannot set the norm.
    """
    weights = np.array([site.weight for site in sites])
    trust = np.sort(weights)[len(sites) // 2] / weights
    for _ in range(2):
        pool = _sum(sites, trust)
        factor = factorise(pool.curvature, 1 / prior.variance)
        centre = linalg.solve_factored(factor, _mean(pool.target))
        scores = np.array([_mean(site.target) - matvec(site.curvature, centre) for site in sites])
        trust = _trust(factor, pool.weight, scores, weights, _USUAL_DEPARTURE)
    return _sum(sites, trust)


def minimise(pool: Expansion, prior: Prior, rows: int, noise: GradientNoise) -> Floats:
    """The penalised minimum for each fold, as (folds, terms). `rows` is the size of the whole cohort."""
    origin = np.zeros(len(pool.curvature))
    return _modes(
        [Quadratic(origin, 0.0, b, pool.curvature, None) for b in pool.target],
        prior,
        pool.weight,
        rows,
        noise,
    )


def step(
    pool: Expansion, prior: Prior, at: Floats, sites: SiteGradients, rows: int, noise: GradientNoise
) -> Floats:
    """Newton's step from `at`, with the pool's curvature enlarged to match the sites that sent scores.

    The pool may have missed cells that other sites have, so the more it is enlarged the more it is damped.
    """
    factor = factorise(pool.curvature, 1 / prior.variance)
    trust = _trust(factor, pool.weight, total(sites.score, axis=1) / len(at), sites.weight, _USUAL_IN_STEP)
    weight = float(dot(trust, sites.weight))
    enlargement = max(weight / pool.weight, 1.0)
    curvature = enlargement * pool.curvature + 0.25 * (enlargement - 1) * np.eye(len(factor))
    scores, losses = (
        total(sites.score * trust[:, None, None], axis=0),
        total(sites.loss * trust[:, None], axis=0),
    )
    spare = None if sites.spare is None else int(dot(trust, sites.spare))
    folds = zip(at, losses.tolist(), scores, strict=True)
    return _modes(
        [Quadratic(point, loss, score, curvature, spare) for point, loss, score in folds],
        prior,
        weight,
        rows,
        noise,
    )


def departure(pool: Expansion, prior: Prior, sites: SiteGradients) -> float:
    """The median site's mean squared difference from the pooled predictor, over what `prior` expects of it.

    Different folds' scores have independent noise, so their products are unbiased for the squared difference.
    The score of a fold's own rows is the total less that of its training rows.
    """
    scores, weights = sites.score, sites.weight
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


def _modes(
    folds: Sequence[Quadratic], prior: Prior, weight: float, rows: int, noise: GradientNoise
) -> Floats:
    """Each fold's posterior mode, after privacy noise is added to the pooled gradient.

    Each fold tunes its own penalties, so that they do not depend on the rows that it will score. Penalties
    that predict best shrink both models alike, which biases the score, so they are lightened as far as the
    sample size allows.
    """
    modes, size = [], len(prior.variance)
    if added := noise.relative_variance(size, weight):
        draws = noise.draw(factorise(folds[0].curvature, np.full(size, 1e-9)), added)
        curvature, weight = folds[0].curvature / (1 + added), weight / (1 + added)
        folds = [
            replace(fold, score=(fold.score + draw) / (1 + added), curvature=curvature)
            for fold, draw in zip(folds, draws, strict=True)
        ]
    lenience = min(max(min(weight, rows / 16) / (_WEIGHT_PER_TERM * size), 1.0), _MOST_LENIENCE)
    for quadratic in folds:
        tuned = quadratic.posterior(prior, prior.variance, 1.0, 2 if size > 200 else _TUNINGS)
        variance = lenience * tuned.variance
        if (flags := prior.group == SPARSE).any():
            information = linalg.diagonal(quadratic.curvature)[flags] / tuned.dispersion
            variance[flags] = sparse_variances(information, tuned.mode[flags], tuned.variance[flags])
        mode = quadratic.posterior(prior, variance, tuned.dispersion, 0).mode
        if (is_wild := np.abs(mode) > _WILD).any():
            variance = np.where(is_wild, np.minimum(variance, prior.variance), variance)
            mode = quadratic.posterior(prior, variance, tuned.dispersion, 0).mode
        modes.append(mode)
    return np.array(modes)


def _trust(factor: Floats, pooled_weight: float, scores: Floats, weights: Floats, least: float) -> Floats:
    """Each site's weight, from 1 down to 0, by its score statistic.

    That is about terms + weight x the site's mean squared departure. Departures are measured from a fit in
    which no site outweighs the median one, wherever the scores were taken.
    """
    trust = np.ones(len(weights))
    if len(weights) < 3:
        return trust
    pulls = linalg.solve_lower(factor, scores.T) / weights
    for _ in range(2):
        votes = trust * np.minimum(weights, np.sort(weights)[len(weights) // 2])
        apart = pulls - (matvec(pulls, votes) / total(votes))[:, None]
        distance = total(apart * apart, axis=0) * pooled_weight * weights
        usual = max(np.sort((distance - len(factor)) / weights)[len(weights) // 2], least)
        trust = ((_IGNORED - distance / (len(factor) + usual * weights)) / (_IGNORED - _TRUSTED)).clip(0, 1)
    return trust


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
