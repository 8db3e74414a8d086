"""A refresh of the files that pauses half way makes no cohort, and a finished one needs no word from
anyone."""

import datetime
import shutil

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.data.omop import compiler
from fedeffect.data.sources.source import Source, TableError
from fedeffect.site.access.policy import open_policy
from fedeffect.site.omop.cohorts import Cohorts, DesignCohorts
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.omop import hospitals
from tests.omop import records as cdm

DESIGN = design_of(parse_study(cdm.STUDY))


class Site:
    """It has compiled a cohort of 600 patients, and restarts before each later one."""

    def __init__(self, folder, as_csv=False):
        self.folder = folder
        self.tables = hospitals.hospital(0, 600)[0].write(folder / "cdm", as_csv=as_csv)
        self.source = Source(path=str(self.tables))
        assert self.cohort_rows() == 600

    def cohort_rows(self):
        return Cohorts(self.folder / "cohorts", lambda: self.source).compiled(DESIGN, open_policy()).rows

    def waits_for(self, table):
        with pytest.raises(TableError, match=f"A refresh seems unfinished: the table {table}"):
            self.cohort_rows()


def renumbered(database):
    for name in list(cdm.COLUMNS)[:9]:
        database.rows[name] = [(row[0] + 10_000, *row[1:]) for row in database.rows[name]]
    return database


@pytest.mark.parametrize(
    ("change", "first", "lagging"),
    [
        (None, ["person"], "observation_period"),
        (None, ["person", "observation_period", "drug_exposure", "measurement"], "condition_occurrence"),
        (renumbered, ["condition_occurrence"], "condition_occurrence"),
    ],
    ids=["more people", "their outcomes are yet to come", "new ids"],
)
def test_a_site_waits_until_the_other_tables_are_replaced(tmp_path, change, first, lagging):
    site = Site(tmp_path)
    database, _ = hospitals.hospital(0, 900)
    new = (change(database) if change else database).write(tmp_path / "new")
    for name in first:
        (new / f"{name}.parquet").replace(site.tables / f"{name}.parquet")
    site.waits_for(lagging)
    shutil.copytree(new, site.tables, dirs_exist_ok=True)
    assert site.cohort_rows() == 900


def test_a_site_waits_for_the_rest_of_a_csv_file(tmp_path):
    site = Site(tmp_path, as_csv=True)
    hospitals.hospital(1, 600)[0].write(site.tables, as_csv=True)
    last = site.tables / "measurement.csv"
    lines = last.read_text().splitlines(keepends=True)
    last.write_text("".join(lines[:300]))
    site.waits_for("measurement")
    last.write_text("".join(lines))
    assert site.cohort_rows() == 600


def test_a_table_that_is_withdrawn_needs_a_new_extract_date(tmp_path):
    site = Site(tmp_path)
    (site.tables / "measurement.parquet").unlink()
    site.waits_for("measurement")
    site.source = replace(site.source, extract_date=datetime.date(2025, 1, 31))
    assert site.cohort_rows() == 600


@pytest.mark.parametrize("as_csv", [False, True])
def test_a_smaller_extract_or_one_corrected_table_is_used_at_once(tmp_path, as_csv):
    site = Site(tmp_path, as_csv)
    database, _ = hospitals.hospital(1, 200)
    database.write(site.tables, as_csv=as_csv)
    assert site.cohort_rows() == 200
    del database.rows["drug_exposure"][0]
    (corrected,) = database.write(tmp_path / "new", as_csv=as_csv).glob("drug_exposure.*")
    shutil.copy(corrected, site.tables)
    assert site.cohort_rows() == 199


def test_parquet_files_that_are_all_new_are_whole_whatever_they_hold(tmp_path):
    site = Site(tmp_path)
    database, _ = hospitals.hospital(0, 600)
    database.rows["measurement"].clear()
    database.write(site.tables)
    assert site.cohort_rows() == 600


def test_no_study_goes_on_with_a_cohort_that_an_earlier_release_compiled(tmp_path, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(compiler, "RULES", UNSET)
        site = Site(tmp_path)
    cohorts = DesignCohorts(
        Cohorts(tmp_path / "cohorts", lambda: site.source), DESIGN, open_policy(), lambda: None
    )
    (version,) = cohorts.versions()
    assert cohorts.open(version) is None and cohorts.cohorts.latest(DESIGN, open_policy()).version == version
    assert cohorts.open(cohorts.current().version)
