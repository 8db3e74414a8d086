"""The sums of a ratio part, which `messages/score/sealed.py` describes."""

from itertools import combinations_with_replacement

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.linalg import matmul, matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.score import sealed
from fedeffect.scoring.totals.weighted import ONE, WeightedRows, Whole, rounded, summed

_TERMS = 6  # each arm's denominator, numerator and weight
_PAIRS = (*combinations_with_replacement(range(4), 2), (4, 4), (5, 5))


def ratio_sums(rows: WeightedRows, denominators: Floats, numerators: Floats, weights: Floats) -> Whole:
    """From each row's terms, (2, rows), and its weight in its own arm. The results of blocks add up.

    They are the terms' sums and then their products' sums. Clusters may span blocks, so each one's terms
    follow, and the leading products are only those of a patient's rows in different clusters.
    """
    terms = rounded(np.vstack([denominators, numerators, rows.arms * weights]))
    of_patients = _with_products(rows.by_patient(terms))
    if rows.clusters is None:
        return of_patients
    pairs = np.cumsum(rows.first) * (int(rows.clusters.max(initial=0)) + 1) + rows.clusters
    within_both = _with_products(_by_group(terms, np.unique(pairs, return_inverse=True)[1]))
    by_cluster = _by_group(terms, rows.clusters)
    return np.concatenate([of_patients - within_both, by_cluster.T.astype(np.int64).ravel()])


def _by_group(terms: Floats, groups: NDArray[np.integer]) -> Floats:
    return np.array([np.bincount(groups, term) for term in terms])


def _with_products(units: Floats) -> Whole:
    """Even terms are the controls' and odd ones the treated's, so a mixed product is mostly zero."""
    is_used = units != 0
    has_both_arms = (is_used[0::2].any(axis=0) & is_used[1::2].any(axis=0)).any()
    scaled = units / ONE
    products = np.zeros(len(_PAIRS), np.int64)
    for place, (i, j) in enumerate(_PAIRS):
        if has_both_arms or i % 2 == j % 2:
            products[place] = summed(np.rint(scaled[i] * units[j]))
    return np.concatenate([summed(units), products])


def _cluster_products(units: Floats) -> Floats:
    """As floats, since a large cluster's square would overflow. The order of clusters is the table's own."""
    return np.concatenate([total(units), [total(units[i] * units[j]) for i, j in _PAIRS]])


def ratio_part(sums: Whole, centre: float, *, is_clustered: bool) -> Floats:
    """The part's entries, from a site's `ratio_sums`."""
    if is_clustered:
        across, by_cluster = np.split(sums, [_TERMS + len(_PAIRS)])
        values = across / ONE + _cluster_products(by_cluster.reshape(-1, _TERMS).T / ONE)
    else:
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
