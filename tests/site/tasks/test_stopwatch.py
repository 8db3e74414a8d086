"""The seconds that a site reports."""

import asyncio
import signal

import msgspec
import pytest

from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from fedeffect.site.tasks.scheduler import Scheduler
from fedeffect.site.tasks.stopwatch import LONGEST_TICK_S, Stopwatch, coarse_s
from fedeffect.wire import site_api
from tests.site.harness import Hospital, question, until

COMPUTES_UNTIL_TOLD = """
import time, fedeffect.site.answers as e
real = e.answer
def answer(*arguments):
    while not pathlib.Path(sys.argv[1], "done").exists():
        time.sleep(0.02)
    return real(*arguments)
e.answer = answer
"""


@pytest.mark.parametrize(
    ("seconds", "told"), [(0, 0), (0.249, 0), (0.25, 0.25), (3.99, 3.75), (4.49, 4), (15.9, 15), (100, 96)]
)
def test_seconds_are_rounded_down_in_steps_that_grow(seconds, told):
    assert coarse_s(seconds) == coarse_s(told) == told


@pytest.mark.parametrize("edge", [1, 8])
def test_the_seconds_that_a_site_reports_have_noise(edge):
    def told(seconds):
        scheduler = Scheduler()
        scheduler.update([site_api.Task(study="s", round=0, step="profile", request="s", owner="ann")], 0)
        scheduler.take(0).stopwatch.counted_s = seconds
        return scheduler.activity(0)[0].computed_s

    below, above = ({told(edge + off) for _ in range(60)} for off in (-1e-6, 1e-6))
    assert below == above


def test_a_task_that_hangs_for_a_day_changes_its_heartbeat_seldom():
    assert len({coarse_s(second) for second in range(86_400)}) < 120


def test_neither_a_pause_nor_a_standstill_counts():
    stopwatch = Stopwatch(10)
    stopwatch.tick(10.5, counts=True)
    stopwatch.tick(11, counts=False)
    assert stopwatch.seconds(11.25) == 0.75
    stopwatch.tick(500, counts=True)
    assert stopwatch.seconds(500) == 0.5 + LONGEST_TICK_S


def test_only_a_computing_task_has_seconds_and_each_try_starts_afresh():
    scheduler = Scheduler()
    scheduler.update(
        [site_api.Task(study=s, round=0, step="profile", request=s, owner="ann") for s in "ab"], 0
    )
    job = scheduler.take(50)
    job.stopwatch.noise = 0
    assert [each.computed_s for each in scheduler.activity(50.6)] == [0.5, 0]
    job.stopwatch.tick(50.6, counts=True)
    scheduler.put_back(job, "queued", 50.6)
    assert [each.computed_s for each in scheduler.activity(51)] == [0, 0]
    assert scheduler.take(60) is job
    job.stopwatch.noise = 0
    assert [each.computed_s for each in scheduler.activity(60.3)] == [0.25, 0]


async def test_a_site_reports_and_logs_its_seconds_but_not_those_when_it_was_frozen(tmp_path):
    def told():
        polls = (msgspec.json.decode(call.body, type=site_api.Poll) for call in site.script.sent("poll"))
        return max((each.computed_s for poll in polls for each in poll.activity), default=0)

    async with Hospital(tmp_path) as site:
        site.start(COMPUTES_UNTIL_TOLD)
        clock = asyncio.get_running_loop().time
        await until(lambda: site.script.sent("poll"))
        began = clock()
        site.script.post("s", first_step(question()))
        await until(lambda: told() >= 0.5)
        site.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(LONGEST_TICK_S + 2.2)
        site.process.send_signal(signal.SIGCONT)
        (site.home.path / "done").touch()
        seconds = float((await site.script.answer("s")).parts["computed_s"])
        assert 0.5 <= seconds == coarse_s(seconds) <= clock() - began - 2
        assert [e.computed_s for e in operator.release_log(site.home.path) if e.kind == "summary"] == [
            seconds
        ]
