"""Finds sites that hold the same patients, as when two hospitals each give their site a shared warehouse.

Their fingerprints then differ by the noise alone. Such sites stay in, and variances count each patient once.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from fedeffect.exact.maths import Floats, floats, log, total
from fedeffect.messages.score.traits import BUCKETS, patients_read
from fedeffect.messages.sums import Total

_FALSE_ALARM = 0.001
"""A bound on the chance that any two sound sites of one size are taken for copies."""
_SAME_SIZE = 40.0  # rows: four times the noise on a difference, under the default policy


def same_patients(traits: Mapping[str, Total], rows: Mapping[str, int]) -> list[tuple[str, ...]]:
    names = list(traits)
    groups = copies(
        floats([traits[site].sums["fingerprint"] for site in names]),
        floats([patients_read(traits[site]) / BUCKETS for site in names]),
        floats([traits[site].variances["fingerprint"][0] for site in names]),
        floats([rows[site] for site in names]),
    )
    return [tuple(names[at] for at in group) for group in groups]


def copies(figures: Floats, sampling: Floats, noise: Floats, rows: Floats) -> list[list[int]]:
    """The groups of sites whose `figures` are far likelier to differ by `noise` alone than by `sampling` too.

    Those are each site's variances. Sizes must match, but that is no evidence, since extracts may be capped.
    """
    is_same_size = np.abs(rows[:, None] - rows) <= _SAME_SIZE
    pairs = (int(np.count_nonzero(is_same_size)) - len(rows)) // 2
    needed = log(max(pairs, 1) / _FALSE_ALARM)
    is_free = np.ones(len(rows), bool)
    groups = []
    for site in range(len(rows)):
        alike = np.flatnonzero(is_free & is_same_size[site])
        if not is_free[site] or len(alike) < 2:
            continue
        if_same = noise[site] + noise[alike] + 0.01 * sampling[site]
        if_not = if_same + sampling[site] + sampling[alike]
        squares = total(np.square(figures[alike] - figures[site]))
        evidence = (figures.shape[1] * log(if_not / if_same) - squares * (1 / if_same - 1 / if_not)) / 2
        group = alike[(evidence > needed) | (alike == site)]
        is_free[group] = False
        if len(group) > 1:
            groups.append(group.tolist())
    return groups


def inflation(groups: Sequence[Sequence[str]], variances: Mapping[str, float]) -> float:
    """How many times larger a variance with these parts is, than if their sites shared no patient."""
    repeated = 0.0
    for group in groups:
        parts = [variances[site] for site in group if variances.get(site)]
        repeated += math.fsum(parts) * (len(parts) - 1)
    return 1 + repeated / math.fsum(variances.values()) if repeated else 1.0
