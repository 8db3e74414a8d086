"""Passes on a site's threads."""

import threading
import time

from fedeffect.cohort import blocks
from fedeffect.cohort.workspace import Workspace


def test_one_pass_after_another_starts_no_more_threads(tmp_path):
    workspace, met = Workspace(tmp_path, threads=2), threading.Barrier(2, timeout=30)

    def meet(_):
        met.wait()
        return threading.current_thread()

    first, second = (set(blocks.each(meet, range(4), workspace)) for _ in range(2))
    assert len(first) == 2 and first == second


def test_a_pass_may_run_inside_another(tmp_path):
    workspace = Workspace(tmp_path, threads=2)

    def inner():
        return list(blocks.each(abs, [-1, -2, -3], workspace))

    assert blocks.both(inner, inner, workspace) == ([1, 2, 3], [1, 2, 3])


def test_a_pass_that_is_given_up_leaves_nothing_running(tmp_path):
    begun, ended = [], []

    def work(item):
        begun.append(item)
        time.sleep(0.05 * item)
        ended.append(item)

    results = blocks.each(work, range(9), Workspace(tmp_path, threads=2))
    next(results)
    results.close()
    assert sorted(begun) == sorted(ended) == [0, 1, 2]
