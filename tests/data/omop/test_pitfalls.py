"""Thirteen traps that people have met in building cohorts from OMOP tables."""

import random

import pytest

from fedeffect.data.omop.manifest import Unusable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.data.omop.records import (
    ASPIRIN,
    BLEED,
    COMPARATOR,
    CREATININE,
    DISEASE,
    GUT_BLEED,
    MG_DL,
    NSAID,
    TARGET,
    TARGET_PILL,
    ULCER,
    UMOL_L,
    Database,
    compiled,
    date,
    history_of,
    study,
    values,
)

ON_TREATMENT = study(new_users={"on_treatment": {"gap_days": 10}})


def test_same_day_records_give_one_cohort_in_any_order_and_format(tmp_path):
    database = Database()
    for person in range(40):
        labs = [(CREATININE, -3, value, MG_DL) for value in (1.0, 2.5, 0.7)]
        database.patient(person, (TARGET, 0, 5), (TARGET_PILL, 0, 40), *labs, (CREATININE, -1, 88, UMOL_L))
    first = compiled(database.write(tmp_path / "a"), tmp_path, ON_TREATMENT)
    for rows in database.rows.values():
        random.Random(0).shuffle(rows)
    second = compiled(database.write(tmp_path / "b", as_csv=True), tmp_path, ON_TREATMENT)
    assert (first.version, first.rows) == (second.version, 40)
    labs = "measurement_30_unit_8840", "measurement_30_unit_8749"
    assert values(first, 7, "days_at_risk", *labs) == (40, 2.5, 88)


def test_periods_that_overlap_or_touch_are_one_and_double_nobody(tmp_path):
    database = Database().patient(1, (TARGET, 0), (BLEED, 200), periods=[(-400, -100), (-99, 50), (-20, 300)])
    table = compiled(database, tmp_path)
    assert table.rows == 1
    assert values(table, 1, "prior_observation", "days_at_risk", "days_to_bleed") == (1, 300, 200)


def test_history_and_follow_up_keep_to_the_period_of_day_0(tmp_path):
    periods = [(-400, -52), (-50, 100), (102, 500)]
    database = Database().patient(1, (TARGET, 0), (ULCER, -60), (BLEED, 110), periods=periods)
    assert values(compiled(database, tmp_path), 1, "prior_observation") == (0,)
    table = compiled(database, tmp_path, study(new_users={"prior_observation_days": 50}))
    assert values(table, 1, "prior_observation", "days_at_risk", "bleed") == (1, 100, 0)
    assert history_of(table, 1) == set()


def test_concept_0_matches_nothing_and_is_counted(tmp_path):
    database = Database()
    for person in range(10):
        database.patient(person, (TARGET, 0), (ULCER, -100), (ULCER, -101))
        unmapped = (0, -5), (0, -6), (None, -7), (0, 9)
        database.rows["condition_occurrence"] += [(person, *each) for each in unmapped]
    database.rows["concept_ancestor"] += [(BLEED, 0), (0, ULCER)]
    table = compiled(database, tmp_path)
    assert values(table, 1, "bleed") == (0,)
    assert history_of(table, 1) == {(ULCER, 0), (DISEASE, 0)}
    assert table.provenance.unmapped == {"condition": (6, 10)}
    with pytest.raises(StudyError, match="lists 0"):
        parse_study(study(concepts={"ulcer": [0]}))


def test_an_exposure_with_no_end_lasts_for_its_supply_or_else_a_day(tmp_path):
    database = (
        Database().patient(1, (TARGET, 0, 12, 30)).patient(2, (TARGET, 0, None, 30)).patient(3, (TARGET, 0))
    )
    table = compiled(database, tmp_path, ON_TREATMENT)
    assert [values(table, person, "days_at_risk") for person in (1, 2, 3)] == [(12,), (29,), (0,)]


def test_the_first_drug_decides_the_arm_and_a_tie_has_its_own_rule(tmp_path):
    database = Database().patient(1, (TARGET, 0), (COMPARATOR, 0)).patient(2, (TARGET, 1), (COMPARATOR, 0))
    table = compiled(database, tmp_path)
    assert values(table, 1, "one_drug_on_day_0", "treated") == (0, None)
    assert values(table, 2, "one_drug_on_day_0", "treated", "days_at_risk") == (1, 0, 365)
    assert parse_study(study()).cohort.startswith("one_drug_on_day_0 AND ")


def test_use_before_the_study_period_is_not_hidden(tmp_path):
    database = (
        Database().patient(1, (COMPARATOR, -1), (TARGET, 10)).patient(2, (TARGET, 0)).patient(3, (TARGET, 21))
    )
    table = compiled(database, tmp_path, study(new_users={"study_period": [date(0), date(20)]}))
    assert [values(table, person, "in_study_period") for person in (1, 2, 3)] == [(0,), (1,), (0,)]


@pytest.mark.parametrize(
    "changes",
    [
        {"cohort": "days_at_risk >= 365 OR died"},
        {"subgroups": {"survivors": "NOT dead"}, "derived": {"dead": "died = 1"}},
        {"covariates": ["days_to_bleed"]},
        {"lookbacks": {"later": {"concepts": "ulcer", "days": [-5, 1]}}},
        {"new_users": {"covariate_days": [[-30, 30]]}},
    ],
)
def test_no_rule_may_look_past_day_0(changes):
    with pytest.raises(StudyError, match="day 0"):
        parse_study(study(**changes))


def test_an_era_spans_its_gaps_and_a_short_exposure_does_not_end_it(tmp_path):
    database = Database().patient(1, (TARGET, 0, 29), (TARGET, 20, 49), (TARGET, 60, 89), (TARGET, 101, 120))
    database.patient(2, (TARGET, 0, 100), (TARGET_PILL, 5, 6), (TARGET, 90, 110))
    table = compiled(database, tmp_path, ON_TREATMENT)
    assert [values(table, person, "days_at_risk") for person in (1, 2)] == [(89,), (110,)]


def test_another_vocabulary_shows_in_the_hashes_and_a_retired_concept_is_refused(tmp_path):
    database = Database().patient(1, (TARGET, 0), (GUT_BLEED, 5))
    before = compiled(database, tmp_path).provenance
    database.rows["concept_ancestor"].remove((BLEED, GUT_BLEED))
    database.rows["vocabulary"] = [("None", "v5.0 27-FEB-25")]
    after = compiled(database, tmp_path).provenance
    assert (before.vocabulary, after.vocabulary) == ("v5.0 30-AUG-24", "v5.0 27-FEB-25")
    assert [name for name, each in after.set_hashes.items() if each != before.set_hashes[name]] == ["bleed"]

    others = [row for row in database.rows["concept"] if row[0] != BLEED]
    database.rows["concept"] = [*others, (BLEED, "Bleed", "Observation", "S")]
    database.rows["observation"].append((1, BLEED, 9))
    assert values(compiled(database, tmp_path), 1, "days_to_bleed") == (9,)
    database.rows["concept"] = [*others, (BLEED, "Bleed", "Condition", None)]
    with pytest.raises(Unusable, match="21 is not a standard concept"):
        compiled(database, tmp_path)
    with pytest.raises(Unusable, match=r"'bleed' cannot be used here: .* no concept 999"):
        compiled(database, tmp_path, study(concepts={"bleed": [999]}))


def test_the_earliest_death_ends_follow_up_and_doubles_nobody(tmp_path):
    database = (
        Database().patient(1, (TARGET, 0), (BLEED, 70), deaths=[90, 40]).patient(2, (TARGET, 0), deaths=[-1])
    )
    table = compiled(database, tmp_path)
    assert table.rows == 2
    assert values(table, 1, "days_at_risk", "died", "bleed") == (40, 1, 0)
    assert values(table, 2, "prior_observation") == (0,)


def test_the_arms_are_not_covariates_and_day_0_is_a_window_of_its_own(tmp_path):
    database = Database().patient(1, (TARGET_PILL, 0), (ULCER, 0), (ASPIRIN, -31), (ULCER, -366))
    assert history_of(compiled(database, tmp_path), 1) == {(ASPIRIN, 0), (NSAID, 0), (ULCER, 2), (DISEASE, 2)}
    table = compiled(database, tmp_path, study(new_users={"covariate_days": [[0, 0]]}))
    assert history_of(table, 1) == {(ULCER, 0), (DISEASE, 0)}


@pytest.mark.parametrize(
    ("day", "deaths", "expected"),
    [
        (0, [], (0, None, 365)),
        (1, [], (1, 1, 1)),
        (365, [], (1, 1, 365)),
        (366, [], (1, 0, 365)),
        (30, [30], (1, 1, 30)),
    ],
)
def test_an_outcome_is_prior_on_day_0_and_counts_on_the_last_day(tmp_path, day, deaths, expected):
    table = compiled(Database().patient(1, (TARGET, 0), (BLEED, day), deaths=deaths), tmp_path)
    assert values(table, 1, "no_prior_outcome", "bleed", "days_to_bleed") == expected
