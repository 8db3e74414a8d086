"""A site that missed a round of the sparse stage takes steps of its own from the shared propensity model.

The shared fit is its prior, with the information of the rows that made it. So the site's patients move the
score about as far as they would have in the shared fit, and a code that only it uses is adjusted for in full.
None of this leaves the site. journal/answers-stand.md has the trials.
"""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.pages import PAGE_ROWS, pages
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.sparse.flags import StoredFlags
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.learner.site.sparse.own_lines import OwnLines, own_columns
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.learner.site.sparse.targets import target_of
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.learner.regressions import TREATMENT, Problem
from fedeffect.messages.learner.sparse.columns import Histories
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.learner.sparse.request import SHARE_UNIT

_LEAST_PATIENTS, _MOST_CELLS = 11, 1 << 15  # of the cells that the site adds to the network's
_ROWS_EACH = 16  # for each flag that it adds to the model, at least
_SURE = 3.5  # a z score
_REPEATS = 2.0
_LEAST_PRECISION = 4.0  # of the prior on a flag that the network has not seen
_NEWTON_STEPS, _CONJUGATE_STEPS = 2, 6
_ONE = 2.0**20  # values are rounded to one part in this, so that their sums are exact
_TINY = 1e-12


def with_own_steps(scored: Scored, model: SparseModel, source: CohortHistory, problem: Problem) -> Scored:
    """The cohort, with its score for treatment moved. `problem` is the sparse stage's."""

    def moved() -> Shorts:
        histories, steps, mean = _steps(scored, model, source, problem)
        moves, scores = _row_sums(source.flags(histories), steps), scored.scores.copy()
        codes = scores[TREATMENT] + (moves - mean) * CODE_UNIT / model.scales[TREATMENT]
        scores[TREATMENT] = np.rint(codes).clip(-CODE_LIMIT, CODE_LIMIT)
        return scores

    return replace(scored, scores=source.recall(model.message() | Message({"own steps": True}), moved))


def _steps(
    scored: Scored, model: SparseModel, source: CohortHistory, problem: Problem
) -> tuple[Histories, Floats, float]:
    """The site's flags, each one's step, and the mean of the patients' moves."""
    page = pages(source.cohort, problem, PAGE_ROWS)[0]
    histories, shares, is_selected = _flags(model, source, page.rows)
    score, breadth = (
        scored.scores[[TREATMENT, -1], : page.rows] * model.scales[[TREATMENT, -1], None] / CODE_UNIT
    )
    lines = _lines(Sample.of(page, problem), problem, score, breadth)

    design = source.flags(histories).of_rows(0, page.rows)
    residuals, weights = _errors(lines, score)
    gradient, curvature = _column_sums(design, np.array([residuals, weights]))
    curvature *= 1 - curvature / total(weights)
    # At this site's size, such a penalty lets chance bring in as large a share of the flags as it did there.
    penalty = model.penalty * math.sqrt(total(weights) / max(model.information, 1.0))
    strengths = np.square(gradient) / (curvature + 1) * (np.abs(gradient) > penalty)
    strongest = np.argsort(-strengths * ~is_selected, kind="stable")[: page.rows // _ROWS_EACH]
    is_selected[strongest[strengths[strongest] > 0]] = True
    # The prior takes flags to be unrelated, though most repeat another. That matters most at a small site.
    repeats = _REPEATS * model.information / (model.information + total(weights))
    precisions = repeats * model.information * shares * (1 - shares) + _LEAST_PRECISION

    steps = np.zeros(histories.width)
    for _ in range(_NEWTON_STEPS):
        gradient = _column_sums(design, residuals) - precisions * steps
        steps += _solve(design, weights, precisions, gradient, is_selected / (curvature + precisions))
        moves = _row_sums(design, steps)
        residuals, weights = _errors(lines, score + moves)
    return histories, steps, float(total(moves)) / len(moves)


def _flags(
    model: SparseModel, source: CohortHistory, rows: int
) -> tuple[Histories, Floats, NDArray[np.bool_]]:
    """The network's flags and the site's own, the network's share of each, and whether its model has it."""
    shared = model.histories
    patients = source.patients(0, rows, shared.bits)
    commonest = np.argsort(-patients, kind="stable")[:_MOST_CELLS]
    listed = np.union1d(shared.listed, commonest[patients[commonest] >= _LEAST_PATIENTS])
    histories = replace(shared, listed=listed.astype(np.int32))
    places = np.add.outer(
        np.searchsorted(listed, shared.listed) * shared.windows, range(shared.windows)
    ).ravel()
    shares, is_selected = np.zeros(histories.width), np.zeros(histories.width, bool)
    shares[places[model.checked]] = model.shares * SHARE_UNIT
    is_selected[places] = model.coefficients[TREATMENT] != 0
    return histories, shares, is_selected


def _lines(sample: Sample, problem: Problem, score: Floats, breadth: Floats) -> OwnLines:
    """A site that clearly chooses treatment the other way round fits the chance of being a control."""
    target, columns = target_of(sample, TREATMENT), own_columns(sample, problem, breadth)
    lines = OwnLines.of(columns, target, np.ones(sample.rows))
    terms = _errors(lines, 0 * score)[0] * (score - total(score) / len(score))
    if total(terms) < -_SURE * math.sqrt(total(terms * terms)):
        return replace(lines, regression=lines.regression._replace(labels=1 - target.labels))
    return lines


def _errors(lines: OwnLines, score: Floats) -> tuple[Floats, Floats]:
    """Each row's residual and weight."""
    chances = lines.chances(score)
    return lines.regression.labels - chances, chances * (1 - chances) + _TINY


def _row_sums(design: StoredFlags, coefficients: Floats) -> Floats:
    return design.row_sums(np.rint(coefficients * _ONE).astype(np.int64)) / _ONE


def _column_sums(design: StoredFlags, values: Floats) -> Floats:
    return design.column_sums(np.rint(values * _ONE)) / _ONE


def _solve(
    design: StoredFlags, weights: Floats, precisions: Floats, gradient: Floats, scaling: Floats
) -> Floats:
    """A Newton step by conjugate gradients, with the intercept free. A flag with no `scaling` stays still."""
    step, direction = np.zeros_like(gradient), scaling * gradient
    size = linalg.dot(gradient, direction)
    for _ in range(_CONJUGATE_STEPS):
        moves = _row_sums(design, direction)
        moves -= linalg.dot(weights, moves) / total(weights)
        curved = _column_sums(design, weights * moves) + precisions * direction
        length = size / max(float(linalg.dot(direction, curved)), _TINY)
        step, gradient = step + length * direction, gradient - length * curved
        before, size = size, linalg.dot(gradient, scaling * gradient)
        direction = scaling * gradient + size / max(float(before), _TINY) * direction
    return step
