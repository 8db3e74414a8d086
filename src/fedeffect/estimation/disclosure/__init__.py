"""How counts and sums are kept from singling out a few patients, directly or by subtraction."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.estimation.protocol import Limits, Part
from fedeffect.exact.maths import Floats, floats, total

MASKED = -1
"""Stands for a count that is neither zero nor large enough to release."""

_HEAVY, _LIGHT = 1e8, 1e-3


def is_small(counts: ArrayLike, limits: Limits) -> NDArray[np.bool_]:
    return (np.asarray(counts) > 0) & (np.asarray(counts) < limits.min_cell)


def rounded(counts: ArrayLike, limits: Limits) -> NDArray[np.int64]:
    """To the nearest multiple of the smallest cell, so that no difference of counts shows a smaller one."""
    return np.rint(floats(counts) / limits.min_cell).astype(np.int64) * limits.min_cell


def coarse(values: ArrayLike, bits: int) -> Floats:
    """To so many significant bits."""
    fraction, exponent = np.frexp(floats(values))
    return np.ldexp(np.rint(np.ldexp(fraction, bits)), exponent - bits)


def fits(parts: Iterable[Part], limits: Limits) -> bool:
    return all(part.entries * limits.rows_per_entry <= part.behind for part in parts)


class FlagSpan:
    """The flags whose sums are released over one arm, and all that adding and subtracting them can form.

    Patients with the same flags make an atom. If some combination of the flags is zero on all but a set
    S of patients, then the leverages of S in a regression on the flags add up to at least 1, however the
    patients are weighted. So no set under the limit can be isolated while the largest leverages add up
    to less. An atom at or over the limit cannot lie inside such a set, so it is given a huge weight, which
    takes leverage away from the rest. For one flag the test is exact; for several it errs on the safe side.
    """

    def __init__(self, patients: NDArray[np.int64], limits: Limits) -> None:
        """`patients` counts each atom. An atom that is seen only in a patient's later rows counts 0."""
        self._patients, self._room = patients, limits.min_cell - 1
        self._small = patients < limits.min_cell
        self._weights = np.where(self._small, np.maximum(patients, _LIGHT), _HEAVY)
        self._axes = np.ones((1, len(patients))) / np.sqrt(total(self._weights))

    def extended(self, flag: NDArray[np.bool_]) -> Floats | None:
        """Orthonormal axes for the span with this flag in it, or None if that would be unsafe."""
        if self._room == 0 or not self._small.any():
            return self._axes
        rest = floats(flag)
        for _ in range(2):  # twice, because the weights differ so widely
            rest = rest - total(total(self._axes * (self._weights * rest))[:, None] * self._axes, 0)
        size = total(self._weights * rest * rest)
        if size < _LIGHT * _LIGHT:
            return self._axes
        axes = np.vstack([self._axes, rest / np.sqrt(size)])
        leverage, patients = total(axes * axes, 0)[self._small], self._patients[self._small]
        largest = np.sort(np.repeat(leverage, patients))[-self._room :]
        return axes if total(largest) + _LIGHT * total(leverage[patients == 0]) < 1 - 1e-5 else None

    def accept(self, axes: Floats) -> None:
        self._axes = axes
