"""Awkward values of every type give the same rows by each route to a database."""

import datetime
import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import astuple, is_dataclass
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedeffect.data.omop import fields
from fedeffect.data.omop.cdm import TABLES
from fedeffect.data.sources import databases, drivers
from fedeffect.data.sources.files import files
from fedeffect.data.sources.source import Room, Source, TableError, Unreadable
from fedeffect.site.tables.snapshots import Snapshots
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.omop.test_postgres import loaded
from tests.data.sources import test_postgres
from tests.data.sources.test_postgres import execute, is_sleeping, server
from tests.site.loading.homes import Site

__all__ = ["server"]

needs_postgres = test_postgres.pytestmark
FIRST, LAST = datetime.date(1, 1, 1), datetime.date(9999, 12, 31)
MOMENT = datetime.datetime(2020, 2, 29, 23, 59, 58, 123456)
INFINITY, NAN = float("inf"), float("nan")
MEANT = {
    "bool": {"true": True, "false": False},
    "int2": {"-32768": -32768, "32767": 32767},
    "int4": {"-2147483648": -(2**31), "2147483647": 2**31 - 1},
    "int8": {"-9223372036854775808": -(2**63), "9007199254740991": 2**53 - 1},
    "float4": {"1.1": 1.1, "NaN": NAN, "-Infinity": -INFINITY, "16777215": 16777215.0},
    "float8": {
        "40481087": 40481087.0,
        "123456789.12345678": 123456789.12345678,
        "NaN": NAN,
        "5e-324": 5e-324,
    },
    "numeric": {"0.0000004": 4e-7, "NaN": NAN, "1e400": INFINITY, "-1e-400": 0.0, "40481087": 40481087.0},
    "numeric(10, 2)": {"NaN": NAN, "-999": -999.0, "0.05": 0.05},
    "money": {"700.25": 700.25, "-0.01": -0.01},
    "cost": {"12.5": 12.5},
    "date": {"infinity": LAST, "-infinity": FIRST, "0044-03-15 BC": FIRST, "2020-02-29": MOMENT.date()},
    "timestamp": {
        "infinity": datetime.datetime(9999, 12, 31),
        "-infinity": datetime.datetime(1, 1, 1),
        str(MOMENT): MOMENT,
    },
    "timestamptz": {f"{MOMENT}+09": f"{MOMENT}+09", "infinity": "9999-12-31 00:00:00+09"},
    "time": {"23:59:58.123456": MOMENT.time(), "00:00": datetime.time()},
    "timetz": {"08:30+02": datetime.time(8, 30)},
    "text": {"Süd 北 🏥": "Süd 北 🏥", "": "", "a?{b}''": "a?{b}'", "é" * 2048: "é" * 2048},
    "char(3)": {"a": "a"},
    "sex": {"F": "F"},
    "uuid": {"0" * 32: "00000000-0000-0000-0000-000000000000"},
    "jsonb": {"[1]": "[1]"},
    "bytea": {"\\x00ff": b"\0\xff", "\\x" + "00" * 5000: bytes(5000)},
    "interval": {"3000000 hours": datetime.timedelta(1)},
    "numeric[]": {"{1.5}": [1.5]},
}
"""For each of PostgreSQL's types, some values as they are written, and what each means."""


def by_odbc(library, settings):
    if not (shutil.which("isql") and any(Path("/usr/lib").glob(f"*/odbc/{library}"))):
        pytest.skip(f"unixODBC, or its driver {library}, is not installed")
    return Source(odbc=settings, query="")


def reached(address, route):
    if route.startswith("odbc"):
        login = f"Server={address.partition('host=')[2]};Database=postgres;UID=test;CommLog=0"
        streams = ";UseDeclareFetch=1" if route == "odbc that streams" else ""
        return by_odbc("psqlodbcw.so", "Driver={PostgreSQL Unicode};" + login + streams)
    return (
        Source(adbc={"driver": "postgresql", "uri": address}, query="")
        if route == "adbc"
        else Source(postgres=address, query="")
    )


def read(source, folder, query):
    return Snapshots(folder / "queried", replace(source, query=query)).current()


def saved(columns, folder, **settings):
    pq.write_table(pa.table(columns), path := folder / "saved.parquet")
    return Snapshots(folder / "saved", Source(path=str(path), **settings)).current()


def assert_same(found, expected):
    assert (found.problems, found.kinds) == (expected.problems, expected.kinds)
    assert_same_values(found, expected)
    assert found.version == expected.version


def assert_same_values(found, expected):
    for name in expected.kinds.keys() - found.problems.keys():
        values = (each.read(name, 0, each.rows) for each in (found, expected))
        np.testing.assert_equal(*(astuple(each) if is_dataclass(each) else each for each in values), name)


@pytest.fixture(scope="module")
def awkward(server):
    """Each column is a type's values and then a blank, over and over."""
    rows, selected, columns = 60, [], {}
    for kind, meant in MEANT.items():
        written = ", ".join(f"'{each}'" for each in meant)
        selected.append(f'(ARRAY[{written}])[n % {len(meant) + 1} + 1]::{kind} AS "é {kind}"')
        columns[f"é {kind}"] = ([*meant.values(), None] * rows)[:rows]
    execute(
        server,
        "ALTER ROLE test SET TimeZone = 'Asia/Tokyo'",
        "CREATE DOMAIN cost AS money",
        "CREATE TYPE sex AS ENUM ('F', 'M')",
        f"CREATE TABLE awkward AS SELECT 1e20 + n AS patient_id, {', '.join(selected)} "
        f"FROM generate_series(0, {rows - 1}) n",
    )
    return {"patient_id": [str(10**20 + n) for n in range(rows)]} | columns


@needs_postgres
@pytest.mark.parametrize("route", ["postgres", "adbc", "odbc", "odbc that streams"])
def test_postgres_gives_what_was_meant(server, awkward, tmp_path, monkeypatch, route):
    monkeypatch.setattr(drivers, "BATCH_CELLS", 500)
    found = read(reached(server, route), tmp_path, "SELECT * FROM awkward; -- all")
    assert_same(found, saved(awkward, tmp_path))
    assert len(found.problems) == 3


@needs_postgres
@pytest.mark.parametrize(("route", "refused"), [("adbc", ["date", "money"]), ("odbc", ["date"])])
def test_an_unknown_engine_s_column_is_exact_or_refused(
    server, awkward, tmp_path, monkeypatch, route, refused
):
    monkeypatch.setattr(databases, "_engine", lambda _: "other")
    kinds = ["int8", "float4", "float8", "numeric", "numeric(10, 2)", "money", "date", "text"]
    names = [f"é {kind}" for kind in kinds]
    selected = ", ".join(f'"{name}"' for name in names)
    query = f"SELECT patient_id::numeric(38, 0), {selected} FROM awkward WHERE patient_id % 6 > 1"
    kept = [at for at in range(60) if (10**20 + at) % 6 > 1]  # ODBC has no room for 400 digits
    found = read(reached(server, route), tmp_path, query)
    expected = saved({name: [awkward[name][at] for at in kept] for name in ("patient_id", *names)}, tmp_path)
    assert [*found.problems] == [f"é {kind}" for kind in refused]
    assert_same_values(found, expected)


@needs_postgres
def test_a_text_that_odbc_cannot_hold_sets_only_its_column_aside(server, tmp_path):
    query = "SELECT 80 AS age, repeat('é', n) AS note FROM generate_series(2048, 2049) n"
    found = read(reached(server, "odbc"), tmp_path, query)
    assert found.read("age", 0, 2).tolist() == [80, 80] and "4,096 bytes" in found.problems["note"]


@needs_postgres
def test_odbc_is_never_sent_a_whole_table_at_once(server, tmp_path, monkeypatch):
    monkeypatch.setattr(drivers, "BATCH_CELLS", 200)
    source = replace(reached(server, "odbc"), query="SELECT 1 / (1000 - generate_series(1, 1000)) AS age")
    rows = 0
    with pytest.raises(TableError):
        for batch in databases.read_batches(source, None, bool, print):
            rows += len(batch)
    assert rows == 900


@needs_postgres
@pytest.mark.parametrize("route", ["adbc", "odbc"])
def test_a_query_that_hangs_can_be_stopped(server, tmp_path, route):
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(read, reached(server, route), tmp_path, "SELECT 1 AS age FROM pg_sleep(30)")
        while not (is_sleeping(server) or reading.done()):
            time.sleep(0.01)
        drivers.cancel()
        assert "canceling statement" in reading.exception().private


@needs_postgres
@pytest.mark.parametrize(
    ("route", "engine"), [(route, engine) for route in ("adbc", "odbc") for engine in ("postgres", "other")]
)
def test_a_materialized_view_is_an_omop_table(server, tmp_path, monkeypatch, route, engine):
    schema, database = f"{route}_{engine}", hospitals.hospital(0, 100)[0]
    source = loaded(server, schema, database)
    execute(
        server,
        f"ALTER TABLE {schema}.condition_occurrence RENAME TO given",
        f"CREATE MATERIALIZED VIEW {schema}.condition_occurrence AS TABLE {schema}.given",
    )
    if engine == "other":
        monkeypatch.setattr(databases, "_engine", lambda _: engine)
    source = replace(
        reached(server, route),
        query=None,
        schema=f"postgres.{schema}",
        vocabulary_schema=source.vocabulary_schema,
        max_age_hours=1,
    )
    assert cdm.compiled(source, tmp_path).version == cdm.compiled(database, tmp_path).version


@needs_postgres
def test_a_reading_that_fails_leaves_no_lock(server, tmp_path):
    execute(server, "CREATE TABLE held AS SELECT 1 AS age")
    source = replace(reached(server, "odbc"), columns={"age": "absent"})
    with pytest.raises(TableError) as kept:
        read(source, tmp_path, "TABLE held")
    execute(server, "SET lock_timeout = '5s'", "TRUNCATE held")
    assert "absent" in str(kept.value)


def in_sqlite(path, route):
    if route == "odbc":
        return by_odbc("libsqlite3odbc.so", f"Driver=SQLite3;Database={path}")
    pytest.importorskip("adbc_driver_sqlite")
    return Source(adbc={"driver": "sqlite", "uri": str(path)}, query="")


@pytest.mark.parametrize("route", ["adbc", "odbc"])
def test_sqlite_gives_what_was_meant(tmp_path, route):
    late = {
        "whole INTEGER": [12345678901234, -1],
        "halves INTEGER": [1, 1.5],
        "lab REAL": [123456789.12345678, INFINITY],
        "ward TEXT": ["Süd", "n" * 600],
        "came DATE": ["2020-02-29", "infinity"],
        "noted REAL": ["low", 2.5],
        "scan BLOB": [b"\0", b"\0\xff"],
    }
    rows = [(at, *[None] * len(late)) for at in range(2000)] + [
        *zip((2000, 2001), *late.values(), strict=True)
    ]
    with closing(sqlite3.connect(path := tmp_path / "stays.sqlite")) as connection, connection:
        connection.execute(f"CREATE TABLE stays (patient_id INTEGER, {', '.join(late)})")
        connection.executemany(f"INSERT INTO stays VALUES (?{', ?' * len(late)})", rows)
        connection.execute("UPDATE stays SET lab = '' WHERE patient_id = 7")
    late["noted REAL"][1] = "2.5"
    expected = {name.split()[0]: [None] * 2000 + cells for name, cells in late.items()}
    found = read(in_sqlite(path, route), tmp_path, "SELECT * FROM stays")
    assert_same(found, saved({"patient_id": range(2002)} | expected, tmp_path))


@pytest.mark.parametrize("route", ["adbc", "odbc"])
def test_sqlite_may_hold_omop_tables(tmp_path, route):
    database = hospitals.hospital(0, 100)[0]
    with closing(sqlite3.connect(path := tmp_path / "cdm.sqlite")) as connection:
        for name in cdm.COLUMNS:
            database.table(name).to_pandas().to_sql(name, connection, index=False)
    source = replace(in_sqlite(path, route), query=None, schema="", max_age_hours=1)
    assert cdm.compiled(source, tmp_path).version == cdm.compiled(database, tmp_path).version


def test_a_sqlite_table_may_have_a_short_name(tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "stays.sqlite")) as connection:
        connection.execute("CREATE TABLE n AS SELECT 70 AS age")
    assert Snapshots(tmp_path / "s", replace(in_sqlite(path, "adbc"), query="SELECT * FROM n")).current().rows


def test_a_sqlite_view_that_fails_does_not_pass_for_absent(tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "cdm.sqlite")) as connection:
        for name in ("person", "observation_period"):
            hospitals.hospital(0, 10)[0].table(name).to_pandas().to_sql(name, connection, index=False)
        connection.execute("CREATE VIEW death AS SELECT * FROM dropped")
    with pytest.raises(TableError, match="could not be read"):
        cdm.compiled(replace(in_sqlite(path, "adbc"), query=None, schema="", max_age_hours=1), tmp_path)


def in_duckdb(path, *statements):
    with duckdb.connect(path) as connection:
        for statement in statements:
            connection.execute(statement)
    return Source(path=str(path))


def test_duckdb_gives_what_was_meant(tmp_path):
    kinds = ["bool", "int2", "int8", "float4", "float8", "date", "timestamp", "time", "text", "uuid"]
    meant = {kind: {k: v for k, v in MEANT[kind].items() if "BC" not in k} for kind in kinds}
    written = {kind: ", ".join(f"'{each}'" for each in meant[kind]) for kind in kinds}
    selected = (
        f'[{written[kind]}][range % {len(meant[kind]) + 1} + 1]::{kind} AS "{kind}"' for kind in kinds
    )
    table = f"CREATE TABLE t AS SELECT range AS patient_id, {', '.join(selected)} FROM range(60)"
    expected = {kind: ([*meant[kind].values(), None] * 60)[:60] for kind in kinds}
    found = read(in_duckdb(tmp_path / "t.duckdb", table), tmp_path, "FROM t")
    assert_same(found, saved({"patient_id": range(60)} | expected, tmp_path))


def test_a_duckdb_query_takes_days_on_the_hospital_s_clock(tmp_path):
    source = in_duckdb(
        tmp_path / "t.duckdb", "CREATE TABLE t AS SELECT TIMESTAMPTZ '1970-01-10 21:00:00+00' AS given"
    )
    found = read(replace(source, time_zone="Asia/Tokyo"), tmp_path, "SELECT given, given::DATE AS day FROM t")
    assert [found.read(name, 0, 1)[0] for name in ("given", "day")] == [10.25, 10]


def test_a_duckdb_file_may_have_its_schema_s_name(tmp_path):
    database = hospitals.hospital(0, 100)[0]
    with duckdb.connect(path := tmp_path / "cdm.duckdb") as connection:
        connection.execute("CREATE SCHEMA cdm")
        for name in cdm.COLUMNS:
            connection.register("given", database.table(name)).execute(
                f"CREATE TABLE cdm.cdm.{name} AS FROM given"
            )
    source = Source(path=str(path), schema="cdm")
    assert cdm.compiled(source, tmp_path).version == cdm.compiled(database, tmp_path).version


def test_a_duckdb_query_spills_what_its_memory_cannot_hold(tmp_path):
    query = "SELECT count(*) AS n FROM (SELECT hash(range) FROM range(12000000) GROUP BY ALL)"
    site = Site(tmp_path / "home", replace(in_duckdb(tmp_path / "t.duckdb"), query=query))
    site.policy = replace(site.policy, resources=replace(site.policy.resources, memory_mb=256))
    site.home.configure(replace(site.home.source(), query=query + " -- again"), site.policy)
    site.refresh()
    assert site.loader.current().read("n", 0, 1) == [12_000_000]


def test_a_wide_duckdb_table_has_the_policy_s_memory(tmp_path):
    columns = ", ".join(f"random() AS lab_{at}" for at in range(1100))
    source = in_duckdb(tmp_path / "t.duckdb", f"CREATE TABLE t AS SELECT {columns} FROM range(33000)")
    total = " + ".join(
        f"({' + '.join(f'lab_{at}' for at in range(start, start + 100))})" for start in range(0, 1100, 100)
    )
    assert (
        Site(tmp_path / "home", replace(source, query=f"SELECT {total} AS lab FROM t")).loader.current().rows
        == 33000
    )


def test_a_duckdb_query_with_too_little_room_names_the_settings(tmp_path):
    source = replace(in_duckdb(tmp_path / "t.duckdb"), query="SELECT list(range) AS n FROM range(9000000)")
    with pytest.raises(TableError, match="Raise `memory_mb`"):
        Snapshots(tmp_path / "few").load(source, 1, room=Room(20))


def test_a_duckdb_file_s_log_is_found_behind_a_link(tmp_path):
    in_duckdb(
        real := tmp_path / "real.duckdb", "PRAGMA disable_checkpoint_on_shutdown", "CREATE TABLE t (a INT)"
    )
    (link := tmp_path / "current.duckdb").symlink_to(real)
    assert [each.name for each in files(Source(path=str(link)))] == ["current.duckdb", "real.duckdb.wal"]


def test_a_delta_table_with_a_failed_checksum_is_refused(tmp_path):
    library, folder = pytest.importorskip("deltalake"), tmp_path / "stays"
    folder.mkdir()
    options = {"compression": None, "use_dictionary": False, "write_page_checksum": True}
    pq.write_table(pa.table({"cost": np.arange(1.0, 1000)}), part := folder / "part.parquet", **options)
    library.convert_to_deltalake(folder)
    assert Snapshots(tmp_path / "whole", Source(path=str(folder))).current().rows == 999
    with part.open("r+b") as file:
        file.seek(1000)
        file.write(bytes(800))
    with pytest.raises(Unreadable, match="checksum"):
        Snapshots(tmp_path / "damaged", Source(path=str(folder))).current()


@pytest.mark.parametrize("stored", ["-999.00", "-9.99e2", "-999", -999.0, np.float32(-999)])
@pytest.mark.parametrize("code", ["-999", "-999.0"])
def test_a_code_for_a_blank_is_compared_as_a_number(tmp_path, stored, code):
    cells, source = pa.array([stored, type(stored)(1.5)]), Source(missing=(code,))
    [table] = (each for each in TABLES if each.name == "measurement")
    typed = fields.typed(table, {"value_as_number": cells}, fields.Spelling.of(source), {}, "")
    assert typed.column(0).to_pylist() == [None, 1.5]
    flat = saved({"patient_id": [1, 2], "lab": cells}, tmp_path, missing=(code,), scale={"lab": 1})
    np.testing.assert_array_equal(np.sort(flat.read("lab", 0, 2)), [1.5, NAN])
