"""Submissions, admission and listing."""

import asyncio
import re

import pytest
from msgspec.structs import replace

from fedeffect.coordinator.cluster import presence
from fedeffect.coordinator.scheduling import admission
from fedeffect.coordinator.scheduling.admission import admit
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.wire import api, study_api
from tests.coordinator.toy import STUDY, UNLIKE_ROWS, Analyst, ToySite

TWO = {name: {"rows": 1000} for name in ("s1", "s2")}


class EarlyRoundsFirst(ToySite):
    """As a real site does, it puts planning before Score."""

    async def work(self, poll=None):
        work = await super().work(poll)
        return replace(work, tasks=tuple(sorted(work.tasks, key=lambda task: task.final)))


class ByNeed(ToySite):
    """As a real site does, it puts blocking tasks first, and spare ones last."""

    async def work(self, poll=None):
        work, needs = await super().work(poll), ["blocking", "usual", "spare"]
        return replace(work, tasks=tuple(sorted(work.tasks, key=lambda task: needs.index(task.need))))


async def listed(analyst, limit=50, before=None, owner=None, state=None):
    return await analyst.call(lambda c: c.studies.list(limit, before, owner, state))


def test_one_key_queues_one_study_even_from_three_coordinators_at_once(simulated):
    @simulated
    async def _(net):
        await net.start(TWO)
        selves = [Analyst(net.world, "ann") for _ in net.world.machines]
        for analyst, name in zip(selves, net.world.machines, strict=True):
            analyst.reaches = [name]
        (study,) = set(await asyncio.gather(*(analyst.submit("k") for analyst in selves)))
        assert [status.study for status in (await listed(net.analyst)).studies] == [study]
        with pytest.raises(Denied, match="already names another study"):
            await net.analyst.submit("k", seed=1)
        assert await Analyst(net.world, "bob").submit("k", seed=1) != study


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ({"covariates": ["xx"]}, "'xx'"),
        ({"cohrt": "x > 1"}, "cohort"),
        ({"coverage": {"required": ["s9"]}}, "s9"),
    ],
)
def test_a_wrong_study_is_refused_before_any_site_works(simulated, change, named):
    @simulated
    async def _(net):
        await net.start(TWO)
        with pytest.raises(Denied, match=named):
            await net.analyst.submit("k", **change)
        assert (await listed(net.analyst)).studies == ()


def test_one_study_does_not_queue_behind_another_analysts_forty(simulated):
    @simulated
    async def _(net):
        await net.start(TWO, running_studies=2)
        await asyncio.gather(*(net.analyst.submit(f"k{seed}", seed=seed) for seed in range(40)))
        await net.analyst.until(await Analyst(net.world, "bob").submit("k"))
        assert len((await listed(net.analyst, state="published", owner="ann")).studies) < 8
        await asyncio.sleep(40)
        assert (await listed(net.analyst, state="pending")).studies == ()


def test_studies_that_wait_for_an_offline_site_hold_no_place(simulated):
    @simulated
    async def _(net):
        await net.start(TWO, running_studies=1)
        net.sites["s2"].stop()
        for seed in range(5):
            await net.analyst.submit(f"k{seed}", seed=seed)
        study = await net.analyst.submit("lenient", coverage={"min_patient_share": 0.5, "wait_s": 0})
        assert (await net.analyst.until(study, within_s=10)).state == "published"


def test_the_backlog_of_a_site_that_returns_keeps_no_new_study_queued(simulated):
    @simulated
    async def _(net):
        await net.start(TWO | {"s3": {"rows": 500, "took_s": 2}}, running_studies=2)
        net.sites["s3"].stop()
        for seed in range(8):
            await net.analyst.submit(f"k{seed}", seed=seed)
        await asyncio.sleep(20)
        net.sites["s3"].start()
        await asyncio.sleep(2)
        study = await (bob := Analyst(net.world, "bob")).submit("k")
        await bob.until(study, lambda status: status.progress.step != "queued", within_s=1)


@pytest.mark.parametrize("rows", [5000, UNLIKE_ROWS], ids=["waiting to plan", "to be planned again"])
def test_after_an_outage_the_backlog_keeps_to_its_places(simulated, rows):
    @simulated
    async def _(net):
        await net.start(TWO | {"s3": {"rows": rows}}, EarlyRoundsFirst, running_studies=2)
        net.sites["s3"].stop()
        studies = [await net.analyst.submit(f"k{seed}", seed=seed) for seed in range(8)]
        await asyncio.sleep(15)
        net.sites["s3"].start()
        cache, most = net.driver_of(studies[0]).run.coordinator.components.ledger_cache, 0
        began = {study: cache.active[study].number for study in studies}
        async with asyncio.timeout(30):
            while cache.active:
                running = [each for each in cache.active.values() if not each.is_queued]
                most = max(most, sum(each.number > began[each.id] for each in running))
                await asyncio.sleep(0.02)
        assert most == 2
        assert len((await listed(net.analyst, state="published")).studies) == 8


@pytest.mark.parametrize("replicas", [1, 3])
def test_after_an_outage_sites_finish_the_oldest_studies_before_they_begin_all(simulated, replicas):
    @simulated(replicas=replicas)
    async def _(net):
        await net.start({name: {"rows": 1000, "took_s": 0.5} for name in TWO}, ByNeed, running_studies=2)
        for site in net.sites.values():
            site.stop()
        studies = [await net.analyst.submit(f"k{seed}", seed=seed) for seed in range(30)]
        await asyncio.sleep(20)
        for site in net.sites.values():
            site.start()
        await net.analyst.until(studies[2], within_s=120)
        assert len({study for study, _ in net.sites["s1"].answered}) <= 12
        for study in studies:
            assert (await net.analyst.until(study, within_s=120)).state == "published"


def test_studies_that_are_held_for_approval_keep_no_other_queued(simulated, monkeypatch):
    monkeypatch.setattr(admission, "TASKS_A_COORDINATOR", 2)

    @simulated
    async def _(net):
        await net.start(TWO | {"s3": {"rows": 1000}})
        for name in TWO:
            net.sites[name].holds = True
        for seed in range(2):
            await net.analyst.submit(f"k{seed}", seed=seed)
        await asyncio.sleep(30)
        bob = Analyst(net.world, "bob")
        study = await bob.submit("k")
        await bob.until(study, lambda status: status.progress.step != "queued", within_s=1)


def test_busy_sites_of_a_large_network_do_not_idle_until_the_next_beat(simulated, monkeypatch):
    monkeypatch.setattr(presence, "POLLS_A_SECOND", 1)

    @simulated
    async def _(net):
        await net.start(TWO)
        studies = await asyncio.gather(*(net.analyst.submit(f"k{seed}", seed=seed) for seed in range(4)))
        async with asyncio.timeout(3):  # of which a site computes for 1.6 s; a beat is 2
            await asyncio.gather(*map(net.analyst.until, studies))


def test_a_series_is_queued_in_order_and_in_a_few_syncs_of_slow_disks(simulated):
    variants = {f"v{seed}": {"seed": seed} for seed in range(1, 15)}
    submission = study_api.Submission(key="k", study=STUDY | {"variants": variants})

    @simulated
    async def _(net):
        await net.start(TWO)
        net.sites["s2"].stop()
        for machine in net.world.machines.values():
            machine.disk_s = 3.0
        async with asyncio.timeout(30):
            series = await net.analyst.call(lambda c: c.series.submit("ann", submission), 30)
        oldest_first = [status.study for status in (await listed(net.analyst)).studies][::-1]
        assert oldest_first == [member.study for member in series.members]


def test_a_series_that_was_cut_short_is_completed_by_its_key(simulated, monkeypatch):
    variants = {"a": {"seed": 1}, "b": {"seed": 2}}
    submission = study_api.Submission(key="k", study=STUDY | {"variants": variants})

    @simulated
    async def _(net):
        await net.start(TWO)
        net.sites["s2"].stop()
        monkeypatch.setattr(api, "MAX_PENDING_STUDIES_EACH", 2)
        with pytest.raises(Denied, match=r"In 'b'.*partly queued.*the key 'k'") as refusal:
            await net.analyst.call(lambda c: c.series.submit("ann", submission), 5)
        id = re.search(r"series-\w+", str(refusal.value))[0]
        before = (await net.analyst.call(lambda c: c.series.show(id))).members
        assert [member.state for member in before] == ["pending", "pending", "unsubmitted"]
        monkeypatch.setattr(api, "MAX_PENDING_STUDIES_EACH", 3)
        after = (await net.analyst.call(lambda c: c.series.submit("ann", submission), 5)).members
        assert [(each.study, each.state) for each in after] == [(each.study, "pending") for each in before]
        assert len((await listed(net.analyst)).studies) == 3


def test_a_series_that_an_earlier_release_hashed_otherwise_keeps_its_key(simulated, monkeypatch):
    def submit(net, seed):
        submission = study_api.Submission(key="k", study=STUDY | {"variants": {"a": {"seed": seed}}})
        return net.analyst.call(lambda c: c.series.submit("ann", submission), 5)

    @simulated
    async def _(net):
        await net.start(TWO)
        with monkeypatch.context() as earlier:
            earlier.setattr("fedeffect.coordinator.services.series._digest", lambda studies: "another")
            first = await submit(net, 1)
        assert (await submit(net, 1)).series == first.series
        with pytest.raises(Denied, match="another series"):
            await submit(net, 2)


def test_a_full_queue_refuses_new_studies_but_not_a_retry(simulated, monkeypatch):
    monkeypatch.setattr(api, "MAX_PENDING_STUDIES_EACH", 2)
    monkeypatch.setattr(api, "MAX_PENDING_STUDIES", 3)

    @simulated
    async def _(net):
        await net.start(TWO)
        net.sites["s2"].stop()
        bob = Analyst(net.world, "bob")
        first, _ = await net.analyst.submit("a"), await net.analyst.submit("b")
        with pytest.raises(Denied, match="You have 2 pending"):
            await net.analyst.submit("c")
        await bob.submit("a")
        with pytest.raises(Denied, match="queue is full"):
            await bob.submit("b")
        assert await net.analyst.submit("a") == first


@pytest.mark.parametrize("limit", ["MAX_PENDING_STUDIES", "MAX_PENDING_STUDIES_EACH"])
def test_studies_that_wait_for_a_dead_site_lock_out_only_those_that_need_it(simulated, monkeypatch, limit):
    monkeypatch.setattr(api, limit, 4)

    @simulated
    async def _(net):
        await net.start(TWO)
        net.sites["s2"].stop()
        strict = [await net.analyst.submit(key) for key in "abcd"]
        await asyncio.sleep(20)
        with pytest.raises(Denied, match="4 wait for s2"):
            await net.analyst.submit("e")
        for change in ({"coverage": {"min_patient_share": 0.5, "wait_s": 0}}, {"sites": {"exclude": ["s2"]}}):
            study = await net.analyst.submit(str(change), **change)
            assert (await net.analyst.until(study, within_s=3)).state == "published"
        assert (await net.analyst.until(await net.analyst.submit("count", dry_run=True))).state == "published"
        patient = {"min_patient_share": 0.5, "wait_s": 86_400}
        for key in "fghi":
            await net.analyst.submit(key, coverage=patient)
        await asyncio.sleep(20)
        with pytest.raises(Denied, match="8 pending"):
            await net.analyst.submit("j", coverage=patient)
        net.sites["s2"].start()
        for study in strict:
            assert (await net.analyst.until(study)).state == "published"


def test_nothing_looks_at_the_queue_while_it_stands_still(simulated, monkeypatch):
    @simulated(replicas=1)
    async def _(net):
        await net.start({name: {"rows": 1000, "took_s": 1000} for name in TWO}, running_studies=1)
        studies = [await net.analyst.submit(f"k{seed}") for seed in range(20)]
        await asyncio.sleep(5)
        touched = set()

        def noted(active, name):
            touched.add(object.__getattribute__(active, "id"))
            return object.__getattribute__(active, name)

        with monkeypatch.context() as patch:
            patch.setattr(ActiveStudy, "__getattribute__", noted, raising=False)
            await asyncio.sleep(10)
        assert touched == {studies[0]}


def test_pages_list_every_study_once_newest_first(simulated):
    @simulated
    async def _(net):
        await net.start(TWO)
        studies = [await net.analyst.submit(f"k{seed}") for seed in range(7)]
        pages = [await listed(net.analyst, 3)]
        while pages[-1].before is not None:
            pages.append(await listed(net.analyst, 3, pages[-1].before))
        assert [status.study for page in pages for status in page.studies] == studies[::-1]


def test_places_go_to_the_analyst_with_the_fewest():
    queued = [("a1", "ann"), ("a2", "ann"), ("b1", "bob"), ("b2", "bob"), ("c1", "cy")]
    assert admit(queued, ["ann"], places=4) == ["b1", "c1", "a1"]
    assert admit(queued, ["ann", "ann"], places=2) == ["b1", "c1"]
    assert admit(queued, ["x", "y", "z", "w"], places=2) == []


def test_a_backlog_keeps_no_other_analyst_queued_after_the_coordinator_restarts(simulated):
    @simulated(replicas=1)
    async def _(net):
        await net.start(TWO | {"s3": {"rows": 5000}}, EarlyRoundsFirst, running_studies=2)
        net.sites["s3"].stop()
        for seed in range(40):
            await net.analyst.submit(f"k{seed}", seed=seed)
        await asyncio.sleep(30)
        for machine in net.world.machines.values():
            machine.crash()
        net.sites["s3"].start()
        net.world.boot_all()
        await net.world.all_serving(10)
        await asyncio.sleep(3)
        study = await (bob := Analyst(net.world, "bob")).submit("k")
        await bob.until(study, lambda status: not status.progress or status.progress.step != "queued")
        assert len((await listed(net.analyst, state="published", owner="ann")).studies) < 8
