"""Start, watch and stop the processes of a local network.

Nodes are forked from this process once it has imported their code. A thousand sites then share one
copy of Python, NumPy and Arrow, and none pays for the imports again.
"""

import gc
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
GRACE_S = 8.0
"""How long a node has between SIGTERM and SIGKILL, by judgement."""

_CAUSE = "Error: "
_BAD_INPUT = 2


@dataclass(frozen=True)
class NodeProcess:
    """One coordinator or site. `argv` starts it again as `serve(home)` did, but refreshes no source."""

    name: str
    role: str
    home: Path
    data: Path
    log: Path
    serve: Callable[[Path], object]

    @property
    def argv(self) -> list[str]:
        return [sys.executable, "-m", "fedeffect", self.role, "--home", str(self.home)]


@dataclass(frozen=True)
class Death:
    """A node that has ended. A negative `code` is the signal that ended it."""

    node: NodeProcess
    code: int

    @property
    def bad_input(self) -> bool:
        return self.code == _BAD_INPUT

    @property
    def cause(self) -> str:
        if self.code < 0:
            return f"it was ended by {signal.Signals(-self.code).name}"
        _, found, cause = self.node.log.read_text(errors="replace").rpartition(f"\n{_CAUSE}")
        return cause.strip() if found and self.code else f"it exited with code {self.code}"

    def __str__(self) -> str:
        return f"{self.node.role} {self.node.name} stopped: {self.cause}"


class Processes:
    """The nodes that we started and have not yet seen end. It forks, so use it before any thread starts."""

    def __init__(self) -> None:
        self.running: dict[int, NodeProcess] = {}
        # Only we hold the writing end, so it closes even if we are killed, and the nodes then stop.
        self._lifeline, self._held_end = os.pipe()
        self._turns, self._turns_end = os.pipe()

    def start(self, node: NodeProcess, *, waits_its_turn: bool = False, niceness: int = 0) -> int:
        node.log.parent.mkdir(parents=True, exist_ok=True)
        sys.stdout.flush()
        sys.stderr.flush()
        gc.freeze()  # or the child's first collection would copy every shared page
        with _signals_held():
            pid = os.fork()
            if pid == 0:
                self._become(node, waits_its_turn, niceness)
            self.running[pid] = node
        return pid

    def admit(self, nodes: int) -> None:
        """Let this many more of the nodes that wait their turn begin."""
        os.write(self._turns_end, bytes(nodes))

    def reap(self) -> list[Death]:
        """The nodes that have ended since the last call. Their process ids are free from here on."""
        deaths = []
        # Look, forget, and only then free the id: after Ctrl-C in between, we must not signal a reused id.
        while self.running and (ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
            node = self.running.pop(ended.si_pid, None)
            _, status = os.waitpid(ended.si_pid, 0)
            if node is not None:
                deaths.append(Death(node, os.waitstatus_to_exitcode(status)))
        return deaths

    def stop(self, grace_s: float = GRACE_S) -> None:
        """Ask every node to stop, paused ones too, and kill those that outlast the grace period."""
        with _signals_held():
            self._signal(signal.SIGTERM)
            self._signal(signal.SIGCONT)
            deadline = time.monotonic() + grace_s
            while self.running:
                if time.monotonic() >= deadline:
                    self._signal(signal.SIGKILL)
                time.sleep(0.002)
                self.reap()
            for end in (self._held_end, self._lifeline, self._turns_end, self._turns):
                os.close(end)

    def _signal(self, number: signal.Signals) -> None:
        for pid in self.running:
            os.kill(pid, number)

    def _become(self, node: NodeProcess, waits_its_turn: bool, niceness: int) -> NoReturn:
        code = 1
        try:
            os.close(self._held_end)
            _redirect_output(node.log)
            threading.Thread(target=_stop_with_parent, args=[self._lifeline], daemon=True).start()
            for number in STOP_SIGNALS:
                signal.signal(number, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            if waits_its_turn:
                os.read(self._turns, 1)
            os.nice(niceness)  # on Linux this is the thread's, and those that it starts inherit it
            node.serve(node.home)
            code = 0
        except Exception as error:
            code = _BAD_INPUT if isinstance(error, ValueError) else 1
            traceback.print_exc()
            print(f"{_CAUSE}{str(error) or repr(error)}", file=sys.stderr)
        finally:
            sys.stderr.flush()
            os._exit(code)  # never return into the parent's code


def _redirect_output(log: Path) -> None:
    with Path(os.devnull).open("rb") as nothing, log.open("ab") as file:
        os.dup2(nothing.fileno(), 0)
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)


def _stop_with_parent(lifeline: int) -> None:
    os.read(lifeline, 1)
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(GRACE_S)
    os.kill(os.getpid(), signal.SIGKILL)


@contextmanager
def _signals_held() -> Iterator[None]:
    """Put off Ctrl-C: a new child must not run its parent's handler, and stopping must not be cut short."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)
