"""Waking the coroutines that wait for a change."""

import asyncio
import math
from collections import deque
from collections.abc import Hashable


class Signals:
    """Waiters by key. Check the condition, then wait with no `await` between, and no change is missed."""

    def __init__(self) -> None:
        self._waiters: dict[Hashable, dict[asyncio.Future[None], None]] = {}

    async def wait(self, timeout_s: float, key: Hashable = None) -> None:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[None] = loop.create_future()
        waiters = self._waiters.setdefault(key, {})
        waiters[future] = None
        timer = loop.call_later(timeout_s, _resolve, future)
        try:
            await future
        finally:
            timer.cancel()
            del waiters[future]
            if not waiters:
                del self._waiters[key]

    def wake(self, key: Hashable = None) -> None:
        for future in self._waiters.get(key, ()):
            _resolve(future)


class Throttle:
    """Lets only a few callers through in each pass of the event loop, in the order in which they came.

    With thousands of sites' calls ready at once, one pass would take seconds. Readers and the other
    coordinators get one step a pass, so they would take this coordinator for dead.
    """

    def __init__(self, each_pass: int) -> None:
        self._each_pass, self._passed = each_pass, 0
        self._waiting: deque[asyncio.Future[None]] = deque()

    async def __call__(self) -> None:
        loop = asyncio.get_running_loop()
        if self._passed == 0:
            loop.call_soon(self._next_pass)
        if self._passed < self._each_pass:
            self._passed += 1
        else:
            self._waiting.append(turn := loop.create_future())
            await turn

    def _next_pass(self) -> None:
        self._passed = min(len(self._waiting), self._each_pass)
        for _ in range(self._passed):
            _resolve(self._waiting.popleft())
        if self._passed:
            asyncio.get_running_loop().call_soon(self._next_pass)


def _resolve(future: "asyncio.Future[None]") -> None:
    if not future.done():
        future.set_result(None)


def on_tick(time: float, period_s: float) -> float:
    """That time, less up to an eighth of its period, so that many sites' timers end together.

    Waking the event loop costs more than one site's beat does (journal/streams.md).
    """
    return time - time % 2.0 ** math.floor(math.log2(period_s / 8)) if time < math.inf else time


def now() -> float:
    """The event loop's timer: the only clock that rounds use, and the one that the simulator replaces."""
    return asyncio.get_running_loop().time()
