"""Two tasks at once: when they overlap, and when they must not."""

import os

import pytest

from fedeffect.planning.planner import first_step
from tests.site.harness import Hospital, question, until

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="one core works on one task")

MEET_UNLESS_SEED_0 = """
import threading, time, fedeffect.site.answers as e, fedeffect.site.tasks.worker as worker
real, met, here = e.answer, threading.Event(), set()
worker.memory_share = lambda _: {share} if met.is_set() else 0
def answer(request, site, table, limits, workspace):
    if seed := e.header_of(request).question.seed:
        here.add(seed)
        if len(here) == 2:
            met.set()
        met.wait()
        workspace.checkpoint()
    return real(request, site, table, limits, workspace)
e.answer = answer
"""
SEED_1_COUNTS_ITS_BLOCKS = """
import time, fedeffect.site.answers as e
real, blocks = e.answer, []
def answer(request, site, table, limits, workspace):
    while e.header_of(request).question.seed == 1 and not pathlib.Path(sys.argv[1], "go").exists():
        workspace.checkpoint()
        blocks.append(print("busy", file=sys.stderr, flush=True))
        time.sleep(0.01)
    while e.header_of(request).question.seed == 2 and (before := len(blocks)) and not time.sleep(0.2):
        workspace.checkpoint()
        if len(blocks) == before:
            break
    return real(request, site, table, limits, workspace)
e.answer = answer
"""
SEED_1_PAUSES_WITH_A_LOCK = """
import threading, time, fedeffect.site.answers as e
real, lock, wanted = e.answer, threading.Lock(), threading.Event()
def answer(request, site, table, limits, workspace):
    if e.header_of(request).question.seed == 2:
        wanted.set()
    with lock:
        print("busy", file=sys.stderr, flush=True)
        wanted.wait()
        for _ in range(50):
            time.sleep(0.01)
            workspace.checkpoint()
    return real(request, site, table, limits, workspace)
e.answer = answer
"""
FITS_ON_THE_SECOND_TRY = """
import fedeffect.site.answers as e
real, tries = e.answer, []
def answer(request, site, table, limits, workspace):
    tries.append(workspace.threads)
    if len(tries) == 1 or workspace.threads > 1:
        raise MemoryError
    return real(request, site, table, limits, workspace)
e.answer = answer
"""


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


@pytest.mark.parametrize(("share", "gives_way"), [(0.1, False), (0.8, False), (0.95, True)])
async def test_studies_overlap_and_memory_delays_them_but_declines_none(site, share, gives_way):
    site.start(MEET_UNLESS_SEED_0.format(share=share))
    await site.script.ask("clears", first_step(question()))
    for seed in (1, 2):
        site.script.post(f"s{seed}", first_step(question(seed=seed)))
    assert [(await site.script.answer(f"s{seed}")).route for seed in (1, 2)] == ["summary"] * 2
    assert ("abandoned" in site.events) == gives_way


async def test_a_late_task_pauses_for_a_pending_one_and_loses_no_work(site):
    site.start(SEED_1_COUNTS_ITS_BLOCKS)
    site.script.post("late", first_step(question(seed=1)), late=True)
    await until(lambda: "busy" in site.events)
    assert (await site.script.ask("pending", first_step(question(seed=2)))).route == "summary"
    (site.home.path / "go").touch()
    assert (await site.script.answer("late")).route == "summary"
    assert "abandoned" not in site.events


async def test_a_task_that_pauses_with_a_lock_does_not_stop_the_one_that_needs_it(site):
    """As `functools.cached_property` does in Python 3.11, with one lock for all instances."""
    site.start(SEED_1_PAUSES_WITH_A_LOCK)
    site.script.post("late", first_step(question(seed=1)), late=True)
    await until(lambda: "busy" in site.events)
    assert (await site.script.ask("pending", first_step(question(seed=2)))).route == "summary"
    assert (await site.script.answer("late")).route == "summary"


async def test_a_task_that_runs_out_of_memory_is_tried_again_on_one_thread(site):
    site.start(FITS_ON_THE_SECOND_TRY)
    assert (await site.script.ask("s", first_step(question()))).route == "summary"
