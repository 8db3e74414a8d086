"""True headers whose names are also values of their columns."""

import pytest

from fedeffect.data.sources.site_folder import find_sources
from fedeffect.data.sources.source import TableError
from fedeffect.site.tables.snapshots import Snapshots
from tests.data.sources.test_patients_values import saved, snapshot_of


def test_two_names_above_other_words_outweigh_three_that_are_answers(tmp_path):
    flags, groups = ("treated,died,smoker", "untreated,survived,non-smoker"), ("a,x", "b,y", "c,z")
    rest = "".join(f"{40 + n},{groups[n % 3]},{flags[n % 2]}\n" for n in range(40))
    assert snapshot_of(saved(tmp_path, f"age,race,payer,{flags[0]}\n{rest}")).rows == 40


def rows_once_declared(tmp_path, text):
    """The table is refused with the remedy, and any line about one of its columns is enough."""
    with pytest.raises(TableError, match=r"declare any of its columns in dictionary\.toml"):
        snapshot_of(saved(tmp_path, text))
    (tmp_path / "dictionary.toml").write_text('columns.died.recorded = "after"')
    return Snapshots(tmp_path / "_declared", find_sources(tmp_path)["t"]).current().rows


def test_a_header_of_words_that_are_also_answers_needs_a_declared_name(tmp_path):
    rest = "".join(f"{('treated,died', 'control,lived')[n % 2]},{'MF'[n % 3 > 0]}\n" for n in range(40))
    assert rows_once_declared(tmp_path, f"treated,died,sex\n{rest}") == 40


def beside_figures(names, cell):
    rest = "".join(f"{40 + n},{n % 2},{','.join(cell(n, name) for name in names)}\n" for n in range(40))
    return f"age,died,{','.join(map(str, names))}\n{rest}"


@pytest.mark.parametrize("visits", [2, 3, 12])
def test_a_patient_whose_values_count_up_is_no_header(tmp_path, visits):
    def row(n, age, visits):
        return f"Roe {'x' * n},{age}," + ",".join(str(2000 + n + k) * (k < visits) for k in range(12))

    rows = row(0, "90+", 12), *(row(n, 40 + n, visits) for n in range(1, 90))
    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, "\n".join(rows)))


@pytest.mark.parametrize(
    ("names", "cell"),
    [
        (["drg2023"], lambda n, _: f"DRG{4711 + n}"),
        (["copd", "asthma", "stroke", "cancer", "smoker"], lambda n, name: "no" if n % 3 else name),
        ([2010, 2015, 2020], lambda n, _: str(200 * n)),
    ],
)
def test_names_that_could_be_a_patients_values_need_a_declared_name(tmp_path, names, cell):
    assert rows_once_declared(tmp_path, beside_figures(names, cell)) == 40


def test_a_year_may_stand_beside_columns_of_figures(tmp_path):
    text = beside_figures([2010], lambda n, _: str(200 * n))
    assert snapshot_of(saved(tmp_path, text)).rows == 40


def test_a_stated_number_of_rows_shows_a_file_that_is_cut_at_the_end_of_a_row(tmp_path):
    lines = beside_figures(["score"], lambda n, _: str(n)).splitlines(keepends=True)
    assert snapshot_of(saved(tmp_path, "".join(lines)), rows=40).rows == 40
    with pytest.raises(TableError, match="has 39 rows, but its settings say `rows = 40`"):
        snapshot_of(saved(tmp_path, "".join(lines[:-1])), rows=40)


def test_a_patient_who_was_seen_daily_is_no_header_where_nothing_else_shows_one(tmp_path):
    def row(n):
        days = (5 + n % 7 + k * (1 + (n > 0) * (1 + n % 3)) for k in range(10))
        return f"Roe {'x' * n},{'MF'[n % 2]}," + ",".join(map(str, days))

    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, "\n".join(map(row, range(90)))))


@pytest.mark.parametrize("names", [range(2010, 2024), range(32)])
def test_columns_may_be_counted_off(tmp_path, names):
    text = beside_figures(names, lambda n, name: str(n * n * name * 37 % 9000))
    assert snapshot_of(saved(tmp_path, text)).rows == 40
