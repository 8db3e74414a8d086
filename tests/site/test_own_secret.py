"""A deployed site keys its noise with its own secret, though its policy is from before there were any."""

import shutil

import pytest

from fedeffect.planning.planner import first_step
from tests.site.harness import Hospital, question

PROFILE = first_step(question())


async def answers_of_two_machines(folder, *, share_a_secret=False, take_over=False):
    async with Hospital(folder / "first") as first, Hospital(folder / "second") as second:
        assert not first.home.policy().release.site_secret
        first.start()
        begun = await first.script.ask("s", PROFILE)
        if share_a_secret:
            shutil.copy(first.home.secret_file, second.home.secret_file)
        second.start()
        again = await second.script.ask("s", PROFILE, pin=begun.parts["pin"] if take_over else None)
        assert begun.route == again.route == "summary"
        return begun, again


async def test_someone_who_has_the_table_cannot_work_out_the_noise(tmp_path):
    begun, again = await answers_of_two_machines(tmp_path)
    assert begun.body != again.body


@pytest.mark.parametrize("share_a_secret", [False, True])
async def test_a_standby_carries_a_study_on_with_or_without_the_secret(tmp_path, share_a_secret):
    begun, again = await answers_of_two_machines(tmp_path, share_a_secret=share_a_secret, take_over=True)
    assert begun.parts["pin"] == again.parts["pin"]
    assert (begun.body == again.body) == share_a_secret


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K3: without `site_secret`, a pin is not keyed")
async def test_a_coordinator_cannot_test_a_guess_at_the_whole_table(tmp_path):
    begun, again = await answers_of_two_machines(tmp_path)
    assert begun.parts["pin"] != again.parts["pin"]
