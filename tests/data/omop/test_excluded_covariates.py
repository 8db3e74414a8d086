import pytest

from fedeffect.study.model import StudyError
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.wording import design_in_words
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm

CONCEPTS = {"hiv": [cdm.HIV], "kidney_test": [cdm.CREATININE]}
STUDY = cdm.study(concepts=CONCEPTS, new_users={"excluded_covariates": ["HIV", "kidney_test"]})


def test_an_excluded_record_leaves_no_flag_of_any_ancestor_and_no_value(tmp_path):
    database = cdm.Database()
    database.patient(1, (cdm.TARGET, 0), (cdm.AIDS, -100), (cdm.CREATININE, -100, 1.1, cdm.MG_DL))
    database.patient(2, (cdm.TARGET, 0), (cdm.AIDS, -100), (cdm.ULCER, -100))
    table = cdm.compiled(database, tmp_path, STUDY)
    assert not cdm.history_of(table, 1) and not table.measurements()
    assert set(cdm.history_of(table, 2)) == {(cdm.ULCER, 0), (cdm.DISEASE, 0)}
    assert cdm.values(table, 1, "hiv") == (1,)


def test_the_sets_count_as_used_and_are_stated():
    study = parse_study(STUDY)
    assert unused_sets(study) == ["ulcer"]
    assert "Records of hiv or kidney_test are left out of the patients' histories." in design_in_words(study)


def test_a_misspelt_set_is_refused():
    with pytest.raises(StudyError, match="kidney_tset"):
        parse_study(cdm.study(concepts=CONCEPTS, new_users={"excluded_covariates": ["kidney_tset"]}))
