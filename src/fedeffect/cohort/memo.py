"""Results that a site remembers from one study for the next, such as its fitted models.

Analysts often repeat a study with another subgroup or modifier. Its models are then the same, bit for bit.
"""

import threading
from collections.abc import Callable, Hashable
from typing import Any, TypeVar

from cachetools import LRUCache

T = TypeVar("T")

MOST_RESULTS = 128
"""Enough for the last few dozen studies; a judgement, between memory and repeated work. A site that is short
of memory forgets them all."""


class Memo:
    """For one version of a table. Results must be small, must never change, and must hold no rows."""

    def __init__(self) -> None:
        self._results: LRUCache[Hashable, Any] = LRUCache(MOST_RESULTS)
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[type["Memo"], tuple[()]]:
        """A copy for another process, as benchmarks make, starts empty."""
        return Memo, ()

    def recall(self, key: Hashable, make: Callable[[], T]) -> T:
        """`key` names all that the result depends on, apart from the table."""
        with self._lock:
            if key in self._results:
                return self._results[key]
        result = make()
        with self._lock:
            return self._results.setdefault(key, result)

    def clear(self) -> None:
        with self._lock:
            self._results.clear()
