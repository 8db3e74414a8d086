"""Noisy figures, made to keep an order that the true ones have."""

import numpy as np

from ..exact.maths import Floats, floats, total

_AS_PRECISE = 3.0  # a ratio of variances
_ROUNDING = 1e-12


def never_negative(counts: Floats) -> Floats:
    """With the same total, unless that is negative.

    A negative count cancels its neighbours' noise. Cutting it off at zero would leave theirs to be counted.
    """
    in_all = max(float(total(counts)), 0.0)
    to_come = np.clip(falling(in_all - np.add.accumulate(counts[:-1])), 0.0, in_all)
    return floats(-np.diff(to_come, prepend=in_all, append=0.0))


def falling(values: Floats, weights: Floats | None = None) -> list[float]:
    """The nearest sequence that never rises, by pooling adjacent violators."""
    pools: list[tuple[float, float, int]] = []
    for value, weight in zip(
        values.tolist(), [1.0] * len(values) if weights is None else weights, strict=True
    ):
        weighted, count = value * weight, 1
        while pools and pools[-1][0] / pools[-1][1] < weighted / weight:
            earlier, their_weight, more = pools.pop()
            weighted, weight, count = weighted + earlier, weight + their_weight, count + more
        pools.append((weighted, weight, count))
    return [float(weighted / weight) for weighted, weight, count in pools for _ in range(count)]


def rising_to_last(values: Floats, variances: Floats) -> Floats:
    """An isotonic fit, weighted by precision, that keeps the last value where it can.

    An earlier value gives way to the last in full if it is about as precise, or within its error of it.
    Otherwise it hardly moves, and the last is raised to it.
    """
    variances = variances + 1e-30
    gaps = np.square(values[:-1] - values[-1]) + 1e-30
    yielding = np.minimum(variances[:-1] * (_AS_PRECISE / variances[-1] + 1 / gaps), 1.0)
    lowered = values[:-1] * (1 - yielding) + np.minimum(values[:-1], values[-1]) * yielding
    fitted = -floats(falling(-np.minimum(lowered, values[:-1]), 1 / variances[:-1]))
    fitted = np.where(np.abs(fitted - values[-1]) < _ROUNDING, values[-1], fitted)
    return np.append(fitted, fitted.max(initial=values[-1]))
