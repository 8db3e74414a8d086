"""Runs against a real PostgreSQL server, and skips where none is installed."""

import asyncio
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pytest

from fedeffect.data.sources import postgres
from fedeffect.data.sources.drivers import _with_timeouts
from fedeffect.data.sources.source import Source, TableError
from fedeffect.planning.planner import first_step
from fedeffect.site.tables import snapshots as building
from fedeffect.site.tables.snapshots import Snapshots
from tests.site.harness import Hospital, question, until
from tests.site.loading.homes import Site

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
    assert (table.kinds["never"], list(table.problems)) == ("date", ["list"])
    assert table.read("never", 0, 1)[0] == np.datetime64("9999-12-31").astype(int)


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


@pytest.mark.parametrize(
    "ending", [" -- all wards", "; -- it's all\n\n", " /* a */ ;\n-- b;", "", "; /* AND a /* b */ it's c */"]
)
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


def test_the_omop_example_finds_each_kind_of_admission_by_an_index(server, tmp_path):
    execute(server, "CREATE DATABASE cdm")
    execute(
        cdm := server.replace("/postgres?", "/cdm?"),
        *OMOP,
        "UPDATE visit_occurrence SET visit_concept_id = 262 WHERE visit_occurrence_id = 2",
        "UPDATE visit_occurrence SET visit_concept_id = 8717 WHERE visit_occurrence_id = 3",
        "INSERT INTO concept_ancestor VALUES (9201, 8717)",
        "CREATE INDEX by_person ON visit_occurrence (person_id)",
    )
    query = (Path(__file__).parents[3] / "examples/omop/readmission.sql").read_text()
    table = Snapshots(tmp_path, Source(postgres=cdm, query=query)).current()
    sums = [
        np.nansum(table.read(name, 0, 9)) for name in ("readmitted", "early_anticoagulation", "treatment_day")
    ]
    assert (table.rows, sums) == (3, [1, 1, 2])
    with dbapi.connect(cdm) as connection, connection.cursor() as cursor:
        cursor.execute("SET enable_seqscan = off")
        cursor.execute(
            "CREATE FUNCTION plan(query text) RETURNS SETOF text LANGUAGE plpgsql "
            "AS $$ BEGIN RETURN QUERY EXECUTE 'EXPLAIN ' || query; END $$"
        )
        cursor.execute(f"SELECT * FROM plan($q${query}$q$)")
        assert "CTE Scan on stay later" not in str(cursor.fetchall())


def test_rows_are_filed_under_their_own_checksum(server, tmp_path, monkeypatch):
    """A load is run twice, and is half done between the site's look at the table and its reading."""
    execute(server, "CREATE TABLE loaded AS SELECT generate_series(1, 40) AS age")
    snapshots, ingest = Snapshots(tmp_path, Source(postgres=server, query="TABLE loaded")), building.ingest

    def half_loaded(*arguments):
        execute(server, "DELETE FROM loaded WHERE age > 20")
        read = ingest(*arguments)
        execute(server, "INSERT INTO loaded SELECT generate_series(21, 40)")
        return read

    with monkeypatch.context() as patch:
        patch.setattr(building, "ingest", half_loaded)
        assert snapshots.current().rows == 20
    assert snapshots.current().rows == 40
    monkeypatch.setattr(building, "ingest", None)
    assert snapshots.current().rows == 40


def test_a_change_of_type_is_seen(server, tmp_path):
    execute(server, "CREATE TABLE labs AS SELECT (generate_series(1, 99) + 0.5)::text AS lab")
    snapshots = Snapshots(tmp_path, Source(postgres=server, query="TABLE labs"))
    assert list(snapshots.current().problems) == ["lab"]
    execute(server, "ALTER TABLE labs ALTER lab TYPE numeric USING lab::numeric")
    assert snapshots.current().kinds["lab"] == "number"


def test_arrays_of_any_type_are_set_aside(server, tmp_path):
    query = "SELECT 80 AS age, ARRAY[1.5] AS a, ARRAY[gen_random_uuid()] AS b, ARRAY['{}'::jsonb] AS c"
    assert list(Snapshots(tmp_path, Source(postgres=server, query=query)).current().problems) == [*"abc"]


@pytest.mark.parametrize("encoding", ["WIN1252", "SQL_ASCII"])
def test_a_database_need_not_be_in_utf8(server, tmp_path, encoding):
    execute(server, f"CREATE DATABASE {encoding} ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0")
    address = server.replace("/postgres?", f"/{encoding.lower()}?")
    source = Source(postgres=address, query="SELECT 80 AS age, 'K' || chr(246) || 'ln' AS town")
    table = Snapshots(tmp_path, source).current()
    if encoding == "SQL_ASCII":  # which does not say what its bytes mean
        assert list(table.problems) == ["town"]
    else:
        assert table.read("town", 0, 1).levels == ("köln",)


def test_a_cell_that_the_server_quotes_is_for_the_operator_alone(server, tmp_path):
    execute(server, "CREATE TABLE names AS SELECT 'jane doe' AS name")
    with pytest.raises(TableError) as refusal:
        Snapshots(tmp_path, Source(postgres=server, query="SELECT name::int AS age FROM names")).current()
    assert "jane" not in str(refusal.value) and "jane" in refusal.value.in_full


def test_an_address_may_be_a_list_of_settings(server, tmp_path):
    address = f"host={server.partition('host=')[2]} user=test dbname=postgres connect_timeout=5"
    assert Snapshots(tmp_path, Source(postgres=address, query="SELECT 80 AS age")).current().rows == 1


async def test_a_blocked_query_stops_neither_a_begun_study_nor_a_signal(server, tmp_path):
    execute(
        server,
        "CREATE TABLE pause AS SELECT 0 AS seconds",
        "CREATE TABLE busy AS SELECT n % 70 AS age, 'a' AS ward, n AS lab, n % 2 AS drug, n % 3 = 0 AS died "
        "FROM generate_series(1, 600) n",
    )
    query = "SELECT busy.* FROM busy, (SELECT pg_sleep(seconds) FROM pause) paused"
    async with Hospital(tmp_path) as site, asyncio.timeout(60):
        site.home.settings_file.write_text(f"[source]\npostgres = '{server}'\nquery = '{query}'\n")
        site.start()
        first = await site.script.ask("s", first_step(question()))
        with dbapi.connect(server) as connection, connection.cursor() as cursor:
            cursor.execute("LOCK TABLE busy")
            site.script.post("t", first_step(question(seed=1)))
            await until(lambda: b'"trouble":"table"' in site.script.sent("poll")[-1].body)
            again = await site.script.ask("s", first_step(question()), 1, pin=first.parts["pin"])
            assert again.route == "summary"
            execute(server, "UPDATE pause SET seconds = 600")
        await until(lambda: is_sleeping(server))
        site.process.terminate()
        await until(lambda: site.process.poll() == 0)


@pytest.mark.parametrize("for_a_study", [True, False])
async def test_a_slow_query_holds_up_no_begun_study(server, tmp_path, for_a_study):
    execute(
        server,
        "DROP TABLE IF EXISTS delay, slow",
        "CREATE TABLE delay AS SELECT 0 AS seconds",
        "CREATE TABLE slow AS SELECT n % 70 AS age, 'a' AS ward, n AS lab, n % 2 AS drug, n % 3 = 0 AS died "
        "FROM generate_series(1, 600) n",
    )
    query = "SELECT slow.* FROM slow, (SELECT pg_sleep(seconds) FROM delay) delayed"
    async with Hospital(tmp_path) as site:
        site.home.settings_file.write_text(f"[source]\npostgres = '{server}'\nquery = '{query}'\n")
        site.start("" if for_a_study else "import fedeffect.site.loading.loader as s; s.QUERY_EVERY_S = 1")
        first = await site.script.ask("s", first_step(question()))
        execute(server, "UPDATE delay SET seconds = 600")
        if for_a_study:
            site.script.post("t", first_step(question(seed=1)))
        await until(lambda: is_sleeping(server))
        again = asyncio.create_task(site.script.ask("s", first_step(question()), 1, pin=first.parts["pin"]))
        answered, _ = await asyncio.wait([again], timeout=10)
        again.cancel()
        site.process.terminate()
        await until(lambda: not is_sleeping(server))
        assert answered


def is_sleeping(server):
    with dbapi.connect(server) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
        return cursor.fetchone()[0]


@pytest.mark.parametrize("own", ["", "?host=/run"])
def test_the_timeouts_go_after_a_password_with_a_question_mark(own):
    address = _with_timeouts(f"postgresql://reader:why?not@db/records{own}")
    assert address.startswith("postgresql://reader:why?not@db/records?connect_timeout=10&")
    assert address.endswith(own[1:])


EXTREMES = {
    "interval": ["3000000 hours", "-178000000 years"],
    "numeric": ["1e400", "-1e400", "1e-400", "NaN", "9" * 400 + ".5"],
    "date": ["5874897-12-31", "4713-01-01 BC"],
    "timestamp": ["294276-12-31 23:59:59", "294246-12-31", "4713-01-01 BC"],
    "timestamptz": ["294276-12-30 00:00+00", "-infinity"],
    "time": ["24:00:00"],
    "timetz": ["24:00:00-15:59"],
    "money": ["-92233720368547758.08"],
    "int8": ["-9223372036854775808"],
    "float8": ["1.7e308", "5e-324"],
}


@pytest.mark.parametrize("kind", EXTREMES)
def test_no_value_of_one_column_costs_the_table(server, tmp_path, kind):
    """The case postgres_extreme_value_refuses_table, for the ends of every type that is not read as text."""
    values = ", ".join(f"('{value}'::{kind})" for value in EXTREMES[kind])
    query = f"SELECT 70 AS age, odd, odd AS code FROM (VALUES {values}) t(odd)"
    table = Snapshots(tmp_path, Source(postgres=server, query=query, text=("code",))).current()
    assert table.read("age", 0, table.rows).tolist() == [70] * len(EXTREMES[kind])


def test_a_numeric_beyond_a_double_is_read_as_in_a_csv_file(server, tmp_path):
    values = ["1e400", "-1e400", "1e-400", "1.5"]
    (path := tmp_path / "stays.csv").write_text("age,lab\n" + "".join(f"70,{each}\n" for each in values))
    query = f"SELECT 70 AS age, unnest(ARRAY[{', '.join(values)}]) AS lab"
    queried = Snapshots(tmp_path / "query", Source(postgres=server, query=query)).current()
    saved = Snapshots(tmp_path / "file", Source(path=str(path))).current()
    np.testing.assert_array_equal(np.sort(queried.read("lab", 0, 4)), [0, 1.5, np.nan, np.nan])
    assert queried.version == saved.version


def wide(server, columns):
    return Source(postgres=server, query="SELECT " + ", ".join(f"1 AS x{at}" for at in range(columns)))


def test_the_widest_query_is_read(server, tmp_path):
    assert len(Snapshots(tmp_path, wide(server, 1663)).current().kinds) == 1663


@pytest.mark.parametrize("columns", [1664, 2000])
def test_a_wider_query_is_refused_by_its_limit(server, tmp_path, columns):
    with pytest.raises(TableError, match="1,663 columns at most"):
        Snapshots(tmp_path, wide(server, columns)).current()


def test_a_declared_numeric_identifier_keeps_its_digits(server, tmp_path):
    query = "SELECT 1e18 + generate_series(0, 199) / 2 AS chi, 1 AS age"
    table = Snapshots(tmp_path, Source(postgres=server, query=query, identifier="CHI")).current()
    assert len(set(table.keys(0, 200))) == 100


def test_an_instant_is_read_on_the_server_s_clock(server, tmp_path):
    query = "SELECT timestamp '2024-01-31 18:00' AS admitted, timestamptz '2024-01-31 14:00Z' AS dosed"
    address = f"{server}&options=-cTimeZone%3DAustralia/Brisbane"
    table = Snapshots(tmp_path, Source(postgres=address, query=query)).current()
    assert table.read("dosed", 0, 1) - table.read("admitted", 0, 1) == [0.25]


@pytest.mark.parametrize(
    ("name", "reload"),
    [
        ("emptied", "TRUNCATE {0}_b"),
        ("remade", "DROP TABLE {0}_b; CREATE TABLE {0}_b PARTITION OF {0} DEFAULT"),
    ],
)
def test_a_partition_that_is_reloaded_as_the_read_begins_is_not_lost(
    server, tmp_path, monkeypatch, name, reload
):
    execute(
        server,
        f"CREATE TABLE {name} (age int) PARTITION BY RANGE (age)",
        f"CREATE TABLE {name}_a PARTITION OF {name} FOR VALUES FROM (0) TO (50)",
        f"CREATE TABLE {name}_b PARTITION OF {name} DEFAULT",
        f"INSERT INTO {name} SELECT generate_series(0, 99)",
    )
    reloads = [
        f"DO $$ BEGIN {reload.format(name)}; INSERT INTO {name} SELECT generate_series(50, 99); END $$"
    ] * 2

    def meanwhile(*arguments, columns=postgres._columns):
        if reloads:
            execute(server, reloads.pop())
        return columns(*arguments)

    monkeypatch.setattr(postgres, "_columns", meanwhile)
    assert Site(tmp_path, Source(postgres=server, query=f"TABLE {name}")).loader.current().rows == 100
