"""How much of a site's effect its patients' risk can explain.

One odds ratio is a larger difference in risk among sicker patients, whether or not the study names a modifier
that shows who they are. But a site that records the outcome in another way has another risk too, and is at
fault. So a risk counts only as far as the site's covariates differ from the others'.
"""

from collections.abc import Sequence

import numpy as np

from fedeffect.estimation.combining.sums.types import SiteSums
from fedeffect.estimation.combining.transfer.evidence import Flags
from fedeffect.estimation.messages.cohort.encoding import Encoding
from fedeffect.estimation.messages.score.baseline_terms import column_terms, term_count
from fedeffect.exact.linalg import matvec
from fedeffect.exact.maths import Floats, exp, floats, logit, total

_STEEPEST = 2.0
"""The most log odds of the outcome for each standard deviation of the covariates, by judgement. A risk score
that steep has an area under the curve of about 0.9."""
_LEAST_RISK = 1e-6


def by_odds_ratio(encoding: Encoding, sites: Sequence[SiteSums], usual: Flags) -> Floats:
    """What the `usual` sites' odds ratio adds to their difference in risk, at each site's own risk."""
    shares = usual * np.array([site.rows for site in sites], float)
    shares /= total(shares)
    risks = np.array([site.everyone.arms for site in sites])
    common = logit(np.clip(matvec(risks.T, shares), _LEAST_RISK, 1 - _LEAST_RISK))
    # The arms' mean is the site's level, since a bias in the effect hardly moves it.
    shift = total(logit(np.clip(risks, _LEAST_RISK, 1 - _LEAST_RISK)) - common) / 2
    most = _STEEPEST * _distances(encoding, sites, shares)
    control, treated = (1 / (1 + exp(-common - np.r_[0.0, np.clip(shift, -most, most)][:, None]))).T
    return (treated - control)[1:] - (treated - control)[0]


def _distances(encoding: Encoding, sites: Sequence[SiteSums], shares: Floats) -> Floats:
    """How far each site's covariates lie from the usual, in standard deviations. It is 0 without Table 1."""
    means, known = np.zeros((2, len(sites), term_count(encoding)))
    for index, terms in enumerate(column_terms(encoding)):
        part, unit = (terms.filled, 2.0) if terms.levels else (slice(terms.start, terms.start + 1), 1.0)
        for at, site in enumerate(sites):
            if site.baseline is not None and site.baseline.comparable[index]:
                known[at, part] = 1.0
                means[at, part] = unit * matvec(
                    site.baseline.means[0, :, part].T, floats(site.arm_rows) / site.rows
                )
    centre = matvec(means.T, shares) / np.maximum(matvec(known.T, shares), 1e-100)
    apart = known * (matvec(known.T, shares) > 0) * (means - centre)
    return np.sqrt(total(apart * apart))
