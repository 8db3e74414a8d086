# Runs at commit a52c61a.
"""Four rules for which overlapping subgroups an arm may release: how many each keeps, and what each lets out.

Run from the repository's root: python journal/paths/subgroup_rules.py
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.messages.protocol import Limits
from fedeffect.exact.maths import Floats, floats, total

CELL = Limits().min_cell

_HEAVY, _LIGHT = 1e8, 1e-3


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


def small(count):
    return 0 < count < CELL


def each_alone(kept, flag):
    return not small(flag.sum()) and not small((~flag).sum())


def pairs(kept, flag):
    cells = (one & two for other in kept for one in (flag, ~flag) for two in (other, ~other))
    return each_alone(kept, flag) and not any(small(cell.sum()) for cell in cells)


def every_atom(kept, flag):
    return not any(map(small, np.unique([*kept, flag], axis=1, return_counts=True)[1]))


def leverage(kept, flag):
    patterns, patients = np.unique([*kept, flag], axis=1, return_counts=True)
    span = FlagSpan(patients, Limits())
    for row in patterns:
        if (axes := span.extended(row)) is None:
            return False
        span.accept(axes)
    return True


def ordinary(rows, random):
    age, others = random.normal(65, 15, rows), random.random((7, rows))
    shares = np.array([0.5, 0.25, 0.2, 0.2, 0.15, 0.1, 0.3])[:, None]
    return [age >= 80, age < 50, *(others < shares), (age >= 65) & (others[0] >= 0.5)]


def subtracting(rows, random):
    """Four bands that between them leave out one patient."""
    return [np.isin(np.arange(rows), band) for band in np.array_split(random.permutation(rows)[1:], 4)]


def keep(rule, flags):
    kept = []
    for flag in flags:
        kept += [flag] * rule(kept, flag)
    return kept


if __name__ == "__main__":
    random = np.random.default_rng(0)
    for rule in (each_alone, pairs, every_atom, leverage):
        means = [
            np.mean([len(keep(rule, ordinary(rows, random))) for _ in range(20)])
            for rows in (100, 300, 1000, 10_000)
        ]
        leaks = sum(len(keep(rule, subtracting(400, random))) == 4 for _ in range(20))
        print(f"{rule.__name__:11} keeps {np.round(means, 1)} of 10; isolates a patient {leaks} times in 20")
