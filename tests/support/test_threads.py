"""A pool that has been made needs no further thread from the machine."""

import ctypes
import threading
from pathlib import Path

import pytest

from fedeffect.support import threads
from fedeffect.support.threads import Threads, threads_before_a_fork


def allow_threads(monkeypatch, count):
    real, started = threading.Thread.start, []

    def start(thread):
        if len(started) == count:
            raise RuntimeError("can't start new thread")
        started.append(thread)
        real(thread)

    monkeypatch.setattr(threading.Thread, "start", start)
    return started


def test_all_of_a_pool_works_at_once_after_the_machine_has_run_out(monkeypatch):
    with Threads(4) as pool:
        allow_threads(monkeypatch, 0)
        barrier = threading.Barrier(4)
        assert sorted(pool.map(barrier.wait, [60] * 4)) == [0, 1, 2, 3]


def test_a_pool_that_cannot_start_whole_leaves_no_thread(monkeypatch):
    started = allow_threads(monkeypatch, 2)
    with pytest.raises(OSError, match="out of threads"):
        Threads(4)
    for thread in started:
        thread.join(60)
        assert not thread.is_alive()


def test_nobody_waits_for_ever_for_a_thread_that_dies_before_it_begins(monkeypatch):
    monkeypatch.setattr(threading.Thread, "start", threading.Thread.start)  # so that it is put back
    threads.bound_starts()
    with monkeypatch.context() as short, pytest.raises(OSError, match="out of threads"):
        short.setattr(threads, "LOOK_S", 0.01)
        short.setattr(threading.Thread, "_bootstrap", lambda _: None)
        Threads(1)
    with Threads(1) as pool:
        assert pool.submit(int).result() == 0


def test_a_pool_before_a_fork_outwaits_its_threads_destructors():
    libc, key = ctypes.CDLL(None), ctypes.c_uint()
    assert libc.pthread_key_create(ctypes.byref(key), libc.usleep) == 0

    def linger_at_exit():
        libc.pthread_setspecific(key, ctypes.c_void_p(300_000))
        return Path(f"/proc/self/task/{threading.get_native_id()}")

    with threads_before_a_fork(1) as pool:
        task = pool.submit(linger_at_exit).result()
        assert task.exists()
    assert not task.exists()
    libc.pthread_key_delete(key)
