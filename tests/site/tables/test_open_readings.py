"""Flat tables that are still misread, or refused though they are sound."""

import pytest

from fedeffect.data.sources.source import TableError
from tests.site.tables.test_folders import export, falls, people
from tests.site.tables.test_snapshots import csv_text, snapshot_of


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
