"""Which of a site's summaries a version may use, once its hospital has decided anew or may have."""

import asyncio

import pytest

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
