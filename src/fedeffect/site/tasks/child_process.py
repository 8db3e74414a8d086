"""Child processes that compute a site's tasks, since several in one process contend for the GIL.

They are started only when tasks queue at a large or busy site. Each reads the snapshot and the working
files, and hands back a draft; the gate and the network stay with the node. If one fails in any way, the node
does the task. Only the node and that child see what a pool pickles. journal/large-screens.md has the trials.
"""

import ctypes
import multiprocessing
import os
import threading
import time
from concurrent.futures import ProcessPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from typing import Any

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import encoded
from fedeffect.site import answers
from fedeffect.site.events import Events
from fedeffect.site.tasks import memory
from fedeffect.site.tasks.killable import Killable, prepare_child
from fedeffect.site.tasks.workspaces import RELEASE, Abandoned
from fedeffect.study.table import Table
from fedeffect.support import checkpoints

LEAST_ROWS = 100_000
"""At a smaller site, starting a process would take longer than the task (journal/site-node.md)."""
LEAST_CROWDED_S = 20.0
"""But it pays once so many core-seconds have been spent beside other tasks, as in a screen."""
IDLE_S = 600.0  # before an idle child is ended; a judgement, between its memory and the time to start one

_LOOK_EVERY_S = 0.05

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
    """Computes a task in this process, or in a child process if this one has other work."""

    def __init__(self, events: Events) -> None:
        self._events, self._here, self._lock = events, threading.Lock(), threading.Lock()
        self._idle: list[_Child] = []  # with the last used last
        self._busy = 0
        self._crowded_s = 0.0
        self.compilers = Killable()

    def answer(
        self,
        request: Message,
        site: str,
        table: Table,
        limits: Limits,
        workspace: Workspace,
        *,
        spare: bool,
        at_once: int = 2,
    ) -> Draft:
        """A `spare` task pauses for any other, so it does not take up this process.

        With over two tasks `at_once`, this process has enough to do in compiling, checking and sealing.
        """
        has_many = at_once > 2
        is_here = not (spare or (has_many and workspace.crowded())) and self._here.acquire(blocking=False)
        if not (spare or is_here) and (table.rows >= LEAST_ROWS or self._crowded_s >= LEAST_CROWDED_S):
            reply = self._ask_child(
                (encoded(request), site, table, limits), workspace, at_once - 1 + has_many
            )
            if isinstance(reply, Draft):
                return reply
            if reply:
                raise NotEstimable(*reply)
        began = time.thread_time()
        try:
            return answers.answer(request, site, table, limits, workspace)
        finally:
            self._crowded_s += (time.thread_time() - began) * workspace.crowded()
            if is_here:
                self._here.release()

    def rest(self, idle_s: float = IDLE_S) -> None:
        """Ends each child that has had no task for so long."""
        self.compilers.rest(idle_s)
        with self._lock:
            for child in [each for each in self._idle if time.monotonic() >= each.used_at + idle_s]:
                self._idle.remove(child)
                child.end()
                self._crowded_s *= bool(self._idle or self._busy)

    def _ask_child(self, task: tuple[object, ...], workspace: Workspace, most: int) -> Draft | Refused | None:
        """A study goes back to the child that remembers its last round, if that one is free."""
        with self._lock:
            if self._busy >= most:
                return None
            self._busy += 1
            self._idle.sort(key=lambda each: workspace.folder in each.studies)
            child = self._idle.pop() if self._idle else _Child()
            for other in self._idle:
                other.studies.discard(workspace.folder)
        try:
            return child.reply(task, workspace)
        except (RuntimeError, OSError) as error:
            self._events.log("fault", error=type(error).__name__, at="helper")
            child.end()
            return None
        finally:
            with self._lock:
                self._busy -= 1
                self._idle.append(child)


class _Child:
    """Its process starts with its first task, and again after it has ended."""

    def __init__(self) -> None:
        self._pool: ProcessPoolExecutor | None = None
        self._shared: Any = None
        self.studies: set[Path] = set()
        self.used_at = 0.0

    def reply(self, task: tuple[object, ...], workspace: Workspace) -> Draft | Refused | None:
        if self._pool is None:
            context = multiprocessing.get_context("spawn")
            self._shared = context.RawValue(_Shared)
            self._pool = ProcessPoolExecutor(1, context, _begin, (self._shared, RELEASE))
        self.studies.add(workspace.folder)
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
                self.end()
            raise
        finally:
            self.used_at = time.monotonic()
        return reply.result()

    def end(self) -> None:
        pool, self._pool = self._pool, None
        if pool:
            for process in [*pool._processes.values()]:
                process.kill()
            memory.children.discard(self._shared.pid)
            with suppress(RuntimeError):  # its thread never began
                pool.shutdown()


_shared: Any = None
_store = WorkStore()


def _begin(shared: Any, release: str) -> None:
    global _shared
    if release != RELEASE:  # the package was upgraded under the running node
        os._exit(0)
    _shared, shared.pid = shared, os.getpid()
    prepare_child()
    threading.Thread(target=_exit_with_node, daemon=True).start()


def _exit_with_node() -> None:
    node = multiprocessing.parent_process()
    assert node is not None
    node.join()
    os._exit(0)


def _reply(task: tuple[Any, ...], folder: Path, threads: int, common: Path | None) -> Draft | Refused | None:
    """Runs in the child. None for any fault: the node then repeats the task, and handles the fault itself."""
    request, site, table, limits = task
    workspace = Workspace(folder, threads, _checkpoint, _store.in_folder(common), lambda: _shared.crowded)
    try:
        with checkpoints.watched(_checkpoint, lambda: _shared.room_bytes):
            return answers.answer(Message.decode(request, is_trusted=True), site, table, limits, workspace)
    except NotEstimable as refusal:
        return str(refusal), refusal.cohort_rows, refusal.is_foregone
    except Exception:
        return None
    finally:
        memory.give_back()


def _checkpoint() -> None:
    if _shared.stop:
        raise Abandoned
