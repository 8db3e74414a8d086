"""A database is read only when the hospital says that it is whole."""

from contextlib import nullcontext

import pytest

from fedeffect.data.omop import databases
from fedeffect.data.sources.source import NotRefreshed, Source, TableError
from fedeffect.site.access.policy import OmopRules, Policy
from fedeffect.site.loading import changes, loader
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.omop.test_postgres import loaded
from tests.data.sources.test_postgres import execute, pytestmark, server
from tests.site.loading.homes import Site
from tests.site.loading.test_omop_files import cohort

__all__ = ["pytestmark", "server"]

PERSONAL = [name for name, columns in cdm.COLUMNS.items() if "person_id" in columns]


def added_without(absent):
    moved = "CREATE TEMP TABLE n AS TABLE {{0}}.{0}; UPDATE n SET person_id = person_id + 1000"
    added = f"DO $$ BEGIN {moved}; INSERT INTO {{{{0}}}}.{{0}} TABLE n; DROP TABLE n; END $$"
    return [added.format(name) for name in PERSONAL if name != absent]


CHANGES = {
    "in_order": (["DELETE FROM {0}.condition_occurrence WHERE person_id >= 50"], 100),
    "in_no_order": (["DELETE FROM {0}.condition_occurrence WHERE hashint8(person_id) > 0"], 100),  # W34
    "emptied": (["TRUNCATE {0}.measurement"], 100),
    "one_opts_out": (["DELETE FROM {0}.person WHERE person_id = 7"], 99),
    "one_value": (["UPDATE {0}.person SET year_of_birth = 1901 WHERE person_id = 7"], 100),
    "no_deaths": (added_without("death"), 200),  # W69
    "no_measurements": (added_without("measurement"), 200),  # R23
    "dropped": (["DROP TABLE {0}.death"], 100),
}


@pytest.mark.parametrize("schema", CHANGES)
def test_any_change_of_a_schema_waits_for_a_refresh_and_for_nothing_else(server, tmp_path, schema):
    site, (statements, rows) = (
        Site(tmp_path, loaded(server, schema, hospitals.hospital(0, 100)[0])),
        CHANGES[schema],
    )
    execute(server, *(each.format(schema) for each in statements))
    with pytest.raises(NotRefreshed):
        cohort(site)
    site.refresh()
    assert cohort(site).rows == rows


def test_other_writes_cost_one_look_and_stop_nothing(server, tmp_path, monkeypatch):
    site, looks = Site(tmp_path, loaded(server, "busy", hospitals.hospital(0, 50)[0])), []
    monkeypatch.setattr(
        databases, "checksums", lambda at, real=databases.checksums: looks.append(1) or real(at)
    )
    execute(server, "CREATE TABLE busy.results AS SELECT 1", "UPDATE busy.person SET person_id = person_id")
    assert site.loader.store() is site.loader.store() and looks == [1]


def test_a_table_that_no_study_may_read_needs_no_grant_and_may_be_faulty(server, tmp_path):
    source = loaded(server, "partly", hospitals.hospital(0, 50)[0])
    execute(
        server,
        "REVOKE SELECT ON partly.procedure_occurrence FROM partly",
        "ALTER TABLE partly.measurement ALTER measurement_date TYPE text USING 'soon'",
    )
    site = Site(tmp_path, source, Policy(omop=OmopRules(("drug", "condition"))))
    execute(server, "CREATE TABLE partly.results AS SELECT 1")
    assert cohort(site).rows == 50


def queried(server, tmp_path, name):
    execute(server, f"CREATE TABLE {name} AS SELECT generate_series(1, 99) AS age")
    return Site(tmp_path, Source(postgres=server, query=f"TABLE {name}"))


def test_no_batch_of_a_reload_is_registered_or_studied(server, tmp_path, monkeypatch):
    """R9."""
    monkeypatch.setattr(loader, "QUERY_EVERY_S", 0)
    site = queried(server, tmp_path, "batches")
    for batch in ("TRUNCATE batches", "INSERT INTO batches VALUES (1)", "INSERT INTO batches VALUES (2)"):
        execute(server, batch)
        for use in (lambda: site.loader.look_if_due(nullcontext), site.loader.recent, site.loader.current):
            with pytest.raises(NotRefreshed):
                use()
    assert [part.rows for part in site.refresh().parts] == [2]
    assert site.loader.recent().rows == site.loader.current().rows == 2


def test_a_reload_of_the_same_rows_needs_no_refresh(server, tmp_path, monkeypatch):
    monkeypatch.setattr(changes, "_LEAST_PAUSE_S", 0)
    monkeypatch.setattr(changes, "_IDLE_TIMES", 0)
    site = queried(server, tmp_path, "again")
    execute(server, "DELETE FROM again WHERE age > 50")
    with pytest.raises(NotRefreshed):
        site.loader.current()
    execute(server, "INSERT INTO again SELECT generate_series(51, 99)")
    assert site.loader.current().rows == site.loader.recent().rows == 99


def test_housekeeping_does_not_run_the_query_but_a_new_study_does(server, tmp_path):
    site = queried(server, tmp_path, "visits")
    site.loader.current()
    execute(server, "DROP TABLE visits")
    site.loader.look_if_due(nullcontext)
    assert site.loader.recent().rows == 99
    with pytest.raises(TableError, match="visits"):
        site.loader.current()
    site.set(max_age_hours=1)
    assert site.loader.current().rows == 99


def test_another_query_offers_no_old_rows(server, tmp_path):
    site = queried(server, tmp_path, "ages")
    site.set(query="SELECT * FROM misspelt")
    for _ in range(2):
        with pytest.raises(TableError, match="misspelt"):
            site.loader.recent()
    site.set(query="SELECT generate_series(1, 50) AS age")
    with pytest.raises(NotRefreshed):
        site.loader.recent()
    site.refresh()
    assert site.loader.recent().rows == 50
