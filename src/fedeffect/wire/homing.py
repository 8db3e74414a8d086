"""When a site leaves a home that is slow, though not silent, and for which other.

The site alone decides, so no word has to get through the link that is at fault. It has no I/O of its own, so
the simulator runs it as it is. The constants are judgements: journal/narrow-links.md.
"""

import asyncio
from collections.abc import Callable, Sequence
from typing import Protocol, TypeVar

from fedeffect.wire.stream import pulse_s

LATE_S, HEAD_START_S = 1.0, 0.5
"""The least by which a stream must be late, and by which another coordinator must then be quicker. Both are
half a beat if that is longer, since a large network's sites could swamp it with handshakes."""
LONGEST_REST_S = 60.0
WARINESS, MOVE_REMEMBERED_S = 3, 300.0
"""Each recent move multiplies the head start by this. Or sites would chase each other among busy homes."""


class Home(Protocol):
    beat_s: float

    def waited_s(self) -> float:
        """How long its stream has been silent, or has left something unacknowledged."""

    async def answers(self) -> bool:
        """Whether it answers a ping, on another connection."""


H = TypeVar("H", bound=Home)


async def keep_quickest(
    in_order: Callable[[], Sequence[H]], move: Callable[[H, H], None], lot: float
) -> None:
    """Until cancelled. The present home is first `in_order`. `lot`, from 0 to 1, keeps sites out of step.

    A site whose own link is thin finds no other quicker, and nor does one whose whole network is busy.
    """
    clock, rest_s, moves_at = asyncio.get_running_loop().time, LATE_S, list[float]()
    while True:
        home = (homes := in_order())[0]
        left_s = pulse_s(home.beat_s) + max(LATE_S, home.beat_s / 2) - home.waited_s()
        if left_s > 0.01 or len(homes) == 1:
            rest_s = LATE_S
            await asyncio.sleep(left_s if len(homes) > 1 else LONGEST_REST_S)
            continue
        moves_at = [at for at in moves_at if clock() < at + MOVE_REMEMBERED_S]
        head_start_s = max(HEAD_START_S, home.beat_s / 2) * (1 + lot) * WARINESS ** len(moves_at)
        other = await _quickest(homes, head_start_s)
        if other is not None and other is not home and in_order()[0] is home:
            move(home, other)
            moves_at.append(clock())
        await asyncio.sleep(rest_s)
        rest_s = min(2 * rest_s, LONGEST_REST_S)


async def _quickest(homes: Sequence[H], head_start_s: float) -> H | None:
    async def ping(turn: int, home: H) -> H | None:
        await asyncio.sleep(turn * head_start_s)
        return home if await home.answers() else None

    pings = [asyncio.create_task(ping(*each)) for each in enumerate(homes)]
    try:
        running = {*pings}
        while running:
            _, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            if answered := [home for each in pings if each.done() and (home := each.result())]:
                return answered[0]
        return None
    finally:
        for each in pings:
            each.cancel()
