"""Processes for work that may pass no checkpoint for minutes, as while DuckDB plans a query.

The node passes the task's checkpoints on the process's behalf, and kills it if one raises. Only the node and
that process see what is pickled. journal/stopping-any-study.md has the trials.
"""

import os
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, TypeVar

import threadpoolctl

from fedeffect.site import without_pandas
from fedeffect.site.tasks import memory
from fedeffect.support import checkpoints
from fedeffect.support.faults import is_inherent
from fedeffect.support.threads import bound_starts

T = TypeVar("T")
_Started = tuple[int, Callable[[], object]]  # its id, and how to wait for its end

_LOOK_EVERY_S = 0.05
_GO_ON = "May the work go on, and with how much room?"


class Lost(ChildProcessError):
    """The process ended by itself, or something other than the node killed it."""


class _Failure(NamedTuple):
    """An exception in parts, since pickle would call a constructor that takes other arguments."""

    kind: type[BaseException]
    args: tuple[object, ...]
    fields: dict[str, object]

    @classmethod
    def of(cls, error: Exception) -> "_Failure":
        frames = traceback.extract_tb(error.__traceback__)
        places = [traceback.FrameSummary(each.filename, each.lineno, each.name) for each in frames]
        failure = cls(type(error), error.args, vars(error) | {"frames_elsewhere": places})
        if is_inherent(failure.error()) and not is_inherent(error):  # by a cause, which stays behind
            failure.fields["__cause__"] = OSError()
        return failure

    def error(self) -> BaseException:
        error = self.kind.__new__(self.kind, *self.args)
        error.args = self.args
        for name, value in self.fields.items():
            setattr(error, name, value)
        return error


class _Process:
    def __init__(self, start: Callable[[int, int], _Started]) -> None:
        """`start` begins a process that serves a connection while a lifeline is open."""
        self._connection, theirs = Pipe()
        lifeline, self._held = Pipe(duplex=False)
        with theirs, lifeline:
            self._pid, self._wait = start(theirs.fileno(), lifeline.fileno())
        memory.children.add(self._pid)
        self.used_at = time.monotonic()

    def outcome(self, work: Callable[[], object]) -> object:
        """While a checkpoint pauses this thread, the process gets no reply, and so pauses too."""
        self._talk(self._connection.send, (work, checkpoints.room_bytes()))
        while True:
            has_spoken = self._connection.poll(_LOOK_EVERY_S)
            said = self._talk(self._connection.recv) if has_spoken else None
            if isinstance(said, tuple):
                self.used_at = time.monotonic()
                return said
            checkpoints.check()
            if said == _GO_ON:
                self._talk(self._connection.send, checkpoints.room_bytes())

    def has_ended(self) -> bool:
        """Ask only while it is idle."""
        return self._connection.poll()

    def end(self) -> None:
        memory.children.discard(self._pid)
        os.kill(self._pid, signal.SIGKILL)
        self._wait()
        self._connection.close()
        self._held.close()

    @staticmethod
    def _talk(call: Callable[..., T], *arguments: object) -> T:
        try:
            return call(*arguments)
        except (EOFError, OSError):
            raise Lost("The process that compiles cohorts has ended.") from None


_forked: list[_Process] = []


def fork_ahead() -> None:
    """Gives this node a process that shares the code which is loaded. No other thread may be at work."""

    def fork(connection: int, lifeline: int) -> _Started:
        if pid := os.fork():
            return pid, lambda: os.waitpid(pid, 0)
        kept = {0, 1, 2, connection, lifeline}
        for inherited in {int(each.name) for each in Path("/dev/fd").iterdir()} - kept:
            with suppress(OSError):  # the listing's own
                os.close(inherited)
        _serve(connection, lifeline)

    _forked.append(_Process(fork))


def _spawn(connection: int, lifeline: int) -> _Started:
    code = f"import {__name__} as this; this._serve({connection}, {lifeline})"
    process = subprocess.Popen([sys.executable, "-P", "-c", code], pass_fds=(connection, lifeline))
    return process.pid, process.wait


class Killable:
    """Runs each piece of work in a process of its own, which is kept for the next."""

    def __init__(self) -> None:
        self._idle, self._lock = _forked, threading.Lock()

    def run(self, work: Callable[[], T]) -> T:
        """Raises what the work or a checkpoint does, or `Lost`. The work has stopped by then."""
        process = self._take()
        try:
            outcome: Any = process.outcome(work)
        except BaseException:
            process.end()
            raise
        with self._lock:
            self._idle.append(process)
        if isinstance(outcome, _Failure):
            raise outcome.error()
        result: T = outcome[0]
        return result

    def rest(self, idle_s: float) -> None:
        """Ends each process that has had no work for so long. The last used stays, unless that is 0."""
        with self._lock:
            for process in self._idle[: -1 if idle_s else None]:
                if time.monotonic() >= process.used_at + idle_s:
                    self._idle.remove(process)
                    process.end()

    def _take(self) -> _Process:
        with self._lock:
            while self._idle:
                if not (process := self._idle.pop()).has_ended():
                    return process
                process.end()
        return _Process(_spawn)


class _Node:
    """As the process sees it. A question is always under way, so the work seldom waits for a reply."""

    def __init__(self, connection: Connection, room_bytes: float) -> None:
        self._connection, self.room_bytes = connection, room_bytes
        self._due_at, self._has_asked = 0.0, False

    def checkpoint(self) -> None:
        if time.monotonic() < self._due_at:
            return
        self.settle()
        if self.room_bytes < memory.private_bytes():  # or what it has freed would be held against it
            memory.give_back()
        self._connection.send(_GO_ON)
        self._due_at, self._has_asked = time.monotonic() + _LOOK_EVERY_S, True

    def settle(self) -> None:
        if self._has_asked:
            self.room_bytes, self._has_asked = self._connection.recv(), False


def prepare_child() -> None:
    """For any process that computes for the node."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with suppress(OSError):  # a system that is out of memory should end this process, and not the node
        Path("/proc/self/oom_score_adj").write_text("1000")
    threadpoolctl.threadpool_limits(1)
    memory.keep_between_blocks()
    memory.settle()
    bound_starts()


def _serve(descriptor: int, lifeline: int) -> NoReturn:
    def exit_with_node() -> None:
        os.read(lifeline, 1)
        os._exit(0)

    try:
        os.umask(0o077)
        without_pandas.keep_out()
        prepare_child()
        threading.Thread(target=exit_with_node, daemon=True).start()
        connection = Connection(descriptor)
        while True:
            connection.send(_outcome(connection, *connection.recv()))
            memory.give_back()
    finally:
        os._exit(0)


def _outcome(connection: Connection, work: Callable[[], object], room_bytes: float) -> tuple[object, ...]:
    node = _Node(connection, room_bytes)
    try:
        with checkpoints.watched(node.checkpoint, lambda: node.room_bytes):
            return (work(),)
    except Exception as error:
        return _Failure.of(error)
    finally:
        node.settle()
