"""Which covariates each site lacks. A site's *gap* is the set of them.

Constants that name no source are judgements, with no recorded tuning.
"""

import numpy as np
from numpy.typing import NDArray

from ..exact.maths import Floats

Gap = tuple[int, ...]

_NONE = 255
_SCARCE = 16
"""A column is as good as absent where it is filled this many times less often than at the best site."""


def gaps_of(filled: Floats) -> list[Gap]:
    """Each site's gap. `filled` is (site, covariate): the share of the site's patients who have a value."""
    lacking = _SCARCE * filled <= np.max(filled, axis=0, initial=0.0)
    return [tuple(np.flatnonzero(row).tolist()) for row in lacking]


def shares_of(counts: NDArray[np.uint8]) -> Floats:
    """The inverse of `halvings`: the upper end of each code's range of shares."""
    return np.ldexp(1.0 * (counts < _NONE), -counts.astype(np.int32))
