"""What coordinators tell a site of its own past, and which tasks they list when there are too many."""

import asyncio

import pytest

from fedeffect.console import waits
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.services import delays, receipts
from fedeffect.coordinator.services.denied import Denied
from fedeffect.wire import api, site_api
from fedeffect.wire.decisions import SITS_OUT
from tests.coordinator.toy import COLUMNS, Analyst

SITES = {"a": {"rows": 300}, "b": {"rows": 200}}


async def received(site, since=None):
    page = await site.call(lambda c: c.sites.received(site.name, site_api.Enquiry(since=since)))
    answers = [(answer.study, answer.note) for answer in page.answers]
    return answers + (await received(site, page.next) if page.next else [])


def test_a_site_is_told_each_of_its_answers_open_rounds_included(simulated, monkeypatch):
    monkeypatch.setattr(receipts, "PAGE", 1)

    @simulated
    async def _(net):
        await net.start(SITES)
        site = net.sites["b"]
        await net.analyst.until(await net.analyst.submit("first"))
        net.sites["a"].stop()
        waiting = await net.analyst.submit("second")
        await asyncio.sleep(5)
        assert waiting in dict(site.answered)
        assert await received(site) == await received(site, "unknown") == site.answered
        assert (await site.work()).horizon == waiting
        assert await received(site, waiting) == [each for each in site.answered if each[0] == waiting]


def test_an_operators_withdrawal_ends_on_registering_but_cannot_weaken_the_sites_own(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        site = net.sites["a"]

        async def is_out():
            registration = site_api.Registration(rows=300, columns=COLUMNS, protocol=api.PROTOCOL)
            return (await site.call(lambda c: c.sites.register("a", registration))).withdrawn

        await site.call(lambda c: c.sites.decisions.remove("a"))
        assert not await is_out() and (await site.work()).registered
        await site.call(lambda c: c.sites.decisions.withdraw("a"))
        await site.call(lambda c: c.sites.decisions.remove("a"))
        assert await is_out() and not (await site.work()).registered


def test_neither_a_long_queue_nor_held_tasks_crowd_out_another_analyst(simulated, monkeypatch):
    monkeypatch.setattr(api, "MAX_TASKS", 2)

    @simulated
    async def _(net):
        await net.start(SITES)
        (site := net.sites["a"]).stop()
        anns = [await net.analyst.submit(f"k{seed}", seed=seed) for seed in range(4)]
        bobs = await Analyst(net.world, "bob").submit("k")
        await asyncio.sleep(5)
        assert [task.study for task in (await site.work()).tasks] == [anns[0], bobs]
        held = tuple(site_api.Activity(study=study, round=1, state="held") for study in anns[:3])
        assert [task.study for task in (await site.work(site_api.Poll(activity=held))).tasks] == [*anns, bobs]


def test_status_says_why_a_site_is_stuck(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        net.sites["a"].stop()
        await net.sites["a"].work(site_api.Poll(trouble="disk_full"))
        await asyncio.sleep(1)
        sites = (await net.analyst.call(lambda c: c.network.sites())).sites
        assert [(s.state, s.reason) for s in sites] == [("stuck", "Its disk is full."), ("online", None)]


def test_a_slow_study_says_which_sites_it_waits_for_and_why(simulated):
    @simulated
    async def _(net):
        await net.start(SITES | {"c": {"rows": 100, "took_s": 100}, "d": {"rows": 1}})
        net.sites["a"].stop()
        net.sites["b"].holds = True
        study = await net.analyst.submit("k")
        await asyncio.sleep(delays.SLOW_S + 1)
        status = await net.analyst.status(study)
        assert status.progress.delays == {"a": "offline", "b": "held", "c": "computing"}
        assert waits.awaited(status) == ["a (offline)", "b (holding it for approval)", "c (computing)"]
        metric, *_ = delays.SlowStudies(net.driver_of(study).run.coordinator.components).collect()
        labels = {"study": study, "round": "1", "step": "profile", "site": "a", "why": "offline"}
        assert (metric.samples[0].labels, len(metric.samples)) == (labels, 3)


def test_a_version_says_that_a_site_held_the_study_unless_it_has_answered_since(simulated):
    @simulated
    async def _(net):
        await net.start({"a": {"rows": 900, "took_s": 5}, "b": {"rows": 10}, "c": {"rows": 10}})
        holder, approver = net.sites["b"], net.sites["c"]
        holder.holds = approver.holds = True
        study = await net.analyst.submit(
            "k", coverage={"min_patient_share": 0.5, "min_site_share": 0, "wait_s": 0}
        )
        await asyncio.sleep(3)
        assert (await net.analyst.status(study)).progress.delays["c"] == "held"
        approver.holds = False
        while not approver.answered:
            await asyncio.sleep(0.1)
        approver.stop()
        await net.analyst.until(study)
        reasons = {each["site"]: each["reason"] for each in (await net.analyst.result(study))["bystanders"]}
        assert reasons == {"b": rounds.HELD, "c": rounds.ABSENT}


def test_a_dry_run_says_that_a_site_is_stuck(simulated):
    @simulated
    async def _(net):
        await net.start(SITES | {"c": {"rows": 1}})
        net.sites["c"].stop()
        await net.sites["c"].work(site_api.Poll(trouble="disk_full"))
        study = await net.analyst.submit("k", dry_run=True)
        await net.analyst.until(study)
        assert (await net.analyst.result(study))["sites"][2]["reason"] == rounds.STUCK


def test_a_study_does_not_say_that_it_waits_for_a_site_that_has_withdrawn(simulated):
    @simulated
    async def _(net):
        await net.start(SITES | {"a": {"rows": 1}, "c": {"rows": 100}})
        (site := net.sites["a"]).stop()
        net.sites["b"].holds = True
        study = await net.analyst.submit("k")
        await asyncio.sleep(5)
        assert (await net.analyst.status(study)).waiting_for == ("a", "b")
        await site.call(lambda c: c.sites.decisions.remove("a"))
        await asyncio.sleep(1)
        status = await net.analyst.status(study)
        assert (status.waiting_for, status.progress.delays) == (("b",), {"b": "held"})


def test_an_outdated_site_that_is_removed_stays_out_until_it_is_upgraded(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        (site := net.sites["a"]).protocol = api.PROTOCOL - 1
        await site.register()
        await site.call(lambda c: c.sites.decisions.remove("a"))
        with pytest.raises(Denied, match="upgraded"):
            await site.register()
        site.protocol = api.PROTOCOL
        assert not (await site.work()).registered
        await site.register()
        assert (await site.work()).registered


def test_a_site_is_not_told_that_it_sent_the_refusal_which_stands_for_its_withdrawal(simulated):
    @simulated
    async def _(net):
        await net.start({"a": {"rows": 3000, "took_s": 2}, "b": {"rows": 200}})
        site, study = net.sites["b"], await net.analyst.submit("k")
        while (study, "score") not in site.answered:
            await asyncio.sleep(0.05)
        await site.call(lambda c: c.sites.decisions.withdraw("b"), 5)
        assert (await net.analyst.until(study)).state == "published"
        assert await received(site) == site.answered
        page = await site.call(lambda c: c.sites.received("b", site_api.Enquiry()))
        assert all(each.summary for each in page.answers)
        assert [(each.study, each.answer) for each in page.studies] == [(study, "estimate")]


@pytest.mark.parametrize("naming", [{"coverage": {"required": ["a"]}}, {"sites": {"only": ["a", "b"]}}])
def test_a_study_that_names_a_withdrawn_site_is_told_so_and_offered_no_other(simulated, naming):
    @simulated
    async def _(net):
        await net.start(SITES)
        (site := net.sites["a"]).stop()
        await site.call(lambda c: c.sites.decisions.remove("a"))
        with pytest.raises(Denied, match=r"site 'a' has withdrawn from the network\.$"):
            await net.analyst.submit("k", **naming)


@pytest.mark.parametrize(("reason", "charged"), [(SITS_OUT, []), ("It has one arm.", ["refusal"])])
def test_a_site_that_lost_its_record_is_not_charged_for_sitting_out(simulated, reason, charged):
    @simulated
    async def _(net):
        refusal = site_api.Refusal(status="declined", reason=reason)
        await net.start({"a": {"rows": 3000}, "b": {"rows": 200, "refusal": refusal}})
        await net.analyst.until(await net.analyst.submit("k"))
        page = await net.sites["b"].call(lambda c: c.sites.received("b", site_api.Enquiry()))
        assert {each.note for each in page.answers} == {reason}
        assert [each.answer for each in page.studies] == charged
