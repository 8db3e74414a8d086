"""Probabilities held as logarithms."""

import numpy as np

from fedeffect.exact.maths import Floats, exp, log, total


def log_total(logs: Floats, axis: int = -1) -> Floats:
    top = np.max(logs, axis, keepdims=True)
    return np.squeeze(top, axis) + log(total(exp(logs - top), axis))


def log_add(first: Floats, second: Floats) -> Floats:
    return np.maximum(first, second) + log(1 + exp(-np.abs(first - second)))


def shares(logs: Floats, axis: int = -1) -> Floats:
    """Probabilities in proportion to exp(logs). None is under exp(-200), so products never underflow."""
    weights = exp(np.maximum(logs - np.max(logs, axis, keepdims=True), -200.0))
    return weights / np.expand_dims(total(weights, axis), axis)
