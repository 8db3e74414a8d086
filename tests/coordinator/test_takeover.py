"""Studies go on when coordinators fail. All times here are virtual."""

import asyncio
import json

import pytest

from fedeffect.coordinator.state import records
from tests.coordinator.test_answers import open_score
from tests.coordinator.toy import summary_of
from tests.simulation.loop import now

THREE = {name: {"rows": 1000, "took_s": 0.5} for name in ("s1", "s2", "s3")}


def crash(machine):
    machine.crash()


def pause(machine):
    machine.paused_until = now() + 30


def fill(machine):
    machine.full = True


def stall(machine):
    machine.run.compute.took_s = 1000


async def duration_s(net, study):
    began = now()
    assert (await net.analyst.until(study)).state == "published"
    return now() - began


@pytest.mark.parametrize("fault", [crash, pause])
@pytest.mark.parametrize("after_s", [0, 0.3, 0.55, 0.6, 1.2, 2.3])
def test_a_study_resumes_within_two_seconds_with_the_same_answer(simulated, fault, after_s):
    @simulated
    async def _(net):
        await net.start(THREE)
        usual_s = await duration_s(net, undisturbed := await net.analyst.submit("first"))
        study = await net.analyst.submit("second")
        driver = net.driver_of(study)
        net.analyst.reaches.remove(driver.name)
        asyncio.get_running_loop().call_later(after_s, fault, driver)
        assert await duration_s(net, study) < usual_s + 2.5
        assert await net.analyst.result(study) == await net.analyst.result(undisturbed)


@pytest.mark.parametrize("fault", [crash, pause])
def test_an_answer_is_not_asked_for_again_if_its_coordinator_fails_as_it_accepts_it(simulated, fault):
    @simulated
    async def _(net):
        await net.start(THREE)
        (site := net.sites["s1"]).stop()
        await net.analyst.submit("k")
        while not (tasks := (await site.work()).tasks):
            await asyncio.sleep(0.01)
        await site.send(tasks[0], summary_of("s1", tasks[0].request, 1000))
        fault(net.world.machines[site.reaches.pop(0)])
        await asyncio.sleep(1.5)
        assert tasks[0].round not in {task.round for task in (await site.work()).tasks}


@pytest.mark.parametrize("fault", [crash, pause])
@pytest.mark.parametrize("home", "abc")
def test_a_score_answer_is_not_asked_for_again_if_its_coordinator_fails_as_it_accepts_it(
    simulated, fault, home
):
    @simulated
    async def _(net):
        site, task, summary = await open_score(net)
        site.reaches.sort(key=home.__ne__)
        await site.send(task, summary)
        fault(net.world.machines[site.reaches.pop(0)])
        await asyncio.sleep(1.5)
        assert task.round not in {task.round for task in (await site.work()).tasks}
        net.sites["s2"].start()
        assert (
            "s1"
            in (await net.analyst.until(task.study) and await net.analyst.result(task.study))["summaries"]
        )


@pytest.mark.parametrize("fault", [fill, stall])
def test_a_driver_that_is_alive_but_cannot_work_is_passed_over(simulated, fault):
    @simulated
    async def _(net):
        await net.start(THREE)
        study = await net.analyst.submit("k")
        fault(net.driver_of(study))
        assert (await net.analyst.until(study, within_s=150)).state == "published"


def test_a_slow_disk_drives_last_unless_every_disk_is_slow(simulated):
    @simulated
    async def _(net):
        await net.start(THREE)
        machines = list(net.world.machines.values())
        for slow, named in (machines[:1], {"a"}), (machines, set()), ([], set()):
            for machine in machines:
                machine.disk_s = 0.6 if machine in slow else 0.001
            await net.analyst.until(await net.analyst.submit(str(len(slow))))
            await asyncio.sleep(1)
            assert all(machine.run.coordinator.gossip.lagging() == named for machine in machines)
            drivers = {net.driver_of(str(study)).name for study in range(30)}
            assert drivers == set("abc") - named


def test_sites_that_each_reach_one_coordinator_take_part_though_two_cannot_talk(simulated):
    @simulated
    async def _(net):
        await net.start(THREE)
        for site, name in zip(net.sites.values(), net.world.machines, strict=True):
            site.reaches[:] = [name]
        net.world.network.cut |= {("a", "b"), ("b", "a")}
        await asyncio.sleep(5)
        for key in "uvwxyz":
            study = await net.analyst.submit(key, coverage={"min_patient_share": 0.5, "wait_s": 0})
            assert (await net.analyst.until(study)).closed
            assert (await net.analyst.result(study, 1))["bystanders"] == []


def test_an_outage_of_the_coordinators_is_not_held_against_the_sites(simulated):
    @simulated
    async def _(net):
        await net.start(THREE)
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.3, "wait_s": 0})
        await asyncio.sleep(0.3)
        for machine in net.world.machines.values():
            pause(machine)
        await net.analyst.until(study)
        assert [len(net.sites[name].answered) for name in ("s2", "s3")] == [3, 3]
        assert (await net.analyst.result(study, 1))["bystanders"] == []


@pytest.mark.parametrize("fault", ["restart", "cut"])
def test_a_coordinator_that_missed_a_rounds_start_takes_no_healthy_site_for_a_straggler(simulated, fault):
    @simulated
    async def _(net):
        await net.start({f"s{n}": {"rows": 1000, "took_s": 20 if n == 0 else 10} for n in range(5)})
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.5, "wait_s": 0})
        await asyncio.sleep(15)
        machine = net.world.machines["a"]
        links = [("a", "b"), ("b", "a"), ("a", "c"), ("c", "a")]
        machine.crash() if fault == "restart" else net.world.network.cut.update(links)
        net.analyst.reaches.remove("a")
        await net.analyst.until(study, lambda status: status.progress.step == "score")
        await net.analyst.until(study, lambda status: status.waiting_for == ("s0",))
        machine.boot() if fault == "restart" else net.world.network.cut.clear()
        assert (await net.analyst.until(study)).closed


def test_only_what_an_audit_needs_is_kept_and_no_record_is_per_site(simulated):
    @simulated
    async def _(net):
        await net.start(THREE, tidy_every_s=2)
        study = await net.analyst.submit("k")
        await net.analyst.until(study)
        estimate = await net.analyst.result(study)
        await asyncio.sleep(15)
        for machine in net.world.machines.values():
            view = await machine.run.ledger.view()
            stages = [json.loads(value) for _, value in view.scan(records.STAGES)]
            assert len(stages) == 5
            needed = {stage["roll"] for stage in stages} | {stages[-1]["result"], estimate["round"]}
            needed |= {stage["answers"] for stage in stages[2:]}
            assert set(machine.files) == needed | set(estimate["summaries"].values())
            assert net.notebooks[machine.name].entries == []
