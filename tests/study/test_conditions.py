import sqlite3

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.grammar import and_terms, parse_condition
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.table import read_columns

ROWS = [(a, o, n) for a in (None, 17, 18.5, 80) for o in (None, 0, 1) for n in (None, "a", "it's")]
TABLE = MemoryTable.of(
    {
        "row": np.arange(len(ROWS)),
        "age": np.array([row[0] for row in ROWS], float),
        "order_in": np.array([row[1] for row in ROWS], float),
        "notes": [row[2] for row in ROWS],
    }
)
COLUMNS = read_columns(TABLE, TABLE.kinds, 0, TABLE.rows)
TESTS = [
    "age >= 18.5",
    "AGE<>17",
    "age NOT BETWEEN 18 AND 8e1",
    '"age" in (17, 80, -1)',
    "order_in",
    "order_in = TRUE",
    "notes IS NULL",
    "age is not null",
    "notes != 'it''s'",
    "notes NOT IN ('a', 'b')",
    "notes < 'b'",
]
CONDITIONS = st.recursive(
    st.sampled_from(TESTS),
    lambda inner: st.builds(
        str.format, st.sampled_from(["NOT {}", "({})", "{} AND {}", "{} or {}"]), inner, inner
    ),
    max_leaves=10,
)


@given(CONDITIONS)
def test_conditions_mean_what_they_mean_in_sql(text):
    database = sqlite3.connect(":memory:")
    database.execute("create table t (age, order_in, notes)")
    database.executemany("insert into t values (?, ?, ?)", ROWS)
    expected = [value for (value,) in database.execute(f"select {text} from t order by rowid")]
    truth = parse_condition(text).evaluate(COLUMNS)
    order = np.argsort(COLUMNS["row"])
    assert [int(truth.holds[i]) if truth.known[i] else None for i in order] == expected
    assert not (truth.holds & ~truth.known).any()


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("age > 1; DROP TABLE t", "unexpected at character 8"),
        ("age >", "ends too soon"),
        ("age > 3 creatinine", "'creatinine' is unexpected"),
        ("age > 1e999", "too large"),
        ("NOT " * 4000 + "age", "nest at most"),
        ("(a AND " * 40 + "b" + ")" * 40, "nest at most"),
        (" OR ".join(["a"] * 501), "at most 500 comparisons"),
        ("a" * 20_001, "characters"),
    ],
    ids=lambda value: value[:20],
)
def test_a_bad_condition_is_refused_with_its_cause(text, cause):
    with pytest.raises(StudyError, match=cause):
        parse_condition(text)


@pytest.mark.parametrize("text", ["age", "notes", "notes = 1", "age = 'old'"])
def test_a_column_of_the_wrong_kind_is_named(text):
    with pytest.raises(ColumnMismatch, match=text.split()[0]):
        parse_condition(text).evaluate(COLUMNS)


def test_dates_compare_only_when_the_year_comes_first():
    def holds(text, dates):
        return parse_condition(text).evaluate({"day": MemoryTable.of({"day": dates}).read("day", 0, 9)}).holds

    assert holds("day >= '2020-02-01'", ["2020-01-31", "2020-02-01", "2021-01-01"]).sum() == 2
    for text, dates in [("day >= '2020-02-01'", ["31/01/2020"]), ("day >= '01/02/2020'", ["2020-01-31"])]:
        with pytest.raises(ColumnMismatch, match="YYYY-MM-DD"):
            holds(text, dates)


@pytest.mark.parametrize(
    "terms",
    [
        [
            "age BETWEEN 18 AND 90",
            "NOT (a AND b)",
            "(c OR d AND e)",
            "ward = 'ear and (nose'",
            '"x and y" > 1',
        ],
        ["a AND b OR c"],
        ["age NOT BETWEEN 1 AND 2", "(a AND b)"],
        ["age BETWEEN 1 AND 2"],
    ],
)
def test_a_condition_splits_into_its_and_terms_as_written(terms):
    assert and_terms(" and ".join(terms)) == tuple(terms)
    assert len(terms) == 1 or and_terms(f" (({' AND '.join(terms)})) ") == tuple(terms)


def test_spaces_pasted_from_a_document_separate_words():
    pasted = "age\u00a0>=\u202f40\u00a0AND\u2009sex = 'male'"
    assert parse_condition(pasted) == parse_condition("age >= 40 AND sex = 'male'")
    assert len(and_terms(pasted)) == 2


def test_an_unknown_function_gets_the_choices_and_no_loose_guess():
    with pytest.raises(StudyError, match=r"The choices are .*'ln'"):
        parse_condition("LOG(age) > 3")


def holders(condition, *levels):
    table = MemoryTable.of({"x": [*levels]})
    return int(parse_condition(condition).evaluate(read_columns(table, ["x"], 0, table.rows)).holds.sum())


@pytest.mark.parametrize(
    ("condition", "levels"),
    [
        ("x >= '40mg'", ("5mg", "40mg", "80mg")),
        ("x >= '65-74'", ("7-17", "18-64", "65-74")),
        ("x >= '65-74'", ("<18", "18-64", "65-74")),
        ("x >= 'day3'", ("day1", "day3", "day14", "day100")),
        ("x >= 'd3'", ("d1", "d3", "d14")),
        ("x >= '40mg'", ("5mg", "2x10mg", "40mg")),
        ("x >= '65-74'", ("under 18", "18-64", "65-74")),
        ("x > 'week 4'", ("week 4", "week 12")),
        ("x >= '19:00'", ("07:45 p.m.", "08:30 a.m.")),
        ("x < '07:00'", ("0630", "1945")),
    ],
)
def test_text_whose_numbers_do_not_sort_as_its_letters_is_not_ordered(condition, levels):
    with pytest.raises(ColumnMismatch, match="'x'"):
        holders(condition, *levels)


@pytest.mark.parametrize(
    ("condition", "levels", "expected"),
    [
        ("x >= '40mg'", ("10mg", "40mg", "80mg"), 2),
        ("x >= '65-74'", ("05-17", "18-64", "65-74", "75+"), 2),
        ("x >= '3a'", ("1", "2", "3a", "3b", "4"), 3),
        ("x >= '0d'", ("02703zz", "0dt40zz"), 1),
        ("x >= 'i50'", ("i219", "i509", "i63"), 2),
        ("x >= 'v70'", ("4280", "v5861", "v70", "v7231"), 2),
        ("x < 'dx-460'", ("dx-410", "dx-4280", "dx-486"), 2),
        ("x >= '2024-03'", ("2023-12", "2024-03", "2024-11"), 2),
        ("x >= '19:00'", ("08:30", "19:45"), 1),
        ("x < 'm'", ("east", "north", "ward 9", "ward 10"), 1),
    ],
)
def test_text_that_sorts_as_it_reads_is_ordered(condition, levels, expected):
    assert holders(condition, *levels) == expected
