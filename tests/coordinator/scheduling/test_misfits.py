"""No version comes from a plan that does not suit a late site. All times here are virtual."""

import asyncio

import pytest

from fedeffect.coordinator.compute.interface import ComputeError
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.state import records
from fedeffect.identity.pki import Identity
from fedeffect.messages.protocol import UNFORESEEN
from fedeffect.study.model import StudyError
from fedeffect.wire.api import PROTOCOL
from fedeffect.wire.site_api import Enquiry, Poll, Refusal
from tests.coordinator.scheduling.test_changing_sites import statuses, waiting_in_score, withdraw
from tests.coordinator.scheduling.test_coverage import FIVE, LENIENT
from tests.coordinator.toy import UNLIKE_ROWS, ToyCompute, ToySite, key_of

SITES = FIVE | {"unlike": {"rows": UNLIKE_ROWS}}
DECLINED = Refusal(status="declined", reason="It may not.")


def is_closed(status):
    return status.closed


async def published_without_it(net, **settings):
    await net.start(SITES, **{"tidy_every_s": 2} | settings)
    net.sites["unlike"].stop()
    await net.analyst.until(study := await net.analyst.submit("k", coverage=LENIENT))
    return study


async def revision_waiting_for_s2(net, **settings):
    study = await published_without_it(net, **settings)
    net.sites["s2"].stop()
    net.sites["unlike"].start()
    await asyncio.sleep(60)
    status = await net.analyst.status(study)
    assert (status.state, status.versions, status.reason) == ("published", 1, rounds.REVISING)
    return study


async def steps_received(net, site):
    received = await net.analyst.call(lambda c: c.sites.received(site, Enquiry()))
    return [answer.note for answer in received.answers]


@pytest.mark.parametrize("fault", ["down", "slow"])
def test_a_first_version_is_that_of_a_study_with_no_fault(simulated, fault):
    @simulated
    async def _(net):
        await net.start(SITES)
        await net.analyst.until(calm := await net.analyst.submit("calm"))
        site = net.sites["unlike"]
        site.stop() if fault == "down" else setattr(site, "took_s", 20)
        await waiting_in_score(net, study := await net.analyst.submit("k"), "unlike")
        site.start()
        status = await net.analyst.until(study)
        assert (status.versions, status.missed_planning) == (1, ())
        assert await net.analyst.result(study) == await net.analyst.result(calm)


def test_a_study_waits_for_a_site_that_has_gone_rather_than_publish_a_misfit(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        net.sites["unlike"].stop()
        await waiting_in_score(net, study := await net.analyst.submit("k"), "unlike")
        net.sites["s2"].stop()
        net.sites["unlike"].start()
        await waiting_in_score(net, study, "s2")
        net.sites["s2"].start()
        assert (await net.analyst.until(study)).missed_planning == ("s2",)


@pytest.mark.parametrize("away_s", [0, 30])
def test_a_later_version_is_that_of_a_study_with_no_fault_and_leaves_no_working_files(simulated, away_s):
    @simulated
    async def _(net):
        study = await published_without_it(net)
        first = await net.analyst.result(study)
        await asyncio.sleep(away_s)
        net.sites["unlike"].start()
        status = await net.analyst.until(study, is_closed)
        assert (status.versions, status.missed_planning, status.reason) == (2, (), None)
        await asyncio.sleep(30)
        stages = records.stages_of(await net.driver_of(study).run.ledger.view(), study)
        requests = {each.request for stage in stages if (each := stage.working.round) and not each.final}
        assert not any(requests & machine.files.keys() for machine in net.world.machines.values())
        assert await steps_received(net, "unlike") == ["score", "profile", "fit", "score"]
        assert await net.analyst.result(study, 1) == first

        async def missed_by_first(coordinator):
            return coordinator.studies.status(await coordinator.studies.find(study, 1)).missed_planning

        assert await net.analyst.call(missed_by_first) == ("unlike",)
        await net.analyst.until(calm := await net.analyst.submit("calm"))
        assert await net.analyst.result(study) == await net.analyst.result(calm)


def test_a_published_study_is_planned_again_for_a_site_whose_values_have_no_place(simulated):
    @simulated
    async def _(net):
        study, site = await published_without_it(net), net.sites["unlike"]
        (task,) = (await site.work()).tasks
        refusal = Refusal(status="not_estimable", reason=UNFORESEEN)
        await site.call(lambda c: c.sites.refuse("unlike", key_of(task), refusal, "pin"))
        site.start()
        await net.analyst.until(study, is_closed)
        assert (await net.analyst.result(study))["summaries"].keys() == SITES.keys()


def test_it_is_planned_again_only_once_if_that_site_then_declines(simulated):
    @simulated
    async def _(net):
        study, site = await published_without_it(net), net.sites["unlike"]
        (task,) = (await site.work()).tasks
        refusal = Refusal(status="not_estimable", reason=UNFORESEEN)
        await site.call(lambda c: c.sites.refuse("unlike", key_of(task), refusal, "pin"))
        site.refusal = Refusal(status="declined", reason="The policy no longer allows that column.")
        site.start()
        await asyncio.sleep(20)
        assert (await net.analyst.status(study)).closed
        assert (await steps_received(net, "s2")).count("score") <= 2


def test_a_revision_outlasts_a_restart_and_keeps_every_earlier_site(simulated):
    @simulated
    async def _(net):
        study = await revision_waiting_for_s2(net)
        for machine in net.world.machines.values():
            machine.crash()
            machine.boot()
        net.sites["s2"].start()
        assert (await net.analyst.until(study, is_closed)).versions == 2
        assert (await net.analyst.result(study))["summaries"].keys() == SITES.keys()


def test_a_revision_goes_on_without_a_site_that_withdraws(simulated):
    @simulated
    async def _(net):
        study = await revision_waiting_for_s2(net)
        await withdraw(net, "s2")
        assert (await net.analyst.until(study, is_closed)).versions == 2
        assert statuses(await net.analyst.result(study)) == {"s2": "declined"}


@pytest.mark.parametrize("ending", ["closed", "fails", "expires"])
def test_the_first_version_stands_if_a_revision_ends_early(simulated, monkeypatch, ending):
    async def failing(*arguments):
        raise ComputeError("singular")

    monkeypatch.setattr("fedeffect.coordinator.scheduling.scheduler.CLOCK_DOUBT_S", 100)

    @simulated(replicas=1)
    async def _(net):
        study = await revision_waiting_for_s2(net, late_days=100 / 86_400 if ending == "expires" else 7)
        first = await net.analyst.result(study)
        with monkeypatch.context() as patch:
            if ending == "closed":
                await net.analyst.call(lambda c: c.studies.close(Identity("analyst", "ann"), study))
            elif ending == "fails":
                patch.setattr(ToyCompute, "next", failing)
                net.sites["s2"].start()
            status = await net.analyst.until(study, is_closed)
        assert (status.state, status.versions, bool(status.reason)) == ("published", 1, ending != "closed")
        assert await net.analyst.result(study) == first
        assert not (await net.sites["s2"].work()).tasks
        assert await steps_received(net, "s5") == ["profile", "fit", "score"]


def test_a_study_that_cannot_be_planned_without_a_silent_site_waits_for_it(simulated, monkeypatch):
    async def needing(self, round, summaries, opening, following=ToyCompute.next):
        if round.step == "profile" and "s3" not in summaries:
            raise StudyError("Too few patients differ in the outcome.")
        return await following(self, round, summaries, opening)

    monkeypatch.setattr(ToyCompute, "next", needing)

    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        study = await net.analyst.submit("k")
        await asyncio.sleep(30)
        net.sites["s3"].start()
        assert (await net.analyst.until(study)).state == "published"


def test_a_contributor_is_told_to_keep_its_table_until_the_study_closes(simulated):
    @simulated
    async def _(net):
        study, site = await published_without_it(net), net.sites["s2"]

        def poll(coordinator):
            return coordinator.sites.poll("s2", Poll(pinned=(study,), protocol=PROTOCOL))

        assert (await site.call(poll)).revisable == (study,)
        net.sites["unlike"].start()
        await net.analyst.until(study, is_closed)
        await asyncio.sleep(1)
        work = await site.call(poll)
        assert (work.finished, work.revisable) == ((study,), ())


def test_a_slow_site_that_needs_a_new_plan_does_not_hold_a_study_past_wait_s(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        net.sites["unlike"].took_s = 40
        study = await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 100})
        await asyncio.sleep(110)
        assert (await net.analyst.status(study)).state == "published"
        status = await net.analyst.until(study, is_closed, within_s=400)
        assert (status.versions, status.missed_planning) == (2, ())


def test_once_wait_s_is_over_the_others_answers_are_published_before_the_new_plan(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        for name in ("s1", "unlike"):
            net.sites[name].stop()
        study = await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 30})
        await waiting_in_score(net, study, "s1", "unlike")
        net.sites["s2"].stop()
        net.sites["unlike"].start()
        await net.analyst.until(study, within_s=31)
        first = await net.analyst.result(study)
        assert {each["site"]: each["reason"] for each in first["bystanders"]} == {
            "s1": rounds.ABSENT,
            "unlike": rounds.UNSUITED,
        }
        for name in ("s1", "s2"):
            net.sites[name].start()
        await net.analyst.until(study, is_closed)
        assert (await net.analyst.result(study))["summaries"].keys() == SITES.keys()


class DeclinesToFit(ToySite):
    async def _answer(self, task):
        self.refusal = DECLINED if (self.name, task.step) == ("unlike", "fit") else None
        await super()._answer(task)


@pytest.mark.parametrize("rule", [{}, {"coverage": LENIENT}])
def test_a_study_ends_though_no_plan_suits_a_site_that_always_declines_a_round(simulated, rule):
    """The outside case short_courses_replan_for_ever, with its cause forced."""

    @simulated
    async def _(net):
        await net.start(SITES, DeclinesToFit)
        status = await net.analyst.until(await net.analyst.submit("k", **rule), is_closed)
        assert (status.state, status.versions) == (("published", 1) if rule else ("failed", 0))
        assert status.reason == rounds.never_suited(["unlike"], ["arms"])
        assert net.sites["s2"].answered.count((status.study, "score")) == (5 if rule else 3)


class RefusesToFit(ToySite):
    async def _answer(self, task):
        self.refusal = Refusal(status="not_estimable", reason="No x.") if task.step == "fit" else None
        await super()._answer(task)


def test_a_study_that_needs_a_round_which_all_refuse_fails_with_their_reasons(simulated, monkeypatch):
    async def needing(self, round, summaries, opening, following=ToyCompute.next):
        if not summaries:
            raise StudyError("No model.")
        return await following(self, round, summaries, opening)

    monkeypatch.setattr(ToyCompute, "next", needing)

    @simulated
    async def _(net):
        await net.start(FIVE, RefusesToFit)
        status = await net.analyst.until(await net.analyst.submit("k"), is_closed)
        assert status.state == "failed"
        assert status.reason.startswith("No model. s") and status.reason.endswith(": No x.")


def test_sites_that_take_turns_to_miss_a_plan_cannot_fail_a_study(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE | {name: {"rows": UNLIKE_ROWS} for name in "abc"})
        net.sites["a"].stop()
        study = await net.analyst.submit("k")
        for returns, leaves in ("ab", "bc"):
            await waiting_in_score(net, study, returns)
            net.sites[leaves].stop()
            net.sites[returns].start()
        await asyncio.sleep(60)
        net.sites["c"].start()
        status = await net.analyst.until(study)
        assert (status.state, status.missed_planning) == ("published", ())


def test_an_outage_of_every_site_does_not_skip_a_round_that_asks_only_some(simulated):
    @simulated
    async def _(net):
        await net.start({f"s{n}": {"rows": 100 + n, "took_s": 1} for n in range(6)})
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.5, "wait_s": 0})
        while (await net.analyst.status(study)).progress.step != "map":
            await asyncio.sleep(0.05)
        for site in net.sites.values():
            site.stop()
        await asyncio.sleep(20)
        for site in net.sites.values():
            site.start()
        assert (await net.analyst.until(study)).missed_planning == ()


@pytest.mark.parametrize(("together", "plans"), [(False, 1), (True, 2)])
def test_sites_with_most_patients_call_for_a_new_plan_only_if_they_missed_one_round_together(
    simulated, monkeypatch, together, plans
):
    async def by_size(self, round, summaries, opening, estimate, missed):
        return ["size"] * (len(missed) > 2)

    monkeypatch.setattr(ToyCompute, "misfits", by_size)

    @simulated
    async def _(net):
        await net.start({name: {"rows": 1000 + 10 * (name == "s5"), "took_s": 2} for name in FIVE})
        first = [net.sites[name] for name in ("s1", "s2", "s3")[: 2 + together]]
        for site in first:
            site.stop()
        rule = LENIENT | {"min_patient_share": 0.3, "required": ["s1", "s2", "s3"]}
        study = await net.analyst.submit("k", coverage=rule)
        await net.analyst.until(study, lambda status: status.progress.round > 1)
        net.sites["s3"].stop()
        for site in first[:2]:
            site.start()
        await waiting_in_score(net, study, "s3")
        net.sites["s3"].start()
        assert (await net.analyst.until(study)).state == "published"
        assert (await steps_received(net, "s5")).count("score") == plans
