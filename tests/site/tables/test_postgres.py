"""Runs against a real PostgreSQL server, and skips where none is installed."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.sources.source import Source, TableError

dbapi = pytest.importorskip("adbc_driver_postgresql.dbapi")
INITDB = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=None)
pytestmark = pytest.mark.skipif(INITDB is None, reason="PostgreSQL is not installed")

OMOP = [
    "CREATE TABLE person AS SELECT * FROM (VALUES (1, 8507, 1950), (2, 8532, 1940), (3, 8532, 1930))"
    " t(person_id, gender_concept_id, year_of_birth)",
    "CREATE TABLE visit_occurrence AS SELECT * FROM (VALUES"
    " (1, 1, 9201, date '2020-01-01', date '2020-01-05'),"
    " (2, 1, 9201, '2020-02-04', '2020-02-06'), (3, 2, 9201, '2020-03-01', '2020-03-02'),"
    " (4, 3, 9201, '2020-03-01', '2020-03-09'))"
    " t(visit_occurrence_id, person_id, visit_concept_id, visit_start_date, visit_end_date)",
    "CREATE TABLE death AS SELECT * FROM (VALUES (2, date '2020-03-12'), (3, '2020-03-09'))"
    " t(person_id, death_date)",
    "CREATE TABLE observation_period AS SELECT person_id, date '2019-01-01' AS observation_period_start_date,"
    " date '2020-04-06' AS observation_period_end_date FROM person",
    "CREATE TABLE measurement AS SELECT 1 AS measurement_id, 1 AS person_id,"
    " 3016723 AS measurement_concept_id,"
    " 8840 AS unit_concept_id, date '2020-01-02' AS measurement_date, 1.25::numeric AS value_as_number",
    "CREATE TABLE drug_exposure AS SELECT 1 AS person_id, 7 AS drug_concept_id,"
    " date '2020-01-07' AS drug_exposure_start_date",
    "CREATE TABLE concept_ancestor AS SELECT 1310149 AS ancestor_concept_id, 7 AS descendant_concept_id",
]


@pytest.fixture(scope="module")
def server():
    user = "postgres" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root
    with tempfile.TemporaryDirectory() as folder:
        if user:
            shutil.chown(folder, user)

        def run(program, *arguments):
            command = [Path(INITDB).with_name(program), "-D", f"{folder}/data", *arguments]
            subprocess.run(command, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)

        run("initdb", "--no-sync", "--auth=trust", "--username=test")
        run("pg_ctl", "start", "-l", f"{folder}/log", "-o", f"-k {folder} -c listen_addresses=")
        try:
            yield f"postgresql://test@/postgres?host={folder}"
        finally:
            run("pg_ctl", "stop", "-m", "immediate")


def execute(server, *statements):
    with dbapi.connect(server, autocommit=True) as connection, connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)


def test_the_omop_example_gives_each_stay_its_follow_up(server, tmp_path):
    execute(server, *OMOP)
    query = (Path(__file__).parents[3] / "examples/omop/readmission.sql").read_text()
    source = Source(postgres=server, query=query, codes={"sex": {"8507": "male", "8532": "female"}})
    table = Snapshots(tmp_path, source).current()
    names = ["days_to_event", "age", "creatinine", "days_to_treatment", "readmitted", "died"]
    rows = sorted(np.column_stack([table.read(name, 0, table.rows) for name in names]).tolist())
    blank = np.nan
    expected = [[10, 80, blank, blank, 0, 1], [30, 70, 1.25, 2, 1, 0], [60, 70, blank, blank, 0, 0]]
    np.testing.assert_array_equal(rows, expected)
    assert table.read("sex", 0, 3).levels == ("female", "male")


def test_a_changed_row_makes_a_new_version(server, tmp_path):
    execute(
        server, "CREATE TABLE stays AS SELECT gen_random_uuid() AS patient_id, generate_series(1, 99) AS age"
    )
    snapshots = Snapshots(tmp_path, Source(postgres=server, query="SELECT * FROM stays;"))
    before = snapshots.current()
    assert snapshots.current() is before
    execute(server, "UPDATE stays SET age = 100 WHERE age = 1")
    assert snapshots.current().read("age", 0, 99).max() == 100


def test_housekeeping_does_not_run_the_query_but_a_new_study_does(server, tmp_path):
    execute(server, "CREATE TABLE visits AS SELECT generate_series(1, 99) AS age, interval '3 days' AS stay")
    snapshots = Snapshots(tmp_path, Source(postgres=server, query="SELECT * FROM visits"))
    assert list(snapshots.recent().problems) == ["stay"]
    execute(server, "DELETE FROM visits WHERE age > 50")
    assert (snapshots.recent().rows, snapshots.current().rows, snapshots.recent().rows) == (99, 50, 50)


def test_each_type_is_read_as_it_is_shown(server, tmp_path):
    execute(server, "CREATE DOMAIN cost AS money", "CREATE TYPE sex AS ENUM ('F', 'M')")
    query = """SELECT 12.5::money AS charge, 12.5::money::cost AS "Cost", 1.25::numeric AS lab,
        'F'::sex AS sex,
        date '1970-01-11' AS day, date 'infinity' AS never, timestamptz '1970-01-02 08:00+02' AS moment,
        timetz '08:30+02' AS clock, true AS flag, 'a'::char(3) AS ward, ARRAY[1] AS list"""
    table = Snapshots(tmp_path, Source(postgres=server, query=query)).current()
    numbers = {"charge": 12.5, "cost": 12.5, "lab": 1.25, "day": 10, "moment": 1.25, "clock": 8.5, "flag": 1}
    assert {name: table.read(name, 0, 1)[0] for name in numbers} == numbers
    assert [table.read(name, 0, 1).levels for name in ("sex", "ward")] == [("f",), ("a",)]
    assert (table.kinds["never"], list(table.problems)) == ("blank", ["list"])


def test_long_numeric_identifiers_stay_apart(server, tmp_path):
    query = "SELECT 1e20 + generate_series(1, 99) AS chart, 1 AS age"
    table = Snapshots(
        tmp_path, Source(postgres=server, query=query, columns={"patient_id": "Chart"})
    ).current()
    assert len(set(table.keys(0, 99))) == 99


def test_a_change_is_seen_whatever_the_columns_are_called(server, tmp_path):
    execute(server, "CREATE TABLE forms AS SELECT 1 AS q, 80 AS age")
    snapshots = Snapshots(tmp_path, Source(postgres=server, query="SELECT * FROM forms"))
    snapshots.current()
    execute(server, "UPDATE forms SET age = 81")
    assert snapshots.current().read("age", 0, 1) == [81]
    execute(server, "ALTER TABLE forms RENAME age TO weight")
    assert "weight" in snapshots.current().kinds


@pytest.mark.parametrize("ending", [" -- all wards", "; -- it's all\n\n", " /* a */ ;\n-- b;", ""])
def test_a_query_may_end_in_comments(server, tmp_path, ending):
    source = Source(postgres=server, query="-- one row\nSELECT 'a; --' AS note WHERE $$--$$ <> ';'" + ending)
    assert Snapshots(tmp_path, source).current().read("note", 0, 9).levels == ("a; --",)


def test_a_query_cannot_write(server, tmp_path):
    execute(server, "CREATE SEQUENCE numbers")
    with pytest.raises(TableError, match="read-only"):
        Snapshots(tmp_path, Source(postgres=server, query="SELECT nextval('numbers') AS age")).current()


def test_a_failed_query_gives_the_servers_reason(server, tmp_path):
    with pytest.raises(TableError, match='"nowhere" does not exist'):
        Snapshots(tmp_path, Source(postgres=server, query="SELECT * FROM nowhere")).current()
