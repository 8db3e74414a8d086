"""Flat tables that are still misread, or refused though they are sound."""

from contextlib import suppress

import pandas as pd
import pytest

from fedeffect.data.sources.source import TableError
from fedeffect.messages.protocol import NotEstimable
from tests.site.tables.test_as_meant import ROWS, matches, saved, vetted
from tests.site.tables.test_folders import export, falls, people
from tests.site.tables.test_snapshots import csv_text, snapshot_of

DAYS = pd.Timestamp("2022-01-01") + pd.to_timedelta(ROWS % 365, "D")


def waits(table, days):
    read = vetted(table, derived={"wait": "dosed - came"}, cohort="wait < 9")
    return matches(read, f"wait >= {days} AND wait < {days + 1}")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W30: it has a shorter table's bytes")
def test_a_first_extract_that_is_cut_at_the_end_of_a_row_is_refused(tmp_path):
    (tmp_path / "t.csv").write_text("".join(csv_text().splitlines(keepends=True)[:100]))
    with pytest.raises(TableError):
        snapshot_of(tmp_path / "t.csv")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="W68: it looks like another period")
def test_a_second_export_is_refused_though_a_passing_state_has_moved(tmp_path):
    runs = (people().assign(exported=day, in_hospital=falls(day)) for day in (1, 2))
    with pytest.raises(TableError, match="exported twice"):
        snapshot_of(export(tmp_path / "t", *runs))


@pytest.mark.xfail(strict=True, raises=TableError, reason="R23: they look like a second export")
def test_a_next_quarter_with_no_identifier_is_read(tmp_path):
    runs = (people().drop(columns="patient_id").assign(quarter=each, fell=falls(each)) for each in (1, 2))
    assert snapshot_of(export(tmp_path / "t", *runs)).rows == 8000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W66: the hospital's zone is not known")
def test_evenings_saved_in_utc_keep_their_day_or_are_asked_about(tmp_path):
    dosed = (DAYS + pd.to_timedelta(21 * 60 + ROWS % 99, "m")).tz_localize("America/New_York")
    with suppress(NotEstimable):
        assert waits(saved(tmp_path, {"came": DAYS.date, "dosed": dosed.tz_convert("UTC")}), 0) == len(ROWS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W66: all are taken for instants")
def test_plain_dates_among_many_times_are_not_moved(tmp_path):
    dosed = (DAYS + pd.to_timedelta(14 * (ROWS % 4 == 0), "h")).tz_localize("UTC")
    table = saved(tmp_path, {"came": DAYS.date, "dosed": dosed}, time_zone="America/New_York")
    assert waits(table, 0) == len(ROWS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="W66: beside an instant, both stay instants")
def test_eastern_midnights_are_whole_days_apart_beside_an_unused_time(tmp_path):
    came, dosed = (
        (DAYS + pd.Timedelta(days=days)).tz_localize("Europe/Berlin").tz_convert("UTC") for days in (0, 3)
    )
    table = saved(tmp_path, {"came": came, "dosed": dosed, "exported": pd.Timestamp("2026-03-04 09:12Z")})
    assert waits(table, 3) == len(ROWS)
