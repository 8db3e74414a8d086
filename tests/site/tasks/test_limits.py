"""No task takes all of a site's memory or time, and no fault of its machine makes it decline."""

import re
import socket
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pytest

from fedeffect.cohort import blocks
from fedeffect.cohort.workspace import Workspace
from fedeffect.identity.addresses import HomeError
from fedeffect.learner.search.likelihood import Gram
from fedeffect.planning.planner import first_step
from fedeffect.site.events import Events
from fedeffect.study.grammar import parse_condition
from fedeffect.support import checkpoints
from tests.site.harness import Hospital, patients, question, until

ALLOW_ALL = '[columns]\nany = ["*"]\n[resources]\n'
NO_THREADS_WHILE_TOLD = """
import fedeffect.site.answers as e
real = e.answer
def answer(*arguments):
    if pathlib.Path(sys.argv[1], "told").exists():
        raise RuntimeError("can't start new thread for Jane Doe")
    return real(*arguments)
e.answer = answer
"""
NO_MEMORY_WHILE_TOLD = """
import {module} as m
real = m.{name}
def short(*arguments):
    if pathlib.Path(sys.argv[1], "told").exists():
        {shortage}
    return real(*arguments)
m.{name} = short
"""
NO_THREAD_STARTS_ONCE_RUNNING = """
import threading, fedeffect.site.node as node
real = node.SiteNode._run
def refuse(_):
    raise RuntimeError("can't start new thread")
def run(self):
    threading.Thread.start = refuse
    return real(self)
node.SiteNode._run = run
"""
SEED_1_IS_KILLED = """
import os, fedeffect.site.answers as e, fedeffect.site.tasks.memory as memory
real, kills = e.answer, pathlib.Path(sys.argv[1], "kills")
kills.touch()
memory.system_kills = lambda: {counted} * len(kills.read_text())
def answer(request, *rest):
    if e.header_of(request).question.seed == 1 and len(kills.read_text()) < 4:
        kills.write_text(kills.read_text() + "x")
        os.kill(os.getpid(), 9)
    return real(request, *rest)
e.answer = answer
"""
SEED_1_LEAVES_GARBAGE = """
import gc, fedeffect.site.answers as e
real = e.answer
gc.disable()
def answer(request, site, table, limits, workspace):
    workspace.checkpoint()
    if e.header_of(request).question.seed == 1:
        found = real(request, site, table, limits, workspace)
        cycle = [b"x" * 2**28]
        cycle.append(cycle)
        return found
    return real(request, site, table, limits, workspace)
e.answer = answer
"""
THE_LAST_TRY_MEETS_A_LOAD = """
import time, fedeffect.site.answers as e, fedeffect.site.loading.loader as loader
from fedeffect.support.checkpoints import OverLimit
real, read, tries, stopped = e.answer, loader.Snapshots.load, [], []
def greedy(*arguments):
    hoard = b"x" * 2**28 * bool(tries)
    while tries and not stopped:
        time.sleep(0.02)
    return read(*arguments)
def answer(request, site, table, limits, workspace):
    tries.append(request)
    if len(tries) == 1:
        raise OverLimit
    print("try", len(tries), file=sys.stderr, flush=True)
    try:
        while len(tries) == 2:
            workspace.checkpoint()
            time.sleep(0.02)
    finally:
        stopped.append(True)
    return real(request, site, table, limits, workspace)
e.answer, loader.Snapshots.load = answer, greedy
"""
SEEDS_NEVER_END = """
import time, fedeffect.site.answers as e, fedeffect.site.tasks.scheduler as scheduler
real, scheduler.LONG_S, scheduler.LAG_S = e.answer, 0.3, 0.3
def answer(request, site, table, limits, workspace):
    while e.header_of(request).question.seed:
        print("busy", file=sys.stderr, flush=True)
        workspace.checkpoint()
        time.sleep(0.02)
    return real(request, site, table, limits, workspace)
e.answer = answer
"""


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


async def test_a_fault_of_the_machine_is_reported_and_waited_out(site):
    (told := site.home.path / "told").touch()
    site.start(NO_THREADS_WHILE_TOLD)
    site.script.post("s", first_step(question()))
    await until(lambda: any(b'"machine"' in c.body or c.refusal for c in site.script.sent("poll", "refuse")))
    told.unlink()
    assert (await site.script.answer("s")).route == "summary"
    assert "RuntimeError" in site.events and "Jane" not in site.events


@pytest.mark.parametrize(
    ("module", "name"),
    [("fedeffect.site.answers", "answer"), ("fedeffect.site.tasks.memory", "give_back")],
)
async def test_a_machine_short_of_memory_is_waited_out(site, module, name):
    (told := site.home.path / "told").touch()
    site.start(NO_MEMORY_WHILE_TOLD.format(module=module, name=name, shortage="raise MemoryError"))
    site.script.post("s", first_step(question()))
    await until(lambda: any(b'"machine"' in c.body or c.refusal for c in site.script.sent("poll", "refuse")))
    told.unlink()
    assert (await site.script.answer("s")).route == "summary"


async def test_an_array_beyond_the_limit_is_declined_even_if_the_machine_refuses_it_first(site):
    (site.home.path / "told").touch()
    shortage = "__import__('numpy').empty(1 << 58)"
    site.start(NO_MEMORY_WHILE_TOLD.format(module="fedeffect.site.answers", name="answer", shortage=shortage))
    assert "more memory" in (await site.script.ask("s", first_step(question()))).refusal.reason


async def test_a_site_that_can_start_no_more_threads_carries_on(site):
    site.home.policy_file.write_text(ALLOW_ALL + "cores = 1")
    site.start(NO_THREAD_STARTS_ONCE_RUNNING)
    assert (await site.script.ask("s", first_step(question()))).route == "summary"


@pytest.mark.parametrize("for_memory", [True, False])
async def test_a_task_is_declined_only_if_the_node_keeps_being_killed_for_its_memory(site, for_memory):
    site.script.post("s", first_step(question(seed=1)))
    while not site.script.sent("summary", "refuse"):
        site.start(SEED_1_IS_KILLED.format(counted=for_memory))
        await until(lambda: site.process.poll() is not None or site.script.sent("summary", "refuse"))
    refusal = (await site.script.answer("s")).refusal
    assert "more memory" in refusal.reason if for_memory else refusal is None
    assert (await site.script.ask("next", first_step(question()))).route == "summary"


async def test_a_wide_study_is_declined_before_it_passes_the_memory_limit(site):
    random, levels = np.random.default_rng(0), [f"level_{n}" for n in range(12)]
    wide = {f"x{n}": random.choice(levels, 20_000).astype(object) for n in range(200)}
    site.replace_table(patients(20_000) | wide)
    site.home.policy_file.write_text(ALLOW_ALL + "memory_mb = 300")
    site.start()
    await site.script.ask("warm", first_step(question()))
    Path(f"/proc/{site.process.pid}/clear_refs").write_text("5")  # forgets the peak so far
    _, last = (await site.script.run("s", question(covariates=tuple(wide))))[-1]
    assert "more memory" in last.refusal.reason
    status = Path(f"/proc/{site.process.pid}/status").read_text()
    peak, mapped = (int(re.search(rf"{name}:\s*(\d+)", status)[1]) >> 10 for name in ("VmHWM", "RssFile"))
    assert peak - mapped < 330


async def test_a_study_is_not_declined_for_what_another_left_behind(site):
    site.home.policy_file.write_text(ALLOW_ALL + "memory_mb = 300")
    site.start(SEED_1_LEAVES_GARBAGE)
    for seed in 1, 2:
        assert (await site.script.ask(f"s{seed}", first_step(question(seed=seed)))).route == "summary"


async def test_a_study_is_not_declined_for_the_memory_that_loading_a_table_takes(site):
    site.home.policy_file.write_text(ALLOW_ALL + "memory_mb = 300")
    site.start(THE_LAST_TRY_MEETS_A_LOAD)
    site.script.post("s", first_step(question()))
    await until(lambda: "try 2" in site.events)
    site.replace_table(patients(seed=1))
    assert (await site.script.answer("s")).route == "summary"


@pytest.mark.parametrize("cores", [1, 2])
async def test_one_analysts_endless_tasks_do_not_hold_another_analyst(site, cores):
    site.home.policy_file.write_text(ALLOW_ALL + f"cores = {cores}")
    site.start(SEEDS_NEVER_END)
    for seed in (1, 2, 3):
        site.script.post(f"s{seed}", first_step(question(seed=seed)))
    await until(lambda: site.events.count("busy") > 20)
    assert (await site.script.ask("small", first_step(question()), owner="bob")).route == "summary"
    assert "abandoned" not in site.events


def test_a_long_condition_can_be_stopped_within_a_block_on_any_thread(tmp_path):
    condition, looks = parse_condition(" OR ".join(["x > 1"] * 400)), iter(range(10))
    with (
        checkpoints.watched(lambda: next(looks, None) is None and 1 / 0, float),
        pytest.raises(ZeroDivisionError),
    ):
        [*blocks.each(condition.evaluate, [{"x": np.zeros(3)}], Workspace(tmp_path, threads=2))]


def test_a_metrics_port_that_is_in_use_is_named():
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(HomeError, match="metrics_port"):
        Events().serve_metrics(taken.getsockname()[1])


@pytest.mark.parametrize(("room_mb", "fits"), [(7, False), (9, True)])
def test_a_matrix_is_claimed_when_it_is_first_written_since_other_arrays_may_have_taken_its_room(
    tmp_path, room_mb, fits
):
    gram, part = Gram(1024), (np.ones((1024, 64), np.int8), np.ones(64))
    with (
        checkpoints.watched(lambda: None, lambda: room_mb << 20),
        nullcontext() if fits else pytest.raises(checkpoints.OverLimit),
    ):
        gram.add_all([part], Workspace(tmp_path))
