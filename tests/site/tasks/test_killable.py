"""Work in a process that the node can kill: it stops when a checkpoint says so, and its faults come back."""

import ctypes
import errno
import os
import signal
import time
from functools import partial
from pathlib import Path

import psutil
import pytest

from fedeffect.data.omop.manifest import OverDisk, Problem, Unusable
from fedeffect.data.sources.source import Unreadable
from fedeffect.site.access.policy import Resources
from fedeffect.site.events import fault
from fedeffect.site.tasks import memory
from fedeffect.site.tasks.killable import Killable, Lost
from fedeffect.site.tasks.workspaces import Abandoned, checkpoint_for
from fedeffect.support import checkpoints
from fedeffect.support.checked import Damaged
from fedeffect.support.faults import is_inherent


@pytest.fixture
def killable(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]), prepend=os.pathsep)
    yield (processes := Killable())
    processes.rest(0)


def deaf(file, size=0):
    """Passes no checkpoint, and keeps the interpreter's lock."""
    held = b"x" * size
    file.write_text(str(len(held)))
    ctypes.PyDLL(None).pause()


def fail(which):
    if which == "by the machine":
        raise ValueError("closed") from OSError()
    raise {
        "unusable": Unusable(Problem("Barred.", is_denied=True)),
        "unreadable": Unreadable("Bad.", "a cell", "Told."),
        "damaged": Damaged(Path("page")),
        "full": OSError(errno.ENOSPC, "Full"),
        "disk": OverDisk(),
        "bug": KeyError(1),
    }[which]


def count_steps(file):
    for _ in range(20):
        with file.open("a") as steps:
            steps.write(".")
        time.sleep(0.06)
        checkpoints.check()


def test_work_that_passes_no_checkpoint_is_stopped(killable, tmp_path):
    def wanted():
        if (tmp_path / "begun").exists():
            raise Abandoned

    pid = killable.run(os.getpid)
    with pytest.raises(Abandoned), checkpoints.watched(wanted, lambda: 1e12):
        killable.run(partial(deaf, tmp_path / "begun"))
    assert not psutil.pid_exists(pid) and pid not in memory.children
    assert killable.run(os.getpid) not in (pid, os.getpid())


def test_its_memory_counts_against_the_sites_limit(killable, tmp_path):
    killable.run(os.getpid)
    limit = Resources(memory_mb=memory.private_bytes() // memory.MB + 200)
    with (
        pytest.raises(checkpoints.OverLimit),
        checkpoints.watched(checkpoint_for(limit, lambda: True), float),
    ):
        killable.run(partial(deaf, tmp_path / "begun", 400 * memory.MB))


def test_it_pauses_while_its_task_does(killable, tmp_path):
    steps, seen = tmp_path / "steps", []

    def pause_once():
        if steps.exists() and not seen:
            before = steps.stat().st_size
            time.sleep(0.6)
            seen.append(steps.stat().st_size - before)

    with checkpoints.watched(pause_once, lambda: 1e12):
        killable.run(partial(count_steps, steps))
    assert seen[0] <= 2 and steps.stat().st_size == 20


def test_its_errors_mean_what_they_would_in_the_node(killable):
    pid = killable.run(os.getpid)
    for which in ("unusable", "unreadable", "damaged", "full", "disk", "bug", "by the machine"):
        errors = []
        for run in (killable.run, lambda work: work()):
            with pytest.raises(Exception) as raised:
                run(partial(fail, which))
            error, fields = raised.value, vars(raised.value).copy()
            fields.pop("frames_elsewhere", None)
            place = fault(error)["at"][-1]
            errors.append(
                (type(error), str(error), fields, getattr(error, "errno", 0), is_inherent(error), place)
            )
        assert errors[0] == errors[1]
    assert killable.run(os.getpid) == pid


def test_a_process_that_dies_is_replaced(killable):
    with pytest.raises(Lost):
        killable.run(partial(signal.raise_signal, signal.SIGKILL))
    idle = psutil.Process(killable.run(os.getpid))
    idle.kill()
    os.waitid(os.P_PID, idle.pid, os.WEXITED | os.WNOWAIT)
    assert killable.run(os.getpid) != idle.pid
