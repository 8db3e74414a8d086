"""Retries, duplicates, conflicts and bad summaries never change a count."""

import asyncio

import pytest
from msgspec.structs import replace

from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.records import Answer
from fedeffect.exact.message import sha256
from fedeffect.identity.pki import Identity
from fedeffect.wire import site_api
from tests.coordinator.toy import ToySite, summary_of

THREE = {name: {"rows": 1000} for name in ("s1", "s2", "s3")}


async def open_round(net, **study):
    """A study whose first round waits for s1, which the test speaks for, and for s2."""
    await net.start(THREE)
    site = net.sites["s1"]
    site.stop()
    net.sites["s2"].stop()
    await net.analyst.submit("k", **study)
    await asyncio.sleep(1)
    (task,) = (await site.work()).tasks
    return site, task, summary_of("s1", task.request, 1000)


async def open_score(net):
    """The same, in the study's Score round."""
    await net.start(THREE)
    study = await net.analyst.submit("k")
    await net.analyst.until(study, lambda status: status.progress.step == "fit")
    for name in ("s1", "s2"):
        net.sites[name].stop()
    site, other = net.sites["s1"], net.sites["s2"]
    while True:
        await asyncio.sleep(1)
        for each in (other, site):
            for task in (await each.work()).tasks:
                if not task.final:
                    await each.send(task, each.summary(task))
                elif each is site:
                    await asyncio.sleep(1)
                    return site, task, site.summary(task)


async def status_of(call):
    with pytest.raises(Denied) as denied:
        await call
    assert "s1" in str(denied.value)
    return denied.value.status


def test_a_summary_counts_once_and_other_bytes_are_refused_on_every_coordinator(simulated):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        assert (await site.send(task, summary)).outcome == "accepted"
        for round_is_open in (True, False):
            for name in net.world.machines:
                site.reaches = [name]
                assert await status_of(site.send(task, summary_of("s1", task.request, 999))) == 409
                assert (await site.send(task, summary)).outcome == "duplicate"
            if round_is_open:
                assert (await net.analyst.status(task.study)).progress.answered == 2
                net.sites["s2"].start()
                await asyncio.sleep(2)
                assert (await net.analyst.status(task.study)).progress.round > 1


def test_of_two_answers_sent_at_once_one_is_accepted_and_it_is_the_one_counted(simulated):
    @simulated
    async def _(net):
        _, task, _ = await open_round(net)
        twins = [ToySite(net.world, "s1", rows) for rows in (10, 20)]
        twins[0].reaches, twins[1].reaches = ["a"], ["b"]
        summaries = [summary_of("s1", task.request, twin.rows) for twin in twins]
        sends = (twin.send(task, summary) for twin, summary in zip(twins, summaries, strict=True))
        outcomes = await asyncio.gather(*sends, return_exceptions=True)
        (winner,) = (
            s for s, outcome in zip(summaries, outcomes, strict=True) if isinstance(outcome, site_api.Receipt)
        )
        await asyncio.sleep(1)
        for machine in net.world.machines.values():
            assert machine.run.coordinator.components.ledger_cache.active[task.study].answers[
                "s1"
            ].summary == sha256(winner)


@pytest.mark.parametrize("replicas", [1, 3])
def test_an_accepted_score_summary_is_not_replaced_after_a_power_cut(simulated, replicas):
    @simulated(replicas=replicas)
    async def _(net):
        site, task, summary = await open_score(net)
        assert (await site.send(task, summary)).outcome == "accepted"
        for machine in net.world.machines.values():
            machine.crash(power_loss=True)
        net.world.boot_all()
        assert await status_of(site.send(task, summary_of("s1", task.request, 999))) == 409
        assert (await site.send(task, summary)).outcome == "duplicate"
        assert (
            2 * sum(machine.has_file(sha256(summary)) for machine in net.world.machines.values()) > replicas
        )


def test_an_accepted_score_summary_outlives_a_restart_of_every_coordinator(simulated):
    @simulated
    async def _(net):
        site, task, summary = await open_score(net)
        await site.send(task, summary)
        for machine in net.world.machines.values():
            machine.crash()
        net.world.boot_all()
        assert await status_of(site.send(task, summary_of("s1", task.request, 999))) == 409
        assert (await net.analyst.until(task.study, lambda s: s.progress.answered == 2)).waiting_for == (
            "s2",
        )


@pytest.mark.parametrize("power_loss", [False, True])
@pytest.mark.parametrize("replicas", [1, 3])
def test_a_profile_that_every_coordinator_forgets_is_asked_for_again_and_counts_once(
    simulated, replicas, power_loss
):
    @simulated(replicas=replicas)
    async def _(net):
        site, task, summary = await open_round(net)
        assert (await site.send(task, summary)).outcome == "accepted"
        for machine in net.world.machines.values():
            machine.crash(power_loss=power_loss)
        net.world.boot_all()
        await net.analyst.until(task.study, lambda status: status.waiting_for == ("s1", "s2"))
        assert [(each.round, each.request) for each in (await site.work()).tasks] == [
            (task.round, task.request)
        ]
        assert (await site.send(task, summary)).outcome == "accepted"
        assert await status_of(site.send(task, summary_of("s1", task.request, 999))) == 409
        status = await net.analyst.until(task.study, lambda status: status.waiting_for == ("s2",))
        assert status.progress.answered == 2
        site.start()
        net.sites["s2"].start()
        assert (await net.analyst.until(task.study)).state == "published"
        assert (await net.analyst.result(task.study))["summaries"].keys() == THREE.keys()


@pytest.mark.parametrize("opened", [open_round, open_score])
def test_a_summary_whose_file_is_lost_everywhere_is_asked_for_again(simulated, opened):
    @simulated
    async def _(net):
        site, task, summary = await opened(net)
        await site.send(task, summary)
        await asyncio.sleep(1)
        for machine in net.world.machines.values():
            machine.files.pop(sha256(summary), None)
        net.sites["s2"].start()
        await net.analyst.until(task.study, lambda status: status.waiting_for == ("s1",))
        site.start()
        assert (await net.analyst.until(task.study)).state == "published"


def test_a_bad_or_oversize_summary_is_refused_by_name_and_a_good_one_may_follow(simulated):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        assert await status_of(site.send(task, b"\xff nonsense")) == 400
        assert await status_of(site.send(task, summary + b" ")) == 413
        assert "s1" in (await net.analyst.status(task.study)).waiting_for
        assert (await site.send(task, summary)).outcome == "accepted"


def test_a_summary_for_a_closed_round_changes_nothing(simulated):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net, coverage={"min_patient_share": 0.3, "wait_s": 0})
        await net.analyst.until(task.study)
        before = await net.analyst.result(task.study)
        assert (await site.send(task, summary)).outcome == "closed"
        await asyncio.sleep(10)
        assert await net.analyst.result(task.study) == before


def test_an_answer_to_another_request_is_not_counted(simulated):
    """A ledger that was restored from a backup can give a round's number to a new request."""

    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        assert (await site.send(replace(task, request="0" * 64), summary)).outcome == "closed"
        remembered = AnswerEntry(RoundKey(task.study, task.round, "0" * 64), "s1", Answer(sha256(summary)))
        for machine in net.world.machines.values():
            machine.crash()
            net.notebooks[machine.name].entries.append(remembered)
        net.world.boot_all()
        assert (await site.send(task, summary_of("s1", task.request, 5))).outcome == "accepted"


def test_a_site_outside_the_study_is_not_counted(simulated):
    @simulated
    async def _(net):
        _, task, summary = await open_round(net)
        newcomer = ToySite(net.world, "newcomer", 1000)
        await newcomer.register()
        assert (await newcomer.work()).tasks == ()
        assert (await newcomer.send(task, summary)).outcome == "closed"


def test_a_site_cannot_mix_two_versions_of_its_table(simulated):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        await site.send(task, summary, pin="january")
        net.sites["s2"].start()
        await asyncio.sleep(2)
        (task,) = (await site.work()).tasks
        assert task.pin == "january"
        assert await status_of(site.send(task, summary_of("s1", task.request, 1000), pin="june")) == 409


def test_cancelling_shows_at_once_and_stops_the_work_though_a_site_is_cut_off(simulated):
    @simulated
    async def _(net):
        site, task, summary = await open_round(net)
        with pytest.raises(Denied, match="belongs to ann"):
            await net.analyst.call(lambda c: c.studies.cancel(Identity("analyst", "bob"), task.study))
        await net.analyst.call(lambda c: c.studies.cancel(Identity("analyst", "ann"), task.study))
        for name in net.world.machines:
            net.analyst.reaches = site.reaches = [name]
            assert (await net.analyst.status(task.study)).state == "cancelled"
            assert (await site.work()).tasks == ()
            assert (await site.send(task, summary)).outcome == "closed"
