"""Sites that join, leave or refresh their tables while a study is open. All times here are virtual."""

import asyncio

import pytest
from msgspec import Raw
from msgspec.structs import replace

from fedeffect.coordinator.scheduling.stages import Stages
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.records import SiteMembership
from fedeffect.exact.message import canonical_json
from fedeffect.study.model import StudyError
from fedeffect.wire import study_api
from tests.coordinator.scheduling.test_coverage import FIVE, LENIENT, ONE_ARM
from tests.coordinator.toy import COLUMNS, STUDY, ToyCompute, ToySite
from tests.simulation.loop import now


def statuses(estimate):
    return {site["site"]: site["status"] for site in estimate["bystanders"]}


async def waiting_in_score(net, study, *sites):
    def reached(status):
        return status.progress and (status.progress.step, status.waiting_for) == ("score", sites)

    await net.analyst.until(study, reached)


def withdraw(net, site):
    net.sites[site].stop()
    return net.analyst.call(lambda c: c.sites.decisions.remove(site))


@pytest.fixture
def planned_from(monkeypatch):
    """The tables' sizes in each plan. Each request names the largest, as a real one holds its units."""
    seen, first = [], ToyCompute.first

    async def noting(self, question, registered=None, dry_run=False, analyst=""):
        step = await first(self, question)
        if registered is None:
            return step
        seen.append({name: site.rows for name, site in registered.sites.items()})
        return type(step)(step.step, canonical_json([question, max(seen[-1].values())]), b"memo", None, False)

    monkeypatch.setattr(ToyCompute, "first", noting)
    return seen


@pytest.mark.parametrize("while_combining", [False, True])
def test_a_site_that_is_removed_after_it_has_answered_is_not_in_the_estimate(simulated, while_combining):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        study = await net.analyst.submit("k")
        await waiting_in_score(net, study, "s3")
        if while_combining:
            for machine in net.world.machines.values():
                machine.run.compute.took_s = 5
            net.sites["s3"].start()
            await waiting_in_score(net, study)
            await asyncio.sleep(1)
        await withdraw(net, "s1")
        net.sites["s3"].start()
        await net.analyst.until(study)
        assert statuses(await net.analyst.result(study)) == {"s1": "declined"}


def test_a_site_that_withdraws_is_in_no_later_version(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        await net.analyst.until(study := await net.analyst.submit("k", coverage=LENIENT))
        await withdraw(net, "s1")
        net.sites["s3"].start()
        await net.analyst.until(study, lambda status: status.closed)
        assert statuses(await net.analyst.result(study, 1)) == {"s3": "absent"}
        assert statuses(await net.analyst.result(study, 2)) == {"s1": "declined"}


def test_a_site_that_withdraws_while_a_dry_run_is_counted_is_not_in_it(simulated, monkeypatch):
    counting, count = [], ToyCompute.count

    async def slowly(self, round, summaries, opening):
        counting.append(summaries)
        await asyncio.sleep(3)
        return await count(self, round, summaries, opening)

    monkeypatch.setattr(ToyCompute, "count", slowly)

    @simulated
    async def _(net):
        await net.start(FIVE)
        study = await net.analyst.submit("k", dry_run=True)
        while not counting:
            await asyncio.sleep(0.01)
        await withdraw(net, "s1")
        assert (await net.analyst.until(study)).state == "published"
        assert {each["site"]: each["status"] for each in (await net.analyst.result(study))["sites"]}[
            "s1"
        ] == "declined"


def test_a_dry_run_that_has_read_the_register_does_not_count_a_site_that_then_withdraws(
    simulated, monkeypatch
):
    writing, write = [], Stages.write

    async def slowly(self, study, after, stage, summaries=None):
        if stage.result and not writing:
            writing.append(study)
            await asyncio.sleep(0.5)
        return await write(self, study, after, stage, summaries)

    monkeypatch.setattr(Stages, "write", slowly)

    @simulated
    async def _(net):
        writing.clear()
        await net.start(FIVE)
        study = await net.analyst.submit("k", dry_run=True)
        while not writing:
            await asyncio.sleep(0.01)
        await withdraw(net, "s1")
        assert (await net.analyst.until(study)).state == "published"
        counted = {each["site"]: each["status"] for each in (await net.analyst.result(study))["sites"]}
        assert counted == dict.fromkeys(FIVE, "included") | {"s1": "declined"}


def test_a_silent_site_counts_at_its_latest_table(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        study = await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 30})
        await waiting_in_score(net, study, "s3")
        net.sites["s3"].rows = 40_000
        await net.sites["s3"].register()
        await asyncio.sleep(100)
        assert (await net.analyst.status(study)).state == "pending"


@pytest.mark.parametrize(("last_rows", "versions"), [(10_000, 2), (1000, 1)])
def test_late_answers_wait_until_a_version_with_them_would_meet_the_rule(simulated, last_rows, versions):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        net.sites["s4"].stop()
        await net.analyst.until(study := await net.analyst.submit("k", coverage=LENIENT))
        net.sites["s3"].refusal = replace(ONE_ARM, cohort_rows=5000)
        net.sites["s3"].start()
        await asyncio.sleep(30)
        status = await net.analyst.status(study)
        assert (status.versions, status.closed) == (1, False)
        net.sites["s4"].rows = last_rows
        net.sites["s4"].start()
        status = await net.analyst.until(study, lambda status: status.closed)
        assert (status.state, status.versions, bool(status.reason)) == ("published", versions, versions == 1)


def test_no_study_fails_for_want_of_what_a_silent_site_may_bring(simulated, monkeypatch):
    async def needing(self, round, summaries, others, opening, combine=ToyCompute.combine):
        if "s3" not in summaries:
            raise StudyError("No site can contribute.")
        return await combine(self, round, summaries, others, opening)

    monkeypatch.setattr(ToyCompute, "combine", needing)

    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        study = await net.analyst.submit("k", coverage=LENIENT)
        await asyncio.sleep(60)
        net.sites["s3"].start()
        assert (await net.analyst.until(study)).state == "published"


def test_a_study_is_planned_from_its_own_sites_and_the_tables_that_they_score(simulated, planned_from):
    @simulated
    async def _(net):
        await net.start({"s1": {"rows": 1000}, "s2": {"rows": 5000}})
        net.sites["s2"].stop()
        study = await net.analyst.submit("k")
        await net.analyst.until(study, lambda status: status.waiting_for == ("s2",))
        planned_from.clear()
        await ToySite(net.world, "newcomer", 90_000).register()
        net.sites["s1"].rows, net.sites["s1"].date = 2000, "2031-02-02"
        await net.sites["s1"].register()
        net.sites["s2"].start()
        await net.analyst.until(study)
        assert planned_from and all(each == {"s1": 1000, "s2": 5000} for each in planned_from)

        async def dates(coordinator):
            listed = (await coordinator.studies.find(study)).shown.participant_list
            return (await coordinator.components.ledger_cache.participants(listed))["s1"].extract_date

        assert await net.analyst.call(dates) == "2031-01-01"


def test_the_first_round_is_asked_again_if_a_new_table_changes_what_it_asks(simulated, planned_from):
    @simulated
    async def _(net):
        await net.start({"s1": {"rows": 1000}, "s2": {"rows": 5000}})
        net.sites["s2"].stop()
        study = await net.analyst.submit("k")
        await net.analyst.until(study, lambda status: status.waiting_for == ("s2",))
        net.sites["s2"].rows = 7000
        await net.sites["s2"].register()
        net.sites["s2"].start()
        assert (await net.analyst.until(study)).missed_planning == ()
        await net.analyst.until(again := await net.analyst.submit("again"))
        assert await net.analyst.result(study) == await net.analyst.result(again)


def test_no_study_begins_while_most_of_its_sites_have_no_standing_profile(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        old = SiteMembership(rows=1000, extract_date=None, columns=Raw(records.encode(COLUMNS)))
        for site in ("s1", "s2", "s3"):
            key = f"{records.SITES}{site}/{2:08d}"
            await net.analyst.call(lambda c, key=key: c.components.ledger.create(key, records.encode(old)))
        study = await net.analyst.submit("k")
        await asyncio.sleep(20)
        assert (await net.analyst.status(study)).state == "pending"
        await net.sites["s1"].register()
        assert (await net.analyst.until(study)).state == "published"


@pytest.mark.parametrize("replicas", [1, 3])
def test_restarts_do_not_begin_the_wait_again(simulated, replicas):
    @simulated(replicas=replicas)
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        began, study = now(), await net.analyst.submit("k", coverage=LENIENT | {"wait_s": 60})

        async def restart_in_turn():
            while True:
                await asyncio.sleep(20)
                for machine in net.world.machines.values():
                    machine.crash()
                    machine.boot()
                    await net.world.all_serving(10)

        restarts = asyncio.create_task(restart_in_turn())
        assert (await net.analyst.until(study, within_s=100)).state == "published"
        assert now() - began >= 60
        restarts.cancel()


def test_a_variant_does_not_wait_for_a_main_study_that_only_waits(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE | {"s3": {"rows": 9000}})
        net.sites["s3"].stop()
        await net.analyst.submit("main")
        lax = study_api.Submission(
            key="lax", study=STUDY | {"coverage": {"min_patient_share": 0.1, "wait_s": 0}}
        )
        variant = await net.analyst.call(lambda c: c.studies.submit("ann", lax, "series"))
        assert (await net.analyst.until(variant.id, within_s=20)).state == "published"


def test_nobody_waits_for_a_site_that_has_said_that_it_cannot_contribute(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE | {"s5": {"rows": 100, "refusal": ONE_ARM}, "s1": {"rows": 1000, "took_s": 1}})
        study = await net.analyst.submit("k")
        await net.analyst.until(study, lambda status: status.waiting_for == ("s1",))
        net.sites["s5"].stop()
        assert (await net.analyst.until(study, within_s=20)).closed
        assert statuses(await net.analyst.result(study)) == {"s5": "not_estimable"}


def test_late_sites_that_return_a_moment_apart_share_a_version(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        net.sites["s4"].stop()
        await net.analyst.until(study := await net.analyst.submit("k", coverage=LENIENT))
        net.sites["s3"].start()
        await asyncio.sleep(3)
        net.sites["s4"].start()
        assert (await net.analyst.until(study, lambda status: status.closed)).versions == 2


def test_a_removal_while_a_version_is_being_written_keeps_the_site_out_of_it(simulated, monkeypatch):
    async def slowly(self, study, after, stage, summaries=None, write=Stages.write):
        await asyncio.sleep(5 * bool(stage.version))
        return await write(self, study, after, stage, summaries)

    monkeypatch.setattr(Stages, "write", slowly)

    @simulated(replicas=1)
    async def _(net):
        await net.start(FIVE)
        await waiting_in_score(net, study := await net.analyst.submit("k"))
        await asyncio.sleep(1)
        await withdraw(net, "s1")
        await net.analyst.until(study)
        assert statuses(await net.analyst.result(study)) == {"s1": "declined"}


def test_a_removal_keeps_the_site_out_of_a_late_version_that_is_being_written(simulated, monkeypatch):
    writing = []

    async def slowly(self, study, after, stage, summaries=None, write=Stages.write):
        if stage.version == 2:
            writing.append(after)
            await asyncio.sleep(5)
        return await write(self, study, after, stage, summaries)

    monkeypatch.setattr(Stages, "write", slowly)

    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        await net.analyst.until(study := await net.analyst.submit("k", coverage=LENIENT))
        net.sites["s3"].start()
        await net.analyst.until(study, lambda _: writing)
        await withdraw(net, "s4")
        assert (await net.analyst.until(study, lambda status: status.closed)).versions == 2
        assert statuses(await net.analyst.result(study)) == {"s4": "declined"}


def test_a_withdrawal_that_is_repeated_writes_nothing_and_a_fence_counts_no_answer(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        net.sites["s3"].stop()
        await waiting_in_score(net, study := await net.analyst.submit("k"), "s3")

        async def late_answer(coordinator):
            active = coordinator.components.ledger_cache.active[study]
            return active.number, await coordinator.sites.refuse("s4", active.key, ONE_ARM, None)

        await withdraw(net, "s4")
        await asyncio.sleep(1)
        number, receipt = await net.analyst.call(late_answer)
        assert receipt.outcome == "closed"
        await withdraw(net, "s4")
        await asyncio.sleep(1)
        assert await net.analyst.call(late_answer) == (number, receipt)
        net.sites["s3"].start()
        await net.analyst.until(study)
        assert statuses(await net.analyst.result(study)) == {"s4": "declined"}


@pytest.mark.parametrize(
    ("study", "outcome"),
    [
        ({"coverage": LENIENT | {"required": ["s1"]}}, "it requires s1"),
        ({"sites": {"only": ["s1"]}}, "no site can contribute"),
        ({"sites": {"only": ["s1", "s2"]}, "coverage": {"min_patient_share": 0.1}}, None),
    ],
)
def test_a_site_that_leaves_while_a_study_is_checked_is_not_dropped_silently(
    simulated, monkeypatch, study, outcome
):
    first = ToyCompute.first

    async def slow(*arguments, **options):
        await asyncio.sleep(2)
        return await first(*arguments, **options)

    monkeypatch.setattr(ToyCompute, "first", slow)

    @simulated(replicas=1)
    async def _(net):
        await net.start(FIVE)
        submitting = asyncio.create_task(net.analyst.submit("k", **study))
        await asyncio.sleep(1)
        await withdraw(net, "s1")
        status = await net.analyst.until(await submitting)
        if outcome:
            assert outcome in (status.reason or "")
        else:
            assert statuses(await net.analyst.result(status.study)) == {"s1": "declined"}
