"""A child process that computes a site's second task, since two in one interpreter would share its lock.

It is started only when tasks queue at a large site. It reads the snapshot and the study's working folder, and
hands back a draft; the gate and the network stay with the node. It ends when its standard input
closes, which the node's death does too. If it fails in any way, the node computes the task itself.
"""

import os
import queue
import select
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path
from typing import IO, Any

import msgspec
import numpy as np
import threadpoolctl

from fedeffect import estimation
from fedeffect.estimation.protocol import Draft, Limits, NotEstimable, Part, Workspace
from fedeffect.exact.message import Message
from fedeffect.site import memory
from fedeffect.site.permitted import Permitted
from fedeffect.site.tables.snapshots import Snapshot

RELEASE = version("fedeffect")
LEAST_ROWS = 100_000
"""At a smaller site, starting a process would take about as long as the task."""
IDLE_S = 120.0

_LOOK_EVERY_S = 0.02
_LENGTH_BYTES = 8


class HelperLost(Exception):
    """The process gave no answer."""


class _Order(msgspec.Struct, frozen=True):
    release: str  # the package may have been upgraded under a running node
    request: bytes
    site: str
    snapshot: str
    limits: Limits
    folder: str
    threads: int
    common: str | None


class _Drafted(msgspec.Struct, frozen=True, tag=True):
    summary: bytes
    cells: dict[str, Any]
    parts: tuple[Part, ...]


class _Refused(msgspec.Struct, frozen=True, tag=True):
    reason: str
    cohort_rows: int | None


class Cores:
    """Computes a task in this process, or in the helper if this process is computing another."""

    def __init__(self) -> None:
        self._here, self._there = threading.Lock(), threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None
        self._used_at = 0.0

    def answer(
        self, request: Message, site: str, snapshot: Snapshot, limits: Limits, workspace: Workspace
    ) -> Draft:
        if snapshot.rows < LEAST_ROWS:
            return _answer(request, site, snapshot, limits, workspace)
        if self._here.acquire(blocking=False):
            try:
                return _answer(request, site, snapshot, limits, workspace)
            finally:
                self._here.release()
        common = str(workspace.common) if workspace.common else None
        places = str(snapshot.folder), limits, str(workspace.folder), workspace.threads, common
        with self._there:
            reply = self._ask(_Order(RELEASE, request.encode(), site, *places), workspace.checkpoint)
        if isinstance(reply, _Refused):
            raise NotEstimable(reply.reason, reply.cohort_rows)
        return Draft(Message.decode(reply.summary), reply.cells, reply.parts)

    def rest(self, idle_s: float = IDLE_S) -> None:
        """End the helper if it has had no task for so long."""
        if self._there.acquire(blocking=False):
            if time.monotonic() >= self._used_at + idle_s:
                self._end()
            self._there.release()

    def _ask(self, order: _Order, checkpoint: Callable[[], None]) -> _Drafted | _Refused:
        try:
            process = self._process = self._process or _start()
            assert process.stdin and process.stdout
            _write(process.stdin, order)
            while not select.select([process.stdout], [], [], _LOOK_EVERY_S)[0]:
                checkpoint()
            return msgspec.msgpack.decode(_read(process.stdout), type=_Drafted | _Refused)
        except (OSError, EOFError, msgspec.DecodeError) as error:
            self._end()
            raise HelperLost from error
        except BaseException:
            self._end()
            raise
        finally:
            self._used_at = time.monotonic()

    def _end(self) -> None:
        process, self._process = self._process, None
        if process:
            memory.children.discard(process.pid)
            with suppress(BrokenPipeError), process:
                process.kill()


def _answer(request: Message, site: str, snapshot: Snapshot, limits: Limits, workspace: Workspace) -> Draft:
    table = Permitted(snapshot, estimation.question_of(request))
    return estimation.answer(request, site, table, limits, workspace)


def _start() -> subprocess.Popen[bytes]:
    """Its errors are discarded, since their text may quote a patient's value."""
    command, pipe = [sys.executable, "-P", "-m", __name__], subprocess.PIPE
    process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL)
    memory.children.add(process.pid)
    return process


def _write(pipe: IO[bytes], value: object) -> None:
    body = msgspec.msgpack.encode(value)
    pipe.write(len(body).to_bytes(_LENGTH_BYTES, "little") + body)
    pipe.flush()


def _read(pipe: IO[bytes]) -> bytes:
    if not (body := pipe.read(int.from_bytes(pipe.read(_LENGTH_BYTES), "little"))):
        raise EOFError
    return body


def _reply(order: _Order) -> _Drafted | _Refused:
    snapshot, common = Snapshot(Path(order.snapshot)), Path(order.common) if order.common else None
    workspace = Workspace(Path(order.folder), order.threads, common=common)
    try:
        draft = _answer(Message.decode(order.request), order.site, snapshot, order.limits, workspace)
    except NotEstimable as refusal:
        return _Refused(str(refusal), refusal.cohort_rows)
    cells = {name: np.asarray(counts).tolist() for name, counts in draft.cells.items()}
    return _Drafted(draft.summary.encode(), cells, draft.parts)


def _serve() -> None:
    orders: queue.SimpleQueue[_Order] = queue.SimpleQueue()

    def listen() -> None:
        try:
            with os.fdopen(os.dup(0), "rb") as pipe:
                while True:
                    orders.put(msgspec.msgpack.decode(_read(pipe), type=_Order))
        finally:
            os._exit(0)

    threading.Thread(target=listen, daemon=True).start()
    with suppress(OSError):  # a system that is out of memory should end this process, and not the node
        Path("/proc/self/oom_score_adj").write_text("1000")
    threadpoolctl.threadpool_limits(1)
    memory.keep_between_blocks()
    while (order := orders.get()).release == RELEASE:
        _write(sys.stdout.buffer, _reply(order))
        memory.give_back()


if __name__ == "__main__":
    _serve()
