"""A disk that is behind the network takes on what the hospital has since denied, and nothing else."""

import shutil

import numpy as np
import pytest

from fedeffect.site.access.last_word import LastWord
from fedeffect.site.access.policy import ROLES, Approval, ColumnRules, Policy, Release, write_policy
from fedeffect.site.home import SiteHome

OPEN = Policy(columns=ColumnRules(any=("*",)), approval=Approval(trusted=("ann",)))
STRICT = Policy(Release(min_cell=20, mu=0.5), ColumnRules(any=("*",), never=("hiv",)), Approval(hold=True))


@pytest.fixture
def home(tmp_path):
    (tmp_path / "home" / "keys").mkdir(parents=True)
    return SiteHome(tmp_path / "home")


def register(home, policy):
    write_policy(home.policy_file, policy)
    return LastWord(home).sealed(policy)


def copy_of(home):
    return SiteHome(shutil.copytree(home.path, home.path.with_name("copy")))


@pytest.mark.parametrize(("old", "new"), [(OPEN, STRICT), (STRICT, OPEN)])
def test_an_old_disk_is_only_made_stricter_and_does_not_overrule_the_latest(home, old, new):
    register(home, old)
    copy, latest = copy_of(home), register(home, new)
    assert LastWord(copy).catch_up(latest) == (new == STRICT)
    assert copy.policy() == STRICT
    assert LastWord(copy).sealed(STRICT) == latest
    assert b"hiv" not in latest.content


def test_a_hospital_may_go_back_to_an_earlier_policy(home):
    first, second = register(home, STRICT), register(home, Policy())
    write_policy(home.policy_file, OPEN)
    assert not any(map(LastWord(home).catch_up, (first, second)))
    assert LastWord(home).sealed(home.policy()).number == 3


def test_machines_with_different_secrets_keep_their_policies_and_do_not_outbid_each_other(home):
    copy, latest = copy_of(home), register(home, STRICT)
    write_policy(copy.policy_file, OPEN)
    assert not LastWord(copy).catch_up(latest)
    assert not LastWord(home).catch_up(theirs := LastWord(copy).sealed(OPEN))
    assert (theirs.number, LastWord(home).sealed(STRICT)) == (latest.number, latest)


def test_two_sets_of_rules_together_allow_just_what_both_do():
    random = np.random.default_rng(0)

    def rules():
        keys = ("any", "never", *ROLES[:3])
        return ColumnRules(**{key: tuple(name for name in "abc*" if random.random() < 0.25) for key in keys})

    for one, other in ((rules(), rules()) for _ in range(300)):
        for name in "abcd":
            assert {*one.within(other).roles(name)} == {*one.roles(name)} & {*other.roles(name)}
