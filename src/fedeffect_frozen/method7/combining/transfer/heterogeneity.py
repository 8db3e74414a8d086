"""The arithmetic of a meta-analysis: figures that leave one site out, and the variance between sites."""

from collections.abc import Iterable

import numpy as np

from ...combining.transfer.evidence import Flags
from ...exact.linalg import dot
from ...exact.maths import Floats, total


def median_of_others(values: Floats) -> Floats:
    """For each of two or more values."""
    order = np.argsort(values, kind="stable")
    ranks = np.argsort(order)
    middles = (len(values) - 2) // 2, (len(values) - 1) // 2
    low, high = (values[order[middle + (ranks <= middle)]] for middle in middles)
    return (low + high) / 2


def of_others(values: Floats) -> Floats:
    """Each site's sum over the rest. Subtracting its own from the total could leave only rounding error."""
    before = np.r_[0.0, np.cumsum(values[:-1])]
    after = np.r_[np.cumsum(values[:0:-1])[::-1], 0.0]
    return before + after


def between_sites(level: Floats, precision: Floats) -> float:
    """DerSimonian and Laird's variance of the true effects."""
    return within_groups([(level, precision)])


def division(level: Floats, precision: Floats, is_inside: Flags) -> float:
    """The squared z score of the gap between two groups of sites, given the spread within them."""
    if is_inside.all() or not is_inside.any():
        return 0.0
    sides = np.array([is_inside, ~is_inside])
    between = within_groups((level[side], precision[side]) for side in sides)
    weights = sides / (1 / precision + between)
    first, second = dot(weights, level) / total(weights)
    return float(np.square(first - second) / total(1 / total(weights)))


def within_groups(groups: Iterable[tuple[Floats, Floats]]) -> float:
    """The same about each group's own mean, from the groups' levels and precisions."""
    excess = 0.0
    scale = 0.0
    for level, precision in groups:
        deviation = level - dot(precision, level) / total(precision)
        excess += float(dot(precision, deviation * deviation)) - (len(level) - 1)
        scale += float(dot(precision, of_others(precision)) / total(precision))
    return max(excess / scale, 0.0) if scale else 0.0
