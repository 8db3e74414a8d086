"""A quick look for confounding that a site's fitted models have missed, before any search for it.

Any rule of a site's own leaves a pair of steps whose product predicts both models' residuals. All such pairs
are summed in one product of matrices, which costs a tenth of a stage of the search.

The constants are judgements. journal/fast-fits.md measures how well the screen tells sites apart.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.exact import features as exact
from fedeffect.exact.features import FULL_SCALE, Shape
from fedeffect.exact.maths import Floats, total
from fedeffect.learner.site.fit_sample import BLOCK_ROWS
from fedeffect.learner.site.likelihood import weigh
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.learner.linear import Features
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.terms import Atom, Term, column

_CUTS = (-0.8, 0.0, 0.8)  # in standard deviations
_MOST_STEPS, _PAIRS = 95, 8
_ROWS = 4 * BLOCK_ROWS  # at a time
_LEAST_PATIENTS = 30  # added to each pair's variance, so that a few rare events cannot stand out


def screen_residuals(predictor: Predictor, cohort: Cohort, stop: int) -> float:
    """The mean, over the few strongest pairs, of the product of the two models' score statistics."""
    leading = cohort.read(0, _ROWS)
    fmap = predictor.design.columns.compile([(), *_steps(predictor, leading)])
    first = fmap.features(leading.codes)
    centres = np.append(0, first[1:].sum(axis=1) // first.shape[1]).astype(np.int8)[:, None]
    squares = (np.square(first - centres, dtype=np.int16) // FULL_SCALE).astype(np.int8)

    def sums(start: int) -> tuple[NDArray[np.int64], Floats]:
        rows = cohort.read(start, min(start + _ROWS, stop))
        steps, residuals = fmap.features(rows.codes) - centres, _residuals(predictor, rows)
        return np.array([_products(weigh(steps, row), steps) for row in residuals]), total(
            residuals * residuals
        )

    scores, noise = map(sum, zip(*blocks.each(sums, range(0, stop, _ROWS), cohort.workspace), strict=True))
    spread = _products(squares, squares) / first.shape[1] + _LEAST_PATIENTS * FULL_SCALE**2 / stop
    treatment, outcome = np.divide(scores, FULL_SCALE * np.sqrt(spread * np.reshape(noise, (2, 1, 1)) + 1))
    return float(total(np.sort(np.tril(np.abs(treatment * outcome), -1), axis=None)[-_PAIRS:])) / _PAIRS


def _products(left: Features, right: Features) -> NDArray[np.int64]:
    sums = np.zeros((len(left), len(right)), np.int64)
    exact.curvature(left, right, sums)
    return sums


def _residuals(predictor: Predictor, rows: ModelRows) -> Floats:
    """The treatment's and the outcome's, within 1 of zero."""
    means, (treatment, outcome) = predictor.predict(rows).means, predictor.models[:2]
    control, treated = means[outcome.name]
    errors = (
        rows.labels[:2] - [means[treatment.name], np.where(rows.treated, treated, control)]
    ) * rows.known[:2]
    return (errors * [[1.0], [1.0 if outcome.link == "logistic" else 0.25]]).clip(-1, 1)


def _steps(predictor: Predictor, rows: ModelRows) -> list[Term]:
    """Steps in each number, and each flag. A wide study keeps those most related to the fitted predictors."""
    columns = predictor.design.columns
    steps: list[Term] = [
        (Atom(column(index), Shape.RAMP, round(cut * CODE_UNIT), 1),)
        for index in range(columns.numbers)
        for cut in _CUTS
    ]
    steps += [(columns.linear(index),) for index in range(columns.numbers, columns.treatment)]
    if len(steps) <= _MOST_STEPS:
        return steps
    fitted = predictor.guiding(rows)
    fitted -= total(fitted)[:, None] / len(rows.lots)
    whole = np.rint(np.vstack([fitted.clip(-15, 15) * 2048, np.ones(len(rows.lots))])).astype(np.int16)
    *covariances, counts = columns.compile(steps).accumulate(rows.codes, whole) / FULL_SCALE
    worth = total(np.square(covariances), axis=0) / (counts * (len(rows.lots) - counts) + 1)
    return [steps[at] for at in np.argsort(-worth, kind="stable")[:_MOST_STEPS]]
