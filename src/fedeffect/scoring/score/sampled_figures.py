"""Figures that need only a sample. They are taken on a site's leading rows, which are a random sample."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any, TypeVar

import numpy as np

from fedeffect.cohort.model_rows import dense_fields
from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.program import ONE
from fedeffect.exact.whole import gram
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score import off_basis_grids
from fedeffect.messages.score.balance_terms import BINS, LEADING_ROWS
from fedeffect.messages.score.basis import LARGEST, UNIT
from fedeffect.scoring.score import off_basis
from fedeffect.scoring.score.fixed_point import fixed, product, totals
from fedeffect.scoring.score.row_sums import Scored
from fedeffect.scoring.score.survey import Survey
from fedeffect.study.conditions import Mask

_MOST_RELATIVE_VARIANCE = 64.0  # a cap in `_variance_shape`, so that no few rows dominate; a judgement
_GRAM_LIMIT = 2047  # the largest value that `gram` takes

Rowwise = TypeVar("Rowwise", Block, Scored)

_MOST_ALONE = 5  # a judgement


def kept(block: Block, scored: Scored, request: ScoreRequest) -> tuple[Block, Scored]:
    """The block with only the basis's covariates, to save memory until `measure` runs."""
    return replace(block, codes=block.codes[request.basis.covariates], plain=block.plain[:0].copy()), scored


def _joined(parts: Sequence[Rowwise]) -> Rowwise:
    joined: dict[str, Any] = {}
    for name in dense_fields(parts[0]):
        joined[name] = np.concatenate([getattr(part, name) for part in parts], -1)[..., :LEADING_ROWS]
    return type(parts[0])(**joined)


def measure(
    request: ScoreRequest, survey: Survey, rows: int, parts: Sequence[tuple[Block, Scored]]
) -> dict[str, Floats]:
    block, scored = _joined([block for block, _ in parts]), _joined([scored for _, scored in parts])
    bins = np.minimum((scored.propensity * BINS).astype(np.intp), BINS - 1)
    cells = bins + BINS * block.treated
    own = cells if block.first.all() else np.unique(2 * BINS * np.cumsum(block.first) + cells) % (2 * BINS)
    counts, patients = (np.bincount(each, minlength=2 * BINS).reshape(2, -1) for each in (cells, own))
    found: dict[str, Floats] = {
        "histogram": counts.astype(np.float64) * (rows / len(bins)),
        "patients in bins": patients.astype(np.float64),
        "variance": _variance_shape(scored),
        "squares": _mix_by_squares(scored, block.first),
    }
    if request.basis.by_arm:
        arms = (~block.treated, block.treated)
        found["regressions"] = np.array([_regression(scored, block, arm & block.known) for arm in arms])
    if off_basis_grids.grids(request):
        found["off_basis"] = off_basis.measure(request, block, scored.psi, scored.effect, survey.levelled)
    return found


def _variance_shape(scored: Scored) -> Floats:
    """The sum of psi psi' v, up to a factor, for the variance v that the models expect of a row's score."""
    usual = float(total(scored.variance)) / len(scored.variance)
    roots = np.sqrt(np.minimum(scored.variance / max(usual, 1e-300), _MOST_RELATIVE_VARIANCE)).astype(
        np.float32
    )
    rooted = np.empty_like(scored.psi)
    for row, column in zip(rooted, scored.psi, strict=True):
        row[:] = np.rint(np.clip(column * (roots / 2), -_GRAM_LIMIT, _GRAM_LIMIT))
    return gram(rooted).astype(np.float64)


def _mix_by_squares(scored: Scored, first: Mask) -> Floats:
    """The mean of psi with rows weighted by their part in the scores' variance, less its plain mean.

    A row's part is its centred score times its patient's total of those. None counts for more than
    the `_MOST_ALONE`th largest, since the noise would not hide which flags an extreme patient has.
    """
    rows, patient = len(first), np.cumsum(first)
    centred = scored.effect - float(total(scored.effect)) / rows
    squares = centred * np.bincount(patient, centred)[patient]
    most = np.sort(np.abs(squares))[-min(_MOST_ALONE, rows)]
    squares = np.clip(squares, -most, most)
    if (usual := float(total(squares)) / rows) < 1e-12:
        return np.zeros(len(scored.psi))
    sums = product(scored.psi, fixed(squares[None] / usual - 1), LARGEST)[:, 0]
    return sums.astype(np.float64) / (UNIT * ONE * rows)


def _regression(scored: Scored, block: Block, rows: Mask) -> Floats:
    """Sum of z z' over these rows, with z = (psi, Y)."""
    psi, outcome = scored.psi[:, rows], block.outcome[rows]
    upper = product(psi, fixed(np.vstack([psi / UNIT, outcome])), LARGEST)
    whole = np.vstack([upper, np.r_[upper[:, -1], UNIT * totals(fixed(outcome[None] * outcome))]])
    return whole.astype(np.float64) / (UNIT * ONE)
