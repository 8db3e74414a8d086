"""What a hospital is told of its own decisions and log, and whether it may change its mind."""

from click.testing import CliRunner

from fedeffect.cli.site import log, reject
from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from tests.site.harness import Hospital, question, until


async def test_an_approval_can_be_taken_back(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nhold = true\n')
        site.start()
        site.script.post("s", first_step(question()))
        await until(lambda: operator.held_studies(site.home.path))
        site.kill()
        operator.approve(site.home.path, "s")
        operator.reject(site.home.path, "s")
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
        assert "already left" in CliRunner().invoke(reject, ["s", "--home", str(site.home.path)]).output
