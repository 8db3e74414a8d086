"""How much memory a site holds, and when its allocator hands memory back to the system."""

import ctypes
import gc
import io
import math
import mmap
import os
import re
from contextlib import suppress
from pathlib import Path

from fedeffect.support.checkpoints import OverLimit

MB = 1 << 20

children: set[int] = set()
"""The processes whose memory counts as this one's."""

_LIBC = ctypes.CDLL(None)
_IS_GLIBC = hasattr(_LIBC, "gnu_get_libc_version")
_TRIM_THRESHOLD, _MMAP_THRESHOLD, _ARENA_MAX = -1, -3, -8  # mallopt's names for them


def private_bytes() -> int:
    """Resident memory that the system cannot reclaim, so without mapped files. Known on Linux only."""
    return sum(map(_private_pages, [os.getpid(), *children])) * mmap.PAGESIZE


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


def keep_between_blocks() -> None:
    """Makes the allocator keep freed memory. Each block of rows needs the same arrays as the last, and fresh
    pages cost more than the arithmetic.

    One heap serves all threads, so that what one task frees the next can use.
    """
    if _IS_GLIBC:
        _LIBC.mallopt(_MMAP_THRESHOLD, 32 * MB)
        _LIBC.mallopt(_TRIM_THRESHOLD, 128 * MB)
        _LIBC.mallopt(_ARENA_MAX, 1)


def settle() -> None:
    """Freezes the imported objects. A full garbage collection would otherwise walk them during a task."""
    gc.freeze()


def give_back() -> None:
    """Returns freed memory to the system, so that it counts against no later task and no idle site."""
    if _IS_GLIBC:
        _LIBC.malloc_trim(0)
