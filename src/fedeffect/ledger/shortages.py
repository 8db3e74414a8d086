"""Keeps a coordinator's background loops going while its machine is short of files or memory."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

log = logging.getLogger(__name__)

SHORTAGES = (OSError, MemoryError, ImportError)
"""Libraries import some modules on first use, which takes a file and memory."""
RETRY_S = 1.0


async def despite_shortages(loop: Callable[[], Awaitable[None]]) -> None:
    """Runs a loop that can safely begin again at any point, and begins it again after each shortage."""
    while True:
        try:
            return await loop()
        except SHORTAGES as error:
            log.warning("the machine is short of files or memory", extra={"cause": repr(error)})
        await asyncio.sleep(RETRY_S)
