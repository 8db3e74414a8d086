"""Checks the model of the epoch protocol with spin. docs/replication.md has the larger runs."""

import shutil
import subprocess
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")), reason="needs spin and gcc"
)


def check(folder, *flags):
    shutil.copy(Path(__file__).with_name("epochs.pml"), folder)
    subprocess.run(["spin", *(f"-D{flag}" for flag in flags), "-a", "epochs.pml"], cwd=folder, check=True)
    subprocess.run(["gcc", "-w", "-DSAFETY", "-DNOREDUCE", "pan.c", "-o", "pan"], cwd=folder, check=True)
    return subprocess.run(["./pan", "-n", "-w22"], cwd=folder, capture_output=True, text=True).stdout


def test_no_interleaving_loses_an_acknowledged_value(tmp_path):
    report = check(tmp_path, "EPOCHS=2", "CRASHES=3", "RESTORES")
    assert "errors: 0" in report
    assert "not completed" not in report
    assert "too small" not in report


@pytest.mark.parametrize("flag", ["NO_TRUST", "NO_FENCE", "NO_LATEST", "NO_LIMIT", "NO_TICKET"])
def test_each_protection_is_needed(tmp_path, flag):
    assert "assertion violated" in check(tmp_path, "EPOCHS=3", "CRASHES=2", flag)


@pytest.mark.parametrize("flag", ["NO_TIMELINE", "NO_MARK"])
def test_each_protection_against_a_wrong_restore_is_needed(tmp_path, flag):
    assert "assertion violated" in check(tmp_path, "EPOCHS=2", "CRASHES=2", "RESTORES", flag)
