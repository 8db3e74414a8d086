"""An asyncio loop whose clock jumps to the next timer, so a run is quick and depends on its seed alone."""

import asyncio


class VirtualLoop(asyncio.BaseEventLoop):
    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector = self

    def time(self):
        return self._now

    def select(self, timeout):
        if timeout is None:
            raise RuntimeError("every task is waiting, and no timer is set")
        self._now += timeout
        return ()

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass

    def run_in_executor(self, *_):
        raise RuntimeError("simulated code must not use threads")


def now():
    return asyncio.get_running_loop().time()
