"""An answer that was given stands, unless a late site needs a new plan. All times here are virtual."""

import asyncio

import pytest

from fedeffect.messages.protocol import UNFORESEEN
from fedeffect.wire import site_api
from tests.coordinator.scheduling.test_changing_sites import statuses, waiting_in_score
from tests.coordinator.scheduling.test_coverage import FIVE, ONE_ARM
from tests.coordinator.toy import UNLIKE_ROWS, ToyCompute

SITES = FIVE | {"s1": {"rows": 3000}, "s3": {"rows": UNLIKE_ROWS}}
DECLINED = site_api.Refusal(status="declined", reason="Its table has gone.")


async def waiting_for_s3(net, sites=SITES):
    """A study that is planned again once s3 starts."""
    await net.start(sites, tidy_every_s=2)
    net.sites["s3"].stop()
    await waiting_in_score(net, study := await net.analyst.submit("k"), "s3")
    return study


async def in_second_plan(net, study, step="profile"):
    for each in ("profile", step):
        await net.analyst.until(study, lambda status, each=each: status.progress.step == each)


@pytest.mark.parametrize("refusal", [ONE_ARM, DECLINED])
def test_a_second_plan_does_not_wait_for_a_site_that_had_refused(simulated, refusal):
    @simulated
    async def _(net):
        study = await waiting_for_s3(net, SITES | {"s5": {"rows": 100, "refusal": refusal}})
        net.sites["s5"].stop()
        net.sites["s3"].start()
        status = await net.analyst.until(study)
        assert (status.state, status.closed, status.missed_planning) == ("published", True, ("s5",))
        assert statuses(await net.analyst.result(study)) == {"s5": refusal.status}


def test_a_small_late_site_whose_values_the_plan_lacks_gets_a_second_plan(simulated):
    @simulated
    async def _(net):
        unforeseen = site_api.Refusal(status="not_estimable", reason=f"It has other wards. {UNFORESEEN}.")
        study = await waiting_for_s3(net, SITES | {"s3": {"rows": 100, "refusal": unforeseen}})
        net.sites["s3"].start()
        while not net.sites["s3"].answered:
            await asyncio.sleep(0.001)
        net.sites["s3"].refusal = None
        await net.analyst.until(study)
        assert (await net.analyst.result(study))["summaries"].keys() == SITES.keys()


@pytest.mark.parametrize(
    "sites", [FIVE | {"s3": {"rows": 3000}}, {name: FIVE[name] for name in ("s1", "s2", "s3")}]
)
@pytest.mark.parametrize("fault", ["declines", "leaves", "holds"])
def test_the_others_are_not_asked_again_for_a_large_late_site_that_the_plan_suits(simulated, sites, fault):
    @simulated
    async def _(net):
        study, site = await waiting_for_s3(net, sites), net.sites["s1"]
        if fault == "leaves":
            site.stop()
        site.refusal, site.holds = DECLINED, fault == "holds"
        net.sites["s3"].start()
        status = await net.analyst.until(study, within_s=2)
        assert (status.state, status.closed, status.missed_planning) == ("published", True, ("s3",))
        assert (await net.analyst.result(study))["summaries"].keys() == sites.keys()
        assert net.sites["s3"].answered == [(study, "score")]


@pytest.mark.parametrize(
    "sites", [FIVE | {"s3": {"rows": 3000}}, {name: FIVE[name] for name in ("s1", "s2", "s3")}]
)
def test_a_late_site_that_could_sway_the_others_is_not_refused_on_their_word(simulated, sites):
    @simulated
    async def _(net):
        study, site = await waiting_for_s3(net, sites), net.sites["s3"]
        site.refusal = site_api.Refusal(status="not_estimable", reason="It is unlike the others.")
        site.start()
        while not site.answered:
            await asyncio.sleep(0.001)
        site.refusal = None
        assert (await net.analyst.until(study)).missed_planning == ()
        assert (await net.analyst.result(study))["summaries"].keys() == sites.keys()


def test_a_site_is_told_once_of_a_refusal_that_stood_through_a_new_plan(simulated):
    @simulated
    async def _(net):
        study = await waiting_for_s3(net, SITES | {"s5": {"rows": 100, "refusal": DECLINED}})
        net.sites["s5"].stop()
        net.sites["s3"].start()
        await net.analyst.until(study)
        received = await net.analyst.call(lambda c: c.sites.received("s5", site_api.Enquiry()))
        assert len(received.answers) == len(net.sites["s5"].answered) == 3


def test_a_site_that_the_second_plan_finds_unfit_is_not_published_from_the_first(simulated):
    @simulated
    async def _(net):
        study = await waiting_for_s3(net)
        net.sites["s1"].refusal = ONE_ARM
        net.sites["s3"].start()
        status = await net.analyst.until(study)
        assert status.state == "failed" and ONE_ARM.reason in status.reason


def test_a_site_that_missed_profile_and_then_had_too_few_patients_is_not_called_absent(simulated):
    @simulated
    async def _(net):
        nobody = site_api.Refusal(status="not_estimable", reason="Too few.", cohort_rows=0)
        await net.start(SITES | {"s5": {"rows": 100, "refusal": nobody}})
        (small := net.sites["s5"]).stop()
        net.sites["s1"].took_s = 6
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.9, "wait_s": 0})
        await net.analyst.until(study, lambda status: status.progress and status.progress.round == 2)
        small.start()
        while not small.answered:
            await asyncio.sleep(0.01)
        small.stop()
        await net.analyst.until(study)
        (listed,) = (await net.analyst.result(study, 1))["bystanders"]
        assert (listed["site"], listed["status"], listed["rows"]) == ("s5", "not_estimable", 0)


def test_a_site_with_no_patients_that_missed_the_second_profile_does_not_count_at_its_table(simulated):
    @simulated
    async def _(net):
        nobody = site_api.Refusal(status="not_estimable", reason="Too few.", cohort_rows=0)
        await net.start(SITES | {"s5": {"rows": 1500, "refusal": nobody}})
        net.sites["s1"].took_s = 0.4
        net.sites["s3"].stop()
        rule = {"min_site_share": 0.5, "min_patient_share": 0.9, "wait_s": 0}
        study = await net.analyst.submit("k", coverage=rule)
        await waiting_in_score(net, study, "s3")
        net.sites["s5"].stop()
        net.sites["s3"].start()
        await in_second_plan(net, study, "map")
        net.sites["s5"].start()
        status = await net.analyst.until(study)
        assert net.sites["s5"].answered[-1] == (study, "fit")
        assert status.state == "published", status.reason


def test_a_site_with_no_patients_that_is_down_for_the_whole_second_plan_counts_for_none(simulated):
    @simulated
    async def _(net):
        nobody = site_api.Refusal(status="not_estimable", reason="Too few.", cohort_rows=0)
        await net.start(SITES | {"s5": {"rows": 1500, "refusal": nobody}})
        net.sites["s3"].stop()
        rule = {"min_site_share": 0.5, "min_patient_share": 0.9, "wait_s": 0}
        study = await net.analyst.submit("k", coverage=rule)
        await waiting_in_score(net, study, "s3")
        net.sites["s5"].stop()
        net.sites["s3"].start()
        status = await net.analyst.until(study)
        assert status.state == "published", status.reason


@pytest.mark.parametrize("fault", ["declines", "leaves"])
def test_a_site_that_told_the_first_plan_its_small_cohort_still_counts_at_that(simulated, fault):
    @simulated
    async def _(net):
        await net.start(SITES | {"s3": {"rows": 3000}, "s5": {"rows": 20_000}})
        net.sites["s3"].stop()
        (site := net.sites["s5"]).rows = 100  # its cohort, in the table that it has registered
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.8, "wait_s": 0})
        await net.analyst.until(study, lambda status: status.progress.step not in ("queued", "profile"))
        site.refusal = DECLINED
        if fault == "leaves":
            site.stop()
        await waiting_in_score(net, study, "s3", *["s5"] * (fault == "leaves"))
        net.sites["s3"].start()
        assert (await net.analyst.until(study)).state == "published"


def test_a_pinned_site_counts_at_the_table_that_it_is_pinned_to(simulated):
    @simulated
    async def _(net):
        study, site = await waiting_for_s3(net), net.sites["s2"]
        rows, site.rows, site.refusal = site.rows, 90_000, DECLINED
        await site.register()
        net.sites["s3"].start()
        assert (await net.analyst.until(study)).state == "published"
        assert [each["rows"] for each in (await net.analyst.result(study))["bystanders"]] == [rows]


def test_studies_that_are_planned_again_together_wait_for_every_site_that_is_working(simulated):
    @simulated
    async def _(net):
        await net.start({name: site | {"took_s": 0.5} for name, site in SITES.items()})
        net.sites["s3"].stop()
        studies = [await net.analyst.submit(f"k{at}") for at in range(6)]
        for study in studies:
            await waiting_in_score(net, study, "s3")
        await asyncio.sleep(1)
        net.sites["s3"].start()
        assert [(await net.analyst.until(study)).missed_planning for study in studies] == [()] * 6


def test_the_planner_is_told_of_a_site_that_declined_a_round(simulated, monkeypatch):
    unheard, in_vain = set(), {}

    async def first(self, question, registered=None, dry_run=False, analyst="", first=ToyCompute.first):
        unheard.update(registered.unheard if registered else ())
        return await first(self, question)

    async def following(self, round, summaries, opening, following=ToyCompute.next):
        in_vain[round.step] = {*(round.asked or ())} - summaries.keys()
        return await following(self, round, summaries, opening)

    monkeypatch.setattr(ToyCompute, "first", first)
    monkeypatch.setattr(ToyCompute, "next", following)

    @simulated
    async def _(net):
        await net.start(
            SITES | {"s4": {"rows": 100, "refusal": ONE_ARM}, "s5": {"rows": 100, "refusal": DECLINED}}
        )
        assert (await net.analyst.until(await net.analyst.submit("k"))).missed_planning == ("s5",)
        assert (unheard, in_vain) == ({"s5"}, {"profile": {"s5"}, "map": set(), "fit": {"s5"}})


def test_a_site_that_misses_a_round_of_the_plan_made_for_it_is_still_scored(simulated):
    @simulated
    async def _(net):
        unforeseen = site_api.Refusal(status="not_estimable", reason=f"It has other wards. {UNFORESEEN}.")
        await net.start(FIVE | {"s3": {"rows": 100, "refusal": unforeseen}})
        (site := net.sites["s3"]).stop()
        study = await net.analyst.submit("k", coverage={"min_patient_share": 0.5, "wait_s": 1000})
        await waiting_in_score(net, study, "s3")
        site.start()
        while not site.answered:
            await asyncio.sleep(0.001)
        site.refusal = None
        while site.answered[-1] != (study, "profile"):
            await asyncio.sleep(0.001)
        site.stop()
        await asyncio.sleep(30)
        site.start()
        await net.analyst.until(study, lambda status: status.closed)
        assert "s3" in (await net.analyst.result(study))["summaries"]
