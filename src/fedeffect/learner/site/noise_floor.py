"""A site's own floor under the noise of a fitting round.

The request sets the noise, from what it says that a usual patient adds to each sum. Its models and directions
decide what the patients really add. So the site measures that, and asks for more noise if it is far more.
journal/noise-floor.md has the measurements.
"""

import math
from collections.abc import Mapping

import numpy as np

from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.sums import Layout

_MOST = 8.0
"""The most that the rows may add to an entry, as a root mean square, in deviations of its noise."""
_MOST_IN_OWN_EFFECTS = 64.0
"""The same, for the few sums that grow with how far a hospital differs from the others."""
_LEAST_ROWS = 200
"""Fewer count as so many, or one unlikely patient at a tiny site would raise the noise of its whole batch."""


def squares(values: Floats) -> Floats:
    """(..., 1), from what each row adds to a term of usual size, as (..., rows)."""
    return total(values * values)[..., None]


def further_noise(layout: Layout, squared: Mapping[str, Floats], rows: int) -> float:
    """A power of two, since it leaves the site. `squared` has some parts' `squares`."""
    ratios = [
        np.sqrt(squared[part.name] / max(rows, _LEAST_ROWS)) / (floats(part.noise) * _most(part.name))
        for part in layout.parts
        if part.name in squared
    ]
    excess = float(floats([each.max(initial=0.0) for each in ratios]).max(initial=0.0))
    return math.ldexp(1.0, max(math.frexp(excess)[1], 0)) if math.isfinite(excess) else math.inf


def _most(part: str) -> float:
    return _MOST_IN_OWN_EFFECTS if part in ("level", "own squares") else _MOST
