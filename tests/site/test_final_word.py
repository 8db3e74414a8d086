"""What the hospital has last said holds at the moment of sending, and a withdrawal leaves nothing behind."""

import asyncio
import errno
import shutil
import sqlite3
import stat
import time
from types import SimpleNamespace

import msgspec
import pytest
from click.testing import CliRunner

from fedeffect.cli.site import held
from fedeffect.identity.addresses import HomeError
from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from fedeffect.site.access.policy import ColumnRules
from fedeffect.site.copies import check_folder, sweep_checks
from fedeffect.site.decisions import store
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.node import SiteNode
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.wire import site_api
from tests.site.harness import Hospital, question, until

ALLOW_ALL = '[columns]\nany = ["*"]\n'
HOLD = ALLOW_ALL + "[approval]\nhold = true\n"
PROFILE = first_step(question())
FAILS_UNTIL_GO = """
import asyncio, os
from fedeffect.wire.endpoint import Endpoint, Failed
streamed = Endpoint.streamed
async def blocked(self, route, *more):
    if route.name == "summary" and not os.path.exists(sys.argv[1] + "/go"):
        open(sys.argv[1] + "/tried", "w").close()
        raise Failed("the link is down")
    return await streamed(self, route, *more)
Endpoint.streamed = blocked
"""
SAYS_WHEN_IT_MEETS_A_LOCK = """
import fcntl
def flock(file, how, flock=fcntl.flock):
    try:
        flock(file, how | fcntl.LOCK_NB)
    except BlockingIOError:
        open(sys.argv[1] + "/met", "w").close()
        flock(file, how)
fcntl.flock = flock
"""


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


def test_a_star_under_never_denies_every_column():
    assert ColumnRules(any=("*",), outcome=("died",), never=("*",)).roles("died") == ()


@pytest.mark.parametrize("later", [ALLOW_ALL, HOLD + 'trusted = ["ann"]'])
async def test_a_rejection_outlasts_the_hold(site, later):
    site.home.policy_file.write_text(HOLD)
    site.start()
    site.script.post("s", PROFILE)
    await until(lambda: operator.held_studies(site.home.path))
    site.kill()
    await asyncio.to_thread(operator.reject, site.home.path, "s")
    site.home.policy_file.write_text(later)
    site.start()
    assert "declined it" in (await site.script.answer("s")).refusal.reason


@pytest.mark.parametrize("word", ["withdraws", "denies the outcome"])
async def test_a_summary_that_is_still_being_tried_is_recalled(site, word):
    site.start(FAILS_UNTIL_GO)
    site.script.post("s", PROFILE)
    await until((site.home.path / "tried").exists)
    if word == "withdraws":
        assert await asyncio.to_thread(operator.withdraw, site.home.path)
    else:
        site.home.policy_file.write_text(ALLOW_ALL + 'never = ["died"]')
        await asyncio.sleep(1)
    (site.home.path / "go").touch()
    await until(lambda: '"event": "summary"' in site.events.replace('":"', '": "'))
    assert not site.script.sent("summary")


async def test_once_withdraw_returns_the_node_may_be_killed(site):
    site.start()
    await site.script.ask("s", PROFILE)
    (left := site.home.data / "check-x1_y2_z3/tmpa1_b2_c3/snapshot").mkdir(parents=True)
    (left / "rows").write_text("a patient")
    assert await asyncio.to_thread(operator.withdraw, site.home.path)
    site.kill()
    assert site.script.log.standing("withdrawal")
    assert not [path for path in site.home.data.rglob("*") if path.is_file()]


async def test_withdraw_says_when_the_network_has_not_been_told(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.script.silent |= {0, 1}
    assert not await asyncio.to_thread(operator.withdraw, site.home.path)
    assert not [path for path in site.home.data.rglob("*") if path.is_file()]
    site.script.silent.clear()


async def test_a_node_that_starts_during_a_withdrawal_waits_for_the_command(site):
    """The case `node_starts_during_withdrawal`. The call is held until the node has met the lock."""
    site.script.silent |= {0, 1}
    command = asyncio.create_task(asyncio.to_thread(operator.withdraw, site.home.path))
    await until(lambda: site.records)
    site.start(SAYS_WHEN_IT_MEETS_A_LOCK)
    await until((site.home.path / "met").exists)
    site.script.silent.clear()
    assert await command
    await until(lambda: '"started"' in site.events or site.process.poll() is not None)
    assert site.process.poll() is None


async def test_a_mistake_in_the_policy_does_not_stop_a_withdrawal(site):
    site.home.policy_file.write_text("[colums]")
    assert await asyncio.to_thread(operator.withdraw, site.home.path)


async def test_a_site_rejoins_under_its_present_policy(site):
    site.start()
    await site.script.ask("s", PROFILE)
    await asyncio.to_thread(operator.withdraw, site.home.path)
    site.home.policy_file.write_text(ALLOW_ALL + 'never = ["ward"]')
    await asyncio.to_thread(operator.rejoin, site.home.path)
    (again, *_) = await until(lambda: site.script.sent("register")[1:])
    assert b"ward" not in again.body


async def test_a_killed_check_is_swept_and_a_data_folder_that_was_there_is_closed(site):
    (left := site.home.data / "check-x1_y2_z3").mkdir(parents=True)
    site.home.data.chmod(0o755)
    site.start()
    await site.script.ask("s", PROFILE)
    assert stat.S_IMODE(site.home.data.stat().st_mode) == 0o700
    await until(lambda: not left.exists())


async def test_a_held_study_shows_its_cohort_and_whether_it_is_over_budget(site):
    site.home.policy_file.write_text(ALLOW_ALL + "[approval]\nbudget = 1.5")
    site.start()
    await site.script.run("first", question(outcome="died AND n = 17"))
    site.home.policy_file.write_text(HOLD + "budget = 1.5")
    site.script.post("aimed", first_step(question(outcome="died AND n = 17", seed=1)))
    site.script.post("wide", first_step(question(cohort="age > 50")), owner="bob")
    await until(lambda: len(operator.held_studies(site.home.path)) == 2)
    assert 'cohort = "age > 50"' in CliRunner().invoke(held, ["--home", str(site.home.path)]).output
    for study in ("aimed", "wide"):  # the budget reads rows, so it judges only what has been approved
        operator.approve(site.home.path, study)
    assert (await site.script.answer("wide")).route == "summary"
    again = await until(lambda: operator.held_studies(site.home.path))
    assert {each.study: each.over_budget for each in again} == {"aimed": True}
    assert "aimed" not in {call.parts["study"] for call in site.script.sent("summary", "refuse")}


async def test_a_refusals_count_has_noise_that_only_adds_and_refusals_are_charged(site):
    site.start()
    one_arm = [first_step(question(treatment="n < 0", cohort=f"n < 330 + 0 * {k}")) for k in range(12)]
    counts = [
        (await site.script.ask(f"s{k}", step, owner=f"a{k}")).refusal.cohort_rows
        for k, step in enumerate(one_arm)
    ]
    assert min(counts) >= 330 and len(set(counts)) > 1
    for k in range(30):
        aimed = question(treatment="n < 0", cohort=f"n < 330 OR (n = 400 AND died AND n > -{k})")
        site.script.post(study := f"aimed{k}", first_step(aimed))
        await until(
            lambda study=study: (
                operator.held_studies(site.home.path) or study not in [t.study for t in site.script.tasks]
            )
        )
        if operator.held_studies(site.home.path):
            break
    assert 5 < k < 20


async def test_refusals_that_no_patient_could_have_changed_cost_nothing(site):
    site.start()
    for k in range(30):
        rare = first_step(question(cohort=f"n = 400 AND age < {200 + k}"))
        assert (await site.script.ask(f"s{k}", rare)).refusal.cohort_rows == 0


async def test_a_refusal_for_a_whole_column_is_not_charged_to_a_cohort_of_one(site):
    site.start()
    for k in range(30):
        rare = question(cohort=f"n = 400 AND age < {200 + k}", outcome="gone")
        site.script.post(study := f"s{k}", first_step(rare))
        await until(lambda: operator.held_studies(site.home.path) or not site.script.tasks)
        assert not operator.held_studies(site.home.path)
        assert "'gone'" in (await site.script.answer(study)).refusal.reason


async def test_with_a_site_secret_a_guess_at_the_table_cannot_be_tested_on_the_pin(site):
    site.start()
    plain = (await site.script.ask("s", PROFILE)).parts["pin"]
    site.home.policy_file.write_text(ALLOW_ALL + "[release]\nsite_secret = true")
    keyed = (await site.script.ask("s", PROFILE, round=1)).parts["pin"]
    assert keyed != plain
    for round, pin in enumerate((plain, keyed), start=2):
        answer = await site.script.ask("s", PROFILE, round=round, pin=pin)
        assert (answer.route, answer.parts["pin"]) == ("summary", pin)


async def test_a_log_that_has_lost_its_end_says_so(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.kill()
    site.home.log_file.write_bytes(site.home.log_file.read_bytes().splitlines(keepends=True)[0])
    with pytest.raises(operator.LogBroken, match="lost its end"):
        operator.release_log(site.home.path)
    site.start()
    await site.script.ask("t", PROFILE)
    assert [entry.kind for entry in operator.release_log(site.home.path)][:2] == ["poll", "gap"]


async def test_an_approval_does_not_cover_a_question_that_came_after_the_one_shown(site):
    site.home.policy_file.write_text(HOLD)
    site.start()
    site.script.post("s", PROFILE)
    await until(lambda: operator.held_studies(site.home.path))
    site.script.tasks = []
    site.script.post("s", first_step(question(cohort="age > 50")), round=1)
    await until(lambda: site.events.count('"held"') == 2)
    operator.approve(site.home.path, "s")
    with pytest.raises(operator.NotFound, match="another question"):
        operator.approve(site.home.path, "s")
    assert [each.question.cohort for each in operator.held_studies(site.home.path)] == ["age > 50"]
    operator.approve(site.home.path, "s")
    assert (await site.script.answer("s", round=1)).route == "summary"


async def test_a_site_that_has_run_starts_and_waits_with_a_mistake_in_its_policy(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.kill()
    site.home.policy_file.write_text("[colums]")
    site.start()
    await until(lambda: any(b'"policy"' in call.body for call in site.script.sent("poll")))
    site.home.policy_file.write_text(ALLOW_ALL)
    assert (await site.script.ask("t", PROFILE)).route == "summary"


async def test_a_damaged_record_does_not_stop_a_withdrawal(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.kill()
    for file in site.home.record_folder.glob("site.sqlite*"):
        file.write_bytes(b"damaged" * 4096)
    assert await asyncio.to_thread(operator.withdraw, site.home.path)
    assert site.script.log.standing("withdrawal") and not list(site.home.data.iterdir())


async def test_a_withdrawal_deletes_only_the_sites_own_copies_wherever_they_are_linked(site, tmp_path):
    site.home.data.mkdir(exist_ok=True)
    (own := site.home.data / "admissions.parquet").write_text("the hospital's only extract")
    for folder in (site.home.snapshots_folder, site.home.work_folder):
        (disk := tmp_path / "large" / folder.name).mkdir(parents=True)
        folder.symlink_to(disk)
    site.start()
    await site.script.ask("s", PROFILE)
    assert await asyncio.to_thread(operator.withdraw, site.home.path)
    assert [path for top in (site.home.data, disk.parent) for path in top.rglob("*") if path.is_file()] == [
        own
    ]


async def test_a_hospital_can_withdraw_when_its_copies_fill_the_disk(site, monkeypatch):
    site.start()
    await site.script.ask("s", PROFILE)
    site.kill()
    real = store.write_file

    def write_file(path, content):
        if any(site.home.snapshots_folder.glob("*")):
            raise OSError(errno.ENOSPC, "No space left on device")
        real(path, content)

    monkeypatch.setattr(store, "write_file", write_file)
    assert await asyncio.to_thread(operator.withdraw, site.home.path)
    assert site.script.log.standing("withdrawal") and store.DecisionStore(site.home).is_withdrawn()


def test_a_decision_that_cannot_be_stored_says_why(site, monkeypatch):
    def full(*_):
        raise sqlite3.OperationalError("database or disk is full")

    monkeypatch.setattr(operator.Approvals, "decide", full)
    with pytest.raises(HomeError, match="disk is full"):
        operator.reject(site.home.path, "s")


async def test_a_hospitals_own_files_are_not_taken_for_a_checks(site):
    (site.home.data / "check-ups").mkdir(parents=True)
    (site.home.data / "check-list.txt").touch()
    assert await asyncio.to_thread(operator.withdraw, site.home.path)
    assert {path.name for path in site.home.data.iterdir()} == {"check-ups", "check-list.txt"}


def test_a_dated_folder_of_the_hospitals_stays_and_a_finished_checks_copy_goes(site):
    with check_folder(site.home) as scratch:
        Snapshots(scratch, site.home.source()).current()
        shutil.copytree(scratch, left := site.home.data / "check-x1_y2_z3")
    (own := site.home.data / "check-20240131").mkdir()
    (own / "extract.csv").write_text("the only copy")
    sweep_checks(site.home)
    assert (own / "extract.csv").exists() and not left.exists()


@pytest.mark.parametrize("passes", range(4))
async def test_a_signal_to_stop_is_not_lost_just_as_the_node_is_told_to_tidy(passes):
    worker = SimpleNamespace(call=lambda _: asyncio.Event().wait())
    node = SimpleNamespace(_must_tidy=asyncio.Event(), _finished=set(), _worker=worker)
    tidying = asyncio.create_task(SiteNode._tidy(node))
    await asyncio.sleep(0.01)
    node._must_tidy.set()
    for _ in range(passes):
        await asyncio.sleep(0)
    tidying.cancel()
    await asyncio.wait([tidying], timeout=1)
    assert tidying.cancelled()


async def test_a_running_site_asks_for_the_latest_policy_before_it_registers_its_own(site):
    site.start()
    await site.script.ask("s", PROFILE)
    site.script.calls.clear()
    site.home.policy_file.write_text(ALLOW_ALL + 'never = ["ward"]')
    await until(lambda: site.script.sent("register"))
    assert site.script.sent("decisions", "register")[0].route == "decisions"


@pytest.mark.parametrize("learns", ["at a restart", "after standing by", "after a turn that it missed"])
async def test_a_study_is_charged_if_another_copy_of_the_site_gave_its_estimate(site, learns):
    """This copy answered only its first round. The other's study may still be pending."""
    site.home.policy_file.write_text(ALLOW_ALL + "[approval]\nbudget = 1.5")
    site.start()
    await site.script.ask("first", first_step(aimed := question(outcome="died AND n = 17")))
    study = site_api.AnsweredStudy(
        study="first",
        analyst="ann",
        definition=msgspec.to_builtins(aimed),
        submitted=time.time(),
        answer="estimate",
    )
    site.script.received = site_api.Received(studies=(study,))
    if learns == "at a restart":
        site.kill()
        site.start()
    elif learns == "after standing by":
        vars(site.script).update(node="other", turn=2, is_taken=True)
        await until(lambda: '"standby"' in site.events)
        vars(site.script).update(is_taken=False, node="gone", turn=3)
    else:
        site.script.turn += 2
    polls = len(site.script.sent("poll"))
    await until(lambda: len(site.script.sent("poll")) > polls + 5)
    site.script.post("second", first_step(question(outcome="died AND n = 17", seed=1)))
    await until(lambda: operator.held_studies(site.home.path) or not site.script.tasks)
    assert operator.held_studies(site.home.path)


async def test_a_site_asks_nothing_about_a_study_whose_estimate_it_gave(site):
    site.start()
    await site.script.run("s", question())
    site.script.calls.clear()
    site.script.finished = {"s"}
    await until(lambda: len(site.script.sent("poll")) > 5)
    assert not site.script.sent("enquire")


async def test_a_standby_neither_registers_nor_answers_until_it_has_the_lease(site):
    site.home.policy_file.write_text(HOLD)
    vars(site.script).update(node="other", turn=1, is_taken=True)
    site.script.post("s", PROFILE)
    site.start()
    await until(lambda: len(site.script.sent("poll")) > 5)
    assert not (site.script.sent("register", "summary", "refuse") or operator.held_studies(site.home.path))
    site.home.policy_file.write_text(ALLOW_ALL)
    DecisionStore(site.home).accept_policy()
    vars(site.script).update(is_taken=False, told={"vacant": True})
    await until(lambda: site.script.turn == 2)
    site.script.told = {}
    assert (await site.script.answer("s")).parts["lease"] == str(site.script.lease)
