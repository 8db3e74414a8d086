"""A site that cannot see an outcome, or what others adjust for, must not pass for one that can."""

import shutil

import pytest

from fedeffect.data.omop.manifest import Access
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from tests.data.omop import hospitals
from tests.data.omop import records as cdm

STUDY = cdm.study(secondary_outcomes=["nail"], concepts={"nail": [cdm.NAIL]})


@pytest.fixture(scope="module")
def others(tmp_path_factory):
    scratch = tmp_path_factory.mktemp("others")
    databases = {f"site_{at}": hospitals.hospital(at, 1500)[0].patient(9999, deaths=[0]) for at in (1, 2)}
    return {site: cdm.compiled(database, scratch, STUDY) for site, database in databases.items()}


@pytest.fixture
def estimated(others, tmp_path):
    def run(patients=1500, uncoded=(), absent=(), access=None, document=STUDY):
        database = hospitals.hospital(0, patients)[0]
        conditions = database.rows["condition_occurrence"]
        conditions[:] = [row for row in conditions if row[1] not in uncoded]
        shutil.rmtree(tmp_path / "cdm", ignore_errors=True)
        folder = database.write(tmp_path / "cdm")
        for table in absent:
            (folder / f"{table}.parquet").unlink()
        tables = {"blind": cdm.compiled(folder, tmp_path, document, access), **others}
        return run_study(parse_study(document), tables).estimate

    return run


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"uncoded": [cdm.GUT_BLEED]}, "next to nobody in its whole database"),
        ({"uncoded": cdm.CONCEPTS, "patients": 90}, "absent, empty or not allowed"),
        ({"absent": ["concept", "condition_occurrence"], "patients": 90}, "absent, empty or not allowed"),
        ({"absent": ["concept"], "access": Access(domains=("drug",))}, "absent, empty or not allowed"),
    ],
)
def test_a_site_that_does_not_record_the_outcome_is_left_out(estimated, changes, cause):
    blind, *rest = estimated(**changes).sites
    assert blind.status == "not_estimable"
    assert "does not record the outcome 'bleed'" in blind.reason and cause in blind.reason
    assert [site.status for site in rest] == ["included"] * 2


def test_a_site_too_small_to_show_that_it_records_the_outcome_stays_in(estimated):
    assert estimated(patients=90, uncoded=[cdm.GUT_BLEED]).sites[0].status == "included"


def test_a_site_that_does_not_record_a_secondary_outcome_is_left_out_of_that_alone(estimated, others):
    estimate = estimated(uncoded=[cdm.NAIL])
    assert [site.status for site in estimate.sites] == ["included"] * 3
    arms = estimate.secondary_outcomes["nail"].arms
    assert arms.treated.rows + arms.control.rows < 0.75 * estimate.rows
    assert any("left out of it: nail (at blind)" in each for each in estimate.warnings)


@pytest.mark.parametrize(
    ("changes", "unseen"),
    [
        ({"access": Access(barred=(cdm.DIABETES,))}, "concepts that its policy bars"),
        ({"access": Access(domains=("condition", "drug", "visit"))}, "measurement records"),
        ({"absent": ["measurement"]}, "measurement records"),
    ],
)
def test_a_site_that_cannot_see_a_confounder_is_named_and_allowed_for(estimated, others, changes, unseen):
    estimate = estimated(**changes)
    assert any(f"others adjust for: 'blind' ({unseen})" in each for each in estimate.warnings)
    seeing = run_study(parse_study(STUDY), others).estimate.effect
    (check,) = (each for each in estimate.diagnostics if each.name == "lacking_columns")
    assert 0 < check.value <= estimate.bias_allowance
    assert estimate.effect.low < seeing.estimate < estimate.effect.high


def test_what_no_other_site_adjusts_for_sets_no_site_apart(estimated):
    estimate = estimated(absent=["procedure_occurrence"], access=Access(barred=(cdm.SCAN,)))
    assert not any("adjust for" in each and "blind" in each for each in estimate.warnings)


def with_bars(folder, *bars):
    tables = {}
    for at, barred in enumerate(bars):
        database = hospitals.hospital(at, 2500)[0]
        tables[f"site_{at}"] = cdm.compiled(database, folder, STUDY, Access(barred=barred))
    return run_study(parse_study(STUDY), tables).estimate


def test_a_barred_concept_is_allowed_for_though_every_site_bars_something(tmp_path):
    estimate = with_bars(tmp_path, (cdm.DIABETES,), (cdm.ASPIRIN,), (cdm.ASPIRIN,))
    (check,) = (each for each in estimate.diagnostics if each.name == "lacking_columns")
    assert "concepts that its policy bars" in check.sentence and 0 < check.value <= estimate.bias_allowance


def test_a_site_with_no_death_table_is_named(estimated):
    assert any("absent or empty at blind." in each for each in estimated(absent=["death"]).warnings)
