"""Which of a site's summaries a version may use, once its hospital has decided anew or may have."""

import asyncio

import pytest

from fedeffect.coordinator.services.denied import Denied
from fedeffect.wire import site_api
from fedeffect.wire.decisions import REJECTED, Decision, Exchange, rejection
from tests.coordinator.scheduling.test_coverage import FIVE, LENIENT

DOUBT = Decision(kind="doubt", name="doubt")
REJOINING = Decision(kind="rejoining", name="rejoining", ends=("doubt",))


async def decide(net, site, entry):
    await net.analyst.call(lambda c: c.sites.decisions.exchange(site, Exchange(entries=(entry,))))


@pytest.mark.parametrize("versions", [0, 1])
def test_a_site_that_rejects_a_study_is_in_no_later_version_and_still_in_other_studies(simulated, versions):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s5"].stop()
        study = await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 1 if versions else 1000})
        await asyncio.sleep(20)
        await decide(net, "s1", rejection(study))
        net.sites["s5"].start()
        await net.analyst.until(study, lambda status: status.versions > versions)
        (left,) = (await net.analyst.result(study))["bystanders"]
        assert (left["site"], left["status"], left["reason"]) == ("s1", "declined", REJECTED)
        await net.analyst.until(other := await net.analyst.submit("other"))
        assert not (await net.analyst.result(other))["bystanders"]


@pytest.mark.parametrize("versions", [0, 1])
def test_the_summaries_of_a_site_in_doubt_are_not_used_until_it_confirms(simulated, versions):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s5"].stop()
        study = await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 1 if versions else 1000})
        await asyncio.sleep(20)
        await decide(net, "s1", DOUBT)
        net.sites["s5"].start()
        await asyncio.sleep(30)
        status = await net.analyst.status(study)
        assert status.versions == versions and (versions or status.waiting_for == ("s1",))
        await decide(net, "s1", REJOINING)
        await net.analyst.until(study, lambda status: status.versions > versions)
        assert not (await net.analyst.result(study))["bystanders"]


def test_a_machine_of_an_earlier_release_is_not_given_a_withdrawal_to_repeat(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        await decide(net, "s1", Decision(kind="withdrawal", name="withdrawal"))
        net.sites["s1"].protocol = 4
        with pytest.raises(Denied, match="once it is upgraded"):
            await net.sites["s1"].register()


def test_a_coordinator_is_sick_while_its_home_cannot_keep_a_decision(simulated):
    @simulated(replicas=1)
    async def _(net):
        async def full(_):
            raise OSError("No space left on device")

        async def sick():
            await asyncio.sleep(3)
            return (await net.analyst.call(lambda c: c.network.coordinators())).sick

        await net.start(FIVE)
        (home := net.world.homes["a"]).keep = full
        deciding = asyncio.create_task(decide(net, "s1", rejection("study")))
        assert "No space" in (await sick())["a"] and not deciding.done()
        del home.keep
        assert not await sick() and deciding.done()


def test_a_site_that_rejects_after_answering_is_told_of_no_refusal(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s5"].stop()
        study = await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 1000})
        await asyncio.sleep(20)
        await decide(net, "s1", rejection(study))
        net.sites["s5"].start()
        await net.analyst.until(study)
        received = await net.analyst.call(lambda c: c.sites.received("s1", site_api.Enquiry()))
        assert [each.note for each in received.answers if not each.summary] == []
