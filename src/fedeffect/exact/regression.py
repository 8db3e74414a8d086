"""A regression's errors, and one pass from codes to its loss and score.

The loss is the negative log likelihood of a logistic model, or half the squared error (Huber's, beyond 30).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.feature_map import FeatureMap, accumulate_codes, kernel_arguments, predict_codes
from fedeffect.exact.layers import Singles
from fedeffect.exact.logistic import TABLE, logistic_errors
from fedeffect.exact.maths import Floats
from fedeffect.exact.rows import Shorts

Flags = NDArray[np.bool_]

LOSS_UNIT = 2**14
LOGISTIC_UNIT, PLAIN_UNIT = 32767.0, 1024.0
"""Residuals are summed in steps of one over these."""

_WORST_ERROR, _WORST_LOSS = 30.0, 1e6
"""Huber's threshold, so that a residual fits 16 bits (30 x 1024 < 2**15); and a cap on a row's loss, so that
the sum fits 64."""


class Pass(NamedTuple):
    loss: NDArray[np.int64]  # (models,)
    score: NDArray[np.int64]  # (models, features)
    predictor: Floats  # (models, rows)


def errors(logistic: Flags, shares: Floats, predictor: Floats, labels: Singles, known: Flags) -> Floats:
    """(3, models, rows): the loss, residual and weight, times each model's share; zero where not known."""
    found = logistic_errors(predictor, labels, known)
    for m in np.flatnonzero(~logistic):
        error = labels[m] - predictor[m]
        held = error.clip(-_WORST_ERROR, _WORST_ERROR)
        found[:, m] = held * (error - held / 2) * known[m], held * known[m], known[m]
    return found * shares[:, None] if (shares < 1).any() else found


def whole_loss(loss: Floats) -> NDArray[np.int64]:
    return np.rint(np.minimum(loss, _WORST_LOSS) * LOSS_UNIT).astype(np.int64).sum(axis=1)


def whole_residuals(logistic: Flags, residuals: Floats) -> Shorts:
    return np.rint(residuals * np.where(logistic, LOGISTIC_UNIT, PLAIN_UNIT)[:, None]).astype(np.int16)


def one_pass(
    fmap: FeatureMap,
    codes: Shorts,
    coefficients: Shorts,
    units: Floats,
    logistic: Flags,
    shares: Floats,
    labels: Singles,
    known: Flags,
) -> Pass:
    """Each model's loss and score, and each row's predictor. The kernels make each feature only once."""
    if native.kernels:
        found = Pass(
            np.zeros(len(units), np.int64), np.zeros(coefficients.shape, np.int64), np.empty(labels.shape)
        )
        given = native.dense(coefficients, units, logistic, shares, labels, known)
        native.kernels.regression_pass(*kernel_arguments(fmap, codes), *given, TABLE, *found)
        return found
    predictor = predict_codes(fmap, codes, coefficients, units)
    loss, residual, _ = errors(logistic, shares, predictor, labels, known)
    return Pass(
        whole_loss(loss), accumulate_codes(fmap, codes, whole_residuals(logistic, residual)), predictor
    )
