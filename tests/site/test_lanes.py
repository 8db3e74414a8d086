"""Two tasks at once: when they overlap, and when they must not."""

import os

import pytest

from fedeffect.estimation import first_step
from tests.site.harness import Hospital, question

pytestmark = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="one core works on one task")

MEET_UNLESS_SEED_0 = """
import threading, time, fedeffect.estimation as e, fedeffect.site.worker as worker
real, met, here = e.answer, threading.Event(), set()
worker.memory_share = lambda _: {share} if met.is_set() else 0
def answer(request, site, table, limits, workspace):
    if seed := e.question_of(request).seed:
        here.add(seed)
        if len(here) == 2:
            met.set()
        met.wait()
        workspace.checkpoint()
    return real(request, site, table, limits, workspace)
e.answer = answer
"""
DAWDLES = """
import time, fedeffect.estimation as e
real = e.answer
e.answer = lambda *arguments: time.sleep(1) or real(*arguments)
"""


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


@pytest.mark.parametrize(("share", "gives_way"), [(0.1, False), (0.95, True)])
async def test_cleared_studies_overlap_and_memory_delays_them_but_declines_none(site, share, gives_way):
    site.start(MEET_UNLESS_SEED_0.format(share=share))
    await site.script.ask("clears", first_step(question()))
    for seed in (1, 2):
        site.script.post(f"s{seed}", first_step(question(seed=seed)))
    assert [(await site.script.answer(f"s{seed}")).route for seed in (1, 2)] == ["summary"] * 2
    assert ("abandoned" in site.events) == gives_way
