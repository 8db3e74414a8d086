"""How much memory a site holds, and when its allocator hands memory back to the system."""

import gc
import io
import math
import mmap
import os
import re
import time
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from fedeffect.support.checkpoints import OverLimit
from fedeffect.support.heap import give_back as give_back
from fedeffect.support.heap import keep_between_blocks as keep_between_blocks

MB = 1 << 20
_CHILDREN_EVERY_S = 0.05  # to look at each of them for every task took a tenth of a busy node's time

children: set[int] = set()
"""The processes whose memory counts as this one's."""


def private_bytes() -> int:
    """Resident memory that the system cannot reclaim, so without mapped files. Known on Linux only."""
    of_children = _pages_of(frozenset(children), time.monotonic() // _CHILDREN_EVERY_S)
    return (_private_pages(os.getpid()) + of_children) * mmap.PAGESIZE


@lru_cache(maxsize=1)
def _pages_of(processes: frozenset[int], moment: float) -> int:
    return sum(map(_private_pages, processes))


def _private_pages(process: int) -> int:
    try:
        with io.FileIO(f"/proc/{process}/statm") as file:
            _, resident, shared, *_ = map(int, file.read(256).split())
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return resident - shared


def is_over_limit(error: MemoryError, limit_mb: int) -> bool:
    """Whether the site's limit would have stopped the work, even on a machine with memory to spare."""
    shape, dtype = getattr(error, "shape", ()), getattr(error, "dtype", None)  # of the array that NumPy lacks
    return isinstance(error, OverLimit) or (
        dtype is not None and math.prod(shape) * dtype.itemsize > limit_mb * MB
    )


def system_kills() -> int:
    """How many processes Linux has killed for their memory since it started, under any cap."""
    with suppress(OSError):
        if found := re.search(rb"^oom_kill (\d+)", Path("/proc/vmstat").read_bytes(), re.MULTILINE):
            return int(found[1])
    return 0


def settle() -> None:
    """Freezes the imported objects. A full garbage collection would otherwise walk them during a task."""
    gc.freeze()
