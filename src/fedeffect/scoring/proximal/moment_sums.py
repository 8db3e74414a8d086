"""The moments from which both bridges follow, summed exactly over a site's leading rows.

Arm a's rows are weighted by the odds of the other arm, since its bridges matter only for the patients
who were not in it.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import pairwise, starmap

import numpy as np

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.rows import Block
from fedeffect.exact.linalg import matmul, matvec, transpose
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.tracing import Outputs
from fedeffect.messages.proximal.bridges import BridgeMoments
from fedeffect.messages.proximal.terms import TermLayout
from fedeffect.scoring.proximal.expansion import TermExpansion
from fedeffect.scoring.score.fixed_point import add_up
from fedeffect.scoring.score.scores import Means, in_own_arm
from fedeffect.scoring.score.traced import BlockFunction, row_inputs

# The sizes and limits are judgements, but for the units, which keep the sums exact.
FOLDS = 12  # it divides LOTS. Many folds cost little, since each one's moments are a subtraction
_BLOCK_ROWS, _LEAST_ARM_ROWS = 8192, 8192
_UNIT, _ONE = 1024, 2.0**20
_LARGEST_FACTOR, _LARGEST_TERM = 1000.0, 1e6  # so that a block's sums stay under 2^53
_WIDEST_GAP = 6.0  # standard deviations


@dataclass(frozen=True)
class SiteMoments:
    whole: BridgeMoments  # by arm
    held_out: BridgeMoments  # by fold and arm, from the other folds' rows
    centres: Floats  # (2, terms): taken from each term before it is weighted
    pairs: Floats  # (2, 1 + measures, 1 + measures): the correction for values that are blank together
    even: Floats  # the linear terms' mean products over both arms, with no weights
    even_rows: float


def leading_blocks(cohort: EncodedCohort, rows: int) -> Iterator[Block]:
    """The first `rows` rows, and more only while an arm is scarce among them."""
    wanted = np.minimum(cohort.census.rows, _LEAST_ARM_ROWS)
    for start in range(0, cohort.rows, _BLOCK_ROWS):
        if start >= rows and (wanted <= 0).all():
            return
        cohort.checkpoint()
        yield (block := cohort.block(start, start + _BLOCK_ROWS))
        wanted -= np.bincount(block.treated, minlength=2)


def site_moments(expansion: TermExpansion, cohort: EncodedCohort, rows: int) -> SiteMoments:
    layout, traced = (
        expansion.layout,
        BlockFunction(lambda block, means, _: _row_terms(expansion, block, means)),
    )
    by_fold = add_up(_sums(traced, block, expansion.means(block)) for block in leading_blocks(cohort, rows))
    whole = {name: total(sums, 0) for name, sums in by_fold.items()}
    weights = np.maximum(whole["gram"][:, : layout.linear, : layout.linear] / _UNIT**2, 1e-9)
    odds, means = whole["counts"][:, 0, None] / _ONE, whole["own"][:, : layout.linear] / _ONE
    pairs = np.clip(
        means[:, :, None] * means[:, None] / np.maximum(odds[..., None], 1e-9) / weights, 0.0, 2.0
    )
    centres = whole["own"][:, layout.linear :] / _ONE / np.maximum(means[:, layout.owner], 1e-9)
    centres *= layout.kind > 0  # the models have centred the linear terms, and from more rows
    others = {name: whole[name] - sums for name, sums in by_fold.items()}
    means_of = partial(_means, layout, centres=centres, pairs=pairs)
    patients, counted = total(whole["counts"][:, 2:], 0) / _ONE
    even = whole["even"] * _across_sides(layout, pairs)[:, : layout.linear, : layout.linear]
    even = total(even, 0) / (_UNIT**2 * counted)
    return SiteMoments(means_of(whole), means_of(others), centres, pairs, even, float(patients))


def _across_sides(layout: TermLayout, pairs: Floats) -> Floats:
    """(2, terms, terms): `pairs` for an instrument times anything else, and otherwise 1."""
    instrument = np.isin(np.arange(layout.size), layout.instruments)
    return np.where(instrument[:, None] != instrument, pairs[:, layout.owner[:, None], layout.owner], 1.0)


def _whole(values: Floats, unit: float, most: float) -> Floats:
    return np.rint(np.clip(values, -most, most) * unit)


def _row_terms(expansion: TermExpansion, block: Block, means: Means) -> Outputs:
    """What each row adds to the moments. This code is traced.

    The weights for blanks are stacked above the terms, so that the terms can be centred after they are
    summed.
    """
    rows, treated = expansion(block, means, expansion.layout.kinds), block.treated
    weighted = rows.terms * rows.weights[expansion.layout.owner]
    mine, theirs = (np.vstack([rows.weights, in_own_arm(weighted, arm)]) for arm in (treated, ~treated))
    odds = in_own_arm(rows.inverse, treated) - 1
    kept = {
        "gram": _whole(mine * np.sqrt(odds), _UNIT, _LARGEST_FACTOR),
        "even": _whole(mine[len(rows.weights) : 2 * len(rows.weights)], _UNIT, _LARGEST_FACTOR),
        "own": _whole(mine * odds, _ONE, _LARGEST_TERM),
        "other": _whole(theirs, _ONE, _LARGEST_TERM),
        "odds": odds,
    }
    return Outputs({}, kept, {})


def _sums(traced: BlockFunction, block: Block, means: Means) -> dict[str, Floats]:
    """By fold and arm. All but the counts are sums of whole numbers that cannot round, in whatever order."""
    cell = 2 * (block.lots % FOLDS) + block.treated
    order = np.argsort(cell, kind="stable")
    kept = traced({name: values.take(order, -1) for name, values in row_inputs(block, means).items()}).kept
    counts = np.array([kept["odds"], np.square(kept["odds"]), block.first[order], np.ones(len(order))]) * _ONE
    cells = list(starmap(slice, pairwise(cell[order].searchsorted(np.arange(2 * FOLDS + 1)))))
    found = {
        name: [kept[name][:, rows] @ kept[name][:, rows].T + 0.0 for rows in cells]
        for name in ("gram", "even")
    }
    found |= {name: [kept[name][:, rows].sum(1) + 0.0 for rows in cells] for name in ("own", "other")}
    found["counts"] = [total(counts[:, rows]) for rows in cells]
    sums = {name: np.array(parts).reshape(FOLDS, 2, *parts[0].shape) for name, parts in found.items()}
    return sums | {"other": sums["other"][:, ::-1]}


def _means(layout: TermLayout, sums: dict[str, Floats], centres: Floats, pairs: Floats) -> BridgeMoments:
    odds, squares, patients, rows = np.moveaxis(np.maximum(sums["counts"] / _ONE, 1e-6), -1, 0)
    centring = np.concatenate(
        [-centres[..., None] * np.eye(layout.linear)[layout.owner], np.tile(np.eye(layout.size), (2, 1, 1))],
        -1,
    )
    gram = matmul(matmul(centring, sums["gram"]), transpose(centring)) / (_UNIT**2 * odds[..., None, None])
    gram *= _across_sides(layout, pairs)
    gap = matvec(centring, sums["other"] - sums["own"]) / (_ONE * odds[..., None])
    gap = np.clip(gap, -_WIDEST_GAP, _WIDEST_GAP)  # it is unbounded where the other folds lack an arm
    effective = np.minimum(odds * odds / squares, rows) * np.minimum(patients / rows, 1.0)
    return BridgeMoments(gram, effective, gap, 1 / (1 / effective + 1 / patients[..., ::-1]))
