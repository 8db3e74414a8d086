"""Outcomes that are values or counts, against their rules written out for one patient."""

import random

import pytest
from msgspec.structs import replace

from benchmarks.accuracy.designs import measures, tables
from benchmarks.accuracy.designs.worlds import WORLDS, estimated
from fedeffect.console.form import values as form
from fedeffect.console.paper.protocol import protocol
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from fedeffect.study.writing import as_written
from tests.data.omop import records as cdm

FIRST, LAST = 5, 20
MEASURES = {
    "value": {"concepts": "test", "days": [FIRST, LAST], "take": "latest", "unit": cdm.MG_DL},
    "tests": {"concepts": "test", "days": [FIRST, LAST], "take": "count"},
    "tested": {"concepts": "test", "days": [FIRST, 10]},
    "inpatient": {"concepts": "admission", "days": [FIRST, LAST], "take": "days"},
}
STUDY = {
    "outcome": "value",
    "outcome_type": "continuous",
    "secondary_outcomes": ["tests", "inpatient"],
    "negative_controls": ["tested"],
    "concepts": {"target": [cdm.TARGET], "test": [cdm.CREATININE], "admission": [cdm.ADMISSION]},
    "entry": {"event": "admission", "treatment": "target", "landmark_days": 2},
    "measures": MEASURES,
}


def test_each_patient_is_measured_as_the_rules_say(tmp_path):
    draw, database, expected = random.Random(0), cdm.Database(), {}
    for person in range(1, 400):
        death, lost = (draw.choice([99, draw.randint(1, 25)]) for _ in range(2))
        end = min(death, lost)
        tests = {day: draw.randint(1, 9) for day in draw.sample(range(-2, 25), draw.randint(0, 4))}
        stays = [(day, day + draw.randint(1, 8)) for day in (0, draw.randint(1, 22)) if day <= end]
        records = [(cdm.CREATININE, day, value, cdm.MG_DL) for day, value in tests.items() if day <= death]
        records += [(cdm.ADMISSION, *stay) for stay in stays] + [(cdm.TARGET, 1, 1)] * (person % 2)
        database.patient(person, *records, periods=[(-400, lost)], deaths=[death] * (death < 99))

        window = range(FIRST, min(LAST, end) + 1)
        seen = sorted(day for day in tests if day in window)
        covered = sum(any(first <= day <= last for first, last in stays) for day in window)

        def unless_lost(value, last=LAST, lost=lost, death=death):
            return None if lost < min(last, death) else value

        expected[person] = (
            tests[seen[-1]] if seen else None,
            unless_lost(len(seen)),
            min(seen, default=99) <= 10 or unless_lost(False, 10),
            unless_lost(covered),
            end > 2,
        )
    table = cdm.compiled(database, tmp_path, STUDY)
    assert {
        each: cdm.values(table, each, *MEASURES, "followed_past_landmark") for each in expected
    } == expected
    assert parse_study(STUDY).cohort == "prior_observation AND not_already_treated AND followed_past_landmark"


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"follow_up": {"horizon": 30}}, r"has no \[follow_up\]"),
        ({"outcome_type": "survival"}, "needs outcome_type"),
        ({"outcome_type": "binary"}, "'value' is a value, and no event"),
        ({"outcome": "valeu"}, "Did you mean 'value'"),
        ({"negative_controls": ["test"]}, "must read one of its"),
        ({"cohort": "tests > 0"}, "known only after day 0"),
        ({"covariates": ["tested"]}, "known only after day 0"),
        ({"lookbacks": {"tests": {"concepts": "test"}}}, "both a lookback and a measure"),
        ({"measures": MEASURES | {"tests": {"concepts": "test", "days": [2, 9]}}}, "after day 2, which is"),
        ({"measures": MEASURES | {"tests": {"concepts": "test"}}}, "needs `days`"),
        ({"measures": MEASURES | {"tests": {"concepts": "tset", "days": [3, 9]}}}, "Did you mean 'test'"),
        (
            {"measures": MEASURES | {"value": MEASURES["tests"] | {"take": "latest"}}},
            "In the measure 'value'",
        ),
    ],
)
def test_a_study_that_cannot_be_run_is_refused_with_its_cause(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(STUDY | changes)


@pytest.mark.parametrize("document", [STUDY, measures.ADMITTED, measures.PROXIES])
def test_a_study_survives_its_file_and_the_form(document):
    study = parse_study(document)
    design = form.design_in(document)
    written, faults = form.to_document(form.to_texts(as_written(study), design), design)
    assert not faults and parse_study(written) == study
    assert "on days" in " ".join(protocol(study)["Outcomes"])


def test_a_variant_that_moves_the_window_loses_the_outcomes_label():
    later = {"measures": {"value": {"days": [10, 20]}}}
    series = parse_series(STUDY | {"labels": {"outcome": "early creatinine"}, "variants": {"later": later}})
    main, variant = (member.study for member in series)
    assert variant.measures["value"] == replace(main.measures["value"], days=(10, 20))
    assert variant.labels.outcome != main.labels.outcome


def test_a_proxy_is_not_adjusted_for_as_history():
    assert parse_study(measures.PROXIES).new_users.excluded_covariates == ("hba1c_test", "lactate_test")


@pytest.mark.parametrize("name", ["values", "proxies"])
def test_the_estimate_is_that_of_the_pooled_rows(tmp_path, name):
    estimate, rows = estimated(WORLDS[name], 0, tmp_path)
    _, pooled, error = WORLDS[name].reference(rows)["effect"]
    assert estimate.effect.estimate == pytest.approx(pooled, abs=2 * error)
    assert abs(rows.groupby("treated").value.mean().diff().iloc[1] - pooled) > 10 * error
    checks = {check.name: check for check in estimate.diagnostics}
    untested = rows.value.isna().groupby(rows.treated).mean()
    assert checks["differential_loss"].value == pytest.approx(untested[False] - untested[True], abs=0.01)
    died = rows.died.groupby(rows.treated).mean()
    assert checks["deaths"].value == pytest.approx(died[True] - died[False], abs=0.006)
    assert checks["deaths"].sentence in estimate.warnings


@pytest.mark.parametrize(
    ("concept", "status"), [(tables.TEST, "not_estimable"), (tables.ADMISSION, "included")]
)
def test_a_site_that_never_records_a_measures_set_does_not_count_as_zeros(tmp_path, concept, status):
    def hospital(draw, size):
        made, rows = measures.hospital(draw, size)
        if size == 1200:
            made.drop(concept)
        return made, rows

    estimate, _ = estimated(WORLDS["values"]._replace(sizes=(1500, 1200), hospital=hospital), 0, tmp_path)
    assert [site.status for site in estimate.sites] == ["included", status]
    arms = estimate.secondary_outcomes["days_in_hospital"].arms
    assert arms.treated.rows + arms.control.rows < 1520
