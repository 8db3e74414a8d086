"""Blocking calls to a network, usable where an event loop is already running, as in a notebook."""

import asyncio
import threading
import weakref
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

from fedeffect.identity.home import Home
from fedeffect.wire.dial import Dialler

T = TypeVar("T")


class Connection:
    """A dialler on a thread of its own. It keeps its TLS connections, and its choice of coordinator."""

    def __init__(self, home: Home, patience_s: float) -> None:
        self.dialler = Dialler(home, patience_s)
        opened: Future[tuple[asyncio.AbstractEventLoop, asyncio.Event]] = Future()
        thread = threading.Thread(target=asyncio.run, args=[_hold_open(self.dialler, opened)], daemon=True)
        thread.start()
        self._loop, closing = opened.result()
        self.close = weakref.finalize(self, _close, self._loop, closing, thread)

    def run(self, call: Coroutine[Any, Any, T]) -> T:
        future = asyncio.run_coroutine_threadsafe(call, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # after Ctrl-C


async def _hold_open(
    dialler: Dialler, opened: "Future[tuple[asyncio.AbstractEventLoop, asyncio.Event]]"
) -> None:
    async with dialler:
        closing = asyncio.Event()
        opened.set_result((asyncio.get_running_loop(), closing))
        await closing.wait()


def _close(loop: asyncio.AbstractEventLoop, closing: asyncio.Event, thread: threading.Thread) -> None:
    loop.call_soon_threadsafe(closing.set)
    if thread is not threading.current_thread():
        thread.join()
