"""Sealed rounds on the production coordinators, in virtual time."""

import asyncio
from dataclasses import replace

import pytest

from fedeffect.coordinator.cluster.seats import seated
from fedeffect.coordinator.compute.interface import SealedSites
from fedeffect.coordinator.scheduling.openings import KEYS_LOST
from fedeffect.coordinator.scheduling.rounds import BAD_ENVELOPES
from fedeffect.wire.committee import Committee, EnvelopeKey, circumstances
from tests.coordinator.sealed_toy import Draws, Keys, SealedCompute, SealingSite, is_near
from tests.coordinator.toy import UNLIKE_ROWS, ToyCompute, ToySite, chunks, key_of
from tests.simulation.loop import now

ROWS = {"s1": 1000, "s2": 900, "s3": 100, "s4": 100}
SOME = {"min_site_share": 0.5, "min_patient_share": 0.5, "wait_s": 0}


class NobodySeals(ToyCompute):
    async def next(self, round, summaries, opening):
        return replace(await super().next(round, summaries, opening), sealed=True)

    async def sealed_sites(self, round, summaries):
        return [SealedSites({}, {}, 1, None)]


class SomeSeal(SealedCompute):
    async def _messages(self, summaries):
        sealed = {
            site: digest
            for site, digest in summaries.items()
            if not (await self._content(digest)).startswith(b"{")
        }
        return await super()._messages(sealed)


class StopgapSite(SealingSite):
    can_seal = True

    async def send(self, task, content):
        if self.can_seal or not task.final:
            return await super().send(task, content)

        def summarise(coordinator):
            decisions = coordinator.components.ledger_cache.roster.lease(self.name).log
            stopgap = circumstances(task.committee, decisions)
            unsealed = chunks(ToySite.summary(self, task))
            return coordinator.sites.summarise(self.name, key_of(task), unsealed, "pin", 0, stopgap=stopgap)

        return await self.call(summarise)


async def start(net, rows=ROWS, site=SealingSite, compute=SealedCompute):
    net.keys, net.draws = Keys(net.world), Draws(net.world)
    sites = {name: {"rows": size} for name, size in rows.items()}
    await net.start(
        sites,
        site,
        compute=lambda ledger: compute(ledger, net.draws),
        key_pair=net.keys.__getitem__,
    )


async def batches(net, study, version=None):
    totals = (await net.analyst.result(study, version))["totals"]
    assert all(is_near(total, {name: site.rows for name, site in net.sites.items()}) for total in totals)
    return [(" ".join(sites), round(variance)) for sites, _, variance in totals]


async def waiting_for(net, site):
    """A study whose Score round has every answer but this site's."""
    net.sites[site].holds = True
    study = await net.analyst.submit("key")
    while sum((study, "score") in each.answered for each in net.sites.values()) < len(net.sites) - 1:
        await asyncio.sleep(0.1)
    return study


async def lose_keys(net, names):
    for name in names:
        net.world.machines[name].crash()
        del net.keys[name]
        net.world.machines[name].boot()
        await asyncio.sleep(1)
        await net.world.all_serving(10)
    await asyncio.sleep(1)


async def version(net, study, number):
    await net.analyst.until(study, lambda status: status.versions == number)


def test_any_network_and_any_majority_publish_the_same_bytes(simulated):
    results = []
    for replicas, dead in [(1, ""), (3, ""), (3, "a"), (3, "c"), (5, ""), (5, "bd")]:

        @simulated(replicas=replicas)
        async def _(net, dead=dead):
            await start(net, ROWS | {"odd": 500})
            for name in dead:
                net.world.machines[name].crash()
            await asyncio.sleep(5)
            study = await net.analyst.submit("key")
            await net.analyst.until(study)
            assert await batches(net, study) == [("odd", 1), ("s1 s2 s3 s4", 1)]
            results.append(await net.analyst.result(study))

    assert all(result == results[0] for result in results)


@pytest.mark.parametrize(("lost", "sent"), [("a", 1), ("ab", 2), ("abc", 2)])
def test_sites_send_the_same_summary_again_only_if_most_keys_are_lost(simulated, lost, sent):
    @simulated
    async def _(net):
        await start(net)
        study = await waiting_for(net, "s4")
        await lose_keys(net, lost)
        net.sites["s4"].holds = False
        await version(net, study, 1)
        assert await batches(net, study) == [("s1 s2 s3 s4", 1)]
        assert net.sites["s1"].answered.count((study, "score")) == sent


@pytest.mark.parametrize(
    ("lost", "can_seal", "sent", "total"),
    [("a", True, 2, "s1 s2 s3 s4"), ("a", False, 2, "s2 s3 s4"), ("", False, 1, "s2 s3 s4")],
)
def test_a_site_that_could_not_seal_is_asked_once_more_after_a_change(simulated, lost, can_seal, sent, total):
    @simulated
    async def _(net):
        await start(net, site=StopgapSite, compute=SomeSeal)
        net.sites["s1"].can_seal = False
        study = await waiting_for(net, "s4")
        await lose_keys(net, lost)
        net.sites["s1"].can_seal = can_seal
        net.sites["s4"].holds = False
        await version(net, study, 1)
        assert await batches(net, study) == [(total, 1)]
        assert net.sites["s1"].answered.count((study, "score")) == sent


def test_a_version_names_only_the_unsealed_sites_that_it_has(simulated):
    @simulated
    async def _(net):
        await net.start({name: {"rows": size} for name, size in ROWS.items()}, compute=NobodySeals)
        net.sites["s4"].stop()
        study = await net.analyst.submit("key", coverage=SOME)
        await version(net, study, 1)
        net.sites["s4"].start()
        await version(net, study, 2)
        studies = net.driver_of(study).run.coordinator.studies
        first, second = [studies.status(await studies.find(study, number)) for number in (1, 2)]
        assert (first.unsealed, second.unsealed) == (("s1", "s2", "s3"), ("s1", "s2", "s3", "s4"))


def test_a_late_site_is_a_batch_of_its_own_and_needs_no_old_key(simulated):
    @simulated
    async def _(net):
        await start(net)
        net.sites["s4"].stop()
        study = await net.analyst.submit("key", coverage=SOME)
        await version(net, study, 1)
        await lose_keys(net, "abc")
        net.sites["s4"].start()
        await version(net, study, 2)
        assert await batches(net, study) == [("s1 s2 s3", 1), ("s4", 1)]
        first, second = [await net.analyst.result(study, number) for number in (1, 2)]
        assert first["totals"][0] == second["totals"][0]


@pytest.mark.parametrize("lost", ["", "abc"])
def test_a_site_that_is_late_only_for_score_leaves_the_estimate_as_if_it_had_not_been(simulated, lost):
    @simulated
    async def _(net):
        await start(net)
        clean = await net.analyst.submit("clean")
        await version(net, clean, 1)
        study = await net.analyst.submit("key", coverage=SOME)
        while (study, "fit") not in net.sites["s4"].answered:
            await asyncio.sleep(0.001)
        net.sites["s4"].stop()
        await version(net, study, 1)
        assert await batches(net, study) == [("s1 s2 s3", 2)]
        await lose_keys(net, lost)
        net.sites["s4"].start()
        await version(net, study, 2)
        if lost:
            assert [sites for sites, _ in await batches(net, study)] == ["s1 s2 s3", "s4"]
        else:
            assert await net.analyst.result(study) == await net.analyst.result(clean)


@pytest.mark.parametrize("lost", ["", "abc"])
def test_a_batch_is_opened_again_with_more_noise_for_a_withdrawal(simulated, lost):
    @simulated
    async def _(net):
        await start(net)
        net.sites["s4"].stop()
        study = await net.analyst.submit("key", coverage=SOME)
        await version(net, study, 1)
        await lose_keys(net, lost)
        await net.analyst.call(lambda c: c.sites.decisions.remove("s3"), 5)
        net.sites["s4"].start()
        status = await net.analyst.until(study, lambda status: status.closed)
        if lost:
            assert (status.state, status.versions, status.reason) == ("published", 1, KEYS_LOST)
        else:
            assert await batches(net, study) == [("s1 s2 s4", 2)]
        assert await batches(net, study, 1) == [("s1 s2 s3", 1)]


def test_a_site_with_bad_envelopes_is_set_aside(simulated):
    @simulated
    async def _(net):
        await start(net)
        net.sites["s3"].secret = "another"
        study = await net.analyst.submit("key", coverage=SOME | {"wait_s": 60})
        await version(net, study, 1)
        assert [sites for sites, _ in await batches(net, study)] == ["s1 s2 s4"]
        (other,) = (await net.analyst.result(study))["bystanders"]
        assert (other["site"], other["reason"]) == ("s3", BAD_ENVELOPES.reason)


def test_a_driver_that_dies_while_opening_costs_no_further_draw(simulated):
    @simulated
    async def _(net):
        await start(net)
        study = await waiting_for(net, "s4")
        driver = net.driver_of(study)

        async def die(*_):
            driver.crash()
            await asyncio.sleep(1)

        driver.run.compute.combine = die
        net.sites["s4"].holds = False
        await version(net, study, 1)
        assert driver.run is None
        assert all([*opened.values()] == [0] for opened in net.draws.repeats.values())


def test_a_holder_that_is_paused_between_its_two_shares_costs_little_time(simulated):
    @simulated
    async def _(net):
        await start(net)
        study = await waiting_for(net, "s4")
        driver, paused = net.driver_of(study), []
        for machine in net.world.machines.values():

            async def pausing(wanted, *rest, machine=machine, shares=machine.run.compute.shares):
                if wanted.count_shares and machine is not driver and not paused:
                    paused.append(now())
                    machine.paused_until = now() + 60
                    await asyncio.sleep(60)
                return await shares(wanted, *rest)

            machine.run.compute.shares = pausing
        net.sites["s4"].holds = False
        await version(net, study, 1)
        assert now() - paused[0] < 3


def test_sealed_answers_stand_though_their_site_has_gone(simulated):
    @simulated
    async def _(net):
        await start(net, {"s1": 1000, "s2": 1000, "s3": 1000})
        study = await waiting_for(net, "s3")
        net.sites["s1"].stop()
        net.sites["s3"].holds = False
        await version(net, study, 1)
        assert await batches(net, study) == [("s1 s2 s3", 1)]
        assert net.sites["s1"].answered.count((study, "score")) == 1


def test_a_second_plan_that_repeats_a_request_has_the_usual_noise(simulated, monkeypatch):
    async def same_for_any_sites(self, round, summaries, opening, following=SealedCompute.next):
        plan = await following(self, round, summaries, opening)
        return plan if plan.final else replace(plan, request=plan.step.encode())

    monkeypatch.setattr(SealedCompute, "next", same_for_any_sites)

    @simulated
    async def _(net):
        await start(net, {"s1": 1000, "s2": 1000, "s3": UNLIKE_ROWS})
        study = await waiting_for(net, "s3")
        net.sites["s3"].holds = False
        await version(net, study, 1)
        whole = [
            repeat
            for opened in net.draws.repeats.values()
            for batch, repeat in opened.items()
            if "s3" in batch.sites
        ]
        assert whole == [0, 0, 0]  # Score under each plan, and the second's fit


def test_sites_are_not_blamed_for_a_key_that_is_not_yet_in_the_ledger(simulated):
    @simulated(replicas=1)
    async def _(net):
        await start(net)
        study = await waiting_for(net, "s4")
        seats = net.world.machines["a"].run.coordinator.components.seats

        async def stalled():
            await asyncio.sleep(10)
            del seats.take

        del net.keys["a"]
        seats.key_pair, seats.take = net.keys["a"], stalled
        net.sites["s4"].holds = False
        await version(net, study, 1)
        assert await batches(net, study) == [("s1 s2 s3 s4", 1)]


def test_no_envelope_outlasts_its_study(simulated):
    @simulated
    async def _(net):
        await start(net)
        study = await waiting_for(net, "s4")
        sent = [
            e for entry in net.notebooks["a"].entries if entry.parcel for e in entry.parcel.envelopes.values()
        ]
        net.sites["s4"].holds = False
        await net.analyst.until(study, lambda status: status.closed)
        await asyncio.sleep(400)
        assert sent and not any(notebook.entries or notebook.shelves for notebook in net.notebooks.values())
        stored = [content for machine in net.world.machines.values() for content in machine.files.values()]
        assert not any(envelope in content for envelope in sent for content in stored)


def test_whoever_stays_keeps_a_seat():
    keys = {name: EnvelopeKey(name, name.encode() * 32) for name in "abcd"}
    committee = Committee()
    for name in "cab":
        committee = seated(committee, keys[name], "abc")
    assert committee.names == {0: "a", 1: "b", 2: "c"}
    assert seated(committee, keys["d"], "abc") == committee
    assert seated(committee, keys["d"], "bcd").names == {0: "d", 1: "b", 2: "c"}
    renewed = seated(committee, EnvelopeKey("b", bytes(32)), "abc")
    assert renewed.names == committee.names and renewed.digest != committee.digest
