"""The balance of patients' histories is that of the patients in Table 1."""

import pytest

from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.learner.sparse.test_studies import STUDY, hospital


def usual_difference(database, folder, study):
    tables = {"only": cdm.compiled(database, folder, study)}
    return run_study(parse_study(study), tables).estimate.history.before.usual


def test_patients_who_are_kept_only_for_another_outcome_add_no_imbalance(tmp_path):
    database, _ = hospital(0, 6000)
    database.rows["condition_occurrence"] += [(person, cdm.GUT_BLEED, -450) for person in range(0, 6000, 2)]
    alone = usual_difference(database, tmp_path, cdm.study())
    assert usual_difference(database, tmp_path, STUDY) == pytest.approx(alone, rel=0.15)


def test_trimming_lessens_the_imbalance(tmp_path):
    database, _ = hospital(0, 5000)
    untrimmed = usual_difference(database, tmp_path, STUDY)
    assert usual_difference(database, tmp_path, STUDY | {"trim": [0.3, 0.7]}) < 0.8 * untrimmed
