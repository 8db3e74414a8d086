"""Tells a site that has gone from one that this coordinator's link, or its own load, is holding up.

A site acknowledges what it is sent within a moment, whatever it is doing. So the delay on the way can be read
at any time, from what is still unacknowledged. See journal/narrow-links.md.
"""

import math
from bisect import bisect_right
from dataclasses import dataclass

from fedeffect.wire.stream import ACKNOWLEDGE_S, Pipe

RETURN_S = 3.0
"""A site that is this much later than the others to acknowledge has gone, however slowly its network beats
(journal/own-slowness.md)."""
FEWEST_SITES = 3  # a judgement: one or two sites may each have a fault of their own
REMEMBERED_S = 300.0
"""A link looks sound once its sites have left, so its worst delay counts for this long. A judgement."""


@dataclass(eq=False)
class Stream:
    site: str
    pipe: Pipe
    heard_at: float
    """It stands still once the site's machine has polled on another stream."""
    machine: str = ""
    number: int = 0
    """That of its latest poll."""
    closed_at: float = math.inf

    @property
    def silent_since(self) -> float:
        """Since when the site has owed a word, and given none."""
        return min(max(self.pipe.unread_since, self.heard_at), self.closed_at)

    @property
    def late_since(self) -> float:
        """One that a site gave up as late goes on counting, for the sake of those that have yet to move."""
        since = self.pipe.unread_since
        return since if since + 2 * ACKNOWLEDGE_S < self.closed_at else math.inf


class Streams:
    """Those of which this coordinator is the home, or lately was."""

    def __init__(self) -> None:
        self._all: dict[Stream, None] = {}
        self._worst_s = self._worst_at = 0.0

    def hear(self, stream: Stream, now: float) -> None:
        stream.heard_at, self._all[stream] = now, None

    def survey(self, now: float, moving_s: float) -> tuple[float, list[Stream]]:
        """The delay that is the link's, and the streams that are silent for a reason of their own.

        A site that is held up takes `moving_s` to find another home. After that its silence is its own,
        unless the link is still working through what was sent before.
        """
        through_at = max((each.pipe.through_at for each in self._all), default=now)
        kept_s, heard_at = moving_s + RETURN_S, max((each.heard_at for each in self._all), default=now)
        forgotten_until = (through_at if now - heard_at < kept_s else now) - kept_s
        self._all = {each: None for each in self._all if each.heard_at > forgotten_until}
        delay_s, sharers = self._delay_s(now) if len(self._all) >= FEWEST_SITES else (0.0, 0)
        if sharers >= FEWEST_SITES and delay_s >= self.worst_s(now):
            self._worst_s, self._worst_at = delay_s, now
        since = min(now - delay_s - RETURN_S, through_at - ACKNOWLEDGE_S)
        return delay_s, [each for each in self._all if each.silent_since <= since]

    def _delay_s(self, now: float) -> tuple[float, int]:
        """The longest that more streams have waited than have since got through, and how many have waited.

        So an idle stream, which shows nothing either way, has no vote.
        """
        late = sorted(since for each in self._all if (since := each.late_since) < math.inf)
        through = sorted(each.pipe.through_at for each in self._all) if late else []
        for count, since in enumerate(late, 1):
            if count > len(through) - bisect_right(through, since):
                return now - since, bisect_right(late, (since + now) / 2)
        return 0.0, 0

    def worst_s(self, now: float) -> float:
        return self._worst_s if now - self._worst_at < REMEMBERED_S else 0.0
