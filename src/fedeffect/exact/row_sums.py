"""Sums over rows that no order can change, since each row's term is first rounded to a whole number.

journal/precision-of-sums.md has the bounds on rounding and overflow.
"""

from itertools import combinations_with_replacement

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.maths import Floats
from fedeffect.exact.rows import Shorts
from fedeffect.exact.tracing import Traced

ONE = 2.0**20
"""The steps in one patient, for a sum that counts patients."""
FULL = 2.0**36
"""The steps in the most that a patient can add to a weighted sum.

Rounding 2^26 rows then moves the sum by at most a thousandth of that, and 2^27 patients cannot overflow it.
"""

TERMS = 6
PAIRS = (*combinations_with_replacement(range(4), 2), (4, 4), (5, 5))
"""Of the terms in `moments`."""

Whole = NDArray[np.int64]
Flags = NDArray[np.bool_]


def steps_within(most: Floats | float) -> Floats:
    """The steps in one unit, if no term passes `most`. They are a power of two, so scaling is exact."""
    return np.ldexp(FULL, -np.frexp(most)[1])


def rounded(values: Floats | float, steps: Floats | float = ONE) -> Floats:
    """In whole steps, still held as floats."""
    return np.rint(np.multiply(values, steps))


def summed(whole_values: Floats) -> Whole:
    """Along the last axis."""
    return whole_values.astype(np.int64).sum(axis=-1)


def masked_sums(masks: Flags, values: Floats) -> Whole:
    """For each mask along the last axis, the sum of the rounded values where it holds."""
    if isinstance(values, Traced) or not (native.kernels and len(values)):
        return summed(masks * rounded(values))
    sums = np.empty(masks.shape[:-1], np.int64)
    native.kernels.masked_sums(*native.dense(masks.reshape(-1, len(values)), values), sums.reshape(-1))
    return sums


def ratio_terms(
    treated: Flags, members: Floats, means: Floats, own: tuple[Floats, Floats, Floats], steps: Floats
) -> Floats:
    """(TERMS, rows), each in its `steps`: a denominator in each arm, then a numerator, and then a weight.

    A row adds `own` to those three in its own arm. To both arms' it adds `members`, and those times `means`.
    """
    arms = np.stack([~treated, treated])
    terms = np.vstack([members + arms * own[0], members * means + arms * own[1], arms * own[2]])
    return rounded(terms, steps[:, None])


def with_products(terms: Floats) -> Whole:
    """The sums of the terms, and then of their `PAIRS`' products."""
    products = [summed(np.rint(terms[i] / FULL * terms[j])) for i, j in PAIRS]
    return np.concatenate([summed(terms), products])


def product_steps(steps: Floats) -> Floats:
    """The steps in one unit of each sum that `with_products` gives."""
    return np.append(steps, [steps[i] * steps[j] / FULL for i, j in PAIRS])


def moments(
    first: Flags,
    treated: Flags,
    members: Floats,
    means: Floats,
    own: tuple[Floats, Floats, Floats],
    steps: Floats,
) -> Whole:
    """`with_products` of the `ratio_terms`, once those are added up from each `first` row to the next."""
    if native.kernels:
        sums = np.zeros(TERMS + len(PAIRS), np.int64)
        native.kernels.moments(*native.dense(first, treated, members, means, *own, steps), sums)
        return sums
    terms = ratio_terms(treated, members, means, own, steps)
    return with_products(terms if first.all() else np.add.reduceat(terms, np.flatnonzero(first), axis=1))


def binned_sums(
    bins: Shorts, treated: Flags, weights: Floats, shares: Floats, limits: Floats, values: Whole
) -> Whole:
    """(2, arms, terms): each arm's sums of two weights times the `values`, (terms, bins), of each row's bin.

    A weight is first held within the row's share of the `limits`, (arms, bins), and rounded.
    """
    if native.kernels:
        sums = np.zeros((2, 2, len(values)), np.int64)
        native.kernels.binned_sums(*native.dense(bins, treated, weights, shares, limits, values), sums)
        return sums
    cells = bins + limits.shape[1] * treated.astype(np.intp)
    most = limits.ravel()[cells] * shares
    by_cell = [np.bincount(cells, each, limits.size) for each in rounded(weights.clip(-most, most))]
    return np.array(by_cell, np.int64).reshape(2, *limits.shape) @ values.T


def exposures(
    treated: Flags,
    weights: Floats,
    times: Floats,
    factors: tuple[Floats, NDArray[np.intp], Floats],
    edges: Floats,
    rates: Floats,
    steps: Floats,
) -> tuple[Whole, Floats]:
    """The weighted share of each interval that rows last: each arm's sums in its `steps`, and each row's
    total by `rates`.

    A row's weight in an interval has a further factor. Those are a table, (intervals, columns); each row's
    column in it; and the most that each row's may be.
    """
    table, columns, most = factors
    paces = 1 / np.diff(edges)
    if native.kernels:
        sums = np.zeros((2, len(rates)), np.int64)
        totals = np.zeros(len(times))
        given = treated, weights, times, table, columns, most, edges[:-1], paces, rates, steps
        native.kernels.exposures(*native.dense(*given), sums, totals)
        return sums, totals
    spent = np.clip((times - edges[:-1, None]) * paces[:, None], 0.0, 1.0)
    weighted = weights * np.minimum(table[:, columns], most) * spent
    sums = summed(
        np.stack([~treated, treated])[:, None] * rounded(weighted, np.where(treated, steps[1], steps[0]))
    )
    return sums, np.add.accumulate(weighted * rates[:, None])[-1] + 0.0
