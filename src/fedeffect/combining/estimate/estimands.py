"""Other ways to state the effect: by arm, as ratios, for other populations, and over time."""

import math

from fedeffect.combining.estimate.types import (
    Interval,
    NumberNeeded,
)
from fedeffect.messages.protocol import SMALLEST_CELL

CONTROL, TREATED = 0, 1
_SURE = 2.0
"""A count must exceed `SMALLEST_CELL` by this many standard deviations of its noise, by judgement."""


def least_shown(noise: float) -> float:
    """The smallest count that a result gives, where the noise in it has this variance."""
    return SMALLEST_CELL + _SURE * math.sqrt(noise)


def shown_events(events: int, rows: int, noise: float) -> int | None:
    return events if min(events, rows - events) >= least_shown(noise) else None


def number_needed(effect: Interval) -> NumberNeeded | None:
    if abs(effect.estimate) < 1e-12:
        return None
    more = effect.estimate > 0
    near, far = (effect.low, effect.high) if more else (-effect.high, -effect.low)
    return NumberNeeded(
        "more" if more else "fewer", 1 / abs(effect.estimate), 1 / far, 1 / near if near > 1e-12 else None
    )
