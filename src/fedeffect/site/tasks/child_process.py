"""A child process that computes a site's second task, since two in one process contend for the GIL.

It is started only when tasks queue at a large site. It reads the snapshot and the working files, and hands
back a draft; the gate and the network stay with the node. If it fails in any way, the node does the task.
Only these two processes see what the pool pickles. journal/site-scheduling.md compares it with threads.
"""

import ctypes
import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import ProcessPoolExecutor, wait
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any

import threadpoolctl

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.site import answers
from fedeffect.site.events import Events
from fedeffect.site.tasks import memory
from fedeffect.site.tasks.workspaces import RELEASE, Abandoned
from fedeffect.study.table import Table
from fedeffect.support import checkpoints
from fedeffect.support.threads import bound_starts

LEAST_ROWS = 100_000
"""At a smaller site, starting a process would take longer than the task (journal/site-node.md)."""
IDLE_S = 600.0  # before an idle child is ended; a judgement, between its memory and the time to start one

_LOOK_EVERY_S = 0.02

Refused = tuple[str, int | None, bool]


class _Shared(ctypes.Structure):
    """What the node and its child process tell each other while a task runs."""

    _fields_ = (
        ("pid", ctypes.c_int),
        ("stop", ctypes.c_bool),
        ("crowded", ctypes.c_bool),
        ("room_bytes", ctypes.c_double),
    )


class Offloader:
    """Computes a task in this process, or in the child process if this process is computing another."""

    def __init__(self, events: Events) -> None:
        self._events, self._here, self._there = events, threading.Lock(), threading.Lock()
        self._pool: ProcessPoolExecutor | None = None
        self._shared: Any = None
        self._used_at = 0.0

    def answer(
        self, request: Message, site: str, table: Table, limits: Limits, workspace: Workspace, *, spare: bool
    ) -> Draft:
        """A `spare` task pauses for any other, so it does not take up this process."""
        if not spare and table.rows >= LEAST_ROWS:
            if self._here.acquire(blocking=False):
                try:
                    return answers.answer(request, site, table, limits, workspace)
                finally:
                    self._here.release()
            if reply := self._ask_child((request.encode(), site, table, limits), workspace):
                if isinstance(reply, Draft):
                    return reply
                raise NotEstimable(*reply)
        return answers.answer(request, site, table, limits, workspace)

    def rest(self, idle_s: float = IDLE_S) -> None:
        """End the child process if it has had no task for so long."""
        if self._there.acquire(blocking=False):
            if time.monotonic() >= self._used_at + idle_s:
                self._end()
            self._there.release()

    def _ask_child(self, task: tuple[object, ...], workspace: Workspace) -> Draft | Refused | None:
        if not self._there.acquire(blocking=False):
            return None
        try:
            return self._await_reply(task, workspace)
        except (RuntimeError, OSError) as error:
            self._events.log("fault", error=type(error).__name__, at="helper")
            self._end()
            return None
        finally:
            self._used_at = time.monotonic()
            self._there.release()

    def _await_reply(self, task: tuple[object, ...], workspace: Workspace) -> Draft | Refused | None:
        if self._pool is None:
            context = multiprocessing.get_context("spawn")
            self._shared = context.RawValue(_Shared)
            self._pool = ProcessPoolExecutor(1, context, _begin, (self._shared, RELEASE))
        shared, lent = self._shared, (workspace.folder, workspace.threads, workspace.store.folder)
        shared.stop, shared.crowded, shared.room_bytes = False, True, checkpoints.room_bytes()
        reply = self._pool.submit(_reply, task, *lent)
        manager: Any = self._pool._executor_manager_thread
        try:
            while not wait([reply], _LOOK_EVERY_S).done:
                if not manager.is_alive():  # as when it cannot start a thread
                    raise RuntimeError("the pool would never reply")
                memory.children.update([shared.pid] if shared.pid else [])
                workspace.checkpoint()
                shared.crowded, shared.room_bytes = workspace.crowded(), checkpoints.room_bytes()
        except BaseException:
            shared.stop = True
            if not wait([reply], 1.0).done:
                self._end()
            raise
        return reply.result()

    def _end(self) -> None:
        pool, self._pool = self._pool, None
        if pool:
            for child in multiprocessing.active_children():
                child.kill()
            with suppress(RuntimeError):  # its thread never began
                pool.shutdown()
            memory.children.clear()


_shared: Any = None


def _begin(shared: Any, release: str) -> None:
    global _shared
    if release != RELEASE:  # the package was upgraded under the running node
        os._exit(0)
    _shared, shared.pid = shared, os.getpid()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with suppress(OSError):  # a system that is out of memory should end this process, and not the node
        Path("/proc/self/oom_score_adj").write_text("1000")
    threadpoolctl.threadpool_limits(1)
    memory.keep_between_blocks()
    memory.settle()
    bound_starts()
    threading.Thread(target=_exit_with_node, daemon=True).start()


def _exit_with_node() -> None:
    node = multiprocessing.parent_process()
    assert node is not None
    node.join()
    os._exit(0)


def _reply(task: tuple[Any, ...], folder: Path, threads: int, common: Path | None) -> Draft | Refused | None:
    """Runs in the child. None for any fault: the node then repeats the task, and handles the fault itself."""
    request, site, table, limits = task
    workspace = Workspace(folder, threads, _checkpoint, _store(common), lambda: _shared.crowded)
    try:
        with checkpoints.watched(_checkpoint, lambda: _shared.room_bytes):
            return answers.answer(Message.decode(request), site, table, limits, workspace)
    except NotEstimable as refusal:
        return str(refusal), refusal.cohort_rows, refusal.is_foregone
    except Exception:
        return None
    finally:
        memory.give_back()


def _checkpoint() -> None:
    if _shared.stop:
        raise Abandoned


@lru_cache(maxsize=1)
def _store(common: Path | None) -> WorkStore:
    """The folder stands for the version of the table."""
    return WorkStore(common)
