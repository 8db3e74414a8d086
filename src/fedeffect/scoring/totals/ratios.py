"""The sums of a ratio part, which `messages/score/sealed.py` describes."""

from itertools import combinations_with_replacement

import numpy as np
from numpy.typing import NDArray

from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.sums import protection_of
from fedeffect.exact.linalg import matmul, matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import Measure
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


def _cluster_products(units: Floats, measure: Measure, limits: Limits) -> Floats:
    """As floats, since a large cluster's square would overflow. The order of clusters is the table's own.

    The noise on the products hides a patient in a cluster of the mean size. A much larger cluster's sums get
    noise of their own before they are multiplied, and its variance is taken off again.
    """
    usual = 2 * measure.plan.rows_in_cluster / measure.plan.rows_each * measure.usual_weight
    is_large = (units[-2:] > np.maximum(usual, measure.furthest)[:, None]).any(axis=0)
    deviations = np.tile(measure.noise, 3)[:, None] * (is_large * protection_of(limits).noise_scale)
    noise = Noise(limits, b"clusters", units.tobytes(), deviations.tobytes())
    blurred = units.copy()
    blurred[:, is_large] += deviations[:, is_large] * noise.normal((_TERMS, int(is_large.sum())))
    variances = total(deviations * deviations)
    products = [total(blurred[i] * blurred[j]) - variances[i] * (i == j) for i, j in _PAIRS]
    return np.concatenate([total(units), products])


def ratio_part(sums: Whole, centre: float, measure: Measure, limits: Limits) -> Floats:
    """The part's entries, from a site's `ratio_sums`."""
    if measure.plan.rows_in_cluster:
        across, by_cluster = np.split(sums, [_TERMS + len(_PAIRS)])
        values = across / ONE + _cluster_products(by_cluster.reshape(-1, _TERMS).T / ONE, measure, limits)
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
