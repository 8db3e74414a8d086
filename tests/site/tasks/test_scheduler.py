import pytest
from msgspec.structs import replace

from fedeffect.site.tasks.scheduler import (
    ENDLESS_S,
    LAG_S,
    SPARE_WAIT_S,
    STALLED_S,
    UNLISTED_S,
    Job,
    Scheduler,
)
from fedeffect.wire.site_api import Task


def task(study, owner="ann", **parts):
    return Task(study=study, round=0, step="profile", request=study, owner=owner, **parts)


def finish(scheduler, seconds, now=0.0):
    job = scheduler.take(now)
    scheduler.charge(job, seconds)
    job.state, job.not_before = "answered", float("inf")
    return job.task


def test_one_study_does_not_wait_behind_another_analysts_hundred():
    scheduler, hundred = Scheduler(), [task(f"a{i}") for i in range(100)]
    scheduler.update(hundred, 0)
    assert [finish(scheduler, 5).study for _ in range(3)] == ["a0", "a1", "a2"]
    scheduler.update([*hundred, task("b", "bob")], 0)
    assert finish(scheduler, 5).study == "b"


def test_analysts_share_time_and_not_turns():
    scheduler, seconds, spent = Scheduler(), {"ann": 10, "bob": 1}, {"ann": 0, "bob": 0}
    scheduler.update([task(f"{owner}{i}", owner) for owner in seconds for i in range(100)], 0)
    for _ in range(88):
        job = scheduler.take(0)
        scheduler.charge(job, seconds[job.task.owner])
        spent[job.task.owner] += seconds[job.task.owner]
    assert abs(spent["ann"] - spent["bob"]) <= 10


def test_a_backlog_goes_smallest_first_but_starves_nobody():
    scheduler, sizes = Scheduler(), {"a": 900, "b": 10, "c": 500}
    backlog = [task(s, s, final=True, need="blocking", rows=rows) for s, rows in sizes.items()]
    scheduler.update(backlog, 0)
    assert [finish(scheduler, 1).study for _ in sizes] == ["b", "c", "a"]
    small = [task(f"b{i}", "b", final=True, need="blocking", rows=10) for i in range(50)]
    scheduler.update([*small, task("large", "a", final=True, need="blocking", rows=900)], 0)
    assert "large" in [finish(scheduler, 1).study for _ in range(int(LAG_S) + 2)]


def test_time_away_earns_no_credit():
    scheduler, first = Scheduler(), [task(f"a{i}") for i in range(60)]
    scheduler.update(first, 0)
    for _ in range(50):
        finish(scheduler, 1)
    scheduler.update([*first, *(task(f"b{i}", "bob") for i in range(60))], 0)
    assert [finish(scheduler, 1).owner for _ in range(10)].count("bob") == 5


def test_the_studies_of_several_analysts_finish_one_after_another():
    scheduler, rounds, finished = Scheduler(), dict.fromkeys("abc", 1), []
    while rounds:
        listed = [
            replace(task(s, s), round=n, final=n == 4, need="blocking" if n == 4 else "usual")
            for s, n in rounds.items()
        ]
        scheduler.update(listed, 0)
        done = finish(scheduler, 5)
        finished.append(done.study)
        rounds[done.study] += 1
        if done.final:
            del rounds[done.study]
    assert "".join(finished) == "aaaabbbbcccc"


def test_a_second_task_is_never_of_the_same_study_nor_beside_one_that_needs_all_the_memory():
    scheduler = Scheduler()
    scheduler.update([task("a")], 0)
    stopping = scheduler.take(0)
    scheduler.update([replace(task("a"), round=1), task("b")], 0)
    stopping.alone = True
    assert scheduler.take(0, [stopping]) is None
    stopping.alone = False
    assert scheduler.take(0, [stopping]).task.study == "b"


def test_late_tasks_give_way_but_not_for_ever():
    scheduler = Scheduler()
    scheduler.update([task("late", late=True), task("a"), task("b")], 0)
    assert finish(scheduler, 1).study == "a"
    assert finish(scheduler, 1, now=SPARE_WAIT_S).study == "late"


def test_a_task_that_leaves_the_list_is_stopped():
    scheduler = Scheduler()
    scheduler.update([task("a")], 0)
    job = scheduler.take(0)
    scheduler.update([task("a")], 1)
    assert job.wanted
    assert scheduler.take(1) is None
    scheduler.update([], 2)
    assert not job.wanted


def test_an_answer_goes_again_only_if_a_later_poll_still_lists_it():
    scheduler = Scheduler()
    scheduler.update([task("a")], 0)
    scheduler.put_back(scheduler.take(0), "answered", 5)
    scheduler.update([task("a")], 4)
    assert scheduler.take(100) is None
    scheduler.update([task("a")], 6)
    assert scheduler.take(100).task.study == "a"


def test_a_study_that_waits_for_this_site_alone_goes_first_and_then_the_short_rounds():
    scheduler = Scheduler()
    needs = {
        "spare": (False, "spare"),
        "score": (True, "usual"),
        "plan": (False, "usual"),
        "last": (True, "blocking"),
    }
    scheduler.update([task(name, name, final=final, need=need) for name, (final, need) in needs.items()], 0)
    assert [finish(scheduler, 10).study for _ in needs] == ["last", "plan", "score", "spare"]


def test_need_puts_no_analyst_far_ahead_of_another():
    scheduler = Scheduler()
    scheduler.update([*(task(f"a{i}", need="blocking") for i in range(100)), task("b", "bob", final=True)], 0)
    assert "b" in [finish(scheduler, LAG_S / 2).study for _ in range(5)]


def test_only_a_short_round_shares_the_cores_with_a_blocking_task():
    scheduler, listed = Scheduler(), [task("a", final=True, need="blocking"), task("b", "bob", final=True)]
    scheduler.update(listed, 0)
    blocking = scheduler.take(0)
    assert scheduler.take(0, [blocking]) is None
    scheduler.update([*listed, task("c", "cy")], 0)
    assert scheduler.take(0, [blocking]).task.study == "c"


def test_spare_work_takes_no_lane_and_pauses_until_it_is_needed_or_overdue():
    scheduler, late = Scheduler(), [task(study, late=True, final=True) for study in "ab"]
    scheduler.update(late, 0)
    first = scheduler.take(0)
    assert scheduler.take(1, [first]) is None
    scheduler.update([*late, task("c")], 1)
    in_hand = [first, scheduler.take(1, [first], task_threads=1)]
    assert [job.must_pause(in_hand, 1) for job in in_hand] == [True, False]
    moving = Job(task("d"), 0, moved_at=1 + STALLED_S)
    assert not first.must_pause([*in_hand, moving], 1 + STALLED_S)
    in_hand[1].moved_at = SPARE_WAIT_S
    assert scheduler.take(SPARE_WAIT_S, in_hand) is None
    assert not first.must_pause(in_hand, SPARE_WAIT_S)


def run_for(scheduler, in_hand, start, stop, threads):
    """Each analyst's seconds of computing. No task ends."""
    spent = {}
    for now in range(start, stop):
        while job := scheduler.take(now, in_hand, threads):
            in_hand.append(job)
        for job in in_hand:
            job.stopwatch.tick(now + 1, counts=not job.yields)
            spent[job.task.owner] = spent.get(job.task.owner, 0) + (not job.yields)
    return spent


@pytest.mark.parametrize("threads", [1, 2])
def test_long_tasks_share_the_threads_with_another_analyst_and_then_take_them_back(threads):
    scheduler, in_hand, long = Scheduler(), [], [task(f"a{i}") for i in range(5)]
    scheduler.update(long, 0)
    assert run_for(scheduler, in_hand, 0, 10, threads) == {"ann": 10 * threads}
    scheduler.update([*long, task("b", "bob")], 10)
    assert run_for(scheduler, in_hand, 10, 11, threads) == {"ann": 0, "bob": 1}
    spent = run_for(scheduler, in_hand, 11, 211, threads)
    assert spent["ann"] + spent["bob"] >= 200
    assert abs(spent["ann"] - spent["bob"]) <= 20
    scheduler.update(long, 211)
    run_for(scheduler, in_hand[:-1], 211, 213, threads)
    assert run_for(scheduler, in_hand[:-1], 213, 214, threads) == {"ann": threads}


@pytest.mark.parametrize(
    ("other", "waits_s"),
    [
        ({"final": True, "need": "blocking", "rows": 500}, ENDLESS_S),
        ({"final": True, "need": "blocking", "rows": 100}, 10),
        ({"rows": 1000}, 10),
    ],
)
def test_score_runs_to_its_end_unless_another_analysts_task_is_far_shorter(other, waits_s):
    scheduler, in_hand, score = Scheduler(), [], task("a", final=True, need="blocking", rows=1000)
    scheduler.update([score], 0)
    run_for(scheduler, in_hand, 0, 10, 1)
    scheduler.update([score, task("b", "bob", **other)], 10)
    assert "bob" not in run_for(scheduler, in_hand, 10, int(waits_s), 1)
    assert run_for(scheduler, in_hand, int(waits_s), int(waits_s) + 1, 1) == {"ann": 0, "bob": 1}


def test_a_cohort_is_wanted_for_as_long_as_its_study_has_tasks():
    scheduler = Scheduler()
    scheduler.update([task("a")], 0)
    job = scheduler.take(0)
    for now, tasks in ((1, []), (UNLISTED_S, [replace(task("a"), round=1)]), (2 * UNLISTED_S - 1, [])):
        scheduler.update(tasks, now)
        assert job.prepares and not job.wanted
        assert [each.round for each in scheduler.activity(now) if each.state == "computing"] == [0]
    scheduler.update([], 2 * UNLISTED_S)
    assert not job.prepares


def test_a_cohort_is_given_up_as_soon_as_its_study_has_ended():
    scheduler = Scheduler()
    scheduler.update([task("a"), task("b")], 0)
    ended = scheduler.take(0)
    resting = scheduler.take(0, [ended])
    scheduler.update([], 1)
    scheduler.end({ended.task.study})
    assert (ended.prepares, resting.prepares) == (False, True)
    scheduler.update([], 2)
    assert (ended.prepares, resting.prepares) == (False, True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N8: no task begins beside one that runs alone")
def test_a_task_that_runs_alone_keeps_no_other_analyst_out_for_ever():
    scheduler = Scheduler()
    scheduler.update([task("a")], 0)
    in_hand = [scheduler.take(0)]
    in_hand[0].alone = in_hand[0].frugal = True
    scheduler.update([task("a"), task("b", "bob")], 1)
    assert run_for(scheduler, in_hand, 1, 3600, 1).get("bob") or not in_hand[0].wanted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an analyst's long tasks pause together")
def test_no_thread_is_idle_while_two_analysts_share_a_site():
    scheduler, in_hand, long = Scheduler(), [], [task(f"a{i}") for i in range(5)]
    scheduler.update(long, 0)
    run_for(scheduler, in_hand, 0, 10, 2)
    scheduler.update([*long, task("b", "bob")], 10)
    run_for(scheduler, in_hand, 10, 11, 2)
    assert sum(run_for(scheduler, in_hand, 11, 211, 2).values()) == 400


def test_a_long_task_that_needs_most_of_the_memory_gives_way_to_another_analyst():
    scheduler, in_hand = Scheduler(), []
    scheduler.update([task("large")], 0)
    run_for(scheduler, in_hand, 0, 600, 1)
    scheduler.update([task("large"), task("small", "bob")], 600)
    assert scheduler.take(600, in_hand, 1, has_room=False) or not in_hand[0].wanted


def test_a_cohort_that_is_compiling_has_the_need_of_its_studys_next_task():
    scheduler = Scheduler()
    scheduler.update([task("spared"), task("needed", "bob")], 0)
    in_hand = [first := scheduler.take(0), scheduler.take(0, [first])]
    scores = [task("spared", final=True, late=True), task("needed", "bob", final=True, need="blocking")]
    scheduler.update([replace(each, round=20) for each in scores], 0)
    assert [(job.is_blocking, job.must_pause(in_hand, 0)) for job in in_hand] == [
        (False, True),
        (True, False),
    ]


def test_a_short_round_does_not_wait_for_the_same_analysts_long_tasks():
    scheduler, in_hand, long = Scheduler(), [], [task(f"a{i}") for i in range(3)]
    scheduler.update(long, 0)
    run_for(scheduler, in_hand, 0, 10, 2)
    scheduler.update([*long, replace(task("fitting"), step="learn")], 10)
    assert scheduler.take(10, in_hand).task.study == "fitting"


def test_a_study_that_waits_for_a_slow_site_alone_pauses_one_that_does_not_whoever_had_more_time():
    scheduler, in_hand = Scheduler(), []
    listed = [task(study, final=True, need="blocking") for study in ("first", "second")]
    scheduler.update(listed, 0)
    finish(scheduler, 60)
    listed[1:] = [replace(listed[1], need="spare"), task("b", "bob", final=True)]
    scheduler.update(listed, 0)
    assert run_for(scheduler, in_hand, 0, 10, 2) == {"bob": 10}
    scheduler.update([listed[0], replace(listed[1], need="blocking"), listed[2]], 10)
    assert run_for(scheduler, in_hand, 10, 20, 2) == {"ann": 10, "bob": 0}


def test_a_pending_studys_spare_work_pauses_a_published_ones():
    scheduler, late = Scheduler(), task("published", late=True, final=True)
    scheduler.update([late], 0)
    in_hand = [scheduler.take(0)]
    scheduler.update([late, task("pending", need="spare", final=True)], 0)
    in_hand.append(scheduler.take(0, in_hand))
    assert [job.must_pause(in_hand, 0) for job in in_hand] == [True, False]


def test_a_lacking_task_is_refused_only_on_the_reply_to_a_poll_that_asked_about_it():
    scheduler = Scheduler()
    scheduler.update([task("a")], 0)
    (job := scheduler.take(0)).state = "lacking"
    scheduler.update([task("a")], 1)
    assert (job.state, job.uncovered) == ("lacking", False)
    scheduler.update([task("a")], 2, {("a", 0)})
    assert (job.state, job.uncovered) == ("queued", True)
