"""Noise on a Profile summary's counts, since exact ones would undo the noise on a Score summary's."""

import numpy as np

from fedeffect.disclosure.noise import Noise
from fedeffect.exact.maths import floats
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits

ROWS_COST = 0.04
"""The mu squared of the counts, which sets their noise: five patients at a mu of 1. A patient is in one arm
or is lost at one step, so they all share it."""

_DISTANCES = 0.25
"""A patient is in one bin. Only coordinators see these counts, and a result shows only the bounds that their
total gives. journal/outcome-bounds.md says what a smaller share misses."""


def noisy_profile(noise: Noise, exact: Message, limits: Limits) -> Message:
    """A count of lost rows that noise could have made is shown as zero, so that 0 and 1 look alike."""
    if noise.is_off:
        return exact
    lost = exact.arrays["attrition"]
    counts = noise.on_counts(np.r_[exact.arrays["rows"], lost], ROWS_COST)
    rows = np.maximum(counts[:2], limits.min_cell)
    shown = (lost > 0) & (counts[2:] >= limits.min_cell + noise.deviation(ROWS_COST))
    attrition = np.where(shown, counts[2:], 0)
    attrition[-1] = min(attrition[-1], rows.sum())
    arrays = {**exact.arrays, "rows": rows, "attrition": attrition}
    if "distances" in arrays:
        arrays["distances"] = noise.on_counts(arrays["distances"], _DISTANCES).astype(np.int32)
        arrays["distance_noise"] = np.square(floats([noise.deviation(_DISTANCES)]))
    return Message({}, arrays)
