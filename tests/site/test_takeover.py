"""What a machine knows as the lease passes between it and another."""

import pytest

from fedeffect.site import operator
from fedeffect.site.decisions.keys import Seal
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.wire import site_api
from fedeffect.wire.decisions import place_of
from tests.site.harness import Hospital, until
from tests.site.test_faults import FULL_WHILE_TOLD, last_trouble
from tests.site.test_final_word import HOLD
from tests.site.test_node import PROFILE


async def test_a_machine_logs_an_answer_that_was_counted_after_it_took_over(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text(HOLD)
        site.script.post("s", PROFILE)
        site.start()
        await until(lambda: operator.held_studies(site.home.path))
        answer = site_api.ReceivedAnswer(study="s", round=0, analyst="ann", summary="0" * 64, note="profile")
        site.script.received, site.script.tasks = site_api.Received(answers=(answer,)), []
        await until(lambda: "record_lost" in site.events)
        assert [e.study for e in operator.release_log(site.home.path) if e.recovered] == ["s"]


async def test_no_study_is_approved_on_a_machine_whose_clone_has_taken_the_lease(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text(HOLD)
        site.script.post("s", PROFILE)
        site.start()
        await until(lambda: operator.held_studies(site.home.path))
        vars(site.script).update(node=f"{place_of(site.script.node)}.clone", turn=2, is_taken=True)
        await until(lambda: '"standby"' in site.events)
        with pytest.raises(operator.NotFound, match="Another of this hospital's machines"):
            operator.approve(site.home.path, "s")


@pytest.mark.parametrize("place", ["log.ReleaseLog._write", "store.DecisionStore._write"])
async def test_a_bar_that_is_saved_while_the_record_has_no_room_reaches_the_network(tmp_path, place):
    def is_paused():
        return any(each.name.startswith("mistake/") for each in site.script.log.standing("policy"))

    async with Hospital(tmp_path) as site:
        site.start("import fedeffect.site.decisions.store as store" + FULL_WHILE_TOLD.format(place=place))
        await site.script.ask("s", PROFILE)
        for barred in (["ward"], ["ward", "hiv"]):
            (site.home.path / "full").touch()
            site.home.policy_file.write_text(f'[columns]\nany = ["*"]\nnever = {barred}')
            await until(lambda: last_trouble(site) == "disk_full")
            polls = len(site.script.sent("poll"))
            await until(lambda polls=polls: len(site.script.sent("poll")) > polls + 3)
            assert is_paused()
            (site.home.path / "full").unlink()
            await until(lambda: not (is_paused() or last_trouble(site)))
            (entry,) = site.script.log.standing("policy")
            assert [*Seal(site.home.pin_secret()).opened(entry).columns.never] == barred


NO_ROOM_TO_START = """
import fedeffect.identity.full_disk as full_disk
full_disk._is_full = lambda home: (home.path / "full").exists()
"""


@pytest.mark.parametrize("place", ["log.ReleaseLog._write", "log.ReleaseLog.__init__"])
async def test_a_bar_reaches_the_network_from_a_node_that_starts_with_no_room(tmp_path, place):
    def is_paused():
        return any(each.name.startswith("mistake/") for each in site.script.log.standing("policy"))

    async with Hospital(tmp_path) as site:
        site.start()
        await site.script.ask("s", PROFILE)
        site.kill()
        (site.home.path / "full").touch()
        site.home.policy_file.write_text('[columns]\nany = ["*"]\nnever = ["ward"]')
        site.start(NO_ROOM_TO_START + FULL_WHILE_TOLD.format(place=place))
        await until(is_paused)
        (site.home.path / "full").unlink()
        await until(lambda: not is_paused())
        (entry,) = site.script.log.standing("policy")
        assert Seal(site.home.pin_secret()).opened(entry).columns.never == ("ward",)


async def test_a_full_disk_alone_leaves_a_standby_free_to_answer(tmp_path):
    async with Hospital(tmp_path) as site:
        site.start(FULL_WHILE_TOLD.format(place="log.ReleaseLog._write"))
        await site.script.ask("s", PROFILE)
        (site.home.path / "full").touch()
        before = site.script.log.digest
        site.script.post("t", PROFILE)
        await until(lambda: last_trouble(site) == "disk_full")
        assert site.script.log.digest == before


async def test_a_machine_resumes_once_its_mistyped_policy_is_rolled_back_with_its_local_log(tmp_path):
    async with Hospital(tmp_path) as site:
        site.start()
        await site.script.ask("s", PROFILE)
        copies = {file: file.read_bytes() for file in (site.home.policy_file, site.home.decisions_file)}
        before = site.script.log.digest
        site.home.policy_file.write_text("[colums]")
        await until(lambda: site.script.log.digest != before)
        site.kill()
        for file, content in copies.items():
            file.write_bytes(content)
        site.start()
        assert (await site.script.ask("t", PROFILE)).route == "summary"


async def test_a_standby_that_has_never_answered_keeps_the_logs_bar_under_a_new_secret(tmp_path):
    async with Hospital(tmp_path) as site:
        store, loose = DecisionStore(site.home), site.home.policy_file.read_bytes()
        site.home.policy_file.write_text('[columns]\nany = ["*"]\nnever = ["ward"]')
        site.script.decisions = dict(store.enter_policy().log.entries)
        site.home.decisions_file.unlink()
        site.home.policy_file.write_bytes(loose)
        vars(site.script).update(node="other", turn=1, is_taken=True)
        site.start()
        await until(lambda: site.script.sent("poll"))
        site.kill()
        site.home.secret_file.unlink()
        store.enter_policy()
        assert not store.policy().columns.roles("ward")
