"""Tables as people save them give one cohort, or a message that names the fault and quotes no value."""

import gzip
from decimal import Decimal
from types import SimpleNamespace

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.data.omop import fields
from fedeffect.data.omop.ancestors import Histories
from fedeffect.data.omop.cdm import EVENTS
from fedeffect.data.omop.engine import engine
from fedeffect.data.omop.manifest import Access, Allowance, Unusable
from fedeffect.data.omop.opening import opened
from fedeffect.data.sources.site_folder import find_sources
from fedeffect.data.sources.source import Source, TableError
from fedeffect.support import checkpoints
from tests.data.omop import records as cdm
from tests.data.omop.records import Database, compiled


@pytest.fixture
def database():
    database = Database()
    for person in range(30):
        drug = cdm.TARGET_PILL if person % 2 else cdm.COMPARATOR
        history = (cdm.AIDS, -9), (cdm.CREATININE, -2, person / 10, cdm.MG_DL), (cdm.SCAN, -40)
        database.patient(person, (drug, 0), (cdm.BLEED, 20 * person), *history)
    return database


def rewrite(path, change):
    path.write_text(change(path.read_text()))


def test_odd_files_give_the_same_cohort(tmp_path, database):
    clean = compiled(database, tmp_path)
    folder = database.write(tmp_path / "St Mary's [2024]", as_csv=True)
    rewrite(
        folder / "person.csv", lambda text: "\ufeff" + text.upper().replace(",", ";").replace("\n", "\r\n")
    )
    (folder / "person.csv").rename(folder / "PERSON.CSV")
    rewrite(
        folder / "concept.csv", lambda text: text.replace(",", "\t").replace("Concept 2", '"Big" 5" lump')
    )
    rewrite(folder / "procedure_occurrence.csv", lambda text: text.replace("-", "").replace(",40,", ",40.0,"))
    rewrite(
        folder / "observation_period.csv", lambda text: text.replace(",2002-09-27", ",2002-09-27 23:59:00")
    )
    drugs = (folder / "drug_exposure.csv").read_text().replace(",,", ",NULL,NA")
    (folder / "drug_exposure.csv").unlink()
    (folder / "Drug_Exposure.csv.gz").write_bytes(gzip.compress(drugs.encode()))

    (folder / "condition_occurrence.csv").unlink()
    conditions = database.table("condition_occurrence")
    stamped = conditions.set_column(2, "CONDITION_START_DATE", conditions[2].cast(pa.timestamp("us", "UTC")))
    (folder / "condition_occurrence/year=1").mkdir(parents=True)
    pq.write_table(stamped[:20], folder / "condition_occurrence/year=1/a.snappy.parquet")
    pq.write_table(stamped[20:], folder / "condition_occurrence/b.parquet")
    (folder / "condition_occurrence/_SUCCESS").touch()
    (folder / "measurement.csv").rename(tmp_path / "elsewhere.csv")
    (folder / "measurement.csv").symlink_to(tmp_path / "elsewhere.csv")
    (folder / "death.csv").unlink()
    assert compiled(folder, tmp_path).version == clean.version


@pytest.mark.parametrize(
    ("file", "old", "new", "message"),
    [
        (
            "drug_exposure",
            "2000-01-01",
            "01/01/00",
            "drug_exposure_start_date holds a value that is not a date",
        ),
        ("person", "1950", "secret", "person.year_of_birth holds a value that is not a whole number"),
        ("person", "year_of_birth", "born", "does not name the column year_of_birth"),
        ("person", "1950", "1950,secret", r"Row 2 of .*person\.csv has 4 cells"),
    ],
)
def test_a_faulty_table_is_named(tmp_path, database, file, old, new, message):
    folder = database.write(tmp_path / "cdm", as_csv=True)
    rewrite(folder / f"{file}.csv", lambda text: text.replace(old, new))
    with pytest.raises(TableError, match=message) as raised:
        compiled(folder, tmp_path)
    assert "secret" not in str(raised.value)


def test_a_table_that_is_there_twice_or_in_another_format_is_not_passed_over(tmp_path, database):
    folder = database.write(tmp_path / "cdm")
    (folder / "DEATH.csv").write_text("person_id,death_date\n")
    with pytest.raises(TableError, match="the table death twice"):
        compiled(folder, tmp_path)
    (folder / "death.parquet").unlink()
    (folder / "DEATH.csv").rename(folder / "death.xlsx")
    with pytest.raises(TableError, match=r"death\.xlsx cannot be read"):
        compiled(folder, tmp_path)


def test_an_outcome_whose_table_is_missing_is_refused(tmp_path, database):
    folder = database.write(tmp_path / "cdm")
    (folder / "condition_occurrence.parquet").unlink()
    with pytest.raises(Unusable, match="no table condition_occurrence"):
        compiled(folder, tmp_path)


def test_barred_concepts_and_other_domains_leave_no_trace(tmp_path, database):
    access = Access(domains=("drug", "condition"), barred=(cdm.HIV,))
    sets = {"ill": [cdm.DISEASE], "aids": [cdm.AIDS], "scan": [cdm.SCAN]}
    table = compiled(database, tmp_path, cdm.study(concepts=sets), access)
    assert {name for name, each in table.manifest.problems.items() if each.is_denied} == {*sets}
    assert table.kinds.keys().isdisjoint(sets)
    assert {*table.history.concepts} == {cdm.BLEED, cdm.DISEASE}  # of the first patient's day 0
    assert not table.measurements() and all(not cdm.history_of(table, person) for person in range(1, 30))


def test_the_engine_opens_no_file_and_cannot_be_reconfigured(tmp_path):
    (tmp_path / "other").mkdir()
    (tmp_path / "other" / "table.csv").write_text("a\n1\n")
    with engine(Allowance(), tmp_path / "spill") as running:
        with pytest.raises(duckdb.PermissionException):
            running.rows(f"FROM '{tmp_path}/other/table.csv'")
        with pytest.raises(duckdb.Error, match="locked"):
            running.run("SET threads = 64")
        settings = "SELECT current_setting('enable_external_access'), current_setting($name)"
        assert running.rows(settings, name="autoinstall_known_extensions") == [(False, False)]


def test_a_query_that_nobody_wants_is_stopped(tmp_path):
    def give_up():
        raise TimeoutError

    with engine(Allowance(), tmp_path) as running:
        with checkpoints.watched(give_up, float), pytest.raises(TimeoutError):
            running.rows("SELECT sum(hash(range)) FROM range(1000000000000)")
        assert running.rows("SELECT 1") == [(1,)]


@pytest.mark.parametrize("is_history", [False, True])
def test_records_that_go_to_disk_keep_to_its_limit_and_leave_nothing_behind(tmp_path, is_history):
    with (
        pytest.raises(TableError, match="disk_mb"),
        engine(Allowance(memory_mb=32, disk_mb=4), tmp_path / "spill") as running,
    ):
        if is_history:
            concepts = SimpleNamespace(arrays=lambda _: np.zeros((1, 1)))
            Histories(running, concepts, 1).add(
                np.array([0]), np.array([1 << 21]), np.zeros(1 << 21, np.uint32)
            )
        else:
            running.run("CREATE TEMP TABLE noise AS SELECT hash(range) FROM range(100000000)")
    assert not [*tmp_path.iterdir()]


@pytest.mark.parametrize("as_csv", [False, True])
@pytest.mark.parametrize("name", ["St Mary's [2024]", "what?", "a*b"])
def test_the_tables_and_the_home_may_have_any_name(tmp_path, database, name, as_csv):
    (home := tmp_path / "homes" / name).mkdir(parents=True)
    odd = compiled(database.write(tmp_path / "tables" / name, as_csv=as_csv), home)
    assert odd.version == compiled(database, tmp_path).version


@pytest.mark.parametrize("kind", [pa.decimal128(38, 9), pa.decimal256(76, 38)])
def test_long_ids_in_wide_decimals_stay_apart(tmp_path, database, kind):
    folder = database.write(tmp_path / "cdm")
    for name in (name for name, columns in cdm.COLUMNS.items() if "person_id" in columns):
        rows = database.table(name)
        ids = pa.array([Decimal(2**60 + each) for each in rows["person_id"].to_pylist()], kind)
        pq.write_table(rows.set_column(0, "person_id", ids), folder / f"{name}.parquet")
    table = compiled(folder, tmp_path)
    assert (table.rows, (table.read("bleed", 0, 30) == 1).sum()) == (30, 18)


def test_tables_may_be_txt_files_and_a_note_is_no_table(tmp_path, database):
    """The case folder_of_text_files_is_no_site."""
    folder = database.write(tmp_path / "sites" / "county", as_csv=True)
    for file in [*folder.glob("[!d]*.csv")]:
        file.rename(file.with_suffix(".txt"))
    (folder / "death.txt").write_text("Deaths come from the regional registry.\n")
    source = find_sources(folder.parent)["county"]
    assert compiled(source, tmp_path).version == compiled(database, tmp_path).version


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("concept_relationship.csv", "concept_id_1,concept_id_2,relationship_id\n1,2,Maps to\n"),
        ("CONCEPT_SYNONYM.csv", "concept_id,concept_synonym_name,language_concept_id\n1,x,2\n"),
        ("concept_counts.csv", "concept_id,records\n1,2\n"),
    ],
)
def test_another_table_is_no_part_of_an_absent_one(tmp_path, database, name, text):
    """The case concept_relationship_stops_site."""
    folder = database.write(tmp_path / "cdm")
    (folder / "concept.parquet").unlink()
    (folder / name).write_text(text)
    assert compiled(folder, tmp_path).rows == 30


@pytest.mark.parametrize(
    ("ending", "text"), [("csv", "1,2,Maps to,19700101,20991231,\n" * 9), ("csv.7z", "7z")]
)
def test_mappings_with_no_header_or_in_an_archive_are_named_as_such(tmp_path, database, ending, text):
    folder = database.write(tmp_path / "cdm")
    (folder / "concept.parquet").unlink()
    (folder / f"concept_relationship.{ending}").write_text(text)
    with pytest.raises(TableError, match=f"concept_relationship.{ending}") as raised:
        compiled(folder, tmp_path)
    assert "table concept " not in str(raised.value)


def test_tables_that_change_while_they_are_loaded_make_no_cohort(tmp_path, database, monkeypatch):
    def replaced(table, *arguments, typed=fields.typed):
        if table.name == "vocabulary":
            pq.write_table(database.table("person")[1:], tmp_path / "next")
            (tmp_path / "next").replace(tmp_path / "cdm" / "person.parquet")
        return typed(table, *arguments)

    monkeypatch.setattr(fields, "typed", replaced)
    with pytest.raises(TableError, match="changed while they were read"):
        compiled(database, tmp_path)


def stored_measurements(tmp_path, database, rows, **settings):
    folder = database.write(tmp_path / "cdm", as_csv=True)
    header = "person_id;measurement_concept_id;measurement_date;value_as_number"
    (folder / "measurement.csv").write_text("\n".join([header, *rows]))
    with opened(Source(path=str(folder), **settings), Allowance(), tmp_path / "spill") as (running, tables):
        return running.rows(f"SELECT concept, value FROM {tables.read(EVENTS['measurement'])} ORDER BY ALL")


def test_points_that_may_mark_thousands_need_the_decimal_mark(tmp_path, database):
    rows = ["1;30;2000-01-01;850", "2;30;2000-01-01;1.250"]
    with pytest.raises(TableError, match=r"measurement\.csv, .* Set `decimal`"):
        stored_measurements(tmp_path, database, rows)
    assert stored_measurements(tmp_path, database, rows, decimal=",") == [(30, 850), (30, 1250)]
    assert stored_measurements(tmp_path, database, [*rows, "3;30;2000-01-01;0.5"])[1] == (30, 1.25)


def test_an_empty_row_is_no_record_and_a_blank_concept_is_unmapped(tmp_path, database):
    rows = ["1;30;2000-01-01;", ";;;", "2;;2000-01-01;7"]
    assert stored_measurements(tmp_path, database, rows) == [(0, 7), (30, None)]


def test_a_file_in_utf_16_is_named_as_such(database, tmp_path):
    file = database.write(tmp_path / "cdm", as_csv=True) / "person.csv"
    file.write_text(file.read_text(), encoding="utf-16")
    with pytest.raises(TableError, match="set `encoding`"):
        compiled(file.parent, tmp_path)
