"""A site process under crashes, retries, cancellations and its operator's commands."""

import asyncio
import json
import shutil
from pathlib import Path

import aiohttp
import msgspec
import pytest

from fedeffect.exact.message import sha256
from fedeffect.identity.home import write_toml
from fedeffect.local.ports import Ports
from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from fedeffect.site.home import SiteSettings
from fedeffect.wire import api, site_api
from tests.site.harness import Hospital, patients, question, until

PROFILE = first_step(question())
ALLOW_ALL = '[columns]\nany = ["*"]\n'

NEVER_COMPUTES = "import fedeffect.site.answers as e; e.answer = None"
NEVER_FINISHES_SEED_1 = """
import time, fedeffect.site.answers as e
real = e.answer
def answer(request, site, table, limits, workspace):
    while e.header_of(request).question.seed == 1:
        print("busy", file=sys.stderr, flush=True)
        workspace.checkpoint()
        time.sleep(0.05)
    return real(request, site, table, limits, workspace)
e.answer = answer
"""
READS_ONE_STUDY_SLOWLY = """
import time, fedeffect.site.tasks.responder as r
def slowly(request, real=r._study_of):
    r._study_of = real
    print("reading", file=sys.stderr, flush=True)
    time.sleep(1.5)
    return real(request)
r._study_of = slowly
"""
REGISTERS_SLOWLY = """
import asyncio, fedeffect.site.release.link as link
async def slowly(self, envelope, real=link.Link.send):
    reply = await real(self, envelope)
    await asyncio.sleep(envelope.kind == "registration")
    return reply
link.Link.send = slowly
"""
DIES_AT = """
import os, fedeffect.site.node, fedeffect.site.release.release_log as log
real = log.ReleaseLog.append
def append(self, kind, *rest):
    if kind == "summary" and {before}:
        os._exit(9)
    real(self, kind, *rest)
    if kind == "summary":
        os._exit(9)
log.ReleaseLog.append = append
"""
DISK_FULL_UNTIL_TOLD = """
import fedeffect.site.release.release_log as log
real = log.ReleaseLog.append
def append(self, kind, *rest):
    if kind == "summary" and not pathlib.Path(sys.argv[1], "room").exists():
        raise OSError(28, "No space left on device")
    real(self, kind, *rest)
log.ReleaseLog.append = append
"""


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


async def test_all_that_leaves_is_in_the_log_byte_for_byte(site):
    site.start()
    assert (await site.script.run("s", question()))[-1][1].route == "summary"
    assert (await site.script.ask("t", first_step(question(cohort="age > 200")))).refusal
    site.kill()
    logged = {(entry.sha256, entry.bytes) for entry in operator.release_log(site.home.path)}
    sent = [call.body for call in site.script.calls if call.body]
    assert {(sha256(body), len(body)) for body in sent} <= logged
    assert all(operator.released_bytes(site.home.path, sha256(body)) == body for body in sent)


async def test_a_retry_and_a_repeat_get_the_stored_bytes_even_after_a_crash(site):
    site.script.forgetful = True
    site.start()
    first = await site.script.ask("s", PROFILE)
    site.kill()
    so_far = len(site.script.sent("summary"))
    site.start(NEVER_COMPUTES)
    again = await site.script.answer("s", after=so_far + 1)
    assert (again.body, again.parts["pin"]) == (first.body, first.parts["pin"])
    assert (await site.script.ask("t", PROFILE, owner="bob")).body == first.body


@pytest.mark.parametrize("before", [True, False])
async def test_a_crash_on_either_side_of_the_log_sends_nothing_and_loses_nothing(site, before):
    site.start(DIES_AT.format(before=before))
    site.script.post("s", PROFILE)
    assert await until(site.process.poll) == 9
    assert not site.script.sent("summary")
    site.start()
    answer = await site.script.answer("s")
    logged = {entry.sha256 for entry in operator.release_log(site.home.path) if entry.kind == "summary"}
    assert logged == {sha256(answer.body)}


async def test_a_full_disk_sends_nothing_and_recovers(site):
    site.start(DISK_FULL_UNTIL_TOLD)
    site.script.post("s", PROFILE)
    await until(lambda: site.events.count("No space left") >= 2)
    assert not site.script.sent("summary", "refuse")
    (site.home.path / "room").touch()
    assert (await site.script.answer("s")).route == "summary"


async def test_a_summary_that_the_coordinators_refuse_is_followed_by_a_refusal(site):
    site.script.refuses_summaries = True
    site.start()
    await site.script.ask("s", PROFILE)
    assert (await site.script.answer("s", after=1)).refusal.status == "declined"


async def test_a_table_caught_half_copied_is_waited_for(site):
    site.start()
    await until(lambda: site.script.registered)
    (site.home.path / "table.parquet").write_bytes(b"PAR1")
    site.script.post("s", PROFILE)
    await until(lambda: "retrying" in site.events)
    site.replace_table(patients())
    assert (await site.script.answer("s")).route == "summary"


async def test_the_estimator_cannot_read_a_column_that_the_question_does_not_name(site):
    site.start(
        "import fedeffect.site.answers as e; e.answer = lambda _, __, table, *___: table.read('n', 0, 9)"
    )
    assert "does not name" in (await site.script.ask("s", PROFILE)).refusal.reason


async def test_a_study_keeps_its_table_when_that_is_replaced(site):
    site.start()
    first = await site.script.ask("s", PROFILE)
    site.replace_table(patients(900, seed=1))
    assert (await site.script.ask("t", PROFILE)).body != first.body
    site.kill()
    site.start()
    assert (await site.script.ask("s", PROFILE, round=1, pin=first.parts["pin"])).body == first.body

    assert len([path for path in site.home.snapshots_folder.iterdir() if path.is_dir()]) == 2
    site.script.finished.add("s")
    await until(lambda: len([path for path in site.home.snapshots_folder.iterdir() if path.is_dir()]) == 1)
    assert len(list(site.home.work_folder.iterdir())) == 1


async def test_published_studies_keep_only_one_earlier_table_between_them(site):
    site.start()
    site.script.told["revisable"] = ("0", "1", "2")
    for day in range(3):
        await site.script.ask(str(day), PROFILE)
        site.replace_table(patients(900, seed=1 + day))
    await site.script.ask("pending", PROFILE)
    site.script.finished |= {"0", "1", "2"}
    await until(lambda: len([path for path in site.home.snapshots_folder.iterdir() if path.is_dir()]) == 2)


async def test_a_published_study_keeps_its_table_while_it_may_be_planned_again(site):
    site.start()
    first = await site.script.ask("s", PROFILE)
    site.replace_table(patients(900, seed=1))
    assert (await site.script.ask("t", PROFILE)).body != first.body
    site.script.told["revisable"] = ("s",)
    site.script.finished |= {"s", "t"}
    await until(lambda: len(list(site.home.pins_folder.iterdir())) < 2)
    site.script.finished.clear()
    assert (await site.script.ask("s", PROFILE, round=9)).body == first.body
    site.script.told, site.script.finished = {}, {"s"}
    await until(lambda: len([path for path in site.home.snapshots_folder.iterdir() if path.is_dir()]) == 1)


@pytest.mark.parametrize("replaced", [False, True])
@pytest.mark.parametrize("lost", [["data"], ["data", "record"]])
async def test_a_site_that_lost_its_data_folder_never_mixes_two_tables(site, replaced, lost):
    site.start()
    first = await site.script.ask("s", PROFILE)
    site.kill()
    for folder in lost:
        shutil.rmtree(site.home.path / folder)
    if replaced:
        site.replace_table(patients(900, seed=1))
    site.start()
    second = await site.script.ask("s", PROFILE, round=1, pin=first.parts["pin"])
    assert "no longer has the version" in second.refusal.reason if replaced else second.body == first.body


async def test_emptying_the_data_folder_forgets_no_release(site):
    site.start()
    first = await site.script.ask("s", PROFILE)
    site.kill()
    shutil.rmtree(site.home.data)
    site.start()
    await site.script.ask("t", first_step(question(cohort="n >= 1")))
    assert sha256(first.body) in {entry.sha256 for entry in operator.release_log(site.home.path)}


async def test_a_site_that_missed_every_round_answers_the_score_request_alike(site):
    site.start()
    rounds = await site.script.run("s", question())
    site.kill()
    shutil.rmtree(site.home.data)
    shutil.rmtree(site.home.record_folder)
    site.start()
    assert (await site.script.ask("t", rounds[-1][0], round=7, late=True)).body == rounds[-1][1].body


async def test_a_cancelled_study_stops_and_releases_nothing(site):
    site.start(NEVER_FINISHES_SEED_1)
    site.script.post("s", first_step(question(seed=1, cohort="n >= 1")))
    await until(lambda: "busy" in site.events)
    site.script.tasks.clear()
    assert (await site.script.ask("t", PROFILE)).route == "summary"
    assert "s" not in {entry.study for entry in operator.release_log(site.home.path)}


async def test_sigterm_ends_a_busy_site_cleanly(site):
    site.start(NEVER_FINISHES_SEED_1)
    site.script.post("s", first_step(question(seed=1)))
    await until(lambda: "busy" in site.events)
    site.process.terminate()
    await until(lambda: site.process.poll() is not None)
    assert site.process.returncode == 0
    assert json.loads(site.events.splitlines()[-1])["event"] == "stopped"


async def test_a_site_leaves_a_coordinator_that_falls_silent(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.script.silent.add(site.script.last_polled)
    assert (await site.script.ask("t", PROFILE)).route == "summary"


async def test_no_patients_and_a_few_get_the_same_refusal(site):
    site.start()
    none = await site.script.ask("s", first_step(question(cohort="n < 0")))
    few = await site.script.ask("t", first_step(question(cohort="n < 7")))
    assert none.refusal.status == "not_estimable"
    assert none.body == few.body


async def test_a_tightened_policy_applies_at_once_even_to_a_stored_answer(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.home.policy_file.write_text(ALLOW_ALL + 'never = ["ward"]')
    assert "'ward' in the role 'covariate'" in (await site.script.ask("t", PROFILE)).refusal.reason
    await until(lambda: b"ward" not in site.script.sent("register")[-1].body)


async def test_a_broken_policy_stops_answers_until_it_is_mended(site):
    site.start()
    await until(lambda: site.script.registered)
    site.home.policy_file.write_text(ALLOW_ALL + "[release]\nmin_cel = 50")
    site.script.post("s", PROFILE)
    await until(lambda: "retrying" in site.events)
    assert not site.script.sent("summary", "refuse")
    site.home.policy_file.write_text(ALLOW_ALL)
    assert (await site.script.answer("s")).route == "summary"


async def test_held_studies_wait_for_the_hospital(site):
    site.home.policy_file.write_text(ALLOW_ALL + '[approval]\nhold = true\ntrusted = ["tess"]')
    site.start()
    site.script.post("yes", PROFILE, title="Wanted")
    await until(lambda: any(b'"held"' in poll.body for poll in site.script.sent("poll")))
    site.script.post("no", PROFILE)
    assert (await site.script.ask("trusted", PROFILE, owner="tess")).route == "summary"
    await until(lambda: site.script.sent("poll")[-1].body.count(b'"held"') == 2)
    assert site.script.sent("poll")[-1].body.count(b'"held_for":"review"') == 2
    held = operator.held_studies(site.home.path)
    assert [(h.study, h.title, h.question) for h in held] == [
        ("yes", "Wanted", question()),
        ("no", "", question()),
    ]
    assert len(site.script.sent("summary", "refuse")) == 1

    operator.approve(site.home.path, "yes")
    await asyncio.to_thread(operator.reject, site.home.path, "no")
    assert (await site.script.answer("yes")).route == "summary"
    assert (await site.script.answer("no")).refusal.status == "declined"
    with pytest.raises(operator.NotFound):
        operator.approve(site.home.path, "no")

    site.script.post("yes", first_step(question(cohort="age > 50")), round=1)
    assert (await until(lambda: operator.held_studies(site.home.path)))[0].question.cohort == "age > 50"


async def test_held_studies_are_listed_as_they_came_though_the_first_is_slow_to_read(site):
    site.home.policy_file.write_text(ALLOW_ALL + "[approval]\nhold = true")
    site.start(READS_ONE_STUDY_SLOWLY)
    site.script.post("first", PROFILE)
    await until(lambda: "reading" in (site.folder / "stderr").read_text())
    site.script.post("second", PROFILE)
    await until(lambda: len(operator.held_studies(site.home.path)) == 2)
    assert [held.study for held in operator.held_studies(site.home.path)] == ["first", "second"]


async def test_a_new_table_is_registered_once_though_a_task_and_a_poll_both_find_it(site):
    site.start(REGISTERS_SLOWLY)
    await site.script.ask("s", PROFILE)
    site.replace_table({name: values[:-50] for name, values in patients().items()})
    await site.script.ask("t", PROFILE)
    assert len(site.script.sent("register")) == 2


async def test_a_withdrawn_site_is_silent_and_keeps_no_rows_until_it_rejoins(site):
    site.start()
    await site.script.ask("s", PROFILE)
    await asyncio.to_thread(operator.withdraw, site.home.path)
    assert site.script.log.standing("withdrawal") and not list(site.home.data.glob("*/*"))
    site.script.post("t", PROFILE)
    await asyncio.sleep(1)
    assert [call.route for call in site.script.calls if call.route != "ping"][-1] == "decisions"
    assert await asyncio.to_thread(operator.rejoin, site.home.path)
    assert (await site.script.answer("t")).route == "summary"
    assert len(site.script.sent("register")) == 2


async def test_a_stopped_site_can_withdraw(site):
    await asyncio.to_thread(operator.withdraw, site.home.path)
    assert [entry.kind for entry in site.script.decisions.values()] == ["withdrawal"]
    assert [entry.kind for entry in operator.release_log(site.home.path)] == ["withdrawal"]


async def test_a_site_that_withdraws_while_stopped_keeps_no_rows_either(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.kill()
    await asyncio.to_thread(operator.withdraw, site.home.path)
    assert not list(site.home.data.iterdir())


async def test_a_study_over_the_memory_limit_is_declined_and_the_next_is_not(site):
    site.home.policy_file.write_text(ALLOW_ALL + "[resources]\nmemory_mb = 256")
    site.start(NEVER_FINISHES_SEED_1.replace("workspace.check", "hoard = b'x' * 2**28; workspace.check"))
    assert "more memory" in (await site.script.ask("s", first_step(question(seed=1)))).refusal.reason
    assert (await site.script.ask("t", PROFILE)).route == "summary"


async def test_a_second_node_in_one_home_is_refused(site):
    site.start()
    await until(lambda: site.script.registered)
    first = site.process
    try:
        site.start()
        assert await until(site.process.poll) == 1
        assert "already running" in site.events
    finally:
        site.kill()
        site.process = first


@pytest.fixture
def port():
    with Ports() as ports:
        yield ports.claim()


async def test_registration_is_coarse_and_metrics_are_on_loopback(site, port):
    write_toml(site.home.settings_file, SiteSettings(site.home.settings().source, port))
    site.start()
    await site.script.ask("s", PROFILE)
    await until(lambda: '"event":"summary"' in site.events)
    registration = msgspec.json.decode(site.script.sent("register")[0].body, type=site_api.Registration)
    assert registration.rows == 594
    assert "patient_id" not in [column.name for column in registration.columns]
    async with aiohttp.request("GET", f"http://127.0.0.1:{port}/metrics") as response:
        assert 'fedeffect_site_events_total{event="summary"} 1.0' in await response.text()


async def test_a_site_ahead_of_its_coordinators_leaves_its_tasks_until_they_catch_up(site):
    site.script.protocol = api.PROTOCOL - 1
    site.script.post("s", PROFILE)
    site.start()
    await until(lambda: len(site.script.sent("poll")) > 5)
    assert json.loads(site.script.sent("poll")[-1].body)["protocol"] == api.PROTOCOL
    assert not site.script.sent("request", "summary", "refuse")
    site.script.protocol = api.PROTOCOL
    assert (await site.script.answer("s")).route == "summary"


async def test_a_site_with_an_empty_data_folder_waits_for_a_table_that_is_away(site):
    site.start()
    first = await site.script.ask("s", PROFILE)
    site.kill()
    shutil.rmtree(site.home.data)
    table = Path(site.home.source().path)
    away = table.rename(table.with_name("away"))
    site.script.calls.clear()
    site.start()
    await until(lambda: any(b'"trouble":"table"' in call.body for call in site.script.calls))
    away.rename(table)
    assert (await site.script.ask("t", PROFILE)).body == first.body
