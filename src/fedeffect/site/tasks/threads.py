"""Lets a site have several tasks in hand, each on a thread.

All of a site's state is behind one lock, the "turn", which a task holds from its first check to its release.
It gives the turn up only while it computes its summary.
"""

import asyncio
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from fedeffect.site.tasks.scheduler import PAUSED_TASKS
from fedeffect.site.tasks.workspaces import MOST_TASKS
from fedeffect.support.threads import Threads

T = TypeVar("T")


class TaskThreads:
    def __init__(self) -> None:
        self._threads = Threads(MOST_TASKS + PAUSED_TASKS + 1, "task")  # and one for tidying
        self._turn = threading.Lock()

    async def run(self, work: Callable[[], T]) -> T:
        def in_turn() -> T:
            with self._turn:
                return work()

        return await asyncio.get_running_loop().run_in_executor(self._threads, in_turn)

    @contextmanager
    def aside(self) -> Iterator[None]:
        """Within `run`: let another thread have the turn, for work that touches no shared state."""
        self._turn.release()
        try:
            yield
        finally:
            self._turn.acquire()

    def close(self) -> None:
        self._threads.shutdown(cancel_futures=True)
