"""Bands are categories, and a file has one decimal mark.

The cases are three_bands_refused and thousands_points_read_as_decimals.
"""

import pytest

from fedeffect.study.conditions import ColumnMismatch
from tests.data.sources.test_guessed_clocks import guessed
from tests.site.tables.test_snapshots import snapshot_of


def read(tmp_path, separator=";", settings=None, **columns):
    rows = zip(*([name, *cells] for name, cells in columns.items()), strict=True)
    (tmp_path / "t.csv").write_text("".join(separator.join(row) + "\n" for row in rows))
    table = snapshot_of(tmp_path / "t.csv", separator=separator, **settings or {})
    return table.read(next(iter(columns)), 0, table.rows)


@pytest.mark.parametrize(
    "bands",
    [["<=20", "<=20", "20-50", ">50"], [">7", ">8", ">8", "norm"], ["<65", ">=65"], ["0", "1", ">=2"]],
)
def test_a_few_bands_are_categories(tmp_path, bands):
    size = read(tmp_path, size=bands * 30, died=["1"] * 30 * len(bands))
    assert sorted(size.levels) == sorted({*bands})


@pytest.mark.parametrize("censored", [1, 500])
def test_a_measurement_with_a_limit_of_detection_is_no_set_of_bands(tmp_path, censored):
    cells = ["<0.1"] * censored + [f"{at / 10}" for at in range(1, 60)]
    with pytest.raises(ColumnMismatch, match="'lab'"):
        read(tmp_path, lab=cells, died=["1"] * len(cells))


@pytest.mark.parametrize("separator", ";\t|")
@pytest.mark.parametrize("others", [{"a": ["1", "0"]}, {"a": ["1,05", "0,9"], "b": ["0.5", "1"]}])
def test_a_point_that_may_mark_thousands_needs_the_decimal_mark(tmp_path, separator, others):
    columns = {"cost": ["850", "1.250"], **others}
    with pytest.raises(ColumnMismatch, match=r"'cost'.*`decimal`"):
        read(tmp_path, separator, **columns)
    assert sorted(read(tmp_path, separator, {"decimal": ","}, **columns)) == [850, 1250]
    assert sorted(read(tmp_path, separator, {"decimal": "."}, **columns)) == [1.25, 850]


@pytest.mark.parametrize(("separator", "other"), [(",", "1"), (";", "0.125"), (";", "1.05")])
def test_a_file_may_show_that_its_points_are_decimal(tmp_path, separator, other):
    assert sorted(read(tmp_path, separator, cost=["850", "1.250"], other=["1", other])) == [1.25, 850]


@pytest.mark.parametrize(
    ("mark", "cells"), [(",", ["1.250,5", "2.000.000"]), (".", ["1,250.5", "2,000,000"])]
)
def test_the_other_mark_separates_thousands_and_nothing_else(tmp_path, mark, cells):
    assert sorted(read(tmp_path, ";", {"decimal": mark}, cost=cells, died=["1", "0"])) == [1250.5, 2e6]
    with pytest.raises(ColumnMismatch, match="'cost'"):
        read(tmp_path, ";", {"decimal": mark}, cost=[cells[0][:4], "850"], died=["1", "0"])


@pytest.mark.parametrize(
    ("separator", "cost", "other", "mark"),
    [
        (";", "1.250", "1,05", ","),
        (";", "1.250,0", "1", ","),
        ("\t", "1,250", "0.5", "."),
        (",", '"1,250"', "1", "."),
    ],
)
def test_the_one_mark_that_fits_a_file_is_drafted(tmp_path, separator, cost, other, mark):
    assert sorted(read(tmp_path, separator, cost=["850", cost], other=["1", other])) == [850, 1250]
    assert ("decimal", mark, "cost") in guessed(snapshot_of(tmp_path / "t.csv", separator=separator))
    assert not guessed(snapshot_of(tmp_path / "t.csv", separator=separator, decimal=mark))
