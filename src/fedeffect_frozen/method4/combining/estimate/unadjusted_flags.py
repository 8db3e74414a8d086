"""The bias that flags may leave where too few of a site's patients have them for any model to use them.

A flag biases the effect by its gap between the arms, times what it does to the outcome. Table 1 bounds the
first, through its noise. Nothing shows the second.
"""

import math
from collections.abc import Sequence

import numpy as np

from ...combining.estimate.lacking_measures import risk_variance
from ...combining.sums.types import SiteSums
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, floats, total
from ...messages.cohort.encoding import Category
from ...messages.nuisance.design import Design
from ...messages.request import ScoreRequest
from ...messages.score.balance_terms import LEADING_ROWS, balance_terms
from ...messages.score.baseline_terms import column_terms

# journal/bugs/rare-flags-both-ways.md has the coverage and width that these give.
_FLAG_EFFECT = 0.35  # in standard deviations of the outcome, or of a continuous one's residual
_LEAST_COEFFICIENT = 0.2  # a shared model with a smaller one is taken not to have the flag
_LEAST_FLAGS = 3  # of fewer, a site's own correction can learn the coefficients


def unadjusted_allowance(request: ScoreRequest, sites: Sequence[SiteSums]) -> float:
    """For the flags that most patients' sites withhold, and that the shared models lack."""
    sent = [(site, site.baseline) for site in sites if site.baseline is not None]
    if not sent or len(flags := _withheld(request, [site for site, _ in sent])) < _LEAST_FLAGS:
        return 0.0
    if len(flags := _unlearned(request, flags)) < _LEAST_FLAGS:
        return 0.0
    starts = np.array([column_terms(request.encoding)[flag].start for flag in flags])
    arms = floats([site.arm_rows for site, _ in sent])
    # Both arms give a site the same weight, so that only gaps within sites count.
    worth = arms[:, 0] * arms[:, 1] / total(arms)
    weights = worth / total(worth)
    means = np.array([each.means[0] for _, each in sent])
    shares = (1 + means[..., starts + 1] - means[..., starts]) / 2  # two levels, with half the noise of one
    is_usual = total(shares * arms[..., None], 1) > total(arms)[:, None] / 2
    shares = np.where(is_usual[:, None], 1 - shares, shares)
    shares *= np.array([each.comparable[flags] for _, each in sent])[:, None]
    noise = matvec(np.array([each.noise[0] for _, each in sent]).T, weights * weights) / 2
    if request.question.outcome_type == "continuous":  # a flag that no model has acts within the residual
        whole = request.encoding.outcome.scale**2
        left = [site.sensitivity.means[1] if site.sensitivity else whole for site, _ in sent]
        scale = math.sqrt(min(max(float(dot(weights, floats(left))), 0.0), whole))
    else:
        scale = math.sqrt(dot(weights, [risk_variance(site) for site, _ in sent]))
    return (
        _FLAG_EFFECT * scale * _summed_gaps(total(weights[:, None, None] * shares, 0), noise, total(arms, 0))
    )


def _withheld(request: ScoreRequest, sites: Sequence[SiteSums]) -> list[int]:
    """The flags whose balance is withheld for most of the patients, by their places among the covariates."""
    terms, columns = balance_terms(request.encoding), request.encoding.columns
    few = np.zeros(len(terms))
    for site in sites:
        if site.checks.balance is not None and site.rows <= LEADING_ROWS:  # a sample's few may be many
            few += site.rows * np.isnan(site.checks.balance[0])
    rows = sum(site.rows for site in sites)
    return [
        term.column
        for term, withheld in zip(terms, few.tolist(), strict=True)
        if isinstance(column := columns[term.column], Category)
        and len(column.levels) == 2
        and term.code == 1
        and 2 * withheld > rows
    ]


def _unlearned(request: ScoreRequest, flags: list[int]) -> list[int]:
    design = Design.of(request.message)
    if not design.candidates.size:
        return flags
    sizes = np.abs(design.spread(total(design.candidates[0], 0) / design.candidates.shape[1])).max(0)
    covariates = design.columns.covariate[: design.columns.treatment]
    learned = covariates[sizes[2 : 2 + len(covariates)] > _LEAST_COEFFICIENT].tolist()
    return [flag for flag in flags if flag not in learned]


def _summed_gaps(shares: Floats, noise: Floats, rows: Floats) -> float:
    """The most that the sizes of the flags' gaps add up to. `shares` is (arms, flags), and the rest (arms,).

    Their common gap is left out, since each site adjusts for the flags' count.
    """
    count, mix = shares.shape[1], rows / total(rows)
    held = max(float(dot(total(shares), mix)), 0.0) + math.sqrt(count * dot(mix * mix, noise))
    gaps = shares[1] - shares[0]
    gaps = gaps - total(gaps) / count
    by_chance = float(total(noise + held / count / rows))
    squares = max(float(dot(gaps, gaps)) - (count - 1) * by_chance, 0.0)
    squares += math.sqrt(2 * (count - 1)) * by_chance  # one standard error
    return min(held, math.sqrt(count * squares))
