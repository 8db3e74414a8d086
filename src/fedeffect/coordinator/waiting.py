"""Waking the coroutines that wait for a change."""

import asyncio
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


def _resolve(future: "asyncio.Future[None]") -> None:
    if not future.done():
        future.set_result(None)


def now() -> float:
    """The event loop's timer: the only clock that rounds use, and the one that the simulator replaces."""
    return asyncio.get_running_loop().time()
