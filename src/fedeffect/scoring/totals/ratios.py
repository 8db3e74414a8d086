"""The sums of a ratio part, which `messages/score/sealed.py` describes."""

import numpy as np
from numpy.typing import NDArray

from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.sums import protection_of
from fedeffect.exact.linalg import matmul, matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.row_sums import PAIRS, TERMS, Whole, moments, product_steps, ratio_terms, with_products
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import Measure
from fedeffect.scoring.totals.steps import Steps
from fedeffect.scoring.totals.weighted import Named, WeightedRows


def ratio_sums(
    kind: str,
    measure: Measure,
    rows: WeightedRows,
    own: tuple[Floats, Floats, Floats],
    modelled: tuple[Floats, Floats] | None = None,
) -> Named:
    """From what `ratio_terms` takes, with `modelled` as its members and means. The results of blocks add up.

    They are the terms' sums and then their products' sums. Clusters may span blocks, so each one's terms
    follow, and the leading products are only those of a patient's rows in different clusters.
    """
    members, means = modelled or (np.zeros(len(rows.first)), np.zeros((2, len(rows.first))))
    steps = Steps.of(measure).of_ratio(kind)
    of_patients = moments(rows.first, rows.treated, members, means, own, steps)
    if rows.clusters is None:
        return {kind: of_patients}
    terms = ratio_terms(rows.treated, members, means, own, steps)
    pairs = rows.patient * (int(rows.clusters.max(initial=0)) + 1) + rows.clusters
    within_both = with_products(_by_group(terms, np.unique(pairs, return_inverse=True)[1]))
    by_cluster = _by_group(terms, rows.clusters)
    return {kind: np.concatenate([of_patients - within_both, by_cluster.T.astype(np.int64).ravel()])}


def _by_group(terms: Floats, groups: NDArray[np.integer]) -> Floats:
    return np.array([np.bincount(groups, term) for term in terms])


def _cluster_products(units: Floats, measure: Measure, limits: Limits) -> Floats:
    """As floats, since a large cluster's square would overflow. The order of clusters is the table's own.

    The noise on the products hides a patient in a cluster of the mean size. A much larger cluster's sums get
    noise of their own before they are multiplied, and its variance is taken off again.
    """
    usual = 2 * measure.cluster_weight
    is_large = (units[-2:] > np.maximum(usual, measure.clip_bound)[:, None]).any(axis=0)
    deviations = np.tile(measure.noise, 3)[:, None] * (is_large * protection_of(limits).noise_scale)
    noise = Noise(limits, b"clusters", units.tobytes(), deviations.tobytes())
    blurred = units.copy()
    blurred[:, is_large] += deviations[:, is_large] * noise.normal((TERMS, int(is_large.sum())))
    variances = total(deviations * deviations)
    products = [total(blurred[i] * blurred[j]) - variances[i] * (i == j) for i, j in PAIRS]
    return np.concatenate([total(units), products])


def ratio_part(kind: str, sums: Whole, centre: float, measure: Measure, limits: Limits) -> Floats:
    """The part's entries, from a site's `ratio_sums`."""
    steps = Steps.of(measure).of_ratio(kind)
    across, by_cluster = np.split(sums, [TERMS + len(PAIRS)])
    values = across / product_steps(steps)
    if measure.plan.rows_in_cluster:
        values += _cluster_products(by_cluster.reshape(-1, TERMS).T / steps[:, None], measure, limits)
    products = np.zeros((TERMS, TERMS))
    for (i, j), value in zip(PAIRS, values[TERMS:], strict=True):
        products[i, j] = products[j, i] = value

    centring = np.eye(4) - centre * np.eye(4, k=-2)
    centred = matmul(matmul(centring, products[:4, :4]), centring.T)
    entries = np.empty(sealed.RATIO_SIZE)
    entries[:4] = matvec(centring, values[:4])
    entries[sealed.PRODUCTS] = [centred[pair] for pair in sealed.PAIRS]
    entries[sealed.DIFFERENCE] = centred[2, 2] + centred[3, 3] - 2 * centred[2, 3]
    entries[sealed.SQUARED_WEIGHTS] = products[4, 4], products[5, 5]
    return entries
