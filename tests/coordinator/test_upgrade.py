"""A node that has not been upgraded yet costs time, and nothing else. All times here are virtual."""

import asyncio

import pytest
from msgspec.structs import replace

from fedeffect.coordinator import records, rounds
from fedeffect.wire import api
from tests.coordinator.test_coverage import FIVE, LENIENT
from tests.coordinator.toy import SimulatedPeers
from tests.simulation.loop import now

OLDER = api.PROTOCOL - 1


@pytest.fixture
def older(monkeypatch):
    """The coordinators in this set say that they are of the release before."""
    names, news = set(), SimulatedPeers.news

    async def told(peers, peer, ask):
        heard = await news(peers, peer, ask)
        return replace(heard, protocol=OLDER) if peer in names else heard

    monkeypatch.setattr(SimulatedPeers, "news", told)
    return names


def test_a_strict_study_waits_for_an_older_site_and_gives_it_nothing(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        undisturbed = await net.analyst.submit("before")
        await net.analyst.until(undisturbed)
        net.sites["s3"].protocol = OLDER
        await asyncio.sleep(3)
        study = await net.analyst.submit("k")
        await asyncio.sleep(100)
        status = await net.analyst.status(study)
        assert (status.state, status.waiting_for) == ("pending", ("s3",))
        assert study not in dict(net.sites["s3"].answered)
        health = await net.analyst.call(lambda c: c.network.sites())
        assert [site.site for site in health.sites if site.protocol == OLDER] == ["s3"]
        net.sites["s3"].protocol = api.PROTOCOL
        await net.analyst.until(study)
        assert await net.analyst.result(study) == await net.analyst.result(undisturbed)


def test_a_lenient_study_says_why_an_older_site_is_absent_and_gains_it_later(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].protocol = OLDER
        net.sites["s4"].stop()
        await asyncio.sleep(5)
        began, study = now(), await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 0})
        assert not (await net.analyst.until(study)).closed
        assert now() - began < 2
        others = (await net.analyst.result(study))["bystanders"]
        assert [(other["site"], other["status"], other["reason"]) for other in others] == [
            ("s3", "absent", rounds.OUTDATED),
            ("s4", "absent", rounds.ABSENT),
        ]
        counted = await net.analyst.submit("dry", dry_run=True)
        await net.analyst.until(counted)
        assert (await net.analyst.result(counted))[2]["reason"] == rounds.OUTDATED
        net.sites["s3"].protocol = api.PROTOCOL
        await net.analyst.until(study, lambda status: status.versions == 2)
        assert "s3" in (await net.analyst.result(study))["summaries"]


def test_studies_waiting_for_an_older_site_hold_no_place(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE, running_studies=1)
        net.sites["s3"].protocol = OLDER
        await asyncio.sleep(3)
        for key in "abc":
            await net.analyst.submit(key)
        study = await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 0})
        assert (await net.analyst.until(study, within_s=4)).state == "published"


def test_newer_coordinators_leave_studies_to_an_older_one_while_it_runs(simulated, older):
    @simulated
    async def _(net):
        await net.start(FIVE)
        first, *others = net.world.machines
        older.add(first)
        await asyncio.sleep(2)
        runs = [net.world.machines[name].run for name in others]
        for run in runs:
            run.compute.took_s = 1e6
            assert (await run.coordinator.sites.poll("s1", api.Poll())).protocol == OLDER
            assert not run.coordinator.gossip.may_drive()
        for key in "abcd":
            assert (await net.analyst.until(await net.analyst.submit(key), within_s=12)).state == "published"
        for run in runs:
            assert not run.coordinator.gossip.busy
            run.compute.took_s = 0.05
        net.world.machines[first].crash()
        assert (await net.analyst.until(await net.analyst.submit("k"))).state == "published"
        older.clear()


def test_a_newer_minority_does_not_drive_when_it_loses_the_others(simulated, older):
    @simulated
    async def _(net):
        first, *others = net.world.machines
        older.update(others)
        await net.start(FIVE)
        for name in others:
            net.world.machines[name].crash()
        await asyncio.sleep(5)
        gossip = net.world.machines[first].run.coordinator.gossip
        assert gossip.alive() == [first] and not gossip.may_drive()


def test_a_coordinator_left_behind_stops_at_a_later_stage():
    later = records.Stage(format=api.PROTOCOL + 1, state="pending", roll="")
    with pytest.raises(RuntimeError, match="Upgrade this one"):
        records.decode_stage(records.encode(later))
    assert records.decode_stage(b'{"format":1,"state":"pending","roll":""}').format == 1
