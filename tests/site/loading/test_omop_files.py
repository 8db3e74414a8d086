"""A folder of OMOP tables is read only when the hospital says that it is whole."""

import datetime
import errno
import itertools
import os
import shutil
import subprocess
import sys

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from msgspec import UNSET

from fedeffect.data.omop import compiler, fields, pages, sorting
from fedeffect.data.omop.store import Store
from fedeffect.data.sources.source import NotRefreshed, Source, TableError, Unreadable
from fedeffect.site.access.policy import OmopRules, Policy, open_policy
from fedeffect.site.loading import loader
from fedeffect.site.omop.cohorts import DesignCohorts
from fedeffect.site.troubles import lasting_reason
from fedeffect.study.omop.design import design_of
from fedeffect.study.parse import parse_study
from fedeffect.support.checked import Damaged
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.site.loading.homes import Site

DESIGN = design_of(parse_study(cdm.STUDY))
CONDITIONS = "condition_occurrence"


@pytest.fixture
def tables(tmp_path):
    return hospitals.hospital(0, 100)[0].write(tmp_path / "cdm")


@pytest.fixture
def site(tmp_path, tables):
    return Site(tmp_path / "home", Source(path=str(tables)))


def cohort(site):
    return site.cohorts.compiled(DESIGN, site.policy)


def drop_a_patient(tables):
    pq.write_table(pq.read_table(tables / "person.parquet")[1:], tables / "person.parquet")


def add_a_part(tables):
    pq.write_table(pq.read_table(tables / f"{CONDITIONS}.parquet")[:1], tables / f"{CONDITIONS}_2.parquet")


CHANGES = {
    "one patient opts out": (drop_a_patient, 99),
    "a part is added": (add_a_part, 100),
    "a table is withdrawn": (lambda tables: (tables / "measurement.parquet").unlink(), 100),
    "a smaller export": (lambda tables: hospitals.hospital(1, 30)[0].write(tables), 30),
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("restarts", [False, True])
def test_any_change_waits_for_a_refresh_and_for_nothing_else(site, tables, change, restarts):
    begun, (make, rows) = cohort(site), CHANGES[change]
    make(tables)
    with pytest.raises(NotRefreshed, match=r"has changed .* `fedeffect site refresh`") as raised:
        cohort(site.restart() if restarts else site)
    assert lasting_reason(raised.value) is None and site.cohorts.open(begun.version).rows == 100
    site.refresh()
    assert cohort(site).rows == rows
    assert len([*site.home.stores_folder.iterdir()]) == 1


def test_an_export_that_is_under_way_is_never_read(site, tables, tmp_path):
    new = hospitals.hospital(0, 150)[0].write(tmp_path / "new", as_csv=True)
    steps = [file.unlink for file in sorted(tables.iterdir())]
    steps += [lambda file=file: file.rename(tables / file.name) for file in sorted(new.iterdir())]
    for step in steps:
        step()
        with pytest.raises(NotRefreshed):
            cohort(site)
    site.refresh()
    assert cohort(site).rows == 150


def test_the_manifest_lists_each_file_s_rows_and_the_absent_tables(site, tables):
    add_a_part(tables)
    (tables / "death.parquet").unlink()
    (tables / "notes.md").write_text("Exported nightly")
    manifest = site.refresh()
    files = {file.name: pq.read_metadata(file).num_rows for file in tables.glob("*.parquet")}
    assert {part.name: part.rows for part in manifest.parts} == files
    assert {"death", "cdm_source"} <= {*manifest.absent} and CONDITIONS not in manifest.absent


def test_files_that_were_only_touched_or_moved_need_no_refresh(site, tables, tmp_path):
    version = cohort(site).version
    (tables / "person.parquet").touch()
    assert cohort(site).version == version
    site.set(path=str(shutil.copytree(tables, tmp_path / "moved")))
    assert cohort(site).version == version


def test_a_change_that_keeps_the_size_and_the_time_is_seen(tmp_path):
    tables = hospitals.hospital(0, 100)[0].write(tmp_path / "cdm", as_csv=True)
    site, file = Site(tmp_path / "home", Source(path=str(tables))), tables / "person.csv"
    before = file.stat()
    file.write_bytes(file.read_bytes().replace(b",8507,", b",8532,"))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(NotRefreshed):
        cohort(site)


def test_a_lost_copy_is_made_again_only_from_the_files_that_were_listed(site, tables):
    version = cohort(site).version
    shutil.rmtree(site.home.data)
    assert cohort(site).version == version
    shutil.rmtree(site.home.data)
    drop_a_patient(tables)
    with pytest.raises(NotRefreshed):
        cohort(site)


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_a_damaged_copy_is_made_again(site, tables, tmp_path, is_refreshed):
    store = site.loader.store()
    content = bytearray((store.folder / CONDITIONS).read_bytes())
    content[store.index.tables[CONDITIONS].pages[0].columns["day"].at] ^= 1  # which is another sound date
    (store.folder / CONDITIONS).write_bytes(content)
    if is_refreshed:
        site.refresh()
    else:
        with pytest.raises(Damaged):
            cohort(site)
        site.loader.doubt()
    assert cohort(site).version == cdm.compiled(tables, tmp_path, access=site.policy.omop_access()).version


def test_a_source_that_never_rests_serves_until_its_copy_is_too_old(site, tables, monkeypatch):
    site.set(max_age_hours=24)
    drop_a_patient(tables)
    assert cohort(site).rows == 100
    tables.rename(away := tables.with_name("away"))
    assert site.loader.is_omop() and cohort(site.restart()).rows == 100
    away.rename(tables)
    tomorrow = loader._now() + datetime.timedelta(hours=24)
    monkeypatch.setattr(loader, "_now", lambda: tomorrow)
    with pytest.raises(NotRefreshed):
        cohort(site)


@pytest.mark.parametrize(
    ("holder", "step"), [(fields, "typed"), (pages, "encode"), (sorting.Writer, "in_order"), (Store, "put")]
)
def test_a_full_disk_during_a_load_leaves_the_old_copy_serving(site, tables, monkeypatch, holder, step):
    calls, real = itertools.count(), getattr(holder, step)

    def full(*arguments):
        if next(calls) >= 8:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real(*arguments)

    site.set(max_age_hours=24)
    drop_a_patient(tables)
    with monkeypatch.context() as patched, pytest.raises(OSError, match="No space"):
        patched.setattr(holder, step, full)
        site.refresh()
    assert cohort(site.restart()).rows == 100 and len([*site.home.stores_folder.iterdir()]) == 1


KILLED = """
import os, pathlib, sys
from fedeffect.data.omop import derived, fields, sorting
from fedeffect.site import operator
from fedeffect.site.loading import loader, stores
{place} = lambda *_: os.kill(os.getpid(), 9)
operator.refresh(pathlib.Path(sys.argv[1]))
"""


@pytest.mark.parametrize(
    ("place", "rows"),
    [
        ("fields.typed", 100),
        ("sorting.Writer.in_order", 100),
        ("derived._place", 100),
        ("stores.sync_path", 100),
        ("loader.write_file", 100),
        ("stores.Stores.prune", 99),
    ],
)
def test_a_load_that_is_killed_leaves_one_whole_copy_serving(site, tables, place, rows):
    site.set(max_age_hours=24)
    drop_a_patient(tables)
    assert subprocess.run([sys.executable, "-c", KILLED.format(place=place), site.home.path]).returncode == -9
    assert cohort(site).rows == cohort(site.restart()).rows == rows
    site.refresh()
    assert cohort(site).rows == 99 and len([*site.home.stores_folder.iterdir()]) == 1


def test_the_job_s_count_finds_an_earlier_export_that_no_record_shows(site, tables):
    """W65: its dates were masked otherwise."""
    rows = pq.read_table(tables / f"{CONDITIONS}.parquet")
    masked = pc.add(rows[2], pa.scalar(7 * 86_400, pa.duration("s"))).cast(pa.date32())
    pq.write_table(
        rows.set_column(2, rows.column_names[2], masked), old := tables / f"{CONDITIONS}_2.parquet"
    )
    with pytest.raises(TableError, match=f"has {2 * len(rows):,} rows, and not {len(rows):,}"):
        site.refresh(person=100, **{CONDITIONS: len(rows)})
    with pytest.raises(NotRefreshed):
        cohort(site)
    assert len([*site.home.stores_folder.iterdir()]) == 1
    old.unlink()
    with pytest.raises(TableError, match="'person'"):
        site.refresh(persons=100)
    site.refresh(person=100, **{CONDITIONS: len(rows)})
    assert cohort(site).rows == 100


def test_a_fault_stops_a_refresh_only_if_studies_may_read_its_table(tmp_path, tables):
    (tables / "measurement.parquet").unlink()
    (tables / "measurement.csv").write_text("person_id,measurement_concept_id,measurement_date\n1,30,soon\n")
    site = Site(tmp_path / "home", Source(path=str(tables)), Policy(omop=OmopRules(("drug", "condition"))))
    assert cohort(site).rows == 100
    site.policy = open_policy()
    for reading in (site.refresh, site.registration, lambda: cohort(site)):
        with pytest.raises(Unreadable, match="measurement_date holds"):
            reading()


def test_no_study_goes_on_with_a_cohort_that_an_earlier_release_compiled(site, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr(compiler, "RULES", UNSET)
        cohort(site)
    cohorts = DesignCohorts(site.restart().cohorts, DESIGN, open_policy(), lambda: None)
    (version,) = cohorts.versions()
    assert cohorts.open(version) is None and cohorts.cohorts.open(version)
    assert cohorts.open(cohorts.current().version)


def test_a_stated_date_gives_way_once_other_rows_are_loaded(site, tables):
    def dates():
        return {cohort(site).extract_date.isoformat(), site.registration().extract_date}

    site.set(extract_date=datetime.date(2020, 1, 31))
    for _ in range(2):
        site.refresh()
        assert dates() == {"2020-01-31"}
    drop_a_patient(tables)
    for _ in range(2):
        site.refresh()
        assert dates() == {site.restart().loader.store().index.written.isoformat()}
    site.set(extract_date=datetime.date(2021, 1, 31))
    assert dates() == {"2021-01-31"}


def test_two_parts_that_have_just_been_opened_are_waited_for(site, tables):
    (tables / f"{CONDITIONS}.parquet").unlink()
    (tables / CONDITIONS).mkdir()
    for name in "ab":
        (tables / CONDITIONS / f"{name}.parquet").write_bytes(b"PAR1")
    with pytest.raises(NotRefreshed) as raised:
        cohort(site)
    assert lasting_reason(raised.value) is None
    with pytest.raises(TableError, match="unfinished"):
        site.refresh()
    with pytest.raises(NotRefreshed) as raised:
        cohort(site)
    assert "cannot be read" in lasting_reason(raised.value)
