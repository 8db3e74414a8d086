"""What readers are told is whole and fresh, or they are told to try elsewhere. All times here are virtual."""

import asyncio

import pytest

from fedeffect.coordinator.state import records
from fedeffect.ledger import Unavailable
from fedeffect.wire import site_api, study_api
from tests.coordinator.toy import STUDY
from tests.simulation.loop import now

SITES = {"s1": {"rows": 100}, "s2": {"rows": 100}}


def coordinators(net):
    return [machine.run.coordinator for machine in net.world.machines.values()]


@pytest.mark.parametrize("limit", [1, 2, 4])
def test_pages_list_each_of_the_studies_that_share_a_place_once(simulated, monkeypatch, limit):
    monkeypatch.setattr(records, "study_id", lambda owner, key: f"abcde{key}")

    @simulated
    async def _(net):
        await net.start(SITES)
        told = []
        for turn in "ab":
            submissions = (
                each.studies.submit("ann", study_api.Submission(key=f"{turn}{number}", study=STUDY))
                for number, each in enumerate(coordinators(net))
            )
            told += await asyncio.gather(*submissions)
        assert len({found.submitted.place for found in told}) == 2
        listed, before = [], None
        while not listed or before is not None:
            page = await net.world.pick().run.coordinator.studies.list(limit, before, None, None)
            listed, before = listed + [status.study for status in page.studies], page.before
        assert listed == sorted((found.id for found in told), reverse=True)


def test_a_coordinator_that_cannot_fetch_a_round_does_not_show_the_one_before(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        net.sites["s1"].stop()
        study = await net.analyst.submit("first")
        await net.analyst.until(study, lambda status: status.progress.step == "profile")
        await asyncio.sleep(1)
        *_, full = net.world.machines.values()
        full.run.files.check_room = lambda: (_ for _ in ()).throw(Unavailable("full"))
        net.analyst.reaches.remove(full.name)
        await net.analyst.until(study, lambda status: status.progress.step == "score", 600)
        studies = full.run.coordinator.studies
        for read in (studies.wait(study, None, 0, 0), studies.list(10, None, None, None)):
            with pytest.raises(Unavailable):
                await read


def test_a_study_that_ends_while_its_round_is_fetched_is_not_shown_as_queued(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        net.sites["s1"].stop()
        study = await net.analyst.submit("first")
        await net.analyst.until(study, lambda status: status.progress.step == "profile")
        await asyncio.sleep(1)
        sound, *_, full = net.world.machines.values()
        full.run.files.check_room = lambda: (_ for _ in ()).throw(Unavailable("full"))
        net.analyst.reaches.remove(full.name)
        await net.analyst.until(study, lambda status: status.progress.step == "score", 600)
        studies, stages = full.run.coordinator.studies, sound.run.coordinator.components.stages
        found = await sound.run.coordinator.studies.find(study)
        reads = asyncio.gather(studies.wait(study, None, 0, 0), studies.list(10, None, None, "pending"))
        await asyncio.sleep(0.01)
        await stages.write(study, found.number, found.latest.ended("cancelled", "No longer needed."))
        shown, listing = await reads
        assert (studies.status(shown).state, listing.studies) == ("cancelled", ())


@pytest.mark.parametrize("lost", ["study/%", "stage/%"])
def test_a_store_that_loses_a_study_while_it_runs_does_not_deny_it(simulated, lost):
    @simulated
    async def _(net):
        await net.start(SITES)
        await net.analyst.until(study := await net.analyst.submit("first"))
        await asyncio.sleep(1)
        machine = net.world.pick()
        with machine.db:
            assert machine.db.execute("delete from record where key like ?", [lost]).rowcount
        with pytest.raises(Unavailable, match="damaged"):
            await machine.run.coordinator.studies.published(study, 1)
        assert not machine.run.ledger.status().serving


def test_a_sighting_just_after_another_reaches_every_coordinator(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        net.sites["s1"].stop()
        first, *others = (each.components.presence for each in coordinators(net))
        for protocol in range(60):
            for said in (0, protocol):
                with first.polled("s1", site_api.Poll(protocol=said), now()):
                    await asyncio.sleep(net.world.random.uniform(0.03, 0.2))
            await asyncio.sleep(0.8)
            assert [presence.workload("s1").protocol for presence in others] == [protocol] * 2
