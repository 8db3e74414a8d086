"""How much of a site's effect its patients' risk can explain.

One odds ratio is a larger difference in risk among sicker patients, whether or not the study names a modifier
that shows who they are. But a site that records the outcome in another way has another risk too, and is at
fault. So a risk counts only as far as the site differs in covariates that move the risk at the other sites,
and only in the direction that they move it.
"""

from collections.abc import Sequence

import numpy as np

from fedeffect.estimation.combining.estimate.risk_directions import directions
from fedeffect.estimation.combining.sums.types import SiteSums
from fedeffect.estimation.combining.transfer.evidence import Flags
from fedeffect.estimation.messages.cohort.encoding import Encoding, Number
from fedeffect.estimation.messages.request import ScoreRequest
from fedeffect.estimation.messages.score.baseline_terms import column_terms
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, exp, floats, logit, total

# These are judgements, between replacing a sound site and excusing a faulty one.
_SLACK = 1.5  # times what the covariates explain, since they seldom show all of how sick patients are
_SURE = 2.0  # standard errors, within which a covariate's bearing on the risk is put down to noise
_LEAST_VARIANCE = 0.005  # so that a value which next to no other site has does not count without limit
_LEAST_RISK = 1e-6


def by_odds_ratio(request: ScoreRequest, sites: Sequence[SiteSums], usual: Flags) -> Floats:
    """What the `usual` sites' odds ratio adds to their difference in risk, at each site's own risk."""
    shares = usual * np.array([site.rows for site in sites], float)
    shares /= total(shares)
    risks = np.array([site.everyone.arms for site in sites])
    pooled = np.clip(matvec(risks.T, shares), _LEAST_RISK, 1 - _LEAST_RISK)
    common = logit(pooled)
    # The arms' mean is the site's level, since a bias in the effect hardly moves it.
    shift = total(logit(np.clip(risks, _LEAST_RISK, 1 - _LEAST_RISK)) - common) / 2
    slopes = _bearings(len(request.encoding.columns), sites, shares) / (dot(pooled, 1 - pooled) / 2)
    distances, means = _distances(request.encoding, sites, shares)
    if means:
        distances *= directions(request, means, float(total(common)) / 2) * shift[:, None] >= 0
    most = _SLACK * matvec(distances, slopes)
    control, treated = (1 / (1 + exp(-common - np.r_[0.0, np.clip(shift, -most, most)][:, None]))).T
    return (treated - control)[1:] - (treated - control)[0]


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
