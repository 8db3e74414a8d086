"""The bias of a profile where the sums cannot show what two flags do together.

The basis may have no room for their product, or sites may withhold it. An effect that needs both flags then
passes for a smaller one of each. So each flag's own effect says how large the joint one could be.
"""

from collections.abc import Sequence
from itertools import combinations

import numpy as np

from fedeffect.estimation.combining.sums.types import SiteSums
from fedeffect.estimation.combining.transfer.curve import Curve
from fedeffect.estimation.messages.protocol import SMALLEST_CELL
from fedeffect.estimation.messages.score.basis import Basis, Pair
from fedeffect.exact.linalg import dot, matmul
from fedeffect.exact.maths import Z_95, Floats, normal_quantile, total

_BY_CHANCE = 0.5
"""A flag's own effect starts to count at the z score that so many of the flags would exceed by chance, and
counts in full from one more. journal/bugs/unseen-pairs-of-flags.md has the coverage and width."""
_SURELY_DUE = 5 * SMALLEST_CELL
"""If unrelated flags would put so many patients in every cell, an empty one is so by logic. A judgement."""


def pair_allowance(
    basis: Basis, sites: Sequence[SiteSums], curve: Curve, gram: Floats, psi: Floats
) -> Floats:
    """Each profile's largest allowance for one pair. A pair that it leaves unspecified needs none."""
    shares, allowance = gram[0] / gram[0, 0], np.zeros(len(psi))
    sources = {
        at: term.source
        for at, term in enumerate(basis.terms, 1)
        if term.kind == "level" and min(gram[0, at], gram[0, 0] - gram[0, at]) >= SMALLEST_CELL
    }
    if len({*sources.values()}) < 2:
        return allowance
    own = dict(zip(sources, _own_effects(curve, gram, [*sources]).tolist(), strict=True))
    rarer = np.minimum(shares, 1 - shares)
    mixes = np.array([site.basis.mix for site in sites if site.basis and site.basis.gram is not None])
    for a, b in combinations(sources, 2):
        if sources[a] != sources[b] and own[a] and own[b]:
            joint = min(own[a] / rarer[b], own[b] / rarer[a], curve.scaling.unit)
            off_the_sum = np.abs(np.nan_to_num((psi[:, a] - shares[a]) * (psi[:, b] - shares[b])))
            allowance = np.maximum(allowance, _unseen_share(basis, mixes, (a, b)) * joint * off_the_sum)
    return allowance


def _own_effects(curve: Curve, gram: Floats, flags: list[int]) -> Floats:
    """The most by which the effect differs with each flag, or 0 if chance explains the difference."""
    inside, outside = gram[flags], gram[0] - gram[flags]
    gaps = curve.scaling.columns(inside / inside[:, :1]) - curve.scaling.columns(outside / outside[:, :1])
    sizes, errors = np.abs(dot(gaps, curve.slope)), np.sqrt(dot(matmul(gaps, curve.covariance), gaps))
    least = float(normal_quantile(1 - _BY_CHANCE / len(flags)))
    sure = np.clip(sizes / np.maximum(errors, 1e-100) - least, 0.0, 1.0)
    return curve.scaling.unit * sure * (sizes + Z_95 * errors)


def _unseen_share(basis: Basis, mixes: Floats, pair: Pair) -> float:
    """The share of the patients whose site says nothing of the pair's product."""
    if pair not in basis.products:
        return 1.0
    rows, (a, b) = mixes[:, 0], mixes[:, [*pair]].T
    both = mixes[:, 1 + len(basis.terms) + basis.products.index(pair)]
    fewest = np.min([both, a - both, b - both, rows - a - b + both], 0)
    due = np.minimum(a, rows - a) * np.minimum(b, rows - b) / rows
    return float(dot(rows, (fewest < SMALLEST_CELL) & (due < _SURELY_DUE)) / total(rows))
