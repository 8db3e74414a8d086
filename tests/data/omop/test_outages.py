"""Time in which a site records no outcomes is not time at risk."""

import numpy as np
import pytest

from fedeffect.data.sources.source import Source
from fedeffect.local.inprocess import run_study
from fedeffect.site.access.policy import open_policy
from fedeffect.site.omop.check import check_omop
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.worlds.wards import known

STUDY = cdm.study()
RISKS = (0.15, 0.3)


def hospital(seed, is_recorded):
    """A trial that enrols for six years. Every patient is observed long before and after."""
    random, database = np.random.default_rng(seed), cdm.Database()
    for person in range(5000):
        day0, arm = int(random.integers(2200)), person % 2
        bleed = day0 + 1 + int(random.exponential(-365 / np.log1p(-RISKS[arm])))
        conditions = [(cdm.GUT_BLEED, bleed), (cdm.NAIL, int(random.integers(-500, 3000)))]
        drug = cdm.TARGET_PILL if arm else cdm.COMPARATOR_PILL
        recorded = (each for each in conditions if is_recorded(each[1]))
        database.patient(person, (drug, day0), *recorded, periods=[(-1000, 20_000)])
    return database


@pytest.mark.parametrize(
    "is_recorded",
    [
        pytest.param(lambda day: day < 1200, id="stops"),
        pytest.param(lambda day: day < 1200 or day > 9000, id="stops, but for misdated records"),
        pytest.param(lambda day: day > 900, id="starts late"),
        pytest.param(lambda day: not 700 < day < 1300, id="pauses"),
    ],
)
def test_risks_are_right_where_the_conditions_table_has_an_outage(tmp_path, is_recorded):
    table = cdm.compiled(hospital(0, is_recorded), tmp_path, STUDY)
    estimate = run_study(parse_study(STUDY), {"county": table}).estimate
    for arm, risk in zip((estimate.arms.control, estimate.arms.treated), RISKS, strict=True):
        assert arm.outcome.estimate == pytest.approx(risk, abs=0.03)
        assert arm.outcome.high - arm.outcome.low < 0.08
    assert any("no records for months at county" in warning for warning in estimate.warnings)


@pytest.mark.parametrize(
    "is_recorded", [lambda day: True, lambda day: day % 31 == 0], ids=["daily", "monthly"]
)
def test_sound_records_have_no_outage(tmp_path, is_recorded):
    assert not cdm.compiled(hospital(1, is_recorded), tmp_path, STUDY).provenance.has_outage


@pytest.mark.parametrize(
    ("is_recorded", "expected"),
    [
        (lambda day: True, []),
        (lambda day: day % 31 == 0, []),
        (lambda day: day <= 730, ["after 2001-12-31"]),
        (lambda day: day >= 366, ["before 2001-01-01"]),
        (lambda day: not 366 < day < 547, ["between 2001-01-01 and 2001-07-01"]),
    ],
)
def test_site_check_gives_the_dates_of_an_outage(tmp_path, is_recorded, expected):
    database = cdm.Database()
    for person in range(3000):
        days = range(person % 150, 1100, 150)
        database.patient(person, *((cdm.NAIL, day) for day in days if is_recorded(day)), periods=[(0, 1100)])
    source = Source(path=str(database.write(tmp_path / "cdm")))
    found = [each for each in check_omop(source, open_policy(), tmp_path) if "no records" in each.message]
    assert [(each.severity, each.column, each.message.split(",")[0]) for each in found] == [
        ("warning", "condition_occurrence", f"It has no records {dates}") for dates in expected
    ]


def busy(is_recorded, enrolment=2200, others=((cdm.NAIL, 8),), people=2000):
    """`is_recorded` gives the chance that a record of a concept on a day is in its table."""
    random, database = np.random.default_rng(0), cdm.Database()
    for person in range(people):
        day0 = int(random.integers(enrolment))
        found = [(cdm.GUT_BLEED, day0 + 1 + int(random.exponential(2000)))]
        found += [
            (concept, int(day)) for concept, count in others for day in random.integers(-500, 3000, count)
        ]
        recorded = (each for each in found if random.random() < is_recorded(*each))
        death = day0 + 1 + int(random.exponential(3000))
        deaths = [death] * bool(is_recorded("death", death))
        database.patient(person, (cdm.TARGET, day0), *recorded, periods=[(-500, 3000)], deaths=deaths)
    return database


def followed(table, database):
    """The first and last days at risk of those who are in the cohort."""
    starts = {person: day for person, drug, day in database.rows["drug_exposure"] if drug == cdm.TARGET}
    keys = cdm.identifier_hashes(cdm.pa.array(list(starts)))
    day0 = np.array([*starts.values()])[np.argsort(keys)]
    is_in = table.read("prior_observation", 0, table.rows) == 1
    return day0[is_in], (day0 + table.read("days_at_risk", 0, table.rows))[is_in]


def test_an_outage_is_found_though_it_touches_everyone_s_follow_up(tmp_path):
    database = busy(lambda concept, day: day < 730, enrolment=365)
    table = cdm.compiled(database, tmp_path, cdm.study(follow_up={"horizon": 1095}))
    assert followed(table, database)[1].max() == 729


def test_an_outage_is_found_in_many_rows_that_are_in_order_of_date(tmp_path):
    database = busy(lambda concept, day: day < 1800, others=[(cdm.NAIL, 500)], people=2500)
    database.rows["condition_occurrence"].sort(key=lambda row: row[2])
    assert followed(cdm.compiled(database, tmp_path), database)[1].max() == 1799


@pytest.mark.parametrize("share", [0.005, 0.08])
def test_a_feed_that_thins_to_a_trickle_is_an_outage(tmp_path, share):
    database = busy(lambda concept, day: 1 if day < 1500 else share)
    assert followed(cdm.compiled(database, tmp_path), database)[1].max() == pytest.approx(1499, abs=15)


@pytest.mark.parametrize(
    "is_recorded",
    [
        pytest.param(lambda concept, day: 2 ** ((day - 3000) / 500), id="grows"),
        pytest.param(lambda concept, day: 0.5 if 900 < day < 1100 else 1, id="a lull"),
        pytest.param(lambda concept, day: concept != cdm.GUT_BLEED or day < 900, id="the outcome vanishes"),
    ],
)
def test_true_changes_of_rate_are_no_outage(tmp_path, is_recorded):
    database = busy(is_recorded, others=[(cdm.NAIL, 30)])
    assert not cdm.compiled(database, tmp_path).provenance.has_outage


@pytest.mark.parametrize("concept", [cdm.ASPIRIN, cdm.SCAN])
def test_an_outage_in_the_history_breaks_prior_observation_but_not_follow_up(tmp_path, concept):
    database = busy(lambda each, day: each != concept or not 700 < day < 1000, others=[(concept, 8)])
    drugs = database.rows["drug_exposure"]
    drugs[:] = [row for row in drugs if concept == cdm.SCAN or not 700 < row[2] < 1000]
    first, last = followed(cdm.compiled(database, tmp_path), database)
    assert not ((first > 700) & (first < 1365)).any() and last[first < 700].max() > 1000


def test_a_washout_is_not_served_during_an_outage(tmp_path):
    database = busy(lambda concept, day: not 700 < day < 1000)
    database.patient(9999, (cdm.TARGET, 1100), (cdm.TARGET, 1600), periods=[(-500, 3000)])
    table = cdm.compiled(database, tmp_path, cdm.study(new_users={"washout_days": 180}))
    assert cdm.values(table, 9999, "prior_observation", "index_year") == (1, cdm.date(1600).year)


def test_an_outage_of_another_outcome_leaves_the_main_cohort_alone(tmp_path):
    database = busy(lambda concept, day: concept != "death" or day < 1200)
    document = cdm.study(secondary_outcomes=["dead"], concepts={"dead": {"death": True}})
    table = cdm.compiled(database, tmp_path, document)
    assert len(followed(table, database)[0]) == 2000
    assert [each.concept_set for each in table.provenance.doubts if each.could_matter] == ["dead"]


@pytest.mark.parametrize(
    "sets", [{"nail": [cdm.NAIL]}, {"nail": {"of": "any_nail"}, "any_nail": [cdm.NAIL]}], ids=["plain", "of"]
)
def test_another_outcome_hides_no_outage_from_the_main_one(tmp_path, sets):
    database = busy(lambda concept, day: 1 if day < 1500 else 0.08)
    table = cdm.compiled(database, tmp_path, cdm.study(secondary_outcomes=["nail"], concepts=sets))
    assert followed(table, database)[1].max() == pytest.approx(1499, abs=15)


@known("W162: a set that is a further outcome is not the main study's, though that reads it too")
def test_a_covariate_that_is_also_another_outcome_makes_no_outage(tmp_path):
    database = busy(lambda concept, day: concept != cdm.NAIL or day < 1500, others=[(cdm.NAIL, 30)])
    study = cdm.study(covariates=["nail"], concepts={"nail": [cdm.NAIL]})
    alone, both = (
        cdm.compiled(database, tmp_path / name, study | more).provenance.has_outage
        for name, more in (("alone", {}), ("both", {"secondary_outcomes": ["nail"]}))
    )
    assert (alone, both) == (False, False)


def test_a_feed_that_was_added_later_costs_no_patient_and_counts_as_lacking(tmp_path):
    database = busy(lambda concept, day: concept != cdm.SCAN or day > 1500, others=[(cdm.SCAN, 8)])
    table = cdm.compiled(database, tmp_path)
    assert len(followed(table, database)[0]) == 2000 and "procedure" not in table.provenance.domains
    database.rows["drug_exposure"][::2] = [
        (who, cdm.COMPARATOR, day) for who, _, day in database.rows["drug_exposure"][::2]
    ]
    estimate = run_study(parse_study(STUDY), {"county": cdm.compiled(database, tmp_path)}).estimate
    assert not any("others adjust for" in warning for warning in estimate.warnings)


def test_a_stray_record_brings_in_no_other_table_s_outage(tmp_path):
    database = busy(lambda concept, day: concept != cdm.SMOKER or day < 900, others=[(cdm.SMOKER, 8)])
    database.rows["observation"].append((1, cdm.GUT_BLEED, 5))
    assert not cdm.compiled(database, tmp_path).provenance.has_outage
