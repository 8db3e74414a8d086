"""Where answers go, and what becomes of them when a coordinator is lost. All times here are virtual."""

import asyncio
from itertools import cycle

import pytest
from msgspec import msgpack

from fedeffect.coordinator.cluster import segments
from fedeffect.coordinator.services import receipts
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import packs
from fedeffect.exact.message import sha256
from fedeffect.identity.pki import Identity
from fedeffect.wire.site_api import Enquiry
from tests.coordinator.test_answers import open_round, open_score
from tests.coordinator.test_sealed_rounds import version, waiting_for
from tests.coordinator.toy import chunks, key_of

MANY = {f"s{number:02}": {"rows": 1000} for number in range(24)}


@pytest.fixture
def large(monkeypatch):
    monkeypatch.setattr(segments, "SMALL_BYTES", 0)


def holders(net, summary, *, synced=False):
    def holds(machine):
        return machine.has_file(sha256(summary)) if synced else sha256(summary) in machine.files

    return {name for name, machine in net.world.machines.items() if holds(machine)}


async def kept(net, study):
    shown = (await net.driver_of(study).run.coordinator.studies.find(study)).shown
    return shown.packs, await packs.index(net.driver_of(study).run.ledger, shown.packs)


@pytest.mark.usefixtures("large")
@pytest.mark.parametrize("home", "abc")
def test_a_large_fitting_answer_reaches_only_its_driver_and_is_never_synced(simulated, home):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        site.reaches = [home]
        await site.send(task, summary)
        await asyncio.sleep(3)
        assert holders(net, summary) == {home, net.driver_of(task.study).name}
        assert not holders(net, summary, synced=True)
        assert not any(notebook.entries for notebook in net.notebooks.values())


@pytest.mark.usefixtures("large")
@pytest.mark.parametrize("is_home", [False, True])
def test_a_large_fitting_answer_is_asked_for_again_only_if_its_driver_and_its_home_are_lost(
    simulated, is_home
):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        driver = net.driver_of(task.study)
        site.reaches.sort(key=lambda name: (name == driver.name) != is_home)
        await site.send(task, summary)
        await asyncio.sleep(1)
        driver.crash()
        site.start()
        net.sites["s2"].start()
        assert (await net.analyst.until(task.study)).state == "published"
        assert site.answered.count((task.study, "profile")) == is_home


@pytest.mark.parametrize("home", "abc")
def test_no_site_is_told_of_a_score_answer_until_a_majority_has_synced_it(simulated, home):
    """The second try finds the answer held, and must wait as well."""

    @simulated
    async def _(net):
        site, task, summary = await open_score(net)
        site.reaches = [home]
        for name, machine in net.world.machines.items():
            machine.full = name != home
        sending = asyncio.create_task(site.send(task, summary))
        await asyncio.sleep(8)
        assert not sending.done()
        for machine in net.world.machines.values():
            machine.full = False
        await sending
        logged = [name for name, log in net.notebooks.items() if any(e.site == "s1" for e in log.entries)]
        assert len(holders(net, summary, synced=True).intersection(logged)) >= 2


def test_an_answer_whose_certificate_ends_while_it_waits_is_not_counted(simulated):
    def revoked():
        raise Denied(403, "revoked")

    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        with pytest.raises(Denied, match="revoked"):
            await site.call(
                lambda c: c.sites.summarise(
                    "s1", key_of(task), chunks(summary), "pin", 0, require_standing=revoked
                )
            )
        await asyncio.sleep(1)
        assert "s1" in (await net.analyst.status(task.study)).waiting_for and not holders(net, summary)


@pytest.mark.parametrize("removed", [None, "s05"])
def test_segments_become_the_versions_packs_and_keep_nothing_of_a_site_that_left(
    simulated, monkeypatch, removed
):
    monkeypatch.setattr(packs, "LEAST_KEPT_BYTES", 1)

    @simulated
    async def _(net):
        await net.start(MANY, tidy_every_s=2)
        for site, name in zip(net.sites.values(), cycle(net.world.machines)):
            site.reaches.sort(key=name.__ne__)
        study = await waiting_for(net, "s00")
        await asyncio.sleep(1)
        parts = net.driver_of(study).run.coordinator.components
        entries = dict(parts.answer_store.entries(parts.ledger_cache.active[study].key))
        if removed:
            await net.analyst.call(lambda c: c.sites.decisions.remove(removed), 5)
        net.sites["s00"].holds = False
        await version(net, study, 1)
        await asyncio.sleep(15)
        summaries = (await net.analyst.result(study))["summaries"]
        named, slices = await kept(net, study)
        spoilt = {entries[removed].file} if removed else set()
        sent = {entry.slice.pack for entry in entries.values() if entry.slice}
        assert len(sent) > 1 and sent - spoilt <= {*named} and not spoilt & {*named}
        assert summaries.keys() == MANY.keys() - {removed} and slices.keys() <= {*summaries.values()}
        for machine in net.world.machines.values():
            assert not spoilt & machine.files.keys() and all(map(machine.has_file, named))


def test_a_site_that_lost_its_record_is_told_the_cost_of_a_summary_in_a_segment(simulated, monkeypatch):
    async def at_once(work, *arguments):
        return work(*arguments)

    read = []
    monkeypatch.setattr(asyncio, "to_thread", at_once)
    monkeypatch.setattr(receipts, "_with_cost", lambda study, _, summary: read.append(summary) or study)

    @simulated
    async def _(net):
        await net.start(MANY)
        study = await waiting_for(net, "s00")
        await asyncio.sleep(1)
        parts = net.driver_of(study).run.coordinator.components
        entries = parts.answer_store.entries(parts.ledger_cache.active[study].key).values()
        entry = next(entry for entry in entries if entry.slice)
        told = await net.sites[entry.site].call(
            lambda c: c.sites.received(entry.site, Enquiry(costs_of=(study,)))
        )
        assert [each.study for each in told.studies] == [study] and sha256(read.pop()) == entry.summary


@pytest.mark.parametrize("count", [2, 15, 16, 300])
def test_a_slice_is_its_summary_at_every_length(count):
    sizes = cycle([1, 255, 256, 65_535, 65_536])
    contents = [bytes([number % 256]) * next(sizes) for number in range(count)]
    slices = packs._slices("", [(str(at), len(content)) for at, content in enumerate(contents)])
    pack = msgpack.encode(contents)
    assert [pack[part.start :][: part.size] for part in slices.values()] == contents


def test_a_coordinator_that_syncs_a_score_answer_after_its_study_has_closed_does_not_keep_it(simulated):
    """Its envelopes must go when the study closes, as those of the others do."""

    @simulated
    async def _(net):
        site, task, summary = await open_score(net)
        site.reaches = [(driver := net.driver_of(task.study)).name]
        ledger = next(each for each in net.world.machines.values() if each is not driver).run.ledger
        copy_files, resumed = ledger.copy_files, asyncio.Event()

        async def held_up(*arguments):
            lost = await copy_files(*arguments)
            await resumed.wait()
            return lost

        ledger.copy_files = held_up
        await site.send(task, summary)
        await net.analyst.call(lambda c: c.studies.cancel(Identity("operator", "op"), task.study))
        await asyncio.sleep(1)
        resumed.set()
        await asyncio.sleep(1)
        assert not any(notebook.entries for notebook in net.notebooks.values())
