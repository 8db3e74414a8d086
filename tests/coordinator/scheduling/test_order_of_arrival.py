"""Neither the order in which sites answer nor a passing fault decides how a study ends.

Half of a toy site's rows are treated, and a total needs 21 in each arm.
"""

import asyncio

import pytest

from tests.coordinator.conftest import Network
from tests.coordinator.test_sealed_rounds import (
    SOME,
    SomeSeal,
    StopgapSite,
    batches,
    lose_keys,
    start,
    version,
)
from tests.coordinator.toy import SET_ASIDE_ROWS
from tests.simulation.world import Nemesis, simulate

ANY = {"min_site_share": 0.1, "min_patient_share": 0.01, "wait_s": 0}
MOST = {"min_site_share": 0.5, "min_patient_share": 0.8, "wait_s": 0}
WORLDS = {
    "enough only together": ({f"s{n}": 18 for n in range(6)}, ANY, "published"),
    "too few even together": ({f"s{n}": 4 for n in range(4)}, ANY, "failed"),
    "small beside large": ({"a": 1000, "b": 900, "s1": 8, "s2": 8, "s3": 8}, ANY, "published"),
    "a small one is required": (
        {"a": 1000, "b": 900, "s1": 8, "s2": 8},
        ANY | {"required": ["s1"]},
        "published",
    ),
    "one is set aside": ({"a": 4000, "b": 900, "lacks": SET_ASIDE_ROWS, "s1": 8}, MOST, "published"),
    "too much is set aside": ({"a": 1000, "b": 900, "lacks": SET_ASIDE_ROWS, "s1": 8}, MOST, "failed"),
}


async def ending(net, study):
    """Its state, and the sites whose sums are in its last version's totals."""
    status = await net.analyst.until(study, lambda status: status.closed)
    if status.state != "published":
        return status.state, []
    totals = (await net.analyst.result(study))["totals"]
    return status.state, sorted(site for sites, _, _ in totals for site in sites)


async def arrive_in_any_order(world, rows, rule, state):
    net, random = Network(world), world.random
    await start(net, rows)
    usual = await ending(net, await net.analyst.submit("everyone", coverage=rule))
    assert usual == (state, sorted(rows) if state == "published" else [])
    away = random.sample(sorted(rows), random.randint(1, len(rows) - 1))
    study = await net.analyst.submit("key", coverage=rule)
    await asyncio.sleep(random.choice([0, random.uniform(0, 1)]))
    for name in away:
        net.sites[name].stop()
    for name in away:
        await asyncio.sleep(random.choice([0.5, 8]))
        net.sites[name].start()
        if random.random() < 0.3:
            await Nemesis(world).run(3)
    assert await ending(net, study) == usual


@pytest.mark.parametrize("name", WORLDS)
def test_a_study_ends_as_it_would_have_with_everyone_present(name):
    for seed in range(4):
        simulate(lambda world: arrive_in_any_order(world, *WORLDS[name]), seed, sizes=(3,))


def test_so_does_one_whose_sites_together_are_only_a_little_over_the_floor():
    rows = {f"s{n}": 12 for n in range(6)}
    for seed in (40, 52, 67, 75, 97):  # which once showed R17
        simulate(lambda world: arrive_in_any_order(world, rows, ANY, "published"), seed, sizes=(3,))


async def return_one_by_one(net, names):
    for name in names:
        net.sites[name].stop()
    study = await net.analyst.submit("key", coverage=ANY)
    for name in names:
        await asyncio.sleep(10)
        net.sites[name].start()
    await net.analyst.until(study, lambda status: status.closed)
    return study


def test_totals_that_never_opened_cost_no_noise(simulated):
    @simulated
    async def _(net):
        await start(net, {"s1": 6, "s2": 6, "s3": 6, "s4": 60})
        study = await return_one_by_one(net, ["s2", "s3", "s4"])
        assert await batches(net, study) == [("s1 s2 s3 s4", 1)]


def test_small_late_sites_have_the_others_totalled_again_twice_at_most(simulated):
    @simulated
    async def _(net):
        await start(net, {"a": 1000, "s1": 2, "s2": 2, "s3": 2, "s4": 2})
        study = await return_one_by_one(net, ["s1", "s2", "s3", "s4"])
        assert [await batches(net, study, number) for number in range(1, 6)] == [
            [("a", 1)],
            *[[("a s1", 2)]] * 3,
            [("a s1 s2 s3 s4", 4)],
        ]


def test_a_small_late_site_that_cannot_join_for_lost_keys_shuts_no_other_out(simulated):
    @simulated
    async def _(net):
        await start(net, {"a": 1000, "b": 500, "small": 4})
        for name in ("b", "small"):
            net.sites[name].stop()
        study = await net.analyst.submit("key", coverage=ANY)
        await version(net, study, 1)
        await lose_keys(net, "abc")
        for number, name in enumerate(("small", "b"), 2):
            net.sites[name].start()
            await version(net, study, number)
        assert await batches(net, study) == [("a", 1), ("b", 1)]


@pytest.mark.parametrize("rule", [{}, {"coverage": SOME | {"required": ["small"]}}])
def test_a_small_site_that_seals_first_waits_for_the_others_to_seal(simulated, rule):
    @simulated
    async def _(net):
        await start(net, {"a": 1000, "b": 900, "small": 8}, StopgapSite, SomeSeal)
        net.sites["a"].can_seal = net.sites["b"].can_seal = False
        study = await net.analyst.submit("key", **rule)
        await asyncio.sleep(20)
        assert "share a total with a, b" in (await net.analyst.status(study)).progress.shortfall
        net.sites["a"].can_seal = net.sites["b"].can_seal = True
        await lose_keys(net, "a")  # which changes the committee
        await version(net, study, 1)
        assert await batches(net, study) == [("a b small", 2)]  # its counts were opened alone first


def test_a_rule_that_can_spare_that_site_waits_only_for_wait_s(simulated):
    @simulated
    async def _(net):
        await start(net, {"a": 1000, "b": 900, "small": 8}, StopgapSite, SomeSeal)
        net.sites["a"].can_seal = net.sites["b"].can_seal = False
        study = await net.analyst.submit("key", coverage=SOME | {"wait_s": 20})
        await asyncio.sleep(19)
        assert (await net.analyst.status(study)).state == "pending"
        assert (await net.analyst.until(study, within_s=3)).state == "published"


def test_a_study_that_a_tiny_site_cannot_save_does_not_wait_for_it(simulated):
    @simulated
    async def _(net):
        await start(net, WORLDS["too much is set aside"][0])
        net.sites["s1"].stop()
        status = await net.analyst.until(await net.analyst.submit("key", coverage=MOST), within_s=10)
        assert status.state == "failed" and "lacks: No x." in status.reason


def test_a_version_with_a_site_that_answered_only_score_and_left_can_be_totalled_again(simulated):
    """The outside case first_plan_loses_envelopes, now that such a site needs no second plan."""

    @simulated
    async def _(net):
        await start(net, {"s1": 1000, "s2": 1000, "s3": 1000, "leaving": 100, "late": 100})
        net.sites["late"].stop()
        net.sites["s3"].holds = True
        study = await net.analyst.submit("key", coverage=SOME | {"required": ["s3"]})
        await asyncio.sleep(10)
        net.sites["s3"].holds = False
        while (study, "score") not in net.sites["s3"].answered:
            await asyncio.sleep(0.01)
        net.sites["s3"].stop()
        await version(net, study, 1)
        await net.analyst.call(lambda c: c.sites.decisions.remove("leaving"), 5)
        net.sites["late"].start()
        await net.analyst.until(study, lambda status: status.closed)
        assert await batches(net, study) == [("late s1 s2 s3", 2)]


def test_a_version_waits_for_a_coordinator_that_is_down_with_a_key_that_it_needs(simulated):
    @simulated
    async def _(net):
        await start(net)
        net.sites["s4"].stop()
        study = await net.analyst.submit("key", coverage=SOME)
        await version(net, study, 1)
        await lose_keys(net, "a")
        await net.analyst.call(lambda c: c.sites.decisions.remove("s3"), 5)
        net.world.machines["b"].crash()
        net.sites["s4"].start()
        await asyncio.sleep(15)
        net.world.machines["b"].boot()
        await net.analyst.until(study, lambda status: status.closed)
        assert await batches(net, study) == [("s1 s2 s4", 2)]


def test_a_total_that_the_small_site_cannot_join_does_not_end_its_wait_for_others_to_seal(simulated):
    @simulated
    async def _(net):
        await start(net, {"a": 1000, "odd": 900, "small": 8}, StopgapSite, SomeSeal)
        net.sites["a"].can_seal = False
        study = await net.analyst.submit("key")
        await asyncio.sleep(5)
        assert "share a total with a," in (await net.analyst.status(study)).progress.shortfall
