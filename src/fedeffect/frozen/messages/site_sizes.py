"""The typical size of a network's sites, by which a plan decides how much to ask of each."""

from collections.abc import Sequence

import numpy as np


def median_patients_site(sizes: Sequence[int]) -> int:
    """The median of the sites' sizes, each weighted by its patients. Zero if there is no site."""
    ranked = np.sort([*sizes, 0])
    return int(ranked[np.searchsorted(np.cumsum(ranked), sum(sizes) / 2)])
