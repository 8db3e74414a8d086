"""Hospitals whose patients have hundreds of codes each, with confounding spread over many of them.

Treatment has no effect, so any difference between the weighted arms' true risks is error.
"""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from scipy import sparse
from scipy.special import expit

CONCEPTS, TOPICS, WINDOWS, LEVELS = 30_000, 60, 2, 3


@dataclass(frozen=True)
class World:
    flags: sparse.csr_array  # column concept * WINDOWS + window
    site: np.ndarray  # in rising order
    age: np.ndarray
    propensity: np.ndarray
    treated: np.ndarray
    risks: np.ndarray  # (rows, outcomes)

    @property
    def spans(self):
        edges = np.searchsorted(self.site, np.arange(self.site[-1] + 2))
        return [slice(start, stop) for start, stop in pairwise(edges)]


def make(sizes, seed, drivers=400, strength=1.0, outcomes=100, treated_logit=-0.4):
    rng = np.random.default_rng(seed)
    site = np.repeat(np.arange(len(sizes)), sizes)
    frailty = rng.normal(size=len(site))
    flags = _histories(rng, site, frailty)
    age = 0.4 * frailty + rng.normal(0, 0.75, len(site)) + rng.normal(0, 0.4, len(sizes))[site]
    use = np.log1p(np.diff(flags.indptr))
    use -= use.mean()

    share = flags.mean(axis=0)
    strong = rng.choice(len(share), drivers, replace=False, p=share**0.8 / (share**0.8).sum())
    unit = strength * (400 / drivers) ** 0.3 * np.sqrt(74 / share.sum())
    slopes = rng.normal(0, 0.03 * unit, len(share))
    slopes[strong] = rng.normal(0, 0.45 * unit, drivers)
    habits = rng.normal(0, 0.2 * unit, (drivers, len(sizes)))
    habit = (flags[:, strong] @ habits)[np.arange(len(site)), site] - (share[strong] @ habits)[site]
    logit = flags @ slopes - share @ slopes + habit + 0.3 * use + 0.2 * age
    logit += rng.normal(treated_logit, 0.5, len(sizes))[site]
    propensity = expit(3.5 * np.tanh(logit / 3.5))

    effects = slopes[:, None] * (rng.random((len(share), outcomes)) < 0.5) * rng.uniform(0.3, 1, outcomes)
    effects[strong] += rng.normal(0, 0.15 * unit, (drivers, outcomes))
    index = flags @ effects - share @ effects + (0.4 * use + 0.3 * age)[:, None]
    levels = np.log(np.geomspace(0.05, 0.002, outcomes)) + rng.normal(0, 0.3, (len(sizes), outcomes))
    risks = expit(3 * np.tanh(index / 3) + levels[site])
    return World(flags, site, age, propensity, rng.random(len(site)) < propensity, risks)


def _histories(rng, site, frailty):
    """A record is a Zipf draw from the common codes, a disease of the patient's, or her site's habits."""
    sites = site[-1] + 1
    common = rng.permutation(CONCEPTS)
    special = rng.integers(0, CONCEPTS, (TOPICS + sites, 600))
    mix = rng.dirichlet(np.full(TOPICS, 0.5), sites).cumsum(axis=1)
    topics = (rng.random((len(site), 3, 1)) > mix[site][:, None, :-1]).sum(axis=2)
    records = 1 + np.minimum(76 * np.exp(0.8 * frailty + rng.normal(0, 0.3, sites)[site]), 2000).astype(int)
    who = np.repeat(np.arange(len(site), dtype=np.int32), records)
    kind = rng.random(len(who))
    source = np.where(kind < 0.9, topics[who, rng.integers(0, 3, len(who))], TOPICS + site[who])
    draw = rng.random(len(who))
    code = np.where(
        kind < 0.5, common[(CONCEPTS**draw).astype(int) - 1], special[source, (600**draw).astype(int) - 1]
    )
    is_recent = rng.random(len(who)) < 0.2
    columns = np.concatenate([code * WINDOWS, code[is_recent] * WINDOWS + 1]).astype(np.int32)
    shape = len(site), CONCEPTS * WINDOWS
    own = sparse.csr_array((np.ones(len(columns)), (np.concatenate([who, who[is_recent]]), columns)), shape)
    concept, window = np.divmod(np.arange(shape[1]), WINDOWS)
    levels = []
    for level in range(LEVELS + 1):
        ancestors = concept // 4**level * WINDOWS + window
        levels.append(own @ sparse.csr_array((np.ones(shape[1]), (np.arange(shape[1]), ancestors))) > 0)
    flags = sparse.hstack(levels, format="csr").astype(np.float64)
    flags.sort_indices()
    return flags
