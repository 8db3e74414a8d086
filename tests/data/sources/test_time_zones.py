"""Times that were saved in UTC give the table that the hospital's own clock gives."""

import os
import subprocess
import sys
import tomllib
from pathlib import Path

import pandas as pd
import pytest

from fedeffect.messages.protocol import NotEstimable
from tests.data.sources.test_as_meant import ROWS, matches, saved, vetted
from tests.site.tables.test_snapshots import snapshot_of

ZONE = "Europe/Berlin"
WRITERS = {
    "t.csv": lambda frame, path: frame.to_csv(path, index=False),
    "t.parquet": lambda frame, path: frame.to_parquet(path),
    "spark.parquet": lambda frame, path: frame.to_parquet(path, flavor="spark", store_schema=False),
}


def stays(zone, hours):
    days = pd.Series(pd.date_range("2022-01-01", periods=365))
    admitted = days.dt.tz_localize(ZONE).where(days.dt.day > 1)
    left = admitted + pd.to_timedelta(days.dt.day * hours, "h")
    return pd.DataFrame(
        {"dosed": days.dt.date, "came": admitted.dt.tz_convert(zone), "left": left.dt.tz_convert(zone)}
    )


@pytest.mark.parametrize(
    ("name", "zone", "hours"),
    [*((name, ZONE, 5) for name in WRITERS), ("t.csv", None, 0), ("t.parquet", None, 0)],
)
def test_a_flat_table_in_utc_is_read_on_the_hospitals_clock(tmp_path, name, zone, hours):
    stays(ZONE, hours).to_parquet(tmp_path / "local.parquet")
    WRITERS[name](stays("UTC", hours), tmp_path / name)
    assert (
        snapshot_of(tmp_path / name, time_zone=zone).version
        == snapshot_of(tmp_path / "local.parquet").version
    )


@pytest.mark.parametrize("name", ["t.csv", "t.parquet"])
@pytest.mark.parametrize(("stray", "rows"), [("2199-12-31 23:59:59", 200), ("2022-01-01 14:00", 1)])
def test_fillers_and_stray_times_move_no_midnights(tmp_path, name, stray, rows):
    days = pd.Series(pd.date_range("2022-01-01", periods=365, tz="UTC"))
    dosed = days.mask(days.index < rows, pd.Timestamp(stray, tz="UTC"))
    WRITERS[name](pd.DataFrame({"came": days.dt.date, "dosed": dosed}), tmp_path / name)
    table = snapshot_of(tmp_path / name, time_zone="America/New_York")
    assert (table.read("dosed", 0, 365) == table.read("came", 0, 365)).sum() == 365 - rows


@pytest.mark.parametrize("name", ["t.csv", "t.parquet"])
def test_eastern_midnights_keep_their_date_and_their_instant_beside_other_times(tmp_path, name):
    WRITERS[name](stays("UTC", 5).dropna().assign(t=1, y=1), tmp_path / name)
    derived = {"wait": "dosed - came", "hours": "(left - came) * 24"}
    read = vetted(snapshot_of(tmp_path / name), derived=derived, cohort="wait < 9 AND hours < 999")
    assert (matches(read, "wait = 0"), matches(read, "hours = 10")) == (353, 12)


DAYS = pd.Timestamp("2022-01-01") + pd.to_timedelta(ROWS % 365, "D")


def waits(table, days, cohort="wait < 9"):
    read = vetted(table, derived={"wait": "dosed - came"}, cohort=cohort)
    return matches(read, f"wait >= {days} AND wait < {days + 1}")


def test_evenings_saved_in_utc_keep_their_day_or_are_asked_about(tmp_path):
    dosed = (DAYS + pd.to_timedelta(21 * 60 + ROWS % 99, "m")).tz_localize("America/New_York")
    with pytest.raises(NotEstimable, match="`time_zone`"):
        waits(saved(tmp_path, {"came": DAYS.date, "dosed": dosed.tz_convert("UTC")}), 0, "wait < 1")


def test_plain_dates_among_many_times_are_not_moved(tmp_path):
    dosed = (DAYS + pd.to_timedelta(14 * (ROWS % 4 == 0), "h")).tz_localize("UTC")
    table = saved(tmp_path, {"came": DAYS.date, "dosed": dosed}, time_zone="America/New_York")
    assert waits(table, 0) == len(ROWS)


def test_eastern_midnights_are_whole_days_apart_beside_an_unused_time(tmp_path):
    came, dosed = (
        (DAYS + pd.Timedelta(days=days)).tz_localize("Europe/Berlin").tz_convert("UTC") for days in (0, 3)
    )
    table = saved(tmp_path, {"came": came, "dosed": dosed, "exported": pd.Timestamp("2026-03-04 09:12Z")})
    assert waits(table, 3) == len(ROWS)


def test_a_time_zone_needs_none_on_the_system():
    project = tomllib.loads((Path(__file__).parents[3] / "pyproject.toml").read_text())["project"]
    assert any(each.startswith("tzdata") for each in project["dependencies"])
    code = f"from fedeffect.data.sources.source import Source; Source(time_zone='{ZONE}')"
    subprocess.run([sys.executable, "-c", code], env=os.environ | {"PYTHONTZPATH": ""}, check=True)
