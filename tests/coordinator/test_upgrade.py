"""A node that has not been upgraded yet costs time, and nothing else. All times here are virtual."""

import asyncio

import pytest

from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.records import Counted
from fedeffect.wire import api
from tests.coordinator.scheduling.test_coverage import FIVE, LENIENT
from tests.simulation.loop import now

OLDER = api.PROTOCOL - 1


def test_a_strict_study_waits_for_an_older_site_and_gives_it_nothing(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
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
        assert sorted((await net.analyst.result(study))["summaries"]) == sorted(FIVE)


def test_an_older_site_is_told_to_upgrade_and_is_listed_so_between_its_calls(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        (older := net.sites["s3"]).protocol = OLDER
        older.stop()  # release 0.6.0 has no stream, so only its polls are heard
        study = await net.analyst.submit("k")
        await asyncio.sleep(60)

        async def shown():
            health = await net.analyst.call(lambda c: c.network.sites())
            (state,) = (site.state for site in health.sites if site.site == "s3")
            return state, (await net.analyst.status(study)).progress.delays["s3"]

        with pytest.raises(Denied, match="Upgrade fedeffect"):
            await older.work()
        await asyncio.sleep(5)  # its pause after a refusal
        assert await shown() == ("online", "outdated")
        await asyncio.sleep(10)
        assert await shown() == ("offline", "offline")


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
        assert (await net.analyst.result(counted))["sites"][2]["reason"] == rounds.OUTDATED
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


def test_a_coordinator_left_behind_stops_at_a_later_stage():
    later = records.Stage(format=api.PROTOCOL + 1, state="pending", participant_list="")
    with pytest.raises(RuntimeError, match="Upgrade this one"):
        records.decode_stage(records.encode(later))
    assert records.decode_stage(b'{"format":1,"state":"pending","roll":""}').format == 1


def test_a_dry_run_that_an_earlier_release_stored_still_opens():
    counted = Counted.decode(b'[{"site": "a", "status": "included", "rows": 30, "attrition": []}]')
    assert (counted.sites[0].rows, counted.sites[0].treated, counted.totals) == (30, None, None)
