"""Which working sites a study stops waiting for. All times here are virtual."""

import asyncio
import math

import pytest

from fedeffect.coordinator.cluster.presence import Presence, Workload
from fedeffect.coordinator.scheduling.stragglers import RoundPace, Stragglers
from tests.coordinator import toy
from tests.coordinator.scheduling.test_coverage import FIVE, LENIENT, absent
from tests.simulation.loop import now

PEERS = ("a", "b", "c", "d", "e")
MANY_STEPS = ("profile", *(f"learn {number}" for number in range(13)), "score")


def pace_after_peers(task, peers_s, now, step="score"):
    pace = RoundPace(task, step, dict.fromkeys([*PEERS, "x"], 1000), now)
    for peer in PEERS:
        pace.summarised(peer, peers_s, now)
    return pace


def is_awaited(stragglers, workload, now, can_spare=False):
    presence = Presence(lambda: 1000, 0)
    presence.merge({"x": (0.0, workload)}, now)
    return bool(stragglers.awaited(["x"], lambda _: can_spare, presence, now))


def after_rounds(count, peers_s, own_s, wait_s=0):
    stragglers = Stragglers(0, wait_s, pace_after_peers("s/0", peers_s, 0))
    for _ in range(count):
        stragglers.pace.summarised("x", own_s, 0)
        stragglers.next_round(pace_after_peers("s/1", peers_s, 0))
    return stragglers


@pytest.mark.parametrize("heard_at", [6, 500])
@pytest.mark.parametrize(("computed_s", "awaited"), [(5, True), (5.5, False)])
def test_one_heartbeat_tells_whenever_it_arrives(heard_at, computed_s, awaited):
    stragglers = Stragglers(0, 0, pace_after_peers("s/1", 1.5, heard_at))
    assert is_awaited(stragglers, Workload({"s/1": computed_s}), heard_at + 1) == awaited


@pytest.mark.parametrize("wait_s", [0, math.inf])
@pytest.mark.parametrize(("own_s", "awaited"), [(1.25, True), (2.75, False)])
def test_tasks_shorter_than_a_beat_tell_and_no_round_queues_behind_a_slow_site(own_s, awaited, wait_s):
    stragglers = after_rounds(19, 0.25, own_s, wait_s)
    assert is_awaited(stragglers, Workload({"u/1": 0.0}, queued=20), 0) == awaited


@pytest.mark.parametrize(
    ("rounds", "wait_s", "age_s", "awaited"),
    [(10, 120, 200, True), (10, 2, 200, False), (40, 120, 200, False), (40, 120, 3600, False)],
)
def test_an_old_study_bears_a_lag_that_is_small_beside_its_age(rounds, wait_s, age_s, awaited):
    stragglers = after_rounds(rounds, 1.75, 4, wait_s)  # each is 2 s behind
    assert is_awaited(stragglers, Workload({"s/1": 0.5}), age_s, can_spare=True) == awaited


@pytest.mark.parametrize("can_spare", [False, True])
def test_rounding_makes_no_straggler(can_spare):
    assert is_awaited(after_rounds(100, 0.0, 0.5), Workload({"s/1": 0.5}), 0, can_spare)


@pytest.mark.parametrize(("own_s", "awaited"), [(16, True), (24, False), (48, False)])
def test_profile_allows_for_a_sites_one_off_costs(own_s, awaited):
    stragglers = Stragglers(0, 0, pace_after_peers("s/1", 5, 20, "profile"))
    assert is_awaited(stragglers, Workload({"s/1": own_s}), 20) == awaited


@pytest.mark.parametrize("took_s", [1000, 100])
def test_a_slow_site_is_not_waited_for_past_the_rules_time(simulated, took_s):
    @simulated(replicas=1)
    async def _(net):
        await net.start(
            {name: {"rows": 1000, "took_s": 35} for name in FIVE} | {"slow": {"rows": 500, "took_s": took_s}}
        )
        study = await net.analyst.submit("k", coverage=LENIENT)
        await net.analyst.until(study, within_s=1000)
        assert absent(await net.analyst.result(study, 1)) == ["slow"]


@pytest.mark.parametrize(("took_s", "wait_s", "lacks"), [(1, 12, []), (3, 20, []), (15, 15, ["large"])])
def test_a_study_answers_in_time_although_its_largest_site_is_slow(
    simulated, monkeypatch, took_s, wait_s, lacks
):
    """By its rows, a task of 1 s is what the site should take."""
    monkeypatch.setattr(toy, "STEPS", MANY_STEPS)

    @simulated
    async def _(net):
        await net.start(FIVE | {"large": {"rows": 10_000, "took_s": took_s}})
        began = now()
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.3, "wait_s": wait_s})
        assert (await net.analyst.until(study)).missed_planning == ("large",)
        assert now() - began < wait_s + 0.5
        assert absent(await net.analyst.result(study, 1)) == lacks
        await net.analyst.until(study, lambda status: status.closed)
        assert absent(await net.analyst.result(study)) == []


@pytest.mark.parametrize(("rule", "missed"), [({}, ()), ({"coverage": LENIENT}, ("s1",))])
def test_a_site_that_slows_in_census_is_left_behind_only_if_the_rule_can_spare_it(
    simulated, monkeypatch, rule, missed
):
    monkeypatch.setattr(toy, "STEPS", ("profile", "fit", "census", "score"))

    @simulated(replicas=1)
    async def _(net):
        await net.start(FIVE)
        site, study = net.sites["s1"], await net.analyst.submit("k", **rule)
        while (study, "fit") not in site.answered:
            await asyncio.sleep(0.001)
        site.took_s = 40
        assert (await net.analyst.until(study)).missed_planning == missed


def test_a_straggler_is_told_that_planning_will_go_on_without_it(simulated, monkeypatch):
    monkeypatch.setattr(toy, "STEPS", MANY_STEPS)

    @simulated(replicas=1)
    async def _(net):
        await net.start(
            {name: {"rows": 1000, "took_s": 1} for name in FIVE} | {"slow": {"rows": 1000, "took_s": 99}}
        )
        study = await net.analyst.submit("k")
        await net.analyst.until(study, lambda status: status.progress.step == "learn 3")
        await asyncio.sleep(0.5)
        assert [task.need for name in ("s1", "slow") for task in net.sites[name].tasks] == ["usual", "spare"]
        await net.analyst.until(study, lambda status: status.progress.step == "score")
        await asyncio.sleep(5)
        assert [task.need for task in net.sites["slow"].tasks] == ["blocking"]


def test_the_largest_site_is_left_behind_when_it_is_three_times_slow(simulated, monkeypatch):
    monkeypatch.setattr(toy, "STEPS", MANY_STEPS)
    rows = [int(2_000_000 * 0.7**number) for number in range(6)]

    @simulated(replicas=1)
    async def _(net):
        await net.start(
            {f"s{at}": {"rows": size, "took_s": 0.05 + size / 6e6} for at, size in enumerate(rows)}
        )
        net.sites["s0"].took_s *= 3
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.6, "wait_s": 2})
        assert (await net.analyst.until(study, within_s=11)).missed_planning == ("s0",)


def test_a_site_that_is_still_sending_at_the_analysts_time_is_added_later(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        send = net.sites["s5"].send

        async def slowly(task, content):
            await asyncio.sleep(25 * task.final)
            return await send(task, content)

        net.sites["s5"].send = slowly
        study = await net.analyst.submit("k", coverage=LENIENT)
        await net.analyst.until(study, within_s=LENIENT["wait_s"] + 0.5)
        assert absent(await net.analyst.result(study, 1)) == ["s5"]
        assert (await net.analyst.until(study, lambda status: status.closed)).versions == 2


@pytest.mark.parametrize("returns_s", [30, 57])
def test_a_large_site_that_returns_before_wait_s_is_in_the_first_version(simulated, returns_s):
    @simulated
    async def _(net):
        await net.start({name: {"rows": 1000, "took_s": 2} for name in FIVE} | {"large": {"rows": 3000}})
        net.sites["large"].stop()
        began, study = now(), await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 60})
        await asyncio.sleep(returns_s)
        net.sites["large"].start()
        status = await net.analyst.until(study)
        assert (status.closed, status.missed_planning) == (True, ("large",))
        assert now() - began < returns_s + 1


def test_failing_sites_cost_one_study_seconds_and_the_next_almost_nothing(simulated, monkeypatch):
    monkeypatch.setattr(toy, "STEPS", MANY_STEPS)

    @simulated(replicas=1)
    async def _(net):
        await net.start({f"s{number:02}": {"rows": 1000} for number in range(20)})

        async def timed(key):
            began = now()
            await net.analyst.until(await net.analyst.submit(key, coverage=LENIENT | {"wait_s": 0}))
            return now() - began

        healthy_s = await timed("a")
        net.sites["s01"].stop()
        net.sites["s02"].took_s = 0.9
        net.sites["s03"].took_s = 0.9
        assert await timed("b") < healthy_s + 8
        await asyncio.sleep(10)
        assert await timed("c") < healthy_s + 1


@pytest.mark.parametrize(
    ("away", "took_s", "missed"),
    [((), 22, ()), (("s0",), 22, ("s0", "x")), (("s0",), 14, ("s0",)), (("s0", "s1", "s2", "s3"), 22, None)],
)
def test_only_a_plan_that_lacks_a_site_anyway_hurries_and_not_so_far_as_to_lack_half(
    simulated, away, took_s, missed
):
    @simulated(replicas=1)
    async def _(net):
        await net.start({f"s{at}": {"rows": 1000, "took_s": 10} for at in range(9)} | {"x": {"rows": 1000}})
        net.sites["x"].took_s = took_s
        for site in away:
            net.sites[site].stop()
        study = await net.analyst.submit("k")
        status = await net.analyst.until(study, lambda status: status.progress.round > 1)
        assert status.missed_planning == (away if missed is None else missed)


def test_slow_sites_that_have_answered_do_not_lengthen_a_hurried_round():
    sizes = {f"s{at}": 1000 * at for at in range(1, 13)}
    paces = [RoundPace("s/1", "profile", sizes, 0) for _ in range(2)]
    for site, rows in [*sizes.items()][:-1]:
        paces[0].summarised(site, rows / 1000, 0)
        paces[1].summarised(site, rows / 1000 * (5 if site in ("s5", "s11") else 1), 0)
    for pace in paces:
        pace.seconds["s12"] = 30
        assert pace.overrun_s("s12") == pytest.approx(30 - 1.5 * 12.25)


@pytest.mark.parametrize(("took_s", "missed"), [(0.9, ("away",)), (1.6, ("away", "x"))])
def test_a_hurried_plan_adds_up_what_a_site_costs_it_in_short_rounds(simulated, monkeypatch, took_s, missed):
    monkeypatch.setattr(toy, "STEPS", MANY_STEPS)

    @simulated(replicas=1)
    async def _(net):
        names = [*PEERS, "away", "x"]
        await net.start({name: {"rows": 1000, "took_s": took_s if name == "x" else 0.5} for name in names})
        net.sites["away"].stop()
        study = await net.analyst.submit("k")
        status = await net.analyst.until(study, lambda status: status.progress.step == "score")
        assert status.missed_planning == missed


def test_haste_keeps_no_site_out_of_score_or_of_another_study(simulated):
    @simulated(replicas=1)
    async def _(net):
        await net.start({name: {"rows": 1000, "took_s": 1} for name in (*PEERS, "away", "x")})
        net.sites["away"].stop()
        net.sites["x"].took_s = 6
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.3, "wait_s": 12})
        await net.analyst.until(study, lambda status: status.progress.round > 1)
        net.sites["x"].took_s = 2
        (machine,) = net.world.machines.values()
        assert not machine.run.coordinator.components.presence.is_slow("x", now())
        assert (await net.analyst.until(study)).missed_planning == ("away", "x")
        assert absent(await net.analyst.result(study, 1)) == ["away"]


@pytest.mark.parametrize("has_caught_up", [False, True])
def test_a_straggler_that_answers_the_last_round_in_time_is_waited_for_in_score(has_caught_up):
    stragglers = after_rounds(3, 0.25, 4)
    assert not is_awaited(stragglers, Workload({"s/1": 0.5}), 0, can_spare=True)
    stragglers.pace.step = "census"
    if has_caught_up:
        stragglers.pace.summarised("x", 0.5, 0)
    stragglers.next_round(pace_after_peers("s/2", 1, 0))
    assert is_awaited(stragglers, Workload({"s/2": 1.5}), 0, can_spare=True) == has_caught_up


def test_only_score_itself_counts_against_a_site_that_answered_the_round_before():
    stragglers, presence = after_rounds(1, 0.25, 3), Presence(lambda: 1000, 0)
    stragglers.pace.step = "census"
    stragglers.pace.summarised("x", 0.5, 0)
    stragglers.next_round(pace_after_peers("s/2", 0.25, 0))
    presence.found_slow("x", 0)
    for at, (computed_s, awaited) in enumerate([(3, {"x"}), (3.5, set())]):
        presence.merge({"x": (0.0, Workload({"s/2": computed_s}))}, at)
        assert stragglers.awaited(["x"], lambda _: True, presence, at) == awaited


def test_a_dry_run_counts_a_large_site_that_is_working_on_it(simulated):
    @simulated
    async def _(net):
        small = {f"s{number}": {"rows": 1000} for number in range(1, 10)}
        await net.start(small | {"large": {"rows": 2000, "took_s": 45}})
        study = await net.analyst.submit("k", dry_run=True, coverage={"min_patient_share": 0.8})
        await net.analyst.until(study)
        assert net.sites["large"].answered
