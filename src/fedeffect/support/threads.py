"""Threads on a machine that may be unable to start more."""

import errno
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

START_LOOKS, LOOK_S = 10, 0.5
"""The wait for a thread to begin, a judgement. It is in steps, so that a pause of the machine counts once."""

_start = threading.Thread.start


class _Begun(threading.Event):
    def wait(self, timeout: float | None = None) -> bool:
        for _ in range(START_LOOKS):
            if super().wait(LOOK_S):
                return True
        raise RuntimeError("can't start new thread: it did not begin")


def bound_starts() -> None:
    """Makes `Thread.start` raise, throughout this process, if its thread does not begin.

    Python would wait for ever for a thread that ran out of memory before its first line.
    """

    def start(thread: threading.Thread) -> None:
        if thread.ident is None:
            thread._started = _Begun()  # type: ignore[attr-defined]
        _start(thread)

    threading.Thread.start = start  # type: ignore[method-assign, assignment]


@contextmanager
def threads_before_a_fork(count: int) -> Iterator[ThreadPoolExecutor]:
    """A pool whose threads have left the process by the end, so that it is safe to fork.

    `join` returns while a thread is still running C libraries' destructors. OpenSSL's takes a global lock.
    A child that is forked just then hangs for good, as soon as one of its own threads first uses a cipher.
    """
    tasks: list[Path] = []

    def note() -> None:
        tasks.append(Path(f"/proc/self/task/{threading.get_native_id()}"))

    with ThreadPoolExecutor(count, initializer=note) as pool:
        yield pool
    while any(task.exists() for task in tasks):
        time.sleep(0.001)


class Threads(ThreadPoolExecutor):
    """Starts all of its threads at once, or raises OSError.

    The standard pool starts them in `submit`. If it cannot, it raises, and yet runs the work later.
    """

    def __init__(self, count: int, name: str = "") -> None:
        super().__init__(count, name)
        self.count, all_started = count, threading.Event()
        try:
            for _ in range(count):
                self.submit(all_started.wait)
        except RuntimeError as error:
            self.shutdown(wait=False, cancel_futures=True)
            raise OSError(errno.EAGAIN, "the machine is out of threads or memory") from error
        finally:
            all_started.set()
