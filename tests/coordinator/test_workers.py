import os
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

from fedeffect.coordinator import workers
from fedeffect.coordinator.compute import ComputeError
from fedeffect.ledger import Unavailable


@pytest.mark.parametrize(("replicas", "ending"), [("a", ComputeError), ("abc", Unavailable)])
async def test_workers_that_keep_dying_fail_a_study_only_if_nobody_can_take_over(
    monkeypatch, replicas, ending
):
    monkeypatch.setattr(workers, "AFTER_DEATH_S", 0)
    monkeypatch.setattr(workers, "DEATHS_IN_A_ROW", 2)
    ledger = SimpleNamespace(status=lambda: SimpleNamespace(replicas=replicas))
    with closing(workers.Pool(1)) as pool:
        run = workers.Workers(ledger, pool)._run
        for expected in (Unavailable, ending):
            with pytest.raises(expected):
                await run(os._exit, 1)
        assert (await run(abs, -1), pool.deaths) == (1, 0)


def test_a_worker_starts_without_loading_the_server():
    command = [sys.executable, "-X", "importtime", "-c", "import fedeffect.coordinator.jobs"]
    loaded = set(subprocess.run(command, capture_output=True, text=True, check=True).stderr.split())
    assert "numpy" in loaded
    assert not loaded & {"aiohttp", "cryptography", "jinja2", "pyarrow"}
