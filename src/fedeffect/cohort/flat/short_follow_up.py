"""Whether a site's follow-up stops so far short of the horizon that it would only widen the estimate.

That is so if next to nobody was followed to the horizon, though many would have reached it with no event. A
site whose patients all have the event first is complete, and stays. So does a small one, whose unseen stretch
`score/unobserved.py` bounds.
"""

from itertools import accumulate
from operator import mul

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fedeffect.disclosure.decisions import is_enough
from fedeffect.messages.protocol import SMALLEST_CELL, Limits

STEPS = 200
"""Follow-up is cut into this many steps. One more holds those who reached the horizon."""

_LEAST_UNSEEN, _LEAST_UNSEEN_SHARE = 10 * SMALLEST_CELL, 0.05
"""Judgements: the patients who would have reached the horizon, and their share, that make a refusal."""


class Followed(Struct, frozen=True):
    """Of some patients: how many were followed to the horizon, and would have been if none were censored."""

    patients: int
    reached: int
    event_free: int

    @classmethod
    def of(cls, left: NDArray[np.int64], ended: NDArray[np.int64]) -> "Followed":
        """From the patients who left in each step, and those of them who had an event. Kaplan-Meier's."""
        at_risk = np.cumsum(left[::-1])[::-1]
        steps = (1 - ended / np.maximum(at_risk, 1))[at_risk >= SMALLEST_CELL]
        *_, event_free = accumulate(steps.tolist(), mul, initial=float(at_risk[0]))
        return cls(int(at_risk[0]), int(left[-1]), int(event_free))

    def stops_short(self, limits: Limits, *about: object) -> bool:
        least = max(_LEAST_UNSEEN, _LEAST_UNSEEN_SHARE * self.patients)
        many_would = is_enough(self.event_free, limits, "event-free", *about, least=least)
        return many_would and not is_enough(self.reached, limits, "reached", *about)
