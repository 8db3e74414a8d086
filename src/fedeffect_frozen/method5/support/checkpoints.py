"""Lets a site stop or pause a task in code that knows nothing of sites. Elsewhere these calls do nothing."""

import math
from collections.abc import Callable
from contextvars import ContextVar

_LEAST_CLAIM_BYTES = 4 << 20  # the next checkpoint is soon enough for less; a judgement

_watch: ContextVar[tuple[Callable[[], None], Callable[[], float]]] = ContextVar(
    "watch", default=(lambda: None, lambda: math.inf)
)


class OverLimit(MemoryError):
    """The work needs more memory than the site allows. Any other MemoryError belongs to the machine."""


def check() -> None:
    """Raises if the work is no longer wanted. Call it within any work whose length a study decides."""
    _watch.get()[0]()


def room_bytes() -> float:
    return _watch.get()[1]()


def claim(size_bytes: int) -> None:
    """Call it before making an array that grows faster than a study's width. Raises OverLimit."""
    if size_bytes >= _LEAST_CLAIM_BYTES:
        check()
        if size_bytes > room_bytes():
            raise OverLimit
