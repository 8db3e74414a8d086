"""Dates and times are numbers from every source, and codes stay codes."""

import datetime as dt

import numpy as np
import pandas as pd
import pyarrow as pa
import pyreadstat
import pytest

from fedeffect.data.sources import readers
from fedeffect.site.access.permitted import Permitted
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.grammar import parse_condition
from fedeffect.study.parse import parse_study
from fedeffect.study.table import read_columns
from tests.site.tables.test_snapshots import snapshot_of, write_parquet

MOMENTS = [dt.datetime(2024, 12, 31, 23, 59, 59), dt.datetime(2025, 1, 1), dt.datetime(1960, 2, 3, 12, 5)]
DAYS = [moment.date() for moment in MOMENTS]


def from_csv(tmp_path, cells, **settings):
    (tmp_path / "t.csv").write_text("n;when\n" + "".join(f"1;{cell}\n" for cell in cells))
    return snapshot_of(tmp_path / "t.csv", **settings)


def from_parquet(tmp_path, cells, **settings):
    return snapshot_of(
        write_parquet(tmp_path / "t.parquet", {"n": [1] * len(cells), "when": cells}), **settings
    )


def matches(table, text):
    condition = parse_condition(text)
    return condition.evaluate(read_columns(table, condition.columns(), 0, table.rows)).holds.sum()


def test_a_date_is_its_days_since_1970_in_every_format(tmp_path):
    table = from_parquet(tmp_path, [*DAYS, None])
    assert table.kinds["when"] == "date"
    np.testing.assert_array_equal(np.sort(table.read("when", 0, 4)), [-3620, 20088, 20089, np.nan])
    frame = pd.DataFrame({"n": 1, "when": [*DAYS, None]})
    pyreadstat.write_dta(frame, tmp_path / "t.dta")
    pyreadstat.write_xport(frame, tmp_path / "t.xpt")
    others = [snapshot_of(tmp_path / name) for name in ("t.dta", "t.xpt")]
    others += [from_parquet(tmp_path, pd.to_datetime(frame.when)), from_csv(tmp_path, [*DAYS, "NA"])]
    others += [from_parquet(tmp_path, [*map(str, DAYS), ""])]
    assert {other.version for other in others} == {table.version}


@pytest.mark.parametrize(
    ("form", "order"),
    [
        ("%Y-%m-%d %H:%M:%S", None),
        ("%Y-%m-%dT%H:%M:%S.%f000Z", None),
        ("%Y-%m-%d %H:%M:%S+01:00", None),
        ("%Y/%-m/%-d %-H:%M:%S", None),
        ("%d.%m.%Y %H:%M:%S", None),
        ("%d%b%Y:%H:%M:%S", None),
        ("%B %-d, %Y %-I:%M:%S %p", None),
        ("%d/%m/%Y %H:%M:%S", "dmy"),
        ("%-m/%-d/%Y %-I:%M:%S %p", "mdy"),
    ],
)
def test_moments_are_read_however_they_are_written(tmp_path, form, order):
    table = from_csv(tmp_path, [moment.strftime(form) for moment in MOMENTS], date_order=order)
    assert table.version == from_parquet(tmp_path, MOMENTS).version


@pytest.mark.parametrize("zone", [None, "Europe/Paris", "+01:00", "-03:30"])
def test_a_timestamp_is_compared_on_its_own_clock_to_the_second(tmp_path, zone):
    naive = pa.array(MOMENTS)
    stamps = pa.array(pd.DatetimeIndex(MOMENTS).tz_localize(zone)).cast(pa.timestamp("ms", zone))
    table = from_parquet(tmp_path, stamps)
    assert table.version == from_parquet(tmp_path, naive).version
    assert matches(table, "when < '2025-01-01'") == 2
    assert matches(table, "when IN ('2025-01-01', '2024-12-31T23:59:59')") == 2
    assert matches(table, "when BETWEEN '1960-02-03' AND '1960-02-03 12:05'") == 1


def test_a_date_can_be_a_code_for_missing(tmp_path):
    expected = from_parquet(tmp_path, [*DAYS, None]).version
    for source in (from_csv, from_parquet):
        assert (
            source(tmp_path, [*DAYS, dt.date.max], missing=("9999-12-31", "0000-00-00")).version == expected
        )


def test_a_time_of_day_is_its_hours(tmp_path):
    table = from_parquet(tmp_path, [dt.time(0), dt.time(8, 30), dt.time(13, 15), None])
    assert sorted(np.nan_to_num(table.read("when", 0, 4), nan=-1)) == [-1, 0, 8.5, 13.25]
    assert from_csv(tmp_path, ["00:00:00", "8:30", "1:15 PM", ""]).version == table.version
    assert (matches(table, "when >= '8:30'"), matches(table, "when IS NULL")) == (2, 1)


@pytest.mark.parametrize(
    "text", ["when > 2024", "when > '2024'", "when", "when = '2024-02-30'", "n > '2024-01-01'"]
)
def test_a_date_is_compared_only_with_a_date(tmp_path, text):
    with pytest.raises(ColumnMismatch, match="holds"):
        matches(from_parquet(tmp_path, DAYS), text)


@pytest.mark.parametrize(
    ("cells", "remedy"),
    [
        (["01/02/2024", "03/04/2024"], "date_order"),
        (["2024-01-01", "2024-02-30"], "impossible"),
        (["2024-01-01", "12:30"], "impossible"),
        (["2024-01-01", "2024-01-02", "unknown"], "`missing`"),
    ],
)
@pytest.mark.parametrize("source", [from_csv, from_parquet])
def test_dates_that_cannot_be_read_are_never_categories(tmp_path, source, cells, remedy):
    assert remedy in source(tmp_path, cells).problems["when"]
    assert source(tmp_path, cells, text=("when",)).read("when", 0, 1).levels == tuple(sorted(cells))


def test_text_that_begins_like_dates_is_still_text(tmp_path, monkeypatch):
    monkeypatch.setattr(readers, "_PIECE_ROWS_OF_TEXT", 1)
    cells = ["1:20", "negative", "negative"]
    path = write_parquet(tmp_path / "t.parquet", {"titre": cells}, row_group_size=1)
    assert snapshot_of(path).read("titre", 0, 3).levels == ("1:20", "negative")


def test_zero_padded_codes_stay_codes_and_can_be_compared_either_way(tmp_path):
    table = from_csv(tmp_path, ["01", "02", "10", "010"])
    assert table.read("when", 0, 4).levels == ("01", "010", "02", "10")
    assert [matches(table, text) for text in ("when = '010'", "when = 10", "when < 3")] == [1, 2, 2]
    assert from_csv(tmp_path, ["0", "0.5", "10"]).kinds["when"] == "number"
    assert from_csv(tmp_path, ["098.6", "101.2"], scale={"when": 1}).kinds["when"] == "number"


def test_a_measurement_saved_as_text_is_never_categories(tmp_path):
    cells = [f"{value / 10}" for value in range(5, 60)]
    assert "saved as text" in from_parquet(tmp_path, [*cells, "<0.1"]).problems["when"]
    assert from_parquet(tmp_path, cells, scale={"when": 1}).kinds["when"] == "number"
    assert from_parquet(tmp_path, [*cells, "V70.0"]).kinds["when"] == "text"


@pytest.mark.parametrize("source", [from_csv, from_parquet])
def test_a_measurement_with_its_unit_is_never_categories(tmp_path, source):
    assert "units" in source(tmp_path, [f"{value / 10} mg/dL" for value in range(60)]).problems["when"]
    assert source(tmp_path, ["5 mg", "10 mg", "10 mg\0\0"]).read("when", 0, 3).levels == ("10 mg", "5 mg")


@pytest.mark.parametrize("cells", [["9", "18", "70"], ["20", "70", "> 89"], ["20", "70", "unknown"]])
def test_numbers_are_never_ordered_as_text(tmp_path, cells):
    with pytest.raises(ColumnMismatch, match=r"'when'.*sort"):
        matches(from_parquet(tmp_path, cells), "when >= '18'")


def test_a_range_of_codes_is_ordered_as_text(tmp_path):
    assert matches(from_parquet(tmp_path, ["4280", "410", "V70", "250"]), "when BETWEEN '390' AND '459'") == 2


def test_a_site_refuses_a_date_as_a_duration_and_a_search_for_a_blank(tmp_path):
    def permit(table, **study):
        Permitted(table, parse_study({"treatment": "t", "outcome": "y", "covariates": []} | study))

    with pytest.raises(ColumnMismatch, match="'when' holds dates"):
        permit(
            from_parquet(tmp_path, DAYS), outcome_type="survival", follow_up={"time": "when", "horizon": 9}
        )
    consent = from_csv(tmp_path, ["Y", "N", "NA"])
    with pytest.raises(ColumnMismatch, match=r"'when'.*read as a blank"):
        permit(consent, outcome_type="binary", cohort="when IN ('Y', 'NA')")
    permit(consent, outcome_type="binary", cohort="when NOT IN ('N', 'NA')")
    permit(from_csv(tmp_path, ["Y", "NA"], missing=()), outcome_type="binary", cohort="when = 'NA'")


@pytest.mark.parametrize("listed", ["1900-01-01", "01/01/1900", "01JAN1900", "1900-01-01 00:00:00"])
@pytest.mark.parametrize("written", ["1900-01-01 00:00:00.000", "1900/1/1", "01.01.1900"])
def test_a_date_is_missing_however_either_is_spelt(tmp_path, listed, written):
    expected = from_parquet(tmp_path, [*MOMENTS, None]).version
    assert from_csv(tmp_path, [*MOMENTS, written], missing=(listed,)).version == expected


def test_a_missing_date_covers_its_whole_day(tmp_path):
    table = from_parquet(tmp_path, [*MOMENTS, dt.datetime.max], missing=("9999-12-31",))
    assert matches(table, "when IS NULL") == 1


def test_sparks_timestamps_hold_any_year(tmp_path):
    columns, path = (
        {"n": [1, 1], "when": [dt.datetime(9999, 12, 31), dt.datetime(1, 1, 1)]},
        tmp_path / "a.parquet",
    )
    table = snapshot_of(
        write_parquet(path, columns, use_deprecated_int96_timestamps=True, store_schema=False)
    )
    assert table.version == from_parquet(tmp_path, columns["when"]).version
