"""Histograms of how far patients' outcomes lie from their site's median, and past the study's bounds.

Their bins are the same for every outcome, so the sites' noisy counts add up. The network can then see a tail
that is too thin for any one site to describe.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, floats

_LEAST_POWER, _GREATEST_POWER = -40, 60
EDGES = np.ldexp(1.0, np.arange(_LEAST_POWER, _GREATEST_POWER + 1))
"""Where each bin begins. The last holds any distance that two outcomes can have."""
SHAPE = (2, len(EDGES))  # below the median, and above it

FAR_STEP = 8.0
FAR_EDGES = np.ldexp(1.0, 3 * np.arange(-1, 20))
"""Where each bin past a bound begins, in multiples of the bounds' width."""
CUT_COUNTS = 1 + len(FAR_EDGES)

DOUBLINGS = np.ldexp(1.0, np.arange(8))
"""Where each of the Census's bins begins, in multiples of a bound's distance from the centre."""


def doubling_counts(multiples: Floats) -> NDArray[np.int64]:
    """A value beyond the last bin is in none, since no sum could hold its square."""
    bins = np.searchsorted(DOUBLINGS, multiples[(multiples > 1) & (multiples <= 2 * DOUBLINGS[-1])]) - 1
    return np.bincount(bins, minlength=len(DOUBLINGS))


def cut_counts(excess: Floats) -> NDArray[np.int64]:
    """All who are past a bound, and then those in each far bin. `excess` is in widths of the bounds."""
    bins = np.searchsorted(FAR_EDGES, excess[excess > 0])
    counts = np.bincount(bins, minlength=CUT_COUNTS)
    counts[0] = len(bins)
    return counts


def histogram(differences: Floats) -> NDArray[np.int64]:
    """Counts signed distances. One that is under the first edge, or blank, is in no bin."""
    sign_and_exponent = (floats(differences).view(np.uint64) >> np.uint64(52)).view(np.int64)
    counts = np.bincount(sign_and_exponent, minlength=4096).reshape(2, -1)[::-1, 1023 + _LEAST_POWER : -1]
    return np.add.reduceat(counts, np.arange(len(EDGES)), axis=1)
