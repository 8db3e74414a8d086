"""Whether a machine can be sure that the network has done nothing since it last had news.

It can for a moment after each answer, and then for as long as so many coordinators keep turning it away
that the rest are no majority. Silence shows nothing, since the machine may be the one that is cut off.
"""

import math
from collections.abc import Collection

from fedeffect.wire.decisions import GAP_S


class Watch:
    def __init__(self) -> None:
        self._until = -math.inf
        self._idle_at: dict[str, float] = {}
        self._voters: Collection[str] = ()

    def is_kept(self, now: float) -> bool:
        return now <= self._until

    def begin(self, voters: Collection[str], now: float) -> None:
        self._until, self._idle_at, self._voters = now + GAP_S, {}, voters

    def end(self) -> None:
        self._until = -math.inf

    def turned_away(self, coordinator: str, listed: Collection[str], now: float) -> None:
        """Its port is closed, or it says that it cannot serve. The `listed` may by now be the voters."""
        self._idle_at[coordinator] = now
        idle = {name for name, at in self._idle_at.items() if now <= at + 2 * GAP_S}
        is_stopped = all(2 * len(idle.intersection(each)) >= len(each) for each in (self._voters, listed))
        if self.is_kept(now) and is_stopped:
            self._until = now + GAP_S
