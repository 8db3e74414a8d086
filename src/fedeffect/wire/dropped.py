"""Keeps TLS connections that are dropped in mid-message out of the error log."""

import asyncio
import logging
from typing import Any

log = logging.getLogger(__name__)


def overlook_dropped_connections() -> None:
    """Callers drop one whenever another coordinator answers first, and uvloop would print a traceback."""
    if (loop := asyncio.get_running_loop()).get_exception_handler() is None:
        loop.set_exception_handler(_report)


def _report(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    if "SSL" in context.get("message", ""):
        log.debug("connection dropped", extra={"cause": repr(context.get("exception"))})
    else:
        loop.default_exception_handler(context)
