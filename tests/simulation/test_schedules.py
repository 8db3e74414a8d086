"""A quick subset of the schedules, and proof that every checker can fail."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.catalogue import MIX, run_schedule, scenario_for
from tests.simulation.mutants import MUTANTS
from tests.simulation.world import Violation

SLOW_TO_CATCH = ("no-fence", "coverage-rule-ignored", "link-not-excused")
"""Their protections have quicker tests. Run these with `python -m tests.simulation --mutant`."""


@pytest.mark.parametrize("seed", range(2 * len(MIX)))
def test_the_promises_hold(seed):
    assert run_schedule(scenario_for(seed), seed)["virtual ms"] > 0


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("scenario", ["failed-syncs", "changing-studies", "lists"])
def test_the_promises_hold_when_syncs_fail_and_voters_change(scenario, seed):
    assert run_schedule(scenario, seed)["virtual ms"] > 0


@pytest.mark.parametrize("seed", [*range(12), 37, 148, 197, 336, 1302])
def test_a_hospitals_decisions_hold_through_standbys_old_disks_and_restores(seed):
    assert run_schedule("decisions", seed)["answers"] > 0


@pytest.mark.parametrize("seed", range(12))
def test_a_hospitals_bars_hold_through_files_that_are_put_back_misdated_or_mistyped(seed):
    assert run_schedule("policies", seed)["answers"] > 0


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("scenario", ["sealed", "changing-sealed"])
def test_the_promises_hold_when_sums_are_sealed_and_keys_are_lost(scenario, seed):
    assert run_schedule(scenario, seed)["virtual ms"] > 0


@pytest.mark.parametrize("seed", range(8))
def test_racing_ballots_choose_one_value(seed):
    assert run_schedule("ballots", seed)["virtual ms"] > 0


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_when_studies_are_planned_again_for_late_sites(seed):
    assert run_schedule("revised", seed)["virtual ms"] > 0


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("scenario", ["lost-after-profile", "reopened-batches"])
def test_the_promises_hold_when_sites_leave_at_chosen_moments(scenario, seed):
    assert run_schedule(scenario, seed)["virtual ms"] > 0


@pytest.mark.parametrize("seed", [0, 1, 2, 7, 18])
def test_no_healthy_site_is_absent_or_stays_behind_a_narrow_link(seed):
    assert run_schedule("narrow-links", seed)["studies"] > 0


@pytest.mark.parametrize("name", [name for name in MUTANTS if name not in SLOW_TO_CATCH])
def test_a_checker_notices_when_its_protection_is_taken_out(name):
    mutant = MUTANTS[name]
    with mutant.applied():
        for seed in range(300):
            try:
                run_schedule(mutant.scenario, seed)
            except Violation as violation:
                if violation.checker == mutant.checker:
                    return
    pytest.fail(f"the checker {mutant.checker!r} never noticed")


def test_a_seed_replays_in_another_process():
    command = [sys.executable, "-m", "tests.simulation", "--first=7", "--schedules=2", "--jobs=1"]
    tallies = {
        subprocess.check_output(
            command, cwd=Path(__file__).parents[2], env=os.environ | {"PYTHONHASHSEED": salt}
        )
        for salt in "12"
    }
    assert len(tallies) == 1
