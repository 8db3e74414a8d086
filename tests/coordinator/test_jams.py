"""Healthy sites whose answers are held up by something else. All times here are virtual."""

import asyncio
from itertools import cycle

import pytest
from msgspec.structs import replace

from fedeffect.coordinator.cluster import presence, streams
from fedeffect.coordinator.cluster.gossip import Ask
from tests.simulation.loop import now

HASTY = {"min_patient_share": 0.3, "wait_s": 0}


def alike(count):
    return {f"s{n:02}": {"rows": 1000} for n in range(count)}


def behind(queue, took_s, call):
    async def queued(*arguments):
        async with queue:
            await asyncio.sleep(took_s)
        return await call(*arguments)

    return queued


def stay_with(site, coordinator):
    """As a real site does, for as long as its coordinator answers pings."""
    site.reaches, call = [coordinator], site.call
    site.call = lambda work, timeout_s=None: call(work, 600)


async def assert_nobody_is_dropped(net, studies=2):
    for seed in range(studies):
        study = await net.analyst.submit(f"k{seed}", coverage=HASTY, seed=seed)
        await net.analyst.until(study, within_s=300)
        assert sorted((await net.analyst.result(study, 1))["summaries"]) == sorted(net.sites)
        assert all(site.answered.count((study, "fit")) == 1 for site in net.sites.values())


@pytest.mark.parametrize("count", [3, 30])
def test_a_slow_coordinators_sites_are_not_stragglers(simulated, count):
    @simulated
    async def _(net):
        await net.start(alike(count))
        names = list(net.world.machines)
        for number, site in enumerate(net.sites.values()):
            stay_with(site, names[number % 3])
        compute = net.world.machines[names[0]].run.compute
        compute.inspect = behind(asyncio.Lock(), 20 / (count / 3), compute.inspect)
        await asyncio.sleep(3)
        await assert_nobody_is_dropped(net)


def test_a_site_whose_poll_a_coordinator_holds_up_is_not_offline(simulated):
    @simulated
    async def _(net):
        await net.start(alike(3))
        for site, name in zip(net.sites.values(), net.world.machines, strict=True):
            stay_with(site, name)
        await asyncio.sleep(3)
        service = net.world.machines[name].run.coordinator.sites

        class SlowLedgerCache:
            sync = staticmethod(behind(asyncio.Semaphore(9), 6, service._ledger_cache.sync))
            synced_at = 0

            def __getattr__(self, name):
                return getattr(service._components.ledger_cache, name)

        service._ledger_cache = SlowLedgerCache()
        await assert_nobody_is_dropped(net)


@pytest.mark.parametrize(("jammed", "each_s"), [(8, 0.35), (30, 0.3)])
def test_a_round_waits_for_a_jam_that_no_coordinator_can_see(simulated, jammed, each_s):
    @simulated(replicas=1)
    async def _(net):
        await net.start(alike(90))
        link = asyncio.Lock()
        for site in list(net.sites.values())[:: 90 // jammed]:
            site.send = behind(link, each_s, site.send)
            site.took_s = 1.0
        await assert_nobody_is_dropped(net)


def test_a_round_waits_out_a_standstill_of_a_third_of_its_sites(simulated):
    @simulated(replicas=1)
    async def _(net):
        await net.start(alike(30))
        for site in list(net.sites.values())[::3]:
            site.send = behind(asyncio.Lock(), 6, site.send)
        await assert_nobody_is_dropped(net)


def test_a_crowd_that_has_hung_is_waited_for_only_once(simulated):
    @simulated(replicas=1)
    async def _(net):
        await net.start(alike(30))
        for site in list(net.sites.values())[::3]:
            site.took_s = 1e6
        for seed, most_s in enumerate([13, 4]):
            began, study = now(), await net.analyst.submit(f"k{seed}", coverage=HASTY, seed=seed)
            await net.analyst.until(study)
            assert now() - began < most_s
            assert len((await net.analyst.result(study))["summaries"]) == 20


def test_gossip_repeats_no_sighting_unless_asked_afresh(simulated):
    @simulated
    async def _(net):
        await net.start(alike(3))
        net.sites["s00"].stop()
        await asyncio.sleep(5)
        gossip = next(iter(net.world.machines.values())).run.coordinator.gossip
        first = await gossip.news(Ask())
        await asyncio.sleep(3)
        later = await gossip.news(Ask(first.run, first.position, sighted=first.sighted))
        afresh = await gossip.news(Ask("another run", first.position, sighted=first.sighted))
        assert sorted(later.sightings) == ["s01", "s02"]
        assert sorted(first.sightings) == sorted(afresh.sightings) == sorted(net.sites)


def test_a_sighting_is_passed_on_only_to_a_coordinator_that_does_not_hear_every_other(simulated):
    @simulated
    async def _(net):
        await net.start(alike(3))
        for site, name in zip(net.sites.values(), "abc", strict=True):
            stay_with(site, name)
        await asyncio.sleep(3)
        first, second = (net.world.machines[name].run.coordinator for name in "ab")
        before = await second.gossip.news(Ask())
        await asyncio.sleep(3)
        news = await second.gossip.news(Ask(before.run, sighted=before.sighted, relayed=False))
        assert [*news.sightings] == ["s01"]
        net.world.network.cut.add(("a", "c"))
        for _ in range(40):
            await asyncio.sleep(0.25)
            assert first.components.presence.is_online("s02", now())


def test_sites_whose_calls_queue_before_a_coordinator_sees_them_are_not_offline(simulated):
    @simulated
    async def _(net):
        await net.start(alike(6))
        names = list(net.world.machines)
        for number, site in enumerate(net.sites.values()):
            stay_with(site, names[number % 3])
            if number % 3 == 0:
                site.call = behind(asyncio.Semaphore(9), 7, site.call)
        net.world.machines[names[0]].run.coordinator.components.presence.own_lag_s = lambda: 7.0
        await asyncio.sleep(3)
        await assert_nobody_is_dropped(net)


@pytest.mark.parametrize(
    ("narrow", "named", "is_last"),
    [("a", {"a"}, True), (["s00", "s03", "s06"], {None}, False), ("abc", {*"abc"}, False)],
)
def test_a_coordinator_is_avoided_only_if_the_narrow_link_is_its_own(simulated, narrow, named, is_last):
    @simulated
    async def _(net):
        await net.start(alike(30))
        for site, name in zip(net.sites.values(), cycle(net.world.machines)):
            stay_with(site, name)
        await asyncio.sleep(3)
        net.world.network.bytes_a_second = {(name, True): 100 if len(name) == 1 else 30 for name in narrow}
        await asyncio.sleep(20)
        gossip = net.world.machines["b"].run.coordinator.gossip

        def check():
            assert gossip.health_monitor.narrowest() in named and not gossip.lagging()
            assert (len({gossip.order(str(study))[-1] for study in range(20)}) == 1) == is_last

        check()
        for site in net.sites.values():
            site.stop()
        await asyncio.sleep(60)
        check()
        await asyncio.sleep(streams.REMEMBERED_S)
        assert gossip.health_monitor.narrowest() is None


def test_sites_that_are_slow_to_poll_again_are_online_and_make_no_link_look_narrow(simulated):
    @simulated
    async def _(net):
        await net.start(alike(15))
        for site, name in zip(net.sites.values(), cycle(net.world.machines)):
            stay_with(site, name)
        await asyncio.sleep(3)
        for site in [*net.sites.values()][::3]:
            site.work = behind(asyncio.Lock(), 6, site.work)
        await assert_nobody_is_dropped(net, studies=1)
        assert net.world.machines["b"].run.coordinator.gossip.health_monitor.narrowest() is None


def test_a_site_that_polls_no_more_is_offline_though_its_stream_lives(simulated):
    @simulated
    async def _(net):
        await net.start(alike(3))
        net.sites["s00"].work = lambda _: asyncio.sleep(1e6)
        await asyncio.sleep(17)
        seen = net.world.machines["a"].run.coordinator.components.presence
        assert [seen.is_online(site, now()) for site in net.sites] == [False, True, True]


def test_a_site_that_stops_is_offline_at_once_everywhere_and_online_when_it_returns(simulated):
    @simulated
    async def _(net):
        await net.start(alike(3))
        site, work = net.sites["s00"], net.sites["s00"].work
        site.work = lambda poll: work(replace(poll, node="only"))  # a real site names its machine
        await asyncio.sleep(6)
        views = [each.run.coordinator.components.presence for each in net.world.machines.values()]
        for change, is_online in (site.stop, False), (site.start, True):
            change()
            await asyncio.sleep(0.6)
            for seen in views:
                assert [seen.is_online(name, now()) for name in net.sites] == [is_online, True, True]


@pytest.mark.parametrize("frozen", [1, 5])
def test_sites_that_freeze_together_are_excused_only_for_as_long_as_they_would_take_to_move(
    simulated, frozen
):
    @simulated
    async def _(net):
        await net.start(alike(15))
        for site, name in zip(net.sites.values(), cycle(net.world.machines)):
            stay_with(site, name)
        await asyncio.sleep(3)
        sites = [*net.sites][::3][:frozen]
        net.world.network.cut |= {(site, "a") for site in sites}
        seen, doing = net.world.machines["b"].run.coordinator.components.presence, []
        for wait_s in (4.5, 2):
            await asyncio.sleep(wait_s)
            doing.append({seen.doing(site, "", now()) for site in sites})
        assert doing == [{"offline" if frozen == 1 else "computing"}, {"offline"}]


def test_sites_are_not_dropped_while_they_find_that_their_link_has_stalled(simulated, monkeypatch):
    monkeypatch.setattr(presence, "SITES_A_BEAT_SECOND", 4)

    @simulated
    async def _(net):
        await net.start(alike(15))
        names = list(net.world.machines)
        for number, site in enumerate(net.sites.values()):
            stay_with(site, names[number % 3])
        await asyncio.sleep(3)
        for site in [*net.sites.values()][::3]:
            asyncio.get_running_loop().call_later(7, setattr, site, "call", site.call)
            site.call = behind(asyncio.Semaphore(9), 7, site.call)
        await assert_nobody_is_dropped(net, studies=1)


def test_a_site_whose_poll_waits_for_its_turn_is_not_offline(simulated):
    @simulated
    async def _(net):
        await net.start(alike(3))
        for site, name in zip(net.sites.values(), net.world.machines, strict=True):
            stay_with(site, name)
        await asyncio.sleep(3)
        parts = net.world.machines[name].run.coordinator.components
        object.__setattr__(parts, "sites_turn", lambda: asyncio.sleep(6))
        await assert_nobody_is_dropped(net)


def test_a_large_network_finds_a_dead_site_as_quickly_as_a_small_one(simulated, monkeypatch):
    monkeypatch.setattr(presence, "POLLS_A_SECOND", 1)

    @simulated
    async def _(net):
        await net.start(alike(8))
        for site, name in zip(net.sites.values(), cycle(net.world.machines)):
            stay_with(site, name)
        await asyncio.sleep(40)
        net.world.network.cut.add((site.name, site.reaches[0]))  # as if it froze, with a poll in hand
        began, study = now(), await net.analyst.submit("k", coverage=HASTY)
        await net.analyst.until(study)
        assert now() - began < presence.RETURN_S + 4
        assert len((await net.analyst.result(study))["summaries"]) == 7


def test_a_narrow_link_is_still_known_while_a_coordinator_is_silent(simulated):
    @simulated
    async def _(net):
        await net.start(alike(30))
        for site, name in zip(net.sites.values(), cycle(net.world.machines)):
            stay_with(site, name)
        await asyncio.sleep(3)
        net.world.network.bytes_a_second = {("a", True): 100}
        await asyncio.sleep(20)
        monitor = net.world.machines["b"].run.coordinator.gossip.health_monitor
        for silent in "ac":
            net.world.network.cut |= (cut := {(silent, "b"), ("b", silent)})
            await asyncio.sleep(10)
            assert silent in monitor.sick() and monitor.narrowest() == "a" and monitor.is_jammed("a")
            net.world.network.cut -= cut
