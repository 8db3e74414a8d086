"""Each site finishes the shared propensity model on its own rows, where there is no noise.

The shared fit is its prior, which is as wide as the noise and the steps that the site missed have left it. So
its patients move the score about as far as they would in an exact fit of all the rows, and a code that only a
late site uses is adjusted for. None of this leaves the site. journal/finishing-the-score.md has the trials.
"""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.pages import PAGE_ROWS, pages
from fedeffect.learner.site.passes import Sample
from fedeffect.learner.site.sparse.flags import StoredFlags
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.learner.site.sparse.own_lines import OwnLines, own_columns
from fedeffect.learner.site.sparse.scores import Scored
from fedeffect.learner.site.sparse.targets import plain_target
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.learner.regressions import TREATMENT, Problem
from fedeffect.messages.learner.sparse.columns import Histories
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT, SHARE_UNIT
from fedeffect.study.conditions import Mask

_LEAST_PATIENTS, _MOST_CELLS = 11, 1 << 15  # of the cells that the site adds to the network's
_ROWS_EACH = 16  # for each flag that it adds to the model, at least
_SURE = 3.5  # a z score
_REPEATS = 2.0
_LEAST_PRECISION = 4.0  # of the prior on a flag that the network has not seen
_NEGLIGIBLE = 0.01  # the noise's share of the score's variance
_NEWTON_STEPS, _CONJUGATE_STEPS = 2, 6
_SETTLED = 0.002  # of the first gradient's chi-squared
_STRAIGHT = 0.2  # log odds, over which the loss is as good as a parabola
_ONE = 2.0**20  # values are rounded to one part in this, so that their sums are exact
_TINY = 1e-12


def with_own_steps(
    scored: Scored, model: SparseModel, source: CohortHistory, problem: Problem, site: str
) -> Scored:
    """The cohort, with its score for treatment moved. `problem` is the sparse stage's."""
    missed, was_counted = 1 - model.heard.get(site, 0.0), site in model.counted
    if was_counted and not missed and model.of_noise < _NEGLIGIBLE:
        return scored

    def moved() -> Shorts:
        histories, steps, mean = _steps(scored, model, source, problem, missed, was_counted)
        moves, scores = row_sums_of(source.flags(histories), steps), scored.scores.copy()
        moves = (moves - mean) * (~source.prior(0, len(moves)) if model.of_prior else 1.0)
        codes = scores[TREATMENT] + moves * CODE_UNIT / model.scales[TREATMENT]
        scores[TREATMENT] = np.rint(codes).clip(-CODE_LIMIT, CODE_LIMIT)
        return scores

    return replace(scored, scores=source.recall(model.message() | Message({"own steps": site}), moved))


def _steps(
    scored: Scored,
    model: SparseModel,
    source: CohortHistory,
    problem: Problem,
    missed: float,
    was_counted: bool,
) -> tuple[Histories, Floats, float]:
    """The site's flags, each one's step, and the mean of the patients' moves."""
    page = pages(source.cohort, problem, PAGE_ROWS)[0]
    histories = model.histories if was_counted else _with_own_flags(model.histories, source, page.rows)
    shares, is_chosen, errors = _known(model, histories)
    score, breadth = (
        scored.scores[[TREATMENT, -1], : page.rows] * model.scales[[TREATMENT, -1], None] / CODE_UNIT
    )
    lines = _lines(Sample.of(page, problem), problem, score, breadth, source.at_risk(0, page.rows))

    design = source.flags(histories).of_rows(0, page.rows)
    residuals, weights = _errors(lines, score)
    gradient, curvature = column_sums_of(design, np.array([residuals, weights]))
    curvature *= 1 - curvature / total(weights)
    # At this site's size, such a penalty lets chance bring in as large a share of the flags as it did there.
    penalty = model.penalty * math.sqrt(total(weights) / max(model.information, 1.0))
    strengths = np.square(gradient) / (curvature + 1) * (np.abs(gradient) > penalty)
    strongest = np.argsort(-strengths * ~is_chosen, kind="stable")[: page.rows // _ROWS_EACH]
    is_chosen[strongest[strengths[strongest] > 0]] = True
    # The prior takes flags to be unrelated, though most repeat another. That matters most at a small site.
    repeats = _REPEATS * model.information / (model.information + total(weights))
    unheard = is_chosen * np.where((shares > 0) | was_counted, missed, 1.0)
    variances = unheard / (repeats * model.information * shares * (1 - shares) + _LEAST_PRECISION)
    variances += errors * errors
    precisions = 1 / (variances + _TINY)

    steps = np.zeros(histories.width)
    scaling = (variances > 0) / (curvature + precisions)
    enough = _SETTLED * float(linalg.dot(gradient, scaling * gradient))
    for _ in range(_NEWTON_STEPS):
        steps += newton_step(design, weights, precisions, gradient, scaling, enough)
        moves = row_sums_of(design, steps)
        if total(np.square(moves - total(moves) / len(moves))) < _STRAIGHT * _STRAIGHT * len(moves):
            break
        residuals, weights = _errors(lines, score + moves)
        gradient = column_sums_of(design, residuals) - precisions * steps
    return histories, steps, float(total(moves)) / len(moves)


def _with_own_flags(shared: Histories, source: CohortHistory, rows: int) -> Histories:
    patients, _ = source.history.patients(source.table_rows(0, rows), shared.bits)
    commonest = np.argsort(-patients, kind="stable")[:_MOST_CELLS]
    listed = np.union1d(shared.listed, commonest[patients[commonest] >= _LEAST_PATIENTS])
    return replace(shared, listed=listed.astype(np.int32))


def _known(model: SparseModel, histories: Histories) -> tuple[Floats, NDArray[np.bool_], Floats]:
    """For each of the site's flags: the network's share, whether its model has it, and the noise in that."""
    shared = model.histories
    cells = np.searchsorted(histories.listed, shared.listed)
    places = np.add.outer(cells * shared.windows, range(shared.windows)).ravel()
    (shares, errors), is_chosen = np.zeros((2, histories.width)), np.zeros(histories.width, bool)
    shares[places[model.checked]] = model.shares * SHARE_UNIT
    is_chosen[places] = model.coefficients[TREATMENT] != 0
    errors[is_chosen] = model.errors[1] * COEFFICIENT_UNIT
    return shares, is_chosen, errors


def _lines(sample: Sample, problem: Problem, score: Floats, breadth: Floats, at_risk: Mask) -> OwnLines:
    """A site that clearly chooses treatment the other way round fits the chance of being a control."""
    target, columns = (
        plain_target(np.ones_like(at_risk), sample.labels[TREATMENT]),
        own_columns(sample, problem, breadth),
    )
    lines = OwnLines.of(columns, target, floats(at_risk & (sample.worth[TREATMENT] > 0)))
    terms = _errors(lines, 0 * score)[0] * (score - total(score) / len(score))
    if total(terms) < -_SURE * math.sqrt(total(terms * terms)):
        return replace(lines, regression=lines.regression._replace(labels=1 - target.labels))
    return lines


def _errors(lines: OwnLines, score: Floats) -> tuple[Floats, Floats]:
    """Each row's residual and weight."""
    chances, worth = lines.chances(score), lines.regression.worth
    return worth * (lines.regression.labels - chances), worth * chances * (1 - chances) + _TINY


def row_sums_of(design: StoredFlags, coefficients: Floats) -> Floats:
    return design.row_sums(np.rint(coefficients * _ONE).astype(np.int64)) / _ONE


def column_sums_of(design: StoredFlags, values: Floats) -> Floats:
    return design.column_sums(np.rint(values * _ONE)) / _ONE


def newton_step(
    design: StoredFlags, weights: Floats, precisions: Floats, gradient: Floats, scaling: Floats, enough: float
) -> Floats:
    """A Newton step by conjugate gradients, with the intercept free. A flag with no `scaling` stays still."""
    step, direction = np.zeros_like(gradient), scaling * gradient
    size = linalg.dot(gradient, direction)
    for _ in range(_CONJUGATE_STEPS):
        if size <= enough:
            break
        moves = row_sums_of(design, direction)
        moves -= linalg.dot(weights, moves) / total(weights)
        curved = column_sums_of(design, weights * moves) + precisions * direction
        length = size / max(float(linalg.dot(direction, curved)), _TINY)
        step, gradient = step + length * direction, gradient - length * curved
        before, size = size, linalg.dot(gradient, scaling * gradient)
        direction = scaling * gradient + size / max(float(before), _TINY) * direction
    return step
