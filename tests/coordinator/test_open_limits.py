"""Waits and growth that are known and not mended. All times here are virtual."""

import asyncio

import pytest

from fedeffect.coordinator.state import archive
from tests.coordinator.scheduling.test_coverage import FIVE, LENIENT, absent

NEAR_ITS_PEERS = pytest.mark.xfail(
    strict=True, reason="a task is overdue only at three times its peers' time"
)


@pytest.mark.parametrize("took_s", [1000, pytest.param(100, marks=NEAR_ITS_PEERS)])
def test_a_slow_site_is_not_waited_for_past_the_rules_time(simulated, took_s):
    @simulated(replicas=1)
    async def _(net):
        await net.start(
            {name: {"rows": 1000, "took_s": 35} for name in FIVE} | {"slow": {"rows": 500, "took_s": took_s}}
        )
        study = await net.analyst.submit("k", coverage=LENIENT)
        await net.analyst.until(study, within_s=1000)
        assert absent(await net.analyst.result(study, 1)) == ["slow"]


@pytest.mark.xfail(strict=True, reason="listings are served from an entry in memory for every study")
def test_a_coordinator_holds_no_more_in_memory_as_studies_are_archived(simulated, monkeypatch):
    monkeypatch.setattr(archive, "STUDIES_A_RECORD", 2)

    @simulated(replicas=1)
    async def _(net):
        await net.start({"s1": {"rows": 100}}, tidy_every_s=5)
        (machine,), held = net.world.machines.values(), []
        for keys in ("abcd", "efghijkl"):
            for key in keys:
                await net.analyst.until(await net.analyst.submit(key))
            await asyncio.sleep(30)
            held.append(len(machine.run.coordinator.components.ledger_cache.lines))
        assert held[1] <= held[0]
