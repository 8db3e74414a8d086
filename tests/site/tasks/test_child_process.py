"""A site's second process: it gives the node's own bytes, and losing it costs only time."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site import answers
from fedeffect.site.events import Events
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.site.tasks import child_process, memory
from fedeffect.site.tasks.workspaces import Abandoned
from tests.site.harness import SITE, Hospital, question, until

two_cores = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="one core works on one task")

SEED_1_WAITS_FOR_A_FILE = """
import time, fedeffect.site.answers as e, fedeffect.site.tasks.child_process as child
child.LEAST_ROWS, real, home = 0, e.answer, pathlib.Path(sys.argv[1])
def answer(request, *rest):
    while e.header_of(request).question.seed == 1 and not (home / "go").exists():
        (home / "waiting").touch()
        time.sleep(0.02)
    return real(request, *rest)
e.answer = answer
"""


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


@pytest.fixture
def busy(monkeypatch):
    """An offloader whose own process is taken."""
    monkeypatch.setattr(child_process, "LEAST_ROWS", 0)
    offloader = child_process.Offloader(Events())
    with offloader._here:
        yield offloader
    offloader.rest(0)


async def with_a_child(site):
    """Study s1 holds the node's own process, so s2 has gone to the child process."""
    site.start(SEED_1_WAITS_FOR_A_FILE)
    await site.script.ask("clears", first_step(question()))
    site.script.post("s1", first_step(question(seed=1)))
    await until((site.home.path / "waiting").exists)
    assert (await site.script.ask("s2", first_step(question(seed=2)))).route == "summary"
    children = psutil.Process(site.process.pid).children()
    (child,) = [each for each in children if "--multiprocessing-fork" in each.cmdline()]
    return child


async def test_the_child_drafts_every_round_as_the_node_would(site, busy, tmp_path, monkeypatch):
    snapshot = Snapshots(tmp_path / "snapshots", site.home.source()).current()
    step, limits = first_step(question(subgroups={"old": "age > 60"})), Limits()
    monkeypatch.setattr(child_process, "answers", None)  # so that the node cannot step in
    while True:
        ours = answers.answer(step.request, SITE, snapshot, limits, Workspace(tmp_path / "ours"))
        theirs = busy.answer(
            step.request, SITE, snapshot, limits, Workspace(tmp_path / "theirs"), spare=False
        )
        assert theirs.summary.encode() == ours.summary.encode()
        assert theirs.parts == ours.parts
        assert busy._idle[0]._shared.pid
        if step.final:
            break
        step = next_step(step, dict.fromkeys(step.asked or (SITE, "twin"), ours.summary))
    with pytest.raises(NotEstimable, match="no eligible patients, or too few"):
        nobody = first_step(question(cohort="n < 0")).request
        busy.answer(nobody, SITE, snapshot, limits, Workspace(tmp_path), spare=False)


async def test_a_task_that_is_no_longer_wanted_does_not_hold_up_the_next(site, busy, tmp_path):
    snapshot = Snapshots(tmp_path / "snapshots", site.home.source()).current()

    def unwanted():
        raise Abandoned

    with pytest.raises(Abandoned):
        busy.answer(
            first_step(question()).request,
            SITE,
            snapshot,
            Limits(),
            Workspace(tmp_path, 1, unwanted),
            spare=False,
        )
    request = first_step(question()).request
    assert busy.answer(request, SITE, snapshot, Limits(), Workspace(tmp_path), spare=False).summary.arrays


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
@pytest.mark.parametrize("refused", ["_ExecutorManagerThread", "QueueFeederThread"])
async def test_the_node_does_the_task_if_the_pool_lacks_a_thread(site, busy, tmp_path, monkeypatch, refused):
    snapshot, real = Snapshots(tmp_path / "snapshots", site.home.source()).current(), threading.Thread.start

    def start(thread):
        if refused in (thread.name, type(thread).__name__):
            raise RuntimeError("can't start new thread")
        real(thread)

    monkeypatch.setattr(threading.Thread, "start", start)
    request = first_step(question()).request
    assert busy.answer(request, SITE, snapshot, Limits(), Workspace(tmp_path), spare=False).summary.arrays


@two_cores
async def test_a_killed_child_costs_no_answer(site):
    (await with_a_child(site)).kill()
    site.script.post("s3", first_step(question(seed=3)))
    await until(lambda: "BrokenProcessPool" in site.events)
    (site.home.path / "go").touch()
    assert [(await site.script.answer(study)).route for study in ("s1", "s3")] == ["summary"] * 2


@two_cores
async def test_killing_the_node_ends_the_child(site):
    child = await with_a_child(site)
    site.kill()

    def has_ended():
        try:
            return child.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    assert await until(has_ended)


async def test_a_site_of_many_cores_has_a_child_for_each_task_and_a_study_returns_to_its_own(
    site, tmp_path, monkeypatch
):
    monkeypatch.setattr(child_process, "LEAST_ROWS", 0)
    monkeypatch.setattr(child_process, "answers", None)  # so that the node cannot step in
    snapshot = Snapshots(tmp_path / "snapshots", site.home.source()).current()
    offloader, request = child_process.Offloader(Events()), first_step(question()).request
    together, reply, used = threading.Barrier(3), child_process._Child.reply, {}

    def noting(child, task, workspace):
        if workspace.folder not in used:
            together.wait(60)
        assert used.setdefault(workspace.folder, child) is child
        return reply(child, task, workspace)

    def ask(study):
        workspace = Workspace(tmp_path / study, crowded=lambda: True)
        return offloader.answer(request, SITE, snapshot, Limits(), workspace, spare=False, at_once=3).summary

    monkeypatch.setattr(child_process._Child, "reply", noting)
    try:
        with ThreadPoolExecutor(3) as threads:
            summaries = [*threads.map(ask, "abc"), *map(ask, "bacb")]
        pids = {child._shared.pid for child in used.values()}
        assert len({each.encode() for each in summaries}) == 1 and len(pids) == 3 and pids <= memory.children
    finally:
        offloader.rest(0)
    assert not any(map(psutil.pid_exists, pids)) and pids.isdisjoint(memory.children)
