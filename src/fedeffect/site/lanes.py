"""Lets a site work on two tasks at once, since one task rarely keeps two cores busy.

All of a site's state is behind one turn, which a task holds from its first check to its release. It gives
the turn up only while it computes its summary.
"""

import asyncio
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

T = TypeVar("T")

LANES = 2


class Lanes:
    def __init__(self) -> None:
        # A thread for each lane, so that a task on its own always reuses the same thread's freed memory.
        self._threads = [ThreadPoolExecutor(1, f"lane-{lane}") for lane in range(LANES)]
        self._turn = threading.Lock()

    async def run(self, lane: int, work: Callable[[], T]) -> T:
        def in_turn() -> T:
            with self._turn:
                return work()

        return await asyncio.get_running_loop().run_in_executor(self._threads[lane], in_turn)

    @contextmanager
    def aside(self) -> Iterator[None]:
        """Within `run`: let the other lane have the turn, for work that touches no shared state."""
        self._turn.release()
        try:
            yield
        finally:
            self._turn.acquire()

    def close(self) -> None:
        for thread in self._threads:
            thread.shutdown(cancel_futures=True)
