import asyncio
import errno
import gc
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from fedeffect.coordinator.compute import pool as pools
from fedeffect.coordinator.compute import workers
from fedeffect.coordinator.compute.interface import ComputeError, for_analyst
from fedeffect.ledger import Unavailable


@pytest.mark.parametrize(("replicas", "ending"), [("a", ComputeError), ("abc", Unavailable)])
async def test_workers_that_keep_dying_fail_a_study_only_if_nobody_can_take_over(
    monkeypatch, replicas, ending
):
    monkeypatch.setattr(pools, "AFTER_DEATH_S", 0)
    monkeypatch.setattr(workers, "DEATHS_IN_A_ROW", 2)
    ledger = SimpleNamespace(status=lambda: SimpleNamespace(replicas=replicas))
    with closing(pools.ProcessPool(1)) as pool:
        run = workers.Workers(ledger, pool)._run
        for expected in (Unavailable, ending):
            with pytest.raises(expected):
                await run(os._exit, 1)
        assert await run(abs, -1) == 1


@pytest.fixture(autouse=True)
def no_worker_from_another_test(monkeypatch):
    """A test that starts a coordinator in this process, and sees it fail, leaves its forked worker behind."""
    monkeypatch.setattr(pools, "_forked", [])


def test_a_worker_starts_without_loading_the_server():
    command = [sys.executable, "-X", "importtime", "-c", "import fedeffect.coordinator.compute.jobs"]
    loaded = set(subprocess.run(command, capture_output=True, text=True, check=True).stderr.split())
    assert "numpy" in loaded
    assert not loaded & {"aiohttp", "cryptography", "jinja2", "pyarrow"}


@pytest.mark.parametrize("hang", [(signal.raise_signal, signal.SIGSTOP), (time.sleep, 1e6)])
async def test_a_hung_worker_is_replaced_and_does_not_count_towards_failing_the_study(hang):
    with closing(pools.ProcessPool(1)) as pool:
        first = await pool.run(os.getpid)
        with pytest.raises(Unavailable, match="hung") as caught:
            await pool.run(*hang)
        assert not isinstance(caught.value, pools.WorkerDied)
        assert await pool.run(os.getpid) != first


async def test_a_long_job_is_not_taken_for_a_hang(monkeypatch):
    monkeypatch.setattr(pools, "LOOK_S", 0.02)
    with closing(pools.ProcessPool(1)) as pool:
        assert await pool.run(sum, range(50_000_001)) == 25_000_000 * 50_000_001


async def test_a_topics_jobs_go_to_one_worker_and_others_to_the_rest():
    with closing(pools.ProcessPool(2)) as pool:
        pids = await asyncio.gather(*(pool.run(os.getpid, topic=topic) for topic in "ab"))
        assert [await pool.run(os.getpid, topic=topic) for topic in "bbaa"] == [pids[1]] * 2 + [pids[0]] * 2
        assert await pool.run(os.getpid, topic="c") == pids[1] != pids[0]


async def test_an_urgent_job_waits_for_no_other(monkeypatch):
    monkeypatch.setattr(pools, "IDLE_LOOKS", 10**6)
    with closing(pools.ProcessPool(1)) as pool:
        endless = asyncio.create_task(pool.run(time.sleep, 1e6))
        await asyncio.sleep(0)
        assert await pool.run_urgently(abs, -1, topic="a") == 1
        assert endless.cancel()


def alone(pool):
    return workers.Workers(SimpleNamespace(status=lambda: SimpleNamespace(replicas="a")), pool)


def throw(error):
    raise error


@pytest.mark.parametrize(
    ("error", "ending"),
    [
        (ZeroDivisionError(), ComputeError),
        (RuntimeError("can't start new thread"), Unavailable),
        (ImportError("cannot map a library"), Unavailable),
    ],
)
async def test_only_an_error_of_the_inputs_ends_a_study(error, ending):
    with closing(pools.ProcessPool(1)) as pool, pytest.raises(ending):
        await alone(pool)._run(throw, error)


async def test_a_worker_that_cannot_start_ends_no_study_and_is_a_fault_until_one_can(monkeypatch):
    monkeypatch.setattr(pools, "RESTART_S", 0.01)
    with closing(pools.ProcessPool(1)) as pool:
        compute = alone(pool)
        with monkeypatch.context() as full:
            full.setattr(pools, "ProcessPoolExecutor", lambda *_: throw(OSError(errno.ENOSPC, "No space")))
            for _ in range(2 * workers.DEATHS_IN_A_ROW):
                with pytest.raises(Unavailable, match="No space"):
                    await compute._run(abs, -1)
            assert "cannot start a worker" in compute.fault
        async with asyncio.timeout(60):
            while compute.fault:
                await asyncio.sleep(0.01)
        assert await compute._run(abs, -1) == 1


async def test_workers_that_are_killed_once_fail_no_study(monkeypatch):
    monkeypatch.setattr(pools, "AFTER_DEATH_S", 0)
    monkeypatch.setattr(workers, "DEATHS_IN_A_ROW", 2)
    with closing(pools.ProcessPool(2)) as pool:
        run = alone(pool)._run
        for pid in await asyncio.gather(run(os.getpid), run(os.getpid)):
            os.kill(pid, signal.SIGKILL)
        while any(worker.is_alive() for worker in pool._workers):
            await asyncio.sleep(0.01)
        assert await run(abs, -1) == 1
        for code in (1, 2):  # two studies' jobs
            with pytest.raises(Unavailable):
                await run(os._exit, code)


async def test_one_analysts_long_work_holds_neither_the_loop_nor_another_analyst():
    compute, over = alone(None), threading.Event()
    held = [asyncio.create_task(compute.aside("ada", over.wait)) for _ in range(20)]
    try:
        await asyncio.sleep(0)
        assert await asyncio.wait_for(compute.aside("bob", lambda: 1), 30) == 1
    finally:
        over.set()
    assert all(await asyncio.gather(*held))


STARTS_IN_A_LOST_FOLDER = """
import asyncio, os, pathlib, types, fedeffect.coordinator as coordinator
from fedeffect.coordinator.compute.pool import ProcessPool
async def work():
    print(await (pool := ProcessPool(1)).run(abs, -7))
    pool.close()
def serve(home, start=os.getcwd()):
    os.rmdir(start)
    asyncio.run(work())
node = types.SimpleNamespace(fork_first_worker=int, serve=serve)
coordinator.importing = types.SimpleNamespace(load=lambda _: node)
coordinator.serve(pathlib.Path("home"))
"""


def test_workers_start_though_the_folder_that_the_node_was_started_in_has_gone(tmp_path):
    (folder := tmp_path / "clone").mkdir()
    command = [sys.executable, "-c", STARTS_IN_A_LOST_FOLDER]
    assert subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=120).stdout == "7\n"


async def test_a_pool_that_is_closed_in_the_middle_of_a_job_logs_no_error(caplog):
    pool = pools.ProcessPool(1)
    await pool.run(os.getpid)
    job = asyncio.create_task(pool.run(time.sleep, 60))
    await asyncio.sleep(0.2)
    pool.close()
    await asyncio.wait([job])
    del job
    await asyncio.sleep(1)
    gc.collect()
    assert not caplog.records


async def test_an_analysts_job_waits_for_no_backlog_of_anothers():
    ended = []

    async def run(analyst):
        for_analyst.set(analyst)
        await pool.run(abs, -1)
        ended.append(analyst)

    with closing(pools.ProcessPool(1)) as pool:
        await asyncio.gather(*map(run, ["ada"] * 10 + ["bob"]))
    assert ended.index("bob") == 1
