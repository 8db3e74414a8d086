"""Small tools for concurrent work. They use no clock but the event loop's."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Sequence
from functools import partial
from typing import Any, Generic, TypeVar

from fedeffect.ledger.errors import MissingFile, Unavailable

T = TypeVar("T")
log = logging.getLogger("fedeffect.ledger")


class Tasks:
    """Owns a replica's background work, so that stopping the replica stops all of it."""

    def __init__(self) -> None:
        self._running: dict[asyncio.Task[Any], None] = {}
        self._closed = False

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._running[task] = None
        task.add_done_callback(self._finished)
        if self._closed:
            task.cancel()
        return task

    def _finished(self, task: asyncio.Task[Any]) -> None:
        del self._running[task]
        error = None if task.cancelled() else task.exception()
        if error and not isinstance(error, Unavailable | MissingFile):
            task.get_loop().call_exception_handler({"message": "a ledger task failed", "exception": error})

    def cancel(self) -> None:
        self._closed = True
        for task in self._running:
            task.cancel()

    async def close(self) -> None:
        self.cancel()
        await asyncio.gather(*self._running, return_exceptions=True)


class SharedRun(Generic[T]):
    """Lets many callers share one run of some work. Each gets a run that began after it called."""

    def __init__(self, tasks: Tasks, work: Callable[[], Awaitable[T]], at_once: int = 1) -> None:
        self._tasks, self._work = tasks, work
        self._turn = asyncio.Semaphore(at_once)
        self._next: asyncio.Task[T] | None = None
        self._callers: list[asyncio.Future[T]] = []
        self.latest: asyncio.Task[T] | None = None
        """The run that began last."""

    def start(self) -> asyncio.Task[T]:
        if self._next is None:
            self._callers = []
            self._next = self._tasks.spawn(self._run(self._callers))
            self._next.add_done_callback(partial(_pass_on_failure, self._callers))
        return self._next

    async def __call__(self) -> T:
        """Waits for the next run. It is like `asyncio.shield`, but a pass of the event loop quicker."""
        self.start()
        self._callers.append(outcome := asyncio.get_running_loop().create_future())
        return await outcome

    async def _run(self, callers: "list[asyncio.Future[T]]") -> T:
        async with self._turn:
            self.latest, self._next = self._next, None
            result = await self._work()
        for caller in callers:
            if not caller.done():
                caller.set_result(result)
        return result


def _pass_on_failure(callers: "list[asyncio.Future[T]]", run: "asyncio.Task[T]") -> None:
    for caller in callers:
        if not caller.done():
            if error := not run.cancelled() and run.exception():
                caller.set_exception(error)
            else:
                caller.cancel()


async def for_each(items: Iterable[T], work: Callable[[T], Awaitable[object]], at_once: int) -> None:
    """Works through the items, a few at a time. The first failure stops the rest."""
    queue = list(items)
    remaining = iter(queue)

    async def worker() -> None:
        for item in remaining:
            await work(item)

    workers = [asyncio.create_task(worker()) for _ in queue[:at_once]]
    try:
        await asyncio.gather(*workers)
    finally:
        for task in workers:
            task.cancel()


def pages(items: Sequence[T], size: int) -> Iterator[tuple[T, ...]]:
    return (tuple(items[start : start + size]) for start in range(0, len(items), size))
