"""Times one try at a task, so that coordinators can compare this site's pace with its peers'.

The constants are judgements.
"""

import math
from dataclasses import dataclass, field
from random import SystemRandom

from fedeffect.wire.api import SECONDS_STEP

TICK_S = 0.1
LONGEST_TICK_S = 1.0
"""A longer gap means that the whole site stood still. That is an outage, and says nothing of its pace."""
STEPS_A_DOUBLING = 8


@dataclass
class Stopwatch:
    ticked_at: float = 0.0
    counted_s: float = 0.0
    noise: float = field(default_factory=lambda: SystemRandom().uniform(-0.5, 0.5))
    """In steps of the rounding. There is one draw for each try, so its heartbeats cannot be averaged."""

    def seconds(self, now: float) -> float:
        return self.counted_s + min(max(now - self.ticked_at, 0.0), LONGEST_TICK_S)

    def told_s(self, now: float) -> float:
        """The seconds as they may leave the site. The noise leaves no step with an exact edge."""
        seconds = self.seconds(now)
        return coarse_s(max(seconds + self.noise * max(seconds / STEPS_A_DOUBLING, SECONDS_STEP), 0.0))

    def tick(self, now: float, *, counts: bool) -> None:
        """`counts` says whether the task has been computing since the last tick."""
        self.ticked_at, self.counted_s = now, self.seconds(now) if counts else self.counted_s


def coarse_s(seconds: float) -> float:
    """Rounded down. The steps grow with the time, so a task that hangs adds few lines to the release log."""
    power_of_two = 2.0 ** (math.frexp(seconds)[1] - 1)
    return seconds - seconds % max(power_of_two / STEPS_A_DOUBLING, SECONDS_STEP)
