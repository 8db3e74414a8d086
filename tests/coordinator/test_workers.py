import os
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
