import os
import signal
import subprocess
import sys
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from fedeffect.coordinator.compute import pool as pools
from fedeffect.coordinator.compute import workers
from fedeffect.coordinator.compute.interface import ComputeError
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
        assert (await run(abs, -1), pool.deaths) == (1, 0)


def test_a_worker_starts_without_loading_the_server():
    command = [sys.executable, "-X", "importtime", "-c", "import fedeffect.coordinator.compute.jobs"]
    loaded = set(subprocess.run(command, capture_output=True, text=True, check=True).stderr.split())
    assert "numpy" in loaded
    assert not loaded & {"aiohttp", "cryptography", "jinja2", "pyarrow"}


@pytest.mark.parametrize("hang", [(signal.raise_signal, signal.SIGSTOP), (time.sleep, 1e6)])
async def test_a_hung_worker_is_replaced_and_does_not_count_towards_failing_the_study(hang):
    with closing(pools.ProcessPool(1)) as pool:
        first = await pool.run(os.getpid)
        with pytest.raises(Unavailable, match="hung"):
            await pool.run(*hang)
        assert pool.deaths == 0
        assert await pool.run(os.getpid) != first


async def test_a_long_job_is_not_taken_for_a_hang(monkeypatch):
    monkeypatch.setattr(pools, "LOOK_S", 0.02)
    with closing(pools.ProcessPool(1)) as pool:
        assert await pool.run(sum, range(50_000_001)) == 25_000_000 * 50_000_001
