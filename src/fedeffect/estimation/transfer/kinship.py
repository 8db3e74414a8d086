"""The prior on which family a site is in. It counts sites, not rows, so a big site cannot outvote small ones.

Hospitals of like size often practise alike. So the labels are a Markov chain along the sites in order of
size: with some stickiness a site keeps its neighbour's family, and otherwise draws one afresh. Half of
the prior weight is on no stickiness at all, and the data choose.
"""

import numpy as np

from fedeffect.estimation.transfer.logspace import log_total, shares
from fedeffect.exact.maths import Floats, log, total

_STICKINESS = np.array([0.0, 0.7, 0.92, 0.99])[:, None]
_PRIOR = np.array([0.5, 0.1, 0.2, 0.2])


def family_priors(rows: Floats, log_likelihood: Floats, share: Floats) -> tuple[Floats, float]:
    """Each site's log probability of each family given only the other sites, and the log evidence."""
    sites, count = log_likelihood.shape
    if count == 1:
        return np.zeros((sites, 1)), float(total(log_likelihood[:, 0]))
    order = np.argsort(rows, kind="stable")
    likelihood = shares(log_likelihood[order])
    # The chain is reversible, so one filter run from both ends gives the smoother.
    before, steps = _filter(np.stack([likelihood, likelihood[::-1]], 1), share)
    log_evidence = log(_PRIOR) + total(log(steps[:, 0]), 0)
    given_others = before[:, 0] * before[::-1, 1] / share
    given_others /= total(given_others * likelihood[:, None])[..., None]
    prior = total(shares(log_evidence)[:, None] * given_others, 1)
    log_prior = np.empty((sites, count))
    log_prior[order] = log(prior / total(prior)[:, None])
    return log_prior, float(log_total(log_evidence) + total(log_total(log_likelihood)))


def _filter(likelihood: Floats, share: Floats) -> tuple[Floats, Floats]:
    """(site, end, stickiness, family): the belief before seeing each site; and that site's probability."""
    sites, ends, count = likelihood.shape
    before = np.empty((sites, ends, len(_PRIOR), count))
    steps = np.empty(before.shape[:-1])
    belief, afresh = np.broadcast_to(share, before.shape[1:]), (1 - _STICKINESS) * share
    for site in range(sites):
        before[site] = belief
        joint = belief * likelihood[site, :, None]
        steps[site] = np.add.accumulate(joint, -1)[..., -1]
        belief = _STICKINESS * joint / steps[site, ..., None] + afresh
    return before, steps
