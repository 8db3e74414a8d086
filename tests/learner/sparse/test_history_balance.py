"""The reported balance of a history's flags."""

import numpy as np
import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.worlds.wards import redrawn

STUDY = cdm.study()
SHARES = np.append(np.geomspace(0.3, 0.05, 300), np.linspace(0.95, 1.0, 30))


def histories_of(folder, shares_if_treated, patients=2000):
    """With four draws of the noise, at one site whose treatment is by lot."""
    rng, database = np.random.default_rng(0), cdm.Database()
    codes = np.arange(len(SHARES)) + 1000
    database.rows["concept"] += [(int(code), f"Code {code}", "Condition", "S") for code in codes]
    for person in range(patients):
        drug, shares = (cdm.TARGET_PILL, shares_if_treated) if person % 2 else (cdm.COMPARATOR_PILL, SHARES)
        bleed = int(rng.exponential(1500)) + 1
        database.patient(person, (drug, 0, None, 90), (cdm.GUT_BLEED, min(bleed, 900)), periods=[(-500, 800)])
        has = rng.random(len(codes)) < shares
        database.rows["condition_occurrence"] += [(person, int(code), -100) for code in codes[has]]
    tables = {"site": cdm.compiled(database, folder, STUDY)}
    question = parse_study(STUDY).question()
    return [run_study(question, tables, **redrawn(draw)).estimate.history for draw in range(4)]


def test_noise_gives_no_large_difference_in_a_flag_that_nearly_everyone_has(tmp_path):
    """Chance alone gives about 0.13, over so many flags."""
    largest = [(each.before.largest, each.after.largest) for each in histories_of(tmp_path, SHARES)]
    assert np.mean(largest, axis=0).max() < 0.22


def test_a_true_difference_in_such_a_flag_is_reported_at_its_size(tmp_path):
    before = [each.before for each in histories_of(tmp_path, np.append(SHARES[:-1], 0.85), 8000)]
    assert np.mean([each.largest for each in before]) == pytest.approx(
        0.15 / np.sqrt(0.075 * 0.925), rel=0.25
    )
    assert all(each.imbalanced == 1 for each in before)
