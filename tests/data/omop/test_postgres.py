"""Runs against a real PostgreSQL server, and skips where none is installed."""

import shutil
import subprocess
from functools import partial
from pathlib import Path

import pytest
import tomli_w
from msgspec.structs import replace
from pyarrow import csv

from fedeffect.data.omop import databases, sources
from fedeffect.data.omop.cdm import TABLES
from fedeffect.data.sources.databases import connected
from fedeffect.data.sources.source import NotRefreshed, Source, TableError
from fedeffect.site import operator
from fedeffect.site.access.policy import open_policy
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from tests.data.omop import eunomia, hospitals
from tests.data.omop import records as cdm
from tests.data.sources.test_postgres import INITDB, dbapi, execute, pytestmark, server
from tests.end_to_end.network import Network
from tests.site.loading.homes import Site

__all__ = ["pytestmark", "server"]

VOCABULARY = ("concept", "concept_ancestor", "vocabulary")


def loaded(server, schema, database):
    """A source that reads the tables as a role that may only select. The vocabulary has its own schema."""
    words = f"{schema}_words"
    execute(server, f'CREATE SCHEMA "{schema}"', f'CREATE SCHEMA "{words}"', f'CREATE ROLE "{schema}" LOGIN')
    with dbapi.connect(server, autocommit=True) as connection, connection.cursor() as cursor:
        for name in cdm.COLUMNS:
            cursor.adbc_ingest(
                name, database.table(name), db_schema_name=words if name in VOCABULARY else schema
            )
    grants = "USAGE ON SCHEMA", "SELECT ON ALL TABLES IN SCHEMA"
    execute(server, *(f'GRANT {grant} "{schema}", "{words}" TO "{schema}"' for grant in grants))
    return Source(postgres=server.replace("test@", f"{schema}@"), schema=schema, vocabulary_schema=words)


def test_a_schema_gives_the_same_cohort_as_files(server, tmp_path):
    database, _ = hospitals.hospital(0, 300)
    source = loaded(server, "Same", database)
    execute(
        server,
        'ALTER TABLE "Same".person ALTER person_id TYPE numeric(38, 0), ALTER year_of_birth TYPE int2',
        'ALTER TABLE "Same".measurement ALTER value_as_number TYPE numeric',
        'ALTER TABLE "Same".measurement ALTER measurement_date TYPE timestamp',
        'ALTER TABLE "Same".drug_exposure ALTER drug_concept_id TYPE text',
        'ALTER TABLE "Same".condition_occurrence RENAME person_id TO "PERSON_ID"',
        'ALTER TABLE "Same".condition_occurrence RENAME TO "CONDITION_OCCURRENCE"',
    )
    document = hospitals.STUDY | cdm.study(
        new_users={"on_treatment": {}}, concepts=hospitals.STUDY["concepts"]
    )
    assert (
        cdm.compiled(source, tmp_path, document).version == cdm.compiled(database, tmp_path, document).version
    )
    operator.SiteHome(tmp_path).configure(source, open_policy())
    assert "have 300 people" in operator.check_table(tmp_path)[0].message


def before_reading(monkeypatch, table, change):
    """Makes the change once, within the next load, just before that table is read."""
    changes = [change]

    def batches(reader, real=databases.TableReader.batches):
        if reader.table.name == table and changes:
            changes.pop()()
        return real(reader)

    monkeypatch.setattr(databases.TableReader, "batches", batches)


def test_a_load_sees_one_moment_and_the_next_sees_the_change(server, tmp_path, monkeypatch):
    source = loaded(server, "moment", cdm.Database().patient(1, (cdm.TARGET, 0)))
    insert = f"INSERT INTO moment.condition_occurrence VALUES (1, {cdm.BLEED}, '2000-01-05')"
    before_reading(monkeypatch, "condition_occurrence", partial(execute, server, insert))
    assert cdm.values(cdm.compiled(source, tmp_path), 1, "bleed") == (0,)
    assert cdm.values(cdm.compiled(source, tmp_path), 1, "days_to_bleed") == (4,)


def test_a_table_that_the_role_may_not_read_does_not_pass_for_empty(server, tmp_path):
    source = loaded(server, "shut", cdm.Database().patient(1, (cdm.TARGET, 0), deaths=[5]))
    execute(server, "REVOKE SELECT ON shut.death FROM shut")
    with pytest.raises(TableError, match=r'permission denied for table "shut"\."death"'):
        cdm.compiled(source, tmp_path)
    with pytest.raises(TableError, match="schema 'cmd' has no table person"):
        cdm.compiled(Source(postgres=server, schema="cmd"), tmp_path)


def test_eunomia_split_over_four_schemas_gives_the_published_counts(server, tmp_path):
    files, sites = eunomia.unpacked(tmp_path), tmp_path / "sites"
    sites.mkdir()
    with dbapi.connect(server, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE SCHEMA eunomia")
        for table in TABLES:
            read = csv.read_csv(
                files / f"{table.name.upper()}.csv", parse_options=csv.ParseOptions(newlines_in_values=True)
            )
            wanted = {each.column.upper() for each in table.fields.values()}
            read = read.select([name for name in read.column_names if name in wanted])
            cursor.adbc_ingest(table.name, read, db_schema_name="eunomia")
    for part in range(4):
        execute(server, f"CREATE SCHEMA part_{part}")
        for table in (each for each in TABLES if "person" in each.fields):
            rows = f'SELECT * FROM eunomia.{table.name} WHERE "PERSON_ID"::int8 % 4 = {part}'
            execute(server, f"CREATE VIEW part_{part}.{table.name} AS {rows}")
        source = {"postgres": server, "schema": f"part_{part}", "vocabulary_schema": "eunomia"}
        (sites / f"part_{part}.source.toml").write_text(tomli_w.dumps(source))
    (tmp_path / "study.toml").write_text(tomli_w.dumps(eunomia.BY_ULCER))
    (tmp_path / "history.toml").write_text(tomli_w.dumps(eunomia.BY_HISTORY))
    with Network(sites, tmp_path / "home") as network:
        by_history = network.json("submit", tmp_path / "history.toml", "--wait")
        totals = network.json("dry-run", tmp_path / "study.toml")["totals"]
        result = network.json("submit", tmp_path / "study.toml", "--wait")
    assert (totals["treated"], totals["control"], totals["events"]) == pytest.approx((1800, 830, 479), abs=40)
    assert [site["status"] for site in result["sites"]] == ["included"] * 4
    # Each has one draw of noise, of about 0.035. test_eunomia.py holds several draws to closer limits.
    ratios = [each["estimands"]["hazard_ratio"] for each in (result, by_history)]
    assert all(ratio["low"] < eunomia.PUBLISHED_RATIO < ratio["high"] for ratio in ratios)
    assert sum(ratio["estimate"] for ratio in ratios) / 2 == pytest.approx(eunomia.RATIO_IN_EVERYONE, abs=0.1)


@pytest.mark.parametrize("table", ["condition_occurrence", "concept"])
def test_a_table_that_is_reloaded_meanwhile_does_not_pass_for_empty(server, tmp_path, monkeypatch, table):
    source = loaded(server, f"re_{table}", cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.BLEED, 4)))
    name = f"{source.vocabulary_schema if table in VOCABULARY else source.schema}.{table}"
    execute(server, f"CREATE TABLE {name}_new AS TABLE {name}")

    reload = f"DO $$ BEGIN TRUNCATE {name}; INSERT INTO {name} TABLE {name}_new; END $$"
    before_reading(monkeypatch, table, partial(execute, server, reload))
    with pytest.raises(TableError, match="reloaded while it was read"):
        cdm.compiled(source, tmp_path)
    assert cdm.values(cdm.compiled(source, tmp_path), 1, "days_to_bleed") == (4,)


def test_no_cohort_of_a_foreign_table_is_reused(server, tmp_path):
    source = loaded(server, "abroad", cdm.Database().patient(1, (cdm.TARGET, 0)))
    file = Path(server.partition("host=")[2], "conditions.csv")
    execute(
        server,
        "CREATE EXTENSION file_fdw",
        "CREATE SERVER files FOREIGN DATA WRAPPER file_fdw",
        "DROP TABLE abroad.condition_occurrence",
        "CREATE FOREIGN TABLE abroad.condition_occurrence (person_id int, condition_concept_id int, "
        f"condition_start_date date) SERVER files OPTIONS (filename '{file}', format 'csv')",
        "GRANT SELECT ON abroad.condition_occurrence TO abroad",
    )
    site, design = Site(tmp_path, source, is_refreshed=False), design_of(parse_study(cdm.STUDY))
    for day in (4, 5, 6):
        file.write_text(f"1,{cdm.BLEED},{cdm.date(day)}\n")
        with pytest.raises(NotRefreshed):
            site.cohorts.compiled(design, open_policy())
        site.refresh()
        assert cdm.values(site.cohorts.compiled(design, open_policy()), 1, "days_to_bleed") == (day,)


def test_infinite_ends_unsigned_ids_and_zoned_dates_are_read_as_meant(server, tmp_path):
    source = loaded(server, "odd", cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.BLEED, 4)))
    people = (name for name, columns in cdm.COLUMNS.items() if "person_id" in columns)
    execute(
        server,
        *(
            f"ALTER TABLE odd.{name} ALTER person_id TYPE numeric USING {2**64} - person_id"
            for name in people
        ),
        "UPDATE odd.observation_period SET observation_period_end_date = 'infinity'",
        "ALTER TABLE odd.drug_exposure ALTER drug_exposure_start_date TYPE timestamptz "
        "USING drug_exposure_start_date::timestamp AT TIME ZONE 'Europe/Berlin'",
    )
    source = replace(source, time_zone="Europe/Berlin")
    assert cdm.values(cdm.compiled(source, tmp_path), -1, "prior_observation", "days_to_bleed") == (1, 4)


def test_a_schema_that_is_swapped_meanwhile_is_read_again(server, tmp_path, monkeypatch):
    source = loaded(server, "live", cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.BLEED, 4)))
    loaded(server, "staged", cdm.Database().patient(2, (cdm.TARGET, 0), (cdm.BLEED, 4)))
    execute(server, "GRANT staged TO live")

    swap = "ALTER SCHEMA live RENAME TO former", "ALTER SCHEMA staged RENAME TO live"
    before_reading(monkeypatch, "condition_occurrence", partial(execute, server, *swap))
    with pytest.raises(TableError, match="reloaded while it was read"):
        cdm.compiled(source, tmp_path)
    assert cdm.values(cdm.compiled(source, tmp_path), 2, "days_to_bleed") == (4,)


def test_a_stated_zone_moves_no_column_of_midnights(server, tmp_path):
    source = loaded(server, "western", cdm.Database().patient(1, (cdm.TARGET, 0), (cdm.BLEED, 4)))
    execute(server, "ALTER TABLE western.drug_exposure ALTER drug_exposure_start_date TYPE timestamptz")
    source = replace(source, time_zone="Pacific/Honolulu")
    assert cdm.values(cdm.compiled(source, tmp_path), 1, "days_to_bleed") == (4,)


@pytest.mark.skipif(not shutil.which("pg_basebackup"), reason="pg_basebackup is not installed")
def test_nothing_that_was_read_from_a_standby_is_reused(server):
    source = loaded(server, "replica", cdm.Database().patient(1, (cdm.TARGET, 0)))
    folder = Path(server.partition("host=")[2])

    def run(program, *arguments):
        command = [
            shutil.which(program, path=Path(INITDB).parent) or program,
            "-D",
            folder / "standby",
            *arguments,
        ]
        subprocess.run(command, user=folder.stat().st_uid, cwd=folder, check=True, stdout=subprocess.DEVNULL)

    run("pg_basebackup", "-d", server, "-RN", "-c", "fast")
    run("pg_ctl", "start", "-l", "standby.log", "-o", f"-k {folder}/standby -c listen_addresses=")
    try:
        assert sources.state(source) and not sources.state(replace(source, postgres=f"{server}/standby"))
    finally:
        run("pg_ctl", "stop", "-m", "immediate")


def test_a_zone_named_like_an_abbreviation_has_its_summer_time(server, tmp_path):
    source = loaded(server, "central", hospitals.hospital(0, 300)[0])
    plain = cdm.compiled(source, tmp_path).version
    execute(
        server,
        "ALTER TABLE central.condition_occurrence ALTER condition_start_date TYPE timestamptz "
        "USING condition_start_date::timestamp AT TIME ZONE 'Europe/Brussels'",
    )
    assert cdm.compiled(replace(source, time_zone="CET"), tmp_path).version == plain


@pytest.mark.parametrize(("schema", "zone"), [("zero", None), ("zoned_zero", "America/New_York")])
def test_the_timestamp_zero_is_no_date_on_a_western_server(server, tmp_path, schema, zone):
    source = loaded(server, schema, hospitals.hospital(0, 300)[0])
    execute(
        server,
        f"UPDATE {schema}.condition_occurrence SET condition_start_date = 'epoch' WHERE person_id < 99",
    )
    plain = cdm.compiled(source, tmp_path)
    execute(
        server,
        f"ALTER ROLE {schema} SET TimeZone = 'America/New_York'",
        f"ALTER TABLE {schema}.condition_occurrence ALTER condition_start_date TYPE timestamptz USING "
        "coalesce(nullif(condition_start_date, 'epoch') + time '18:00', 'epoch') AT TIME ZONE 'UTC'",
    )
    zoned = cdm.compiled(replace(source, time_zone=zone), tmp_path)
    assert zoned.provenance.doubts == plain.provenance.doubts != ()


def test_midnights_in_utc_are_dates_on_a_server_in_any_zone(server, tmp_path):
    source = loaded(server, "utc_dates", hospitals.hospital(0, 300)[0])
    plain = cdm.compiled(source, tmp_path).version
    execute(
        server,
        "ALTER TABLE utc_dates.drug_exposure ALTER drug_exposure_start_date TYPE timestamptz "
        "USING drug_exposure_start_date::timestamp AT TIME ZONE 'UTC'",
    )
    for zone in ("America/New_York", "America/Bogota"):
        execute(server, f"ALTER ROLE utc_dates SET TimeZone = '{zone}'")
        for stated in (None, zone):
            assert cdm.compiled(replace(source, time_zone=stated), tmp_path).version == plain


def test_a_session_that_the_server_ends_for_idling_is_named(server):
    source = loaded(server, "idle", cdm.Database())
    execute(server, "ALTER ROLE idle SET idle_in_transaction_session_timeout = '1s'")
    with pytest.raises(TableError, match="idle_in_transaction_session_timeout"), connected(source):
        execute(
            server,
            "DO $$ BEGIN WHILE EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'idle') LOOP "
            "PERFORM pg_stat_clear_snapshot(), pg_sleep(0.05); END LOOP; END $$",
        )


def test_a_standby_s_conflict_is_named(server, tmp_path):
    source = loaded(server, "conflict", cdm.Database().patient(1, (cdm.TARGET, 0), deaths=[5]))
    execute(
        server,
        "ALTER TABLE conflict.death RENAME TO dead",
        "CREATE FUNCTION conflict.cancel() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION "
        "'canceling statement due to conflict with recovery' USING ERRCODE = '40001'; END $$",
        "CREATE VIEW conflict.death AS SELECT * FROM conflict.dead WHERE conflict.cancel()",
        "GRANT SELECT ON conflict.death TO conflict",
    )
    with pytest.raises(TableError, match="max_standby_streaming_delay"):
        cdm.compiled(source, tmp_path)
