"""Summaries that are kept in packs, or only in memory, cost no answer. All times here are virtual."""

import asyncio

from fedeffect.coordinator.state import packs, records
from fedeffect.ledger import DiskFull
from fedeffect.wire.site_api import Enquiry
from tests.coordinator.test_sealed_rounds import SOME, batches, start, version, waiting_for
from tests.coordinator.toy import STEPS

MANY = {f"s{number:02}": 1000 for number in range(24)}


def no_room():
    raise DiskFull("the disk has only its reserve, which releases may use")


def cut_the_power(net):
    for machine in net.world.machines.values():
        machine.crash(power_loss=True)
    net.world.boot_all()


def test_accepted_score_summaries_outlive_a_power_cut_though_their_sites_have_gone(simulated, monkeypatch):
    monkeypatch.setattr(packs, "LEAST_PACKED", 1)

    @simulated
    async def _(net):
        await start(net, MANY)
        study = await waiting_for(net, "s00")
        for name in MANY.keys() - {"s00"}:
            net.sites[name].stop()
        cut_the_power(net)
        net.sites["s00"].holds = False
        await version(net, study, 1)
        assert await batches(net, study) == [(" ".join(MANY), 1)]


def test_a_power_cut_in_a_fitting_round_changes_no_byte(simulated):
    @simulated
    async def _(net):
        await start(net)
        clean = await net.analyst.submit("clean")
        await version(net, clean, 1)
        net.sites["s1"].took_s = 0.6
        study = await net.analyst.submit("cut")
        await net.analyst.until(study, lambda s: (s.progress.step, s.progress.answered) == ("fit", 3))
        cut_the_power(net)
        await version(net, study, 1)
        assert net.sites["s2"].answered.count((study, "fit")) == 2
        assert await net.analyst.result(study) == await net.analyst.result(clean)


def test_a_late_version_is_made_from_the_pack_and_keeps_no_summary_twice(simulated):
    @simulated
    async def _(net):
        await net.start({name: {"rows": rows} for name, rows in MANY.items()}, tidy_every_s=2)
        net.sites["s00"].stop()
        study = await net.analyst.submit("key", coverage=SOME)
        await version(net, study, 1)
        await asyncio.sleep(15)
        first = (await net.analyst.result(study))["summaries"]
        small = {digest for digest in first.values() if digest < "e"}  # as the simulated disks judge
        assert not any(small & machine.files.keys() for machine in net.world.machines.values())
        net.sites["s00"].start()
        await version(net, study, 2)
        assert (await net.analyst.result(study))["summaries"].items() > first.items()
        studies = net.driver_of(study).run.coordinator.studies
        before, after = [(await studies.find(study, number)).shown.packs for number in (1, 2)]
        assert len(before) == 1 and after[:1] == before
        assert not small & (await packs.index(net.driver_of(study).run.ledger, after[1:])).keys()


def test_the_lists_of_answers_are_kept_in_a_pack_and_still_account_for_every_round(simulated, monkeypatch):
    monkeypatch.setattr(packs, "LEAST_PACKED", 1)

    @simulated
    async def _(net):
        await net.start({"s1": {"rows": 2000}, "s2": {"rows": 1000}}, tidy_every_s=2)
        study = await net.analyst.submit("key")
        await version(net, study, 1)
        await asyncio.sleep(15)
        cut_the_power(net)
        received = await net.sites["s1"].call(lambda c: c.sites.received("s1", Enquiry()))
        assert tuple(answer.note for answer in received.answers) == STEPS
        view = await net.driver_of(study).run.ledger.view()
        lists = {stage.answers for stage in records.stages_of(view, study) if stage.answers}
        small = {digest for digest in lists if digest < "e"}
        assert small and not any(small & machine.files.keys() for machine in net.world.machines.values())


def test_full_disks_drop_every_finished_studys_requests_and_lose_no_list(simulated):
    @simulated
    async def _(net):
        await net.start({"s1": {"rows": 2000}, "s2": {"rows": 1000}}, tidy_every_s=10)
        studies = [await net.analyst.submit(f"k{seed}", seed=seed) for seed in range(4)]
        await asyncio.gather(*map(net.analyst.until, studies))
        for machine in net.world.machines.values():
            machine.run.files.check_room = no_room
        await asyncio.sleep(50)
        view = await net.driver_of(studies[0]).run.ledger.view()
        stages = [stage for study in studies for stage in records.stages_of(view, study)]
        requests = {stage.round.request for stage in stages if not stage.round.final}
        assert len(requests) == 12 and not view.scan(records.LISTS)
        for machine in net.world.machines.values():
            assert not requests & machine.files.keys()
            assert {*records.lists_of(stages)} <= machine.files.keys()


def test_a_summary_that_has_yet_to_reach_the_driver_is_packed_too(simulated):
    @simulated
    async def _(net):
        await net.start({})
        holder, driver, _ = (machine.run.ledger for machine in net.world.machines.values())
        digests = [await holder.put_file(name.encode()) for name in MANY]
        assert await packs.pack(driver, digests, {}) == await packs.pack(holder, digests, {})
