"""A site's sums for Table 1, by way of each covariate's histogram."""

from collections.abc import Iterable, Sequence
from functools import lru_cache

import numpy as np

from fedeffect.cohort.rows import Block
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.score.plan import FURTHEST, ScorePlan
from fedeffect.messages.score.sealed import table_noise, table_reach, weights_noise
from fedeffect.messages.score.table_terms import table_columns, term_count
from fedeffect.messages.sums import COUNT_NOISE
from fedeffect.scoring.totals.weighted import ONE, WeightedRows, Whole, rounded, summed


def table_weights(plan: ScorePlan, rows: WeightedRows) -> Floats:
    """(2, rows): how much each row counts before weighting, and how much weighting adds to that."""
    headline = plan.headline
    most_rows = np.full(2, FURTHEST * COUNT_NOISE * plan.rows_each)
    plain = np.minimum(rows.room(np.ones(len(rows.weights)), most_rows), 1.0) * rows.inside
    control, treated = headline.usual_weight * headline.what.recorded / plan.rows_each
    relative = rows.limited(headline.furthest).weights / np.where(rows.treated, treated, control)
    added = relative - plain
    room = rows.room(np.abs(added), FURTHEST * weights_noise(plan))
    return np.stack([plain, added * np.minimum(room, 1.0)])


@lru_cache(maxsize=2)
def bin_limits(plan: ScorePlan, encoding: Encoding) -> list[Floats]:
    """For each covariate's bins in each arm, the weight at which a patient moves a term as far as she may."""
    furthest = FURTHEST * table_noise(plan)[0]
    limits = []
    for column in table_columns(encoding):
        values = np.maximum(np.abs(column.values(table_reach(plan))), 1 / ONE)
        limits.append((furthest[:, column.terms, None] / values).min(axis=1).ravel())
    return limits


def histograms(encoding: Encoding, block: Block, weights: Floats, limits: Sequence[Floats] = ()) -> Whole:
    """For each row of `weights`: every covariate's bins in each arm, end to end, and then each arm's
    total. `limits` are as `bin_limits` gives them."""
    whole = rounded(weights)
    pieces = []
    patient = np.cumsum(block.first)
    her_rows = np.bincount(patient)[patient]
    heaviest = np.abs(weights * her_rows).max(initial=0.0)
    for at, (column, codes) in enumerate(zip(table_columns(encoding), block.codes, strict=True)):
        cells = column.bins_of(codes) + column.bins * block.treated.astype(np.intp)
        held = whole
        if limits and limits[at].min() < heaviest:
            most = rounded(limits[at][cells] / her_rows)
            held = whole.clip(-most, most)
        pieces.append(np.array([np.bincount(cells, each, 2 * column.bins) for each in held]))
    pieces.append(np.stack([summed(whole[:, ~block.treated]), summed(whole[:, block.treated])], axis=1))
    return np.hstack(pieces).astype(np.int64).T.ravel()


def term_sums(encoding: Encoding, sums: Whole, reach: float, odd: Iterable[int] = ()) -> Floats:
    """(rows of weights, arms, terms), from the sum of some `histograms`.

    The `odd` columns are in other units or codes than the network's, so they count as blank.
    """
    columns = table_columns(encoding)
    cells = (sums / ONE).reshape(sum(2 * column.bins for column in columns) + 2, -1).T
    terms = np.empty((len(cells), 2, term_count(encoding)))
    start = 0
    for column in columns:
        by_arm = cells[:, start : start + 2 * column.bins].reshape(-1, column.bins)
        terms[..., column.terms] = matmul(by_arm, column.values(reach).T).reshape(len(cells), 2, -1)
        start += 2 * column.bins
    terms[..., -1] = cells[:, start:]
    for at in odd:
        terms[..., columns[at].terms] = 0.0
        terms[..., columns[at].terms.stop - 1] = terms[..., -1]
    return terms
