"""The entries of a Score layout that add up outcomes, and not patients.

Their outcomes are centred, so a patient who is merely present hardly moves them. A site that needs more noise
to hide who is in its cohort spares them, since an interval's width depends on their noise and little else's.
"""

from dataclasses import replace
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from ...exact.maths import floats
from ...messages.score import sealed
from ...messages.sums import Layout, Part

_WHOLLY = {"events", "evidence", "adjusted", "shared", "lateness", "unseen", "pull", "meat"}

_IN_RATIO = np.zeros(sealed.RATIO_SIZE, bool)
_IN_RATIO[sealed.NUMERATORS] = _IN_RATIO[sealed.DIFFERENCE] = True
_IN_RATIO[sealed.PRODUCTS] = [max(pair) >= sealed.NUMERATORS.start for pair in sealed.PAIRS]


@lru_cache(maxsize=4)
def sparing(layout: Layout, share: float) -> Layout:
    """The layout with this share of its noise on those entries."""
    factors = [np.where(of_outcomes(part), share, 1.0) for part in layout.parts]
    parts = (
        replace(part, noise=floats(part.noise) * factor, common=floats(part.common) * factor)
        for part, factor in zip(layout.parts, factors, strict=True)
    )
    return replace(layout, parts=tuple(parts))


def of_outcomes(part: Part) -> NDArray[np.bool_]:
    kind, found = part.name.partition(" ")[0], np.zeros(part.shape, bool)
    if kind in ("means", "rates"):
        found[:] = _IN_RATIO
    elif kind == "effects":
        found[:] = _IN_RATIO[sealed.OF_ONE_RATIO]
    elif kind in ("intervals", "timing"):
        found[sealed.EVENTS] = True
    return found | (kind in _WHOLLY)
