"""A new plan inherits no task, place or site to wait for. All times here are virtual."""

import asyncio

import pytest

from fedeffect.messages.protocol import UNFORESEEN
from fedeffect.wire.site_api import Refusal
from tests.coordinator.conftest import Network
from tests.coordinator.scheduling.test_changing_sites import waiting_in_score, withdraw
from tests.coordinator.scheduling.test_coverage import FIVE
from tests.coordinator.scheduling.test_misfits import DECLINED, is_closed
from tests.coordinator.toy import UNLIKE_ROWS, ToyCompute
from tests.simulation.world import simulate

UNLIKE = {"rows": UNLIKE_ROWS}
ANY = {"min_site_share": 0.1, "min_patient_share": 0.05, "wait_s": 1}


async def at_version(net, study, number):
    await net.analyst.until(study, lambda status: status.versions >= number)
    return await net.analyst.result(study)


def test_a_late_site_is_not_given_the_task_of_a_plan_that_was_replaced(simulated):
    @simulated(replicas=1)
    async def _(net):
        await net.start(FIVE | {"unlike": UNLIKE})
        net.sites["unlike"].stop()
        net.sites["s5"].holds = True
        await at_version(net, study := await net.analyst.submit("k", coverage=ANY), 1)
        await asyncio.sleep(4)
        net.sites["s5"].stop()
        net.sites["unlike"].start()
        second = await at_version(net, study, 2)
        assert [task.request for task in (await net.sites["s5"].work()).tasks] == [second["round"]]


@pytest.mark.parametrize("has_refused", [False, True])
@pytest.mark.parametrize("leaves", ["before the first plan", "before the second"])
def test_a_new_plan_does_not_wait_for_a_site_that_is_in_no_version(simulated, has_refused, leaves):
    @simulated
    async def _(net):
        await net.start(FIVE | {"flaky": UNLIKE, "unlike": UNLIKE})
        (flaky := net.sites["flaky"]).stop()
        if is_early := leaves == "before the first plan":
            net.sites["unlike"].stop()
        study = await net.analyst.submit("k", coverage=ANY | {"wait_s": 60})
        await waiting_in_score(net, study, "flaky", *["unlike"] * is_early)
        flaky.refusal = Refusal(status="not_estimable", reason=UNFORESEEN) if has_refused else None
        flaky.start()
        while not flaky.answered:
            await asyncio.sleep(0.001)
        flaky.stop()
        net.sites["unlike"].stop()
        await at_version(net, study, 1)
        net.sites["unlike"].start()
        await asyncio.sleep(60)
        assert "unlike" in (await net.analyst.result(study))["summaries"]


def test_a_new_plan_hands_its_place_on(simulated):
    @simulated(replicas=1)
    async def _(net):
        sites = {name: {"rows": 1000} for name in "abc"} | {"unlike": UNLIKE}
        await net.start(sites, running_studies=1)
        net.sites["unlike"].stop()
        await at_version(
            net, first := await net.analyst.submit("k", coverage=ANY, sites={"exclude": ["c"]}), 1
        )
        net.sites["b"].stop()
        net.sites["unlike"].start()
        while net.sites["a"].answered.count((first, "profile")) < 2:
            await asyncio.sleep(0.01)
        net.sites["a"].stop()
        await asyncio.sleep(10)
        queued = [
            await net.analyst.submit(f"k{seed}", sites={"only": ["c"]}, seed=seed) for seed in range(10)
        ]
        net.sites["b"].start()
        for study in queued:
            assert (await net.analyst.until(study, within_s=20)).state == "published"


@pytest.mark.parametrize("news", ["a refusal", "a site that planned"])
def test_every_version_with_a_site_that_missed_planning_is_checked(simulated, monkeypatch, news):
    """The combiner may open a site's sums only in a later version than the one that took its answer."""

    async def once_the_first_site_has_left(self, round, summaries, opening, estimate, missed):
        return ["size"] * ("s1" not in summaries and "s4" in missed)

    monkeypatch.setattr(ToyCompute, "misfits", once_the_first_site_has_left)

    @simulated
    async def _(net):
        await net.start(
            {"s1": {"rows": 9000}, "s2": {"rows": 500}, "s4": {"rows": 5000}, "s5": {"rows": 100}}
        )
        net.sites["s4"].stop()
        net.sites["s5"].refusal = DECLINED if news == "a refusal" else None
        study = await net.analyst.submit("k", coverage=ANY)
        while (study, "fit") not in net.sites["s5"].answered:
            await asyncio.sleep(0.001)
        net.sites["s5"].stop()
        first = await at_version(net, study, 1)
        net.sites["s4"].start()
        assert (await at_version(net, study, 2))["round"] == first["round"]
        await withdraw(net, "s1")
        net.sites["s5"].start()
        status = await net.analyst.until(study, is_closed)
        assert "s4" not in status.missed_planning
        assert (await net.analyst.result(study))["round"] != first["round"]


def test_short_removals_during_every_plan_do_not_fail_a_study(simulated):
    @simulated(replicas=1)
    async def _(net):
        await net.start({"a": {"rows": 100, "took_s": 2}, "unlike": UNLIKE})
        site, study = net.sites["unlike"], await net.analyst.submit("k")
        for plan in range(1, 5):
            await net.analyst.until(
                study, lambda _, plan=plan: site.answered.count((study, "profile")) == plan
            )
            await net.analyst.until(study, lambda status: status.progress.step == "fit")
            await withdraw(net, "unlike")
            await net.analyst.until(study, lambda status: status.progress.step == "score")
            await site.register()
            site.start()
        status = await net.analyst.until(study)
        assert (status.state, status.missed_planning) == ("published", ()), status.reason


async def come_and_go(world):
    """Whenever every contributor is up, each study soon has every site that is up."""
    net, random = Network(world), world.random
    unlike = {f"unlike{number}": UNLIKE for number in range(3)}
    await net.start(
        {"a": {"rows": 4000}, "b": {"rows": 2000}, "c": {"rows": 500}} | unlike, running_studies=1
    )
    others, studies = sorted(net.sites.keys() - {"a"}), []

    def have_up(names):
        for name, site in net.sites.items():
            site.holds = False
            site.start() if name in names else site.stop()

    for turn in range(4):
        for _ in range(3):
            have_up({"a", *random.sample(others, random.randint(0, 3))})
            net.sites[random.choice(others)].holds = random.random() < 0.3
            if len(studies) < 2:
                rule = ANY | {"wait_s": random.choice([0, 10])}
                studies.append(await net.analyst.submit(f"k{len(studies)}", coverage=rule, seed=len(studies)))
            await asyncio.sleep(random.choice([0.3, 1, 6]))
        up = {*net.sites} if turn == 3 else {"a", *random.sample(others, 2)}
        for study in studies:
            async with asyncio.timeout(60):
                while not up <= (needed := await contributors(net, study)):
                    have_up(up := up | needed)
                    await asyncio.sleep(0.5)
    for study in studies:
        assert (await net.analyst.until(study, is_closed)).reason is None


async def contributors(net, study):
    has_published = (await net.analyst.status(study)).versions
    return {*(await net.analyst.result(study))["summaries"]} if has_published else set()


@pytest.mark.parametrize("seed", [*range(8), 38, 50, 51, 99])
def test_nothing_waits_while_all_whom_it_needs_are_up(seed):
    simulate(come_and_go, seed, sizes=(3 if seed % 4 == 0 else 1,))
