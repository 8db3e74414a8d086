"""The sums of a ratio part, which `messages/score/sealed.py` describes."""

from itertools import combinations_with_replacement

import numpy as np

from fedeffect.exact.linalg import matmul, matvec
from fedeffect.exact.maths import Floats
from fedeffect.messages.score import sealed
from fedeffect.scoring.totals.weighted import ONE, WeightedRows, Whole, rounded, summed

_TERMS = 6  # each arm's denominator, numerator and weight
_PAIRS = (*combinations_with_replacement(range(4), 2), (4, 4), (5, 5))


def ratio_sums(rows: WeightedRows, denominators: Floats, numerators: Floats, weights: Floats) -> Whole:
    """From each row's terms, (2, rows), and its weight in its own arm. The results of blocks add up.

    They are the terms' sums and then their products' sums. Where there are clusters, which may span blocks,
    they are each cluster's terms instead.
    """
    terms = rounded(np.vstack([denominators, numerators, rows.arms * weights]))
    if rows.clusters is None:
        return _with_products(rows.by_patient(terms))
    by_cluster = np.array([np.bincount(rows.clusters, term) for term in terms])
    return by_cluster.T.astype(np.int64).ravel()


def _with_products(units: Floats) -> Whole:
    products = [summed(np.rint(units[i] * units[j] / ONE)) for i, j in _PAIRS]
    return np.concatenate([summed(units), products])


def count_clusters(sums: Whole) -> int:
    """Those that have any weight, from the `ratio_sums` of a study with clusters."""
    return int(sums.reshape(-1, _TERMS).any(axis=1).sum())


def ratio_part(sums: Whole, centre: float, *, is_clustered: bool) -> Floats:
    """The part's entries, from a site's `ratio_sums`."""
    if is_clustered:
        sums = _with_products(sums.reshape(-1, _TERMS).T.astype(np.float64))
    values = sums / ONE
    products = np.zeros((_TERMS, _TERMS))
    for (i, j), value in zip(_PAIRS, values[_TERMS:], strict=True):
        products[i, j] = products[j, i] = value

    centring = np.eye(4) - centre * np.eye(4, k=-2)
    centred = matmul(matmul(centring, products[:4, :4]), centring.T)
    entries = np.empty(sealed.RATIO_SIZE)
    entries[:4] = matvec(centring, values[:4])
    entries[sealed.PRODUCTS] = [centred[pair] for pair in sealed.PAIRS]
    entries[sealed.DIFFERENCE] = centred[2, 2] + centred[3, 3] - 2 * centred[2, 3]
    entries[sealed.SQUARED_WEIGHTS] = products[4, 4], products[5, 5]
    return entries
