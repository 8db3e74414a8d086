"""How much of a site's effect its patients' risk can explain.

One odds ratio is a larger difference in risk among sicker patients, whether or not the study names a modifier
that shows who they are. But a site that records the outcome in another way has another risk too, and is at
fault. So a risk counts only as far as the site differs in covariates that move the risk at the other sites,
and only in the direction that they move it.
"""

from collections.abc import Sequence

import numpy as np

from ...combining.estimate.risk_directions import LEAST_RISK, moves
from ...combining.sums.types import SiteSums
from ...combining.transfer.evidence import Flags
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, exp, floats, logit, total
from ...messages.cohort.encoding import Encoding, Number
from ...messages.request import ScoreRequest
from ...messages.score.baseline_terms import column_terms

# These are judgements, between replacing a sound site and excusing a faulty one.
_SLACK = 1.5  # times what the covariates explain, since they seldom show all of how sick patients are
_SURE = 2.0  # standard errors, within which a covariate's bearing on the risk is put down to noise
_LEAST_VARIANCE = 0.005  # so that a value which next to no other site has does not count without limit
_STEPS = 17  # at which a range of risks is tried


def by_odds_ratio(request: ScoreRequest, sites: Sequence[SiteSums], usual: Flags) -> Floats:
    """What the `usual` sites' odds ratio adds to their difference in risk, at each site's own risk."""
    shares, risks = _shares(sites, usual), np.array([site.everyone.arms for site in sites])
    pooled = np.clip(matvec(risks.T, shares), LEAST_RISK, 1 - LEAST_RISK)
    common = logit(pooled)
    # The arms' mean is the site's level, since a bias in the effect hardly moves it.
    shift = total(logit(np.clip(risks, LEAST_RISK, 1 - LEAST_RISK)) - common) / 2
    slopes = _bearings(len(request.encoding.columns), sites, shares) / (dot(pooled, 1 - pooled) / 2)
    distances, means = _distances(request.encoding, sites, shares)
    if means:
        distances *= moves(request, means, float(total(common)) / 2) * shift[:, None] >= 0
    most = _SLACK * matvec(distances, slopes)
    control, treated = (1 / (1 + exp(-common - np.r_[0.0, np.clip(shift, -most, most)][:, None]))).T
    return (treated - control)[1:] - (treated - control)[0]


def multiples(request: ScoreRequest, sites: Sequence[SiteSums], usual: Flags, by_modifiers: bool) -> Floats:
    """(site, 2): the least and most by which each site's covariates multiply its effect.

    The `usual` sites' effect may carry over as a difference, which gives 1, or as a ratio of odds or of
    means. A site's own outcomes are not read, since they are what is in doubt. For an effect that is
    already carried over `by_modifiers`, only the other covariates count.
    """
    if not any(site.baseline for site in sites):
        return np.ones((len(sites), 2))
    shares, is_risk = _shares(sites, usual), request.question.outcome_type != "continuous"
    arms = matvec(np.array([site.everyone.arms for site in sites]).T, shares)
    distances, means = _distances(request.encoding, sites, shares)
    if not means or not (is_risk or arms.min() > 0):  # a negative mean is of a change, which has no ratio
        return np.ones((len(sites), 2))
    level, slopes = None, _bearings(len(means), sites, shares)
    if is_risk:
        arms = np.clip(arms, LEAST_RISK, 1 - LEAST_RISK)
        level, slopes = float(total(logit(arms))) / 2, slopes / (dot(arms, 1 - arms) / 2)
    beside = request.question.modifiers if by_modifiers else ()
    distances *= [column.name not in beside for column in request.encoding.columns]
    moved = (
        (distances > 0) * moves(request, means, level) * (1 if is_risk else request.encoding.outcome.scale)
    )
    # The shared model follows related covariates together. The ablations also see what it has no term for.
    low, high = (
        side * _SLACK * np.maximum(side * total(moved), matvec(distances * (side * moved >= 0), slopes))
        for side in (-1, 1)
    )
    shifts = np.c_[
        np.zeros(len(sites)), low[:, None] + np.outer(high - low, np.arange(_STEPS) / (_STEPS - 1))
    ]
    if level is None:
        sizes = np.maximum(1 + shifts / (total(arms) / 2), 0.0)
    else:
        odds = exp(np.clip(level + shifts, -30.0, 30.0))
        sizes = odds / np.square(1 + odds)
    return np.c_[sizes.min(1), sizes.max(1)] / sizes[:, :1]


def _shares(sites: Sequence[SiteSums], usual: Flags) -> Floats:
    rows = usual * np.array([site.rows for site in sites], float)
    return rows / total(rows)


def _bearings(covariates: int, sites: Sequence[SiteSums], shares: Floats) -> Floats:
    """The standard deviation of the risk that is due to each covariate, by the usual sites' ablations."""
    found, weights = np.zeros((covariates, len(sites))), np.zeros(len(sites))
    for at, site in enumerate(sites):
        if site.ablations is not None:
            found[:, at], weights[at] = site.ablations[len(site.ablations) - covariates :, 2], shares[at]
    weights /= max(float(total(weights)), 1e-100)
    mean = matvec(found, weights)
    noise = matvec(np.square(found - mean[:, None]), weights * weights)
    return np.sqrt(np.maximum(mean * np.abs(mean) - _SURE * _SURE * noise, 0.0))


def _distances(encoding: Encoding, sites: Sequence[SiteSums], shares: Floats) -> tuple[Floats, list[Floats]]:
    """(site, covariate): the gap to the usual sites, in their standard deviations; 0 without Table 1.

    With it come each covariate's means, at every site and then at the usual ones together.
    """
    distances, tables = np.zeros((len(sites), len(encoding.columns))), []
    for index, terms in enumerate(column_terms(encoding)):
        means, known = np.zeros((len(sites), terms.whole.stop - terms.start)), np.zeros(len(sites))
        for at, site in enumerate(sites):
            if site.baseline is not None and site.baseline.comparable[index]:
                arms = floats(site.arm_rows) / site.rows
                means[at], known[at] = matvec(site.baseline.means[0, :, terms.whole].T, arms), 1.0
        weights = known * shares
        weights /= max(float(total(weights)), 1e-100)
        centre = matvec(means.T, weights)
        tables.append(np.vstack([means, centre]))
        if not weights.any():
            continue
        variances = centre.copy()  # a level's, as in a chi-square
        if isinstance(terms.column, Number):
            variances[:2] = dot(weights, means[:, 1] - np.square(means[:, 0])), np.inf
        squares = np.square(means - centre) / np.maximum(variances, _LEAST_VARIANCE)
        distances[:, index] = known * np.sqrt(total(squares))
    return distances, tables
