"""Four rules for which overlapping subgroups an arm may release: how many each keeps, and what each lets out.

Run from the repository's root: python journal/paths/subgroup_rules.py
"""

import numpy as np

from fedeffect.estimation.disclosure import FlagSpan
from fedeffect.estimation.protocol import Limits

CELL = Limits().min_cell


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
