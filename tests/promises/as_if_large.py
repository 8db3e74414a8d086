"""Runs a coordinator whose sites poll and ping as rarely as a thousand do. The last argument is its home."""

import sys
import time
from pathlib import Path

from fedeffect import coordinator
from fedeffect.coordinator.cluster import presence

ARRIVALS = "poll-arrivals"


def note_arrivals(file):
    polled = presence.Presence.polled

    def noted(self, site, *arguments):
        print(time.monotonic(), site, file=file, flush=True)
        return polled(self, site, *arguments)

    presence.Presence.polled = noted


if __name__ == "__main__":
    note_arrivals((Path(sys.argv[-1]) / ARRIVALS).open("a"))
    presence.Presence.hold_s = presence.hold_among(1000)
    presence.Presence.beat_s = 1000 / presence.SITES_A_BEAT_SECOND
    coordinator.serve(Path(sys.argv[-1]))
