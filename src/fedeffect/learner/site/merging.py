"""Short versions of the models, for the rows of a large site that no fold was fitted on.

Those rows need no cross-fitting, so they get the mean of the folds, which averages out the noise in which the
folds differ. The weakest terms are then dropped, and the rest refitted, until that has added about as much
error as the averaging removed.

Each dropped term may still confound a little, and all of them the same way. So a random eighth of the rows
keep those terms in the outcome's model, enlarged to match. The score is linear in that model, so its mean is
about as if every row had kept them.

journal/merged-models.md measures _ONE_IN, _GAIN and the limits on what is dropped. The other constants are
judgements.
"""

from dataclasses import replace

import numpy as np

from fedeffect.cohort.model_rows import Cohort
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, curvature
from fedeffect.exact.maths import Floats, total
from fedeffect.learner.site.fit_sample import BLOCK_ROWS
from fedeffect.learner.site.predictor import Fold, Predictor, as_treated
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.plan import fit_rows

_ROWS = 8 * BLOCK_ROWS
_MOST_TERMS = 1500  # more would need more rows, and take longer to factor than to predict

_LEAST_ROWS = 1.4  # times those fitted. With fewer, merging takes longer than it saves
_ONE_IN, _GAIN = 8, 12
"""A gain of 8 restores the mean, and half as much again makes up for the penalties' shrinkage."""
_MOST_LOGITS, _MOST_DEVIATIONS = 0.055, 0.015
"""The most that is dropped from a model, as a root mean square. Enlarged, it adds 0.4% to the variance."""
_STRONG = 2
"""Times those limits. A larger coefficient stays, however rare its term, which may mark a subgroup."""
_WEIGHING = ("treatment", "observed")  # the models whose inverse the score takes


def with_merged(predictor: Predictor, cohort: Cohort) -> Predictor:
    fmap, folds, fitted = predictor.fmap, predictor.folds, fit_rows(predictor.design.plan.problem)
    if cohort.rows <= _LEAST_ROWS * fitted:
        return predictor
    versions = np.array([fold.coefficients for fold in folds])
    mean = total(versions, 0) / len(folds)
    chances = [
        None if tables[0] is None else total(np.array(tables), 0) / len(folds)
        for tables in zip(*(fold.chances for fold in folds), strict=True)
    ]
    # In survival every model bears on the weights, so enlarged terms would be on both sides of the score.
    if len(fmap) > _MOST_TERMS or any(model.name == "censored" for model in predictor.models):
        return replace(predictor, merged=[(fitted, Fold(fmap, mean, chances))])
    moments, departures = _second_moments(predictor, cohort), versions - mean
    noise = total(total(linalg.matmul(departures, moments) * departures), 0) / len(folds)
    most = np.array([_MOST_DEVIATIONS if table is None else _MOST_LOGITS for table in chances])
    kept, short = pruned(moments, mean, np.minimum(noise + 1e-12, most * most), _STRONG * most)
    long = np.zeros_like(mean)
    long[:, kept] = short
    gains = [_GAIN * (m.name not in _WEIGHING) for m in predictor.models for _ in range(1 + m.by_arm)]
    long += np.array(gains)[:, None] * (mean - long)
    short_map = predictor.design.columns.compile([predictor.terms[at] for at in kept])
    merged = [(fitted, Fold(fmap, long, chances)), (fitted, Fold(short_map, short, chances))]
    return for_rows(replace(predictor, merged=merged), cohort.rows)


def for_rows(predictor: Predictor, rows: int) -> Predictor:
    """A wider cohort's predictor, for a cohort of so many rows within it.

    No row comes later in the narrower cohort than in the wider, so those past the fitted count were not
    fitted.
    """
    if len(predictor.merged) < 2:
        return predictor
    (first, long), (_, short) = predictor.merged
    return replace(predictor, merged=[(first, long), (first + max(rows - first, 0) // _ONE_IN, short)])


def pruned(moments: Floats, coefficients: Floats, allowed: Floats, largest: Floats) -> tuple[Index, Floats]:
    """The features to keep, and their coefficients. Feature 0 is the constant.

    Each output may lose a mean square of `allowed`, and no coefficient over `largest`. With the features in
    order of their worth, one factor gives the regression on every leading set, and what each set leaves out.
    """
    worth = total(coefficients * coefficients / allowed[:, None], 0) * (
        linalg.diagonal(moments) - moments[0] * moments[0]
    )
    stays = (np.abs(coefficients) > largest[:, None]).any(0) | (np.arange(len(worth)) == 0)
    order = np.argsort(np.where(stays, -np.inf, -worth), kind="stable")
    factor = linalg.cholesky(moments[np.ix_(order, order)])
    parts = linalg.matmul(coefficients[:, order], factor)
    errors = np.add.accumulate((parts * parts)[:, : np.count_nonzero(stays) - 1 : -1], 1)
    count = len(order) - int(np.count_nonzero((errors <= allowed[:, None]).all(0)))
    return order[:count], linalg.solve_upper(factor[:count, :count].T, parts[:, :count].T).T


def _second_moments(predictor: Predictor, cohort: Cohort) -> Floats:
    """As if each feature had been seen alone in one row more, so that a rare one is not free to drop."""
    fmap = predictor.fmap
    codes, sums = as_treated(fmap, cohort.read(0, _ROWS).codes), np.zeros((len(fmap), len(fmap)), np.int64)
    for start in range(0, codes.shape[1], BLOCK_ROWS):
        features = fmap.features(codes[:, start : start + BLOCK_ROWS])
        curvature(features, features, sums)
    return (sums / FULL_SCALE**2 + np.eye(len(fmap))) / codes.shape[1]
