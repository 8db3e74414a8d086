"""`fedeffect site refresh`, beside a running node and without one, on flat tables."""

import datetime
import json
import os
import resource
import subprocess
from contextlib import nullcontext

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedeffect.data.sources.source import NotRefreshed, Source, TableError
from fedeffect.site import operator
from fedeffect.site.decisions.store import DecisionStore
from tests.end_to_end.network import COMMAND, fedeffect
from tests.site.harness import Hospital, patients, until
from tests.site.loading.homes import Site
from tests.site.tables.test_snapshots import csv_text
from tests.site.test_node import PROFILE
from tests.worlds.wards import known


def write_part(folder, name, seed, rows=600):
    folder.mkdir(exist_ok=True)
    pq.write_table(pa.table(patients(rows, seed)), folder / f"{name}.parquet")


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        write_part(tmp_path / "parts", "a", 0)
        hospital.home.configure(Source(path=str(tmp_path / "parts")), hospital.home.policy())
        hospital.start()
        yield hospital


def troubles(site):
    return [json.loads(call.body)["trouble"] for call in site.script.sent("poll")[-1:]]


@pytest.mark.parametrize("comes_back", ["running", "restarted", "from 0.6.0"])
async def test_a_site_says_that_it_waits_and_its_begun_studies_go_on(site, tmp_path, comes_back):
    first = await site.script.ask("begun", PROFILE)
    write_part(tmp_path / "parts", "b", 1)
    if comes_back != "running":
        site.kill()
        if comes_back == "from 0.6.0":
            site.home.manifest_file.unlink()
        site.start()
    await until(lambda: troubles(site) == ["not_refreshed"] and "fedeffect site refresh" in site.events)
    site.script.post("new", PROFILE)
    await until(lambda: '"retrying"' in site.events)
    assert (await site.script.ask("begun", PROFILE, 1, pin=first.parts["pin"])).body == first.body
    assert any("site refresh" in each.message for each in operator.check_table(site.home.path))
    assert not [call for call in site.script.sent("summary", "refuse") if call.parts["study"] == "new"]
    printed = fedeffect("site", "refresh", "--home", site.home.path).stdout.split()
    assert printed.count("600") == 2 and {"a.parquet", "b.parquet"} < {*printed}
    assert (await site.script.answer("new")).parts["table"] != first.parts["table"]
    assert (await site.script.ask("begun", PROFILE, 2, pin=first.parts["pin"])).body == first.body
    await until(lambda: troubles(site) == [None])


async def test_a_refresh_that_fails_lets_new_studies_go_on_without_the_site(site, tmp_path):
    await site.script.ask("begun", PROFILE)
    write_part(tmp_path / "parts", "a.old", 1)
    failed = fedeffect("site", "refresh", "--home", site.home.path, expect=2)
    assert "a.old.parquet seems to be a copy" in failed.stderr
    refusal = (await site.script.ask("new", PROFILE)).refusal
    assert refusal.status == "not_estimable" and "cannot be read" in refusal.reason


def test_the_job_s_count_finds_a_first_extract_that_was_cut(tmp_path):
    """W30."""
    write_part(tmp_path / "parts", "a", 0)
    site = Site(tmp_path / "home", Source(path=str(tmp_path / "parts")), is_refreshed=False)
    command = "site", "refresh", "--home", site.home.path, "--rows"
    assert "has 600 rows, and not 1,200" in fedeffect(*command, "1200", expect=2).stderr
    assert "--rows N" in fedeffect(*command, "person=600", expect=2).stderr
    assert "whole number" in fedeffect(*command, "many", expect=2).stderr
    with pytest.raises(NotRefreshed, match="The last refresh failed"):
        site.loader.current()
    [part] = json.loads(fedeffect(*command, "600", "--json").stdout)["parts"]
    assert (part["name"], part["rows"], site.loader.current().rows) == ("a.parquet", 600, 600)


@pytest.mark.parametrize("kept", [slice(99), slice(-5), slice(None, None, -2)])
def test_a_lone_file_is_whole_if_it_was_renamed_and_not_if_it_is_being_written(tmp_path, kept):
    """W30: no byte tells a file that is cut at the end of a row from a shorter one."""
    (path := tmp_path / "t.csv").write_text(csv_text())
    site = Site(tmp_path / "home", Source(path=str(path)), is_refreshed=False)
    assert site.loader.current().rows == 300
    path.touch()
    assert site.loader.current().rows == 300
    header, *rows = csv_text().splitlines(keepends=True)
    path.write_text(header + "".join(rows[kept]))
    with pytest.raises(NotRefreshed):
        site.restart().loader.current()
    site.refresh()
    assert site.loader.current().rows == len(rows[kept])
    (tmp_path / "next").write_text(header + "".join(rows[:50]))
    (tmp_path / "next").replace(path)
    assert site.loader.current().rows == 50


@pytest.mark.parametrize("way", ["moved aside", "link", "folder"])
def test_a_lone_file_that_is_new_but_still_growing_is_not_whole(tmp_path, way):
    header, *rows = csv_text().splitlines(keepends=True)

    def write(path, rows):
        """As a job does, for longer than a tick of the clock."""
        path.parent.mkdir(exist_ok=True)
        path.write_text(header)
        while path.stat().st_ctime_ns <= path.parent.stat().st_ctime_ns or path.read_text() == header:
            path.write_text(header + "".join(rows))

    write(path := tmp_path / "live" / "t.csv", rows)
    site = Site(tmp_path / "home", Source(path=str(path)))
    if way == "moved aside":
        path.rename(tmp_path / "yesterday.csv")
        write(path, rows[:99])
        with pytest.raises(NotRefreshed):
            site.loader.current()
        site.refresh()
    else:
        write(new := tmp_path / "next" / "t.csv", rows[:99])
        path.unlink()
        path.symlink_to(new) if way == "link" else new.parent.replace(path.parent)
    assert site.loader.current().rows == 99


def test_the_same_rows_take_the_date_of_a_refresh_in_another_process(tmp_path):
    write_part(tmp_path / "parts", "a", 0)
    site = Site(tmp_path / "home", Source(path=str(tmp_path / "parts")))
    site.loader.current()
    os.utime(tmp_path / "parts" / "a.parquet", (1_600_000_000, 1_600_000_000))
    site.refresh()
    assert site.loader.current().extract_date == datetime.date.fromtimestamp(1_600_000_000)


async def test_a_stopped_site_keeps_only_the_copies_that_studies_need(site, tmp_path):
    first = await site.script.ask("begun", PROFILE)
    site.kill()
    for seed in (1, 2, 3):
        write_part(tmp_path / "parts", "a", seed)
        operator.refresh(site.home.path)
    assert len([*site.home.snapshots_folder.glob("*/manifest.json")]) == 2
    site.start()
    assert (await site.script.ask("begun", PROFILE, 1, pin=first.parts["pin"])).body == first.body


async def test_a_site_that_has_withdrawn_copies_nothing(site):
    await site.script.ask("begun", PROFILE)
    DecisionStore(site.home).withdraw()
    await until(site.home.copies_gone_file.exists)
    assert "has withdrawn" in fedeffect("site", "refresh", "--home", site.home.path, expect=2).stderr
    assert not [*site.home.data.glob("snapshots/*")]


def test_a_refresh_with_no_room_says_so_and_leaves_the_old_rows_serving(tmp_path):
    write_part(tmp_path / "parts", "a", 0)
    site = Site(tmp_path / "home", Source(path=str(tmp_path / "parts"), max_age_hours=1))
    write_part(tmp_path / "parts", "b", 1)
    done = subprocess.run(
        [*COMMAND, "site", "refresh", "--home", site.home.path],
        capture_output=True,
        text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (2000, 2000)),
    )
    assert (done.returncode, "There is no room" in done.stderr) == (2, True)
    assert site.loader.current().rows == 600


def test_a_refused_export_keeps_no_copy_and_spends_no_date(tmp_path):
    write_part(tmp_path / "parts", "a", 0)
    source = Source(path=str(tmp_path / "parts"), extract_date=datetime.date(2020, 12, 31))
    site = Site(tmp_path / "home", source, is_refreshed=False)
    with pytest.raises(TableError, match="Nothing was loaded"):
        site.refresh(**{"": 1200})
    assert not site.loader.versions()
    write_part(tmp_path / "parts", "b", 1)
    site.refresh(**{"": 1200})
    assert site.loader.current().extract_date == source.extract_date


def test_a_young_copy_serves_while_its_lone_file_is_written_and_gives_way_to_the_whole_one(tmp_path):
    write_part(tmp_path, "t", 0)
    site = Site(tmp_path / "home", Source(path=str(path := tmp_path / "t.parquet"), max_age_hours=30))
    path.write_bytes(path.read_bytes()[:4000])
    site.loader.look_if_due(nullcontext)
    assert site.loader.current().rows == site.loader.recent().rows == 600
    write_part(tmp_path, "t", 1, 700)
    site.loader.look_if_due(nullcontext)
    assert site.loader.current().rows == 700


@pytest.mark.parametrize("since", ["a later export", "an edit of the policy"])
async def test_a_failed_refresh_reaches_studies_whatever_went_before(site, tmp_path, since):
    await site.script.ask("begun", PROFILE)
    write_part(tmp_path / "parts", "a", 1)
    operator.refresh(site.home.path)
    await until(lambda: site.events.count('"registered"') > 1)
    write_part(tmp_path / "parts", "a.old", 1)
    with pytest.raises(TableError):
        operator.refresh(site.home.path)
    if since == "an edit of the policy":
        site.home.policy_file.write_text('[columns]\nany = ["*"]\nnever = ["postcode"]\n')
    assert "cannot be read" in (await site.script.ask("new", PROFILE)).refusal.reason


async def test_a_node_that_starts_while_its_file_is_written_finishes_what_it_began(tmp_path):
    async with Hospital(tmp_path) as site:
        write_part(tmp_path, "t", 0)
        site.home.configure(Source(path=str(path := tmp_path / "t.parquet")), site.home.policy())
        site.start()
        first = await site.script.ask("begun", PROFILE)
        site.kill()
        path.write_bytes(path.read_bytes()[:4000])
        site.start()
        assert (await site.script.ask("begun", PROFILE, 1, pin=first.parts["pin"])).body == first.body


@known("W144: a study keeps the rows with which it began")
async def test_a_study_that_began_before_the_first_count_loses_the_refused_rows(tmp_path):
    async with Hospital(tmp_path) as site:
        write_part(tmp_path, "t", 0)
        site.home.configure(Source(path=str(tmp_path / "t.parquet")), site.home.policy())
        site.start()
        first = await site.script.ask("begun", PROFILE)
        with pytest.raises(TableError, match="has 600 rows, and not 1,200"):
            operator.refresh(site.home.path, {"": 1200})
        later = await site.script.ask("begun", PROFILE, 1, pin=first.parts["pin"])
        assert later.route == "refuse"
