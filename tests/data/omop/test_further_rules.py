"""Rules beyond the defaults, where they cannot be followed. test_against_plain.py has what they mean."""

import pyarrow.parquet as pq
import pytest

from fedeffect.data.omop.manifest import Access, Unusable
from fedeffect.study.model import StudyError
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.wording import design_in_words
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm

IN_HOSPITAL = {"stay": [cdm.ADMISSION], "bleed": {"include": [cdm.BLEED], "during": "Stay"}}
LATER_USE = {"refills": {"concepts": "target", "days": [0, 30], "take": "count"}}


def found_by_test(result):
    return {"concepts": {"bleed": {"include": [cdm.CREATININE], "results": [result]}}}


@pytest.mark.parametrize(
    ("changes", "access", "reason"),
    [
        ({"concepts": {"bleed": {"include": [cdm.BLEED], "death": True}}}, None, "death is absent or empty"),
        ({"concepts": IN_HOSPITAL}, None, "table for 'stay' is empty"),
        ({"concepts": IN_HOSPITAL}, Access(("drug", "condition")), "does not allow the concept set 'stay'"),
        (found_by_test(cdm.HIV), None, "value_as_concept_id"),
        (found_by_test(999), None, "has no concept 999"),
        (found_by_test(cdm.AIDS), Access(barred=(cdm.HIV,)), "does not allow the concept set 'bleed'"),
        ({"new_users": {"censor_at": ["ulcer"]}}, Access(barred=(cdm.ULCER,)), "not allow the concept set"),
    ],
)
def test_a_site_that_cannot_follow_a_rule_does_not_pass_for_one_with_no_events(
    tmp_path, changes, access, reason
):
    folder = cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.BLEED, 5)).write(tmp_path / "cdm")
    measurements = pq.read_table(folder / "measurement.parquet")
    pq.write_table(measurements.drop_columns("value_as_concept_id"), folder / "measurement.parquet")
    with pytest.raises(Unusable, match=reason):
        cdm.compiled(folder, tmp_path, cdm.study(**changes), access)


def test_only_records_that_count_show_that_a_site_records_an_outcome(tmp_path):
    database = cdm.Database()
    database.patient(1, (cdm.TARGET, 0), (cdm.BLEED, 5), (cdm.ADMISSION, 3, 5))
    database.patient(2, (cdm.BLEED, 6), (cdm.ADMISSION, 3, 5))
    database.patient(3, deaths=[9]).patient(4, deaths=[9])
    concepts = IN_HOSPITAL | {"bleed": IN_HOSPITAL["bleed"] | {"death": True}, "mortality": {"death": True}}
    table = cdm.compiled(database, tmp_path, cdm.study(concepts=concepts, secondary_outcomes=["mortality"]))
    assert table.provenance.outcomes == {"bleed": (1, "condition"), "mortality": (2, None)}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"concepts": {"bleed": {"include": [1], "during": "ulcr"}}}, "ulcer"),
        ({"concepts": {"bleed": {"include": [1], "during": "bleed"}}}, "defined by itself"),
        ({"concepts": {"bleed": {"death": "during"}}}, "needs the key `during`"),
        ({"concepts": {"bleed": {"death": True, "during": "ulcer"}}}, 'Write death = "during"'),
        ({"concepts": {"target": {"include": [1], "death": True}}}, "can only be an outcome"),
        ({"new_users": {"censor_at": ["comparator"]}}, "defines the arms"),
        ({"new_users": {"censor_at": ["ulcr"]}}, "ulcer"),
        ({"new_users": {"landmark_days": 365}}, "before the horizon"),
        ({"new_users": {"landmark_days": 29}, "lookbacks": LATER_USE}, "known by day 29"),
        (
            {"new_users": {"landmark_days": 30}, "lookbacks": LATER_USE, "covariates": ["refills"]},
            "past day 0",
        ),
        ({"new_users": {"landmark_days": 30, "covariate_days": [[-9, 1]]}}, "known by day 0"),
        ({"covariates": ["study_day"]}, "`study_period`"),
    ],
)
def test_a_mistake_is_named(changes, message):
    with pytest.raises(StudyError, match=message):
        parse_study(cdm.study(**changes))


def test_every_rule_is_put_in_words_and_its_sets_count_as_used():
    rules = {"washout_days": 183, "outcome_washout_days": 60, "censor_at": ["Ulcer"], "landmark_days": 14}
    question = parse_study(cdm.study(concepts=IN_HOSPITAL, new_users=rules)).question()
    assert unused_sets(question) == []
    words = " ".join(design_in_words(question))
    for part in ("183 days", "60 days", "a record of ulcer", "after day 14", "only during stay"):
        assert part in words
