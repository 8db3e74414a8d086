"""A refresh that stops at the end of a row is waited for, and a smaller extract is not."""

import datetime

import pytest

from fedeffect.data.sources.source import TableError
from tests.site.tables.test_snapshots import csv_text, snapshot_of


def refreshed(path, kept):
    path.write_text(csv_text())
    snapshot_of(path)
    header, *rows = csv_text().splitlines(keepends=True)
    path.write_text(header + "".join(rows[kept]))
    return len(rows[kept])


def test_a_refresh_that_is_cut_at_the_end_of_a_row_is_refused(tmp_path):
    rows = refreshed(path := tmp_path / "t.csv", slice(99))
    with pytest.raises(TableError, match="may be unfinished"):
        snapshot_of(path)
    assert snapshot_of(path, extract_date=datetime.date(2025, 1, 31)).rows == rows


@pytest.mark.parametrize("kept", [slice(-5), slice(None, None, 2)])
def test_other_patients_or_a_few_less_are_used_at_once(tmp_path, kept):
    assert refreshed(tmp_path / "t.csv", kept) == snapshot_of(tmp_path / "t.csv").rows
