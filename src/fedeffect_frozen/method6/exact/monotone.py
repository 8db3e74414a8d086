"""Noisy figures, made to keep an order that the true ones have."""

import numpy as np

from ..exact.maths import Floats, floats, total


def never_negative(counts: Floats) -> Floats:
    """With the same total, unless that is negative.

    A negative count cancels its neighbours' noise. Cutting it off at zero would leave theirs to be counted.
    """
    in_all = max(float(total(counts)), 0.0)
    to_come = np.clip(falling(in_all - np.add.accumulate(counts[:-1])), 0.0, in_all)
    return floats(-np.diff(to_come, prepend=in_all, append=0.0))


def falling(values: Floats) -> list[float]:
    """The nearest sequence that never rises, by pooling adjacent violators."""
    pools: list[tuple[float, int]] = []
    for value in values.tolist():
        sum_so_far, count = value, 1
        while pools and pools[-1][0] / pools[-1][1] < sum_so_far / count:
            earlier, more = pools.pop()
            sum_so_far += earlier
            count += more
        pools.append((sum_so_far, count))
    return [pooled / count for pooled, count in pools for _ in range(count)]
