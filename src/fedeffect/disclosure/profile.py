"""Noise on a Profile summary's counts, since exact ones would undo the noise on a Score summary's."""

import numpy as np

from fedeffect.disclosure.counts import CRITERIA, EVENTS, excluded
from fedeffect.disclosure.noise import Noise, Share
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits

_ROWS = Share(0.04)
"""A patient is in one arm or is lost at one step, so all the counts share this. At mu = 1 the noise is five
patients, as on a Score summary's rows."""

_DISTANCES = Share(0.25, reads_outcome=True)
"""A patient is in one bin. Only coordinators see these counts, and a result shows only the bounds that their
total gives. journal/outcome-bounds.md says what a smaller share misses."""

DRY_RUN_COST = _ROWS.size + EVENTS.size + CRITERIA.size


def noisy_profile(noise: Noise, exact: Message, limits: Limits) -> Message:
    """A count of lost rows that noise could have made is shown as zero, so that 0 and 1 look alike."""
    if noise.is_off:
        return exact
    lost = exact.arrays["attrition"]
    noisy = noise.add(_ROWS, np.r_[exact.arrays["rows"], lost], 1.0)
    counts = np.rint(noisy.values).astype(np.int64)
    rows = np.maximum(counts[:2], limits.min_cell)
    shown = (lost > 0) & (counts[2:] >= limits.min_cell + np.sqrt(noisy.variance[2:]))
    attrition = np.where(shown, counts[2:], 0)
    attrition[-1] = min(attrition[-1], rows.sum())
    arrays = {**exact.arrays, "rows": rows, "attrition": attrition}
    if "distances" in arrays:
        distances = noise.add(_DISTANCES, arrays["distances"], 1.0)
        arrays["distances"] = np.rint(distances.values).astype(np.int32)
        arrays["distance_noise"] = noise.variance(_DISTANCES, [1.0])
    return Message({}, arrays)


def noisy_dry_run(noise: Noise, exact: Message, limits: Limits) -> Message:
    events = noise.add(EVENTS, exact.arrays["events"], 1.0)
    further = {
        "events": np.rint(events.values).astype(np.int64),
        "event_noise": noise.variance(EVENTS, [1.0]),
        **excluded(noise, exact, limits),
    }
    return Message({}, {**noisy_profile(noise, exact, limits).arrays, **further})
