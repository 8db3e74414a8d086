"""What real policy files do to the policy in force, on their own machine and on a standby."""

import json
import os
import random
import shutil
import time

import pytest

from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.site.access.policy import (
    POLICY_TEMPLATE,
    Approval,
    ColumnRules,
    OmopRules,
    Policy,
    PolicyError,
    Release,
)
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from fedeffect.wire.decisions import Exchanged
from tests.simulation.decision_scenario import denied_by
from tests.site.decisions.test_local_log import POLICIES, entered

TYPO = '[columns]\nany = ["*"]\nnever = "hiv"\n'


def barring(*columns):
    return f'[columns]\nany = ["*"]\nnever = {list(columns)}\n'


class Machine:
    def __init__(self, authority, path):
        self.home = SiteHome(authority.enrol(path, Identity("site", "county")).path)
        self.home.secret_file.write_bytes(b"the secret of both machines")
        self.store, self.file = DecisionStore(self.home), self.home.policy_file

    def saves(self, text, hours_ahead=0):
        self.file.write_text(text)
        if hours_ahead:
            os.utime(self.file, (time.time() + 3600 * hours_ahead,) * 2)
        self.store.enter_policy()

    def copy(self, name="saved"):
        return shutil.copy2(self.file, self.home.path / name)

    def gets_back(self, copy):
        shutil.copy2(copy, self.file)
        self.store.enter_policy()

    def answers_after(self, *others):
        """The columns that it bars."""
        for other in others:
            self.store.learn(Exchanged(entries=other.store.read().entries))
        self.store.note_policies()
        return denied_by(self.store.policy())


@pytest.fixture
def machines(tmp_path):
    authority = Authority.create(tmp_path / "authority", Network("test", (Replica("c1", "one.example"),)))
    return Machine(authority, tmp_path / "main"), Machine(authority, tmp_path / "standby")


def test_a_stricter_file_binds_the_standby_each_time_that_it_is_put_back(machines):
    main, standby = machines
    main.saves(barring("hiv"))
    strict = main.copy()
    standby.saves(barring())
    for _ in range(3):
        main.saves(barring())
        main.store.accept_policy()
        assert standby.answers_after(main) == set()
        main.gets_back(strict)
        assert standby.answers_after(main) == {"hiv"}


def test_a_policy_file_that_is_a_link_stays_one_when_its_target_is_rolled_back(machines, tmp_path):
    main, _ = machines
    main.file.symlink_to(managed := tmp_path / "managed.toml")
    main.saves(barring())
    first = main.copy()
    main.saves(barring("ward"))
    main.gets_back(first)
    assert main.answers_after() == {"ward"} and managed.read_text() == barring()
    managed.write_text(barring("hiv"))
    main.store.enter_policy()
    assert main.answers_after() == {"ward", "hiv"}


@pytest.mark.parametrize("bar_ahead", [-1, 0, 1])
@pytest.mark.parametrize("first_ahead", [-2, 0, 2])
def test_a_file_that_is_put_back_lifts_no_bar_however_either_is_dated(machines, first_ahead, bar_ahead):
    main, _ = machines
    main.saves(barring(), first_ahead)
    first = main.copy()
    main.saves(barring("hiv"), bar_ahead)
    main.gets_back(first)
    assert main.answers_after() == {"hiv"}
    main.store.accept_policy()
    assert main.answers_after() == set()


@pytest.mark.parametrize("bar_ahead", [-1, 0, 1])
@pytest.mark.parametrize("edits", [(), ("ward",)])
def test_an_old_file_with_a_new_date_lifts_no_bar_until_it_is_accepted(machines, edits, bar_ahead):
    main, _ = machines
    main.saves(barring())
    main.saves(barring("hiv"), bar_ahead)
    main.saves(barring(*edits))
    assert main.answers_after() == {"hiv", *edits}
    main.store.accept_policy()
    assert main.answers_after() == {*edits}


def test_nor_does_it_under_a_new_secret(machines):
    main, _ = machines
    main.saves(barring())
    main.saves(barring("hiv"))
    main.home.secret_file.unlink()
    main.store.enter_policy()
    main.saves(barring())
    assert main.answers_after() == {"hiv"}


def test_nor_a_bar_that_no_list_needed_yet(machines):
    main, _ = machines
    for text in (first := '[columns]\nany = ["age"]\n', first + 'never = ["hiv"]', first, barring()):
        main.saves(text)
    assert "hiv" in main.answers_after()


def test_nor_does_a_draft_that_has_its_date_though_no_node_has_read_it(machines):
    main, _ = machines
    main.saves(barring("hiv"))
    main.saves(barring(), hours_ahead=-1)
    main.saves(barring("ward"))
    assert main.answers_after() == {"hiv", "ward"}


def test_a_first_policy_needs_only_an_edit_and_any_loosening_a_command(machines):
    main, _ = machines
    for text in (POLICY_TEMPLATE, '[columns]\nany = ["age"]'):
        main.saves(text)
        assert (first := main.store.policy()) == main.home.policy()
    main.saves(barring("hiv") + "[approval]\nbudget = 9")
    assert main.store.policy().is_within(first)
    main.store.accept_policy()
    assert main.store.policy() == main.home.policy()


def test_a_standby_that_is_started_as_it_was_enrolled_takes_nothing_away(machines):
    main, standby = machines
    main.saves(barring("hiv"))
    for text in (POLICY_TEMPLATE, barring("hiv")):
        standby.saves(text)
        assert main.answers_after(standby) == {"hiv"}
    assert standby.answers_after(main) == {"hiv"}


@pytest.mark.parametrize("copied", [["policy.toml"], ["policy.toml", "decisions.json"]])
@pytest.mark.parametrize("order", [1, -1])
def test_a_bar_that_both_files_have_holds_on_the_machine_whose_file_drops_it(machines, copied, order):
    main, standby = machines
    main.saves(barring("hiv"))
    for name in copied:
        shutil.copy2(main.home.path / name, standby.home.path)
    standby.store.enter_policy()
    first, second = machines[::order]
    first.answers_after(second)
    first.saves(barring())
    assert first.answers_after() == second.answers_after(first) == {"hiv"}
    second.saves(barring())
    second.store.accept_policy()
    assert first.answers_after(second) == second.answers_after() == set()


def test_a_copy_of_a_home_does_not_end_the_mistake_of_the_original(machines):
    main, standby = machines
    main.saves(barring())
    main.saves(TYPO)
    shutil.copy2(main.home.decisions_file, standby.home.path)
    standby.saves(barring())
    standby.store.claim_mistakes()
    standby.store.enter_policy()
    with pytest.raises(PolicyError, match="could not read"):
        standby.answers_after()


def test_a_mended_file_can_be_accepted_before_any_node_has_read_it(machines):
    main, _ = machines
    for text in (barring(), barring("hiv"), TYPO):
        main.saves(text)
    main.file.write_text(barring("ward"))
    main.store.accept_policy()
    assert main.answers_after() == {"ward"}


def test_a_draft_with_a_new_date_lifts_no_bar_that_every_earlier_policy_had(machines):
    main, _ = machines
    main.saves(barring("hiv"))
    main.saves(barring(), hours_ahead=1)
    assert main.answers_after() == {"hiv"}
    main.store.accept_policy()
    assert main.answers_after() == set()


def test_an_edit_leaves_the_bars_of_another_file_to_its_machine(machines):
    main, standby = machines
    standby.saves(barring("ward"))
    main.saves(barring("ward", "hiv"))
    assert standby.answers_after(main) == {"ward", "hiv"}
    standby.saves(barring())
    assert standby.answers_after() == {"ward", "hiv"}
    main.store.learn(Exchanged(entries=standby.store.read().entries))
    main.saves(barring())
    main.store.accept_policy()
    assert standby.answers_after(main) == set()


def test_a_machine_lifts_its_own_bar_though_it_was_off_while_the_other_lifted_part_of_its_policy(machines):
    main, standby = machines
    standby.saves(barring("ward"))
    main.saves(barring("ward", "hiv"))
    standby.answers_after(main)
    for each in machines:
        each.saves(barring())
    main.answers_after(standby)
    main.store.accept_policy()
    assert standby.answers_after(main) == main.answers_after(standby) == set()


def test_an_edit_lifts_no_bar_that_another_machine_added_while_both_barred_everything(machines):
    main, standby = machines
    main.saves(barring("*"))
    standby.saves(barring("*", "hiv"))
    main.answers_after(standby)
    main.saves(barring())
    assert "hiv" in main.answers_after()
    standby.saves(barring("hiv"))
    standby.answers_after(main)
    standby.store.accept_policy()
    assert main.answers_after(standby) == {"hiv"}


def test_closing_every_column_for_a_while_lifts_no_bar_that_the_file_lacked(machines):
    main, standby = machines
    standby.saves(barring())
    main.saves(barring("hiv"))
    standby.answers_after(main)
    standby.saves(barring("*"))
    standby.saves(barring())
    assert standby.answers_after() == {"hiv", "ward", "postcode"}


@pytest.mark.parametrize("meanwhile", [barring("*"), '[columns]\nany = ["age"]'])
def test_an_edit_lifts_no_bar_that_another_machine_added_while_the_file_allowed_less(machines, meanwhile):
    main, standby = machines
    main.saves(meanwhile)
    standby.saves(barring("hiv"))
    main.answers_after(standby)
    main.saves(barring())
    assert "hiv" in main.answers_after()


@pytest.mark.parametrize("remedy", ["mend", "resume"])
def test_a_mistyped_policy_stops_every_machine_until_it_is_mended_or_a_person_resumes(machines, remedy):
    main, standby = machines
    standby.saves(barring("ward"))
    main.saves(barring("ward", "postcode"))
    main.saves(TYPO)
    for text in (barring("ward"), barring()):
        standby.saves(text)
        with pytest.raises(PolicyError, match="site policy --resume"):
            standby.answers_after(main)
        standby.store.claim_mistakes()
    with pytest.raises(PolicyError):
        standby.store.accept_policy()
    if remedy == "mend":
        main.store.learn(Exchanged(entries=standby.store.read().entries))
        main.saves(barring("hiv"))
    else:
        standby.store.end_mistakes()
    assert standby.answers_after(main) == {"ward", "postcode"} | ({"hiv"} if remedy == "mend" else set())


def test_a_bar_that_only_the_log_holds_outlasts_a_new_secret(machines):
    main, standby = machines
    standby.saves(barring("ward"))
    main.saves(barring("hiv"))
    standby.answers_after(main)
    standby.home.secret_file.unlink()
    standby.store.enter_policy()
    assert standby.answers_after() == {"ward", "hiv"}
    standby.saves(barring())
    assert standby.answers_after() == {"ward", "hiv"}


@pytest.mark.parametrize("hours_ahead", [-1, 0])
def test_a_file_that_is_put_back_during_an_upgrade_lifts_no_bar(machines, hours_ahead):
    main, _ = machines
    main.saves(barring())
    main.saves(barring("hiv"))
    local_log = json.loads(main.home.decisions_file.read_text())
    main.home.decisions_file.write_text(
        json.dumps({k: local_log[k] for k in ("entries", "policy", "applied")})
    )
    main.saves(barring(), hours_ahead)
    assert main.answers_after() == {"hiv"}


def any_policy(draw):
    def some(*values):
        return tuple(value for value in values if draw.random() < 0.4)

    flag, size = lambda: draw.random() < 0.5, lambda: draw.choice([11, 20, 50])
    return Policy(
        Release(size(), size(), size(), flag(), flag()),
        ColumnRules(any=some("*", "a"), cohort=some("*", "a", "b"), outcome=some("b"), never=some("b")),
        Approval(flag(), some("ann", "bob"), size()),
        omop=OmopRules(draw.choice([None, some("drug", "visit")]), some(1, 2)),
    )


def test_no_earlier_file_lifts_any_restriction_of_the_last():
    draw = random.Random(0)
    for _ in range(200):
        local_log, files = LocalLog(), [any_policy(draw) for _ in range(3)]
        for file in [*files, old := draw.choice([*files, any_policy(draw)])]:
            local_log = entered(local_log, file)
        assert POLICIES.in_force(local_log, old).is_within(files[-1])
