"""Histograms of how far patients' outcomes lie from their site's median, and past the study's bounds.

Their bins are the same for every outcome, so the sites' noisy counts add up. The network can then see a tail
that is too thin for any one site to describe.
"""

import numpy as np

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
