"""Checks the models of the epochs and the ballots. docs/ledger.md has the larger runs."""

import shutil
import subprocess
from pathlib import Path

import pytest

from fedeffect.ledger import epoch
from tests.ledger import voters_model

needs_spin = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")), reason="needs spin and gcc"
)


def check(folder, *flags, model="epochs.pml"):
    shutil.copy(Path(__file__).with_name(model), folder)
    subprocess.run(["spin", *(f"-D{flag}" for flag in flags), "-a", model], cwd=folder, check=True)
    subprocess.run(["gcc", "-w", "-DSAFETY", "-DNOREDUCE", "pan.c", "-o", "pan"], cwd=folder, check=True)
    return subprocess.run(
        ["./pan", "-n", "-w22", "-m100000"], cwd=folder, capture_output=True, text=True
    ).stdout


@needs_spin
def test_no_interleaving_loses_an_acknowledged_value(tmp_path):
    report = check(tmp_path, "EPOCHS=2", "CRASHES=3", "RESTORES")
    assert "errors: 0" in report
    assert "not completed" not in report
    assert "too small" not in report


@needs_spin
@pytest.mark.parametrize("flag", ["NO_TRUST", "NO_FENCE", "NO_LATEST", "NO_LIMIT", "NO_TICKET"])
def test_each_protection_is_needed(tmp_path, flag):
    assert "assertion violated" in check(tmp_path, "EPOCHS=3", "CRASHES=2", flag)


@needs_spin
@pytest.mark.parametrize("flag", ["NO_TIMELINE", "NO_MARK"])
def test_each_protection_against_a_wrong_restore_is_needed(tmp_path, flag):
    assert "assertion violated" in check(tmp_path, "EPOCHS=2", "CRASHES=2", "RESTORES", flag)


@needs_spin
def test_no_interleaving_of_ballots_chooses_two_values(tmp_path):
    report = check(tmp_path, model="ballots.pml")
    assert "errors: 0" in report
    assert "not completed" not in report
    assert "too small" not in report


@needs_spin
@pytest.mark.parametrize(
    "protection",
    [
        "MAJORITY",
        "TOKEN",
        "PROMISE",
        "RAISE",
        "ADOPTION",
        "LATEST",
        "PROMISE_CHECK",
        "ACCEPT_CHECK",
        "STORED_ANSWER",
        "TICKET",
    ],
)
def test_each_protection_of_the_ballots_is_needed(tmp_path, protection):
    assert "assertion violated" in check(tmp_path, f"NO_{protection}", model="ballots.pml")


def test_no_way_of_growing_loses_an_acknowledged_value_to_one_old_disk():
    assert voters_model.search(4) > 100_000


@pytest.mark.parametrize(
    ("rule", "without"), [("rivals", lambda *_: []), ("needed", lambda store, _: {*store.voters})]
)
def test_each_protection_of_a_grown_network_is_needed(monkeypatch, rule, without):
    monkeypatch.setattr(epoch, rule, without)
    with pytest.raises(AssertionError, match="the record"):
        voters_model.search(4)
