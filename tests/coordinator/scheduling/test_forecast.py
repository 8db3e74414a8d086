"""What a pending study says of its wait, and the list of sites of their loads. All times here are virtual."""

import asyncio

import pytest

from fedeffect.coordinator.scheduling import site_loads
from fedeffect.coordinator.services import delays
from fedeffect.wire.network_api import HISTORY_STEPS
from tests.coordinator.scheduling.test_coverage import LENIENT
from tests.simulation.loop import now

SIZED = {f"s{at}": {"rows": 1000 * at, "took_s": 1.0 + at} for at in range(1, 7)}


async def watched(net, study):
    """Its progress each second, with the seconds that were truly left."""
    seen = []
    while progress := (await net.analyst.status(study)).progress:
        seen.append((progress, now()))
        await asyncio.sleep(1)
    return [(progress, now() - at) for progress, at in seen]


async def sites_of(net):
    return {each.site: each for each in (await net.analyst.call(lambda c: c.network.sites())).sites}


def test_progress_only_rises_and_a_second_study_is_forecast_from_the_first(simulated):
    @simulated
    async def _(net):
        await net.start(SIZED)
        first, second = [await watched(net, await net.analyst.submit(f"k{at}", seed=at)) for at in (1, 2)]
        assert first[1][0].left_s is None
        for seen in (first, second):
            done = [progress.done for progress, _ in seen]
            assert done == sorted(done) and done[0] < 0.05 and 0.8 < done[-1] < 1
            assert {progress.hold for progress, _ in seen} == {None}
            for progress, left_s in seen:
                assert progress.waited_s + left_s == pytest.approx(seen[0][1], abs=1)
        for progress, left_s in second[1:]:  # until it sees a Census, it expects one more round
            assert -1.5 < progress.left_s - left_s < SIZED["s6"]["took_s"] * (progress.step == "fit") + 1.5


@pytest.mark.parametrize(
    ("rule", "hold"),
    [(None, "absent_sites"), ({"required": ["s1"]}, "absent_sites"), ({"wait_s": 100}, "wait_s")],
)
def test_a_study_says_during_planning_what_an_offline_site_will_cost_it(simulated, rule, hold):
    @simulated
    async def _(net):
        await net.start(SIZED)
        net.sites["s1"].stop()
        study = await net.analyst.submit("k", **({"coverage": LENIENT | rule} if rule else {}))
        for step in ("fit", "score"):
            await net.analyst.until(study, lambda status, step=step: status.progress.step == step)
            progress = (await net.analyst.status(study)).progress
            assert (progress.hold, progress.held_by) == (hold, {"s1": "offline"})
            left_s = pytest.approx(100 - progress.waited_s, abs=0.5) if hold == "wait_s" else None
            assert progress.left_s == left_s


def test_an_offline_site_that_the_rule_can_spare_is_no_hold_once_wait_s_is_over(simulated):
    @simulated
    async def _(net):
        await net.start(SIZED)
        net.sites["s1"].stop()
        seen = await watched(net, await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 0}))
        assert {progress.hold for progress, _ in seen} == {None}


def test_a_queued_study_says_so(simulated):
    @simulated
    async def _(net):
        await net.start(SIZED, running_studies=1)
        _, second = [await net.analyst.submit(f"k{at}", seed=at) for at in (1, 2)]
        await asyncio.sleep(5)
        progress = (await net.analyst.status(second)).progress
        assert (progress.step, progress.hold, progress.done, progress.left_s) == ("queued", "queue", 0, None)
        assert progress.waited_s == pytest.approx(5, abs=1)


def test_a_slow_site_has_its_pace_and_the_study_that_it_delays(simulated, monkeypatch):
    monkeypatch.setattr(site_loads, "HISTORY_STEP_S", step_s := 40)

    @simulated(replicas=1)
    async def _(net):
        await net.start(SIZED)
        await net.analyst.until(await net.analyst.submit("calm"))
        assert [each.pace for each in (await sites_of(net)).values()] == [pytest.approx(1, abs=0.15)] * 6
        await asyncio.sleep(step_s)

        net.sites["s3"].took_s *= 20
        await net.analyst.until(await net.analyst.submit("slow", seed=1), within_s=400)
        study = await net.analyst.submit("k", seed=2)
        await net.analyst.until(study, lambda status: status.progress.step == "score", 400)
        await asyncio.sleep(15)
        sites = await sites_of(net)
        slow = sites.pop("s3")
        assert slow.pace > 3 and (slow.backlog, slow.delaying, slow.delays) == (1, 1, (study,))
        assert slow.history.pace[0] == pytest.approx(1, abs=0.15)
        assert all(each.pace < 1.2 and not (each.backlog or each.delays) for each in sites.values())
        progress = (await net.analyst.status(study)).progress
        assert (progress.hold, progress.held_by) == ("slow_sites", {"s3": "computing"})
        _, *metrics = delays.SlowStudies(net.driver_of(study).run.coordinator.components).collect()
        told = [sample.value for each in metrics for sample in each.samples if sample.labels["site"] == "s3"]
        assert told == [pytest.approx(slow.pace, rel=0.2), 1, 1]


def test_a_sites_history_has_its_outage_and_backlog_and_keeps_to_an_hour(simulated, monkeypatch):
    monkeypatch.setattr(site_loads, "HISTORY_STEP_S", step_s := 20)

    @simulated(replicas=1)
    async def _(net):
        await net.start({"a": {"rows": 1000}, "b": {"rows": 100}})
        await asyncio.sleep(1.5 * step_s)
        net.sites["b"].stop()
        for seed in range(3):
            await net.analyst.submit(f"k{seed}", seed=seed)
        await asyncio.sleep(step_s)
        net.sites["b"].start()
        await asyncio.sleep(step_s)
        history = (await sites_of(net))["b"].history
        assert (history.offline, history.backlog) == ((False, True, True, False), (0, 3, 3, 0))
        await asyncio.sleep(HISTORY_STEPS * step_s)
        assert (await sites_of(net))["b"].history.backlog == (0,) * HISTORY_STEPS
