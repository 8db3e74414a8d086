"""What a hospital is told of its own decisions and log, and whether it may change its mind."""

import asyncio
import fcntl
import shutil
import sqlite3
from contextlib import closing
from unittest.mock import patch

import msgspec
import pytest
from click.testing import CliRunner

from fedeffect.cli.site import held, log, reject
from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from fedeffect.study.model import Question
from fedeffect.wire.committee import Committee
from tests.site.harness import Hospital, question, until


async def rejected(site, study):
    return await asyncio.to_thread(CliRunner().invoke, reject, [study, "--home", str(site.home.path)])


async def test_an_approval_can_be_taken_back(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nhold = true\n')
        site.start()
        site.script.post("s", first_step(question()))
        await until(lambda: operator.held_studies(site.home.path))
        site.kill()
        await asyncio.to_thread(operator.approve, site.home.path, "s")
        await asyncio.to_thread(operator.reject, site.home.path, "s")
        site.start()
        assert (await site.script.answer("s")).refusal.status == "declined"


async def test_the_log_of_one_study_says_that_lines_were_lost(tmp_path):
    async with Hospital(tmp_path) as site:
        site.start()
        await site.script.ask("s", first_step(question()))
        site.kill()
        site.home.log_file.write_bytes(site.home.log_file.read_bytes().splitlines(keepends=True)[0])
        site.start()
        await until(lambda: b'"gap"' in site.home.log_file.read_bytes())
        await until(lambda: site.events.count('"started"') == 2)  # the database notes the gap after the log
        site.kill()
        assert (
            "not complete" in CliRunner().invoke(log, ["--home", str(site.home.path), "--study", "s"]).output
        )


async def test_a_rejection_says_if_summaries_have_already_left(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nhold = true\n')
        site.start()
        site.script.post("s", first_step(question()))
        await until(lambda: operator.held_studies(site.home.path))
        operator.approve(site.home.path, "s")
        await site.script.answer("s")
        assert "already left" in (await rejected(site, "s")).output


@pytest.mark.parametrize("where", ["here", "on a standby"])
async def test_a_study_that_was_never_held_is_stopped_by_a_rejection_on_any_machine(tmp_path, where):
    async with Hospital(tmp_path) as site:
        site.start()
        assert (await site.script.ask("s", first_step(question()))).route == "summary"
        home = site.home.path
        if where != "here":
            site.kill()
            home = shutil.copytree(home, tmp_path / "standby")
            site.start()
        assert await asyncio.to_thread(operator.reject, home, "s")
        assert site.script.log.rejected == {"s"}
        assert "declined it" in (await site.script.ask("s", first_step(question()), 1)).refusal.reason


async def test_a_mistyped_rejection_does_not_pass_for_the_one_that_was_meant(tmp_path):
    async with Hospital(tmp_path) as site:
        done = await rejected(site, "typo")
        assert done.exit_code == 2 and "check the id" in done.output


async def test_an_earlier_releases_rejection_enters_the_log(tmp_path):
    async with Hospital(tmp_path) as site:
        with operator._database(site.home.path) as database:
            database.change("INSERT INTO approvals VALUES ('s', '', 'ann', '', '', 'rejected')")
        site.start()
        assert await until(lambda: site.script.log.rejected) == {"s"}


async def test_a_machine_that_no_longer_answers_takes_no_approval(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nhold = true\n')
        site.start()
        site.script.post("s", first_step(question()))
        await until(lambda: operator.held_studies(site.home.path))
        site.kill()
        site.script.node = "elsewhere.1"
        with pytest.raises(operator.NotFound, match="Another of this hospital's machines"):
            await asyncio.to_thread(operator.approve, site.home.path, "s")


def test_a_held_study_is_shown_whatever_it_leaves_unset(tmp_path, monkeypatch):
    follow_up = {"time": "days", "horizon": 90, "on_treatment": {"stop": "stopped"}}
    asked = msgspec.to_builtins(question()) | {"outcome_type": "survival", "follow_up": follow_up}
    study = operator.HeldStudy("s", "ann", "", "today", msgspec.convert(asked, Question))
    monkeypatch.setattr(operator, "waiting", lambda _: ([study], []))
    (tmp_path / "policy.toml").touch()
    assert 'stop = "stopped"' in CliRunner().invoke(held, ["--home", str(tmp_path)]).output


WAITS_TO_SEAL = """
from fedeffect.site.tasks.scheduler import Scheduler
update = Scheduler.update
def waiting(self, *told):
    update(self, *told)
    for job in self.jobs.values():
        job.state = "waits_to_seal"
Scheduler.update = waiting
"""


async def test_a_study_that_waits_until_the_site_may_seal_is_named(tmp_path):
    async with Hospital(tmp_path) as site:
        site.start(WAITS_TO_SEAL)
        site.script.post("small", first_step(question()))
        await until(lambda: operator.waiting_to_seal(site.home.path))
        said = CliRunner().invoke(held, ["--home", str(site.home.path)]).output
        assert "small" in said and "seal" in said


async def test_it_is_named_between_two_rounds_too_and_no_longer_once_it_has_ended(tmp_path):
    async with Hospital(tmp_path) as site:
        site.start(WAITS_TO_SEAL)
        site.script.post("small", first_step(question()))
        await until(lambda: operator.waiting_to_seal(site.home.path))
        site.script.tasks, polls = [], len(site.script.sent("poll"))
        await until(lambda: len(site.script.sent("poll")) > polls + 2)
        assert operator.waiting_to_seal(site.home.path) == ["small"]
        site.script.finished.add("small")
        await until(lambda: not operator.waiting_to_seal(site.home.path))


async def test_an_acceptance_on_a_stopped_standby_ends_the_one_that_it_had_not_seen(tmp_path, monkeypatch):
    monkeypatch.setattr(operator.Coordinators, "_fault", lambda *_: None)
    async with Hospital(tmp_path) as site:
        standby = shutil.copytree(site.home.path, tmp_path / "standby")
        for home in (site.home.path, standby):
            assert await asyncio.to_thread(operator.accept_coordinators, home, Committee(), [])
        assert len(site.script.log.entries) == 2 and len(site.script.log.standing("seating")) == 1


async def test_commands_leave_files_that_a_running_node_of_the_last_release_can_go_on_with(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.make_folders()
        with (site.home.record_folder / "lock").open("w") as node, patch.object(operator, "_ASKING_S", 0.1):
            fcntl.flock(node, fcntl.LOCK_EX)
            operator.reject(site.home.path, "s")
            with closing(sqlite3.connect(site.home.database_file)) as database, database:
                database.execute("INSERT INTO pins VALUES ('s', 'v')")
        assert operator.held_studies(site.home.path) == []
        (entry,) = msgspec.json.decode(site.home.decisions_file.read_bytes())["entries"]
        assert entry["kind"] in ("withdrawal", "rejoining", "policy", "seating", "removal", "return", "doubt")


async def test_a_command_that_sees_another_host_name_knows_its_own_node(tmp_path, monkeypatch):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nhold = true\n')
        site.start()
        site.script.post("s", first_step(question()))
        await until(lambda: operator.held_studies(site.home.path))
        monkeypatch.setattr("socket.gethostname", lambda: "renamed")
        await asyncio.to_thread(operator.approve, site.home.path, "s")
        assert not operator.held_studies(site.home.path)


async def test_a_standby_does_not_report_a_rejection_as_whole(tmp_path):
    async with Hospital(tmp_path) as site:
        site.script.node, site.script.is_taken = "another.1", True
        result = await rejected(site, "s")
        assert result.exit_code == 1 and "cannot tell" in result.output
        assert site.script.log.rejected == {"s"}


async def test_rejoining_on_a_stopped_machine_gives_the_network_its_edited_policy(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\nnever = ["ward"]\n')
        assert await asyncio.to_thread(operator.rejoin, site.home.path)
        assert site.script.log.standing("policy")
