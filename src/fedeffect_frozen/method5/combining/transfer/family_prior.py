"""The prior on which family a site is in. It counts sites, not rows, so a big site cannot outvote small ones.

Hospitals of like size often practise alike. So the labels are a Markov chain along the sites in order of
size: with some stickiness a site keeps its neighbour's family, and otherwise draws one afresh. Half of
the prior weight is on no stickiness at all, and the data choose.

The grid and its prior are judgements. journal/transfer-model.md has the chain's gain.
"""

import math
from functools import reduce

import numpy as np

from ...combining.transfer.logspace import log_total, shares
from ...exact.maths import Floats, log, total

_STICKINESS = np.array([0.0, 0.7, 0.92, 0.99])[:, None]
_PRIOR = np.array([0.5, 0.1, 0.2, 0.2])
_FEW_SITES = 100  # with more sites, the chain is filtered in blocks, for speed


def family_priors(rows: Floats, log_likelihood: Floats, share: Floats) -> tuple[Floats, float]:
    """Each site's log probability of each family given only the other sites, and the log evidence."""
    sites, count = log_likelihood.shape
    if count == 1:
        return np.zeros((sites, 1)), float(total(log_likelihood[:, 0]))
    order = np.argsort(rows, kind="stable")
    likelihood = shares(log_likelihood[order])
    # The chain is reversible, so one filter run from both ends gives the smoother.
    run = _filter_in_blocks if sites > _FEW_SITES else _filter
    start = np.broadcast_to(share, (2, len(_PRIOR), count))
    before, steps = run(np.stack([likelihood, likelihood[::-1]], 1), share, start)
    log_evidence = log(_PRIOR) + total(log(steps[:, 0]), 0)
    given_others = before[:, 0] * before[::-1, 1] / share
    given_others /= total(given_others * likelihood[:, None])[..., None]
    prior = total(shares(log_evidence)[:, None] * given_others, 1)
    log_prior = np.empty((sites, count))
    log_prior[order] = log(prior / total(prior)[:, None])
    return log_prior, float(log_total(log_evidence) + total(log_total(log_likelihood)))


def _filter(likelihood: Floats, share: Floats, start: Floats) -> tuple[Floats, Floats]:
    """(site, ..., stickiness, family): the belief before seeing each site; and that site's probability."""
    before = np.empty((len(likelihood), *start.shape))
    steps = np.empty(before.shape[:-1])
    belief, afresh = start, (1 - _STICKINESS) * share
    for site, seen in enumerate(likelihood):
        before[site] = belief
        joint = belief * seen[..., None, :]
        steps[site] = reduce(np.add, (joint[..., family] for family in range(len(share))))
        belief = _STICKINESS * joint / steps[site, ..., None] + afresh
    return before, steps


def _filter_in_blocks(likelihood: Floats, share: Floats, start: Floats) -> tuple[Floats, Floats]:
    """As `_filter`, in about 3 sqrt(sites) steps.

    The belief after a block is linear in the one before it, once each is weighted by how well it explains the
    block. So all blocks are first run together, from each single family.
    """
    sites, ends, count = likelihood.shape
    length = math.isqrt(sites) + 1
    padded = np.ones((length * length, ends, count))
    padded[:sites] = likelihood
    blocks = np.ones((length + 1, length, ends, count))  # the last step only records the belief after a block
    blocks[:-1] = padded.reshape(length, length, ends, count).swapaxes(0, 1)
    singles = np.broadcast_to(np.eye(count)[:, None, None, None], (count, length, *start.shape))
    after, steps = _filter(blocks, share, singles)
    explains, starts = total(log(steps[:-1]), 0), [start]
    for block in range(length - 1):
        weights = shares(log(np.moveaxis(starts[-1], -1, 0)) + explains[:, block], 0)
        starts.append(total(weights[..., None] * after[-1, :, block], 0))
    before, steps = _filter(blocks[:-1], share, np.array(starts))
    return np.concatenate(before.swapaxes(0, 1))[:sites], np.concatenate(steps.swapaxes(0, 1))[:sites]
