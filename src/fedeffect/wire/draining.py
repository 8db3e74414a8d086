"""Stops an HTTP server's calls before aiohttp would.

Its own wait fails with `InvalidStateError` if a call ends in the pass of the event loop in which time is up.
"""

import asyncio
from typing import Any

from aiohttp import web
from aiohttp.typedefs import Handler


def draining_runner(app: web.Application, drain_s: float, **options: Any) -> web.AppRunner:
    """A stop waits `drain_s` for the calls in hand, and then cancels them."""
    calls: set[asyncio.Task[Any]] = set()

    @web.middleware
    async def note(request: web.Request, handler: Handler) -> web.StreamResponse:
        if call := asyncio.current_task():  # it lasts until the answer has been sent
            calls.add(call)
            call.add_done_callback(calls.discard)
        return await handler(request)

    async def drain(_: web.Application) -> None:
        if calls:
            await asyncio.wait([*calls], timeout=drain_s)
        for call in calls:
            call.cancel()

    app.middlewares.append(note)
    app.on_shutdown.append(drain)
    return web.AppRunner(app, access_log=None, shutdown_timeout=drain_s, **options)
