"""The logistic likelihood of each row, from tables of its link."""

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.maths import Floats, exp, expit, log

_STEPS = 256  # to a logit
_END = 16 * _STEPS  # beyond 16 logits the risk is within about 1e-7 of 0 or 1
_LOGITS = np.arange(-_END, _END + 1) / _STEPS
_RISK, _SOFT_PART = expit(_LOGITS), log(1 + exp(-np.abs(_LOGITS)))
TABLE = np.column_stack([_RISK, _SOFT_PART])


def logistic_errors(predictor: Floats, labels: NDArray[np.float32], known: NDArray[np.bool_]) -> Floats:
    """(3, models, rows): the loss, the residual and the weight, which are zero where a label is not known."""
    if native.kernels and predictor.ndim == 2 and labels.dtype == np.float32:
        errors = np.empty((3, *predictor.shape))
        native.kernels.logistic_errors(TABLE, *native.dense(predictor, labels, known), errors)
        return errors
    at = (np.rint(predictor * _STEPS).clip(-_END, _END) + _END).astype(np.intp)
    risk = _RISK[at]
    loss = np.maximum(predictor, 0) - labels * predictor + _SOFT_PART[at]
    return np.array([loss, labels - risk, risk * (1 - risk)]) * known
