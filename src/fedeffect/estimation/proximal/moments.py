"""The moments from which both bridges follow, summed exactly over a site's leading rows.

Arm a's rows are weighted by the odds of the other arm, since its bridges matter only for the patients
who were not in it.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np

from fedeffect.estimation.cohort.encoded import Block, EncodedCohort
from fedeffect.estimation.proximal.terms import Expansion, Layout
from fedeffect.estimation.score.fixed import Integers, add_up, fixed, product, totals
from fedeffect.exact.linalg import matmul, matvec, transpose
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.program import ONE

FOLDS = 12
_BLOCK_ROWS, _LEAST_ARM_ROWS = 8192, 8192
_UNIT = 1024
_WIDEST_GAP = 6.0


@dataclass(frozen=True)
class Moments:
    """Means, each with the number of plain rows that would give it as precisely. Leading axes are free."""

    gram: Floats  # (..., terms, terms): the mean product of two terms
    gram_rows: Floats
    gap: Floats  # (..., terms): the other arm's mean of a term, less this arm's
    gap_rows: Floats


@dataclass(frozen=True)
class SiteMoments:
    whole: Moments  # by arm
    held_out: Moments  # by fold and arm, from the other folds' rows
    centres: Floats  # (2, terms): taken from each term before it is weighted
    pairs: Floats  # (2, 1 + measures, 1 + measures): the correction for values that are blank together
    even: Floats  # the linear terms' mean products over both arms, with no weights
    even_rows: float


def leading_blocks(cohort: EncodedCohort, rows: int) -> Iterator[Block]:
    """So many rows, and more only while an arm is scarce among them."""
    wanted = np.minimum(cohort.census.rows, _LEAST_ARM_ROWS)
    for start in range(0, cohort.rows, _BLOCK_ROWS):
        if start >= rows and (wanted <= 0).all():
            return
        cohort.checkpoint()
        yield (block := cohort.block(start, start + _BLOCK_ROWS))
        wanted -= np.bincount(block.treated, minlength=2)


def site_moments(expansion: Expansion, cohort: EncodedCohort, rows: int) -> SiteMoments:
    layout = expansion.layout
    by_fold = add_up(_sums(expansion, block) for block in leading_blocks(cohort, rows))
    whole = {name: total(sums, 0) for name, sums in by_fold.items()}
    weights = np.maximum(whole["gram"][:, : layout.linear, : layout.linear] / _UNIT**2, 1e-9)
    odds, means = whole["counts"][:, 0, None] / ONE, whole["own"][:, : layout.linear] / ONE
    pairs = np.clip(
        means[:, :, None] * means[:, None] / np.maximum(odds[..., None], 1e-9) / weights, 0.0, 2.0
    )
    centres = whole["own"][:, layout.linear :] / ONE / np.maximum(means[:, layout.owner], 1e-9)
    centres *= layout.kind > 0  # the models have centred the linear terms, and from more rows
    others = {name: whole[name] - sums for name, sums in by_fold.items()}
    means_of = partial(_means, layout, centres=centres, pairs=pairs)
    patients, counted = total(whole["counts"][:, 2:], 0) / ONE
    even = whole["even"] * _across_sides(layout, pairs)[:, : layout.linear, : layout.linear]
    even = total(even, 0) / (_UNIT**2 * counted)
    return SiteMoments(means_of(whole), means_of(others), centres, pairs, even, float(patients))


def _across_sides(layout: Layout, pairs: Floats) -> Floats:
    """(2, terms, terms): `pairs` for an instrument times anything else, and otherwise 1."""
    instrument = np.isin(np.arange(layout.size), layout.instruments)
    return np.where(instrument[:, None] != instrument, pairs[:, layout.owner[:, None], layout.owner], 1.0)


def _products(values: Floats) -> Integers:
    whole = np.rint(np.clip(values, -1e6, 1e6) * _UNIT)
    return product(whole, whole, float(np.abs(whole).max(initial=1.0)))


def _sums(expansion: Expansion, block: Block) -> dict[str, Integers]:
    """By fold and arm. The weights for blanks stand before the terms, which can then be centred later."""
    rows, found = expansion(block, expansion.means(block), expansion.layout.kinds), []
    for fold in range(FOLDS):
        for arm in (0, 1):
            inside = block.lots % FOLDS == fold
            own, other = (np.flatnonzero(inside & (block.treated == which)) for which in (arm, 1 - arm))
            mine, theirs = (
                np.vstack([weights, rows.terms[arm].take(at, 1) * weights[expansion.layout.owner]])
                for at, weights in ((at, rows.weights.take(at, 1)) for at in (own, other))
            )
            odds = rows.inverse[arm, own] - 1
            counts = totals(fixed(np.array([odds, odds * odds, block.first[own], np.ones(len(own))])))
            found.append(
                {
                    "gram": _products(mine * np.sqrt(odds)),
                    "even": _products(mine[len(rows.weights) : 2 * len(rows.weights)]),
                    "own": totals(fixed(mine * odds)),
                    "other": totals(fixed(theirs)),
                    "counts": counts,
                }
            )
    return {
        name: np.array([[found[2 * f + a][name] for a in (0, 1)] for f in range(FOLDS)]) for name in found[0]
    }


def _means(layout: Layout, sums: dict[str, Floats], centres: Floats, pairs: Floats) -> Moments:
    odds, squares, patients, rows = np.moveaxis(np.maximum(sums["counts"] / ONE, 1e-6), -1, 0)
    centring = np.concatenate(
        [-centres[..., None] * np.eye(layout.linear)[layout.owner], np.tile(np.eye(layout.size), (2, 1, 1))],
        -1,
    )
    gram = matmul(matmul(centring, sums["gram"]), transpose(centring)) / (_UNIT**2 * odds[..., None, None])
    gram *= _across_sides(layout, pairs)
    gap = matvec(centring, sums["other"] - sums["own"]) / (ONE * odds[..., None])
    gap = np.clip(gap, -_WIDEST_GAP, _WIDEST_GAP)  # it is unbounded where the other folds lack an arm
    effective = np.minimum(odds * odds / squares, rows) * np.minimum(patients / rows, 1.0)
    return Moments(gram, effective, gap, 1 / (1 / effective + 1 / patients[..., ::-1]))
