"""Probabilities held as logarithms."""

from functools import reduce

import numpy as np

from ...exact.maths import Floats, exp, log, total


def _largest(logs: Floats, axis: int) -> Floats:
    """The maximum along an axis.

    NumPy is slow to reduce a large array along a short one, so that is a loop.
    """
    if logs.shape[axis] > 8 or logs.size < 1000:
        return np.max(logs, axis, keepdims=True)
    return np.expand_dims(reduce(np.maximum, np.moveaxis(logs, axis, 0)), axis)


def log_total(logs: Floats, axis: int = -1) -> Floats:
    top = _largest(logs, axis)
    return np.squeeze(top, axis) + log(total(exp(logs - top), axis))


def log_add(first: Floats, second: Floats) -> Floats:
    return np.maximum(first, second) + log(1 + exp(-np.abs(first - second)))


def shares(logs: Floats, axis: int = -1) -> Floats:
    """Probabilities in proportion to exp(logs). None is under exp(-200), so products never underflow."""
    weights = exp(np.maximum(logs - _largest(logs, axis), -200.0))
    return weights / np.expand_dims(total(weights, axis), axis)
