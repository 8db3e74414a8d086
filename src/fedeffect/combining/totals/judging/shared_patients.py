"""Finds sites that hold the same patients, as when two hospitals each give their site a shared warehouse.

Their fingerprints then differ by the noise alone. Such sites stay in, and variances count each patient once.
"""

import math
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from fedeffect.exact.maths import Floats, floats, log, normal_quantile, total
from fedeffect.messages.score.traits import BUCKETS, patients_read
from fedeffect.messages.sums import Total

_FALSE_ALARM = 0.001
"""A bound on the chance that any two sound sites of one size are taken for copies."""
_SAME_SIZE = 40.0  # rows: four times the noise on a difference, under the default policy
_OTHER_TRAITS = "directions", "direction squares", "products", "outcomes"
_UNLIKE = 0.002  # the chance that noise takes true copies' other traits too far apart


def same_patients(
    traits: Mapping[str, Total], rows: Mapping[str, int], arms: Mapping[str, Floats] | None = None
) -> list[tuple[str, ...]]:
    """With `arms`, those and the other traits must match too.

    That is for fingerprints that rest on patients' keys. Rows that are alike in every column and have no
    identifier get the same keys at every site.
    """
    names = list(traits)
    found = copies(
        floats([traits[site].sums["fingerprint"] for site in names]),
        floats([patients_read(traits[site]) / BUCKETS for site in names]),
        floats([traits[site].variances["fingerprint"][0] for site in names]),
        floats([rows[site] for site in names]),
    )
    groups = [tuple(names[at] for at in group) for group in found]
    return groups if arms is None else [each for group in groups for each in _alike(group, traits, arms)]


def _alike(
    sites: Sequence[str], traits: Mapping[str, Total], arms: Mapping[str, Floats]
) -> Iterator[tuple[str, ...]]:
    """The groups of these whose arms and other traits differ by no more than noise."""
    values, noise = [], []
    for site in sites:
        sums, variances = traits[site].sums, traits[site].variances
        values.append(np.hstack([arms[site], *(sums[name].ravel() for name in _OTHER_TRAITS)]))
        of_arms = np.full(2, variances["patients"][0])
        noise.append(np.hstack([of_arms, *(variances[name].ravel() for name in _OTHER_TRAITS)]))
    figures, noises = floats(values), floats(noise) + 1e-6
    left = np.arange(len(sites))
    while len(left) > 1:
        squares = total(np.square(figures[left] - figures[left[0]]) / (noises[left] + noises[left[0]]))
        is_same = squares < _most_squares(figures.shape[1])
        if is_same[1:].any():
            yield tuple(sites[at] for at in left[is_same])
        left = left[~is_same]


def _most_squares(degrees: int) -> float:
    """Wilson and Hilferty's quantile of chi squared."""
    variance = 2 / (9 * degrees)
    root = 1 - variance + float(normal_quantile(1 - _UNLIKE)) * math.sqrt(variance)
    return degrees * root * root * root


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
