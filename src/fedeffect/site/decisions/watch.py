"""Whether a machine can be sure that the network has done nothing since it last had news.

It can for a moment after each answer, and then for as long as so many coordinators keep turning it away
that the rest are no majority. Silence shows nothing, since the machine may be the one that is cut off.
"""

import math

GAP_S = 5.0
"""The longest silence that a watch outlasts. It is a judgement: journal/witnessed-restores.md."""


class Watch:
    def __init__(self) -> None:
        self._until = -math.inf
        self._idle_at: dict[str, float] = {}

    def is_kept(self, now: float) -> bool:
        return now <= self._until

    def begin(self, now: float) -> None:
        self._until, self._idle_at = now + GAP_S, {}

    def end(self) -> None:
        self._until = -math.inf

    def turned_away(self, coordinator: str, among: int, now: float) -> None:
        """Its port is closed, or it says that it cannot serve."""
        self._idle_at[coordinator] = now
        idle = sum(now <= at + 2 * GAP_S for at in self._idle_at.values())
        if self.is_kept(now) and 2 * idle >= among:
            self._until = now + GAP_S
