"""Keeps a coordinator's background loops going while its machine is short of files or memory."""

import asyncio
import errno
import logging
from collections.abc import Awaitable, Callable

log = logging.getLogger(__name__)

SHORTAGES = (OSError, MemoryError, ImportError)
"""Libraries import some modules on first use, which takes a file and memory."""
RETRY_S = 1.0


def is_memory_shortage(error: BaseException) -> bool:
    """Whether it, or what led to it, says that the machine has no memory or thread to give."""
    if isinstance(error, BaseExceptionGroup):
        return any(map(is_memory_shortage, error.exceptions))
    if isinstance(error, OSError) and error.errno in (errno.EAGAIN, errno.ENOMEM):
        return True
    if isinstance(error, RuntimeError) and str(error).startswith(("can't start", "can't allocate")):
        return True
    earlier = error.__cause__ if error.__suppress_context__ else error.__context__
    return isinstance(error, MemoryError) or (earlier is not None and is_memory_shortage(earlier))


async def despite_shortages(loop: Callable[[], Awaitable[None]]) -> None:
    """Runs a loop that can safely begin again at any point, and begins it again after each shortage."""
    while True:
        try:
            return await loop()
        except SHORTAGES as error:
            log.warning("the machine is short of files or memory", extra={"cause": repr(error)})
        await asyncio.sleep(RETRY_S)
