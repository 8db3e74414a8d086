"""Delta tables, DuckDB files, and databases behind ADBC or ODBC give the rows that plain files do."""

import datetime
import re
import shutil
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedeffect.data.sources.site_folder import find_sources
from fedeffect.data.sources.source import NotRefreshed, Source, TableError
from fedeffect.site import operator
from fedeffect.site.loading import loader
from fedeffect.site.tables import snapshots
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.sources import test_postgres
from tests.data.sources.test_postgres import execute, server
from tests.site.loading.homes import Site

__all__ = ["server"]

DOCUMENT = hospitals.STUDY | cdm.study(new_users={"on_treatment": {}}, concepts=hospitals.STUDY["concepts"])
DATABASE = hospitals.hospital(0, 120)[0]
FLAT = pa.table(
    {
        "patient_id": range(1, 201),
        "age": [None if at % 50 == 0 else 20 + at / 4 for at in range(200)],
        "ward": ["Süd" if at % 3 else "north" for at in range(200)],
        "came": [datetime.date(2020, 1, 1) + datetime.timedelta(at) for at in range(200)],
    }
)
TABLES = {name: DATABASE.table(name) for name in cdm.COLUMNS} | {"stays": FLAT}
ON_A_SERVER = [pytest.param(name, marks=test_postgres.pytestmark) for name in ("adbc", "odbc")]


class Delta:
    def __init__(self, folder, _):
        self.library, self.folder = pytest.importorskip("deltalake"), folder
        for name, rows in TABLES.items():
            self.library.write_deltalake(self._place(name), pa.concat_tables([rows, rows]))
            self.library.write_deltalake(
                self._place(name), rows, mode="overwrite"
            )  # which leaves the old files
        self.omop, self.flat = Source(path=str(folder / "cdm")), Source(path=str(folder / "stays"))

    def _place(self, table):
        return self.folder / ("" if table == "stays" else "cdm") / table

    def delete(self, table, rows):
        self.library.DeltaTable(self._place(table)).delete(rows)


class DuckDB:
    def __init__(self, folder, _):
        self.path = str(folder / "St Mary's.duckdb")
        with duckdb.connect(self.path) as connection:
            for name, rows in TABLES.items():
                connection.from_arrow(rows).create(name.upper())
        self.omop, self.flat = Source(path=self.path), Source(path=self.path, query="FROM stays;")

    def delete(self, table, rows):
        """It stays in the log of changes, as after a writer that was killed."""
        with duckdb.connect(self.path) as connection:
            connection.execute(f"PRAGMA disable_checkpoint_on_shutdown; DELETE FROM {table} WHERE {rows}")


class Server:
    def __init__(self, folder, request):
        self.address, self.schema = request.getfixturevalue("server"), re.sub(r"\W", "", folder.name.lower())
        execute(self.address, f"CREATE SCHEMA {self.schema}")
        with (
            test_postgres.dbapi.connect(self.address, autocommit=True) as connection,
            connection.cursor() as cursor,
        ):
            for name, rows in TABLES.items():
                cursor.adbc_ingest(name, rows, db_schema_name=self.schema)
            cursor.execute("SELECT current_setting('unix_socket_directories'), current_setting('port')")
            [(sockets, port)] = cursor.fetchall()
        execute(self.address, f"ALTER TABLE {self.schema}.person ALTER person_id TYPE numeric(38, 0)")
        place = {"adbc": {"driver": "postgresql", "uri": self.address}}
        if request.param == "odbc":
            if not (shutil.which("isql") and any(Path("/usr/lib").glob("*/odbc/psqlodbcw.so"))):
                pytest.skip("unixODBC, or its driver for PostgreSQL, is not installed")

            login = f"Server={sockets};Port={port};Database=postgres;UID=test"
            place = {"odbc": "Driver={PostgreSQL Unicode};" + login}
        self.omop = Source(**place, schema=self.schema, max_age_hours=24)
        self.flat = replace(self.omop, schema=None, query=f"SELECT * FROM {self.schema}.stays")

    def delete(self, table, rows):
        execute(self.address, f"DELETE FROM {self.schema}.{table} WHERE {rows}")


@pytest.fixture(params=["delta", "duckdb", *ON_A_SERVER])
def held(request, tmp_path):
    return {"delta": Delta, "duckdb": DuckDB}.get(request.param, Server)(tmp_path, request)


def cohort(site):
    return site.cohorts.compiled(design_of(parse_study(DOCUMENT)), site.policy)


def a_day_passes(monkeypatch):
    tomorrow = loader._now() + datetime.timedelta(hours=24)
    monkeypatch.setattr(loader, "_now", lambda: tomorrow)


@pytest.mark.parametrize("kind", ["omop", "flat"])
def test_the_rows_are_those_of_plain_files_and_wait_for_a_refresh(held, tmp_path, monkeypatch, kind):
    if kind == "omop":
        plain, read, table, first = DATABASE.write(tmp_path / "plain"), cohort, "person", "person_id"
    else:
        pq.write_table(FLAT, plain := tmp_path / "plain.parquet")
        read, table, first = lambda site: site.loader.current(), "stays", "patient_id"
    site = Site(tmp_path / "home", getattr(held, kind))
    expected = read(Site(tmp_path / "other", Source(path=str(plain))))
    assert read(site).version == expected.version and not site.loader.warning()
    assert not [each for each in operator.check_table(site.home.path) if each.severity == "error"]
    shutil.rmtree(site.home.data)
    assert read(site.restart()).version == expected.version

    held.delete(table, f"{first} = {TABLES[table][first][3]}")
    if site.home.source().is_unwatched:
        assert read(site).rows == expected.rows
        shutil.rmtree(site.home.data)
        with pytest.raises(NotRefreshed):
            read(site.restart())
        a_day_passes(monkeypatch)
    for asking in (read, lambda site: site.loader.recent()):
        with pytest.raises(NotRefreshed, match="changed since"):
            asking(site)
    site.refresh(**{"person" if kind == "omop" else "": expected.rows - 1})
    assert read(site).rows == expected.rows - 1


@pytest.mark.parametrize("held", ON_A_SERVER, indirect=True)
def test_a_server_s_copy_serves_only_for_the_stated_time(held, tmp_path, monkeypatch):
    with pytest.raises(TableError, match="max_age_hours"):
        Site(tmp_path / "unstated", replace(held.omop, max_age_hours=None))
    site = Site(tmp_path / "home", held.omop)
    assert site.registration().rows == 120
    a_day_passes(monkeypatch)
    for asking in (site.loader.store, site.loader.recent):
        with pytest.raises(NotRefreshed, match="may have changed"):
            asking()
    assert "site refresh" in site.loader.warning()


@pytest.mark.parametrize("held", ["duckdb", *ON_A_SERVER], indirect=True)
def test_a_database_s_faults_are_named_and_its_words_stay_private(held, tmp_path):
    with pytest.raises(TableError, match="'other' has no table person"):
        Site(tmp_path / "schema", replace(held.omop, schema="other"))
    with pytest.raises(TableError, match="could not be read") as raised:
        Site(
            tmp_path / "query",
            replace(held.flat, query="SELECT CAST(ward AS INTEGER) FROM (SELECT 'Smith' AS ward) q"),
        )
    assert "Smith" in raised.value.private and "Smith" not in str(raised.value)


@pytest.mark.parametrize("held", ["duckdb"], indirect=True)
def test_a_duckdb_file_that_is_being_written_is_not_read(held, tmp_path):
    site = Site(tmp_path / "home", replace(held.omop, max_age_hours=24))
    code = "import duckdb, sys; held = duckdb.connect(sys.argv[1]); print(flush=True); input()"
    with subprocess.Popen(
        [sys.executable, "-c", code, held.path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as writer:
        writer.stdout.readline()
        with pytest.raises(TableError, match="could not be read") as raised:
            site.refresh()
        writer.communicate(b"\n")
    assert "lock" in raised.value.private and cohort(site).rows == 120


@pytest.mark.parametrize("held", ["delta", "duckdb"], indirect=True)
def test_a_folder_of_sites_may_hold_them(held, tmp_path):
    assert held.omop in find_sources(tmp_path).values()


@pytest.mark.parametrize("held", ["delta"], indirect=True)
def test_a_delta_table_that_lacks_a_file_is_refused(held, tmp_path):
    Path(held.library.DeltaTable(held.flat.path).file_uris()[0]).unlink()
    with pytest.raises(TableError, match="Cannot read the Delta table"):
        Site(tmp_path / "home", held.flat)


@pytest.mark.parametrize("has_changed", [False, True])
def test_after_an_upgrade_a_copy_is_made_again_once_and_only_of_the_same_rows(
    held, tmp_path, monkeypatch, has_changed
):
    site = Site(tmp_path / "home", held.flat)
    rows, reads = site.loader.current().rows, []
    for module in (loader, snapshots):
        monkeypatch.setattr(module, "LAYOUT", module.LAYOUT + 1)
    monkeypatch.setattr(snapshots, "ingest", lambda *a, real=snapshots.ingest: reads.append(1) or real(*a))
    if has_changed:
        held.delete("stays", f"patient_id = {TABLES['stays']['patient_id'][3]}")
    for _ in range(3):
        with pytest.raises(NotRefreshed, match="site refresh") if has_changed else nullcontext():
            site.restart().loader.look_if_due(nullcontext)
            assert site.loader.current().rows == rows
    assert len(reads) == (not has_changed or held.flat.is_unwatched) and len(site.loader.versions()) == 1
    site.refresh()
    assert site.loader.current().rows == rows - has_changed
