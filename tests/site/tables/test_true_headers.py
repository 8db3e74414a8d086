"""True headers whose names are also values of their columns."""

import pytest

from fedeffect.data.sources.source import TableError
from tests.site.tables.test_patients_values import saved, snapshot_of


def test_two_names_above_other_words_outweigh_three_that_are_answers(tmp_path):
    flags, groups = ("treated,died,smoker", "untreated,survived,non-smoker"), ("a,x", "b,y", "c,z")
    rest = "".join(f"{40 + n},{groups[n % 3]},{flags[n % 2]}\n" for n in range(40))
    assert snapshot_of(saved(tmp_path, f"age,race,payer,{flags[0]}\n{rest}")).rows == 40


@pytest.mark.xfail(strict=True, raises=TableError, reason="journal/bugs/header-of-words-alone-refused.md")
def test_a_name_above_two_other_words_outweighs_two_that_are_answers(tmp_path):
    rest = "".join(f"{('treated,died', 'control,lived')[n % 2]},{'MF'[n % 3 > 0]}\n" for n in range(40))
    assert snapshot_of(saved(tmp_path, f"treated,died,sex\n{rest}")).rows == 40


def beside_figures(names, cell):
    rest = "".join(f"{40 + n},{n % 2},{','.join(cell(n, name) for name in names)}\n" for n in range(40))
    return f"age,died,{','.join(map(str, names))}\n{rest}"


@pytest.mark.parametrize("names", [range(2010, 2024), range(32)])
def test_columns_may_be_counted_off(tmp_path, names):
    text = beside_figures(names, lambda n, name: str(n * n * name * 37 % 9000))
    assert snapshot_of(saved(tmp_path, text)).rows == 40


@pytest.mark.parametrize("visits", [2, 3, 12])
def test_a_patient_whose_values_count_up_is_no_header(tmp_path, visits):
    def row(n, age, visits):
        return f"Roe {'x' * n},{age}," + ",".join(str(2000 + n + k) * (k < visits) for k in range(12))

    rows = row(0, "90+", 12), *(row(n, 40 + n, visits) for n in range(1, 90))
    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, "\n".join(rows)))


@pytest.mark.xfail(strict=True, raises=TableError, reason="journal/bugs/header-with-figures-refused.md")
@pytest.mark.parametrize(
    ("names", "cell"),
    [
        (["drg2023"], lambda n, _: f"DRG{4711 + n}"),
        (["copd", "asthma", "stroke", "cancer", "smoker"], lambda n, name: "no" if n % 3 else name),
        ([2010, 2015, 2020], lambda n, _: str(200 * n)),
    ],
)
def test_names_that_could_be_values_may_stand_beside_columns_of_figures(tmp_path, names, cell):
    assert snapshot_of(saved(tmp_path, beside_figures(names, cell))).rows == 40


def test_a_patient_who_was_seen_daily_is_no_header_where_nothing_else_shows_one(tmp_path):
    def row(n):
        days = (5 + n % 7 + k * (1 + (n > 0) * (1 + n % 3)) for k in range(10))
        return f"Roe {'x' * n},{'MF'[n % 2]}," + ",".join(map(str, days))

    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, "\n".join(map(row, range(90)))))
