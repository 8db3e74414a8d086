"""Gives a site that holds numerals as text its vote on their units and codes."""

from collections import Counter

import numpy as np

from fedeffect.messages.cohort.description import FEW_VALUES, PROBABILITIES, Description, Kind, level_of
from fedeffect.study.codes import as_number

_LEAST_NAMED = 0.5  # the share of patients whose values must be named, to stand for the rest; a judgement


def as_numbers(site: Description) -> Description:
    """The description of the numbers that a condition makes of the text. Any other is unchanged."""
    if site.kind != Kind.TEXT or sum(site.levels.values()) < _LEAST_NAMED * site.filled:
        return site
    patients = Counter[float]()
    for level, count in site.levels.items():
        patients[as_number(level)] += count
    values, counts = np.array(sorted(patients.items())).T
    if not (np.abs(values) < 1e30).all():
        return site
    levels = {level_of(value): count for value, count in patients.items() if len(values) <= FEW_VALUES}
    if levels and levels.keys() <= {"0", "1"}:
        return Description(Kind.FLAG, site.patients, site.blanks, levels)
    cuts = values[np.searchsorted(np.cumsum(counts), PROBABILITIES * counts.sum())].tolist()
    middle = len(cuts) // 2
    width = (cuts[middle + 6] - cuts[middle - 6]) / 3
    return Description(Kind.NUMBER, site.patients, site.blanks, levels, tuple(cuts), width)
