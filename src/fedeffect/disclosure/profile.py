"""Noise on a Profile summary's counts, since exact ones would undo the noise on a Score summary's."""

import numpy as np

from fedeffect.disclosure.cost import Cost
from fedeffect.disclosure.noise import Noise
from fedeffect.exact.maths import floats
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits

DRY_RUN = Cost(outcome=0.03, member=0.04, criterion=0.02)
"""The mu squared of each kind of count, which sets its noise: 5 to 7 patients at a mu of 1. A patient is in
one arm or is lost at one step, and one criterion at most excludes her. See journal/noise.md."""

_DISTANCES = 0.25
"""A patient is in one bin. Only coordinators see these counts, and a result shows only the bounds that their
total gives. journal/outcome-bounds.md says what a smaller share misses."""

_LEAST_DEVIATIONS = 2.5
"""Standard deviations of noise that a count must exceed to be shown; a judgement, between invented and hidden
counts."""


def noisy_profile(noise: Noise, exact: Message, limits: Limits) -> Message:
    """A count of lost rows that noise could have made is shown as zero, so that 0 and 1 look alike."""
    if noise.is_off:
        return exact
    lost = exact.arrays["attrition"]
    counts = noise.on_counts(np.r_[exact.arrays["rows"], lost], DRY_RUN.member)
    rows = np.maximum(counts[:2], limits.min_cell)
    shown = (lost > 0) & (counts[2:] >= limits.min_cell + noise.deviation(DRY_RUN.member))
    attrition = np.where(shown, counts[2:], 0)
    attrition[-1] = min(attrition[-1], rows.sum())
    arrays = {**exact.arrays, "rows": rows, "attrition": attrition}
    if "distances" in arrays:
        arrays["distances"] = noise.on_counts(arrays["distances"], _DISTANCES).astype(np.int32)
        arrays["distance_noise"] = np.square(floats([noise.deviation(_DISTANCES)]))
    return Message({}, arrays)


def noisy_dry_run(noise: Noise, exact: Message, limits: Limits) -> Message:
    events = noise.on_counts(exact.arrays["events"], DRY_RUN.outcome)
    excluded = noise.on_counts(exact.arrays["excluded"], DRY_RUN.criterion)
    least = max(_LEAST_DEVIATIONS * noise.deviation(DRY_RUN.criterion), limits.min_cell)
    further = {
        "events": events,
        "event_noise": np.square(floats([noise.deviation(DRY_RUN.outcome)])),
        "excluded": excluded * ((exact.arrays["excluded"] > 0) & (excluded >= least)),
        "excluded_noise": np.square(floats([noise.deviation(DRY_RUN.criterion)])),
    }
    return Message({}, {**noisy_profile(noise, exact, limits).arrays, **further})
