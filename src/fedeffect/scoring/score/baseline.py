"""A site's exact part of Table 1. It is taken on each arm's leading rows, which are a random sample."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.model_rows import dense_fields
from fedeffect.cohort.rows import Block
from fedeffect.disclosure.decisions import always_enough, are_enough, counted_by
from fedeffect.exact.grids import CELLS, tally
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.cohort.encoding import Category, Codes, Encoding, Number
from fedeffect.messages.learner.problem import CODE_LIMIT
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.balance_terms import LEADING_ROWS
from fedeffect.messages.score.baseline_terms import ColumnTerms, column_terms, sampled_rows, term_count
from fedeffect.scoring.score.scores import in_own_arm, inverse_propensities

_WEIGHT_UNIT = 256  # weights are whole multiples of one part in this, so that their sums are exact
_LEAST_FILLED = 0.99
"""The share filled that a column needs if its encoding has no code for a blank; a judgement."""


def measure(encoding: Encoding, cohort: EncodedCohort, predictor: Predictor) -> Floats:
    """Each term's mean: (before and after weighting, arms, terms).

    Where too few patients have a level, their rows count for no more than those of as many usual patients.
    """
    columns, question, limits = column_terms(encoding), cohort.question, cohort.limits
    starts = np.cumsum([0, *(2 * _bins(terms.column) for terms in columns)]).tolist()
    cells = np.zeros((starts[-1] + CELLS, 2))  # each column's grid begins where the last one's bins end
    rows_each, patients = cohort.rows / cohort.census.eligible_patients, np.zeros(starts[-1])
    for block, places in _sample(cohort, blocks.block_rows(len(columns))) if columns else ():
        propensity = predictor.predict(block.labelled(cohort.models)).means["treatment"]
        inverse = inverse_propensities(propensity, cohort.census)
        weights = np.rint(_WEIGHT_UNIT * in_own_arm(inverse, block.treated))
        for terms, codes, start in zip(columns, block.codes, starts, strict=False):
            bins, size = _bin_of(terms.column, codes), _bins(terms.column)
            strides = np.array([[1, size]], np.int16)
            tally(np.stack([bins, block.treated]), strides, weights, cells[None, start : start + CELLS])
            if rows_each > 1:
                own = np.unique(2 * size * places + size * block.treated + bins) % (2 * size)
                patients[start : start + 2 * size] += np.bincount(own, minlength=2 * size)
    means = np.zeros((2, 2, term_count(encoding)))
    for terms, (start, stop) in zip(columns, pairwise(starts), strict=True):
        histograms = cells[start:stop].T.reshape(2, 2, -1).copy()
        if rows_each > 1:
            counts, about = (
                patients[start:stop].reshape(2, -1),
                (counted_by(question), question.derived or {}),
            )
            is_few = ~are_enough(counts, limits, "Table 1", terms.column.name, about)
            is_few[:, 1:] &= isinstance(terms.column, Category)  # of a number, only the blanks are a level
            kept = np.minimum(counts * np.ceil(rows_each - 0.5) / np.maximum(histograms[0], 1.0), 1.0)
            histograms *= np.where(is_few, kept, 1.0)
        means[..., terms.whole] = (
            total(histograms[:, :, None] * _values(terms)) / total(histograms)[..., None]
        )
    return means


def clustering(cohort: EncodedCohort, limits: Limits) -> Floats:
    """By how much a sample of whole patients varies more than one of rows, at most. That is the mean, over
    rows, of their patient's rows, and leaves out the few patients who have the most."""
    if cohort.rows == cohort.census.eligible_patients:
        return np.ones(1)
    first = cohort.block(0, LEADING_ROWS, ()).first
    sizes = np.sort(np.diff(np.flatnonzero(first), append=len(first)))
    sizes = floats(sizes[: max(len(sizes) - always_enough(limits), 1)])
    return total(sizes * sizes)[None] / total(sizes)


def comparable(encoding: Encoding, cohort: EncodedCohort) -> list[bool]:
    """For each covariate, whether this site's codes stand for the values that the network's do.

    They don't where it has other units or codes, or many blanks for which the encoding has no place.
    """
    return [
        index not in cohort.odd_columns
        and (isinstance(column, Category) or column.typical is not None)
        and (column.blanks or cohort.filled[column.name] >= _LEAST_FILLED)
        for index, column in enumerate(encoding.columns)
    ]


def _sample(cohort: EncodedCohort, length: int) -> Iterator[tuple[Block, NDArray[np.integer]]]:
    """Blocks with each arm's leading rows, until each has as many as `sampled_rows` asks. With each come
    numbers that tell its rows' patients apart."""
    wanted = sampled_rows(floats(cohort.census.rows)).astype(int)
    start = 0
    while wanted.any():
        cohort.checkpoint()
        # After the full blocks, little more than is likely to be needed.
        needed = int(1.1 * max(wanted * cohort.rows / floats(cohort.census.rows))) + 256
        block = cohort.block(start, start + min(length, needed))
        start += len(block.treated)
        places = np.cumsum(block.first.view(np.uint8), dtype=np.int64)
        picked = [np.flatnonzero(block.treated == arm)[: wanted[arm]] for arm in (0, 1)]
        wanted -= [len(rows) for rows in picked]
        if len(rows := np.concatenate(picked)) == len(block.treated):
            yield block, places
        elif len(rows):
            taken: dict[str, Any] = {name: each.take(rows, -1) for name, each in dense_fields(block).items()}
            yield Block(**taken), places[rows]


def _bins(column: Number | Category) -> int:
    return column.size if isinstance(column, Category) else 2 * CODE_LIMIT + 2


def _bin_of(column: Number | Category, codes: Codes) -> Codes:
    """A number's first bin is for a blank."""
    return codes if isinstance(column, Category) else np.maximum(codes, -CODE_LIMIT - 1) + (CODE_LIMIT + 1)


def _values(terms: ColumnTerms) -> Floats:
    """Each term's value in each bin."""
    column, bins = terms.column, np.arange(_bins(terms.column))
    if isinstance(column, Number):
        standard = np.r_[0.0, column.standard_values()]
        return np.array([standard, standard * standard, *[bins == 0] * column.blanks])
    blank = (bins == len(column.labels) - 1) & column.blanks
    places = np.where(blank, len(terms.levels), np.minimum(bins, len(terms.levels) - 1))
    return floats(places == np.arange(len(terms.levels) + column.blanks)[:, None])
