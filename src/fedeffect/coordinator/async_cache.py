"""A cache for values that never change, such as whatever is made from a content-addressed file."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from cachetools import LRUCache

T = TypeVar("T")

MOST_VALUES = 1024
"""A small value's overhead exceeds its size, so a limit on bytes alone would let memory grow for years
(journal/own-slowness.md)."""


class AsyncCache(Generic[T]):
    """When a thousand callers want the same missing value, it is made once."""

    def __init__(self, capacity: int, size: Callable[[T], int]) -> None:
        self._values: LRUCache[Hashable, T] = LRUCache(
            capacity, getsizeof=lambda value: max(size(value), capacity // MOST_VALUES)
        )
        self._making: dict[Hashable, asyncio.Task[T]] = {}

    async def get(self, key: Hashable, make: Callable[[], Coroutine[Any, Any, T]]) -> T:
        if (value := self._values.get(key)) is not None:
            return value
        if key not in self._making:
            self._making[key] = asyncio.create_task(make())
            self._making[key].add_done_callback(lambda task: self._keep(key, task))
        return await asyncio.shield(self._making[key])

    def _keep(self, key: Hashable, task: "asyncio.Task[T]") -> None:
        del self._making[key]
        made = not task.cancelled() and task.exception() is None
        if made and self._values.getsizeof(task.result()) <= self._values.maxsize:
            self._values[key] = task.result()
