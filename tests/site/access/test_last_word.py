"""Which of a site's policies the network keeps as its latest."""

import os
import shutil
import time

import pytest

from fedeffect.site.access.last_word import LastWord
from fedeffect.site.home import SiteHome

OPEN = '[columns]\nany = ["*"]\n'


@pytest.fixture
def home(tmp_path):
    (home := SiteHome(tmp_path / "site")).keys.mkdir(parents=True)
    home.pin_secret()
    return home


def started(home, latest, policy=None):
    """What a node registers when it starts."""
    if policy:
        home.policy_file.write_text(policy)
    (word := LastWord(home)).catch_up(latest)
    return word.sealed(home.policy())


def copy(home, name):
    return SiteHome(shutil.copytree(home.path, home.path.with_name(name)))


def test_a_policy_with_no_limit_on_the_budget_outlasts_restarts(home):
    other = copy(home, "other")
    first = started(home, None, OPEN + "[approval]\nbudget = inf")
    assert started(home, first) == first
    assert started(other, first, OPEN).number >= first.number


def test_a_restriction_that_is_written_on_a_restored_machine_is_kept(home):
    first = started(home, None, OPEN)
    restored, older = copy(home, "restored"), copy(home, "older")
    second = started(home, first, OPEN + 'never = ["ward"]')
    third = started(restored, second, OPEN + 'never = ["ward", "hiv"]')
    started(older, third)
    assert not older.policy().columns.roles("hiv")


def test_a_standby_whose_policy_was_not_touched_does_not_undo_a_relaxing(home):
    first = started(home, None, OPEN + 'never = ["ward"]')
    standby = copy(home, "standby")
    second = started(home, first, OPEN)
    assert started(standby, second) == second


def test_a_standby_that_never_ran_does_not_undo_a_relaxing(home):
    home.policy_file.write_text(strict := OPEN + 'never = ["ward"]')
    os.utime(home.policy_file, (0, time.time() - 60))
    standby, reverted = copy(home, "standby"), copy(home, "reverted")
    second = started(home, started(home, None), OPEN)
    assert started(standby, second) == second
    reverted.policy_file.write_text(strict)
    os.utime(reverted.policy_file, (0, time.time() + 60))
    assert started(reverted, second).number > second.number


def test_a_restriction_that_was_prepared_long_ago_on_a_new_machine_is_kept(home):
    (new := copy(home, "new")).policy_file.write_text(OPEN + 'never = ["hiv"]')
    os.utime(new.policy_file, (0, time.time() - 60))
    second = started(home, started(home, None, OPEN + 'never = ["ward"]'), OPEN)
    started(home, started(new, second))
    assert not home.policy().columns.roles("hiv")


@pytest.mark.parametrize("changes", [1, 3])
def test_a_restriction_that_the_network_dropped_for_anothers_is_sealed_again(home, changes):
    latest = started(home, None, OPEN)
    started(standby := copy(home, "standby"), latest, OPEN + 'never = ["hiv"]')
    for change in range(changes):
        latest = started(home, latest, OPEN + f'never = ["ward{change}"]')
    started(home, started(standby, latest))
    assert not home.policy().columns.roles("hiv")


def test_a_standby_that_is_many_changes_behind_does_not_undo_a_relaxing(home):
    latest = started(home, None, OPEN + 'never = ["ward"]')
    standby = copy(home, "standby")
    for change in range(30):
        latest = started(home, latest, OPEN + f'never = ["hiv{change}"]')
    assert started(standby, latest) == latest
